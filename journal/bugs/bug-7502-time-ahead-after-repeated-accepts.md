# Cluster time was half a second ahead after the clocks were accepted four times

**Open, and not yet scripted. It is not known whether the product or the oracle is wrong.**

- **Found by** `cargo xtask sim --seed 750176 --mixed`, at the commit that added this entry. It also failed before the fixes of [bug-7201](bug-7201-stopped-peer-hides-a-pause.md) and [bug-7501](bug-7501-short-pause-taken-for-a-lead.md).
- **How it showed.** All six machines lost power, and returned over four seconds amid cuts and full disks. The operator accepted the clocks four times in 2.8 s, at three nodes. Under a second later, one node called a time past 495 ms before it had come. No machine was paused.
- **Where to look.** Two nodes may each have accepted the clocks in the same epoch, so that one's elapsed time was joined with the other's leaps. That is a guess.
