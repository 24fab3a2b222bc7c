//! What many refreshes leave behind, and what that costs the next.

use std::time::Duration;

use rebundle_catalog_core::{Config, read};
use rebundle_model::plan::Dialect;
use rebundle_model::refresh::{Mandate, Work};

use crate::claims::until;
use crate::harness::Harness;

const WEEK: Duration = Duration::from_hours(7 * 24);

fn with_a_table() -> Harness {
    let mut catalog = Harness::with(Config { retention: WEEK, ..Config::default() });
    catalog.import("logs", &[0]).unwrap();
    catalog.make_t("first", "logs", 0..1, until(u64::MAX));
    catalog
}

impl Harness {
    fn append(&mut self, bundle: u64) {
        self.import("logs", &Vec::from_iter(0..=bundle)).unwrap();
    }

    fn refresh(&mut self, bundle: u64) {
        let Work::Pass(mut pass) = self.work_on_t(None).unwrap().remove(0) else { panic!() };
        pass.remaking.steps[0].meaning = Dialect::Default.meaning();
        let (run, mandate) = (format!("day-{bundle}"), Mandate::Refresh(pass.remaking));
        self.make_t(&run, "logs", bundle..bundle + 1, mandate);
        assert_eq!(self.work_on_t(None), Ok(Vec::new()));
    }

    fn tags(&self) -> Vec<String> {
        let finished = read::finished_runs(&self.state, &self.table("t")).unwrap();
        finished.iter().map(|it| it.run.to_string()).collect()
    }
}

/// The records that a refresh reads.
struct Cost {
    anew: usize,
    /// A server keeps these decoded.
    shared: usize,
}

/// Of the 20th refresh and the 200th.
fn early_and_late_costs() -> [Cost; 2] {
    let mut catalog = with_a_table();
    let mut costs = (1..=200).map(|bundle| {
        catalog.append(bundle);
        catalog.state.shared_read.take();
        let read = catalog.records_read_by(|it| {
            it.refresh(bundle);
            it.tags();
        });
        let shared = catalog.state.shared_read.take();
        Cost { anew: read - shared, shared }
    });
    [costs.nth(19).unwrap(), costs.last().unwrap()]
}

#[test]
fn a_refresh_reads_nothing_anew_for_each_earlier_one() {
    let [early, late] = early_and_late_costs();
    assert_eq!(late.anew, early.anew);
}

#[test]
fn known_issue_a_refresh_looks_at_kept_records_of_each_earlier_one() {
    let [early, late] = early_and_late_costs();
    assert!(late.shared >= early.shared + 180, "{} and {}", early.shared, late.shared);
}

#[test]
fn users_runs_keep_their_tags_and_so_do_the_latest_refreshes_and_the_last_of_each_hour() {
    let mut catalog = with_a_table();
    for bundle in 1..=40 {
        catalog.wait(Duration::from_mins(10));
        catalog.append(bundle);
        catalog.refresh(bundle);
    }
    let days = [5, 11, 17, 23].into_iter().chain(25..=40).map(|it| format!("day-{it}"));
    let tags = Vec::from_iter(["first".into()].into_iter().chain(days));
    assert_eq!(catalog.tags(), tags);

    catalog.wait(WEEK - Duration::from_mins(15));
    catalog.expire();
    assert_eq!(catalog.tags(), ["day-38", "day-39", "day-40"]);
}
