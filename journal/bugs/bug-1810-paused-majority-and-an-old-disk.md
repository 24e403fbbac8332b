# Bug 1810: a paused majority ended lifetimes early

**A node that ran on remembers a majority with another time, and disputes the pause itself.**

**Who found it.** A sweep of fresh simulator seeds.

**How it shows.** `--recovery` seed 410011040 aged events by a pause of 1.3 s. In the scripted form, a key ended 30 s early.

**Cause.** Two of three machines were paused and went on. One came back with an old disk, and took the third's time with no dispute.

**Fix.** `time/src/rival.rs` keeps what the other majority had agreed.

**Test.** `a_paused_majority_shortens_no_lifetime_though_one_of_it_comes_back_with_an_old_disk`.
