# Read errors, and tests of the real syncs

## The decision

A read that the device fails is damage, and takes the path that a flipped bit takes. A damaged event
segment loses only the record batches that the damage touches. Real processes get bad sectors and
power cuts from a preloaded library.

## The problem

An independent review failed the reads of one sector with `EIO`. In a checkpoint the node stopped at
every start, and in an event segment the events stayed unreadable. Every simulated disk had lied, but
none had ever refused. The review also flipped one bit on each of three replicas, 250 KiB apart. A read
covers up to a megabyte and failed whole, so no replica would serve that page or repair another's.

It then deleted the real `fdatasync`, and all 294 tests that it ran passed. The simulator has a disk of
its own, and a killed process loses nothing that it wrote.

## Read errors

1. **Return zeroes for an unreadable page, inside the real disk.** Every checksum would then do the
   rest. But the operator would not learn that the device is failing, and an unreadable last flush
   would pass for one that a crash tore. Not built.
2. **An error of its own, `Unreadable`, that counts as damage.** Chosen. Code that reads in bulk asks
   again page by page, and so keeps what is around the bad page.

The log is stricter with a read error than with a bad checksum: if recovery stops at a block that it
cannot read, the log is damaged, whatever follows. That may cost a repair when nothing was lost.

We first expected a write to cure a bad sector, as most devices remap it. A test with sectors that stay
bad showed the log going on over one in its unused space, and losing every later flush at the next
start. So recovery moves such a segment to a new file, and suspect segments are not reused.

A read error may pass, as when a volume is detached, and repair discards what it could not read. We
rely on such a device failing writes too, which stops the node before anything is cut. The identity is
read first, and if neither copy can be read the node stops there.

## Serving around damage

1. **Stop a read at the damage, and go on at the next index entry.** Simple, but it loses up to 64 KiB
   for one bit. Not built.
2. **Skip a damaged record batch by its length.** It fails if the header is what is damaged, as it is
   with most bad sectors among small events. Not built.
3. **Search for the next record batch.** Chosen. The checksum does not cover the first offset, and a
   value may itself be a record batch, so a find must lead without a gap to the end that the index
   gives. A producer can end its own record batch with a forged one, so a find must also have
   [the segment's salt](bugs/bug-110-forged-behind-a-lost-header.md).

The first version looped for ever in the scrub, which asks from inside the hole before a segment. The
existing tests hung, and showed it.

Truncation after `trust-disk` had left damaged segments whole, so their dropped events could have been
served again. It now cuts them too.

## Losing what was not synced

| option | why not |
|---|---|
| `dm-flakey` or a loop device | needs root |
| a FUSE file system | needs `/dev/fuse`, which containers seldom have |
| counting calls to `fsync` | shows that something was synced, not that the right things were |
| a preloaded library that copies a file or a listing at each sync | chosen |

After a kill, the test rebuilds the data directory from the copies alone. That is the worst that a power
cut may do, and it is the same every time, so a missing sync always shows. It tears no sector: the
simulated disk does that. The mutants `disk-*` remove the sync of the log, of checkpoints, of event
segments and of each directory in turn, and all seven were caught.

Of twelve mutants of the server, two survived at first. No test ended a connection that had carried a
flush's note and no heartbeat. And trimming the log past one worker's need loses data only until that
worker's next checkpoint, which the power cuts did not happen to meet. Each now has a direct test.
