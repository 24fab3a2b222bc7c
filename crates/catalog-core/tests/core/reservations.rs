use std::ops::Range;

use rebundle_catalog_core::{Answer, Command, Result};
use rebundle_model::catalog_link::{JobAnswer, Open, OpenKind};
use rebundle_model::{ProblemKind, RunSeq};

use crate::harness::{Harness, columns, committed, id, superseded};

impl Harness {
    /// A submit that has reserved its number, and is on its way.
    fn reserve(&mut self, run: &str, bundles: Range<u64>, on_arrival: bool) -> Open {
        let reserve = Command::Reserve { run: id(run), user: id("ada"), on_arrival, key: None };
        let Ok(Answer::Reserved(seq)) = self.command(reserve) else { panic!("not reserved") };
        Open { seq: Some(seq), ..self.submit(run, "t", bundles, columns(), &[]) }
    }

    fn withdraw(&mut self, run: &str, owner: Option<&str>) -> Result<bool> {
        match self.command(Command::Withdraw { run: id(run), owner: owner.map(id), up_to: None })? {
            Answer::Withdrawal(withdrawal) => Ok(withdrawal.withdrawn),
            other => panic!("expected a withdrawal, got {other:?}"),
        }
    }

    fn put(&mut self, job: &str, rows: u64) -> JobAnswer {
        let commit = self.stage(job, rows);
        self.commit(&commit)
    }

    /// An undo in `swaps` whose submit names no number.
    fn unordered(&mut self, kind: OpenKind) -> Open {
        Open { kind, target: id("swaps"), ..self.reserve("late", 0..0, true) }
    }

    fn refusal(&mut self, open: &Open) -> ProblemKind {
        self.try_open(open).unwrap_err().kind
    }
}

#[test]
fn a_run_that_opens_late_is_the_older_one_and_writes_only_what_the_newer_did_not() {
    let mut catalog = Harness::new();
    let bug = catalog.reserve("bug", 0..2, false);
    let fix = catalog.reserve("fix", 0..1, false);
    let newer = catalog.try_open(&fix).unwrap();
    assert_eq!(catalog.put("fix.0.0", 5), committed(5));
    catalog.restart();

    let older = catalog.try_open(&bug).unwrap();
    assert_eq!((older.seq, newer.seq, older.rows_before), (RunSeq(1), RunSeq(2), Some(0)));
    assert_eq!(catalog.put("bug.0.0", 7), superseded("fix"));
    assert_eq!(catalog.put("bug.1000.0", 7), committed(7));
    let next = catalog.reserve("next", 0..3, false);
    assert_eq!(catalog.try_open(&next).unwrap().rows_before, Some(12));
}

#[test]
fn a_number_serves_only_the_run_and_user_that_reserved_it() {
    let mut catalog = Harness::new();
    let own = catalog.reserve("own", 0..1, false);
    let mut like_it = |run| Open { seq: own.seq, ..catalog.submit(run, "t", 0..1, columns(), &[]) };
    let others = [
        like_it("other"),
        Open { user: id("bo"), ..like_it("own") },
        Open { seq: Some(RunSeq(u64::MAX)), ..like_it("own") },
    ];
    for open in others {
        assert_eq!(catalog.refusal(&open), ProblemKind::Invalid);
    }
    catalog.try_open(&own).unwrap();
    assert_eq!(catalog.reserve("own", 0..1, false).seq, own.seq);
}

#[test]
fn a_withdrawal_voids_every_submit_so_far_and_leaves_the_id_free() {
    let mut catalog = Harness::new();
    assert_eq!(catalog.withdraw("r", None).unwrap_err().kind, ProblemKind::NotFound);
    let tries = [catalog.reserve("r", 0..1, false), catalog.reserve("r", 0..1, true)];
    assert_eq!(catalog.withdraw("r", Some("bo")).unwrap_err().kind, ProblemKind::Forbidden);
    assert_eq!(catalog.withdraw("r", Some("ada")), Ok(true));
    assert_eq!(catalog.withdraw("r", None), Ok(true));
    let anew = catalog.reserve("r", 0..1, false);
    for open in tries {
        assert_eq!(catalog.refusal(&open), ProblemKind::Conflict);
    }
    catalog.try_open(&anew).unwrap();
    assert_eq!(catalog.withdraw("r", None), Ok(false));
}

#[test]
fn a_submit_that_reserved_nothing_stays_off_other_runs_bundles() {
    let mut catalog = Harness::new();
    catalog.open("closed", "t", 0..2);
    let _ = catalog.put("closed.0.0", 5);
    catalog.close("closed");
    catalog.open("working", "t", 2..3);
    for bundles in [0..1, 1..3] {
        let open = catalog.reserve("r", bundles, true);
        assert_eq!(catalog.refusal(&open), ProblemKind::Invalid);
    }

    let being_checked =
        [catalog.reserve("over", 1..4, false), catalog.reserve("beside", 3..4, false)];
    let open = catalog.reserve("r", 1..2, true);
    catalog.try_open(&open).unwrap();
    assert_eq!(catalog.refusal(&being_checked[0]), ProblemKind::Conflict);
    catalog.try_open(&being_checked[1]).unwrap();
}

#[test]
fn a_rollback_is_never_older_than_the_run_that_it_undoes() {
    let mut catalog = Harness::new();
    let early = catalog.reserve("undo", 0..1, false);
    catalog.open("r", "t", 0..1);
    let _ = catalog.put("r.0.0", 5);
    let undo = |open| Open { kind: OpenKind::Rollback(id("r")), ..open };
    assert_eq!(catalog.refusal(&undo(early)), ProblemKind::Conflict);
    let unordered = catalog.reserve("undo", 0..1, true);
    catalog.try_open(&undo(unordered)).unwrap();
}

#[test]
fn an_undo_without_a_number_undoes_no_command_that_may_have_come_after_it() {
    let commands: [fn(&mut Harness); 3] = [
        |catalog| drop(catalog.command(resume("fix", 1)).unwrap()),
        |catalog| drop([catalog.roll_back("fix"), catalog.roll_back("undo-fix")]),
        |catalog| {
            catalog.write("trial", "swaps", 0..1, 3);
            catalog.undo("back", OpenKind::Restore(id("fix"))).unwrap();
        },
    ];
    for command in commands {
        let mut catalog = Harness::new();
        catalog.write("base", "swaps", 0..1, 1);
        catalog.write("fix", "swaps", 0..1, 2);
        command(&mut catalog);
        for kind in [OpenKind::Rollback(id("fix")), OpenKind::Restore(id("base"))] {
            let late = catalog.unordered(kind);
            assert_eq!(catalog.refusal(&late), ProblemKind::Invalid);
        }
        let undo = Open { target: id("swaps"), ..catalog.reserve("undo", 0..0, false) };
        catalog.try_open(&Open { kind: OpenKind::Rollback(id("fix")), ..undo }).unwrap();
    }
}

#[test]
fn rollbacks_of_different_runs_need_no_number() {
    let mut catalog = Harness::new();
    for run in ["base", "first", "second"] {
        catalog.write(run, "swaps", 0..1, 1);
    }
    catalog.command(resume("second", 1)).unwrap();
    catalog.roll_back("second");
    let next = catalog.unordered(OpenKind::Rollback(id("first")));
    catalog.try_open(&next).unwrap();
}

#[test]
fn a_run_without_a_number_does_not_fill_blocks_that_a_rollback_has_emptied() {
    let mut catalog = Harness::new();
    catalog.write("repeat", "swaps", 0..1, 1);
    catalog.roll_back("repeat");
    let late = Open { target: id("swaps"), ..catalog.reserve("first-try", 0..1, true) };
    assert_eq!(catalog.refusal(&late), ProblemKind::Invalid);
}

#[test]
fn unused_reservations_lapse_and_only_their_own_user_can_crowd_them_out() {
    let mut catalog = Harness::new();
    let flood = |catalog: &mut Harness, user, runs: Range<u64>, ids: u64| {
        for run in runs.map(|n| id(&format!("r{}", n % ids))) {
            catalog
                .command(Command::Reserve { run, user: id(user), on_arrival: false, key: None })
                .unwrap();
        }
        catalog.state.records.len()
    };
    let (kept, lapsed) = (catalog.reserve("r0", 0..1, false), catalog.reserve("old", 0..1, false));
    flood(&mut catalog, "bo", 0..100, 1);
    let records = flood(&mut catalog, "bo", 1..10_001, u64::MAX);
    assert_eq!(flood(&mut catalog, "bo", 10_001..15_000, u64::MAX), records);
    catalog.try_open(&kept).unwrap();

    flood(&mut catalog, "ada", 20_000..29_999, u64::MAX);
    assert_eq!(catalog.withdraw("old", Some("bo")).unwrap_err().kind, ProblemKind::Forbidden);
    flood(&mut catalog, "ada", 30_000..30_001, u64::MAX);
    assert_eq!(catalog.refusal(&lapsed), ProblemKind::Invalid);
}

#[test]
fn the_upgrade_lists_the_runs_that_are_open_as_this_release_does() {
    let mut catalog = Harness::new();
    for run in ["closed", "open"] {
        let open = catalog.reserve(run, 0..1, false);
        catalog.try_open(&open).unwrap();
    }
    catalog.close("closed");
    let listed = |catalog: &Harness| {
        let records = catalog.state.records.clone().into_iter();
        Vec::from_iter(records.filter(|(key, _)| key.starts_with("open/")))
    };
    let before = listed(&catalog);
    catalog.make_anew("open-runs", "open/");
    assert_eq!(before.len(), 1);
    assert_eq!(listed(&catalog), before);
}

fn resume(run: &str, serial: u64) -> Command {
    let epoch = rebundle_model::Epoch(1);
    Command::Resume(id(run), rebundle_model::catalog_link::RequestId { epoch, serial })
}

#[test]
fn only_a_new_resume_stops_an_undo_that_is_on_its_way() {
    for (serial, is_new) in [(4, false), (5, false), (6, true)] {
        let mut catalog = Harness::new();
        catalog.write("fix", "swaps", 0..1, 1);
        catalog.command(resume("fix", 5)).unwrap();
        let undo = Open { target: id("swaps"), ..catalog.reserve("undo", 0..0, false) };
        catalog.command(resume("fix", serial)).unwrap();
        let opened = catalog.try_open(&Open { kind: OpenKind::Rollback(id("fix")), ..undo });
        assert_eq!(opened.is_err(), is_new, "{serial}");
    }
}
