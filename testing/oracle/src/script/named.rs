//! Short histories that once broke a promise. Unlike a seed's, they outlast changes to the generator.

use super::builder::{DENSE, SHARDS, SORTED};
use super::chain::{Chain, Dataset, Density};
use super::declarations::Heeds;
use super::export::{Export, Flaw, Layout};
use super::function::Shape;
use super::{Import, Mode, Name, RunNo, Script, Step};

impl Script {
    pub fn named() -> Vec<(&'static str, Self)> {
        use Flaw::{Hole, LostFile, OnlyFile, Overlap};
        use Name::{Logs, Logs2, S, T, Txs, Txs2, U};
        use Shape::{BlockTotals, BundleTotal, Copy, Filter, Join, LeftJoin, Lookup, Patch, Union};
        let logs = || Self::empty().import(Logs, SHARDS, None);
        let copied = || logs().run(Copy, &[Logs], T);
        let short = || copied().import(Logs2, SHARDS, Some(LostFile(0)));
        let sparse = || {
            Self::of([9, 1].map(|max_step| Density {
                max_step,
                max_rows: 1,
                is_keyed: max_step > 1,
            }))
        };
        let publish = Step::Publish { table: S, name: T, allow_shrink: false };
        let keyed = || Self::of([Density { is_keyed: true, ..DENSE }; 2]);
        let moved_to = |layout| {
            (keyed().import(Logs, SHARDS, None).run(Copy, &[Logs], T))
                .import(Logs2, layout, Some(LostFile(0)))
                .run(Copy, &[Logs2], T)
        };
        let daily = || {
            Self::of([DENSE, Density { max_step: 40, max_rows: 1, is_keyed: true }])
                .import(Logs, SHARDS, None)
                .import(Txs, Layout::Days, None)
        };
        let replacing = |it: Self| {
            (it.import(Logs2, Layout::Dealt, Some(LostFile(0)))
                .with(|it| (it.mode, it.export.files) = (Mode::Replace, 3)))
            .run(Copy, &[Logs2], T)
        };
        let updated_and_moved = (logs().run(Filter(3), &[Logs], T))
            .run(Filter(3), &[T], T)
            .with_plus(0)
            .then(Step::Publish { table: T, name: U, allow_shrink: false });
        let patchy = |max_step| {
            Self::of([1, max_step].map(|max_step| Density { max_step, max_rows: 1, ..DENSE }))
        };
        let totals = |flaw| {
            (Self::of([Density { max_step: 1, ..DENSE }; 2]))
                .import(Logs, Layout::Partitions, flaw)
                .run(BundleTotal, &[Logs], S)
        };
        vec![
            (
                "a_run_from_an_outdated_table_is_resumed_after_one_from_its_import",
                (Self::empty().import(Logs, SHARDS, Some(LostFile(0))).run(Copy, &[Logs], S))
                    .import(Logs, SHARDS, None)
                    .run(Copy, &[Logs], T)
                    .stopped()
                    .run(Copy, &[S], T)
                    .stopped()
                    .then(Step::Resume(RunNo(3)))
                    .then(Step::Resume(RunNo(4))),
            ),
            (
                "an_update_follows_a_new_import_under_a_dropped_name",
                (logs().import(Txs, SHARDS, None).run(Join, &[Logs, Txs], T))
                    .then(Step::Drop(Logs))
                    .import(Logs, SHARDS, None)
                    .run(Filter(2), &[T], T),
            ),
            (
                "a_total_of_a_short_export_is_joined_to_the_whole_one",
                (totals(None).import(Logs2, Layout::BundleParts, Some(Hole(2527..2535))))
                    .run(BundleTotal, &[Logs2], T)
                    .run(Join, &[T, Logs], S),
            ),
            (
                "a_total_of_one_short_export_is_joined_to_another",
                (totals(Some(LostFile(3))).import(Logs2, SHARDS, Some(LostFile(3))))
                    .run(BundleTotal, &[Logs2], T)
                    .run(Join, &[T, Logs], S),
            ),
            (
                "a_short_export_takes_a_dropped_name_with_blocks_and_is_joined",
                (Self::empty().import(Txs, Layout::Days, None).run(Filter(3), &[Txs], S))
                    .import(Txs2, Layout::RangedShards("shard=#/"), Some(LostFile(0)))
                    .with(|it| it.export.files = 2)
                    .run(Filter(3), &[Txs2], T)
                    .then(Step::Drop(Txs2))
                    .import(Txs2, Layout::RangedShards("shard=#/"), Some(LostFile(1)))
                    .with(|it| {
                        (it.export.files, it.mode, it.declares_blocks) = (2, Mode::Plain, true)
                    })
                    .run(Join, &[Txs2, S], T),
            ),
            (
                "an_edit_moves_to_an_export_with_equal_counts_and_nulls",
                copied()
                    .import(Logs2, SHARDS, Some(Flaw::Nulls(1200..1208)))
                    .run(Copy, &[Logs2], T)
                    .with_plus(5),
            ),
            (
                "an_edit_moves_from_a_sparse_dataset_to_a_dense_one",
                (patchy(40).import(Logs, SORTED, None).import(Txs, SORTED, None))
                    .run(Filter(2), &[Txs], T)
                    .run(BlockTotals, &[Logs], T),
            ),
            (
                "another_extraction_without_a_key_has_fewer_shards",
                logs()
                    .import(Logs, SHARDS, None)
                    .with(|it| (it.export.files, it.export.load) = (2, 1)),
            ),
            (
                "an_update_is_repaired_after_another_table_took_its_name",
                updated_and_moved.run(Copy, &[Logs], T).with_plus(5).repair(U, 1),
            ),
            (
                "a_left_join_becomes_a_join_over_a_hole_that_was_vouched_for",
                (Self::empty().import(Txs, SORTED, None))
                    .import(Logs, SORTED, Some(Hole(1200..1400)))
                    .with(|it| it.declares_blocks = true)
                    .run(Copy, &[Logs], S)
                    .import(Logs, SORTED, None)
                    .run(LeftJoin, &[Txs, S], T)
                    .run(Join, &[Txs, S], T),
            ),
            (
                "a_short_export_has_the_counts_of_a_dropped_source_with_its_columns",
                (patchy(300).import(Logs, SORTED, None).import(Txs, Layout::Partitions, None))
                    .run(LeftJoin, &[Logs, Txs], S)
                    .run(BlockTotals, &[Logs], U)
                    .import(Logs2, Layout::BundleParts, Some(Hole(1200..1208)))
                    .run(Join, &[Logs2, U], S),
            ),
            (
                "a_short_export_comes_beside_a_table_of_the_whole_one",
                (Self::of([Density { max_step: 1, is_keyed: true, ..DENSE }, DENSE]))
                    .import(Logs, SHARDS, None)
                    .import(Txs, Layout::Ranges, None)
                    .run(LeftJoin, &[Txs, Logs], T)
                    .run(LeftJoin, &[T, Logs], U)
                    .import(Logs2, Layout::Dealt, Some(LostFile(0)))
                    .with(|it| it.export.files = 2)
                    .import(Logs, Layout::Partitions, Some(Hole(1446..1946)))
                    .with(|it| it.declares_blocks = true)
                    .run(LeftJoin, &[Txs, Logs], T)
                    .run(LeftJoin, &[T, Logs2], U),
            ),
            (
                "an_append_has_no_rows_and_names_no_blocks",
                (patchy(300).import(Txs, SORTED, None))
                    .with(|it| (it.export.blocks, it.declares_blocks) = (0..1400, true))
                    .import(Txs, SORTED, None)
                    .with(|it| (it.export.blocks, it.mode) = (1400..1410, Mode::Append))
                    .import(Logs, SORTED, None)
                    .with(|it| it.export.blocks = 0..1410)
                    .run(LeftJoin, &[Txs, Logs], T),
            ),
            (
                "two_imports_of_one_dataset_give_way_to_two_of_another",
                (Self::of([2, 1].map(|max_rows| Density { max_step: 1, max_rows, ..DENSE })))
                    .import(Logs, SHARDS, None)
                    .import(Txs, SHARDS, None)
                    .import(Txs2, SHARDS, None)
                    .run(LeftJoin, &[Logs, Txs], S)
                    .run(LeftJoin, &[Txs2, S], T)
                    .then(Step::Drop(Logs))
                    .then(Step::Drop(Txs))
                    .then(Step::Drop(Txs2))
                    .import(Logs, SHARDS, None)
                    .import(Txs, SHARDS, None)
                    .import(Logs2, SHARDS, None)
                    .run(LeftJoin, &[Logs, Txs], U)
                    .run(Lookup, &[Logs2, U], T),
            ),
            (
                "a_short_export_comes_beside_a_fall_that_was_meant",
                (Self::of([Density { max_step: 1, ..DENSE }; 2]).import(Txs, SORTED, None))
                    .run(BlockTotals, &[Txs], U)
                    .import(Txs, Layout::Dealt, Some(LostFile(0)))
                    .with(|it| it.export.files = 3)
                    .import(Txs2, Layout::BundleParts, Some(Hole(1200..1208)))
                    .run(Patch, &[Txs2, Txs], U),
            ),
            ("a_shard_has_its_number_before_its_range", moved_to(Layout::RangedShards("w#_"))),
            (
                "shards_without_a_key_name_one_range",
                (Self::empty().import(Logs, Layout::RangedShards("shard_#/"), None)).import(
                    Txs,
                    Layout::RangedShards("part-#-"),
                    None,
                ),
            ),
            (
                "only_the_second_shard_of_a_range_is_left",
                (copied().import(Logs2, Layout::RangedShards("w#_"), Some(LostFile(1))))
                    .with(|it| it.export.files = 2)
                    .run(Copy, &[Logs2], T),
            ),
            (
                "an_equal_export_takes_the_place_of_a_patch",
                (Self::empty().import(Txs, Layout::Days, None).run(Copy, &[Txs], T))
                    .import(Logs, Layout::Ranges, None)
                    .run(LeftJoin, &[T, Logs], T)
                    .import(Logs2, Layout::Ranges, None)
                    .run(LeftJoin, &[Txs, Logs2], T),
            ),
            (
                "a_total_stands_under_a_block_without_input",
                (Self::of([300, 1].map(|max_step| Density {
                    max_step,
                    is_keyed: max_step > 1,
                    ..DENSE
                }))
                .import(Logs, SHARDS, None)
                .run(BundleTotal, &[Logs], T))
                .import(Txs, Layout::Partitions, Some(Hole(1000..1001)))
                .run(Join, &[T, Txs], T),
            ),
            (
                "a_short_export_has_the_counts_of_a_dropped_source",
                Self::of([1, 300].map(|max_step| Density {
                    max_step,
                    max_rows: 1,
                    is_keyed: max_step == 1,
                }))
                .import(Logs, Layout::Ranges, None)
                .import(Txs, Layout::Ranges, None)
                .run(Filter(2), &[Logs], U)
                .run(Patch, &[Txs, Logs], S)
                .import(Logs2, Layout::BundleParts, Some(Hole(1300..1301)))
                .run(Patch, &[Logs2, U], S),
            ),
            (
                "a_new_total_is_joined_over_an_old_hole",
                (Self::of([Density { max_step: 1, ..DENSE }; 2])
                    .import(Logs, SHARDS, Some(Hole(950..1050)))
                    .run(BundleTotal, &[Logs], S))
                .import(Logs2, Layout::Ranges, None)
                .run(BundleTotal, &[Logs2], T)
                .run(Join, &[T, Logs], S),
            ),
            (
                "a_source_had_the_counts_of_a_patch_all_along",
                Self::of([40, 1].map(|max_step| Density { max_step, max_rows: 1, ..DENSE }))
                    .import(Logs, SORTED, None)
                    .import(Txs, SORTED, None)
                    .import(Logs2, Layout::BundleParts, Some(Hole(0..500)))
                    .run(LeftJoin, &[Txs, Logs2], S)
                    .run(Lookup, &[S, Logs], S)
                    .run(LeftJoin, &[Txs, Logs2], S),
            ),
            ("a_partition_lacks_its_last_range", moved_to(Layout::Partitions)),
            ("a_replace_is_repeated", replacing(replacing(copied()))),
            (
                "an_update_moves_to_a_short_export",
                (daily().run(Copy, &[Txs], T).run(Lookup, &[T, Logs], T))
                    .import(Logs2, SHARDS, Some(LostFile(0)))
                    .run(Lookup, &[T, Logs2], T),
            ),
            (
                "totals_drop_an_arm_of_their_union",
                Self::of([1, 5].map(|max_step| Density { max_step, max_rows: 1, ..DENSE }))
                    .import(Logs, SHARDS, None)
                    .import(Txs, SHARDS, None)
                    .run(Union, &[Logs, Txs], S)
                    .run(BlockTotals, &[S], T)
                    .run(BlockTotals, &[Logs], T),
            ),
            (
                "a_staging_table_is_older_than_an_append",
                (keyed().import(Logs, SHARDS, Some(LostFile(0))))
                    .with(|it| it.declares_blocks = true)
                    .run(Copy, &[Logs], S)
                    .import(Logs, SHARDS, Some(OnlyFile(0)))
                    .with(|it| (it.mode, it.allow_missing_shards) = (Mode::Append, true))
                    .run(Copy, &[Logs], T)
                    .run(Copy, &[S], T),
            ),
            (
                "a_table_below_a_sparse_join_is_filtered",
                daily().run(LeftJoin, &[Logs, Txs], S).run(Copy, &[S], T).run(Filter(2), &[S], T),
            ),
            (
                "a_table_is_made_again_after_an_update",
                daily().run(Copy, &[Txs], T).run(Lookup, &[T, Logs], T).run(Copy, &[Txs], T),
            ),
            ("three_shards_of_four_under_another_name", short().run(Copy, &[Logs2], T)),
            ("three_shards_of_four_are_published", short().run(Copy, &[Logs2], S).then(publish)),
            (
                "a_hole_lowers_a_total",
                (logs().run(BundleTotal, &[Logs], T))
                    .import(Logs2, SORTED, Some(Hole(1200..1400)))
                    .run(BundleTotal, &[Logs2], T),
            ),
            (
                "a_left_join_becomes_a_join_over_a_hole",
                (logs().import(Txs, SORTED, Some(Hole(1200..1400))))
                    .run(LeftJoin, &[Logs, Txs], T)
                    .run(Join, &[Logs, Txs], T),
            ),
            (
                "a_second_file_repeats_a_few_blocks",
                Self::empty().import(Logs, SORTED, Some(Overlap(87..95))),
            ),
            (
                "a_repair_follows_a_new_version_of_its_source",
                copied().import(Logs, Layout::Ranges, Some(Hole(1200..1400))).repair(T, 1),
            ),
            (
                "a_part_gives_way_to_another_of_its_size",
                Self::of_one_block([(3, Some(LostFile(0))), (3, Some(LostFile(2)))]),
            ),
            ("parts_of_one_size_are_cut_anew", Self::of_one_block([(3, None), (2, None)])),
            (
                "two_versions_take_the_place_of_an_equal_export",
                (logs().import(Txs, Layout::Days, None).run(LeftJoin, &[Txs, Logs], S))
                    .import(Txs2, Layout::Days, None)
                    .run(Join, &[Logs, Txs2], T)
                    .import(Txs, Layout::Days, None)
                    .run(Copy, &[Txs], U)
                    .run(Join, &[S, U], T),
            ),
            (
                "both_sources_are_renamed_and_one_has_a_row_in_every_block",
                sparse()
                    .import(Logs, SORTED, None)
                    .import(Txs, SORTED, None)
                    .run(Join, &[Logs, Txs], T)
                    .import(Txs2, SORTED, None)
                    .import(Logs2, SORTED, None)
                    .run(Join, &[Logs2, Txs2], T),
            ),
            (
                "a_short_export_comes_beside_a_source_with_a_row_in_every_block",
                (sparse().import(Logs, SORTED, None).run(BundleTotal, &[Logs], T))
                    .import(Txs, SORTED, None)
                    .import(Logs2, Layout::BundleParts, Some(Hole(1200..1220)))
                    .run(Join, &[Logs2, Txs], T),
            ),
            (
                "a_short_version_is_read_through_a_table_beside_a_whole_one",
                (logs().run(BundleTotal, &[Logs], T))
                    .import(Logs2, Layout::BundleParts, Some(Hole(814..822)))
                    .run(BundleTotal, &[Logs2], S)
                    .import(Logs2, SHARDS, None)
                    .run(LeftJoin, &[S, Logs2], T),
            ),
        ]
    }

    /// Versions of a source that has three logs, each with its number of files.
    fn of_one_block(versions: [(u32, Option<Flaw>); 2]) -> Self {
        let chain = Chain::new(0, [Density { is_keyed: true, ..DENSE }; 2]);
        let third = chain.rows(Dataset::Logs).iter().find(|row| row.index == 2);
        let block = third.expect("some block has three logs").block;
        let import = |(files, flaw)| {
            Step::Import(Import {
                name: Name::Logs,
                export: Export { blocks: block..block + 1, layout: SORTED, files, load: 0, flaw },
                mode: Mode::Plain,
                declares_blocks: true,
                allow_missing_shards: true,
            })
        };
        Self { chain, steps: versions.map(import).into(), heeds: Heeds::IfTrue }
    }
}
