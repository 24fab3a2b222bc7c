use std::time::Duration;

use rebundle_catalog_core::{Sighting, read};
use rebundle_model::api::tables::JobState;
use rebundle_model::catalog_link::{Commit, JobAnswer, MAX_CALLS_PER_REQUEST};
use rebundle_model::job::{DataFile, MAX_GENERATIONS, Manifest, Outcome};
use rebundle_model::{BlockRange, ProblemKind};

use crate::harness::{Harness, committed, id, superseded};

fn with_run() -> Harness {
    let mut catalog = Harness::new();
    catalog.open("fix", "swaps", 0..3);
    catalog
}

fn has_failed(answer: &JobAnswer, because: &str) -> bool {
    matches!(answer, JobAnswer::Recorded(Outcome::Failed { reason }) if reason.contains(because))
}

fn is_rejected(answer: &JobAnswer) -> bool {
    matches!(answer, JobAnswer::Rejected(_))
}

fn of_files(job: &str, files: Vec<DataFile>) -> Commit {
    Commit { job: id(job), manifest: Manifest::Files(files) }
}

#[test]
fn an_ask_that_overtakes_its_commit_is_open_and_settles_nothing() {
    let mut catalog = with_run();
    let commit = catalog.stage("fix.0.0", 5);
    assert_eq!(catalog.ask("fix.0.0"), JobAnswer::Open);
    assert_eq!(catalog.commit(&commit), committed(5));
    assert_eq!(catalog.ask("fix.0.0"), committed(5));
}

#[test]
fn copies_of_a_commit_that_race_make_one_swap_and_all_say_committed() {
    let mut catalog = with_run();
    let commit = catalog.stage("fix.0.0", 5);
    // Both requests pass the first look, and the second is decided before the first is durable.
    catalog.hold_checks = true;
    catalog.send_jobs(&[commit.clone(), commit.clone()], &[]);
    catalog.send_jobs(&[commit], &[]);
    catalog.release();
    assert_eq!(catalog.job_answers(), vec![committed(5); 3]);
    assert_eq!(catalog.table("swaps").version.0, 1);
}

#[test]
fn nothing_is_answered_from_an_outcome_that_is_not_durable_yet() {
    let mut catalog = with_run();
    let commit = catalog.stage("fix.0.0", 5);
    catalog.hold_writes = true;
    catalog.send_jobs(std::slice::from_ref(&commit), &[]);
    catalog.send_jobs(&[commit], &[]);
    catalog.send_jobs(&[], &["fix.0.0"]);
    assert_eq!(catalog.job_answers(), []);
    catalog.restart();
    assert_eq!(catalog.ask("fix.0.0"), JobAnswer::Open);
    assert_eq!(catalog.rows("swaps"), []);
}

#[test]
fn a_process_that_cannot_write_gives_no_answer_from_what_it_reads() {
    let mut catalog = with_run();
    catalog.hold_writes = true;
    catalog.send_jobs(&[], &["opened-by-its-successor.0.0"]);
    assert_eq!(catalog.job_answers(), []);
}

#[test]
fn a_resend_is_still_committed_after_a_newer_run_took_the_bundle() {
    let mut catalog = with_run();
    let commit = catalog.stage("fix.0.0", 5);
    assert_eq!(catalog.commit(&commit), committed(5));
    catalog.write("newer", "swaps", 0..1, 7);
    assert_eq!(catalog.commit(&commit), committed(5));
    assert_eq!(catalog.rows("swaps"), [(0, 7)]);
}

#[test]
fn an_older_run_that_finishes_last_is_superseded_even_by_an_empty_bundle() {
    let mut catalog = with_run();
    let old = catalog.stage("fix.0.0", 5);
    catalog.open("newer", "swaps", 0..1);
    // The older commit has passed the first look when the newer one lands.
    catalog.hold_checks = true;
    catalog.send_jobs(&[old], &[]);
    assert_eq!(catalog.commit(&of_files("newer.0.0", vec![])), committed(0));
    catalog.release();
    assert_eq!(catalog.job_answers(), [superseded("newer")]);
    assert_eq!(catalog.rows("swaps"), [(0, 0)]);
}

#[test]
fn no_rows_empties_the_bundle_and_leaves_its_neighbours() {
    let mut catalog = Harness::new();
    catalog.write("old", "swaps", 0..3, 4);
    catalog.open("fix", "swaps", 1..2);
    assert_eq!(catalog.commit(&of_files("fix.1000.0", vec![])), committed(0));
    assert_eq!(catalog.rows("swaps"), [(0, 4), (1, 0), (2, 4)]);
}

#[test]
fn another_manifest_under_a_known_id_is_rejected() {
    let mut catalog = with_run();
    let first = catalog.stage("fix.0.0", 5);
    let second = of_files("fix.0.0", vec![catalog.upload("fix.0.0", 2, 6)]);
    assert_eq!(catalog.commit(&first), committed(5));
    assert!(is_rejected(&catalog.commit(&second)));
    assert_eq!(catalog.rows("swaps"), [(0, 5)]);
}

#[test]
fn only_a_recorded_failure_permits_a_successor() {
    let mut catalog = with_run();
    let successor = catalog.stage("fix.0.1", 6);
    assert!(is_rejected(&catalog.commit(&successor)), "while the first is open");

    let truncated = DataFile { bytes: 1, ..catalog.upload("fix.0.0", 1, 5) };
    assert!(has_failed(&catalog.commit(&of_files("fix.0.0", vec![truncated])), "50 bytes, not 1"));
    assert_eq!(catalog.commit(&successor), committed(6));
    assert!(has_failed(&catalog.ask("fix.0.0"), "bytes"));

    let third = catalog.stage("fix.0.2", 7);
    assert!(is_rejected(&catalog.commit(&third)), "after a commit");
}

#[test]
fn generations_are_capped() {
    let mut catalog = with_run();
    for generation in 0..MAX_GENERATIONS {
        let job = format!("fix.0.{generation}");
        let changed = DataFile { etag: "other".into(), ..catalog.upload(&job, 1, 5) };
        assert!(has_failed(&catalog.commit(&of_files(&job, vec![changed])), "has changed"));
    }
    let last = catalog.stage(&format!("fix.0.{MAX_GENERATIONS}"), 5);
    assert!(is_rejected(&catalog.commit(&last)));
}

#[test]
fn a_missing_file_fails_its_job_only_after_seconds_and_holds_up_no_other() {
    let mut catalog = with_run();
    let lost = catalog.stage("fix.0.0", 5);
    catalog.bucket.clear();
    let sound = catalog.stage("fix.1000.0", 6);
    catalog.send_jobs(&[lost.clone(), sound], &[]);
    assert_eq!(catalog.job_answers(), [JobAnswer::Doubted, committed(6)]);
    for _ in 0..4 {
        catalog.wait(Duration::from_secs(1));
        assert_eq!(catalog.commit(&lost), JobAnswer::Doubted);
    }
    catalog.wait(Duration::from_secs(1));
    assert!(has_failed(&catalog.commit(&lost), "is missing"));
}

#[test]
fn a_false_404_or_a_store_error_leaves_the_job_open() {
    let mut catalog = with_run();
    let commit = catalog.stage("fix.0.0", 5);
    let (key, found) = catalog.bucket.pop_first().unwrap();
    let denied = (Sighting::NotFound, JobAnswer::Doubted);
    for (sighting, answer) in [denied.clone(), (Sighting::StoreError, JobAnswer::Open), denied] {
        catalog.bucket.insert(key.clone(), sighting);
        assert_eq!(catalog.commit(&commit), answer);
        assert_eq!(catalog.ask("fix.0.0"), JobAnswer::Open);
        catalog.wait(Duration::from_secs(60));
    }
    catalog.bucket.insert(key, found);
    assert_eq!(catalog.commit(&commit), committed(5));
}

#[test]
fn refusals_and_404s_do_not_count_towards_each_other() {
    let (denied, refused) = (Sighting::NotFound, Sighting::Refused("403".into()));
    for sightings in [[&refused, &refused, &denied], [&denied, &denied, &refused]] {
        let mut catalog = with_run();
        let commit = catalog.stage("fix.0.0", 5);
        let (key, found) = catalog.bucket.pop_first().unwrap();
        for sighting in sightings {
            catalog.bucket.insert(key.clone(), sighting.clone());
            assert_eq!(catalog.commit(&commit), JobAnswer::Doubted, "{sightings:?}");
            catalog.wait(Duration::from_secs(10));
        }
        catalog.bucket.insert(key, found);
        assert_eq!(catalog.commit(&commit), committed(5));
    }
}

#[test]
fn a_file_outside_its_job_or_its_bundle_fails_the_job() {
    type Flawed = fn(DataFile) -> Vec<DataFile>;
    let flaws: [(&str, Flawed); 5] = [
        ("is not under", |it| vec![DataFile { key: it.key.replace("fix.0.0", "fix.0.01"), ..it }]),
        ("is not under", |it| vec![DataFile { key: format!("{}/../../../x", it.key), ..it }]),
        ("outside", |it| vec![DataFile { blocks: BlockRange { start: 999, end: 1001 }, ..it }]),
        ("no rows", |it| vec![DataFile { rows: 0, ..it }]),
        ("twice", |it| vec![it.clone(), it]),
    ];
    for (reason, flawed) in flaws {
        let mut catalog = with_run();
        let files = flawed(catalog.upload("fix.0.0", 1, 5));
        assert!(has_failed(&catalog.commit(&of_files("fix.0.0", files)), reason), "{reason}");
        assert_eq!(catalog.rows("swaps"), []);
    }
}

#[test]
fn a_job_yields_only_to_a_newer_run() {
    let mut catalog = with_run();
    let commit = Commit { job: id("fix.0.0"), manifest: Manifest::Yield };
    assert!(is_rejected(&catalog.commit(&commit)));
    catalog.write("newer", "swaps", 0..1, 7);
    assert_eq!(catalog.commit(&commit), superseded("newer"));
}

#[test]
fn jobs_that_were_never_opened_are_rejected() {
    let mut catalog = with_run();
    for job in ["other.0.0", "fix.3000.0"] {
        assert!(is_rejected(&catalog.commit(&of_files(job, vec![]))));
        assert!(is_rejected(&catalog.ask(job)));
        assert_eq!(read::job(&catalog.state, &id(job)).unwrap_err().kind, ProblemKind::NotFound);
    }
    catalog.send_jobs(&[], &["fix.0.0"; MAX_CALLS_PER_REQUEST + 1]);
    assert!(catalog.job_answers().iter().all(is_rejected));
}

#[test]
fn closing_abandons_the_rest_and_a_late_commit_changes_nothing() {
    let mut catalog = with_run();
    let (early, late) = (catalog.stage("fix.0.0", 5), catalog.stage("fix.1000.0", 6));
    assert_eq!(catalog.commit(&early), committed(5));
    catalog.hold_checks = true;
    catalog.send_jobs(&[late], &["fix.0.0"]);
    catalog.close("fix");
    catalog.close("fix");
    catalog.release();
    assert_eq!(catalog.job_answers(), [JobAnswer::Recorded(Outcome::Abandoned), committed(5)]);
    assert_eq!(read::job(&catalog.state, &id("fix.2000.0")).unwrap().state, JobState::Abandoned);
    assert_eq!(catalog.rows("swaps"), [(0, 5)]);
}

#[test]
fn an_outcome_outlasts_history_collection_and_restarts_which_read_none_of_it() {
    let mut catalog = with_run();
    let commit = catalog.stage("fix.0.0", 5);
    assert_eq!(catalog.commit(&commit), committed(5));
    catalog.close("fix");
    catalog.write("newer", "swaps", 0..2500, 1);
    catalog.wait(crate::harness::RETENTION);
    catalog.collect();
    assert_eq!(catalog.bucket.len(), 2500);

    catalog.state.records_read.set(0);
    catalog.restart();
    assert_eq!(catalog.state.records_read.get(), 1);
    assert_eq!(catalog.commit(&commit), committed(5));
    assert_eq!(catalog.table("swaps").version.0, 2501);
}

#[test]
fn unreadable_records_give_no_answer_and_no_outcome() {
    let mut catalog = with_run();
    let commit = catalog.stage("fix.0.0", 5);
    catalog.hold_checks = true;
    catalog.send_jobs(std::slice::from_ref(&commit), &[]);
    catalog.state.unreadable = true;
    catalog.release();
    assert_eq!(catalog.job_answers(), []);
    catalog.state.unreadable = false;
    assert_eq!(catalog.ask("fix.0.0"), JobAnswer::Open);
}
