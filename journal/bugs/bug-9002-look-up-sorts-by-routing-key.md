# A look-up sorted equal fields by routing key

**An index's entry has the key before the routing key.**

- **Found by:** an independent test of queries.
- **How it showed:** Six routed orders came as 4, 3, 6, 1, 5, 2, so the last two by `--reverse --limit 2` were the wrong ones.
- **Cause:** An entry ended with the stored key, which begins with the routing key.
- **Fix:** An entry has a form of the key whose bytes sort as a scan does. Indexes are not stored, so nothing is migrated.
- **Cost:** A routed row that a look-up examines takes two allocations. A look-up's cursor from before the upgrade is refused.
- **Test:** `rows_with_equal_fields_come_in_the_order_of_their_keys_whatever_routes_them`. The simulator's model had the same order, and now has the promised one.
