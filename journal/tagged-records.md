# Records that can gain fields

**The map, its changes and the identity file are stored in MessagePack, with each field under its name. The layouts that
earlier releases wrote are kept as frozen types, which are read and then converted by name.**

## The problem

Everything was stored in postcard, whose layout is positional. So a new field of the map would have changed the layout of five
records: the identity file, the log's copy of the map, the checkpoints' copy, the control group's snapshot, and a Restore entry.
Nobody paid that price, and new data hid in old fields instead. Reservations were made-up names among the pending drops, and
the identity file had a revision byte after its end. The next features each need fields in the map.

## The options

Only the last was built. The others were argued.

| option | verdict |
|---|---|
| A new postcard type for each version. | Every field copies about 20 types, for ever. |
| Protobuf, by `prost`, which is already a dependency. | It is the smallest. But it cannot derive for the live types, with their maps, sets and newtypes. Each would be defined twice, with conversions both ways, as in `crates/io/wire/src/map.rs`. |
| JSON, as in a backup's manifest. | A key must be a string, and `dropping` has an enum for its key. |
| MessagePack with structs as arrays. | It is about as small as postcard, but a field can only be appended, and a swap of two is misread with no error. |
| CBOR, by `ciborium`. | It would do as well. |
| MessagePack with names, by `rmp-serde`. | Chosen. The live types keep their one `derive`, and a new field needs only `#[serde(default)]`. |

Names cost room. These are the sizes of a map with no tables and 1,024 recent tokens:

| nodes | partitions | postcard | tagged |
|--:|--:|--:|--:|
| 3 | 512 | 14 kB | 32 kB |
| 1,000 | 4,096 | 107 kB | 329 kB |
| 1,000 | 65,536 | 1.0 MB | 3.6 MB |

A node writes the map once for each version that it installs. The time that this takes was not measured. Messages between nodes
stay in postcard, the map included, because the peer protocol's version already keeps releases apart. So do entries,
checkpoints and rows, which are many and small.

## Telling the two forms apart

Each old record starts with a varint that can have any value: a cluster's ID, a token or an index. So no single byte is free
to mark the new form. A tagged record starts with ten bytes of `0xff`, which is a varint that postcard refuses. A shorter
mark exists, `80 00`, which postcard never writes. But it reads that as zero, so an earlier release would go on to misread the rest.

## Frozen types

[They](../crates/core/control/src/frozen.rs) are only declarations. A frozen value is converted by encoding it tagged and decoding
that as the live type, so later fields get the same defaults as in a tagged record that lacks them. Hand-written conversions would
have doubled the file, and needed an edit for each new field. The one exception moves reservations out of `dropping`.

The golden files showed that the frozen types have exactly the old layout. A test makes up a value of every frozen variant, converts
it and converts it back. It fails if a live type gains a field with no default, or loses or renames an old one.

## What is not covered

- That test knows only the frozen fields. A field that is added now and renamed later is caught by the golden files alone.
- A consumer group's row, the epochs file and the founding file are still positional.
