# Group requests escaped the quota of bytes

**A native request to a group is charged its size, as any other request is.**

A user with a quota of 1 KB a second had 20 resets of 1 MB each done in half a second, because `Api::group` charged no bytes.

The test is `security::quotas::a_request_to_a_group_counts_against_the_quota_of_bytes`. The fix costs nothing.
