# The uploads of 0.2.0 stay out of order

**Found by:** An independent reading of the known issues.

**How it showed:** 0.2.0 imported eight files of one block. After the upgrade, Python got that block's rows in another order.

**Cause:** That release keyed each upload by its digest, sorted its listing by first block and key, and recorded no name.

**Why no upgrade can restore it:** Take files A and B that begin in one block. Import them as `part-0` and `part-1`, or with those names
swapped. The right orders are opposite. Both imports upload the same objects and record the same listing, whose entries have only a
bucket, key, size, row count, ETag and blocks. So any later program gives both the same order, and one of them is wrong.

**Fix:** A Python function that would get such a block in the order of its files is refused. To sort by `log_index` would be a guess,
which the swapped names defeat. An import over HTTP that gives no names now records that its order is meant.

**Test:** `python_gets_no_rows_in_an_unknown_order`.

**Cost:** Nothing shows whether a function minds the order, so all are refused in those bundles, until the files are imported again or
`SOURCE` has an `ORDER BY`. So it goes for uploads without names that 0.3.0 to 0.6.0 took over HTTP.
