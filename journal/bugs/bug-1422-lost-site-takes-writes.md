# A lost site that returned took writes and fired timers

**Until its `follow` ran, a first site that came back acknowledged writes which the promoted standby lacked.**

- **Found by** a review of the documented limits.
- **How it showed.** Clients that reached it committed, and its timers fired on both sites. An earlier fix, which checked only at the start of a process, missed a node that outlived its majority, and missed the timers.
- **Cause.** Only `follow` reads the store, and the nodes did not wait for it.
- **Fix.** A cluster that has a standby changes no data without a [site lease](../lost-site.md). `follow` waits for nodes that are not up yet, where it used to exit.
- **Cost.** After most nodes were down, writes need `follow` and the store, or `kore standby forget`. A site that keeps running while it is cut off from the store still takes writes.
- **Test.** `a_lost_site_that_returns_takes_no_write_though_one_node_outlived_its_majority`, and the others in `lost_site.rs`.
