# A cut-off node held a change of a group's settings, and could undo a later one

**The change is decided within two seconds, while its client is connected.**

## How it showed

An independent test of clients suspected it, beside [bug 1217](bug-1217-held-delete-topics.md).

## The cause

The node waited for the settings for up to five seconds, and read them again if they had changed.

## The fix

It has the rule of topics.

## The tests

`a_node_that_is_cut_off_does_not_hold_a_change_of_a_groups_settings`, in `cli/tests/cluster/kafka`.
