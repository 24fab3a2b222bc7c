# A rerun kept a damaged file

- **Found by:** An independent test of tables.
- **How it showed:** A bit flipped on the store's disk. A rerun was done, and the bundle still could not be read.
- **Cause:** The files to keep were only looked up, and their size and ETag were unchanged.
- **Fix:** The catalog reads each whole. One that is wrong, or that the store shows and will not give, fails the job,
  and the next generation uploads. Workers would have more bandwidth for this, but only the catalog knows at the swap
  which files are kept.
- **Test:** `unchanged::damaged_files_are_rewritten_even_if_the_store_does_not_show_the_damage`, which used to expect
  the file to be kept. It fails with the fix switched off.
- **Cost:** Every unchanged bundle's bytes cross the catalog, 32 files at a time. That can be slower than `--rewrite` on
  a large cluster, and has not been measured.
