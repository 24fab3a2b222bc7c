# A column of large integers refused the whole frame

- **Found by:** An independent review of the fixes for Python. No release had it.
- **How it showed:** `to_pandas()` failed over a null beside an integer beyond 2^53, even if the function never used that column, or only divided it by 1e18.
- **Cause:** The conversion cannot know what will be used.
- **Fix:** Such a column gets an extension type of pandas that keeps the integers, and refuses only what would show a rounded one. [Objects](objects-in-place-of-doubles-change-answers.md) change other answers, and `Int64` compares otherwise with a null. This type has NaN for a null and counts as a number, as the doubles did. It patches nothing.
- **Test:** `a_frame_with_integers_beside_a_null_keeps_them_and_gives_the_doubles_that_are_meant`. Five cases that pinned the refusal now demand the exact integers there.
- **Cost:** Sums and means of it fail with a hint. A merge on it, and DuckDB's scan of its frame, fail with those libraries' own errors.
