//! What a request costs the catalog's loop, in records read.

use std::collections::BTreeMap;
use std::ops::Range;

use rebundle_catalog_core::{Config, Edit, Event, Peer, read, thresholds};
use rebundle_model::catalog_link::{
    Call, CallAnswer, Open, OpenKind, Request, RequestBody, RequestId,
};
use rebundle_model::{BundleId, Epoch, ProblemKind};

use crate::harness::{Harness, RETENTION, columns, id};

const SMALL_TABLE: u64 = 500;
/// It ends at the same place in a page.
const LARGE_TABLE: u64 = SMALL_TABLE + 34 * thresholds::USUAL_PAGE_SIZE;
const FEW: Range<u64> = 100..120;

impl Harness {
    pub fn records_read_by(&mut self, action: impl FnOnce(&mut Self)) -> usize {
        let before = self.state.records_read.get();
        action(self);
        self.state.records_read.get() - before
    }

    fn fill(&mut self, run: &str, table: &str, bundles: Range<u64>) {
        self.open(run, table, bundles.clone());
        self.commit_each(run, &Vec::from_iter(bundles), Some(5));
        self.close(run);
    }

    fn rollback_of(&mut self, undone: &str) -> Open {
        let open = self.submit(&format!("undo-{undone}"), "swaps", 0..0, vec![], &[]);
        Open { kind: OpenKind::Rollback(id(undone)), ..open }
    }

    #[track_caller]
    fn assert_being_checked(&mut self, undo: &Open) {
        self.hold_long_reads = true;
        assert_eq!(self.try_open(undo).unwrap_err().kind, ProblemKind::Unavailable);
    }

    /// Runs the one check that the catalog has asked for.
    fn check_undo(&mut self) -> Event {
        let [check] = std::mem::take(&mut self.long_reads).try_into().unwrap();
        Event::LongReadEnded(check.run(Ok(&self.state.records)))
    }
}

fn costs_on_a_table_of(bundles: u64) -> BTreeMap<&'static str, usize> {
    let config = Config { retention: RETENTION, records_per_turn: Some(100), ..Config::default() };
    let (mut catalog, mut costs) = (Harness::with(config), BTreeMap::new());
    catalog.fill("first", "swaps", 0..bundles);
    catalog.fill("other", "staging", 0..bundles);
    let mut cost = |name, action: &dyn Fn(&mut Harness)| {
        costs.insert(name, catalog.records_read_by(action));
    };
    cost("the files of one bundle", &|catalog| {
        let table = read::table(&catalog.state, &id("swaps")).unwrap();
        let files =
            read::files_in(&catalog.state, (table.id, table.version), BundleId(7).blocks(), "");
        assert_eq!(files.unwrap().len(), 1);
    });
    let open = |catalog: &mut Harness, run, target, bundles, sources: &[&str]| {
        let open = catalog.submit(run, target, bundles, columns(), sources);
        catalog.try_open(&Open { guarded: true, ..open }).unwrap();
    };
    let few = Vec::from_iter(FEW);
    cost("open a reader", &|it| open(it, "reader", "copy", 0..bundles, &["swaps"]));
    cost("open an update", &|it| open(it, "update", "swaps", 0..bundles, &["swaps"]));
    cost("open a rerun", &|it| open(it, "rerun", "swaps", 0..bundles, &[]));
    cost("first digests", &|it| {
        drop(it.call(Call::Digests { run: id("rerun"), from: BundleId(0) }).unwrap())
    });
    cost("release", &|it| {
        let counted = it.call(Call::Release { run: id("rerun"), made: vec![(BundleId(7), 9)] });
        let Ok(CallAnswer::Counted(count)) = counted else { panic!("{counted:?}") };
        assert_eq!((count.before, count.after), (it.table("swaps").totals.rows, 9));
    });
    cost("refuse a drop", &|it| drop(it.edit(Edit::Drop(id("swaps"))).unwrap_err()));
    cost("close", &|it| ["reader", "update", "rerun"].iter().for_each(|run| it.close(run)));
    cost("a small run", &|it| it.fill("patch", "swaps", FEW));
    cost("its rollback", &|it| {
        it.open_rollback("undo", "patch").unwrap();
        it.commit_each("undo", &few, None);
    });
    cost("show the table", &|it| drop(read::detail(&it.state, &id("swaps")).unwrap()));
    cost("publish", &|it| {
        let (table, name) = (id("staging"), id("swaps"));
        it.edit(Edit::Publish { table, name, allow_shrink: false }).unwrap();
    });
    costs
}

#[test]
fn a_request_reads_as_many_records_on_a_large_table_as_on_a_small_one() {
    assert_eq!(costs_on_a_table_of(LARGE_TABLE), costs_on_a_table_of(SMALL_TABLE));
}

#[test]
fn copies_of_a_request_join_it_while_it_is_unanswered() {
    let mut catalog = Harness::new();
    let open = catalog.submit("run", "swaps", FEW, columns(), &[]);
    let body = RequestBody::Control(vec![Call::Open(Box::new(open))]);
    let id = RequestId { epoch: Epoch(1), serial: 77 };
    let request = Event::Request(Peer(0), Request { id, body });
    catalog.hold_writes = true;
    catalog.step(request.clone());
    assert_eq!(catalog.records_read_by(|it| (0..5).for_each(|_| it.step(request.clone()))), 0);
    catalog.release();
    assert_eq!(catalog.replies.len(), 1);
    // That reply may be lost.
    catalog.step(request);
    assert_eq!(catalog.replies[1], catalog.replies[0]);
}

#[test]
fn a_large_undo_is_checked_once_beside_the_loop() {
    let costs = [2100, 4000].map(|bundles| {
        let mut catalog = Harness::new();
        catalog.fill("good", "swaps", 0..bundles);
        catalog.open("bad", "swaps", 0..bundles);
        catalog.commit_each("bad", &Vec::from_iter(1..bundles), Some(1));
        let undo = catalog.rollback_of("bad");
        catalog.assert_being_checked(&undo);
        let reach = catalog.check_undo();
        catalog.step(reach);
        let waiting =
            catalog.records_read_by(|it| (0..3).for_each(|_| it.assert_being_checked(&undo)));
        let checked = catalog.check_undo();
        let opening = catalog.records_read_by(|it| {
            it.step(checked);
            let undoing = it.try_open(&undo).unwrap().undoing.unwrap();
            assert_eq!(undoing.bundles, (1..bundles).map(BundleId).collect());
        });
        (waiting, opening)
    });
    assert_eq!(costs[0], costs[1]);
}

#[test]
fn a_check_of_an_undo_that_a_later_run_has_outdated_is_made_again() {
    let mut catalog = Harness::new();
    catalog.fill("bad", "swaps", 0..2100);
    let undo = catalog.rollback_of("bad");
    catalog.assert_being_checked(&undo);
    let outdated = catalog.check_undo();
    let update = catalog.submit("update", "swaps", FEW, columns(), &["swaps"]);
    catalog.try_open(&update).unwrap();
    catalog.commit_each("update", &Vec::from_iter(FEW), Some(5));
    catalog.step(outdated);
    catalog.assert_being_checked(&undo);
    let checked = catalog.check_undo();
    catalog.step(checked);
    let refusal = catalog.try_open(&undo).unwrap_err();
    assert!(refusal.message.contains("run `update` made its rows here"), "{refusal}");
}

#[test]
fn an_update_waits_for_no_reading_of_one_that_is_still_committing_other_blocks() {
    let mut catalog = Harness::new();
    catalog.fill("first", "swaps", 0..2200);
    catalog.hold_long_reads = true;
    for (run, bundles) in [("most", 0..2100), ("rest", 2100..2200)] {
        let open = catalog.submit(run, "swaps", bundles.clone(), columns(), &["swaps"]);
        catalog.try_open(&Open { digest: "one function".into(), ..open }).unwrap();
        catalog.commit_each(run, &[bundles.start], Some(5));
    }
}
