# An apostrophe in the prefix hid every object

**On MinIO the tier called its events lost, and no backup was listed.**

- **Found by** an independent test of the object store.
- **How it showed.** After a restart, `kore stream gaps` listed all old events.
- **Cause.** MinIO writes `&#39;`, and any key with a numeric reference was taken for a stray.
- **Fix.** A key is decoded before it is judged.
- **Cost.** None.
- **Test.** `a_key_with_a_numeric_reference_is_listed_unless_that_is_a_control_character`.
