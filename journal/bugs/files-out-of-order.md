# Files of one block were read out of order

Found by an independent test of Python functions. A sorted export had several files inside one block, and a function got
its rows shuffled.

**Cause.** Files were sorted by first block and then by key, which for an upload is its digest.

**Fix.** The command lists them by name, and a listing keeps that order among files that begin together.

**Test.** `files_that_begin_in_one_block_keep_the_order_of_their_names`. Seen to fail with the fix switched off.

**Cost.** A source of an earlier release keeps its order until it is imported again.
