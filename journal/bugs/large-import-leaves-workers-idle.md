# A large import left workers idle

- **Found by:** The run on 800 slots.
- **How it showed:** In the second half of an import of 2.2 TB, workers had two to six inspections each, and room for eight.
- **Cause:** A user had 32 requests under way, of 32 batches each, and a request lasts as long as its slowest batch. So most had only a few batches left, and no new one could be sent.
  This is by reading and a model. It has not been run at full size again.
- **Fix:** 128 requests of 16 batches. All users together may have as many batches in the catalog as before.
- **Test:** `slow_batches_leave_no_place_of_a_large_cluster_idle`, in virtual time. On 400 places, where one batch in twenty takes ten times as long, 17,000 batches take 76 s for 171. The least is 62.
