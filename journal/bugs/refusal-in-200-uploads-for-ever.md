# A refusal inside a 200 was retried for ever

- **Found by:** An independent test of the store.
- **How it showed:** The store refused a completion as S3 does, with status 200 and an error in the body. The run
  uploaded the bundle again without end.
- **Cause:** Errors were sorted by status alone, and an unknown one counted as passing.
- **Fix:** An error under a 200 is sorted by its code.
- **Test:** `an_error_under_a_200_is_sorted_by_its_code`.
- **Cost:** None.
