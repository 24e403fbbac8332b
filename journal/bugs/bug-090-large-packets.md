# The status was healthy while a link dropped all large packets

**A system worker's connection begins with 9,000 bytes of padding, and has as much every second.**

**How it showed.** One link of an idle cluster lost every packet over 1,400 bytes. The status was healthy, but with the third node stopped no batch of 2 KB committed.

**Cause.** Heartbeats are small.

**Fix.** No heartbeat gets past lost padding, so the status reports the link as cut. Each new connection is padded first, or the link would look
sound for a moment after every dial.

**Test.** `no_heartbeat_arrives_before_a_packet_of_full_size_has`, in `server/src/peer/tests.rs`.

**Cost.** 9 KB a second to each neighbour. Such a link no longer carries the control group either.
