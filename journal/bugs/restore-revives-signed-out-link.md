# A restore revived a web link that was signed out

- **Found by:** An independent test of the operator's tools.
- **How it showed:** The link worked again once a backup from before the sign-out was accepted.
- **Cause:** Sign-outs are kept only in the state.
- **Fix:** Accepting an older state ends every session.
- **Test:** `revocation::both_buckets_going_back_together_halts_and_revives_no_token_or_link`. Only the first
  reproduction shows the bug itself without the fix, and it now passes.
- **Cost:** After a restore, everyone needs a new link.
