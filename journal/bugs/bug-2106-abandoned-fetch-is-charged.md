# An abandoned fetch used up a quota

**A throttled Kafka fetch was served and charged after its client had closed the connection.**

- **Found by:** an independent test of the clients, on a secured cluster. It was a lead.
- **How it showed:** Nobody got those records, and the client's next fetch waited for them to be paid for.
- **Cause:** Nothing looked at the socket after the wait.
- **Fix:** A fetch that has waited is dropped if its client has gone.
- **Test:** `a_throttled_fetch_that_its_client_has_given_up_is_not_served`.
