# A move deleted the last good copies of a damaged object

**A new replica reads back each object whose events its peers may still have on disk.**

**Found by** an independent test of stored events.

**How it showed.** One bit of a fresh object was flipped, and all nodes were replaced. Its 1,050 events were then on no disk, and the status was healthy.

**Cause.** A new replica accepted an object by its size. A listing cleared known damage in the same way, and a reader that found damage started no repair.
A read-back did not check that it had read the real store, and not a bare mount point.

**Fix.** The leader logs how far it has evicted, and a replica that lacks later events reads their objects back. Only a read-back or an upload clears damage.
A damaged object is a hole, which peers fill. The store's marker is checked before and after each read-back.

**Cost.** A move reads about `--tier-after` of events from the store. Each check of an object takes one or two more HEAD requests.

**Test.** `a_new_replica_relies_on_an_object_that_peers_still_have_only_once_it_has_read_that_back`, `an_object_that_a_reader_finds_damaged_is_uploaded_again`
and `no_segment_gives_way_to_objects_in_a_store_that_has_just_lost_its_marker`.
