# The ends of two chains were compared

**Found by:** An independent test of daily jobs.

**How it showed:** Another chain's table could not be read whole if its block numbers were lower.

**Cause:** A table that is read whole had to reach as far as every source.

**Fix:** Tables whose imports all have other chain IDs are not compared.

**Test:** `another_chain_is_read_whole_though_its_blocks_have_lower_numbers`.
