//! The claims of runs from earlier formats. The harness's own record no `--blocks`.

use std::ops::Range;
use std::time::Duration;

use rebundle_catalog_core::{Command, read, refresh};
use rebundle_migrations::SCHEDULERS;
use rebundle_model::api::refresh::RefreshRequest;
use rebundle_model::catalog_link::OpenKind;
use rebundle_model::refresh::{
    Amendment, Ask, Mandate, PlanQuestion, Remaking, RemakingStep, Work,
};
use rebundle_model::{BlockRange, BundleSet, Problem};
use serde_json::json;

use crate::harness::{Harness, columns, committed, id};

impl Harness {
    pub fn make_t(&mut self, run: &str, from: &str, bundles: Range<u64>, on: Mandate) {
        let mut open = self.submit(run, "t", bundles.clone(), columns(), &[from]);
        let OpenKind::Function { mandate, .. } = &mut open.kind else { unreachable!() };
        *mandate = Some(Box::new(on));
        self.try_open(&open).unwrap();
        bundles.for_each(|bundle| assert_eq!(self.land(run, bundle), committed(7)));
        self.close(run);
    }

    /// As a refresh of format 6 may have. The `recipe` is oldest first.
    fn carry(&mut self, mut remaking: Remaking, recipe: &[&str], bundles: Range<u64>) {
        let table = serde_json::to_value(self.table("t")).unwrap();
        remaking.premise.turn = table["kind"]["target"]["turn"].as_u64().unwrap();
        remaking.premise.version = self.table("t").version;
        remaking.steps[0].meaning = rebundle_model::plan::Dialect::Default.meaning();
        let seq = |run| read::run(&self.state, &id(run)).unwrap().opened.seq;
        remaking.steps = recipe
            .iter()
            .map(|it| RemakingStep { run: seq(it), ..remaking.steps[0].clone() })
            .collect();
        self.make_t(
            &format!("remake-{}", bundles.start),
            "logs",
            bundles,
            Mandate::Refresh(remaking),
        );
    }

    fn forget_edges(&mut self) {
        for (_, record) in self.state.records.iter_mut().filter(|it| it.0.starts_with("writer/")) {
            let mut writer: serde_json::Value = serde_json::from_slice(record).unwrap();
            writer["act"]["function"]["edges"].take();
            *record = writer.to_string().into();
        }
        self.restart();
    }

    pub fn work_on_t(&self, using: Option<&str>) -> Result<Vec<Work>, Problem> {
        let request =
            RefreshRequest { tables: vec![id("t")], using: using.map(id), ..Default::default() };
        let question = PlanQuestion { request, ..Default::default() };
        refresh::plan(&self.state, &question)?.tables.remove(0).work
    }
}

pub fn until(end: u64) -> Mandate {
    Mandate::User(Ask {
        blocks: BundleSet::covering([BlockRange { start: 0, end }]),
        ..Ask::default()
    })
}

#[test]
fn rows_that_format_6_gave_a_fix_go_back_to_the_bug_only_by_choice() {
    for using in ["fix", "bug"] {
        let mut catalog = Harness::new();
        catalog.import("logs", &[0, 1, 2]).unwrap();
        catalog.make_t("bug", "logs", 0..1, until(u64::MAX));
        let Work::Pass(pass) = catalog.work_on_t(None).unwrap().remove(0) else { panic!() };
        catalog.make_t("fix", "logs", 0..2, until(2000));
        catalog.carry(pass.remaking, &["fix"], 2..3);
        catalog.make_t("update", "t", 0..3, until(u64::MAX));
        catalog.forget_edges();

        let problem = catalog.work_on_t(None).unwrap_err();
        assert!(problem.message.contains("blocks 2000:3000 of `t` is unknown"), "{problem}");
        assert!(problem.hint.unwrap().contains("--using update`, or `--using bug`"));
        let Work::Amendment(choice) = catalog.work_on_t(Some(using)).unwrap().remove(0) else {
            panic!()
        };
        catalog.command(Command::Amend(choice)).unwrap();
        match &catalog.work_on_t(None).unwrap()[..] {
            [Work::Pass(pass)] if using == "bug" => {
                assert!(pass.steps.iter().map(|it| it.run.as_str()).eq(["bug", "update"]));
            }
            work => assert_eq!((using, work), ("fix", &[][..])),
        }
    }
}

#[test]
fn rows_that_format_6_gave_an_update_lose_it_only_by_choice() {
    for using in ["fix", "label"] {
        let mut catalog = Harness::new();
        catalog.import("logs", &[0, 1, 2]).unwrap();
        catalog.make_t("decode", "logs", 0..1, until(u64::MAX));
        let Work::Pass(pass) = catalog.work_on_t(None).unwrap().remove(0) else { panic!() };
        catalog.carry(pass.remaking.clone(), &["decode"], 1..2);
        catalog.make_t("fix", "t", 0..1, until(1000));
        catalog.carry(pass.remaking, &["decode", "fix"], 2..3);
        catalog.make_t("label", "t", 0..3, until(u64::MAX));
        catalog.forget_edges();

        let problem = catalog.work_on_t(None).unwrap_err();
        assert!(problem.message.contains("blocks 2000:3000 of `t` is unknown"), "{problem}");
        assert!(problem.hint.unwrap().contains("--using fix`, or `--using label`"));
        let Work::Amendment(choice) = catalog.work_on_t(Some(using)).unwrap().remove(0) else {
            panic!()
        };
        catalog.command(Command::Amend(choice)).unwrap();
        assert_eq!(catalog.work_on_t(None).unwrap().is_empty(), using == "fix");
    }
}

#[test]
fn an_old_run_that_went_beyond_all_others_may_have_reached_the_end() {
    let mut catalog = Harness::new();
    catalog.import("logs", &[0, 1, 2, 3]).unwrap();
    catalog.derive("old", "logs", "t", 0..1);
    catalog.derive("new", "logs", "t", 2..3);
    let table = refresh::lineage(&catalog.state, Default::default()).unwrap().remove(0);
    let problem = table.blocked_by.unwrap();
    assert!(problem.message.contains("blocks 3000:4000 of `t` is unknown"), "{problem}");
}

/// The run `old` has made `t`.
fn with_a_run_of_format_5(sql: &str) -> Harness {
    let mut catalog = Harness::new();
    catalog.import("logs", &[0]).unwrap();
    catalog.derive("old", "logs", "t", 0..1);
    let function = json!({ "language": "sql", "text": sql });
    let spec = json!({ "purpose": { "function": { "function": function, "sources": [catalog.table("logs").pin()] } } });
    catalog.state.records.insert(format!("{SCHEDULERS}run/old/spec"), spec.to_string().into());
    catalog.as_in_format(5);
    catalog
}

fn is_stale_tomorrow(catalog: &Harness) -> bool {
    let tomorrow = rebundle_model::UnixMillis::default() + Duration::from_hours(24);
    !refresh::stale(&catalog.state, &id("t"), tomorrow).unwrap().is_empty()
}

#[test]
fn a_run_of_format_5_that_reads_the_clock_goes_stale() {
    assert!(is_stale_tomorrow(&with_a_run_of_format_5("select * from logs where due_at <= now()")));
}

#[test]
fn a_stamp_of_format_5_is_stale_only_until_its_check() {
    let mut catalog = with_a_run_of_format_5("select *, now() as made_at from logs");
    assert!(is_stale_tomorrow(&catalog));
    catalog.command(Command::Amend(Amendment::OnlyStamps(id("old")))).unwrap();
    assert!(!is_stale_tomorrow(&catalog));
}
