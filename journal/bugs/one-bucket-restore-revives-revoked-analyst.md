# A restore with one bucket revived a revoked analyst

- **Found by:** An independent test of the operator's tools.
- **How it showed:** The manual's steps emptied the only bucket, and with it `revoked/`.
- **Cause:** The steps assumed two buckets.
- **Fix:** They now name what to replace when there is one.
- **Test:** The black-box test restores one bucket in that way. The first script passes only with the new steps, which
  are its control.
- **Cost:** None.
