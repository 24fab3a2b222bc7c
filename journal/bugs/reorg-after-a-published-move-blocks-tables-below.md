# A reorg after a published move blocked the tables below

**Found by:** An independent test of earlier testers' leads.

**How it showed:** A table moved to another export by a publish, and that export took a reorg. The table below was blocked, as if the two forks had no order.

**Cause:** Across a publish, the new import did not count as the old one's heir.

**Fix:** A fork is the later one if the new rows' import has had the old rows' hashes, and has retracted them for those that it has now.

**Tests:** `cluster/imports/retractions/seams.rs`.
