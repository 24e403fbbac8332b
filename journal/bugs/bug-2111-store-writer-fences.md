# A writer to the backup store can fence a secured cluster

**Open. Whoever can write to the backup store can fence a cluster whose `follow` has `admin:backup`, with no token, or change a backup unseen.**

- **Found by:** a review of the limits that the manual admitted.
- **How it showed:** `kore standby promote` fenced a secured cluster without logging in to it.
- **Cause:** The store is the only channel between the sites, and nothing in it is signed.
- **Test:** `a_writer_to_the_store_who_has_no_token_cannot_fence_a_secured_cluster`, which is expected to fail.
- **What was tried:** A secured cluster ignored the store's request, by a `follow` without the right to fence. After `promote --site-is-lost`, both sites committed a put to the same key. With the right, the first site refused it. Two live sites can pay a merchant twice, which is worse than a stop.
- **Why it is open:** Every fix breaks a documented program. The manual gives `kore standby promote` only the right to write to the store, because the first site may be lost. So an operator and an intruder store the same bytes, and `follow` must obey both or neither. If the standby refused an unsigned promotion too, that command would fail in a disaster. An optional key at both sites would break nothing, but is a new feature and leaves the default as it is. It was not built.
