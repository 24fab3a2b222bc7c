# Checking 0.8.0 before its release

## The problem

Every bug that an earlier release mended has a script, which starts its own cluster and shows that bug. They are kept outside the repository, so CI does not run them, and 0.8.0
replaced most guards. A script mostly accepts a refusal, so each has a *control* without its trigger, which shows that sound work still passes. The older scripts' controls had not met the new guards.

## Results

These are of a release build of 220a2e83, each run once on a busy machine.

| Set | Pass as they are | Pass with one more option or declaration | Need an earlier release | Others |
|---|--:|--:|--:|--:|
| 524 bug scripts | 502 | 10 | 11 | 1 |
| Their controls | 503 | 15 | 5 | 1 |
| 42 cases of SQL and ABIs | 42 | | | |
| 24 models, under catalog faults | 24 | | | |
| 29 faults under default settings | 29 | | | |

None showed a loss, a wrong answer or a regression. Two more fixes came after that. On 35a51669, which has them, the cases, the models, the edited scripts below, and 116 scripts on imports, refreshes, history, guards and limits
ran again with their controls, and gave the same verdicts.

The two others are documented. `timer_interrupts_a_native_open` is the README's `EINTR`. The control of `signed_equals_unsigned_when_nested` wants an answer where the comparison is refused, as in 0.7.0.

## Scripts that need the user's word

A copy of each passes with and without its trigger. No verdict's condition was changed.

| Added | To |
|---|---|
| `import --replace` | `import_exits_2_though_it_landed`, `reorg_lifts_the_shrink_guard`, `refresh_keeps_a_damaged_file`, `unique_hash_is_kept_and_doubled`, `repairs_of_a_repeated_update_mix_versions`, `redo_after_publish_hits_other_table`, `update_erases_stale_mark`, and the control of `overwritten_file_empties_middle_blocks` |
| `import --types` | `csv_column_without_values_stays_text` |
| `declare --replaces` | `stopped_rerun_on_other_source_unmarked`, and the controls of `end_part_of_a_bundle_is_not_missed` and `partition_hides_anothers_lost_part` |
| `declare --complete`, of each import that has no hole | `inner_join_erases_rows_in_a_hole`, `total_hides_an_edits_loss_in_a_hole` |
| `declare --complete` for the set-up's update, and a `restore` of the false one before the trigger | `copy_of_a_join_erases_updated_rows` |
| `declare --decimal` | The control of `as_of_key_reads_hex_as_decimal` |
| `accept_older_state`, which a restored backup needed in 0.7.0 too | `late_drop_acts_again_after_restore`, `restore_revives_revoked_analyst` |

**A false declaration loses rows, and the hint does not warn of that case.** An export that lacks a bundle's first numbered part, or a middle part of one partition, is imported with exit 0. A table's move to it is refused, and the error offers `declare --replaces`
"if no rows are missing". With that declaration, the two scripts' tables went from 6,000 rows to 5,332, and from 24,000 to 21,000. The promises assume that declarations are true. But those exports also change every value, so the error
names the first changed row of each bundle, and not the blocks that lack rows. Naming those would let the user see that the declaration is false. It is not built.

## Upgrades from real older builds

22 scripts start a build of 0.1.0, 0.2.0 or 0.5.0. The runs above had none, so most let this release play the earlier one: nine gave no verdict, two a fault, and eleven a pass that meant nothing.
They were run again on 35a51669, beside builds of aba2809, 4119fee and 3973e37. **All 22 pass, with and without their controls.**

A wrong guess: the fault script of a table of 500 columns first looked like a regression. Its scratch folder was on a RAM disk, whose files count as the slot's memory, as its error said. On a disk it passes.

## Installing

All builds shared one target folder, so no dependency was compiled anew. Each demo found all 97,190 rows right.

| Way | Commit | Result |
|---|---|---|
| `cargo run --release -- demo` in a fresh clone | 220a2e83, and again after updating it to 35a51669 | Passes |
| `cargo install --locked --path crates/rebundle`, and the README's commands as printed | 220a2e83. The commands again on 35a51669 | The README's 82,862 and 76,065 rows |
| `scripts/release`, and the demo from its wheel in a new environment | 220a2e83 | Passes |
| `cargo install --locked --git file://... rebundle`, and the demo | 220a2e83 | Passes, but Cargo reused the clone's build |
| `pip install git+file://...`, and the demo | 35a51669 | Passes |

`scripts/test` was not run from the clone.

## The upgrade steps

They were read against the commits since 0.7.0, and against its manual's options and the settings' source. One missing step would have cost an upgraded cluster this release's wide scans without a word: `init` writes every
setting's value, defaults included, so a scheduler of 0.7.0 keeps `max_active = 16` and its limits of 128 runs. It is now the first step. Having `init` write only what was chosen would end that kind, and is not built.
