//! A window over a few bundles takes the others from their summaries.

use rebundle_model::stages::NOT_SPARED;

use super::*;

const W: &str = "WINDOW w AS (PARTITION BY kind ORDER BY block_number, id)";

/// How many of its stages summarise, and whether it looks back. Its rows must be right.
fn uses(chain: &mut Chain, text: &str) -> (usize, bool) {
    chain.assert_right(text);
    let stages = &chain.slot.stages;
    (stages.iter().filter(|it| it.summarises).count(), stages.iter().any(|it| it.looks_back))
}

#[test]
fn only_a_function_that_no_later_block_changes_looks_back() {
    let mut chain = Chain::new(300);
    let of = |calls: &str| format!("SELECT block_number, id, {calls} FROM logs {W}");
    let legs =
        "SELECT block_number, kind, n FROM logs UNION ALL SELECT block_number, kind, -n FROM txs";
    let running = of("sum(n) OVER w s");
    for (text, due) in [
        (of("sum(n) OVER w a, lag(id) OVER w b, rank() OVER w c, avg(id) OVER w d"), (1, true)),
        (of("sum(n) OVER w a, count(*) OVER (PARTITION BY n ORDER BY block_number) b"), (2, true)),
        (of("sum(id) OVER (w ROWS 3 PRECEDING) a") + " ORDER BY id", (1, true)),
        (
            format!(
                "SELECT block_number, kind, sum(sum(n)) OVER (PARTITION BY kind ORDER BY block_number) s \
                 FROM ({legs}) GROUP BY 1, 2"
            ),
            (1, true),
        ),
        (
            format!("SELECT block_number, max(s) m FROM ({running}) WHERE s > 9 GROUP BY 1"),
            (1, true),
        ),
        (
            format!(
                "SELECT block_number, lag(s) OVER (ORDER BY block_number, id) l FROM ({running})"
            ),
            (0, true),
        ),
        (of("n") + " QUALIFY row_number() OVER w = 1", (1, true)),
        (
            of("n") + " QUALIFY rank() OVER (PARTITION BY id % 70 ORDER BY block_number) < 3",
            (1, true),
        ),
        (
            of("n") + " QUALIFY rank() OVER (PARTITION BY kind ORDER BY block_number DESC) = 1",
            (0, false),
        ),
        (of("lead(id) OVER w a"), (1, false)),
        (of("sum(n) OVER (PARTITION BY kind) a"), (1, false)),
        (of("sum(n) OVER (ORDER BY block_number DESC) a"), (1, false)),
        (of("sum(n) OVER (ORDER BY to_timestamp(-block_number::BIGINT)) a"), (0, false)),
        (of("sum(n) OVER w - (SELECT max(id) FROM txs) a"), (1, false)),
        (running.replace("logs", "logs WHERE random() < 2 + id"), (0, false)),
        (
            format!("SELECT max(block_number) block_number FROM ({running}) GROUP BY s % 7"),
            (0, false),
        ),
    ] {
        assert_eq!(uses(&mut chain, &text), due, "{text}");
    }
}

#[test]
fn rows_that_tie_have_one_order_in_both_passes() {
    let mut chain = Chain::new(3000);
    // Each row is the one before exactly one other, whichever of a block's comes last.
    chain.assert_right(
        "SELECT sum(l) + max(CASE WHEN r = 6000 THEN id END) s, count(l) c FROM (SELECT id, \
         lag(id) OVER w l, row_number() OVER w r FROM logs WINDOW w AS (ORDER BY block_number / 500 * 500))",
    );
}

#[test]
fn a_bundle_that_is_not_wanted_is_never_computed() {
    let mut chain = Chain::new(300);
    let plan = chain.submit(&format!("SELECT block_number, sum(n) OVER w s FROM logs {W}"));
    chain.wanted = Some(BundleId(4).blocks());
    let (_, mut made) = chain.run(&plan);
    made.pop();
    let ending = chain.task(&plan, &made, BundleId(3).blocks()).ending;
    assert!(matches!(&ending, Ending::Failed(it) if it.cause == NOT_SPARED), "{ending:?}");
}

impl Chain {
    /// The rows that the first stage sends for this bundle, and its partial's checksum. The bundle's rows must
    /// be right.
    fn extend(&mut self, plan: &RunPlan, bundle: u64) -> (u64, String) {
        self.wanted = Some(BundleId(bundle).blocks());
        let (ours, made) = self.run(plan);
        let mut only = plan.clone();
        only.function.text =
            format!("SELECT * FROM ({}) WHERE block_number / 1000 = {bundle}", plan.function.text);
        assert_same(
            &ours,
            &self.world.runtime.block_on(self.one_query(&only)),
            &only.function.text,
        );
        (made[0][0].rows, made[0][0].checksum.clone())
    }

    /// How many bundles the first stage reads, or as many bytes of kept ranges.
    fn bundles_read(&mut self, plan: &RunPlan) -> u64 {
        let all = BlockRange { start: 0, end: 32_000 };
        let bytes = self.task(plan, &[], all).results[0].bytes_read;
        (bytes as f64 / self.tables[0].files[0].bytes as f64).round() as u64
    }
}

#[test]
fn few_keys_are_kept_for_long_ranges_which_a_change_or_damage_ends() {
    let mut chain = Chain::of_bundles();
    let plan = chain.submit(
        "SELECT block_number, n, sum(n) OVER w s, lag(n, 2) OVER w l, row_number() OVER w r FROM logs \
         WHERE n % 40 = 0 WINDOW w AS (PARTITION BY n % 3 ORDER BY block_number, n)",
    );
    assert_eq!(chain.bundles_read(&plan), 18);
    chain.put(18, 0);
    let (rows, checksum) = chain.extend(&plan, 18);
    // Four edges of three keys, in two ranges of eight bundles and in three bundles.
    assert_eq!((rows, chain.bundles_read(&plan)), (4 * 3 * 5, 1));
    chain.spoil();
    assert_eq!(chain.extend(&plan, 18).1, checksum);
    chain.put(5, 1);
    assert_eq!(chain.bundles_read(&plan), 2);
    assert_ne!(chain.extend(&plan, 18).1, checksum);
    chain.extend(&plan, 11);
}

#[test]
fn first_sightings_are_merged_too() {
    let mut chain = Chain::of_bundles();
    let plan = chain.submit(
        "SELECT block_number, n FROM logs WHERE n % 40 = 0 \
         QUALIFY row_number() OVER (PARTITION BY n % 7 + block_number / 5000 * 7 ORDER BY block_number, n) = 1",
    );
    assert_eq!(chain.bundles_read(&plan), 18);
    chain.ends = vec![0, 16_000];
    // Seven keys for each five bundles. The first eight are one range, and the wanted one has two pieces.
    assert_eq!(chain.extend(&plan, 15).0, 7 * (2 + 7 + 2));
    assert_eq!(chain.bundles_read(&plan), 1);
}

#[test]
fn of_many_keys_only_those_of_the_wanted_bundles_are_sent() {
    let mut chain = Chain::of_bundles();
    chain.tables[0].files.truncate(4);
    chain.batches[0].truncate(4);
    let plan = chain.submit(
        "SELECT block_number, n, count(*) OVER (PARTITION BY n % 1000000 ORDER BY block_number, n) c \
         FROM logs",
    );
    let (rows, checksum) = chain.extend(&plan, 3);
    // Each of the others has about 4,600 of the bundle's 67,600 keys.
    assert!((75_000..85_000).contains(&rows), "{rows}");
    assert_eq!(chain.extend(&plan, 3).1, checksum);
    chain.spoil();
    assert_eq!(chain.extend(&plan, 3).1, checksum);
}
