# A look-up's page passed its size

**A merged page counts both the key and the routing key of each row.**

**Who found it.** An independent test of scans, queries and indexes.

**How it showed.** With keys of 2,000 bytes, a page had 1,962 KiB where the limit is 256.

**Cause.** While a look-up is merged, a row's real key is in the place of its routing key, which was not counted.

**Fix.** It is counted.

**Test.** `a_page_of_a_look_up_counts_its_keys_towards_its_size`, in `crates/tools/cli/tests/cluster/queries.rs`.
