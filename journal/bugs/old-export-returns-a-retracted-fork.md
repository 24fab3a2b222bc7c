# An old export brought a retracted fork back

Found by an independent review. A run did so after a second reorg, and a refresh after a table between was made anew.

**Cause.** Two imports had no order even where one had recorded that it left the other's fork.

**Fix.** The new input is compared with what the old import had before each retraction.

**Tests.** `a_second_reorg_does_not_let_the_first_fork_back`, `a_refresh_does_not_follow_its_source_to_a_retracted_fork`.
