# A returned object of the tier stayed an accepted gap

**After an object of an accepted gap had been put back, its second loss left the status healthy.**

- **Found by** a second reader of the change.
- **Cause.** The leader looked for returned events only on its own disk.
- **Fix.** An object in an accepted gap is read back whenever the node finds it anew. The leader then logs `Regain`. The right size is not enough, since a restart forgets damage.
- **Test.** `an_object_that_returns_intact_ends_its_accepted_gap_and_a_second_loss_is_reported`.
