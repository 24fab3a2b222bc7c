# Which state the data bucket belongs to

The data bucket named only its cluster. So a state that had lost its last writes was served, and a catalog on a copy of
the state collected files that the real one needed.

## Noticing

| Option | Verdict |
|---|---|
| Record the state's endpoint and bucket | `up` changes ports, a move is legitimate, and a restore keeps its place |
| Write the state's version now and then | Misses the last changes before a crash, which are the likeliest to be lost |
| Write a register for each group of changes | Exact, but two PUTs and a listing in a row on every commit. Not built |
| **A register for each term, and an empty mark for each group** | Chosen. Exact, for one PUT |

The marks are numbered by a count that is stored in the same group, and not by the state's version, because a successor
has to know the next name in order to fence it. Reads make no marks. At first the scheduler made none either, to save a
PUT in each commit, and the loss of its last writes went unnoticed.

It costs one PUT to the data store in each group, in series with the state's, and two HEADs a second from each active
node. The effect on the commit rate has not been measured.

At first a change waited for its mark however long that took. Then a full data bucket stopped the `drop` and `gc` that
would have freed it. Now changes go on unmarked after 5 s, and the last is marked later.

A copy that lacks nothing looks like a move. To tell them apart while the original runs:

| Option | Verdict |
|---|---|
| Probe the holder's address | A deposed process answers too, and so may a proxy |
| Mark a change every few seconds | An idle state would never be still enough to copy |
| **A starting node knocks, and the active one answers with a change** | Chosen. The copy then lacks it, and no takeover waits longer |

If the original is stopped, the copy takes over and the original halts when it returns.

## A third place

The data bucket is no witness while it is full or down, if it goes back too, or if it is the state's own bucket.

| Option | Verdict |
|---|---|
| Confirm nothing until it is marked | A full bucket stops the `drop` that would free it, and the revocation of a leaked token |
| Mark by deleting objects that were stored in advance | Works only while it is full, and only until they run out. Built [for takeovers alone](#a-full-data-bucket) |
| A third bucket | More to set up, and it is probably restored with the others |
| **Notes on each node's own disk** | Chosen. They can only halt a node or end a token, so their loss harms nothing |

A note has a term, a count of its changes, and the names in `revoked/` and `anchor/tokens/`. It is synced before the
answer whenever the data bucket has not taken the mark, and otherwise once a second, so that commits wait for no disk.

## A full data bucket

A catalog must take over a full bucket and delete files there, or nobody could free it. But it can write no knock and no fence, so a copy of the state did the same beside its original.

| Option | Verdict |
|---|---|
| Collect only when an operator runs `gc` | Built first. A `gc` that reached the copy still deleted live files |
| Compare the state store's address | A guess: it stops a moved cluster, and two machines can both have `localhost:9000` |
| Delete only what was garbage in the last marked state | Safe, but `drop` could then free nothing |
| Keep a ballast file, and delete it to make room | A quota can be overshot by more, and workers take the room first |
| Delete the next of some numbered objects | A delete does not say who was first, so two equal copies both win |
| Delete two of 48 objects at random, after recording which | [One lost object](bugs/lost-lot-halts-a-catalog.md) passed for a claim |
| **Delete four of 96, of which two show a claim** | Chosen |

A state that lacks the record of two missing objects halts. Each claim lists the folder after its deletes, so of two that race at least one sees the other.
Two equal copies can only be told apart by chance: they both win if they claim within one round trip and pick three alike, which is one in 9,000 at first and one in 457 at the end.

A claim follows a knock, which is the deletion of the next of 16 other objects, and an active catalog answers with its own claim. The first wait of 3 s let the copy win, since the
original's record waited 5 s for its mark. It is now 9 s. The reserve is refilled once a mark stands for the claims. A catalog that finds none serves, and deletes nothing.

It costs 112 empty objects, two listings at a takeover, and a third HEAD each second.

## Whose notes count

A move, a restore and a trial all begin with a copy of the buckets at another address.

| Option | Verdict |
|---|---|
| A folder of notes for each pair of buckets' names | 0.3.0's. A restore under a new name passed them over, and a trial under the same names halted the original |
| **One folder for the cluster** | Chosen. A trial that shares it and makes a change halts the original, and passes its revocations on |
| A new identity for a trial | One more step, and a trial without it does as much harm |
| A folder for each address, begun as a copy | A restore to an address that was used before meets only its old notes |
| That, and the node signs each bucket that it starts on | Built, and [undone](bugs/return-to-a-former-store.md). It served older stores with no halt in three ways, and still halted originals in three |

A standby has no note of another's term, and cannot read the state.

| Option | Verdict |
|---|---|
| Open a read-only view of the state | A view that lags halts a sound standby, and the active node goes on |
| Look for the term's fence in the data bucket | Halts when only the data bucket was restored |
| **Show the notes in the data bucket, and knock** | Chosen. The active node judges them as it does its own, and so does each successor |

## What a note names

A note named the node's own term from its start. So any start on a copy halted the original, which lacked only a term in which nothing had happened.

| Option | Verdict |
|---|---|
| Halt a node whose notes name another store | That is how a cluster moves, so it must start |
| Take the note back unless a request asked for a change | Built, and [undone](bugs/disowned-term-loses-commits.md). It listed what counts, and missed commits |
| Write no note until the term's first change | A standby that takes over would no longer vouch for what it has inherited |
| **The state records its last work, and the note repeats that** | Chosen |

The state's one writer decides what is work, by a list of what is not: the anchor's own records, and the scheduler's list of workers. An accepted restore is work,
and so is the first term on a state that has no such record. The tokens lie beside the state, so the routes that change them write to it too. Without that, four tests of restores served where they had halted.
A whole trial, with a worker, `verify` and a query, does no work.

A trial that does work [is a move](bugs/trial-looks-like-a-move.md). One that shares the data bucket or `catalogs` is noticed by other means, and still halts the original.

## Accepting

| Option | Verdict |
|---|---|
| A flag | Left in a unit file, it accepts the next loss too |
| A command | Under `up` the store stops when a node halts, so the command could not reach it |
| **A number that works once** | Chosen: `accept_older_state` |

The number also moves epochs, revisions and upload serials above all that the lost state can have used. Files of tables
and runs that the state does not know are collected after the retention time. "Unknown" is otherwise never a reason to
delete, since a deposed catalog does not know its successor's tables. So each batch first makes a marked change.
