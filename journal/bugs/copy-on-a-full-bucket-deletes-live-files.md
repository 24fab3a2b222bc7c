# A copy of the state deleted live files of a full bucket

Found by an independent test of backups.

**How it showed.** While the data bucket took no writes, a catalog was started on a copy of the state. The original had restored a dropped table, and the copy collected its files.

**Cause.** A catalog shows that it is the only one by a write to the data bucket. On a full bucket it starts without that, so that the operator can make room, and it collected as any other.

**Fix.** It first [claims the bucket by deleting](../restores.md#a-full-data-bucket) empty objects that were stored in advance. A copy lacks the original's claims, and halts. A catalog that cannot claim deletes nothing, whoever asks.
A first fix stopped only the passes that nobody had asked for, and a `gc` that reached the copy still deleted those files.

**Tests.** `a_copy_does_not_start_beside_its_original_on_a_full_data_bucket`, the four beside it in `anchors`, and `a_catalog_that_takes_over_a_full_data_bucket_collects_only_with_a_claim_or_once_there_is_room`.

**Cost.** A takeover of a full bucket takes 9 s longer. After 16 of them, or an upgrade on a full bucket, `gc` is refused until the bucket takes a write.
