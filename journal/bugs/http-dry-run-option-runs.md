# `?dry_run=true` started a real run

Found by an independent test of the clients.

**How it showed.** An HTTP submit with that option rewrote the table.

**Cause.** No request checked its address for options that it does not take.

**Fix.** One layer in every node refuses them. It takes the names from the types that the handlers parse.
`deny_unknown_fields` would not do: some handlers parse two types from one address, and most parse none.

**Test.** `an_unknown_field_or_option_is_refused_by_name` in `crates/rebundle/tests/cluster/strict_requests.rs`.

**Cost.** A program that sends an option which used to be ignored now gets a 400. A new route with options needs a line
in `crates/node/src/http/options.rs`.
