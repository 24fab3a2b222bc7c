//! The scheduler's requests about a stage may come twice, and late.

use rebundle_catalog_core::stages::{self, CheckedSwitch};
use rebundle_catalog_core::{Answer, Command, Edit, Note, read};
use rebundle_model::api::stages::{StageState, SwitchRequest};
use rebundle_model::catalog_link::Commit;
use rebundle_model::project::{Seating, Stage, StagePlacing, StagedTable, Switch};
use rebundle_model::{Problem, ProblemKind, RunSeq};
use uuid::Uuid;

use crate::harness::{DATA_BUCKET, Harness, columns, committed, id};

const STAGED: &str = "pr.dex__t";

fn reserve(catalog: &mut Harness, apply: &str, models: u64) -> RunSeq {
    let reserve = Command::ReserveApply { apply: id(apply), user: id("ada"), models, key: None };
    let Ok(Answer::Reserved(seq)) = catalog.command(reserve) else { panic!("it is refused") };
    seq
}

/// Of an apply that makes the new table `dex.t` in the stage `pr`.
fn placing(catalog: &mut Harness, apply: &str) -> StagePlacing {
    let stage = Stage {
        name: id("pr"),
        user: id("ada"),
        apply: id(apply),
        seq: reserve(catalog, apply, 1),
        models: 1,
        namespace: None,
        origin: None,
        project: Vec::new(),
        switched: None,
        published_until: None,
        tables: vec![StagedTable { table: id("dex.t"), production: None }],
    };
    StagePlacing { stage, kept: Vec::new(), unselected: Vec::new() }
}

fn place(catalog: &mut Harness, placing: &StagePlacing) -> Result<Answer, Problem> {
    catalog.command(Command::PlaceStage(placing.clone().into()))
}

/// With the commit that its one run has yet to make.
fn open(catalog: &mut Harness, apply: &str) -> (StagePlacing, Commit) {
    let placing = placing(catalog, apply);
    place(catalog, &placing).unwrap();
    let (run, seq) = (&format!("{apply}-t"), RunSeq(placing.stage.seq.0 + 1));
    let seating = Seating { run: id(run), user: id("ada"), seq, table: id(STAGED) };
    catalog.command(Command::Seat(seating)).unwrap();
    let mut open = catalog.submit(run, STAGED, 0..1, columns(), &[]);
    open.seq = Some(seq);
    catalog.try_open(&open).unwrap();
    (placing, catalog.stage(&format!("{run}.0.0"), 5))
}

fn build(catalog: &mut Harness, apply: &str) -> StagePlacing {
    let (placing, commit) = open(catalog, apply);
    assert_eq!(catalog.commit(&commit), committed(5));
    catalog.close(&format!("{apply}-t"));
    placing
}

fn switching(catalog: &mut Harness, to: StageState) -> CheckedSwitch {
    let request = SwitchRequest { stage: id("pr"), to, allow_shrink: false };
    let (seq, apply) = (reserve(catalog, "switch", 0), id("first"));
    let switch = Switch { request, user: id("ada"), seq, apply };
    let versions = stages::at_rest(&catalog.state, &switch, Default::default()).unwrap().unwrap();
    CheckedSwitch { switch, versions, attempt: 0, objection: None, data_bucket: DATA_BUCKET.into() }
}

fn switch(catalog: &mut Harness, checked: &CheckedSwitch) -> Result<Answer, Problem> {
    catalog.command(Command::Switch(checked.clone().into()))
}

fn names(catalog: &Harness) -> Vec<String> {
    read::tables(&catalog.state).unwrap().iter().map(|it| it.name.to_string()).collect()
}

#[test]
fn a_copy_of_a_placing_drops_nothing_that_its_apply_has_built() {
    let mut catalog = Harness::new();
    let first = build(&mut catalog, "first");
    catalog.restart();
    assert_eq!(place(&mut catalog, &first), Ok(Answer::Moved(Vec::new())));
    assert_eq!(names(&catalog), [STAGED]);
}

#[test]
fn no_placing_that_was_sent_before_a_drop_brings_the_stage_back() {
    let mut catalog = Harness::new();
    let (first, slow) = (build(&mut catalog, "first"), placing(&mut catalog, "slow"));
    catalog.edit(Edit::DropStage(id("pr"))).unwrap();
    place(&mut catalog, &first).unwrap();
    assert!(place(&mut catalog, &slow).unwrap_err().message.contains("was dropped"));
    assert_eq!(stages::list(&catalog.state, Default::default()).unwrap(), []);
    build(&mut catalog, "next");
}

#[test]
fn a_refused_placing_stays_refused() {
    let mut catalog = Harness::new();
    let commit = open(&mut catalog, "first").1;
    let second = placing(&mut catalog, "second");
    let refusal = place(&mut catalog, &second).unwrap_err();
    assert_eq!(catalog.commit(&commit), committed(5));
    catalog.close("first-t");
    assert_eq!(place(&mut catalog, &second), Err(refusal));
    assert_eq!(catalog.rows(STAGED), [(0, 5)]);
}

#[test]
fn an_attempt_to_switch_that_was_refused_or_outdated_never_acts() {
    for objection in [Problem::conflict("a file is gone"), Problem::outdated(&id(STAGED))] {
        let mut catalog = Harness::new();
        build(&mut catalog, "first");
        let sound = switching(&mut catalog, StageState::Published);
        let opposed = CheckedSwitch { objection: Some(objection.clone()), ..sound.clone() };
        for copy in [&opposed, &sound] {
            assert_eq!(switch(&mut catalog, copy), Err(objection.clone()));
        }
        assert_eq!(names(&catalog), [STAGED]);
        switch(&mut catalog, &CheckedSwitch { attempt: 1, ..sound }).unwrap();
        assert_eq!(names(&catalog), ["dex.t"]);
    }
}

#[test]
fn guards_without_a_worker_decide_nothing() {
    let mut catalog = Harness::new();
    build(&mut catalog, "first");
    let sound = switching(&mut catalog, StageState::Published);
    let unchecked = CheckedSwitch { objection: Some(Problem::no_worker()), ..sound.clone() };
    assert_eq!(switch(&mut catalog, &unchecked).unwrap_err().kind, ProblemKind::Overloaded);
    switch(&mut catalog, &sound).unwrap();
}

#[test]
fn a_copy_of_a_switch_succeeds_and_changes_nothing_whatever_has_come_since() {
    let mut catalog = Harness::new();
    build(&mut catalog, "first");
    let mut sent = Vec::new();
    for to in [StageState::Published, StageState::Published, StageState::Staged] {
        sent.push(switching(&mut catalog, to));
        switch(&mut catalog, sent.last().unwrap()).unwrap();
    }
    for is_applied_again in [false, true] {
        if is_applied_again {
            build(&mut catalog, "second");
        }
        for copy in &mut sent {
            copy.objection = Some(Problem::conflict("there is no table"));
            switch(&mut catalog, copy).unwrap();
            assert_eq!(names(&catalog), [STAGED]);
        }
    }
}

#[test]
fn every_switch_says_that_names_have_changed() {
    let mut catalog = Harness::new();
    build(&mut catalog, "first");
    for to in [StageState::Published, StageState::Staged] {
        let checked = switching(&mut catalog, to);
        catalog.notes.clear();
        switch(&mut catalog, &checked).unwrap();
        assert!(catalog.notes.contains(&Note::Named), "{to}");
    }
}

#[test]
fn the_upgrade_leaves_no_successor_to_a_table_that_a_stage_has_retired() {
    for is_purged in [false, true] {
        let mut catalog = Harness::new();
        build(&mut catalog, "first");
        catalog.edit(Edit::DropStage(id("pr"))).unwrap();
        let records = &mut catalog.state.records;
        let recorded = Vec::from_iter(records.extract_if(.., |it, _| it.starts_with("successor/")));
        let [(key, nobody)] = &recorded[..] else { panic!("{recorded:?}") };
        // An ordinary table that was dropped before drops were numbered.
        let (other, by_name) =
            (format!("successor/{}", Uuid::from_u128(7)), br#"{"name":["t",null]}"#);
        records.insert(other.clone(), by_name.into());
        if is_purged {
            records.retain(|it, _| !it.starts_with("table/"));
            records.insert(key.clone(), format!(r#"{{"name":["{STAGED}",null]}}"#).into());
        }
        ["retired-stages", "purged-stages"].into_iter().for_each(|it| catalog.migrate(it));
        assert_eq!(catalog.state.records.get(key), Some(nobody));
        assert_eq!(catalog.state.records[&other], by_name);
    }
}
