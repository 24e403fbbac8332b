# The Python library

**The decision.** There is one implementation, on asyncio, and the blocking client runs it on a thread of its own. It uses
Protobuf's generated messages, and has no native code of its own.

## The problem

Python's users are split between threads and asyncio. Both need [the whole protocol](../docs/protocol.md): a second copy of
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
