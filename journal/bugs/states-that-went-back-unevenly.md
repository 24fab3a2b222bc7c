# Runs stayed open or left the list after an uneven restore

**Found by:** An independent test of requests and restores.

**How it showed:** One role's state went back further than the other's. A run that only the catalog had open blocked `drop`
and `publish`, no `close` reached it, and a `cancel` was told for ever that it was just being accepted. A run that the
catalog had lost left `runs --all` when the next one ended.

**Cause:** The scheduler never compared its runs with the catalog's open ones, and lists closed runs by a number that the
catalog gave out again.

**Fix:** A scheduler keeps a run from before its open until after its close. So on each new link it names the submits that it
keeps, and the catalog closes every other run that was submitted before that message. That finds nothing unless a state went
back, so it needs no sign of a restore. A late copy, or a deposed sender, cannot reach newer runs. Runs' numbers now move up
with each restore, as revisions do. A `cancel` of a run that the scheduler has lost says so.

**Test:** `uneven_restores.rs`, whose two tests of these failed without the fix, and the last three in the scheduler's
`restores.rs`.

**Cost:** One call for each new link, which reads the open runs' records. The catalog lists those under `open/`, and a
migration fills that list.
