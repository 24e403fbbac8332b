# A standby's machine on its earlier directory renewed in vain

**A process whose directory is not its node's last takes a new seat, and a renewal counts only if a node admits it.**

- **Found by** an independent test of the second site, on real processes.
- **How it showed.** A spare had stood in. The machine returned and said that it renewed, yet an outage of the store stopped the site.
- **Cause.** It took its old seat, which the map no longer admitted, and nodes answered every grant alike.
- **Fix.** The rule above. A process does so only once, or two that run together would take seats in turn. The one that is displaced warns.
- **Test.** `a_machine_that_returns_on_its_directory_renews_after_another_has_stood_in`.
