# An expression in `ORDER BY` took an output for its input

**Found by:** An independent test of the clients.

**How it showed:** `SELECT amount / scale AS amount ... ORDER BY abs(amount) LIMIT 1` kept another row.

**Cause:** DataFusion prefers an output at any depth.

**Fix:** Inside an expression, such a name is looked for among the inputs first. I expected that to give PostgreSQL's
rows, but DataFusion cannot carry an input beside an output of its name. So the query is refused as ambiguous, unless
the key is itself an output. Where the input cannot be used, since it is only aggregated, the output
is still meant.

**Test:** `only_a_bare_sort_key_prefers_an_output`. It failed on the code before the fix.

**Cost:** Such an output needs another name.
