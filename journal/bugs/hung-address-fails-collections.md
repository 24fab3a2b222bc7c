# One hung address failed collections and imports

**Found by:** An independent test of the cluster's limits.

**How it showed:** `gc` exited 4 after a minute, and an import of local files could after four.

**Cause:** The list of unfinished uploads and an import's uploads each used a plain HTTP client, which took the name's first address.

**Fix:** Both go through the store's transport, as `Presigned`. The list is copied when it stalls, and an upload goes only to an address that has answered.

**Test:** `a_collection_asks_again_if_the_list_of_unfinished_uploads_does_not_come`, `no_part_goes_to_a_hung_machine_among_so_few_that_each_trade_brings_it_back`.

**Cost:** An import sends one probe to each address that it uses, if the name has several.
