//! Tables that an earlier release made are protected by late counts, or by an input that is unknown.

use rebundle_catalog_core::{Command, late_counts};
use rebundle_model::census::LateCount;

use super::*;

impl Harness {
    /// As if all so far had been stored in this `format`. Nothing has been counted yet.
    fn upgrade_from(&mut self, format: u8) {
        self.as_in_format(format.into());
        let records = &mut self.state.records;
        let is_new =
            |key: &str| ["census/", "provenance/", "/stamps/"].iter().any(|it| key.contains(it));
        records.retain(|key, _| !is_new(key));
        for key in Vec::from_iter(records.keys().filter(|it| it.contains("holes/")).cloned()) {
            match format {
                1 => _ = records.remove(&key),
                2 => _ = records.insert(key, br#"{"missing":[],"unsure":[]}"#.into()),
                _ => _ = records.entry(key.replace("/holes/", "/doubts/")).or_insert(b"[]".into()),
            }
        }
        for name in ["stamps", "provenance"] {
            self.migrate(name);
        }
        self.restart();
    }

    /// As the server and its workers do. Every block without rows is a hole to them.
    fn count_imports(&mut self) {
        for import in late_counts::imports(&self.state).unwrap().into_iter().map(|it| it.import) {
            for version in late_counts::versions(&self.state, import).unwrap() {
                let (taken, passes) = late_counts::plan(&self.state, import, version).unwrap();
                let counted = passes.into_iter().flat_map(|pass| {
                    let found = self.count_files(&pass.import.listing.files);
                    pass.commands(found)
                });
                for command in Vec::from_iter(taken.into_iter().chain(counted)) {
                    self.command(command).unwrap();
                }
            }
            let is_done = late_counts::is_done(&self.state, import).unwrap();
            self.command(Command::EndCount { import, is_done }).unwrap();
        }
    }

    fn count_files(&self, files: &[SourceFile]) -> LateCount {
        let (read, lost): (Vec<_>, Vec<_>) =
            files.iter().partition(|it| self.counts.contains_key(&it.key));
        let rows = Vec::from_iter(
            read.iter().flat_map(|it| (it.blocks.start..).zip(self.counts[&it.key].unpack())),
        );
        LateCount {
            known: BlockSet::of_blocks(rows.iter().filter(|it| it.1 > 0).map(|it| it.0)),
            rows: RowCounts::of(rows),
            unread: lost.iter().flat_map(|it| it.blocks.bundles()).collect(),
            ..LateCount::default()
        }
    }

    pub(super) fn counted_after(mut self, format: u8) -> Self {
        self.upgrade_from(format);
        self.count_imports();
        self
    }

    pub(super) fn lose_files_of(&mut self, import: &str) {
        self.counts.retain(|key, _| !key.starts_with(&format!("{import}/1-")));
    }

    pub(super) fn drop_for_good(&mut self, table: &str) {
        self.edit(Edit::Drop(id(table))).unwrap();
        self.outlast_retention();
    }
}

#[test]
fn older_joins_are_judged_as_new_ones_are() {
    for format in 2..=5 {
        let mut catalog = joined().counted_after(format);
        catalog.frees(COPY, &["logs", "rare"], "joined");
        for (sources, table) in
            itertools::iproduct!([&["holey", "rare"][..], &["holey"]], ["joined", "copy"])
        {
            catalog.stops(COPY, sources, table);
        }
        let told = catalog.stops(FILTER, &["joined"], "copy");
        catalog.follow(&told);
        catalog.frees(FILTER, &["joined"], "copy");
    }
}

/// `second` was made from `staging`, and that from `holey`. `sound` has all of `logs`.
pub(super) fn staged() -> Harness {
    let mut catalog = joined();
    catalog.accepts(COPY, &["logs"], "sound");
    catalog.accepts(COPY, &["holey"], "staging");
    catalog.accepts(COPY, &["staging"], "second");
    catalog
}

#[test]
fn an_older_table_with_a_hole_erases_nothing_whatever_is_left_of_its_sources() {
    type Loss = fn(&mut Harness);
    let losses: [Loss; 6] = [
        |_| (),
        |it| it.drop_for_good("staging"),
        |it| it.load("holey", logs()),
        |it| it.lose_files_of("holey"),
        |it| {
            it.load("holey", logs());
            it.outlast_retention()
        },
        |it| ["staging", "holey"].into_iter().for_each(|table| it.drop_for_good(table)),
    ];
    for (lose, format) in itertools::iproduct!(losses, 2..=5) {
        let mut catalog = staged();
        lose(&mut catalog);
        let mut catalog = catalog.counted_after(format);
        assert!(!catalog.may_publish("second", "sound"));
        let [_, commit] = catalog.begin(COPY, &["second"], "sound");
        catalog.turns_away(&commit, "sound");
        catalog.accepts(FILTER, &["second"], "second");
        catalog.accepts(COPY, &["second"], "third");
        catalog.accepts(FILTER, &["second"], "third");
    }
}

#[test]
fn a_late_count_outlasts_its_import() {
    let mut catalog = staged().counted_after(2);
    catalog.accepts(COPY, &["sound"], "t");
    catalog.drop_for_good("holey");
    catalog.drop_for_good("logs");
    catalog.stops(COPY, &["second"], "t");
    catalog.accepts(COPY, &["sound"], "second");
}

#[test]
fn an_unfinished_older_run_waits_for_the_count() {
    let mut catalog = staged();
    let (own, [first, second]) =
        (catalog.begin(FILTER, &["holey"], "staging"), catalog.begin(COPY, &["holey"], "sound"));
    catalog.upgrade_from(2);
    catalog.finish(&own);
    assert_eq!(catalog.commit(&second), JobAnswer::Doubted);
    catalog.count_imports();
    assert!(matches!(catalog.commit(&first), JobAnswer::Recorded(Outcome::Committed { .. })));
    catalog.turns_away(&second, "sound");
}

#[test]
fn a_mend_that_was_under_way_does_not_count_for_a_copy_of_the_rows_before_it() {
    for has_expired in [false, true] {
        let mut catalog = staged();
        let mend = catalog.begin(COPY, &["logs"], "staging");
        catalog.accepts(COPY, &["staging"], "early");
        catalog.finish(&mend);
        if has_expired {
            catalog.outlast_retention();
        }
        let mut catalog = catalog.counted_after(2);
        catalog.stops(COPY, &["early"], "sound");
        catalog.accepts(COPY, &["staging"], "early");
        catalog.accepts(COPY, &["early"], "sound");
    }
}

#[test]
fn an_unknown_input_gives_way_to_its_own_source_or_to_one_that_replaces_that() {
    let mut catalog = staged();
    catalog.accepts(COPY, &["logs"], "t");
    catalog.load("rare", export(1));
    catalog.load("logs", logs().unsure_of(HOLE));
    catalog.outlast_retention();
    let mut catalog = catalog.counted_after(5);
    catalog.stops(COPY, &["holey", "rare"], "joined");
    let told = catalog.stops(COPY, &["holey"], "t");
    catalog.follow(&told);
    catalog.frees(COPY, &["holey"], "t");
    catalog.frees(COPY, &["logs", "rare"], "joined");
}

#[test]
fn lost_files_replace_neither_a_patch_nor_other_lost_files_until_they_are_back() {
    let mut catalog = staged();
    catalog.accepts(FILL, &["staging", "logs"], "patched");
    catalog.accepts(COPY, &["logs"], "t");
    let files = catalog.counts.clone();
    catalog.lose_files_of("holey");
    catalog.lose_files_of("logs");
    let mut catalog = catalog.counted_after(2);
    let [_, commit] = catalog.begin(COPY, &["staging"], "patched");
    catalog.turns_away(&commit, "patched");
    catalog.stops(COPY, &["staging"], "t");
    catalog.stops(Function { keeps_values: false, ..COPY }, &["sound"], "second");

    catalog.counts.extend(files);
    catalog.count_imports();
    assert_eq!(late_counts::imports(&catalog.state).unwrap(), []);
    catalog.accepts(COPY, &["sound"], "second");
}

#[test]
fn older_reruns_and_joins_of_two_holes_are_made_again() {
    let mut catalog = staged();
    catalog.accepts(COPY, &["holey", "rare"], "both");
    catalog.load("first", logs());
    let first = catalog.begin(COPY, &["first"], "t");
    catalog.finish(&first);
    let mut same = catalog.begin(COPY, &["logs"], "t");
    for (commit, first) in same.iter_mut().zip(&first) {
        commit.manifest = Manifest::Unchanged(first.manifest.digest().unwrap());
    }
    catalog.finish(&same);
    catalog.accepts(COPY, &["t"], "derived");
    catalog.drop_for_good("first");
    let mut catalog = catalog.counted_after(2);
    catalog.accepts(COPY, &["holey", "rare"], "both");
    catalog.accepts(COPY, &["derived"], "sound");
}

#[test]
fn a_run_without_marks_erases_nothing_and_can_be_made_again() {
    let mut catalog = staged();
    let [stopped, _] = catalog.begin(COPY, &["logs"], "staging");
    catalog.close(&stopped.job.run.to_string());
    catalog.accepts(COPY, &["staging"], "late");
    let table = catalog.table("late").id.to_string();
    let mut records = catalog.state.records.iter_mut();
    let (_, record) = records.find(|it| it.0.contains("writer/") && it.0.contains(&table)).unwrap();
    let mut writer: serde_json::Value = serde_json::from_slice(record).unwrap();
    writer["act"]["function"]["inputs"][0]["marks"] = serde_json::json!([]);
    *record = serde_json::to_vec(&writer).unwrap();
    let mut catalog = catalog.counted_after(2);
    assert!(!catalog.may_publish("late", "sound"));
    catalog.load("holey", logs());
    catalog.accepts(COPY, &["holey"], "staging");
    catalog.accepts(COPY, &["staging"], "late");
}

#[test]
fn what_an_earlier_release_doubted_is_counted_again() {
    let mut catalog = staged();
    let holey = catalog.table("holey");
    let keys = [format!("in/{}/doubts", holey.id), format!("survey/{}", holey.id)];
    let keys = keys.map(|it| format!("{it}/{:020}", holey.version.0));
    let doubts = serde_json::to_vec(&BlockSet::from(ALL)).unwrap();
    catalog.state.records.extend(keys.clone().map(|key| (key, doubts.clone())));
    catalog.migrate("surveys");
    let mut catalog = catalog.counted_after(5);
    catalog.stops(COPY, &["second"], "sound");
    assert!(!keys.iter().any(|key| catalog.state.records.contains_key(key)));
}

#[test]
fn an_unknown_input_may_have_had_rows_where_its_run_had_written_none() {
    let cases = itertools::iproduct!([5, 2, 1], [true, false], [(COPY, "rows"), (TOTAL, "totals")]);
    for (format, is_finished, (function, table)) in cases {
        let mut catalog = Harness::new();
        catalog.load("logs", logs());
        catalog.accepts(COPY, &["logs"], "staging");
        catalog.load("logs", logs().with(1000..2000, 9));
        catalog.outlast_retention();
        let run = catalog.begin(function, &["staging"], table);
        if is_finished {
            catalog.finish(&run);
        }
        let mut catalog = catalog.counted_after(format);
        if !is_finished {
            catalog.finish(&run);
        }
        catalog.accepts(COPY, &[table], "below");
        catalog.load("holey", logs().unsure_of(HOLE));
        for table in [table, "below"] {
            catalog.stops(function, &["holey"], table);
        }
        catalog.accepts(function, &["logs"], table);
    }
}
