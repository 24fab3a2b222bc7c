# A silent worker was forgotten when its lease ended

**Found by:** An independent test of the web page.

**How it showed:** A paused worker vanished from the page and from `nodes`, and the slowed run said only that it was
waiting for free slots.

**Cause:** The list of workers was the list of those that could hold a lease.

**Fix:** A worker that loses its lease without having closed its link stays listed as `silent`, and the page names it.
That ends when it is back, when a new worker joins from its host, or after a day.

**Test:** `a_browser_and_nodes_name_a_worker_for_as_long_as_it_is_silent`.

**Cost:** Up to 1,000 names in the scheduler's memory. A scheduler that takes over knows only the workers that reach it.
