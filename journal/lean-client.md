# A leaner client

**A call touches fewer of its client's objects, and the rest are loaded together. That saves about a sixth of the generator's own code. The kernel's part is TCP's, and stays.**

## The problem

The generator took 47 µs for an update on a quiet machine, and the goal was 30. **It is missed.**

All figures here are from 16 cores of a 32-core AMD VM whose other cores were compiling. They are short runs under `perf`, and single unless several are given. One binary varies by 15%.

## Against the prototype

µs for an update in the clients' threads, without the consumers:

| | updates a second | threads | clients | own code | kernel |
|---|--:|--:|--:|--:|--:|
| the prototype | 70,000 | 2 | 2,500 | 2.9 | 22.8 |
| the prototype | 250,000 | 6 | 2,500 | 3.4 | 21.3 |
| Kore, before | 70,000 | 4 | 2,500 | 22.5 | 29.5 |
| Kore, before, with threads and sockets as busy as at 250,000 | 75,000 | 3 | 750 | 19.9 | 20.8 |
| two bare requests in C, on 750 connections | | 1 | | | 20 to 21 |

**So the kernel does no more for Kore's client than for a bare one, once each thread and socket is as busy.** Both make two sends and two receives for an update. At 70,000 a second, with the set-up included, Kore had 5.9 packets
for an update, of which 1.2 had no data, and the prototype 6.2 and 1.6. The difference at that rate is argued, and was not measured piece by piece. Kore has twice the threads, which sleep between rounds of eight updates and
come back cold. And a socket then has 19 calls a second, so half of them follow a pause of 40 ms and cost a `setsockopt`. In both, 2 to 3 µs go to waking the node's thread.

With 21 µs in the kernel and 4 in the consumers, 30 leaves 5 for the library, Tokio and the verifier. Their profile is flat, and its top entries are first touches of memory.

## What was changed

The gains are read from the profiles' functions, as each is below the noise of a whole run.

| change | µs | |
|---|--:|---|
| A lone call is written by the link itself, with no queue, lock or Tokio readiness | 0.5 to 0.7 | kept |
| Four pending calls are inline, and a timer reviews only those that are due | not seen | kept, for [backlogs](retry-storm.md) |
| A client's state is prefetched before its socket is read, and its routes and its call at the start of a step | about 1 | kept |
| The generator reuses its tasks, passes orders on in groups, and reads the clock less | about 0.5 | kept |
| An update's future is prefetched when it is woken | about 0.3 | kept |
| A cache of the last freed blocks in front of mimalloc (`2ac3d399`) | not seen | dropped. It may save 5% of the shards' own code, in two pairs of runs. |

Together, in alternate runs at 50,000 a second, with 500 clients on three threads. The nodes also changed between the two builds, so only the first row is this work's alone.

| | before | after |
|---|---|---|
| own code | 18.5, 17.1, 20.4 | 13.4, 16.1, 17.0 |
| kernel | 30.2, 27.8, 30.3 | 26.9, 27.7, 29.4 |
| the whole generator | 54.6, 49.0, 55.4 | 42.6, 46.9, 49.9 |

The wrong guess was that prefetching would hide most misses. The time largely moved to the prefetch instructions.

The gateways now get a core for each 24,000 updates a second, up to sixteen. So 400,000 allows 40 µs. Three threads at 25,000 each took just that on the busy machine, and fell behind by up to 0.4 s. 400,000 was not run.

## Not built

- One epoll set for all of a thread's links would remove Tokio's reader tasks, about 1.5 µs. It would add a nested wake-up to each packet.
- Unix sockets would avoid TCP on one machine, but users' clients are on other machines.
- Reno in place of BBR, and io_uring on the answering side, again showed nothing in the C program.
