# An address with a space, or with `\x`, joined nothing

**Found by:** A trial on public CSVs.

**How it showed:** `to_address` gave null for ` 0x…` and for PostgreSQL's `\x…`, and `=` on the text was false.

**Cause:** Only numbers were trimmed, and only `0x` was a prefix.

**Fix:** One function trims and one knows the prefixes, for bytes, numbers and the spelling that comparisons use.

**Test:** `an_address_may_have_spaces_around_it_or_the_prefix_of_postgresql`
