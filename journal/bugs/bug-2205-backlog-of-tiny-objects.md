# A backlog of slow writes took an object and a commit for each batch

**An object that is cut late takes up to a day of events.**

**Found by** a test of the tier on an overloaded machine.

**How it showed.** 48 small events, an hour apart, became 48 objects.

**Cause.** One span said both when an object is due and how much it may hold.

**Fix.** It may now hold a day, or an eighth of the retention if that is less. `kore restore --tier` does the same.

**Cost.** If a retention is lowered, such an object stays until its last event has expired. A new leader may cut a longer object than the old one had uploaded, and then deletes that one.

**Test.** `a_backlog_of_slow_writes_becomes_an_object_for_each_day`.
