# A copy was published over the renamed successor of its source

- **Found by:** An independent test of publishes and refreshes.
- **How it showed:** A table was copied, replaced by a fix and renamed. The copy's publish under the new name took the fix away.
- **Cause:** Only earlier bearers of that name counted as predecessors.
- **Fix:** So does each table that the present one has succeeded by publishes.
- **Test:** `a_copy_is_not_published_over_the_renamed_successor_of_its_source`
