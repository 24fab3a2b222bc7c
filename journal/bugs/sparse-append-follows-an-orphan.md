# A sparse append followed an orphaned block

Found by an independent test of the documented limits. The new block named another parent than the source's last.

**Cause.** A broken link counted only if another held, since a `parent_hash` may be a call's. Sparse logs have no other.

**Fix.** It also counts if it is the only link, and lies where new files meet old ones. A plain `parent_hash` beside the
columns of traces or uncles does not.

**Tried.** Trusting every column with `block` in its name. An independent review showed that this refuses events whose
argument is another chain's `parentBlockHash`.

**Test.** `a_sparse_append_does_not_continue_an_orphaned_block`.
