# A left-over settings file in a copied `up` folder changed the original's tokens

**Found by:** An independent test of the operator's tools.

**How it showed:** A copy was started with fewer catalogs. `token new` and `revoke-old` with its `catalog-2.toml` locked the
original's operator out.

**Cause:** `up` writes only the settings of the nodes that it starts, so the others still named the original's store.

**Fix:** In a copy, `up` first removes every node's settings. Their notes stay.

**Test:** `up::a_copy_with_fewer_nodes_keeps_no_settings_that_name_the_originals_store`.

**Cost:** None.
