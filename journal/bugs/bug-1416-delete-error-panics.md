# A delete error with no key panicked a majority

**Each leader of the control group in turn met the same answer, and stopped.**

- **Found by** an independent test of the object store.
- **How it showed.** No write committed.
- **Cause.** `object_store` unwraps its search for the key in its request.
- **Fix.** An answer that names a key which was not asked for counts as a 503.
- **Cost.** None.
- **Test.** `a_delete_whose_error_names_none_of_its_keys_is_repeated`.
