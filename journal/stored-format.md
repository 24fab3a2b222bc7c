# Letting the stored format change

## The problem

Format 1 was whatever the Rust structs were at aba2809. A review showed three consequences:

- A scheduler's job was its own record, and run headers embedded the API's `Work`, `Counts` and `ErrorGroup`. A change to the HTTP API changed the store. Commit 647c184 added a required field that way, and folders of earlier builds stopped opening.
- Nothing raised `identity.json`, so "a downgrade cannot damage a store" had no mechanism. An older binary would drop a newer field when it rewrote a record.
- No test opened an older store.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Encoding | Protobuf or FlatBuffers with field numbers; JSON as it is | JSON. Format 1 is JSON, so anything else starts with rewriting every record, and the outcomes of 200 runs are 8 million |
| Types | Mirror every nested type; mirror only API, link and live structs | The second. `DataFile`, `Column`, `TablePin` and the IDs are values that mean the same everywhere. A mirror of each would be about 300 lines that say nothing. The snapshot covers them all the same |
| Noticing a change | Sample records as snapshots; the layout, derived from the types | The layout. A sample shows only the variants and optional fields that its author thought of. The derive (`ToSchema`) does not compile unless every nested type has it, and only listed types can be put or read |
| When to migrate | On reading each record; at takeover | At takeover. Reading would keep every old type for ever, on the commit path |
| Surviving a crash | One batch; pages with a cursor | Pages of 2,000 records, each in one atomic batch with its cursor. One batch would need the whole state in memory |
| Keeping an old binary out | `identity.json`; a stamp in the state | Both |

## A wrong guess

I first took `identity.json` to be enough. It is read only at start, so an old standby that is already waiting has passed it, and would take over after the first failure of the new node. The state's own `version` key is written with every batch, so it now carries the format. The first release cannot parse it and halts before it writes. Its message then says that the state is missing, which is untrue; on its restart it reads `identity.json` and gives the right one.

## Another thing that is stored

A run's fingerprint is the SHA-256 of its submit as JSON. So a new field of a submit must be left out when it has its default, or an old run's ID would no longer attach. `upgrades.rs` attaches to a run of format 1 for this reason.
