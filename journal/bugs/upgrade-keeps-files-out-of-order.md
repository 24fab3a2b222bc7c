# The uploads of 0.2.0 stay out of order

**Found by:** An independent reading of the known issues.

**How it showed:** 0.2.0 imported eight files of one block. After the upgrade, Python got that block's rows in another order.

**Cause:** That release keyed each upload by its digest, sorted its listing by first block and key, and recorded no name.

**Why no upgrade can restore it:** Take files A and B that begin in one block. Import them as `part-0` and `part-1`, or with those names
swapped. The right orders are opposite. Both imports upload the same objects and record the same listing, whose entries have only a
bucket, key, size, row count, ETag and blocks. So any later program gives both the same order, and one of them is wrong.

**Not done:** To sort by `log_index` is a guess, which the swapped names defeat. A refusal is possible, but nothing shows whether a
function minds the order. It would stop every Python function and its refreshes on any sharded source of that release.

**The way on:** Import the files again.
