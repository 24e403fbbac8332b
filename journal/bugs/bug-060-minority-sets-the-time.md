# After a reboot, a minority of wrong clocks set the time

**Only a majority of clocks that agree is believed about a stop, and a node whose clocks are behind serves by the time that it saved.**

All five machines rebooted, and the first two to come up were 25 s fast. A key with a TTL of 25 s was gone after 5 s, and after the next
reboot nothing was served, because the right clocks were behind the saved time.

A short stop was believed from any two nodes. It now takes a majority of the node's neighbourhood, counting those that are not heard. Until then the
stop is [in doubt](bug-061-guessed-stop.md). `accept-clocks` needs such a majority too.

The tests are `the_first_machines_to_boot_do_not_set_the_time` and `only_older_keys_wait_while_the_clocks_show_a_time_before_the_reboot`.
It costs nothing while most clocks are right.
