# Three kinds of zombie that name no member paid twice, though they were behind

**The rule of [bug 2352](bug-2352-owner-taken-for-a-zombie.md) tells each of them from an owner.**

## How it showed

An independent test of that fix played these histories on three nodes, with bare requests. In each, the new owner had already paid the zombie's order. The first two were refused before that fix.

| history | cause | fix |
|---|---|---|
| An instance with two transactional IDs is paused. Its successor takes only one, and the zombie commits with the other. | Both IDs had worked for one member, so they passed for a pool. | They are a pool only if both kept their clients, or neither did. |
| A handler is stuck while its partition goes to another member and comes back. | Its member was the owner, as at its last commit. | It must pass the last commit, if that was for another member. |
| The zombie also sends its position in an idle partition. | Nobody else had reached that offset, so it passed for progress. | Such an offset is left out of the comparison. |

## The cost

Each record of an offset grows by a byte or two. These get `ILLEGAL_GENERATION`, though they are sound:

- A pool that outlives its member, restarts just one producer, and then commits out of order.
- A producer that replays straight after its member has got the partition back.

## The tests

In `transactions/tests/races`:

- `a_zombies_pool_is_refused_though_its_successor_has_taken_another_of_its_ids`
- `a_zombie_is_refused_though_its_member_has_got_the_partition_back`
- `a_zombie_is_refused_though_it_also_sends_its_position_in_an_idle_partition`
