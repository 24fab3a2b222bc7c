# Refresh beside a rerun

## The problem

A refresh waited for every run on its tables, queued ones too. In a trial of 100 tables during their reruns, 11 were fresh after 224 s. On the busy day a
rerun takes half an hour, and tables must be fresh within a minute, so no speed could have helped.

Three things made it wait. A refresh's commits were fenced by the table's `turn`, which every commit of a user's run raised. An unfinished run put the function
for new blocks in doubt. And tables below may not read half-rewritten blocks.

## The rule

1. A rerun that is at work claims only the bundles that it has written. All others, and new ones, keep the recipe that the table had without it.
2. Beside it, a refresh makes only *new* bundles: where the chain has grown or forked. It leaves the other bundles that the rerun will change, there and below.
3. A refresh's commit lands unless its own bundle was swapped since the plan, or a user's run on the table has opened or ended.
4. **The last bundle goes to whoever commits first.** If that is the rerun, the refresh plans again, and makes it with the fix. If it is the refresh, the rerun
   *cedes* it: its job is `superseded`, and counts as written.
5. Once the rerun is done it claims the ceded bundle and the later ones, so they are stale, and the refresh that has stayed makes them with the fix.

Only the scheduler knows whether an unfinished run is at work or has stopped, so it names those runs in each plan's question.

The simulator found a hole in the first point. With a table's first run left out, a later one that had been cancelled seemed the first to ask for its blocks, and
gave them its function. So such a run's claims let no refresh go beside the other (`run --appends`, seeds 533 and 1300).
Of 4,000 seeds, three still fail by the simulator's own faults. In 2491 it misorders two swaps of one write. In 1533 and 2627 its last rerun names no `seq`, and is refused.

## The model

`testing/oracle/models/refresh_beside_rerun.py` tries every order of three appends, two refreshes and a rerun on three bundles. The rule has no flaw in 20,338 states.
Each of these has one, within six steps:

| Rule | Flaw |
|---|---|
| Wait, as before | New blocks wait for the rerun |
| The rerun overwrites the last bundle | It goes back to older input |
| The rerun conflicts there, as a resumed one does | Every long rerun of a live table fails |
| No fence by bundle | The bundle goes back to the older function |
| No fence at the rerun's end | The older function lands after the rerun is done, and after the refresh that should have mended that |
| New input always gets the standing function | The last bundle goes back to the older function |
| Only a swap makes a run stand | A rerun that cedes its only bundle is done, and its fix is lost |

The model has no undo, reorg or second table. The oracle's seeds from 2,000,000,000 have those, on the product's own machines, and the simulator's
`with_appends` has the last bundle under faults.

## What was weighed

**Give new blocks the fix at once.** Then nothing is left to catch up. But a queued or held-back rerun has not passed its guards, and a function that makes no
rows would empty the last bundle before it was refused. So the ceding is needed for queued runs anyway, and one rule is enough.

**Pin the rerun's last job again.** A run would then read two versions of its source, which promise 1 and every record of lineage deny.

**When does the command return?** Waiting to the end stalls a job that imports and refreshes in a loop. Ending the refresh early would make `done` mean less
than fresh, and leave nobody to carry the fix. So the refresh stays, and only the command returns. A job would then leave 120 refreshes an hour behind a rerun,
each planning 100 tables whenever a run ends, so a later one hands over to the first. The first idea was the other way round, which makes a chain that
`wait` must follow.

**A long run of another refresh** is treated as a rerun too. Otherwise, carrying a fix downstream would hold up new blocks for as long as the rerun did. While
an earlier refresh owes a table that work, later ones make only its new blocks, or the job's loop might be the one that picks it up.

**`run` waits for the catching up,** by a refresh of just those bundles. Without that, `run && query` would show the old function in the newest blocks.

**A failure beside a rerun does not block the table,** but makes it wait. The rerun may be the very fix for that failure.

## Open

Three seeds fail, and tests pin their exact outcomes. Every other seed of those tests must hold.

| Seed | What happens | By reading |
|---|---|---|
| Oracle 2000000105 | A rerun cedes its only bundle and is done. After a `resume` of it, the model expects the older function, and the product keeps the rerun's | The model may forget a run that committed nothing |
| Oracle 2000000159 | After two reorgs, a table two below the rerun is `extended`, with rows that none of the models has | Not traced |
| Simulator 105, with refreshes | A refresh makes a bundle with the function of a first run that stopped. An older run then opens, is superseded there, and the bundle has no mark | Letting the judge accept that only moved the failure: the next refresh changes the bundle's function. So the product is at fault, and the judge is as it was |
