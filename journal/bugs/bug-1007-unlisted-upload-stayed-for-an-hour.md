# A leader's unlisted upload stayed in the store until the next inventory

**A leader deletes its own upload as soon as a rival is listed.**

**Found by** the simulator.

**How it showed.** The tier came to rest too late in one run.

**Cause.** A second try of an upload can have more events than the first, and only one is listed. Nothing made an inventory due.

**Fix.** The leader remembers its uploads until they are listed, or never can be.

**Cost.** None.

**Test.** `a_leader_deletes_its_own_upload_as_soon_as_a_rival_is_listed`.
