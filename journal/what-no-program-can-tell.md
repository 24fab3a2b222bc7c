# Three assumptions, checked

An assumption may stand only where a sound history and a harmful one give the product the same bytes and commands. Otherwise it must refuse.

| Assumption | The sound history | Its harmful twin | To refuse both would stop |
|---|---|---|---|
| New blocks without hashes are on the others' fork | `logs` and then `txs` are exported from one fork | A reorg comes between the exports, and the new fork's `txs` have just those values | Every join after every append |
| Rows that differ only in fractions which later blocks may change are one row | A function prices a row again: `(7, 1.5)` becomes `(7, 2.5)` | It returns each key's latest row, and not the key. One leaves block 7, and another enters | Each refresh of a Python function that is given prices which are ahead |
| Text that is cast whole, or a few digits between separators, is decimal | `12` is twelve, and `10:12` a time | They are bytes that an extractor wrote without `0x` | `CAST(x AS INT)` of any text, which all SQL reads as decimal |

All three stand, with two limits.

- The promise said that a shared column shows the fork of new blocks. It is compared only after a `--from-block`, and the promise now says so. It would prove nothing on an append, since a
  hash that `txs` lacks is also what a filtered export shows. It could raise a doubt, at the price of reading the other imports at each append. That was not tried.
- The second pair is the same only in its rows and its recorded proof. A third run, on whole tables that are cut to the target's end, would show most such moves, and double the work of a refresh under lag.
  The rows that stay are right for their blocks, and the one that left comes back with the lagging source.
