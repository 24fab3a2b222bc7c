# Another extraction with fewer shards was refused

**Found by:** The oracle, in 14 of 10,000 seeds.

**How it showed:** A whole export without a key lacked "the shard part-00003" of the one before it.

**Cause:** That shard's rows were sought whole, and a column named the extracting node.

**Fix:** A column is left out if the new files keep none of its values, even of the files whose names stay. A partition's rows are
still sought whole.

**Tried first:** To do so beside files that stay or are new. An independent review hid a lost file behind a corrected one.

**Test:** The history `another_extraction_without_a_key_has_fewer_shards`.

**Cost:** One pass for each column, where a shard's name has gone.
