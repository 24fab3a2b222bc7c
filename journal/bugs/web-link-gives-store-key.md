# A web link gave the store's key

- **Found by:** An independent test of the operator's tools.
- **How it showed:** A session asked for a path with `..`, and reached the Iceberg catalog.
- **Cause:** Rights were judged by the raw path, which the URL to the catalog then resolved.
- **Fix:** A path that a URL would change is not passed on.
- **Test:** `web::a_session_reaches_nothing_beyond_the_users_api`. It fails with the fix switched off.
- **Cost:** None.
