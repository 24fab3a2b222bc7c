# A run that spans a change in what its language means

## The problem

Most releases fix some SQL, so one text can give other rows after an upgrade. A run that is half done must not end with
both kinds. Up to 3973e37, 788 lines matched a run's text against the forms that each release had changed. That erred both ways:

- It refused 26 of the 34 decoders in 0.2.0's benchmarks. The one that was compared gave the same rows.
- It let a run go on whose *data* had `0x0`, which no text shows.

## Options

| Option | Cost | Why not |
|---|---|---|
| Keep the lists | More forms with each release | Wrong both ways |
| Fail every unfinished run | All its commits again, and the table half rewritten meanwhile | Plain work is refused |
| Ship the old engine too | A second DataFusion for each release | It would keep making wrong rows |
| Compute a sample again | A few bundles | One `0x0` anywhere is enough |
| **Compute every committed bundle again** | One more read of their input, with no upload or commit | Chosen |

## How it works

A committed job goes back to its working stage, in memory only, and keeps its verdict. So leases, splits, shared scans and
retries need nothing new, and users never see a committed bundle go back. A takeover starts the check again. Storing its
progress would take a write for each bundle, to save time in a takeover that falls within one check after an upgrade.

Inspections could have done the computing too, and left the jobs alone. But they have a quarter of the slots, and none of
a slot's limits on a function. They only read the committed files: where there is no digest, or where the one there is may
count the order of rows and differs.

Partial results are dropped, so no run needs 0.2.0's order of input files any more.

Each language has its own meaning. With one for both, every change to SQL would have checked Python's runs too, and failed
those that read the clock.

## What it gives up

Nothing now knows that a finished run's SQL was left alone. So any rerun of it on some blocks lists the others as stale.
