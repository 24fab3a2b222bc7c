# Two imports at once hid two forks

**Found by:** An independent test of what the journal had left open.

**How it showed:** `logs` and `txs` took different forks from one block at the same time. Their join lost those blocks, though `transaction_hash` differed.

**Cause:** Neither had a doubt when it was checked, so neither was compared. The second commit then ended the doubt that the first had raised.

**Fix:** The commit looks again for the imports that it catches up with. If any was not compared, it answers that the catalog is unavailable, without using up the revision, and the request's next try is checked anew.

**Tests:** `cluster/imports/retractions/joins/shared_columns.rs`.

**Cost:** The later of two such imports is checked twice.
