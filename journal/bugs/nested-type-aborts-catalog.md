# A deeply nested type aborted the catalog

Found by an independent test of limits. An HTTP import named a type of 20,000 nested lists.

**Cause.** Arrow parses a type by recursion.

**Fix.** Its depth is counted first, and limited to 100.

**Test.** `the_catalog_refuses_what_the_command_does`. This case was not seen to fail without the fix, but the original
reproduction, which fails on 0.2.0, now passes.

**Cost.** None.
