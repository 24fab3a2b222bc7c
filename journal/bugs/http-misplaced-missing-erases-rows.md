# A misplaced `missing` was ignored

Found by an independent test of imports. An HTTP import gave `missing` beside its `listing`. A run erased those blocks.

**Cause.** An import's types accepted unknown fields.

**Fix.** They refuse them. Blocks that no file vouches for are also unsure, unless the caller passes `vouch`.

**Test.** `an_http_import_is_unsure_of_what_its_files_do_not_vouch_for`. This case was not seen to fail without the fix,
but the original reproduction, which fails on 0.2.0, now passes.

**Cost.** The catalog reads the block column of an HTTP import's files that have no range in their names.
