# A check of every promise

**Independent checkers held the fixes against the 107 promises that the brief and the documents made at `b0ff177b`. Then, 66
were broken. Now 77 held, 26 are broken by [known issues](../README.md#known-issues), and 4 were narrowed by a fix.**

The checkers wrote none of the code that they checked, but for the fixes of bugs 302 and 470, and their programs share no code with its tests. Those are not in this repository. "Held" means only that nothing was found.
The checks found four new bugs. [300](bug-300-failed-connection-kept.md), [301](bug-301-status-without-the-right.md), [302](bug-302-connection-evicts-itself.md) and [470](bug-470-events-aged-by-a-stop.md) are fixed.

## How it checks

**Runs.** Three to five nodes run as processes, each with its own network namespace and file system. Clients send batches, reads,
tails and group requests by gRPC, the framed transport, HTTP and Kafka's protocol. Meanwhile 38 kinds of episode kill, pause and
cut off nodes, cut their power, move their clocks, and give them empty, old, cloned, damaged or full disks. Every answer is then held
against the final replay from every replica. No rule was tolerated, and none was changed.

**Cases.** 109 scripts each repeat the case that first showed a bug, on real processes. The table names them by the bug's number.

**The script.** It makes 77 checks of nine promises that the runs leave out, on three real nodes, secured and not. It kills nodes during exports,
imports and replays, and holds some 700 exit codes against the table. All passed at `d947dfaa`. Two had failed at `85c4f230`, because the script gave wrong flags.
It has not been kept. Each of the nine now has tests in this repository, which the table names and CI runs.

The machine was overloaded throughout, so the runs committed 100 to 1,000 batches a second. Their waits are
long, so they say nothing of how fast Kore recovers. They use no secured cluster, and none of Kore's libraries.

## The runs

| code | seed | nodes | what | episodes | faults | calls | commits | result |
|---|--:|--:|---|--:|--:|--:|--:|---|
| `1dfd4346` | 2701 | 3 | 360 s | 39 | 134 | 480,332 | 99,331 | passed |
| `1dfd4346` | 2702 | 4 | 360 s | 37 | 160 | 443,009 | 80,942 | passed |
| `1dfd4346` | 2703 | 5 | 360 s | 33 | 157 | 429,130 | 68,635 | passed |
| `1dfd4346` | 2704 | 3 | 360 s | 28 | 104 | 360,258 | 74,756 | passed |
| `1dfd4346` | 2705 | 4 | 360 s | 25 | 96 | 330,822 | 57,149 | passed |
| `1dfd4346` | 2706 | 5 | 360 s | 21 | 85 | 315,744 | 47,043 | passed |
| `1dfd4346` | 2711 | 4 | 360 s | 30 | 101 | 310,929 | 58,878 | passed |
| `1dfd4346` | 2712 | 5 | 360 s, 5 replicas | 31 | 148 | 406,187 | 65,800 | passed |
| `1dfd4346` | 2713 | 3 | 360 s, 32 partitions | 27 | 114 | 336,293 | 66,201 | passed |
| `1dfd4346` | 2707 | 3 | `trust-disk` on an old disk, then 90 s | 10 | 31 | 113,742 | 20,893 | passed |
| `1dfd4346` | 2708 | 4 | `recover`, then 90 s | 10 | 42 | 96,033 | 13,155 | passed |
| `1dfd4346` | 2709 | 5 | 12 s, then violations planted | 2 | 3 | 19,379 | 3,125 | no violation; **2 plants missed** |
| `1dfd4346` | 2710 | 3 | 75 s, then violations planted | 11 | 25 | 78,328 | 17,519 | passed; all 66 caught |
| `addaf180` | 2721 | 5 | 240 s | 31 | 126 | 489,608 | 76,481 | passed |
| `addaf180` | 2722 | 3 | 240 s | 31 | 119 | 457,932 | 96,960 | passed |
| `9ecfd73b` | 2724 | 5 | 170 s, 5 replicas | 25 | 97 | 458,137 | 82,431 | passed |
| `9ecfd73b` | 2725 | 3 | 170 s | 22 | 91 | 510,257 | 119,521 | passed |
| `9ecfd73b` | 2726 | 4 | 170 s | 23 | 75 | 410,437 | 74,561 | passed |
| `9ecfd73b` | 2727 | 5 | `recover`, then 90 s | 12 | 55 | 287,930 | 44,248 | passed |
| `fcdac623` | 2731 | 3 | 300 s | 39 | 157 | 726,567 | 151,485 | passed |
| `fcdac623` | 2732 | 4 | 300 s | 40 | 158 | 758,946 | 140,131 | passed |
| `fcdac623` | 2733 | 5 | 300 s | 44 | 176 | 725,305 | 119,681 | passed |
| `fcdac623` | 2734 | 3 | 300 s | 43 | 160 | 733,174 | 159,940 | passed |
| `fcdac623` | 2735 | 4 | 300 s | 42 | 167 | 1,060,174 | 212,281 | passed |
| `fcdac623` | 2736 | 5 | 300 s, 5 replicas | 41 | 197 | 929,426 | 163,400 | passed |
| `fcdac623` | 2737 | 3 | `trust-disk` on an old disk, then 90 s | 13 | 48 | 323,471 | 56,896 | **failed**: a lost table |
| `fcdac623` | 2738 | 4 | `recover`, then 90 s | 15 | 51 | 350,430 | 63,375 | passed |
| `ce4878b7` | 2739 | 5 | `trust-disk` on an old disk, then 90 s | 14 | 72 | 439,047 | 70,038 | passed |
| `ce4878b7` | 2740 | 3 | 120 s | 18 | 65 | 393,502 | 83,945 | passed |
| `844fe5eb` | 2741, 2742 | | 240 s each | | | | | passed |
| `844fe5eb` | 2743 | | `trust-disk` on an old disk | | | | | **failed**: a lost table |
| `00db6aa8` | 3701 | 4 | 360 s | 50 | 202 | 844,482 | 153,574 | passed |
| `00db6aa8` | 3702 | 5 | `trust-disk` on an old disk, then 360 s | 50 | 253 | 1,027,388 | 160,625 | passed |
| `00db6aa8` | 3703 | 3 | 360 s | 44 | 156 | 933,133 | 198,086 | passed |
| `00db6aa8` | 3704 | 4 | `recover`, then 360 s | 51 | 213 | 958,627 | 165,880 | passed |
| `85c4f230` | 3711 | 5 | 360 s | 45 | 194 | 831,533 | 143,171 | passed |
| `85c4f230` | 3712 | 3 | 360 s | 48 | 170 | 769,616 | 169,595 | passed |
| `85c4f230` | 3713 | 4 | `trust-disk` on an old disk, then 360 s | 44 | 195 | 834,590 | 152,508 | passed |
| `85c4f230` | 3714 | 5 | `recover`, then 360 s | 45 | 195 | 868,971 | 142,996 | passed |
| `85c4f230` | 3715 | 3 | 360 s | 49 | 171 | 800,867 | 165,041 | **failed**: bug 300 |
| `85c4f230` | 3716 | 4 | 360 s, 32 partitions | 47 | 189 | 828,479 | 156,498 | passed |
| `85c4f230` | 3717 | 5 | 360 s | 47 | 234 | 827,136 | 141,917 | passed |
| `85c4f230` | 3720 | 5 | 360 s, 5 replicas, 32 partitions | 39 | 186 | 733,847 | 125,823 | passed |
| `d947dfaa` | 3721 | 3 | `trust-disk` on an old disk, then 360 s | 43 | 155 | 860,927 | 171,628 | **failed**: a lost drop |
| `d947dfaa` | 3722 | 4 | `recover`, then 360 s | 49 | 197 | 869,302 | 146,913 | passed |
| `d947dfaa` | 3723 | 5 | 360 s | 44 | 224 | 1,069,839 | 193,426 | passed |
| `d947dfaa` | 3724 | 3 | 360 s | 49 | 171 | 724,120 | 146,525 | passed |
| `d947dfaa` | 3725 | 4 | 360 s | 51 | 203 | 879,648 | 167,322 | passed |
| `d947dfaa` | 3732 | 5 | 360 s, 5 replicas, 32 partitions | 37 | 186 | 673,821 | 106,337 | passed |
| `576ff014` | 3727 | 3 | 60 s of packet loss and blocked ports, on a debug build | 13 | 22 | 134,209 | 26,402 | passed |
| `e5e0061e` | 3807 | 5 | `trust-disk` on an old disk, then 360 s | 57 | 247 | 1,215,823 | 194,543 | passed |
| `e5e0061e` | 3808 | 3 | `trust-disk` on an old disk, then 360 s | 43 | 148 | 1,002,724 | 196,390 | passed |
| `e5e0061e` | 3809 | 4 | `recover`, then 360 s | 51 | 237 | 1,324,956 | 256,170 | passed |
| `e5e0061e` | 3810 | 5 | `recover`, then 360 s | 40 | 177 | 1,910,935 | 355,849 | passed |
| `e5e0061e` | 3817 | 3 | 360 s | 31 | 117 | 1,625,994 | 368,181 | passed |
| `e5e0061e` | 3818 | 4 | 360 s, 32 partitions | 53 | 206 | 1,280,128 | 225,837 | **failed**: bug 302 |
| `e5e0061e` | 3819 | 5 | 360 s | 43 | 184 | 1,754,352 | 329,893 | passed |
| `e5e0061e` | 3820 | 3 | 360 s | 40 | 142 | 1,155,123 | 237,432 | passed |
| `e5e0061e` | 3821 | 4 | 360 s | 54 | 226 | 1,318,023 | 250,985 | passed |
| `e5e0061e` | 3822 | 5 | 360 s | 46 | 209 | 1,007,267 | 166,014 | passed |
| `e5e0061e` | 3823 | 3 | 360 s, 32 partitions | 43 | 148 | 1,047,541 | 225,423 | passed |
| `e5e0061e` | 3824 | 4 | 360 s | 53 | 240 | 941,580 | 171,452 | passed |
| `9b5a30b7` with 302's fix | 3818 | 4 | 360 s, 32 partitions | 49 | 209 | 806,206 | 140,172 | passed |
| `9b5a30b7` with 302's fix | 3825 | 5 | `trust-disk` on an old disk, then 360 s | 48 | 222 | 1,031,418 | 159,324 | passed |
| `9b5a30b7` with 302's fix | 3826 | 3 | `trust-disk` on an old disk, then 360 s | 42 | 162 | 896,754 | 174,005 | **failed**: a signal from outside |
| `9b5a30b7` with 302's fix | 3827 | 4 | `recover`, then 360 s | 51 | 223 | 900,598 | 162,076 | passed |
| `9b5a30b7` with 302's fix | 3828 | 5 | `recover`, then 360 s, 5 replicas | 49 | 241 | 968,915 | 160,134 | passed |
| `9b5a30b7` with 302's fix | 3829 | 3 | 360 s | 39 | 142 | 980,498 | 217,531 | passed |
| `9b5a30b7` with 302's fix | 3830 | 4 | 360 s | 48 | 207 | 975,521 | 187,932 | passed |
| `9b5a30b7` with 302's fix | 3831 | 5 | 360 s | 52 | 235 | 1,077,376 | 193,131 | passed |
| `9b5a30b7` with 302's fix | 3832 | 3 | 360 s | 40 | 135 | 901,387 | 201,694 | passed |
| `0a8a03bb` | 3833 | 4 | `trust-disk` on an old disk, then 360 s | 41 | 189 | 1,039,406 | 188,991 | passed |
| `0a8a03bb` | 3834 | 5 | `recover`, then 360 s | 51 | 234 | 1,200,248 | 210,235 | passed |
| `0a8a03bb` | 3835 | 3 | 360 s, 32 partitions | 48 | 188 | 859,375 | 176,717 | passed |
| `64c02adc` | 3841 | 3 | `trust-disk` on an old disk, then 360 s | 31 | 116 | 991,245 | 206,149 | **failed**: the fix of 328 |
| `64c02adc` | 3842 | 4 | `trust-disk` on an old disk, then 360 s | 46 | 152 | 951,466 | 162,120 | **failed**: the fix of 328 |
| `64c02adc` | 3843 | 5 | `recover`, then 360 s | 47 | 226 | 955,396 | 158,229 | **failed**: the fix of 328 |
| `64c02adc` | 3844 | 3 | `recover`, then 360 s | 44 | 164 | 960,259 | 205,938 | **failed**: the fix of 328 |
| `64c02adc` | 3845 | 4 | 360 s | 49 | 200 | 813,373 | 146,647 | **failed**: the fix of 328 |
| `64c02adc` | 3846 | 5 | 360 s, 32 partitions | 40 | 175 | 1,058,321 | 187,419 | **failed**: the fix of 328 |
| `64c02adc` | 3847 | 3 | 360 s | 47 | 161 | 918,374 | 203,866 | **failed**: the fix of 328 |
| `64c02adc` | 3848 | 4 | 360 s | 50 | 219 | 991,378 | 190,916 | **failed**: the fix of 328 |
| `92eaa741` without 328's fix | 3841 | 3 | `trust-disk` on an old disk, then 360 s | 47 | 182 | 1,257,753 | 274,184 | passed |
| `92eaa741` without 328's fix | 3842 | 4 | `trust-disk` on an old disk, then 360 s | 45 | 180 | 1,254,257 | 233,604 | passed |
| `92eaa741` without 328's fix | 3843 | 5 | `recover`, then 360 s | 53 | 221 | 1,207,670 | 192,221 | passed |
| `92eaa741` without 328's fix | 3844 | 3 | `recover`, then 360 s | 42 | 146 | 1,316,680 | 284,007 | passed |
| `92eaa741` without 328's fix | 3845 | 4 | 360 s | 50 | 209 | 800,176 | 146,117 | passed |
| `92eaa741` without 328's fix | 3846 | 5 | 360 s, 32 partitions | 43 | 178 | 1,156,966 | 202,520 | passed |
| `92eaa741` without 328's fix | 3847 | 3 | 360 s | 49 | 180 | 922,177 | 206,254 | passed |
| `92eaa741` without 328's fix | 3848 | 4 | 360 s | 53 | 217 | 1,041,144 | 207,149 | passed |
| `cc71c7fc` | 3871 | 3 | `trust-disk` on an old disk, then 360 s | 48 | 171 | 844,548 | 164,533 | **failed**: a lost table |
| `cc71c7fc` | 3872 | 4 | `trust-disk` on an old disk, then 360 s | 45 | 176 | 1,073,933 | 192,603 | passed |
| `cc71c7fc` | 3873 | 5 | `recover`, then 360 s | 49 | 217 | 1,008,095 | 162,897 | passed |
| `cc71c7fc` | 3874 | 3 | `recover`, then 360 s | 43 | 157 | 967,446 | 195,327 | passed |
| `cc71c7fc` | 3875 | 4 | 360 s | 42 | 204 | 769,613 | 129,093 | **failed**: a disk that the check left full |
| `cc71c7fc` | 3876 | 5 | 360 s, 5 replicas, 32 partitions | 44 | 223 | 905,268 | 150,266 | passed |
| `cc71c7fc` | 3875 | 4 | 360 s, with that fault of the check mended | 54 | 219 | 1,101,797 | 196,054 | **failed**: bug 470 |
| `b0a4a26a` with 470's fix | 4700 | 4 | 360 s | 58 | 246 | 1,111,873 | 202,354 | passed |
| `1a4cf719` | 4211 | 4 | 360 s | 38 | 144 | 1,172,286 | 224,642 | **failed**: the check miscounted a majority |
| `8cb85351` with the fixes of 422 and 423 | 4221 | 5 | 360 s | 43 | 199 | 807,012 | 136,585 | passed |
| `8cb85351` with the rest of 470's fix, and 471's | 4711 | 3 | 360 s | 51 | 194 | 1,332,450 | 288,697 | passed |
| `9ad2fe2e` with the fix of 495 | 4961 | 4 | 360 s | 52 | 207 | 1,142,506 | 229,171 | passed |
| `bd99a85c` with the rest of 496's fix | 4962 | 5 | 360 s | 44 | 184 | 564,743 | 81,833 | passed |
| `9ad2fe2e` with the fixes of 425 and 426 | 4260 | 5 | 360 s, 5 replicas | 46 | 201 | 1,293,473 | 235,099 | passed |
| a build with the fix of 495 | 4950 | 5 | 360 s | 51 | 220 | 1,025,314 | 184,310 | passed |
| a build with the fixes of 497 to 499 | 4971 | 5 | 360 s | 47 | 226 | 832,760 | 149,708 | passed |
| a build with the last fixes of 331, 410 and 413 | 4141 | 3 | 360 s | 42 | 165 | 661,581 | 141,702 | passed |
| a build with the fix of 422 undone | 4241 | 4 | 360 s | 55 | 235 | 1,489,154 | 295,990 | passed |
| `9ad2fe2e` | 3881 | 4 | `trust-disk` on an old disk, then 360 s | 3 | 14 | 242,391 | 4,292 | **failed**: a copy that the check had not synced |
| `9ad2fe2e` | 3882 | 5 | `trust-disk` on an old disk, then 360 s | 8 | 51 | 534,886 | 64,533 | **failed**: a copy that the check had not synced |
| `9ad2fe2e` | 3883 | 3 | `recover`, then 360 s | 42 | 170 | 955,903 | 182,282 | passed |
| `9ad2fe2e` | 3884 | 4 | `recover`, then 360 s | 50 | 193 | 907,791 | 171,047 | passed |
| `9ad2fe2e` | 3885 | 5 | 360 s | 48 | 255 | 806,825 | 133,587 | passed |
| `9ad2fe2e` | 3886 | 3 | 360 s, 32 partitions | 53 | 178 | 885,892 | 183,437 | passed |
| `9ad2fe2e` | 3887 | 4 | `trust-disk` on an old disk, then 360 s | 47 | 191 | 1,274,631 | 225,856 | passed |
| `9ad2fe2e` | 3888 | 5 | `trust-disk` on an old disk, then 360 s, 5 replicas | 53 | 329 | 1,299,307 | 229,390 | passed |
| `9ad2fe2e` | 3889 | 3 | 360 s | 42 | 145 | 1,335,093 | 293,422 | passed |
| `9ad2fe2e` | 3890 | 4 | 360 s | 53 | 224 | 1,216,972 | 242,954 | passed |
| `9ad2fe2e` | 3891 | 5 | 360 s | 43 | 193 | 1,106,213 | 179,423 | passed |
| `95897f4f` with the fixes of 521 and 522 | 5210 | 4 | 360 s | 42 | 169 | 963,292 | 184,589 | passed |

Runs 4141, 4241 and 4950 were made by the authors of those changes. The two plants that run 2709 missed were no violations in so short a history.

**Run 3715 found bug 300.** After a spell of packet loss, one follower refused every fetch of two partitions for a minute, until the check gave up.
The status was healthy, and nothing was lost or wrong. A client kept a failed connection for good, and since bug 3's fix a follower needs that one before it serves a reader.
A script then showed it every time, and passes at `576ff014`, which has the fix.

**Run 3818 found bug 302.** In the final replay, one node gave no page of 53 stream partitions for a minute. Nothing was lost or wrong. The pages were more than the node keeps for
unread answers, so it closed the one connection that had asked for them, at every retry. A script then showed that every time on one idle node. With the fix, that script and the same seed pass.

**Runs 3841 to 3848 had a fix undone.** With [the fix of bug 328](bug-328-stop-believed-too-soon.md), the expiry of a key that was put just after a power cut of all machines was too early, and then moved.
Without it, the same seeds pass.

**Run 3826 failed by a fault of the checker's.** A paused node ended with `SIGHUP`, just as the shell that had started the run ended. A paused `sleep` that was started in the same way
ended likewise, and nothing in Kore sends that signal. The run went on, and broke no other rule.

**Run 3875 failed by a fault of the checker's too.** It had filled some disks with a file, and deleted that without a sync. A power cut a second later brought the file back on two nodes.
Both said at their start that their disks were full, and had room again at the instant when the check next deleted the file. With a third node away, three partitions had no majority
with room until then. The status said so, and no other rule was broken. The check now syncs. That reads waited too is [bug 478](bug-478-no-room-for-the-log.md).

Somebody who did not write that change has checked it. The check was wrong, and Kore was not: the broken rule asks for commits, which need a majority with room, and the check believed that it had made room.
On a bare ext4 file system, a file that is deleted without a sync does come back after the same kind of power cut. The change touches no rule, limit, seed or workload.
**But it is not quite as strict.** It syncs the whole file system, which also saves what Kore has left unsynced, so a power cut just after a full disk could no longer show a missing sync.
A sync of the file's directory alone is enough. In the same trial that kept the file away, and still lost another file's unsynced write. The runs before 3875 did not have the change.

**That seed then found bug 470.** Two nodes of four that had lost power stamped some events and TTLs by the time at which they had stopped. Retention deleted those events early.

**Run 4211 failed by a third fault of the checker's.** It cut off two nodes of four, and expected three partitions to go on. It counts the nodes that a partition is moving to, and not its voters.
Those partitions had begun to move 0.4 s before, so both nodes still voted in them. The two other nodes logged that there was no majority, and the moves ended 0.3 s after the cut did.
The fix of [bug 421](bug-421-voter-discards-by-an-old-map.md) had not delayed them. In 100 simulated moves, the new voter came after the same 0.4 to 0.7 s with it and without it.

**Runs 3881 and 3882 failed by a fourth fault of the checker's.** When the sync after a full disk was narrowed to a directory, so by mistake was the sync of an old disk, which the check makes by copying files.
A power cut followed 21 s and 6 s after such a disk was put back. Both copies of the node's identity, which it had not rewritten, were then empty, and it refused to start, as it must. The runs gave up two minutes later, without the final replay by which a history is judged.
On a bare ext4 file system, the same steps leave an empty file if only the directory is synced, and a whole one if the file system is. That sync is now as it was before. The two seeds were not run again, and 3887 and 3888 took their place.

**Runs 2737, 2743 and 3721 met a loss that they cause on purpose.** Just after `trust-disk` on an old disk, a drop was told that its table was unknown, or a creation that it existed.
Twelve short runs, 3801 to 3806 at `00db6aa8` and 3811 to 3816 at `85c4f230`, used a copy of the check that has many more names and notes when each was made.
Nine of them failed in those ways. All 71 such drops were of names that were made while the surviving replica was away, which the
[guarantees](../docs/guarantees.md#trusting-a-disk-that-did-forget) say can be lost. All 123 drops of earlier names succeeded, though they ended after the loss.
Eight creations were also refused, each after a drop in those same seconds, and a few gets missed a table. So the rule is wrong for that mode.
The three long runs kept no such notes, and are explained only by their likeness to these. The `trust-disk` runs from 3807 on noted every change of a name. Only 3871 met such a loss, of a table that was made 0.8 s before the disk went back, while the surviving replica was away.

## The cases

At `85c4f230`, and again at `e5e0061e`, 100 of the 109 passed unchanged, 2 showed their bug, and 7 could not tell. At `9b5a30b7` with 302's fix it was the same, but that one case of bug 2
could not tell either. Each changed copy below passes there, and fails at `b0ff177b`.

At `9ad2fe2e`, the 72 cases of accidents, recovery, storage, consensus and the earlier known issues ran again. 63 passed, the same 2 showed their bug, and the same 7 could not tell. All 9 changed copies passed.
Of the 37 cases of commits, clients and security, only five were finished there, and they passed.

| bug | what happened | what the copy does | judgement |
|--:|---|---|---|
| 31 | It still showed. The status no longer points to `recover`. | There is none. | Open. |
| 52 | It still showed, as DeleteRecords is refused on a compacted stream. | It follows the runbook's new step, which `b0ff177b` lacks. | Fixed by `kore stream trim`. Kafka refuses that request too. |
| 20, 37 | Three could not tell, because a lone seed takes no second node. | It restarts the seed with `--join-only` first. The emptied seed gets its first command line again. | Fixed. That refusal is needed, or one lost disk would found a second cluster. |
| 5 | Two could not tell, because they wait for a purge while a replica is away. | It goes on without the purge. | Fixed. That purge was the bug. |
| 22 | It could not tell, because `trust-disk --always off` fails while a node is away. | It starts that node until the command succeeds. | Fixed. That success was the bug. |
| 62 | It could not tell, because two nodes that stop cleanly and reboot wait for a dead third. | It runs `trust-disk`. | Fixed. The wait is the cost of bug 130's fix. |
| 2 | One crashed in one run of three, as it opened a segment that the node had just closed and renamed. | It lists the files again. | Fixed. That race is the script's. |

An earlier run of the cases, at `00db6aa8`, lacked Kafka's clients, so it says less. At `1dfd4346`, those of 22 and 30 still showed their bugs, which were then fixed.

## The promises

"Broken" gives the open bugs, whether a case or the bug's own test shows them. "Narrowed" gives the bug whose fix made the documents promise less.
Files are in `cli/tests/cluster`.
Every known issue is in the table but 479. It passes the memory limit through no client's doing, and promise 88 is about clients.

| | promise | verdict | checked by |
|--:|---|---|---|
| 1 | An acknowledged write is never lost while a majority survives. | **broken**: 23, 311, 426, 495, 520 | runs; cases 1, 5, 15, 18, 71 |
| 2 | A reader sees all of a batch or none. | held | runs |
| 3 | Offsets only increase, with no gaps, and replays are identical. | held | runs |
| 4 | Reads and compare-and-set are linearizable for each key. | **broken**: 23, 426, 520 | runs; cases 18, 42 |
| 5 | No writes without a majority, and a retried ID applies once. | **broken**: 162, 328, 331 | runs; cases 54, 58 |
| 6 | A kill, pause, cut or restart never costs a right answer. | **broken**: 23, 162, 328, 331, 413, 495, 496 | runs; cases 1, 59 |
| 7 | An old or empty disk catches up before it votes or answers. | **broken**: 23, 180, 426, 520 | runs; cases 3, 15, 18, 19 |
| 8 | What was confirmed as saved is never lost. | **broken**: 23, 180, 311, 426, 495, 520 | runs; cases 1, 4, 5, 6, 15, 18, 37, 38, 39, 41, 71 |
| 9 | Acknowledged writes survive a power cut of all nodes. | held | runs |
| 10 | Whatever was read or delivered is durable. | held | runs |
| 11 | A replica that has forgotten cannot undo history. | **broken**: 23, 426, 520 | runs; cases 15, 18, 19, 22 |
| 12 | Damage is never served, and nothing is invented. | held | runs; case 7 |
| 13 | Damage on a minority is repaired with no operator. | held | runs; cases 5, 10, 14 |
| 14 | Replicas that are damaged in different places repair each other. | held | runs (events only); the fault suite's `damaged-majority` |
| 15 | After `trust-disk` or `recover`, every partition serves, replicas agree and later writes are kept. | **broken**: 477, 500 | runs (both disasters); cases 37, 38, 40, 42, 47, 75; `trust_in_a_move.rs` in the simulator |
| 16 | `trust-disk` on sound disks loses nothing, and `recover` the least possible. | held | runs (`trust-disk` only); cases 39, 41, 46, 48, 53 |
| 17 | No status without its event, and no event without its status. | held | runs |
| 18 | Nothing of an aborted batch is ever visible. | held | runs |
| 19 | A failed condition voids the whole batch. | held | runs |
| 20 | Batches and reads are strictly serializable. | held | runs |
| 21 | Once one part of a batch is seen, later gets see the rest. | held | runs |
| 22 | An event's reader finds the batch's writes, and the other way round. | held | runs |
| 23 | Batches on one key have that key's order in a stream. | held | runs |
| 24 | An invalid request changes nothing, and one within the limits is accepted. | held | runs (no limit is tried); cases 69, 100; `bad_input.rs` |
| 25 | Offsets start at 0, and each page begins where the last ended. | held | runs |
| 26 | An offset holds one event and one timestamp, everywhere. | held | runs |
| 27 | An acknowledged event comes ahead of any sent later. | held | runs; case 56 |
| 28 | The end offset is linearizable. | held | runs |
| 29 | Folding the events gives the table. | held | runs |
| 30 | Replicas keep what retention asks for, and a dropped offset is an error. | **broken**: 495 | runs (by age only); case 1; `retention_by_bytes_keeps_the_limit_and_little_more_even_on_a_full_disk` |
| 31 | A tail resumes at exactly the next offset. | held | runs (not its speed); cases 2, 9, 73 |
| 32 | A read from a time gives the first event at or after it. | **broken**: 496 | runs; case 3 |
| 33 | Keys and events are placed as documented. | held | runs |
| 34 | Gets and conditions are linearizable whatever the clocks say. | held | runs |
| 35 | A version has one successor. | held | runs |
| 36 | A failed condition reports what was really there. | held | runs |
| 37 | A key's versions only rise. | held | runs; case 42 |
| 38 | A counter is the sum of its adds, and keeps its bounds. | held | runs |
| 39 | A key lives for at least its TTL. | **broken**: 162, 328, 331 | runs; cases 58, 59 |
| 40 | A key goes soon after its TTL. | **broken**: 162, 328, 331, 410, 413, 476 | runs (batches only, with 1.1 s of slack); cases 57, 62, 68 |
| 41 | Wrong wall clocks expire nothing and stop no write. | **broken**: 328, 331 | runs; cases 6, 60 |
| 42 | After all machines reboot, keys and IDs last no less than they should. | **narrowed**: 61 | runs (short stops, right clocks); cases 58, 60 |
| 43 | A partition with no majority commits nothing. | held | runs |
| 44 | A call returns by its deadline. | held | runs |
| 45 | A request ID applies at most once, by any route. | **broken**: 162, 328, 331 | runs; cases 54, 58 |
| 46 | Every retry gets the first final outcome. | **broken**: 311 | runs |
| 47 | "Aborted" is final, and "not attempted" is certain. | held | runs |
| 48 | An ID is remembered for its window or its time to keep. | **broken**: 162, 328, 331 | runs |
| 49 | One ID cannot serve two batches. | held | runs |
| 50 | `inspect` is linearizable, and a batch or its `cancel` wins. | held | runs; case 100 |
| 51 | Over gRPC, only a committed batch has the status OK. | held | runs |
| 52 | A change stream has each change once, in order. | held | runs; case 56 |
| 53 | A change stream's end covers every acknowledged batch. | held | runs |
| 54 | A timer fires once and not early, or is cancelled. | **broken**: 162, 328, 331, 413, 476 | runs; cases 57, 68 |
| 55 | A scan gives each lasting key exactly once. | held | runs |
| 56 | An export is complete, and an import can be run again. | held | the script; `scans.rs`, which kills nodes during an export, and an import itself |
| 57 | A committed offset survives, and no member moves it back. | held | runs; case 79 |
| 58 | A group's members miss no event. | held | runs; case 73 |
| 59 | A partition has one owner in a generation. | held | runs; case 78 |
| 60 | An offset commits with the rest of its batch. | held | runs |
| 61 | Each event has its effects or its dead letter, once. | held | the script (replay only); `dead_letters.rs`, which kills nodes, members and replays |
| 62 | A group's lag comes to zero, and dead members are replaced. | held | runs (lag only); case 80; `groups.rs` |
| 63 | A group with members cannot be reset or deleted. | held | the script; `groups.rs` and `kafka/groups.rs`; `groups.rs` in the simulator |
| 64 | What a Kafka producer has had acknowledged is committed. | **broken**: 311 | runs; case 71 |
| 65 | An idempotent producer's records are appended once, in order. | **broken**: 311 | runs; case 75 |
| 66 | Kafka's and native consumers see the same events. | held | runs (franz-go, no null or empty fields); `an_event_comes_through_unchanged_in_every_version_and_at_every_replica` |
| 67 | Kafka's latest, earliest and timed offsets are exact. | **broken**: 496 | runs |
| 68 | Kafka's groups keep 57, 58 and 62. | held | runs; case 79 |
| 69 | DeleteRecords is durable, and topic settings are honoured or refused. | held | runs (DeleteRecords only); cases 74, 89; `kafka/topics.rs`; `transactions_are_refused_at_every_step` |
| 70 | A compacted topic gives each key its latest value. | held | runs; case 5 |
| 71 | Kafka's clients work with their default settings. | held in those cases | cases 76, 77; `cargo xtask conformance` |
| 72 | HTTP's status tells the truth, and an `Idempotency-Key` applies once. | held | runs (status and retries); case 91 |
| 73 | An HTTP page or tail has no gaps. | held | runs; case 9 |
| 74 | The command's exit codes tell the truth. | held | the script; `commands.rs`; `the_command_says_that_an_outcome_is_unknown_and_how_to_learn_it` |
| 75 | The four libraries keep every required rule. | held in those tests | only the repository's [conformance suite](../sdk/README.md#the-conformance-suite) |
| 76 | Nothing reads or writes a name after its drop. | held | runs; case 3 |
| 77 | An acknowledged change to the map stays, and applies once. | held | runs (not that maps are equal); case 74; `two_maps_of_one_version_do_not_stay_different` |
| 78 | A crashed coordinator or client leaves nothing stuck. | held | runs |
| 79 | A follower catches up in one pass under load, and every replica does once faults end. | **broken**: 422 | runs (at up to 1,000 batches a second); cases 2, 81, 85, 86 |
| 80 | Failover under a hot key is quick, and does not feed on retries. | held | runs (not its speed) |
| 81 | A partition with a healthy majority serves, whatever else is down. | **narrowed**: 23, 93, 426, 490 | runs; cases 83, 87, 88 |
| 82 | When an accident ends, so does the outage. | **broken**: 31, 422 | runs; cases 26, 30, 32, 35 |
| 83 | A node that restarts while another is down serves again. | **narrowed**: 15, 18, 130, 426 | runs; cases 28, 29 |
| 84 | Late volumes retire no needed member, and real disks are taken back. | **broken**: 31 | runs; cases 20, 30, 31 |
| 85 | Of two live copies of a node, only one takes part. | held | runs (clones only); the fault suite's `swapped-addresses` |
| 86 | A full disk stops no node and no majority with room. | **broken**: 478 | runs; cases 82, 83 |
| 87 | Overload is refused, and no batch starves. | held; run 3818 broke it until 302 was fixed | runs (a flood); case 65 |
| 88 | No client takes a node past its memory limit. | held in those cases | runs (no hostile client); cases 92, 96, 97; `memory.rs` |
| 89 | No input, fault or disk makes a node panic. | held | runs (faults only, no hostile input); cases 10, 40, 91, 98 |
| 90 | A slow node gives up its leaders. | held | the script (slow syncs only); `a_node_with_a_slow_disk_is_named_and_leads_nothing_until_it_is_well` |
| 91 | Nodes can be added, drained and removed under load. | **broken**: 422 | runs; cases 9, 49, 84 |
| 92 | A dead node's replicas are rebuilt, and a removed node cannot return. | held | runs (removal only); case 36; `membership.rs` |
| 93 | On SIGTERM a node transfers its leaders and exits with 0. | held | runs (exit code only); `a_rolling_restart_lets_no_error_reach_a_caller` |
| 94 | The status tells the truth, and gives no harmful advice. | held | runs; cases 30, 45, 70, 90; the script |
| 95 | A rolling upgrade or a rollback loses nothing. | **narrowed**: protocol 5 | `upgrades.rs`; one run of [the audit](#the-repositorys-own-audit) |
| 96 | Kore works at Tollgate's size. | **broken**: see the README | not run again |
| 97 | A backup is the cluster at one instant. | held | runs; case 4 |
| 98 | A restore keeps the promises, and gives out no version again. | held | runs; cases 6, 13, 42 |
| 99 | A bad backup is refused, and the cluster serves during a backup. | held | runs (not damaged backups); case 4; `a_damaged_or_incomplete_backup_is_refused` |
| 100 | A secured node needs TLS and a token on every port. | held | the script; `security/nodes.rs`, which also tries TLS 1.2 |
| 101 | Nobody gets more than their rights. | held | the script; `security/requests.rs`; the audit's intruder |
| 102 | Request IDs and producer IDs are private to their user. | held | the script (not producer IDs); `security/requests.rs`, `http/security.rs` and `kafka/security.rs` |
| 103 | A revoked right or token stops working. | held in those cases | case 93; `security/revocation.rs` |
| 104 | Quotas hold across a node's ports. | held in those cases | cases 99, 102; `security/quotas.rs` |
| 105 | The audit log is complete, and certificates reload. | held in those tests | only `security/audit.rs`, `security/requests.rs`, `security/nodes.rs` and `a_reload_takes_a_sound_set_and_keeps_the_old_one_otherwise`. That an entry is synced was only read. |
| 106 | No web page can use the HTTP API from another origin. | held | the script (not the console); `mistakes_and_other_web_pages_are_refused_and_change_nothing`; `it_shows_hostile_keys_events_and_names_as_plain_text` |
| 107 | The documents' commands run as shown, and the tests pass. | held in those cases | case 20; `docs.rs`; `cargo xtask test` |

## What was narrowed

- **42.** After all machines were off for over 30 s, an operator must accept the clocks, and keys that may have expired wait.
- **81.** A secured cluster whose control group has no quorum soon serves only root. A partition with no majority holds up batches
  on the keys of a committed batch that has an event there. After a reboot, a partition's only replica waits for the control group.
  on the keys of a committed batch that has an event there. While the control group is down, a list of names fails as unavailable. So does whatever must know all
  of a stream's partitions: a count, a fetch or a group's reset that names none, and opening a tail of them all, unless a library or HTTP starts it at the oldest events.
- **83.** A restart beside a dead node waits if the machine has lost its flush record, if the remaining peer has restarted and got
  ahead, or if the group's members have changed. A clean stop no longer spares it the first of these waits.
- **95.** The upgrade from `b0ff177b` cannot be rolling.

Some of the broken promises were narrowed too:

- **15.** After `trust-disk`, a group that is moving waits for most of its new replicas, or for `recover`.
- **40 and 54.** If nobody can say whether a key was put before a pause or a stop, or after it, requests for it wait and its timer is late (bugs 230 and 237).
- **45, 46 and 48.** To free a full node, an operator can give up chosen IDs, or the reads in their outcomes (bug 154).
- **86.** Near a limit, reads with a request ID and deletes with a chosen one are refused, since their outcomes take room.
- **91.** A lone seed takes no second node until it is restarted with `--join-only` (bug 20).

Each is the cost of a fix for a lost write, a wrong answer or a node that ran out of memory. None stands in place of a fix.
One such sentence was added, for a slow disk during `trust-disk`. It became [bug 216](bug-216-trust-during-a-move-loses-later-writes.md), and was taken out with its fix.

## Checks that had been loosened

Before `b0ff177b`, some checks were loosened after they had failed.

| what was allowed | now |
|---|---|
| The simulator did not check the writes after `trust-disk` and `recover`. | It requires them to outlast a restart of all nodes. |
| Past a gap that the operator had deleted, it compared only the replicas' end offsets. | It compares their events from the highest start offset. |
| A timer could remain after a stop in doubt. | Every timer must fire. |
| After a reboot that no peer had measured, wrong clocks excused late expiry. | No clock excuses it. A row that was put while a stop was in doubt is judged by the true time of its put. |
| Neither the simulator nor the fault suite held gets to a TTL during faults. | Both do, as for batches. |
| `clean-stop-trap` allowed a node to be fenced once. | It allows none. |
| A client library's pause had no ceiling, and it could skip `inspect` and `scan`. | The ceiling is 5 s, and no case is skipped. |
| The dead letters' test bounds its failing events. | It still does. That hides only how fast the machine commits. |
| The guarantees gained a limit in seven commits, in place of a fix. | They became bugs 3, 7, 15, 23, 44, 61 and 111. What is left of them is in the known issues. |

Both also check the order of a key's adds in a change stream, and chosen IDs that expire during the run, with [one workload](../crates/testing/timers/src/lib.rs).

## The repository's own audit

[The audit](audit-of-promises.md#the-requests-and-faults-behind-later-bugs) now has the requests and faults behind eleven of the fixed bugs, and lists what it still lacks.
It passed six runs at `85c4f230` and later, one of them secured and one with power cuts. Two more failed by faults of its own: its files were on two file systems,
and it gave a stream more partitions than the cluster had. At `cc71c7fc` it passed two short runs of its three newest faults, after one that did not start because its files were again on two file systems.

It also ran once through an upgrade. Five nodes began with `b0ff177b`, were all killed 19 times, had `cc71c7fc` from the third time on, and went to cluster version 3. None of its 2,795 batches broke a promise.
Its other streams showed bugs 3 and 71, as they do on `b0ff177b` alone. The cases that it printed were from before the upgrade, and the rest were not dated.
