# An ABI file gave one contract's names to another's event

**Found by:** An independent test of SQL.

**How it showed:** Two contracts had a `Swap` with the same types and other names. `pool.Swap` took the first, and two
amounts changed places.

**Cause:** Items of equal layout were dropped as repeats before the name was checked for ambiguity.

**Fix:** Only items with the same decoder, names included, are repeats. Otherwise the name is refused, and the hint
lists each with its names. The file's name is not used to guess a contract.

**Test:** `events_that_differ_only_in_their_names_are_told_apart_by_those`. An older test relied on the first of two
such events being taken, and lost that third event. It failed on the code before the fix.

**Cost:** A file whose interface and contract name an argument differently now needs the full signature.
