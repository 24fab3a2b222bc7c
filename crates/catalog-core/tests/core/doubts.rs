//! What a survey finds in a source of an earlier release holds for that release's runs too.

use rebundle_catalog_core::{Command, doubts};
use rebundle_model::BlockRange;
use rebundle_model::catalog_link::JobAnswer;
use rebundle_model::job::Outcome;

use crate::harness::{Harness, committed};

impl Harness {
    fn forget_doubts(&mut self) {
        let records = &mut self.state.records;
        records.retain(|key, _| !key.contains("/doubts/"));
        for (_, holes) in records.iter_mut().filter(|(key, _)| key.starts_with("holes/")) {
            *holes = br#"{"missing":[],"unsure":[]}"#.to_vec();
        }
    }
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

    let (logs, hole) = (catalog.table("logs"), BlockRange { start: 1200, end: 1400 });
    catalog.command(Command::Doubt(logs.id, logs.version, hole.into())).unwrap();
    let reason = "the input may lack blocks 1200:1400, which the table has".into();
    assert_eq!(catalog.land("into-other", 1), JobAnswer::Recorded(Outcome::Failed { reason }));
    assert_eq!(catalog.land("into-other", 0), committed(7));
    assert_eq!(catalog.land("into-own", 1), committed(7));
}

#[test]
fn the_tables_that_an_earlier_release_made_from_a_hole_pass_it_on_only_to_their_own() {
    let mut catalog = Harness::new();
    catalog.import("logs", &[0, 1]).unwrap();
    catalog.write("sound", "other", 0..2, 1);
    for [from, into] in [["logs", "first"], ["first", "second"], ["second", "own"]] {
        catalog.derive(into, from, into, 0..2);
    }
    catalog.forget_doubts();
    catalog.as_in_format_2();
    let (logs, hole) = (catalog.table("logs"), BlockRange { start: 1200, end: 1400 });
    assert_eq!(doubts::behind(&catalog.state, catalog.table("second").id).unwrap()[0].id, logs.id);
    catalog.command(Command::Doubt(logs.id, logs.version, hole.into())).unwrap();

    catalog.derive("rerun", "second", "own", 0..2);
    catalog.open_over("erases", "second", "other", 0..2).unwrap();
    let reason = "the input may lack blocks 1200:1400, which the table has".into();
    assert_eq!(catalog.land("erases", 1), JobAnswer::Recorded(Outcome::Failed { reason }));
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_the_version_that_an_earlier_release_made_a_table_from_is_surveyed() {
    let mut catalog = Harness::new();
    catalog.import("logs", &[0, 1]).unwrap();
    catalog.derive("first", "logs", "staging", 0..2);
    let read = catalog.table("logs").version;
    catalog.import("logs", &[0, 1, 2]).unwrap();
    catalog.forget_doubts();
    catalog.as_in_format_2();
    let behind = doubts::behind(&catalog.state, catalog.table("staging").id).unwrap();
    assert!(behind.iter().any(|it| it.version == read), "known issue: only the latest is surveyed");
}
