# A restore ignored `blocks`

Found by an independent test of the clients.

**How it showed.** Later runs were undone in the whole table.

**Cause.** `Submit` accepted unknown fields.

**Fix.** It refuses them.

**Test.** `an_unknown_field_or_option_is_refused_by_name` in `crates/rebundle/tests/cluster/strict_requests.rs`.

**Cost.** A program that sends an option which used to be ignored now gets a 400.
