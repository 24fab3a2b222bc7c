# `decode`'s models refused transactions with a column `hash`

Found by an independent test of the clients.

**How it showed.** ethereum-etl's and BigQuery's transactions were refused, once the join went by the hash.

**Cause.** The models had only cryo's name for it.

**Fix.** `decode` asks the cluster for the table's columns, if one is named.

SQL that takes either name was tried, by a `NATURAL LEFT JOIN` with a row of both. It works, but a table with neither then gives null senders with exit 0, and the planner removed a guard against that.

**Test.** `transactions_may_call_their_hash_just_that`.

**Cost.** One request. Without a cluster, or before the import, the name is cryo's, and the apply refuses it.
