# A revoked analyst's apply went on

- **Found by:** An independent test of access.
- **How it showed:** Her waiting apply began a run after she was revoked.
- **Cause:** Her token was checked only at its acceptance.
- **Fix:** Each round of an apply asks whether she still has those rights. If not, it fails once its runs have ended.
- **Test:** `apply::access::revoking_an_analyst_ends_her_apply_that_waits`.
- **Cost:** While analysts' applies work, the scheduler reads the tokens about once a second.
