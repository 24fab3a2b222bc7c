# Overwritten bundles showed as current

Found by an independent test of the clients.

**How it showed.** With a slow catalog, `status --bundles` gave no `replaced_by`.

**Cause.** Null meant both "not replaced" and "unknown".

**Fix.** Such a bundle has `replaced_by_unknown`, and the command prints `(unknown)`. An error would have hidden the
bundles just when the catalog is down. The web page says that it is not known.

**Test.** `a_status_says_when_it_cannot_tell_what_was_replaced` in `crates/rebundle/tests/cluster/strict_requests.rs`.

**Cost.** One more field.
