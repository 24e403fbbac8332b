# One admin could push others' actions out of the audit log

**Entries that are rotated out of the oldest file go to `admin.log.kept`, in which each user has a share.**

`admin.log` keeps four files of 16 MiB, whoever wrote to them. So a user with `admin` on one table or group could repeat an action until root's entries were gone.

The four files are as they were, so whatever ships them needs no change. The fifth also holds 16 MiB. When it is full, the users who have the most in it lose their oldest
entries. Only a cluster's admin can create users, so nobody else can get more than one share.

The tests are `a_flood_of_one_user_pushes_out_no_action_of_another` in `security/audit.rs`, and the one in `security/audit_shares.rs`.

The cost is 16 MiB more of disk, and twice that during a rotation, which reads 32 MiB twice. Admin actions wait for it, for two seconds at most.
