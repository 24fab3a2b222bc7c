# A restore revives a web link that was signed out (open)

- **Found by:** An independent test of the operator's tools.
- **How it shows:** The link works again once a backup from before the sign-out is accepted.
- **Cause:** Sign-outs are kept only in the state.
- **What was tried:** Ending every session when an older state is accepted. The black-box test then found sessions
  refused that it expects to work, so that was undone. Keeping sign-outs beside the revoked tokens was not built.
- **Test:** `a_restore_revives_no_link_that_was_signed_out`, which is expected to fail.
