# A leader could delete an unlisted object that had the last copy of events

**An object that overlaps a listed one is garbage only if the leader has all its events elsewhere.**

- **Found by:** reading what deletes the objects of [bug 2211](bug-2211-gap-beside-an-unlisted-object.md).
- **How it showed:** In the tier's test rig, a leader with a hole uploaded the events after it, and deleted its predecessor's object, which covered both.
- **Cause:** Any overlap made an object of the same epoch garbage. Those of earlier epochs already stayed until they had expired.
- **Fix:** It stays while the leader lacks any of its events. Kore still does not read it.
- **Test:** `an_unlisted_object_stays_while_it_may_have_the_last_copy_of_events`.
