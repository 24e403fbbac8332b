# Requests for the map escaped every quota

**A description that carries the map counts against its user's rate of requests, in a bucket of its own.**

Any user could have the whole map encoded and sent as often as it liked, whatever its quota. `Describe` was left out of the quotas so that a
client which is over its own could still find its leaders. A separate bucket keeps that, with at least ten a second.

The test is `security::quotas::copies_of_the_map_are_held_to_the_rate_of_requests`. The cost is that many clients of one user with a low quota take longer to connect.
