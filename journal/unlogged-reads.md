# Batches of reads with no entry in a log

**A small batch that only reads peeks at its keys' versions, and then reads them after a ReadIndex if they still hold. On any doubt it locks, as before. A barrier waits for a ReadIndex, and is not logged.**

## The problem

A batch of reads locked its keys through the logs. So `kore table get` waited whenever a needed replica had no room for its log, while a single get was served: [bug 5502](bugs/bug-5502-reads-that-need-a-full-log.md).
`kore table list` waited for a barrier's entry likewise. No reserve can fix that, since reads would spend it.

## Options

The choice was by argument. Only the chosen one was timed, afterwards.

| option | why not |
|---|---|
| The command sends a get for one key. | It leaves the libraries, HTTP, and any two keys. |
| Clients get every key twice, and compare versions. | An absent key may be put and deleted in between, and a client cannot see that. It would be written five times. |
| Lock first, and read without the log only after a while. | Batches wait in the admission queue while a log is stalled, so the second attempt would have to begin outside it. And a path that runs only on full disks is seldom tested. |
| **Read without the log first.** | Chosen. Every seed of the simulator takes this path. |

## Why it is one instant

A write that has committed is applied at each of its groups, or has an intent there. So a leader that has confirmed itself, and finds no intent to write its keys, shows every write to them that has committed.
Each row was already applied when it was peeked at, and every read begins after the last peek. So all rows were current in between. A peek needs no ReadIndex: a stale one can only make the read decline.

A get may pass over an intent that came after it began. A batch may not, because a write that depends on that intent may already show in another key.

A barrier also waits until the entries that were in the log when it came are applied. Callers use it to learn the fate of a change that timed out.

## What it costs

- A batch that must lock after all has lost up to three round trips, or 250 ms if a leader is silent.
- An absent key is checked by its group's last entry. So a batch over several busy groups usually locks if one of its keys is absent. A count of deletions in the state would narrow that.

## An independent test

It found no wrong answer, by reading or in 640 fresh seeds. On three processes that were paused ten times, one of them then killed, none of 88,787 batches of reads was torn or stale, beside 23,594 writes. It found three other bugs, now fixed:

- Questions and answers took no detour, so every batch took 260 ms while the link between two of its leaders was cut.
- One value of over 64 KiB still locked, since a batch's weight includes its values at home.
- A batch that had to lock was admitted as a read, and so passed the wait for a crowded log. A large one now waits as a write does, and a small one is refused as busy.

These are batches a second over HTTP, from 32 callers, beside 3,000 order updates a second. Three nodes kept their data in memory, and shared six cores of a busy machine with the callers.
Each of five alternating pairs ran for 1.2 s, and the last two had the fixes. The builds differ in much else, and the machine's noise exceeds the differences.

| keys | locking | unlogged |
|---|---|---|
| four present | 9,101, 10,258, 16,616, 1,060, 2,998 | 8,580, 10,594, 5,922, 3,956, 2,540 |
| four absent | 10,168, 8,914, 17,077, 2,064, 2,766 | 7,319, 7,793, 4,075, 2,818, 2,261 |
| one absent | 11,493, 13,336, 22,043, 2,598, 3,476 | 13,628, 15,109, 9,027, 5,823, 4,785 |

So several absent keys are probably slower, by 18% in the median pair.
