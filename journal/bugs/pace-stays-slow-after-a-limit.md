# The pace stayed slow after a catalog's limit had ended

Found by the simulator, in one seed of a million.

**How it showed.** A limit of 20 requests a minute took the gap between the scheduler's requests past 9 s. Half an hour after the limit
had ended, it was still 2.5 s.

**Cause.** The gap eased by 1% with each prompt answer, and never with time. The wider it was, the fewer answers came.
Late answers did not ease it at all.

**Fix.** After three minutes without a refusal, each answer takes a quarter off the gap, however late it is. The widest
gap is then gone in under ten minutes.

**Test.** `the_slowest_pace_lasts_while_there_is_a_queue_and_then_ends_even_if_answers_are_late`, since [the queue sets the gap](slow-pace-after-a-refusal.md).

**Cost.** A lasting limit of under about 15 requests a minute is probed every few minutes, so a larger share of its few
requests is refused.
