# How does a backup know that its directory is the right one?

**An operator says so once, with `kore backup init`, which leaves a marker in the directory. Without the marker or a manifest, `create` and `follow` refuse.**

## The problem

A bare mount point takes writes, and its volume hides them once it is mounted ([bug 1454](bugs/bug-1454-backup-on-a-bare-mount-point.md)). Nothing in an empty directory tells a late
volume from a first backup.

## Options

| option | result |
|---|---|
| Refuse a directory beneath an unmounted entry of `/etc/fstab` | Built first, in 71 lines. It missed systemd's mount units, automounters and containers' volumes, and needed [a fix of its own](bugs/bug-2551-backup-makes-the-mount-point.md). |
| Record the locations in the cluster | Not built. It misses a first run. |
| A marker that only an explicit command writes | Chosen. It lives on the volume, so it is absent exactly when the volume is. |

The wrong guess was that a first backup must succeed with no preparation. With that held fixed, the bug was called impossible to fix.

## Details

- Any manifest counts, so the directories of earlier releases need no step. An empty `started` object does not count.
- `create` does not add the marker to such a directory. If the volume went between the look and the write, the bare mount point would be marked for good.
- The marker is checked before a backup's first write and again before its manifest, since the volume may go in between. `follow` checks before and after it claims the location.
- A bucket needs no marker. A missing bucket is an error already.
- `init` on a bare mount point is an operator's false word, and nothing catches it. So the help says to run it by hand. A manifest that an earlier release left beneath a mount counts too.
