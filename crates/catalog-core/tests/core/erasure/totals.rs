//! A table without blocks is not replaced by one that was made from fewer.

use rebundle_model::catalog_link::Call;
use rebundle_model::table::NO_BLOCK_COLUMN;

use super::*;

impl Harness {
    /// Opens a run that totals these `sources`, and stages its one row.
    fn begin_total(&mut self, sources: &[&str], into: &str, guarded: bool) -> Result<Commit> {
        let run = format!("run-{}", self.fresh().0.serial);
        let mut open = self.submit(&run, into, 0..1, columns(), sources);
        (open.digest, open.guarded) = (digest(TOTAL, sources), guarded);
        let OpenKind::Function { sources, whole, block_column, .. } = &mut open.kind else {
            panic!()
        };
        (*whole, *block_column) = (std::mem::take(sources), NO_BLOCK_COLUMN.into());
        self.try_open(&open)?;
        let job = format!("{run}.0.0");
        let digest = RowDigest::of_unordered(1, Digest(open.submit.serial.into()));
        let files = vec![self.upload(&job, 1, 1)];
        Ok(Commit { job: id(&job), manifest: Manifest::Digested { files, digest } })
    }

    /// As with `--allow-shrink`.
    fn total(&mut self, sources: &[&str], into: &str) {
        let commit = self.begin_total(sources, into, false).unwrap();
        self.finish(&[commit]);
    }

    /// By a run and by a publish, unless that is meant.
    #[track_caller]
    fn keeps_total_from(&mut self, sources: &[&str], blocks: &str, short: &str) {
        let said = format!(
            "`t` was made from blocks {blocks}, and its new rows would lack those of `{short}`"
        );
        let refusal = self.begin_total(sources, "t", true).map(drop).unwrap_err();
        assert_eq!(refusal.message, said);
        assert!(refusal.hint.unwrap().contains("`--allow-shrink`"));
        self.total(sources, "draft");
        let [new, old] = ["draft", "t"].map(|it| self.table(it));
        let found = erasure::of_publish(&self.state, &new, &old, &no_chains());
        assert_eq!(found.unwrap_err().message, said);
        self.total(sources, "t");
        self.begin_total(sources, "t", true).unwrap();
    }
}

fn totalled() -> Harness {
    let mut catalog = Harness::new();
    catalog.load("logs", logs().until(1500).named());
    catalog.total(&["logs"], "t");
    catalog
}

#[test]
fn a_total_joins_no_source_that_begins_later() {
    let (mut catalog, mut late) = (totalled(), export(1).of("price").until(1500).unsure_of(0..300));
    late.coverage.blocks = BlockSet::of_blocks(300..1500);
    catalog.load("late", late.named());
    catalog.keeps_total_from(&["logs", "late"], "0:300", "late");
}

#[test]
fn a_total_moves_to_no_replacement_that_ends_earlier_even_through_another_total() {
    for source in ["short", "between"] {
        let mut catalog = totalled();
        catalog.load("short", logs().until(1200).named());
        catalog.follow("`rebundle declare short --replaces logs`");
        catalog.total(&["short"], "between");
        catalog.keeps_total_from(&[source], "1200:1500", "short");
    }
}

#[test]
fn a_total_keeps_the_blocks_that_a_restore_took_from_its_source() {
    let mut catalog = totalled();
    catalog.load("logs", logs().named());
    catalog.total(&["logs"], "t");
    catalog.undo_edit("logs");
    catalog.keeps_total_from(&["logs"], "1500:2000", "logs");
}

#[test]
fn a_total_is_judged_again_when_an_older_run_has_added_blocks() {
    let mut catalog = totalled();
    catalog.load("logs", logs().named());
    let older = catalog.begin_total(&["logs"], "t", false).unwrap();
    catalog.undo_edit("logs");
    let newer = catalog.begin_total(&["logs"], "t", true).unwrap();
    catalog.finish(&[older]);
    catalog
        .call(Call::Release { run: newer.job.run.clone(), made: vec![(BundleId(0), 1)] })
        .unwrap();
    let answer = catalog.commit(&newer);
    let JobAnswer::Recorded(Outcome::Conflicted { reason }) = answer else { panic!("{answer:?}") };
    assert!(reason.contains("was made from blocks 1500:2000"), "{reason}");
}

#[test]
fn a_total_may_look_up_or_combine_one_that_lags() {
    let mut catalog = totalled();
    catalog.load("prices", export(1).of("price").until(1200).named());
    catalog.total(&["prices"], "lagging");
    catalog.total(&["logs"], "own");
    catalog.begin_total(&["logs", "lagging"], "t", true).unwrap();
    catalog.begin_total(&["own", "lagging"], "t", true).unwrap();
}
