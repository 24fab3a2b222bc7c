# Applying a project

## The problem

A merge changes ten to a hundred models, and `run` takes one file. A port of 21 real models needed its own script for order and names. `apply` had to
come with no second planner and no new record of lineage, since every such record has been a source of lost rows.

## An apply is a refresh

A refresh already waits for inputs, outlasts takeovers, closes its runs, and ends only on one plan that finds nothing stale. That last is promise 9, once
every table has its file's recipe. So the only new thing is a model that is *due*. It stands in the catalog's plan with the inputs of its file, until its run has ended.

| Option | Why not |
|---|---|
| The command submits the runs, level by level | It dies with its client, and a revert can be overtaken by the apply that it reverts |
| The catalog stores each table's file, and a refresh makes what differs | A second truth beside the recipes, which every undo, publish and restore would have to keep in step |
| Open all runs at once, and hold the later ones back | A run pins its sources when it opens, and those do not exist yet |

None of these was built. They fell on paper.

## Its place in the order

A model far down may be run an hour after the apply was sent, and must still lose to whatever was sent in that hour. Three designs were worked through:

1. **Take a number when the model's turn comes**, unless a later run has written the table. A run that is still being checked is invisible then, and loses.
2. **Take the numbers when the apply is accepted.** Of two applies, the one whose check is slower gets the later numbers, though it was sent first. Mending
   that needs a second order, of *sendings*, in every run's record.
3. **Reserve one number for each model when it is sent.** Chosen. The runs are then ordinary runs that arrive late, which the catalog has always had to order.

An unchanged table gets no run, so nothing would keep an earlier apply off it. It uses the fence that a publish or a drop puts on a name, raised to the apply's
own number. The fence is set only after the apply is recorded, or a crash between the two would let an apply that never existed supersede one that does. In the same
transaction the catalog names the tables that users have touched since they were judged, and those count as changed. To check again in their place
could starve: the earlier apply moves a table every few seconds.

## What is unchanged

The model is compared with the stored function of each run that a bundle's recipe names, token by token. A digest of the normalised text would have been a new record, and
0.7.0's runs lack it. If the inputs have the columns that the run saw, no plan is needed, so a project with nothing to do costs one parse a model.

## What is not checked at the submit

The guards that need rows, such as those on gaps and on replacing a bundle, are tried only for models that read nothing but imports. Below those, a stale input
would make them refuse what the apply is about to mend. They judge each model at its turn.

## Times

`bench/run projects`, on 8 cores of a very busy machine, with the stand-in store.

A project of 1,000 models with nothing to do answers in 1.8 to 2.0 s in a release build, and the aim is 5 s. Its first apply took 37 s, which has not been profiled.

100 changed models of 100 bundles should take no longer than 100 submits at once. In a release build they took 3.0 to 3.6 s against 2.5 to 2.8 s. The check of the whole project
took 0.6 to 0.9 s, and each model was then checked again for its submit, which spread the starts over 0.5 s more. The first 128 models that read only imports now go by the
first check, as a submit does that was slow to arrive.

| Test build, two rounds each | Submits | Apply | Ratio |
|---|---|---|---|
| Checked twice | 2.87 s, 3.12 s | 4.03 s, 4.60 s | 1.40, 1.47 |
| Checked once | 3.87 s, 3.63 s | 4.39 s, 4.36 s | 1.13, 1.20 |

The machine was busier in the second row, and the builds differ in more than this, so only the ratios say something. The aim is still missed. No run may start before every model has passed,
whereas plain submits compute while the others are checked, and one user has three checks at a time.
