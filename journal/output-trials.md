# Trying a run's output before it commits

[The rule on less output](censuses.md) was checked at each swap. A run that it stopped had committed its other bundles, so a table held two
functions' rows until someone vouched or rolled back. In the cluster test's join, two bundles of three had changed.

| Option | Finding |
|---|---|
| Check each swap alone | Built first. It stays, since a bundle may change after the trial |
| Roll such a run back | Not built. Readers would see its rows meanwhile |
| Hold back every run whose input nobody vouches for | Not built. Each rerun after an append would commit only at its end |
| Let workers report their rows by block | Not built. The held files need counting anyway |
| **Hold back a run whose submit found bundles that only the output can clear** | Built |

The scheduler keeps finished jobs unsealed, as the shrink guard does, and asks about 200 at a time. The catalog stores nothing, and puts the
call off while workers count. Jobs with unchanged rows are not asked about. `--skip-gaps` asks for whichever bundles can be written, so it
has no trial.

Workers now [compare values](surviving-values.md) too.

The price is that such a run commits nothing before its last bundle, and that its files are counted again at the swap if ten minutes
have passed. Neither was measured. Few runs pay it, since only imports that [shape the rows](column-roles.md) are watched: a sparse
`LEFT JOIN` needs no trial.

A watched bundle whose function fails does not hold the others back, so after a `resume` it is judged only at its swap.
