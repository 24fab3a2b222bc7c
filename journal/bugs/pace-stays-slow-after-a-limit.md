# The pace stays slow after a catalog's limit ends

This is open.

**Found by:** The simulator, in one seed of a million, on other code than today's.

**How it shows:** A limit of 20 requests a minute took the gap between the scheduler's requests past 9 s. Half an hour after the limit
had ended, it was still 2.5 s.

**Cause:** The gap eases by 1% with each prompt answer, and never with time. Only a pause in requests clears it.

**Test:** `known_issue_ten_minutes_of_prompt_answers_end_a_slow_pace`, expected to fail.
