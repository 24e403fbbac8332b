# Bug 201: two containers of one name counted as one machine

**Within one boot, a disk has moved if its flush records are on another file system.**

**How it showed.** As in [bug 132](bug-132-original-after-its-clone.md), but the copy runs on the original's host, under the same host
name and user, with a `/dev/shm` of its own. `trust-disk` took it without `--original-is-gone`, and the original then undid its writes.

**Cause.** A machine was known by names alone, and the runtime directory by its path. So the copy did not count as having moved, though it
could not see the original's record to void it.

**Fix.** The disk's location also has the boot, and the device number of the runtime directory. No two file systems have one number
at once. After a reboot the number is ignored, since every record is gone.

**Test.** `a_container_of_the_same_name_is_another_machine_and_a_reboot_is_not`, in `node/src/location.rs`. The case itself needs two mount namespaces,
and was run by hand.

**Cost.** A container that comes back with a new `/dev/shm` may need `--original-is-gone`, as the docs already said.
