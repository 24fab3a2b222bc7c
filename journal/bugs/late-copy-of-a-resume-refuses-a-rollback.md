# A late copy of a resume refused a rollback

**Found by:** A recorded load that doubled requests.

**How it showed:** A run was resumed and done. Its rollback was refused with "has been resumed since this one was sent".

**Cause:** Before a resume, the scheduler has the catalog fence the undos that are on their way. Each copy of that request moved the fence.

**Fix:** The scheduler numbers these requests, and the catalog fences only for a higher number than it has seen. The run's revision would not do: a resume that
failed after its fence is sent again under the same revision, and must then stop the undos that were sent in between.

**Test:** `only_a_new_resume_stops_an_undo_that_is_on_its_way`.
