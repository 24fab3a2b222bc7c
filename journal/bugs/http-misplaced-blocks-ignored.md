# A misplaced `blocks` was ignored

Found by an independent test of the clients.

**How it showed.** `blocks` in the inner `function`, or in the address, was dropped, and the whole table was rewritten.

**Cause.** `Function` and the address accepted unknown names.

**Fix.** Both refuse them, as do the bodies of a publish and of an upload.

The block ranges inside an import refuse unknown fields too.

**Test.** `an_unknown_field_or_option_is_refused_by_name` in `crates/rebundle/tests/cluster/strict_requests.rs`.

**Cost.** A program that sends an option which used to be ignored now gets a 400.
