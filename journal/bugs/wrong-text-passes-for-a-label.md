# A table took a wrong text from a stale source

- **Found by:** An independent test of the change that keeps lines across a `--replace`. No release had it.
- **How it showed:** A `--replace` gave a column `?` throughout, a source took that, and another `--replace` gave it `fine`. A run from the stale source exited 0, and its table had `?`.
- **Cause:** A column with one text throughout was guessed to be an export's name, whose later values may stand for earlier ones.
- **Fix:** The guess is gone, with its stored field. Only [equal rows or a declared stamp](../lines-across-a-replace.md) keep a line.
- **Test:** `a_source_with_a_spoilt_constant_that_its_import_has_mended_is_refused` has that case. The test of labels now declares its column, as does the black-box test.
- **Cost:** As in 0.8.0, a `--replace` that changes an export's name puts its tables behind, unless that column is declared. It reads its files once, where it read them up to three times.
