# Idle groups keep their offsets

**No committed offset expires by default. When a partition's slots run short, the groups that have been empty for longest give up their slots, and keep their offsets.**

## The problem

A Kafka group that was unused for seven days was deleted with its offsets, as in Kafka. With the retention cut to 5 s, a default consumer that came back got none of five stored
events, and no error. Kore promises that a consumer misses none.

That expiry was also all that freed a group's slot. An application that took a new group name at each start filled all 16,384 slots, and every other new group was refused.

## The options

These were argued, and only the last was built.

| option | why not |
|---|---|
| Expire only a group with no event past its offsets | Events may come after the expiry, and are skipped just the same. On a busy stream no throwaway group would ever expire. It remains as what `--kafka-offsets-retention` does. |
| When slots run short, delete the oldest unused group | The oldest is likely to be the real one, since throwaway groups are always new. |
| More slots | A load reads every slot, and the lock-out only comes later. |
| **Make the oldest empty groups dormant** | |

A dormant group's row is keyed by its name, so it needs no slot. Any request to the group moves it back.

## The cost

- Once a partition has had a dormant group, a request to a group that has no slot costs one more batch.
- A dormant group is [listed only by `kore group list`](bugs/bug-2109-dormant-groups-cannot-be-found.md), and has no lag metric. Its rows stay until somebody deletes the group by its name. They count towards the node's memory, and the offsets of new groups are refused near its limit.

The slots had also bounded the rows of Kafka groups that join and never commit. So near the memory limit a first join now counts against the same allowance as new offsets.
The simulator moves 100 groups through 64 slots while their coordinator is paused or loses power (`dormant_groups`).
