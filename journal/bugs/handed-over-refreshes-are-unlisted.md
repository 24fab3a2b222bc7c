# Refreshes that had handed over could not be found, or stopped together

**Found by** [the independent check](../independent-check.md), as what its mend of cancels left.

**It showed** when a job refreshed every minute beside a long rerun. The shared work stops only once each of those refreshes is cancelled. `runs` named none, the web page about twenty, and `cancel` did not say that the work went on.

**Cause.** Only the refresh that does the work knew the others, and no request asked it.

**Fix.** `GET /refreshes/ID/sharers` does. `runs` names the unfinished refreshes on standard error, and `cancel` takes several IDs and prints the command for the rest.
One cancel for all was the earlier bug: it ended refreshes that other jobs were waiting for. Putting them all in the list of refreshes would cost each poll of the web page a read for each.

**Test.** `runs_names_all_refreshes_that_have_handed_over_and_one_command_cancels_them`.

**Cost.** `runs` without `--json` makes one more request, and one for each unfinished refresh that does its own work.
