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
has to know the next name in order to fence it. Reads make no marks. Nor does the scheduler, which is only tied to its
term: marks there would add another PUT to each commit, and it changes no table except through the catalog. So a
scheduler's state that loses only writes of its last term, while the catalog's loses none, is not noticed.

It costs one PUT to the data store in each of the catalog's groups, in series with the state's, and a HEAD every 2 s from
each active node. The catalog changes nothing while the data store is down or full, not even a drop. The effect on
the commit rate has not been measured.

A copy that lacks nothing cannot be told from a move, so it takes over and the original halts. Nothing is noticed if both
buckets go back together with every node stopped, since no trace of the newer state is left anywhere.

## Accepting

| Option | Verdict |
|---|---|
| A flag | Left in a unit file, it accepts the next loss too |
| A command | Under `up` the store stops when a node halts, so the command could not reach it |
| **A number that works once** | Chosen: `accept_older_state` |

The number also moves epochs, revisions and upload serials above all that the lost state can have used. Files of tables
and runs that the state does not know are collected after the retention time. "Unknown" is otherwise never a reason to
delete, since a deposed catalog does not know its successor's tables. So each batch first makes a marked change.

The revisions of runs and of users still go back with the state.
