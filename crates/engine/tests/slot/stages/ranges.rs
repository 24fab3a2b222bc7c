//! A first stage reads only the ranges of bundles that it has not kept.

use arrow::array::{ArrayRef, Int64Array};
use futures::TryStreamExt;
use rebundle_model::UnixMillis;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::*;

/// Four make a leaf.
const ROWS: i64 = 70_000;
const FIRST: i64 = 18;

fn file(bundle: i64, seed: u64) -> RecordBatch {
    let column = |value: &dyn Fn(i64) -> i64| -> ArrayRef {
        Arc::new(Int64Array::from_iter_values((0..ROWS).map(|it| value(bundle * ROWS + it))))
    };
    let drawn = |row: i64| (xxh3_64_with_seed(&row.to_le_bytes(), seed) >> 24) as i64;
    let columns = [("block_number", column(&|it| it * 1000 / ROWS)), ("n", column(&drawn))];
    RecordBatch::try_from_iter(columns).unwrap()
}

impl Chain {
    pub(super) fn of_bundles() -> Self {
        let (world, files) = (World::new(), (0..FIRST).map(|it| file(it, 0)).collect_vec());
        let tables = vec![world.table("logs", &files, ROWS as usize)];
        let (batches, ends) = (vec![files], vec![0, 32_000]);
        Self { slot: world.slot(), tables, batches, tasks: 0, ends, wanted: None, world }
    }

    pub(super) fn put(&mut self, bundle: i64, seed: u64) {
        let (name, new) = (format!("other_{bundle}_{seed}"), file(bundle, seed));
        let stored = self.world.table(&name, std::slice::from_ref(&new), ROWS as usize).files;
        let old = bundle as usize..self.batches[0].len().min(bundle as usize + 1);
        self.tables[0].files.splice(old.clone(), stored);
        self.batches[0].splice(old, [new]);
    }

    /// About how many bundles its first stage reads, and its partial's checksum. The rows must be right.
    fn refresh(&mut self, plan: &RunPlan) -> (u64, String) {
        let [first] = &self.task(plan, &[], BlockRange { start: 0, end: 32_000 }).results[..]
        else {
            panic!("a task of a stage has one result")
        };
        let (ours, _) = self.run(plan);
        let theirs = self.world.runtime.block_on(self.one_query(plan));
        assert!(ours.iter().sorted().eq(theirs.iter().sorted()), "{}", plan.function.text);
        let bundles = first.bytes_read as f64 / self.tables[0].files[0].bytes as f64;
        (bundles.round() as u64, first.files[0].checksum.clone())
    }

    /// Damages every other kept range, and deletes the rest.
    pub(super) fn spoil(&self) {
        self.world.runtime.block_on(async {
            let store = &self.world.store;
            let mut all: Vec<_> = store.list(None).try_collect().await.unwrap();
            all.retain(|it| it.location.as_ref().contains("/memos/"));
            for (at, it) in all.iter().enumerate() {
                let mut bytes =
                    store.get(&it.location).await.unwrap().bytes().await.unwrap().to_vec();
                bytes[it.size as usize / 2] ^= 1;
                match at % 2 {
                    0 => drop(store.put(&it.location, bytes.into()).await.unwrap()),
                    _ => store.delete(&it.location).await.unwrap(),
                }
            }
        });
    }
}

const TOTALS: &str = "SELECT block_number / 7000 AS week, n % 9 AS k, count(*) c, sum(n) s, \
    max_by(block_number, n) highest, count(DISTINCT n % 2) d FROM logs GROUP BY 1, 2";

#[test]
fn only_new_changed_and_lost_ranges_are_read_again() {
    let mut chain = Chain::of_bundles();
    let plan = chain.submit(TOTALS);
    let (read, checksum) = chain.refresh(&plan);
    assert_eq!(read, 18);
    assert_eq!(chain.refresh(&plan), (0, checksum.clone()));
    chain.spoil();
    assert_eq!(chain.refresh(&plan), (18, checksum));
    chain.put(FIRST, 0);
    assert_eq!(chain.refresh(&plan).0, 3);
    chain.put(5, 1);
    assert_eq!(chain.refresh(&plan).0, 4);
    chain.ends = vec![0, 3000, 9000, 17_000, 32_000];
    assert_eq!(chain.refresh(&plan).0, 0);

    let edit =
        RunPlan { target: plan.target, ..chain.submit(&TOTALS.replace("sum(n)", "sum(-n)")) };
    chain.slot.send(ToSlot::Plan(Arc::new(edit.clone())));
    assert_eq!(chain.refresh(&edit).0, 19);
}

#[test]
fn rows_are_kept_only_if_they_are_few_and_follow_from_their_input() {
    let mut chain = Chain::of_bundles();
    let totals = |rest| format!("SELECT count(*) c, sum(n) s{rest}");
    for (text, read) in [
        (totals(" FROM logs"), 0),
        (totals(", now() AS made FROM logs"), 0),
        (totals(" FROM logs WHERE n < to_unixtime(now()) * 9000"), 18),
        (totals(" FROM logs WHERE random() < n + 2"), 18),
        (
            totals(
                " FROM (SELECT n FROM logs QUALIFY row_number() OVER (PARTITION BY n % 50 ORDER BY n) < 3)",
            ),
            0,
        ),
        (totals(" FROM (SELECT DISTINCT n FROM logs)"), 18),
    ] {
        let plan = chain.submit(&text);
        let (_, checksum) = chain.refresh(&plan);
        assert_eq!(chain.refresh(&plan), (read, checksum), "{text}");
    }
}

#[test]
fn a_later_run_finds_no_range_that_holds_an_earlier_time() {
    let mut chain = Chain::of_bundles();
    for (text, read) in [
        ("SELECT count(*) c, now() AS made FROM logs", 0),
        ("SELECT now() AS made, count(*) c FROM logs GROUP BY 1", 18),
        ("SELECT DISTINCT n % 5 AS k, current_date AS made FROM logs", 18),
        ("SELECT DISTINCT ON (n % 5) n, now() AS made FROM logs ORDER BY n % 5, n", 18),
    ] {
        let plan = chain.submit(text);
        let (run, submitted_at) = ("earlier".to_owned() + &plan.run.to_string(), UnixMillis(0));
        let earlier = RunPlan { run: run.parse().unwrap(), submitted_at, ..plan.clone() };
        chain.slot.send(ToSlot::Plan(Arc::new(earlier.clone())));
        chain.run(&earlier);
        assert_eq!(chain.refresh(&plan).0, read, "{text}");
    }
}
