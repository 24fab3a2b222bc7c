# A total of many small bundles killed its slots

**Found by:** An independent test of the cluster under load.

**How it showed:** No total, window or whole join could read 16,000 rows in 4,000 bundles within 512 MiB.

**Cause:** A page of deltas was decoded with room for 8,192 rows, however few it had, and batches were gathered by their rows.

**Fix:** Its reader is sized by the page. Capacity is still not charged where batches are held.

**Test:** `a_short_page_of_deltas_takes_no_room_for_a_full_batch`.

**Cost:** None.
