# A stage mixed two versions of an import

- **Found by:** An independent test of projects.
- **How it showed:** A staged model read a lookup, and a table that was made from its earlier version. The apply and the publish exited 0.
- **Cause:** A stage took all of production for fresh.
- **Fix:** A staged table is blocked if it has both an import's present rows and replaced or retracted ones.
- **Test:** `apply::ends::a_stage_may_read_a_stale_input_but_not_beside_the_import_that_has_changed`.
- **Cost:** Each plan of a stage follows the lineage of its inputs. The mix is found after the table is built.
