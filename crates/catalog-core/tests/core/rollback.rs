use std::ops::Range;
use std::time::Duration;

use rebundle_catalog_core::{Result, Sighting, read};
use rebundle_model::catalog_link::{Commit, JobAnswer, Open, OpenKind, Opened};
use rebundle_model::job::{Manifest, Outcome};

use crate::harness::{Harness, RETENTION, committed, id, superseded};

impl Harness {
    fn open_rollback(&mut self, run: &str, undone: &str, bundles: Range<u64>) -> Result<Opened> {
        let open = self.submit(run, "swaps", bundles, vec![], &[]);
        self.try_open(&Open { kind: OpenKind::Rollback(id(undone)), ..open })
    }

    fn restore(&mut self, job: &str) -> JobAnswer {
        self.commit(&restoring(job))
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

#[test]
fn a_rollback_restores_old_files_spares_newer_runs_and_removes_what_was_created() {
    let mut catalog = Harness::new();
    catalog.write("good", "swaps", 0..2, 1);
    catalog.write("bad", "swaps", 0..3, 2);
    catalog.write("newer", "swaps", 1..2, 3);
    catalog.open_rollback("undo", "bad", 0..3).unwrap();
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
        catalog.open_rollback(run, undone, 0..2).unwrap();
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
fn a_bundle_that_a_rollback_left_absent_or_alone_still_fences_older_runs() {
    let mut catalog = Harness::new();
    catalog.write("good", "swaps", 1..2, 1);
    catalog.open("oldest", "swaps", 0..1);
    catalog.open("bad", "swaps", 0..2);
    let first = catalog.stage("bad.0.0", 2);
    assert_eq!(catalog.commit(&first), committed(2));
    catalog.open_rollback("undo", "bad", 0..2).unwrap();
    assert_eq!(catalog.restore("undo.0.0"), committed(0));
    assert_eq!(catalog.restore("undo.1000.0"), committed(1));
    for job in ["oldest.0.0", "bad.1000.0"] {
        let late = catalog.stage(job, 9);
        assert_eq!(catalog.commit(&late), superseded("undo"));
    }
    assert_eq!(catalog.rows("swaps"), [(1, 1)]);
}

#[test]
fn a_rollback_is_refused_once_expiry_is_recorded_though_no_file_is_deleted_yet() {
    let mut catalog = Harness::new();
    catalog.write("good", "swaps", 0..1, 1);
    catalog.write("bad", "swaps", 0..1, 2);
    catalog.wait(RETENTION);
    catalog.expire();
    let problem = catalog.open_rollback("undo", "bad", 0..1).unwrap_err();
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
    catalog.open_rollback("undo", "bad", 0..1).unwrap();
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
        assert!(catalog.open_rollback("undo", undone, 0..1).unwrap_err().message.contains(cause));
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
    catalog.open_rollback("undo", "bad", 0..4).unwrap();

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
    catalog.write("good", "swaps", 0..2, 1);
    catalog.open("older", "swaps", 1..2);
    catalog.write("bad", "swaps", 0..1, 2);
    catalog.open_rollback("undo", "bad", 0..2).unwrap();
    let late = catalog.stage("older.1000.0", 3);

    // `older` takes the bundle while the files of `good` are being looked up for `undo`.
    catalog.hold_checks = true;
    catalog.send_jobs(&[late, restoring("undo.1000.0")], &[]);
    catalog.release();
    assert_eq!(catalog.job_answers(), [committed(3), JobAnswer::Open]);
    assert_eq!(catalog.restore("undo.1000.0"), committed(3));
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
    catalog.open_rollback("undo", "bad", 0..3).unwrap();
    catalog.send_jobs(&["undo.0.0", "undo.1000.0", "undo.2000.0"].map(restoring), &[]);
    assert_eq!(catalog.job_answers(), [committed(6000), committed(6000), JobAnswer::Open]);
    assert_eq!(catalog.restore("undo.2000.0"), committed(6000));
}
