# One comparison of whole rows

## The problem

Where nothing vouched for an export, 0.7.0 chose from the plan which columns to compare, with one of six kinds of leeway each. The README listed three ways in which
rows still got lost (values that changed places, placeholders, values computed from a stamp) and eight false refusals. Each fix had added a kind.

## The choice

A bundle keeps every old row, as a multiset, in the columns of the run that made it. Workers count each block first, which settles most losses from one column. Then
they count the hashes that `--diff` counts, one share of them at a time. What the plan does no longer matters.

| Question | Options | Choice |
|---|---|---|
| A column of `now()` | Compare it, and refuse every equal export. Skip all timestamps, as `Leeway::Order` did, which is a guess | Skip those that either run's plan shows to depend on no row. Old records name none, so the new run's word must do. No input can show in such a column |
| Floats | Exact: a total of an equal export in another order is refused. 0.7.0: each block's sum within 1e-6 of the *largest* block's, which hides whole rows. Hashing rounded values: two values a bit apart can round apart | Exact first. Only if that fails, rows are sorted by the hash of their other columns and paired within 1e-12. A lost row that small is below the sum's own rounding. Sums that cancel are refused |
| Another type, in a publish | Refuse. Cast the new rows to the old type, which lets 1.4 pass for 1 | Cast the old values to the new type, and demand that they cast back |
| An old file that is lost | 0.7.0 let a "replay" pass | A replay is free and never compared. Anything else names the repair and the declaration |

The 1e-12 is reasoned, not measured: the error of a sum of n like terms grows about as the root of n times 1e-16.

## Scheduling

0.7.0 computed the whole run before it committed anything, and asked about its lowest 200 untried bundles each time. The catalog answers once it knows about all that it
was asked, and bundles finish costliest first, so that set could keep changing until the run's end. Now the watched bundles go first, the set is fixed until its answer,
and the run commits as soon as they have passed.

A run from an earlier release has no forecast by these rules. A refusal at its commit would be final, and leave its table half rewritten. So all its remaining bundles
are watched, and a loss stops it resumably. That needed no migration: its header just lacks `has_forecast`.

`cluster/comparisons.rs` has the cases.
