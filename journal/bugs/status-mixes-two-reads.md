# A status mixed two moments

Found by an independent test of the clients.

**How it showed.** A resume during `status --bundles` gave counts that were not those of the bundles.

**Cause.** An ended run's status and bundles are two reads.

**Fix.** The status is read again afterwards, and all is read anew if its revision has changed.

**Test.** None in the project yet: nothing there can hold a read between the two.

**Cost.** One more read of an ended run's status.
