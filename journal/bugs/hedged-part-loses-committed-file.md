# A hedged part lost a committed file

- **Found by:** A benchmark on MinIO, and then an independent test of the store.
- **How it showed:** One part of an upload was slow. The run ended done, and its file could not be read.
- **Cause:** A second copy of the part was still out when the upload was completed. MinIO deletes a part before it
  stores it again.
- **Fix:** A part is never copied ([lost parts](../lost-parts.md)).
- **Test:** `late_reads_are_copied_and_late_writes_are_not`, which used to require the copy, and
  `a_part_or_a_completion_is_sent_again_only_after_a_definite_refusal`.
- **Cost:** A slow part delays its file.
