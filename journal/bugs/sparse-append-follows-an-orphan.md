# A sparse append followed an orphaned block

Found by an independent test of the documented limits. The new block named another parent than the source's last.

**Cause.** A broken link counted only if another held, since a `parent_hash` may be a call's. Sparse logs have no other.

**Fix.** A column with `block` in its name always counts. A plain `parent_hash` also does if the only link is where new
files meet old ones, unless the table has the columns of traces or uncles.

**Test.** `a_sparse_append_does_not_continue_an_orphaned_block`.
