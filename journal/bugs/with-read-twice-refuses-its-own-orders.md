# A `WITH` that is read twice was refused for the orders that it was given

**Found by:** An independent test of fixes.

**How it showed:** Opening and closing prices by `array_agg(...)[1]` had "conflicting ordering requirements". A `first_value`
beside a list was refused for its `RANGE` frame. An as-of join to 201 million prices took 171 s for 14.

**Cause:** Each call's ties were broken by itself, so two orders were no longer each other's reverse. A `RANGE` frame takes no
list as a key. The summary of a large side sorted it for ties that it does not need.

**Fix:** Calls that need sorted input share one order, forwards or backwards. Such a frame counts rows. The summary reads the side
with its ties.

**Test:** `orders_that_agree_still_do_once_their_ties_are_broken`, `a_list_may_break_the_ties_of_a_range_frame`. The as-of join
was not timed again at that size.

**Cost:** None.
