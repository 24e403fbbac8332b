# The Python library

**The decision.** There is one implementation, on asyncio, and the blocking client runs it on a thread of its own. It uses
Protobuf's generated messages, and has no native code of its own.

## The problem

Python's users are split between threads and asyncio. Both need [the whole protocol](../proto/README.md): a second copy of
the retry and consumer rules would be a second place to apply a payment twice.

## The options

These were argued, and only the last was built.

| option | |
|---|---|
| Bind the Rust client | It would be faster, but [every platform needs a binary](client-libraries.md#the-transport). |
| A state machine without IO, with a socket layer for threads and one for asyncio | A blocking call could write to its socket itself. But heartbeats, the detection of silent nodes and tails need a background thread anyway, and dialling, TLS and timers would be written twice. |
| **asyncio, and a thread that runs it** | A blocking call costs two switches of thread. The rules exist once, and need no locks. |

The conformance suite runs both clients, as `python` and `python-sync`.

## Cancellation

Python can interrupt a call in two ways that could lose events.

- **A task can be cancelled before its first step**, as by `wait_for` with no time left. A consumer's `commit` then never
  marked itself as pending, so the next poll did not rewind, and the next commit had those events' offsets without their
  effects. `commit` now sets the mark before it returns its coroutine.
- **Ctrl-C can end a blocking poll after the other thread has taken the events.** Nobody would see them, and the next commit
  would pass them. So an interrupted poll closes its consumer or tail.

## Failovers

`cargo xtask sdk --only python,python-sync -- --strict --rounds 6` recorded 67,640 calls through 6 kills and 6 freezes,
with no violation. The machine's load average was over 100. The longest pauses were:

| library | calls on a busy client | one call at a time | a tail | a group's member |
|---|---|---|---|---|
| Rust | 640 ms | 416 ms | 386 ms | 635 ms |
| Python, asyncio | 343 ms | 499 ms | 420 ms | 355 ms |
| Python, blocking | 310 ms | 495 ms | 457 ms | 315 ms |

## Capacity

These are from `cargo xtask sdk --only python,python-sync --bench` at `ed81ec2`, in two sittings, with CPython 3.11, one
client process and three nodes on one 32-core machine. Each is the median of three runs of 2 s. **Other work kept the load
average near 100**, so the rates are low and noisy, and should be measured again on a quiet machine.

| updates in flight | Rust | Python, asyncio | Python, blocking |
|---|---|---|---|
| 2 | 456/s, 274 µs | 293/s, 850 µs | 264/s, 1,512 µs |
| 4 | 582/s, 265 µs | 425/s, 678 µs | 320/s, 1,211 µs |
| 8 | 1,819/s, 219 µs | 863/s, 532 µs | 654/s, 1,004 µs |
| 32 | 1,480/s, 131 µs | 1,098/s, 351 µs | 966/s, 654 µs |
| 128 | 4,489/s, 79 µs | 2,334/s, 245 µs | 1,235/s, 612 µs |
| 512 | 7,121/s, 50 µs | 3,287/s, 209 µs | 951/s, 771 µs |

The microseconds are the client's CPU time for one update, with its four consumers. Capacity is the best rate with a p99
under 20 ms. In the sitting with 2, 4 and 512 in flight, it was 582/s for Rust, 293/s (0.50) for asyncio and 264/s (0.45) for
the blocking client. In the other, Rust had 1,819/s, and Python missed the limit even with 8, at 25 ms. So the busy machine set
those figures, and the CPU times say more: at their peak rates, asyncio takes about 4 times Rust's, and the blocking client
about 8 times Rust's at the same concurrency. A Python process runs on one core, so a faster gateway needs more processes.

## Why threads are slow

A user measured 615 updates a second from threads, and 6,800 with asyncio. We ran a get and a put against one node, with
CPython 3.11, one run of 3 s each, on six cores of a busy machine.

| 64 in flight | updates a second | client's CPU, µs | thread switches for an update |
|---|--:|--:|--:|
| asyncio | 12,700 | 78 | 0 |
| threads | 1,770 | 642 | 19 |
| threads, which wake the loop only if its queue was empty | 3,340 | 295 | 5 |
| threads, with the process pinned to one core | 6,570 | 152 | 5 |

**The interpreter's lock is the cause.** Each call wakes the loop by a system call, which lets go of that lock. It then moves to
another core, and the loop handles one call at a time, where asyncio sends many in one write. More threads add nothing.

We left the shared wake-up out. A Ctrl-C between queueing a call and waking the loop would hang every later call, and it still
gives only a quarter of asyncio's rate. The README says to use asyncio, or more processes.
