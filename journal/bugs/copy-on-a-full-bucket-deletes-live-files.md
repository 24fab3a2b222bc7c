# A copy of the state deleted live files of a full bucket

Found by an independent test of backups.

**How it showed.** While the data bucket took no writes, a catalog was started on a copy of the state. The original had restored a dropped table, and the copy collected its files.

**Cause.** A catalog shows that it is the only one by a write to the data bucket. On a full bucket it starts without that, so that the operator can make room, and it collected as any other.

**Fix.** Until that write has succeeded, it collects only when an operator runs `gc`.

**Still open.** A `gc` that is sent to the copy deletes those files. Comparing the state store's address would stop that, but would also keep a moved cluster, or one whose ports have changed, from ever making room.
A knock by deleting one of a stock of empty objects would be a proof while the stock lasts. It was not built.

**Test.** `a_catalog_that_takes_over_a_full_data_bucket_collects_only_when_asked_or_once_there_is_room`.

**Cost.** After a restart on a full bucket, room is no longer made by itself.
