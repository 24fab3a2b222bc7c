# A late PUT destroyed an Iceberg manifest

- **Found by:** An independent test of the store.
- **How it showed:** A slow PUT was sent again. Its first copy arrived later, was cut off, and MinIO deleted the
  manifest.
- **Cause:** Manifests and lists were written with plain PUTs.
- **Fix:** Each is created under a name that none has had, and under another if it is not acknowledged.
- **Test:** `store_policy::cut_off::an_object_whose_reply_was_lost_may_be_lost_too`. It was not run without the fix. The
  first script passes.
- **Cost:** A lost reply leaves a small file for collection.
