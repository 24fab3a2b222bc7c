# Letting the stored format change

[Frozen migrations](frozen-migrations.md) replaces what this says of where the steps live.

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
| Surviving a crash | One batch; pages with a cursor | Pages of 1,000 steps or 4 MiB, each in one atomic batch with its cursor. One batch would need the whole state in memory |
| Keeping an old binary out | `identity.json`; a stamp in the state | Both |

## A wrong guess

I first took `identity.json` to be enough. It is read only at start, so an old standby that is already waiting has passed it, and would take over after the first failure of the new node. The state's own `version` key is written with every batch, so it now carries the format. The first release cannot parse it and halts before it writes. Its message then says that the state is missing, which is untrue; on its restart it reads `identity.json` and gives the right one.

## Facts in place of old records

Up to format 5, a migration saw one record and could read no other. So whatever took two records was worked out by the
rules, each time, from flags that meant "written by release N". A step now runs in an ordinary transaction, and can come
back to one record for each part of a table. The scheduler changes only its open runs, so it uses one batch.

0.1.0's catalog kept no name or version that a run read. They were guessed from the order of runs and from task numbers in
file names, and two of those guesses let `publish` drop a fix. Its scheduler kept both.

| How the catalog gets them | Why not |
|---|---|
| The scheduler sends them | The catalog would serve before its migration ended, so every rule would need a "not yet" |
| The scheduler leaves them in an object | The catalog could not start before a scheduler had |
| **The catalog reads the scheduler's state** | Chosen. It writes nothing there, and opens it only if some run lacks its inputs |

A bundle that has not been swapped since that version has an exact mark, even if the version has expired. Any other gets the
ancestry of every run that could have made it, and counts as changed.

Runs are completed in the order of their submits. Their sequence numbers would not do: one is reserved before its run's check,
so a run can read the rows of a later one.

A run's lineage now outlasts its table. Before, a purge left an outline, and the rest had to be guessed again.

## Going back

Up to 3973e37, a node also wrote revocations where 0.2.0 and 0.3.0 read them, in case the operator went back. That could not
be made whole, since no later release runs between a restore and the old one's start. It is no longer supported. Old backups still open.

## Another thing that is stored

A run's fingerprint is the SHA-256 of its submit as JSON. So a new field of a submit must be left out when it has its default, or an old run's ID would no longer attach. `upgrades.rs` attaches to a run of format 1 for this reason.
