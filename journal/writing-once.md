# Writing each key once

Until 0.3.0 the code took "I can read it" for "it is stored", and overwrites and repeats for harmless. Independent tests
on a MinIO of four nodes lost the state, the tokens and committed files that way. The stand-in store had hidden it all.

| What MinIO does | Shown by |
|---|---|
| A PUT that is cut off can stay on enough drives to be read, and too few to outlast one node | [A half-written log](bugs/half-written-log-halts-catalog.md) |
| It may list and serve such an object, and remove it seconds later | [A half-written fence](bugs/half-written-fence-halts-catalog.md) |
| An overwrite that is cut off destroys both versions | [A kill in `token new`](bugs/kill-destroys-tokens.md) |
| A part that is sent twice can be lost | [A resent part](bugs/retried-part-spoils-state-table.md) |
| A restarted node denies objects, or serves old versions, for about 15 s. Its listings were always right | [A restart](bugs/minio-restart-halts-nodes.md), [an old lease](bugs/old-lease-halts-standby.md) |
| A condition passes when the object cannot be read | [The fence](bugs/quorum-error-passes-the-fence.md) |

## The rule

A key is written once, and counts only after a success reply to its own PUT. Only a listing shows that it is missing.

| Option after a lost reply | Verdict |
|---|---|
| Adopt the object if it has our mark | What we did. It may be half written |
| Read it back whole | Proves nothing, since a half-written object reads well |
| Write it again | A late copy of that overwrite can destroy it |
| End the term | Safe, but a store that loses one reply in three would never make progress. Not built |
| **Store it again under a new key** | Chosen |

SlateDB names its own objects, so `state/objects.rs` gives each kind a new key that SlateDB will find. A log object has
none, since it has won its number. Its rows are flushed into a table instead, and nothing is reported until then.

## What has to change in place

| Object | How |
|---|---|
| Tokens, the identity, the data bucket's holder, SlateDB's boundaries | A register: a numbered value, and then an empty seal. The seal is written only after the value's reply, so a reader knows from a listing which value is whole. Without seals, the highest value might be half written |
| The lease | Still overwritten each second, since a register would make three requests of one. Nothing rests on it: a lease that is lost or old is silence |
| `version-hint.text` | Readers require that name. A listing rebuilds it |

## Costs

None of these has been measured.

- Each change to a role's state waits for a PUT, a HEAD and [a mark](restores.md), where it waited for one PUT. A read
  waits for the first two.
- A takeover tries the store's exclusion again, lists the log and flushes it.
- A node reads the tokens with a listing and a GET.

## Tests

`crates/node/tests/node/cut_off.rs` runs the state on a store that half keeps PUTs, and later loses them.
`store_policy/cut_off.rs` does so to real processes, through a proxy. On MinIO, a catalog was also killed in the PUT of a
fence, a log object, a manifest, a seal and the hint, with 4 and with 16 drives. It was then restarted twice, the second
time with a node down, and every row was there.

## What is left

- A store that lists wrongly is not allowed for.
