# MinIO let a deposed writer past the fence

- **Found by:** A reading of MinIO's source, during an independent test.
- **How it showed:** A deposed catalog's log write could replace its successor's fence, and be acknowledged.
- **Cause:** MinIO lets a condition pass when too few drives answer for it to read the object.
- **Fix:** After each write, and before reporting it, the writer looks for the next manifest. A successor writes that
  before its fence.
- **Test:** `cut_off::a_deposed_writer_acknowledges_nothing_even_if_the_store_lets_it_past_the_fence`. It was not run without the fix.
- **Cost:** One HEAD in series with each write to the state.
