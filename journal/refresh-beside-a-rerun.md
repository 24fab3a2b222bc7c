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

## What the seeds found

| Seed | What happened | At fault |
|---|---|---|
| Simulator 105, with refreshes | A refresh filled a bundle with the function of a first run that had stopped. An older run opened only then, was superseded there, and still claimed the bundle. So the next refresh went back to the older function | The product. See below |
| Oracle 2000000347 | A rerun began after a reorg had taken the table's last bundle, and new blocks waited for it | The product. A rerun asks again at its end what it is to remove, so that is no obstacle |
| Oracle 2000000105 | A rerun ceded its only bundle. At a `resume`, the model forgot that it stood | The model |
| Oracle 2000000159, 307, 409 | A table reads another whole. It got a bundle's new blocks, and a later append changed what it reads whole | The judge, which wanted the latest of everything. It still wants the bundle's own latest blocks |
| Simulator 2491, with appends | A refresh and a run swapped one bundle in one write | The judge, which ordered them by their numbers. A refresh's swap can only come first |
| Simulator 1533 and 2627, with appends | The last rerun named no `seq`, and was rightly refused | The scenario |

**A late older run takes no bundle that has a stopped run's rows.** That is the one place where recipes depend on what a refresh has made. Three other rules were weighed, and none was built:

| Rule | Why not |
|---|---|
| Let the older run overwrite the bundle | The result is as without the refresh, but the bundle goes back to an older function |
| Mark the bundle as half rewritten | The refresh that clears the mark goes back too |
| Fill no bundle while an older run may come | A reservation names no table, and a cancelled run can be resumed for ever |

Letting the judge accept the unmarked bundle, and changing nothing else, had only moved the failure to the next refresh.

## Speed

With 100 tables of 6,000 bundles and the store 25 ms away, a refresh during their reruns took 59 s, of which two plans took 50. The catalog's cores were idle. Commits keep pushing
its state out of the cache, and a plan read a dozen records of each table, one after another. A plan now reads up to 64 tables at once.

Each figure is one run, on eight cores of a loaded machine. Every table's rows were right.

| Tables, bundles | Change | Idle, s | During their reruns, s |
|---|---|--:|--:|
| 100 of 6,000 | Before | 4.0 to 4.6 | 59 |
| | Tables are planned at once | 3.5 to 4.0 | 31 |
| | And one user may have 256 runs, not 128 | 3.8 to 4.6 | 35 |
| 6 of 144,000 | Both | 2.1 to 2.6 | 8.0 |

With 128, the refresh got 28 runs at a time, and 44 tables still lacked their new blocks when the reruns ended. With 256, all had them after 12 s. But the command returned only after the reruns had ended, and their
fix had caught up. The likely cause is that the refresh asked the busy core about each run in turn. It now asks about all at once.

### At full size

These are of the append and the refresh together, on eight cores of a loaded machine. Every table's rows were right afterwards.

| 100 tables of | Idle, s | As their reruns begin | Later in them | After them |
|--:|--:|--:|--:|--:|
| 12,000 bundles | 3.2, 3.9 | 13 | | 4.5, with 3.7 times the catalog's CPU |
| 144,000 | 4.1, 4.1, 5.1 | 7.6, 8.0 | Over 120, soon after a takeover | Not timed |

In that slow one, the last table had its new blocks after about 85 s. But the command had not returned after 120, since a refresh takes at least three plans, and each took 20 to 45 s.

A plan asks which run made each bundle. The [summaries](large-tables.md) answer that from their root while few runs alternate. But a rerun commits all over its table, and even when it is done,
changed and unchanged bundles differ in who last changed them. So a plan reads most leaves: up to 225,000 records, with an entry for each of 14 million bundles. It read them twice, and now does so once.
The gain of that is not shown. With it, and the reruns from 23 to 43% done, the new blocks came after about 78 s and the command returned after 127, while the machine's load was 330 to 620.

That still grows with the tables, and what would end it is not built. The summaries could keep makers apart from changers, and a plan beside a rerun could leave out the bundles that it only defers.

## Eleven more seeds

Of the oracle's seeds 2000000200 to 2000002199, eleven failed. None showed a wrong row that `stale` did not list. Each is now a named test.

| Seeds, less 2,000,000,000 | What happened | At fault |
|---|---|---|
| 215, 887, 1443, 1629, 1689, 1835, 2037, 2161 | Only an import that a table, or one above it, reads whole had a reorg. That change waits for the rerun, like any other to such an import | The judge, which gave all tables one version. It now wants the latest of all that is read by the bundle. What is read whole may be older only behind a bundle that the refresh left alone |
| 431, 2010 | A rerun's only bundle grew beside it. The shrink guard counted the new rows against it, and refused | The product. See below |
| 1121 | After a reorg, fewer bundles of an import were read whole. So it seemed to go, and another import seemed its second export | The product. Retracted bundles are no longer missed |

**What a ceded bundle counts for.** The first idea was to count it on neither side, as a newer run's bundle is. But a ceded bundle does get the run's function, from a refresh whose guard
judges only the whole table. A typo over `--blocks` of one bundle would then have emptied it. So only its growth since the run's open is left out.

## Open

Of the seeds 2000003000 to 2000005999, three failed, and none with a wrong row.

| Seed, less 2,000,000,000 | What happens | State |
|---|---|---|
| 3555 | The model took bundles that an import had never had for retracted, and so gave an update a claim to them | The model's. Corrected |
| 3817 | A source has an undo, and then reads one import in only some bundles. A table that reads it whole is refused for fewer rows of that import | [Fixed](bugs/rolled-back-source-blocks-a-total.md) |
| 5428 | An undo leaves bundles without a recipe, and an update changes their rows. The refresh is rightly blocked, but the judge knows such bundles by their rows | The judge's. It now follows such rows through an update |

The simulator's seeds 100 to 2099 with refreshes hold, under a judge that wants a rerun's function in each ceded bundle, and counts a served table's rounds itself.
Its seed 7101212 with appends failed. A rerun cedes a bundle, an older run writes it, and a refresh then rightly gives it the rerun's function. The judge allowed that only straight after the ceding.
It now looks back past older runs, and also requires that the rerun has settled the bundle without a commit.
