# An upgraded table lacked the mark of padded digits

Found by an independent test of upgrades, before the release.

**How it showed.** A new reader of `lpad(CAST(n AS TEXT), 64, '0')` in a table of 0.8.0 took 18 for 24, even after an apply.

**Cause.** Only a run records a mark, and nothing ran that function again.

**Fix.** A migration marks the unmarked text of each table whose function may pad. That only makes a cast of 64 decimal digits fail. Such a function, like one that makes a map, is not
[spared](../sparing-an-upgrade.md), so its next run decides. The readers of rows that gain the mark go stale, so that copies get it too.

**Test.** `digits_that_format_8_padded_are_not_read_as_hex`.

**Cost.** Another column of that table may be refused such a cast until then.
