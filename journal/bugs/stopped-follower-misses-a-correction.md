# A stopped follower missed a corrected file

**Found by:** An independent review of the follower, before its release.

**How it showed:** An old local file was corrected to the same size while no follower ran. The next one went on, and the source kept the old values.

**Cause:** At its start it took a file far back for the source's own by its name and size.

**Fix:** It compares the file's checksums, and so exits 2 with the import's refusal, as for a recent file.

**Tests:** `a_corrected_file_of_the_same_size_is_not_taken_for_the_old_one`.

**Cost:** A start reads all unpruned local files once, as an `--append` of the folder does. Files in the store are still known by their ETags.
