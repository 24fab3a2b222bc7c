use rebundle_catalog_core::{Sighting, read};
use rebundle_model::BundleId;
use rebundle_model::catalog_link::{Call, CallAnswer, Commit, JobAnswer, OpenKind};
use rebundle_model::digest::RowDigest;
use rebundle_model::job::{Manifest, Outcome};
use rebundle_model::layout::Digest;

use crate::harness::{Harness, RETENTION, committed, id, superseded};

fn digest(rows: u64) -> RowDigest {
    RowDigest::of_unordered(rows, Digest(rows.into()))
}

fn keeping(job: &str, rows: u64) -> Commit {
    Commit { job: id(job), manifest: Manifest::Unchanged(digest(rows)) }
}

impl Harness {
    fn stage_digested(&mut self, job: &str, rows: u64) -> Commit {
        let files = vec![self.upload(job, 1, rows)];
        Commit { job: id(job), manifest: Manifest::Digested { files, digest: digest(rows) } }
    }

    /// A run over the first bundle of `swaps` that uploads its rows.
    fn upload_rows(&mut self, run: &str, rows: u64) {
        self.open(run, "swaps", 0..1);
        let commit = self.stage_digested(&format!("{run}.0.0"), rows);
        assert_eq!(self.commit(&commit), committed(rows));
        self.close(run);
    }

    fn keep_rows(&mut self, run: &str, rows: u64) {
        self.open(run, "swaps", 0..1);
        assert_eq!(self.commit(&keeping(&format!("{run}.0.0"), rows)), committed(rows));
        self.close(run);
    }

    fn maker(&self) -> String {
        read::detail(&self.state, &id("swaps")).unwrap().written[0].run.to_string()
    }

    fn expire_all(&mut self) {
        self.wait(RETENTION);
        self.collect();
    }
}

#[track_caller]
fn assert_failed(answer: JobAnswer, cause: &str) {
    let JobAnswer::Recorded(Outcome::Failed { reason }) = answer else { panic!("{answer:?}") };
    assert!(reason.contains(cause), "{reason}");
}

#[test]
fn kept_files_outlive_their_run_and_go_with_the_last_that_kept_them() {
    let mut catalog = Harness::new();
    catalog.upload_rows("first", 5);
    catalog.keep_rows("second", 5);
    catalog.keep_rows("third", 5);
    let files = |job| read::job(&catalog.state, &id(job)).unwrap().files;
    assert_eq!(files("third.0.0"), files("first.0.0"));
    assert_eq!(catalog.commit(&keeping("second.0.0", 5)), committed(5));
    catalog.expire_all();
    assert_eq!((catalog.rows("swaps"), catalog.maker()), (vec![(0, 5)], "third".into()));

    catalog.upload_rows("fourth", 6);
    catalog.expire_all();
    assert!(catalog.bucket.keys().all(|key| !key.contains("first")));
}

#[test]
fn a_kept_bundle_fences_older_runs_and_yields_to_newer_ones() {
    let mut catalog = Harness::new();
    catalog.upload_rows("first", 5);
    catalog.open("old", "swaps", 0..1);
    catalog.open("middle", "swaps", 0..1);
    catalog.keep_rows("new", 5);
    let commit = catalog.stage_digested("old.0.0", 6);
    assert_eq!(catalog.commit(&commit), superseded("new"));
    assert_eq!(catalog.commit(&keeping("middle.0.0", 5)), superseded("new"));
}

#[test]
fn rows_that_changed_even_while_the_files_were_looked_up_are_not_kept() {
    let mut catalog = Harness::new();
    catalog.upload_rows("first", 5);
    catalog.open("old", "swaps", 0..1);
    catalog.open("new", "swaps", 0..1);
    let rival = catalog.stage_digested("old.0.0", 6);
    catalog.send_jobs(&[rival, keeping("new.0.0", 5)], &[]);
    assert_failed(catalog.job_answers().remove(1), "no longer has the rows");
    let commit = catalog.stage_digested("new.0.1", 5);
    assert_eq!(catalog.commit(&commit), committed(5));
}

#[test]
fn nothing_is_kept_that_is_rolled_back_damaged_or_without_a_digest() {
    let mut catalog = Harness::new();
    catalog.write("plain", "swaps", 0..1, 5);
    catalog.upload_rows("first", 5);
    catalog.roll_back("first");
    catalog.open("second", "swaps", 0..2);
    assert_failed(catalog.commit(&keeping("second.0.0", 5)), "no longer has the rows");
    assert_failed(catalog.commit(&keeping("second.1000.0", 0)), "no longer has the rows");

    catalog.upload_rows("third", 5);
    let changed = Sighting::Found { bytes: 50, etag: "other".into() };
    catalog.bucket.values_mut().for_each(|file| *file = changed.clone());
    catalog.open("repair", "swaps", 0..1);
    assert_failed(catalog.commit(&keeping("repair.0.0", 5)), "has changed");
}

#[test]
fn a_digest_of_more_rows_than_were_staged_is_refused() {
    let mut catalog = Harness::new();
    catalog.open("first", "swaps", 0..1);
    let files = vec![catalog.upload("first.0.0", 1, 4)];
    let manifest = Manifest::Digested { files, digest: digest(5) };
    assert_failed(catalog.commit(&Commit { job: id("first.0.0"), manifest }), "have 4 rows");
}

#[test]
fn rollbacks_and_restores_pass_through_runs_that_kept_files() {
    let mut catalog = Harness::new();
    catalog.upload_rows("first", 5);
    catalog.keep_rows("second", 5);
    catalog.upload_rows("bad", 6);
    assert_eq!(catalog.roll_back("bad"), [committed(5)]);
    assert_eq!(catalog.maker(), "second");
    // The second run made these rows too, so they stand without the first.
    catalog.roll_back("first");
    assert_eq!((catalog.rows("swaps"), catalog.maker()), (vec![(0, 5)], "second".into()));
    assert_eq!(catalog.undo("back", OpenKind::Restore(id("first"))).unwrap(), [committed(5)]);
    catalog.expire_all();
    assert_eq!((catalog.rows("swaps"), catalog.maker()), (vec![(0, 5)], "first".into()));
}

#[test]
fn equal_rows_make_nothing_stale_whether_kept_rewritten_or_put_back() {
    let mut catalog = Harness::new();
    catalog.upload_rows("first", 5);
    catalog.keep_rows("second", 5);
    catalog.derive("sum", "swaps", "volume", 0..1);
    catalog.keep_rows("third", 5);
    assert!(catalog.stale("volume").is_empty());
    catalog.upload_rows("repair", 5);
    assert!(catalog.stale("volume").is_empty());
    catalog.upload_rows("bad", 6);
    assert_eq!(catalog.stale("volume"), ["0:1000 the source `swaps` has changed"]);
    for run in ["bad", "repair", "third", "second"] {
        catalog.roll_back(run);
        assert!(catalog.stale("volume").is_empty(), "without {run}");
    }
}

#[test]
fn digests_come_in_pages_of_the_runs_own_bundles() {
    // A page spans more bundles of a table with few files.
    for (files, last) in [(8200, 9999), (2, 139_999)] {
        let mut catalog = Harness::new();
        catalog.open("first", "swaps", 0..last + 1);
        catalog.commit_each("first", &Vec::from_iter(2..files), Some(1));
        for bundle in [0, 1, last] {
            let commit = catalog.stage_digested(&format!("first.{}.0", bundle * 1000), 5);
            assert_eq!(catalog.commit(&commit), committed(5));
        }
        catalog.open("again", "swaps", 1..last + 1);
        let (mut from, mut pages) = (Some(BundleId(0)), Vec::new());
        while let Some(start) = from {
            let answer = catalog.call(Call::Digests { run: id("again"), from: start });
            let Ok(CallAnswer::Digests(page)) = answer else { panic!("{answer:?}") };
            pages.push(Vec::from_iter(page.bundles.iter().map(|(at, held)| (at.0, held.digest))));
            from = page.later.first().copied();
        }
        assert_eq!(pages, [[(1, digest(5))], [(last, digest(5))]]);
    }
}
