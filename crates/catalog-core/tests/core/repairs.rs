//! What a repair's jobs come to. `rereading` has what they read.

use rebundle_catalog_core::{Command, read, repairs};
use rebundle_model::api::repair::Repair;
use rebundle_model::api::runs::BlockBounds;
use rebundle_model::catalog_link::{Commit, JobAnswer, Open, OpenKind};
use rebundle_model::digest::RowDigest;
use rebundle_model::job::Manifest;
use rebundle_model::layout::{self, Digest};
use rebundle_model::{BundleId, ProblemKind};

use crate::harness::{DATA_BUCKET, Harness, RETENTION, columns, committed, id, superseded};
use crate::marks::decoded;
use crate::rollback::assert_conflict;

fn digest(sum: u128) -> RowDigest {
    RowDigest::of_unordered(7, Digest(sum))
}

impl Harness {
    /// As if `verify` had read what a run wrote in the first three bundles.
    pub fn digest(&mut self, run: &str, sum: u128) {
        let digests = (0..3).map(|it| (id(&format!("{run}.{}.0", it * 1000)), digest(sum)));
        self.command(Command::AddDigests(digests.collect())).unwrap();
    }

    /// The run that staged what a repair of one bundle would first read of its last source.
    pub fn read_by_repair(&mut self, run: &str, table: &str, bundle: u64) -> Option<String> {
        self.digest(run, 1);
        let bundle = BundleId(bundle);
        let (start, end) = (Some(bundle.blocks().start), Some(bundle.blocks().end));
        let repair =
            Repair { run: id(run), table: id(table), blocks: vec![BlockBounds { start, end }] };
        let (_, readable) =
            repairs::plan(&self.state, &repair).unwrap().steps.pop()?.sources.pop()?;
        let pin = &readable.versions.first()?.pin;
        let listed = read::listing(&self.state, pin.id, pin.version, DATA_BUCKET).unwrap().files;
        let listed = listed.iter().filter(|it| it.blocks == bundle.blocks()).map(|it| &it.key);
        let key = readable.repaired.iter().map(|it| &it.key).chain(listed).next()?;
        Some(layout::job_of(key)?.run.to_string())
    }

    #[track_caller]
    pub fn repair_reads(&mut self, run: &str, table: &str, bundle: u64, staged_by: &str) {
        assert_eq!(self.read_by_repair(run, table, bundle).as_deref(), Some(staged_by));
    }

    pub fn open_repair(&mut self, run: &str, of: &str, table: &str) {
        let kind = OpenKind::Repair { of: id(of), sources: Vec::new() };
        let open = Open { kind, ..self.submit(run, table, 0..3, columns(), &[]) };
        self.try_open(&open).unwrap();
    }

    pub fn remake(&mut self, job: &str, sum: u128) -> JobAnswer {
        let manifest =
            Manifest::Digested { files: vec![self.upload(job, 1, 7)], digest: digest(sum) };
        self.commit(&Commit { job: id(job), manifest })
    }
}

#[test]
fn files_are_swapped_once_and_only_for_an_equal_digest() {
    let mut catalog = decoded();
    let before = catalog.table("swaps");
    let listing = |it: &Harness| read::listing(&it.state, before.id, before.version, DATA_BUCKET);
    let pinned = listing(&catalog);
    catalog.open_repair("mend", "bug", "swaps");
    assert_conflict(&catalog.remake("mend.0.0", 1), "no digest");
    catalog.digest("bug", 1);
    assert_conflict(&catalog.remake("mend.1000.0", 2), "`rebundle redo bug --blocks A:B`");
    assert_eq!(catalog.table("swaps"), before);
    for _ in 0..2 {
        assert_eq!(catalog.remake("mend.2000.0", 1), committed(7));
        catalog.restart();
    }
    assert_eq!(catalog.table("swaps").version.0, before.version.0 + 1);
    assert_eq!(listing(&catalog), pinned);
}

#[test]
fn rows_that_have_expired_meanwhile_are_not_brought_back() {
    let mut catalog = decoded();
    catalog.digest("bug", 1);
    catalog.open_repair("mend", "bug", "swaps");
    catalog.write("fix", "swaps", 0..3, 2);
    assert_eq!(catalog.remake("mend.0.0", 1), committed(7));
    catalog.wait(RETENTION);
    catalog.collect();
    assert_eq!(catalog.remake("mend.1000.0", 1), superseded("fix"));
    catalog.close("mend");
    catalog.collect();
    assert_eq!((catalog.rows("swaps"), catalog.bucket.len()), (vec![(0, 2), (1, 2), (2, 2)], 3));
}

#[test]
fn a_repair_is_planned_again_if_a_version_expires_before_it_opens() {
    let mut catalog = decoded();
    let sources = vec![catalog.table("swaps").pin()];
    catalog.derive("add", "swaps", "swaps", 0..3);
    catalog.wait(RETENTION);
    catalog.collect();
    let kind = OpenKind::Repair { of: id("add"), sources };
    let open = Open { kind, ..catalog.submit("mend", "swaps", 0..3, columns(), &[]) };
    assert_eq!(catalog.try_open(&open).unwrap_err().kind, ProblemKind::Outdated);
}
