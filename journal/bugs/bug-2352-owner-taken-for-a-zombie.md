# An owner that names no member is refused, though the group's offset has passed its events

**It is open. The client gets an error, but one that then resumes from the group's offset skips those events.**

## How it showed

An independent test of the fixes of [bugs 1219](bug-1219-unnamed-zombie-rewinds.md) and [2315](bug-2315-zombie-overtaken-before-its-commit.md) found it on three nodes, with no fault. One producer of a pool committed order 3 before another committed order 2.
The second got `ILLEGAL_GENERATION`, and the offset stayed at 4. It is the same if the consumer's auto-commit comes first. Before those fixes, both committed.

## The cause

Those are also the requests of a zombie with order 2, and of an owner that has paid both orders.

## What was considered

| option | |
|---|---|
| Exempt a partition that has had only one owner | The program would work until its first restart. |
| Exempt an ID that has committed under this owner | A zombie that was [once ahead](bug-1220-unnamed-zombie-ahead.md) would never be stopped, and a pool's first transactions would still fail. |
| Undo those fixes | A correct program would pay twice with no error. These programs get one, and a crash between their two commits already skips the same events. |

None was built.

## The tests

`an_owners_pool_that_names_no_member_commits_out_of_order`, in `transactions/tests/races`, is expected to fail.
