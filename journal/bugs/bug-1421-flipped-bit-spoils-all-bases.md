# One flipped bit spoiled every later base

**Each base reused a damaged object, and the lag showed nothing.**

- **Found by** a reading of the code, in an independent test of backups.
- **How it showed.** `verify --at latest` failed for ever.
- **Cause.** A base checked only the sizes of the objects that it reused.
- **Fix.** Before each base, `follow` reads a 24th of the last one, and takes a full one if it finds damage.
- **Cost.** With hourly bases, the backup is read once a day. Damage may go unnoticed for about that long.
- **Test.** `a_flipped_bit_in_an_object_that_bases_share_does_not_spoil_them_for_ever`.
