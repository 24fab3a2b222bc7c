# One lost object of the reserve halted a catalog

Found by an independent test of operators' tools, before the release.

**How it showed.** After the store had lost one lot, the only catalog halted at its first restart on a full bucket, as if another state had claimed that.

**Cause.** A missing knock and one missing lot showed a claim, and the catalog had just deleted the knock itself.

**Fix.** It takes two missing lots. With claims of two, two that race and share a lot would then both win, so a claim is now four of 96.
Counting the lots that were missing before the knock as lost would not help an active catalog that answers another's knock.

**Test.** `one_lost_lot_halts_no_catalog_on_a_full_data_bucket_and_lets_no_copy_start`.

**Cost.** 48 more empty objects, and two more deletes in a claim. Two lost lots and a full bucket still halt a catalog.
