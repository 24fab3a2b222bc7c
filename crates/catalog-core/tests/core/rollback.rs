use std::time::Duration;

use rebundle_catalog_core::{Result, Sighting, fates, read};
use rebundle_model::catalog_link::{Commit, JobAnswer, Open, OpenKind, Opened};
use rebundle_model::job::{Manifest, Outcome};

use crate::harness::{Harness, RETENTION, committed, id, superseded};

impl Harness {
    pub fn open_rollback(&mut self, run: &str, undone: &str) -> Result<Opened> {
        let open = self.submit(run, "swaps", 0..0, vec![], &[]);
        self.try_open(&Open { kind: OpenKind::Rollback(id(undone)), ..open })
    }

    pub fn restore(&mut self, job: &str) -> JobAnswer {
        self.commit(&restoring(job))
    }

    /// Carries a rollback or a restore of `swaps` through, and returns each bundle's answer.
    pub fn undo(&mut self, run: &str, kind: OpenKind) -> Result<Vec<JobAnswer>> {
        let open = self.submit(run, "swaps", 0..0, vec![], &[]);
        let bundles = self.try_open(&Open { kind, ..open })?.undoing.unwrap().bundles;
        let answers =
            bundles.iter().map(|it| self.restore(&format!("{run}.{}.0", it.first_block())));
        let answers = answers.collect();
        self.close(run);
        Ok(answers)
    }

    pub fn roll_back(&mut self, undone: &str) -> Vec<JobAnswer> {
        self.undo(&format!("undo-{undone}"), OpenKind::Rollback(id(undone))).unwrap()
    }

    fn file_of(&self, job: &str) -> String {
        read::job(&self.state, &id(job)).unwrap().files.remove(0).key
    }
}

fn restoring(job: &str) -> Commit {
    Commit { job: id(job), manifest: Manifest::Restore }
}

fn failed(reason: String) -> JobAnswer {
    JobAnswer::Recorded(Outcome::Failed { reason })
}

#[track_caller]
pub fn assert_conflict(answer: &JobAnswer, cause: &str) {
    let JobAnswer::Recorded(Outcome::Conflicted { reason }) = answer else { panic!("{answer:?}") };
    assert!(reason.contains(cause), "{reason}");
}

#[test]
fn a_rollback_restores_old_files_spares_newer_runs_and_removes_what_was_created() {
    let mut catalog = Harness::new();
    catalog.write("good", "swaps", 0..2, 1);
    catalog.write("bad", "swaps", 0..3, 2);
    catalog.write("newer", "swaps", 1..2, 3);
    catalog.open_rollback("undo", "bad").unwrap();
    assert_eq!(catalog.restore("undo.0.0"), committed(1));
    assert_eq!(catalog.restore("undo.1000.0"), superseded("newer"));
    assert_eq!(catalog.restore("undo.2000.0"), committed(0));
    assert_eq!(catalog.restore("undo.0.0"), committed(1));

    assert_eq!(catalog.rows("swaps"), [(0, 1), (1, 3)]);
    assert_eq!(read::detail(&catalog.state, &id("swaps")).unwrap().covered.len(), 2);
    let files = |job| read::job(&catalog.state, &id(job)).unwrap().files;
    assert_eq!(files("undo.0.0"), files("good.0.0"));
}

#[test]
fn rolling_back_a_rollback_brings_the_run_back() {
    let mut catalog = Harness::new();
    catalog.write("first", "swaps", 0..1, 1);
    catalog.write("second", "swaps", 0..2, 2);
    for (run, undone, rows) in [("undo", "second", [1, 0]), ("redo", "undo", [2, 2])] {
        catalog.open_rollback(run, undone).unwrap();
        assert_eq!(catalog.restore(&format!("{run}.0.0")), committed(rows[0]));
        assert_eq!(catalog.restore(&format!("{run}.1000.0")), committed(rows[1]));
        catalog.close(run);
    }
    catalog.wait(RETENTION);
    catalog.collect();
    assert_eq!(catalog.rows("swaps"), [(0, 2), (1, 2)]);
    assert_eq!(catalog.bucket.len(), 2);
}

#[test]
fn a_bundle_that_a_rollback_left_absent_still_fences_older_runs_and_tells_them() {
    let mut catalog = Harness::new();
    catalog.open("oldest", "swaps", 0..2);
    catalog.write("good", "swaps", 1..2, 1);
    catalog.write("bad", "swaps", 0..2, 2);
    assert_eq!(catalog.roll_back("bad"), [committed(0), committed(1)]);
    let [lost, replaced] = ["oldest.0.0", "oldest.1000.0"].map(|job| catalog.stage(job, 9));
    assert_conflict(&catalog.commit(&lost), "`undo-bad` has put back rows here that lack");
    assert_eq!(catalog.commit(&replaced), superseded("undo-bad"));
    assert_eq!(catalog.rows("swaps"), [(1, 1)]);
    let successor = catalog.stage("oldest.0.1", 9);
    assert!(matches!(catalog.commit(&successor), JobAnswer::Rejected(_)));
}

#[test]
fn three_bad_runs_over_different_blocks_are_rolled_back_in_every_order() {
    let bad = [("a", 0..3, 2), ("b", 1..4, 3), ("c", 2..5, 4)];
    for order in itertools::Itertools::permutations(0..3, 3) {
        let mut catalog = Harness::new();
        catalog.write("good", "swaps", 0..4, 1);
        let mut standing = vec![("good", 0..4, 1)];
        for (run, bundles, rows) in bad.clone() {
            catalog.write(run, "swaps", bundles.clone(), rows);
            standing.push((run, bundles, rows));
        }
        for (undone, ..) in order.iter().map(|place| &bad[*place]) {
            catalog.roll_back(undone);
            standing.retain(|(run, ..)| run != undone);
            let newest = |bundle| {
                standing.iter().rfind(|it| it.1.contains(&bundle)).map(|it| (bundle, it.2))
            };
            assert_eq!(
                catalog.rows("swaps"),
                (0..5).filter_map(newest).collect::<Vec<_>>(),
                "{order:?}"
            );
        }
        let written = read::detail(&catalog.state, &id("swaps")).unwrap().written;
        assert!(written.iter().all(|it| it.digest == "digest of good" && it.restored_by.is_some()));
        assert_eq!(read::replaced(&catalog.state, &id("good")).unwrap(), []);
    }
}

#[test]
fn rows_that_a_superseded_run_never_made_are_not_passed_over() {
    let mut catalog = Harness::new();
    catalog.write("good", "swaps", 0..2, 1);
    catalog.open("slow", "swaps", 0..2);
    let [early, late] = ["slow.0.0", "slow.1000.0"].map(|job| catalog.stage(job, 2));
    assert_eq!(catalog.commit(&early), committed(2));
    catalog.write("bad", "swaps", 0..2, 3);
    assert_eq!(catalog.commit(&late), superseded("bad"));

    let problem = catalog.open_rollback("undo", "bad").unwrap_err();
    assert!(problem.hint.unwrap().contains("`rebundle redo slow --blocks 1000:2000`"));
    assert_eq!(catalog.rows("swaps"), [(0, 3), (1, 3)]);
    catalog.roll_back("slow");
    catalog.roll_back("bad");
    assert_eq!(catalog.rows("swaps"), [(0, 1), (1, 1)]);
}

#[test]
fn rows_that_have_expired_beneath_two_rollbacks_are_not_taken_for_none() {
    let mut catalog = Harness::new();
    catalog.write("good", "swaps", 0..1, 1);
    catalog.write("a", "swaps", 0..1, 2);
    catalog.wait(RETENTION / 2);
    catalog.write("b", "swaps", 0..1, 3);
    assert_eq!(catalog.roll_back("a"), [superseded("b")]);
    catalog.wait(RETENTION / 2);
    catalog.collect();
    let problem = catalog.open_rollback("undo", "b").unwrap_err();
    assert!(problem.message.ends_with("`good` are due here, but they have expired"), "{problem}");
    assert_eq!(catalog.rows("swaps"), [(0, 3)]);
}

#[test]
fn a_restore_goes_back_over_runs_and_rollbacks_and_can_be_rolled_back() {
    let mut catalog = Harness::new();
    catalog.write("first", "swaps", 0..3, 1);
    catalog.write("mistake", "swaps", 0..1, 2);
    catalog.roll_back("mistake");
    catalog.write("kept", "swaps", 1..2, 3);
    catalog.roll_back("first");
    catalog.undo("again", OpenKind::Rollback(id("undo-mistake"))).unwrap();
    catalog.write("later", "swaps", 1..4, 4);
    let latest = catalog.rows("swaps");
    assert_eq!(latest, [(0, 2), (1, 4), (2, 4), (3, 4)]);

    catalog.undo("back", OpenKind::Restore(id("kept"))).unwrap();
    assert_eq!(catalog.rows("swaps"), [(0, 1), (1, 3), (2, 1)]);
    let is_undone = |catalog: &Harness, run| {
        fates::fates(&catalog.state, &[id(run)]).unwrap()[&id(run)].undone.is_some()
    };
    let runs = ["first", "mistake", "later", "undo-first", "back"];
    assert_eq!(runs.map(|run| is_undone(&catalog, run)), [false, true, true, true, false]);
    catalog.roll_back("back");
    assert_eq!(catalog.rows("swaps"), latest);
    assert_eq!(runs.map(|run| is_undone(&catalog, run)), [true, false, false, false, true]);
}

#[test]
fn a_restore_is_refused_whole_if_it_could_not_be_finished_or_has_nothing_to_do() {
    let mut catalog = Harness::new();
    catalog.write("elsewhere", "other", 0..1, 1);
    catalog.write("good", "swaps", 0..1, 1);
    catalog.write("bad", "swaps", 0..1, 2);
    catalog.wait(RETENTION);
    catalog.expire();
    for (to, cause) in
        [("good", "have expired"), ("bad", "no later run"), ("elsewhere", "another table")]
    {
        let problem = catalog.undo("back", OpenKind::Restore(id(to))).unwrap_err();
        assert!(problem.message.contains(cause), "{problem}");
    }
}

#[test]
fn a_rollback_is_refused_once_expiry_is_recorded_though_no_file_is_deleted_yet() {
    let mut catalog = Harness::new();
    catalog.write("good", "swaps", 0..1, 1);
    catalog.write("bad", "swaps", 0..1, 2);
    catalog.wait(RETENTION);
    catalog.expire();
    let problem = catalog.open_rollback("undo", "bad").unwrap_err();
    assert_eq!(
        problem.message,
        "run `bad` cannot be rolled back: the versions that it replaced have expired"
    );
}

#[test]
fn an_open_rollback_keeps_what_it_will_restore_and_restored_files_outlive_their_version() {
    let mut catalog = Harness::new();
    catalog.write("good", "swaps", 0..1, 1);
    catalog.write("bad", "swaps", 0..1, 2);
    catalog.wait(RETENTION);
    catalog.open_rollback("undo", "bad").unwrap();
    catalog.collect();
    assert_eq!(catalog.restore("undo.0.0"), committed(1));
    catalog.close("undo");
    catalog.wait(RETENTION);
    catalog.collect();
    assert_eq!(catalog.rows("swaps"), [(0, 1)]);
    assert_eq!(catalog.bucket.len(), 1);
}

#[test]
fn a_run_that_committed_nothing_or_never_was_has_no_rollback() {
    let mut catalog = Harness::new();
    catalog.open("idle", "swaps", 0..1);
    for (undone, cause) in [("idle", "committed nothing"), ("never", "no run `never`")] {
        assert!(catalog.open_rollback("undo", undone).unwrap_err().message.contains(cause));
    }
    assert!(matches!(catalog.restore("idle.0.0"), JobAnswer::Rejected(_)));
}

#[test]
fn a_bundle_keeps_its_rows_unless_the_files_to_put_back_are_sound() {
    let mut catalog = Harness::new();
    catalog.write("good", "swaps", 0..4, 1);
    catalog.write("bad", "swaps", 0..4, 2);
    let [lost, changed, unseen] =
        [0, 1000, 2000].map(|it| catalog.file_of(&format!("good.{it}.0")));
    let found = catalog.bucket.remove(&lost).unwrap();
    catalog.bucket.insert(changed.clone(), Sighting::Found { bytes: 10, etag: "other".into() });
    catalog.bucket.insert(unseen, Sighting::StoreError);
    catalog.open_rollback("undo", "bad").unwrap();

    let reason = format!("file {changed} has changed since it was uploaded");
    assert_eq!(catalog.restore("undo.1000.0"), failed(reason));
    assert_eq!(catalog.restore("undo.3000.0"), committed(1));
    for _ in 0..2 {
        assert_eq!(catalog.restore("undo.0.0"), JobAnswer::Doubted);
        catalog.wait(Duration::from_secs(3));
    }
    assert_eq!(catalog.restore("undo.0.0"), failed(format!("file {lost} is missing")));
    assert_eq!(catalog.restore("undo.2000.0"), JobAnswer::Open);
    assert_eq!(catalog.rows("swaps"), [(0, 2), (1, 2), (2, 2), (3, 1)]);

    catalog.bucket.insert(lost, found);
    assert_eq!(catalog.restore("undo.0.1"), committed(1));
}

#[test]
fn a_rollback_swaps_in_only_the_files_that_were_checked() {
    let mut catalog = Harness::new();
    catalog.write("good", "swaps", 0..1, 1);
    catalog.write("older", "swaps", 0..1, 3);
    catalog.write("bad", "swaps", 0..1, 2);
    catalog.open_rollback("undo", "bad").unwrap();

    // `older` is rolled back while its files are being looked up for `undo`.
    catalog.hold_checks = true;
    catalog.send_jobs(&[restoring("undo.0.0")], &[]);
    assert_eq!(catalog.roll_back("older"), [superseded("bad")]);
    catalog.release();
    assert_eq!(catalog.job_answers(), [JobAnswer::Open]);
    assert_eq!(catalog.restore("undo.0.0"), committed(1));
}

#[test]
fn one_request_has_a_bounded_number_of_files_checked_though_it_lists_none() {
    let mut catalog = Harness::new();
    catalog.open("good", "swaps", 0..3);
    for job in ["good.0.0", "good.1000.0", "good.2000.0"] {
        let files = (0..6000).map(|attempt| catalog.upload(job, attempt, 1)).collect();
        let commit = Commit { job: id(job), manifest: Manifest::Files(files) };
        assert_eq!(catalog.commit(&commit), committed(6000));
    }
    catalog.write("bad", "swaps", 0..3, 2);
    catalog.open_rollback("undo", "bad").unwrap();
    catalog.send_jobs(&["undo.0.0", "undo.1000.0", "undo.2000.0"].map(restoring), &[]);
    assert_eq!(catalog.job_answers(), [committed(6000), committed(6000), JobAnswer::Open]);
    assert_eq!(catalog.restore("undo.2000.0"), committed(6000));
}

#[test]
fn a_run_is_superseded_by_one_that_is_being_rolled_back_whatever_shares_its_request() {
    let mut catalog = Harness::new();
    catalog.open("older", "swaps", 0..1);
    catalog.write("bad", "swaps", 0..1, 2);
    catalog.open_rollback("undo", "bad").unwrap();
    let late = catalog.stage("older.0.0", 3);
    catalog.send_jobs(&[late, restoring("undo.0.0")], &[]);
    let answers = catalog.job_answers();
    assert_eq!(answers[0], superseded("bad"));
    assert_conflict(&answers[1], "the rows of run `older` are due here");
}
