# The newest of two backups was chosen by chance

**Of two backups that began in one second, a command could take the older for the newest.**

- **Found by** an independent test of the core.
- **How it showed.** `verify` and `--at latest` chose the first in some rounds.
- **Cause.** Names decide the order, and ended in a random number.
- **Fix.** That number is now the fraction of the second.
- **Cost.** None.
- **Test.** `the_names_of_backups_of_one_second_sort_by_time`.
