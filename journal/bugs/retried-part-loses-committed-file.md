# A part that was sent again lost a committed file

- **Found by:** An independent test of the store.
- **How it showed:** A part still arrived after its connection broke, or after a gateway's 504. The run ended done, and
  its file could not be read.
- **Cause:** The client sent the part again under the same upload, and completed that while the first copy was still
  out.
- **Fix:** A part or a completion is sent again only after the store itself has refused it. Otherwise the upload is
  aborted, and the task leased again ([lost parts](../lost-parts.md)).
- **Test:** `a_part_or_a_completion_is_sent_again_only_after_a_definite_refusal`.
- **Cost:** A lost reply costs the work since the task's last result.
