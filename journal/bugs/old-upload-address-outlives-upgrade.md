# An old upload address outlived the upgrade

- **Found by:** An independent test of the operator's tools.
- **How it showed:** An address that 0.1.0 had signed overwrote a live source's file after the upgrade.
- **Cause:** It allowed a plain PUT for a day, and only a new store key withdraws it.
- **Fix:** If the cluster has had analysts, the first catalog after 0.1.0 copies the uploads of each source that was
  imported or offered in the last day. Runs and `query` read the spare of a changed file, and after 25 hours it is put
  back.
- **Test:** `spares::an_overwritten_upload_is_read_from_its_spare_and_put_back_in_the_end`. It fails with the fix
  switched off.
- **Cost:** Those uploads take twice their size for a day. The copies are made while the catalog serves, so an overwrite
  can come first. An address whose offer was withdrawn by an import that changed nothing is missed.
- **The script that showed it** expects `user revoke` to exit 0. It now exits 1, since that analyst has the shared key.
