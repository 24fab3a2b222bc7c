# An upload address of 0.1.0 could outrun the spare copy

[Frozen migrations](../frozen-migrations.md#staying-in-format-1) has ended what this calls open.

**Found by:** An independent test of recorded bugs.

**How it showed:** Just after the upgrade, a revoked analyst overwrote a live file.

**Cause:** The spares were made while the catalog served.

**Fix:** It makes them first, and records that. It outwaits an outage, and an upload that the store refuses to copy keeps no other
from its spare.

**Test:** `an_overwritten_upload_is_read_from_its_spare_and_put_back_in_the_end`, which no longer waits for the spare, and
`a_catalog_serves_only_once_it_has_made_every_spare_that_the_store_takes`.

**Cost:** The first start after 0.1.0 waits for a copy of its last day's sources.

**Open:** A copy that the store refuses, or has no room for, is tried again every 30 s while the catalog serves. Not serving would
protect nothing, since the address leads to the store and works while no node runs. It would only keep `drop` and `gc` from making
room. The test is `known_issue_an_upload_in_a_full_bucket_has_a_spare`.
