# An Iceberg table's folder was imported with its deleted rows

**Found by:** An independent test of lakes and CSV.

**How it showed:** Its files were not under `data/`.

**Cause:** `metadata/` was looked for only beside that folder.

**Fix:** It is looked for in every folder above a file.

**Test:** `an_iceberg_folder_is_known_wherever_it_has_its_files`.

**Cost:** One more listing for each folder.
