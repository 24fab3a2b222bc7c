# One refusal slowed a limited catalog for minutes

**Found by** a review of the commit path.

**It showed** at 45 requests a minute or fewer. After one refusal the scheduler sent a quarter to two thirds of the limit, also for minutes after the limit had ended.

**Cause.** Each refusal widened the gap between requests by half, and each prompt answer narrowed it by 1%. At that pace, answers are too few.

**Fix.** Every reply, a refusal too, says how long the catalog's queue is, and [that sets the gap](../pacing.md#the-gap-after-a-refusal).

**Test.** `a_low_limit_is_used_in_full_after_a_refusal_and_forgotten_as_it_ends`. The unit test that pinned three minutes of waiting now demands that four answers without a queue end the widest gap.

**Cost.** None was seen.
