# Sort keys after a count were dropped

**Found by:** An independent test of the clients.

**How it showed:** `SELECT count(*) AS n, token, rank() OVER (ORDER BY count(*) DESC) ... ORDER BY n DESC, token LIMIT 3` kept other
rows among the ties.

**Cause:** DataFusion notes by position that a group's keys are unique, and keeps the positions when a projection moves columns. So the
count was taken for unique, and the second sort for needless.

**Fix:** The plan is told nothing of the order or uniqueness of a group's rows, as of a sorted join's.

**Test:** `a_count_before_its_key_is_not_taken_for_unique`.

**Cost:** Groups that come in order are sorted again if the query asks for that order.
