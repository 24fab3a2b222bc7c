# A status mixed two moments

Found by an independent test of the clients.

**How it showed.** A resume during `status --bundles` gave counts that were not those of the bundles.

**Cause.** An ended run's status and bundles are two reads.

**Fix.** The status is read again afterwards, and all is read anew if its revision has changed.

**Test.** `a_status_counts_the_bundles_that_it_lists_while_its_run_is_resumed`. Nothing can hold a read between the two, so
it races many.

**Cost.** One more read of an ended run's status.
