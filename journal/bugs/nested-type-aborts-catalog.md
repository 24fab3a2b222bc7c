# A deeply nested type aborted the catalog

Found by an independent test of limits. An HTTP import named a type of 20,000 nested lists.

**Cause.** Arrow parses a type by recursion.

**Fix.** Its depth is counted first, and limited to 100.

**Test.** `the_catalog_refuses_what_the_command_does`.

**Cost.** None.
