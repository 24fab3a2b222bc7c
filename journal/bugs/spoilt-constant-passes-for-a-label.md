# A spoilt constant passed for a label

**Found by:** An independent test of the change that keeps lines across a `--replace`. No release had it.

**How it showed:** A `--replace` made a flag null in one bundle, a source took that, and a second `--replace` mended the import. A run and a publish from the stale source exited 0, and lost the bundle's rows or values. So did a wrong number in a bundle of one row.

**Cause:** Any column with one value in the changed bundles counted as a label, and any later label stood for an earlier one, whatever the import had now.

**Fix:** A label is text, and never null. It stands for an earlier one only while the import has neither gone back to that nor changed other values. Labels were [given up later](wrong-text-passes-for-a-label.md).

**Test:** `a_source_with_a_spoilt_constant_that_its_import_has_mended_is_refused`.

**Cost:** A census keeps one hash for each label that its line has given up. An export's number or time needs `declare --stamps` to put no table behind.
