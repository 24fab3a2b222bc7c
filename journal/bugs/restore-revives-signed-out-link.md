# A restore revived a web link that was signed out

- **Found by:** An independent test of the operator's tools.
- **How it showed:** The link worked again once a backup from before the sign-out was accepted.
- **Cause:** Sign-outs were kept only in the state.
- **What was tried:** Ending every session when an older state is accepted. The black-box test then found sessions
  refused that it expects to work, so that was undone.
- **Fix:** The scheduler mirrors them in `anchor/signed-out/` and in its notes, and joins all three as it takes over. Unlike
  revoked tokens they are deleted once they have expired, since any analyst can make more.
- **Test:** `revocation::a_restore_revives_no_link_that_was_signed_out_and_ends_no_other`.
- **Cost:** A PUT for each sign-out, and a listing at each takeover. If both buckets go back, a sign-out holds only once
  the scheduler that took it takes over.
