# A limit over constants or a broadcast kept other rows in each bundle

- **Found by:** An independent test of SQL models.
- **How it showed:** A top two gave four tokens, when one bundle needed the second try with less memory.
- **Cause:** Only plans that read nothing but whole tables were steadied.
- **Fix:** So is any node that reads no bundle.
- **Test:** `a_limit_that_every_bundle_computes_keeps_the_same_rows_in_each`.
- **Cost:** More sort keys for those rows.
