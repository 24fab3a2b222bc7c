# A sound run was refused for shrinking

**Found by:** The simulator, in one of 100,000 seeds, before the change that brought it was released.

**How it showed:** A run that made as many rows as it replaced failed with "would leave 0 of 1000 rows".

**Cause:** It had asked for its release with one bundle, which a newer run then took. Meanwhile its other bundle
finished, with as many rows. Offers were compared by their counts, so the answer to the first passed for a verdict on
the second.

**Fix:** An offer also counts the jobs that have left, so the scheduler asks again.

**Test:** `an_offer_of_one_bundle_is_not_taken_for_that_of_another_with_as_many_rows`. It failed without the fix.

**Cost:** One more request in such a race.
