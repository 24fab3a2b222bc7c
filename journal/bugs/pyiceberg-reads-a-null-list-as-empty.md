# pyiceberg reads a null list of structs as empty

**Found by:** An independent test of the readers.

**How it showed:** A call with `tuple[]` that did not decode was read as an empty list.

**Cause:** pyiceberg 0.12 builds such a list anew from its offsets, without its nulls. The files are right, and Polars and
`export` give null.

**Fix:** None in rebundle. The [table of readers](../../docs/concepts/tables.md) has this limit.

**Test:** None, as the fault is in another program.

**Cost:** None.
