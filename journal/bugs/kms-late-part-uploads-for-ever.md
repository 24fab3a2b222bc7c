# Under SSE-KMS a slow part was uploaded for ever

- **Found by:** An independent test of the store.
- **How it showed:** The first part of each upload was slow. Every completion was refused, and the run began the file
  again without end.
- **Cause:** A stalled part was sent twice. Each copy has its own ETag there, and the one that landed last was not the
  one that the completion named.
- **Fix:** A part is sent once.
- **Test:** `a_part_or_a_completion_is_sent_again_only_after_a_definite_refusal`, whose late part gets one request.
- **Cost:** A slow part delays its file.
