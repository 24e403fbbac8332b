# A change of racks left the ring uneven, or reordered it for nothing

**If the last node with no rack was drained, three of twelve nodes kept 341 replicas each and the rest 57. A newcomer that got its rack late caused 406 copies, where 71 do.**

- **Found by** a second reader of the change.
- **Cause.** The ring was ordered afresh exactly when the last node got a rack.
- **Fix.** Each node takes a newcomer's place, and the ring is ordered afresh only if that takes a quarter of the copysets off the busiest node. See [changing racks](../changing-racks.md).
- **Test.** `racks_are_even_though_the_last_node_without_one_is_drained`, `a_newcomer_that_is_given_its_rack_late_moves_no_more_than_any_other`.
