//! What a survey finds in a source of an earlier release holds for that release's runs too.

use rebundle_catalog_core::doubts::{self, Findings, Need, Version};
use rebundle_catalog_core::{Command, coverage, read};
use rebundle_model::catalog_link::JobAnswer;
use rebundle_model::job::Outcome;
use rebundle_model::table::SourceFile;
use rebundle_model::{BlockRange, BlockSet, list_ranges};
use serde_json::{Value, json};

use crate::harness::{Harness, RETENTION, committed, id};

pub const HOLE: BlockRange = BlockRange { start: 1200, end: 1400 };
pub const SECOND_FILE: BlockRange = BlockRange { start: 1000, end: 2000 };

impl Harness {
    fn forget_doubts(&mut self) {
        let records = &mut self.state.records;
        records.retain(|key, _| !key.contains("/doubts/"));
        for (_, holes) in records.iter_mut().filter(|(key, _)| key.starts_with("holes/")) {
            *holes = br#"{"missing":[],"unsure":[]}"#.to_vec();
        }
    }

    /// All so far was the work of 0.2.0.
    pub fn upgrade(&mut self) {
        self.forget_doubts();
        self.as_in_format_2();
    }

    /// As 0.3.0 did, it keeps only their verdicts.
    pub fn forget_surveys(&mut self) {
        self.state.records.retain(|key, _| !key.starts_with("survey/"));
        self.forget_in_holes("", &["unseen", "is_complete", "of_each"]);
    }

    /// Of the runs whose IDs begin with `run`.
    pub fn forget_in_holes(&mut self, run: &str, fields: &[&str]) {
        let prefix = format!("holes/{run}");
        for (_, record) in self.state.records.iter_mut().filter(|it| it.0.starts_with(&prefix)) {
            let mut holes: Value = serde_json::from_slice(record).unwrap();
            holes.as_object_mut().unwrap().retain(|field, _| !fields.contains(&&field[..]));
            *record = serde_json::to_vec(&holes).unwrap();
        }
        self.restart();
    }

    /// Has a run of 0.3.0 record that it was sure of all its blocks.
    fn mislead(&mut self, run: &str) {
        let holes = json!({"missing": [], "unsure": [], "is_of_every_bundle": true});
        self.state.records.insert(format!("holes/{run}"), serde_json::to_vec(&holes).unwrap());
        self.restart();
    }

    pub fn logs(&self) -> Version {
        (self.table("logs").id, self.table("logs").version)
    }

    pub fn survey(&mut self, version: Version, doubts: impl Into<BlockSet>, unread: &[usize]) {
        let found = Findings { doubts: doubts.into(), unread: unread.into() };
        self.command(Command::Doubt(version, found)).unwrap();
    }

    /// As the server does, where only the version `holey` has a hole.
    pub fn survey_behind(&mut self, table: &str, holey: Option<Version>) {
        for version in doubts::behind(&self.state, [self.table(table).id]).unwrap() {
            self.survey(
                version,
                BlockSet::from_iter((Some(version) == holey).then_some(HOLE)),
                &[],
            );
        }
        assert!(doubts::behind(&self.state, [self.table(table).id]).unwrap().is_empty());
    }

    /// Imports another second file.
    pub fn mend_logs(&mut self) {
        let mut files: Vec<SourceFile> =
            read::listing(&self.state, self.logs().0, self.logs().1, "").unwrap().files;
        files[1].etag.push('+');
        self.import_files("logs", files).unwrap();
    }

    pub fn outlast_retention(&mut self) {
        self.wait(RETENTION);
        self.collect();
    }

    /// What a table is unsure of, and where it counts as having no rows.
    pub fn doubts(&self, table: &str) -> [String; 2] {
        let coverage = coverage::of(&self.state, &self.table(table)).unwrap();
        [coverage.unsure(), coverage.quiet].map(|blocks| list_ranges(blocks.ranges()))
    }
}

pub fn may_lack(blocks: &str) -> JobAnswer {
    let reason = format!("the input may lack blocks {blocks}, which the table has");
    JobAnswer::Recorded(Outcome::Failed { reason })
}

/// With a table `staging` that was made from `logs`.
pub fn staged() -> (Harness, Version) {
    let mut catalog = Harness::new();
    catalog.import("logs", &[0, 1]).unwrap();
    catalog.write("sound", "other", 0..2, 1);
    catalog.derive("first", "logs", "staging", 0..2);
    let read = catalog.logs();
    (catalog, read)
}

#[test]
fn an_older_run_erases_no_rows_where_its_source_turns_out_to_have_a_hole() {
    let mut catalog = Harness::new();
    catalog.import("logs", &[0, 1]).unwrap();
    catalog.write("sound", "other", 0..2, 1);
    catalog.derive("first", "logs", "own", 0..2);
    // Only this later version is surveyed.
    catalog.import("logs", &[0, 1, 2]).unwrap();
    catalog.open_over("into-other", "logs", "other", 0..2).unwrap();
    catalog.open_over("into-own", "logs", "own", 0..2).unwrap();
    catalog.forget_doubts();
    // It was sealed before the upgrade, and arrives before the survey has ended.
    assert_eq!(catalog.land("into-other", 1), JobAnswer::Doubted);

    catalog.survey(catalog.logs(), HOLE, &[]);
    assert_eq!(catalog.land("into-other", 1), may_lack("1200:1400"));
    assert_eq!(catalog.land("into-other", 0), committed(7));
    assert_eq!(catalog.land("into-own", 1), committed(7));
}

#[test]
fn the_tables_that_an_earlier_release_made_from_a_hole_pass_it_on_only_to_their_own() {
    let (mut catalog, read) = staged();
    catalog.derive("second", "staging", "second", 0..2);
    catalog.derive("own", "second", "own", 0..2);
    catalog.open_over("unfinished", "second", "other", 0..2).unwrap();
    catalog.upgrade();
    assert_eq!(catalog.land("unfinished", 1), JobAnswer::Doubted);
    catalog.survey_behind("second", Some(read));

    assert_eq!(catalog.land("unfinished", 1), may_lack("1200:1400"));
    catalog.derive("rerun", "second", "own", 0..2);
    catalog.open_over("erases", "second", "other", 0..2).unwrap();
    assert_eq!(catalog.land("erases", 1), may_lack("1200:1400"));
}

#[test]
fn an_older_table_keeps_the_verdict_on_the_files_that_it_was_made_from_when_they_are_gone() {
    for (has_hole, is_of_format_1) in itertools::iproduct!([true, false], [true, false]) {
        let (mut catalog, read) = staged();
        if is_of_format_1 {
            catalog.state.records.retain(|key, _| !key.contains("holes/"));
        }
        catalog.mend_logs();
        catalog.upgrade();
        if is_of_format_1 {
            catalog.as_in_format_1();
        }
        catalog.survey_behind("staging", has_hole.then_some(read));
        let expected = [if has_hole { "1200:1400" } else { "none" }; 2];
        assert_eq!(catalog.doubts("staging"), expected);
        catalog.outlast_retention();
        assert_eq!(catalog.doubts("staging"), expected);
        catalog.edit(rebundle_catalog_core::Edit::Drop(id("logs"))).unwrap();
        catalog.outlast_retention();
        assert_eq!(catalog.doubts("staging"), expected);
    }
}

#[test]
fn bundles_whose_files_expired_before_any_survey_neither_replace_rows_nor_lose_them() {
    let (mut catalog, _) = staged();
    catalog.mend_logs();
    catalog.outlast_retention();
    catalog.upgrade();
    catalog.survey_behind("staging", None);
    catalog.derive("second", "staging", "second", 0..2);
    catalog.derive("third", "second", "third", 0..2);
    for table in ["staging", "second", "third"] {
        assert_eq!(catalog.doubts(table), ["1000:2000", "none"]);
    }
    catalog.open_over("erases", "staging", "other", 0..2).unwrap();
    assert_eq!(catalog.land("erases", 0), committed(7));
    assert!(matches!(catalog.land("erases", 1), JobAnswer::Recorded(Outcome::Failed { .. })));

    catalog.derive("again", "logs", "staging", 1..2);
    catalog.derive("then", "staging", "second", 1..2);
    assert_eq!(catalog.doubts("second"), ["none", "none"]);
}

#[test]
fn a_table_whose_source_no_longer_has_its_blocks_can_be_updated() {
    let (mut catalog, _) = staged();
    catalog.import("logs", &[5]).unwrap();
    catalog.outlast_retention();
    catalog.upgrade();
    catalog.survey_behind("staging", None);
    catalog.derive("update", "staging", "staging", 0..2);
}

#[test]
fn a_table_made_from_a_file_that_cannot_be_read_keeps_its_rows_until_that_file_shows_its_holes() {
    let (mut catalog, read) = staged();
    catalog.import("holey", &[0, 1]).unwrap();
    catalog.upgrade();
    catalog.survey(read, SECOND_FILE, &[1]);
    let holey = catalog.table("holey");
    catalog.survey((holey.id, holey.version), BlockRange { start: 1500, end: 1600 }, &[]);
    catalog.open_over("erases", "holey", "staging", 0..2).unwrap();
    assert_eq!(catalog.land("erases", 1), may_lack("1500:1600"));

    assert_eq!(doubts::need(&catalog.state, read).unwrap(), Need::Retry(vec![1]));
    // Now the other one is away.
    catalog.survey(read, vec![BlockRange { start: 0, end: 1000 }, HOLE], &[0]);
    assert_eq!(catalog.doubts("staging"), ["1200:1400"; 2]);
    assert_eq!(doubts::need(&catalog.state, read).unwrap(), Need::Nothing);
}

#[test]
fn what_0_3_0_made_from_a_hole_that_it_missed_is_unsure_too() {
    let (mut catalog, read) = staged();
    catalog.mend_logs();
    catalog.upgrade();
    catalog.survey(catalog.logs(), BlockSet::default(), &[]);
    catalog.derive("second", "staging", "second", 0..2);
    catalog.open_over("unfinished", "staging", "other", 0..2).unwrap();
    catalog.forget_surveys();
    ["second", "unfinished"].into_iter().for_each(|run| catalog.mislead(run));

    assert_eq!(catalog.land("unfinished", 1), JobAnswer::Doubted);
    catalog.survey_behind("second", Some(read));
    assert_eq!(catalog.land("unfinished", 1), may_lack("1200:1400"));
    assert_eq!(catalog.doubts("second"), ["1200:1400"; 2]);
    catalog.derive("rerun", "staging", "second", 0..2);
}

#[test]
fn the_doubts_of_0_3_0_are_checked_again_and_never_grow() {
    let (mut catalog, read) = staged();
    catalog.import("sound", &[0, 1]).unwrap();
    catalog.upgrade();
    let sound = (catalog.table("sound").id, catalog.table("sound").version);
    catalog.survey(sound, BlockSet::default(), &[]);
    // An outage hid that file.
    catalog.survey(read, SECOND_FILE, &[]);
    catalog.derive("meanwhile", "logs", "meanwhile", 0..2);
    catalog.forget_surveys();

    assert_eq!(doubts::need(&catalog.state, sound).unwrap(), Need::Record);
    assert_eq!(doubts::need(&catalog.state, read).unwrap(), Need::Pass);
    catalog.survey(read, vec![BlockRange { start: 0, end: 500 }, HOLE], &[]);
    assert_eq!(catalog.doubts("logs")[0], "1200:1400");
    assert_eq!(catalog.doubts("staging"), ["1200:1400"; 2]);
    assert_eq!(catalog.doubts("meanwhile"), ["1000:2000", "1200:1400"]);
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_an_older_table_does_not_vouch_for_a_source_that_was_purged_before_its_survey() {
    let (mut catalog, _) = staged();
    catalog.edit(rebundle_catalog_core::Edit::Drop(id("logs"))).unwrap();
    catalog.outlast_retention();
    catalog.upgrade();
    assert_ne!(catalog.doubts("staging")[0], "none", "known issue: it vouches for any hole");
}
