# Retried changes of the map

**Decision. A change carries the map's version from before its first send, and is refused once the map may have forgotten its token. The tokens of changes with no version stay in a Bloom filter.**

[A late retry ran again](bugs/bug-9011-late-retry-of-a-change.md). No bounded memory can tell every old token from a new one, and programs that give only a token must keep working.

| option | why not |
|---|---|
| Keep more tokens. | It only moves the limit, and the whole map is written at each change. |
| Drop by ID. | A late change of a user, a retention or a node's state does harm too. |
| Date a change by the caller's clock. | One fast clock would make the changes of all others too old. |
| Date it by the library's cached map. | An idle client's first change would be too old. So a barrier comes first. |
| Refuse every change with no version. | It breaks the programs that follow the protocol of 0.3.0. |

The filter has no false "new", so it is safe when full. It then refuses new changes with no version, and their caller must give one. By calculation, that is one in 2,000
after 10,000 such changes, and one in 17 after 40,000. The libraries, the command and Kafka's port add nothing to it.

The upgrade puts the last 1,024 tokens in the filter. A change that was already forgotten by then can still run again.
