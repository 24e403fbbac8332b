# The promises, after the rules that refuse or wait

**No run lost, doubled or tore a write.** Of the first 18 runs, seven failed: four on a starved machine, two by faults of the check, of which one is not mended, and one by an event's early date, which is fixed.

This is [the check of promises](../../crates/testing/promises/README.md) on 0.3.0, by somebody who wrote none of its changes. Each run had 150 s of faults, and tolerated no rule.
The binary had the dev profile. The 32 cores had a load of 500 to 700 during seeds 62501 to 62509, and of 80 to 300 afterwards.

| code | seed | nodes | features | episodes | faults | commits | result |
|---|--:|--:|---|--:|--:|--:|---|
| `a29ef7bd` | 62501 | 4 | tier, no-ntp, follow, standby | 5 | 17 | 27,146 | **failed:** A |
| `a29ef7bd` | 62502 | 5 | certs, kip-848, follow, standby | 0 | 0 | 13,488 | **failed:** B |
| `a29ef7bd` | 62503 | 3 | tier, certs | 4 | 12 | 18,555 | passed |
| `a29ef7bd` | 62504 | 4 | no-ntp, kip-848 | 14 | 58 | 54,557 | **failed:** C |
| `a29ef7bd` | 62505 | 5 | tier, no-ntp, certs, kip-848, follow, standby | 0 | 0 | 12,190 | **failed:** B |
| `a29ef7bd` | 62506 | 3 | certs, kip-848, follow, standby | 5 | 9 | 64,807 | passed |
| `a29ef7bd` | 62507 | 4 | tier, no-ntp, certs, kip-848, follow, standby | 0 | 0 | 22,699 | **failed:** B |
| `a29ef7bd` | 62508 | 5 | tier, no-ntp, certs, kip-848, follow, standby | 4 | 16 | 75,433 | **failed:** D |
| `a29ef7bd` | 62509 | 3 | no-ntp, kip-848 | 16 | 45 | 61,464 | passed |
| `a29ef7bd` | 62510 | 4 | tier, follow, standby | 13 | 44 | 84,014 | passed |
| `a29ef7bd` | 62511 | 5 | no-ntp, tier, kip-848 | 13 | 100 | 64,458 | passed |
| `a29ef7bd` | 62512 | 3 | no-ntp, certs, follow | 21 | 69 | 123,083 | passed |
| `a29ef7bd` | 62513 | 4 | no-ntp, certs, follow, standby, kip-848 | 17 | 65 | 88,137 | passed |
| `ef87cb46` | 62521 | 3 | tier, no-ntp, certs, kip-848, follow, standby | 14 | 61 | 98,091 | passed |
| `ef87cb46` | 62522 | 4 | certs, follow, standby | 15 | 59 | 74,590 | passed |
| `ef87cb46` | 62523 | 5 | tier, no-ntp, kip-848 | 12 | 57 | 58,982 | passed |
| `ef87cb46` | 62524 | 3 | no-ntp, certs, kip-848 | 13 | 68 | 54,499 | **failed:** E |
| `ef87cb46` | 62525 | 4 | tier, follow, standby | 16 | 76 | 66,217 | passed |

- **A, `status`.** For 30 s, no probe of partition 0 was answered within its timeout of 1 s. The history has 67 other commits there in that span, and probes of all partitions timed out alike.
- **B, `follow-fails`.** `follow` stored no first base in two minutes, before any fault. It kept taking another cut, because a leader was slow or a probe had created or dropped a stream.
  Seed 62502 also had a `late` answer, after 6.5 s. The cluster committed under 200 batches a second, of a thousand. The same features passed with more CPU. No run of 0.2.0 under that load was compared.
- **C, `trust-leaves-down`.** With `no-ntp`, the episode `trust-sound-disks` did not accept the clocks, so the cluster rightly served nothing. That wait also made `reboot-does-not-wait` hold vacuously.
  The check now accepts the clocks before both. Seed 62504 with `-only trust-sound-disks` then passed 2 episodes in 40 s. Seeds from 62508 on have that change.
- **D, `quota-ignored`.** A quota counts only what is on the node's disk. The starved probe wrote 50 KB a second, and `--tier-after 2s` took its events away before they reached 256 KiB.
  By hand, 0.2.0 and 0.3.0 both refuse such a writer's 15th event with no tier, and none of 40 with one. The probe is unchanged, so it can fail again on a slow machine.
- **E, `outlived-ttl`.** A batch was sent at 92.07 s, just before a pause took the majority away until 100.16 s. It was first seen at 100.38 s, and its key with a TTL of 3 s expired at 103.15 s, which is right.
  But its event is dated 92.20 s, which fits [the cap on a stamp's earlier bound](../no-time-no-service.md): 100 ms past the quorum's last answer. `checkExpiries` counts the TTL from that date.
  So an event can be dated before its commit by a pause. None was dated before its send: not of this history's 19,291 (by over 0.3 s), nor of 159 that were sent by hand around pauses (by over 0.2 s).
  We first took this for a fault of the check, and had it count from when the batch was first seen. A second reader found that less strict, and the date wrong. So the rule is as it was, and [the leader now checks its time again](../no-time-no-service.md#the-rules).

## Is the check as strict as before?

It is stricter. Five excuses are gone: dates in doubt in Kafka's look-ups, lifetimes with `no-ntp`, a fenced answer after `trust-disk`, a regrouping that was refused in a doubt, and the probes' own IDs with `no-ntp`.
It now requires a fenced site to refuse reads, the standby alone to renew the lease, and a compacted stream to keep live keys of eight times its limit.

It covers less in two ways. Every chosen ID is dated by the run's start, so no undated ID is sent. And `fenced-expires` adds nothing to `fenced-reads`, so nothing shows that a fenced site fires no timer.

## Later runs

**No run lost, doubled or tore a write here either.** Six of 25 failed: four as B and D did, one by a fault of the check, and one by a stray signal.

The builds are those before and after `node: check the time again before dating a batch by a stale round`, and then four with [the rewritten commit path](../lean-commit.md).
The last two have the fix of [bug 7201](../bugs/bug-7201-stopped-peer-hides-a-pause.md), and the last has checkpoint segments too. The load was 130 to 350 for those four.

| build | seed | nodes | features | episodes | faults | commits | result |
|---|--:|--:|---|--:|--:|--:|---|
| before | 62601 | 5 | tier, no-ntp, certs, kip-848, follow, standby | 15 | 51 | 74,315 | passed |
| before | 62602 | 3 | tier, certs, kip-848 | 19 | 68 | 84,812 | passed |
| before | 62603 | 4 | no-ntp | 17 | 68 | 86,564 | passed |
| before | 62604 | 5 | tier, no-ntp, kip-848, follow, standby | 17 | 124 | 65,293 | passed |
| before | 62605 | 3 | follow, standby | 19 | 62 | 62,816 | passed |
| after | 62611 | 3 | tier, no-ntp, certs, kip-848, follow, standby | 16 | 54 | 64,446 | passed |
| after | 62612 | 4 | kip-848, follow, standby | 11 | 43 | 73,648 | **failed:** F |
| after | 62613 | 5 | no-ntp | 16 | 94 | 59,645 | passed |
| after | 62614 | 3 | tier, no-ntp, certs, follow, standby | 19 | 52 | 72,687 | passed |
| after | 62615 | 4 | follow, standby | 15 | 99 | 65,547 | **failed:** G |
| after | 62616 | 5 | follow, standby | 18 | 113 | 131,065 | passed |
| after | 62617 | 3 | tier, certs, follow | 24 | 68 | 225,629 | passed |
| after | 62618 | 4 | tier, no-ntp, certs, kip-848, follow, standby | 21 | 104 | 117,866 | passed |
| rewritten, 1 | 72001 | 4 | follow; 60 s of `clocks` alone | 6 | 41 | 40,910 | passed |
| rewritten, 1 | 72002 | 4 | tier, no-ntp, certs, kip-848, follow, standby | 0 | 0 | 30,377 | **failed:** B |
| rewritten, 2 | 72003 | 5 | tier, no-ntp, follow | 11 | 54 | 92,039 | **failed:** D |
| rewritten, 2 | 72004 | 3 | no-ntp, certs, kip-848, follow, standby | 14 | 35 | 69,591 | passed |
| rewritten, 3 | 72005 | 4 | no-ntp, certs, follow, standby | 17 | 74 | 72,281 | passed |
| rewritten, 3 | 72006 | 5 | tier, no-ntp, follow, standby | 21 | 103 | 79,369 | passed |
| rewritten, 4 | 72011 | 4 | tier, no-ntp | 17 | 49 | 46,599 | passed |
| rewritten, 4 | 72012 | 5 | kip-848 | 11 | 71 | 36,833 | passed |
| rewritten, 4 | 72013 | 3 | no-ntp, kip-848, follow, standby | 14 | 50 | 94,608 | passed |
| rewritten, 4 | 72014 | 4 | tier, certs, kip-848, follow | 0 | 0 | 31,293 | **failed:** B |
| rewritten, 4 | 72015 | 5 | tier, certs, kip-848, follow, standby; `trust-disk`, then 100 s | 6 | 50 | 53,851 | **failed:** D |
| rewritten, 4 | 62612 | 4 | kip-848, follow, standby | 5 | 21 | 58,115 | passed |

- **F, `restore-fails`.** A restore waited for `accept-clocks`, although the run had NTP. Its cut fell in an episode in which two of four clocks were 5 s off, and [the manual](../../docs/clocks.md#when-the-time-is-not-known) then asks for the command. So the check was wrong.
  It now gives the command if the cut fell between the moment at which at most half of the clocks were left right and the end of that episode. Any other restore must still need none. Seed 72001 met that case and passed. The second run of 62612 did not meet it.
- **G, `crash`.** The shell that had started the run sent a node `SIGHUP`.
- **B is no new fault.** Side by side on the starved machine, with no faults, `follow` stored its first base after 37, 50 and 92 s with the fourth rewritten build. A build from before the rewrite took 101 s once, and failed once.
  In an earlier pairing the rewritten build took 77 s and then failed, and an optimized build from before took 10, 33 and 59 s. Each name that a probe creates spoils the cut that is being taken.
- **D** again had a tier. The nodes' logs show the stream reach its quota and fall below it again and again.
