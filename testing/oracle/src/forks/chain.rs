//! A chain that has reorgs, its sources, and the tables that are made from them.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryArray, Int64Array, RecordBatch};
use itertools::Itertools;
use rebundle_testkit::write_parquet;
use xxhash_rust::xxh3::xxh3_64;

/// For each block, how many reorgs came before it was made.
#[derive(Clone, Default)]
pub struct Chain {
    forks: Vec<i64>,
    reorgs: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
#[strum(serialize_all = "lowercase")]
pub enum Dataset {
    Blocks,
    Logs,
    Pools,
}

#[derive(Clone, Copy, Debug)]
pub struct Source {
    pub dataset: Dataset,
    pub has_hashes: bool,
    /// Otherwise its imports pass `--blocks`.
    pub has_ranged_names: bool,
}

/// In a table with blocks: the block, and the forks of the two rows that met in it.
pub type Row = [i64; 3];

/// Each table's name, first column and function.
pub const TABLES: [(&str, &str, &str); 6] = [
    ("copied", "block_number", "select block_number, fork as a, fork as b from logs"),
    (
        "joined",
        "block_number",
        "select block_number, l.fork as a, r.fork as b from logs l join blocks r using (block_number)",
    ),
    (
        "pooled",
        "block_number",
        "select block_number, a, coalesce(fork, a) as b from copied left join pools using (block_number)",
    ),
    (
        "united",
        "block_number",
        "select * from copied union all select block_number, fork as a, fork as b from pools",
    ),
    (
        "totals",
        "fork",
        "select a as fork, count(*) as a, count(*) filter (where a = b) as b from joined group by 1",
    ),
    (
        "running",
        "block_number",
        "select block_number, n as a, n as b from (select block_number, sum(fork) over (order by block_number) as n from logs)",
    ),
];

impl Chain {
    pub fn tip(&self) -> usize {
        self.forks.len()
    }

    pub fn grow(&mut self, blocks: usize) {
        self.forks.resize(self.tip() + blocks, self.reorgs);
    }

    pub fn orphan_from(&mut self, block: usize) {
        self.forks.truncate(block);
        self.reorgs += 1;
    }

    fn draw(&self, block: usize, purpose: &str) -> u64 {
        xxh3_64(format!("{block} {} {purpose}", self.forks[block]).as_bytes())
    }

    /// Each row's block, index and fork.
    pub fn rows(&self, dataset: Dataset, blocks: Range<usize>) -> impl Iterator<Item = Row> {
        blocks.flat_map(move |block| {
            let count = match dataset {
                Dataset::Blocks => 1,
                Dataset::Logs => self.draw(block, "logs") % 3,
                Dataset::Pools => u64::from(self.draw(block, "pools").is_multiple_of(12)),
            };
            (0..count as i64).map(move |index| [block as i64, index, self.forks[block]])
        })
    }

    /// The rows of each of the [`TABLES`], in order.
    pub fn tables(&self) -> [Vec<Row>; TABLES.len()] {
        let [logs, pools] = [Dataset::Logs, Dataset::Pools].map(|it| {
            self.rows(it, 0..self.tip()).map(|[block, _, fork]| [block, fork, fork]).collect_vec()
        });
        let united = logs.iter().copied().merge(pools).collect();
        let totals = logs.iter().map(|it| it[1]).dedup_with_count();
        let totals = totals.map(|(count, fork)| [fork, count as i64, count as i64]).collect();
        let running = logs.chunk_by(|a, b| a[0] == b[0]).scan(0, |sum, rows| {
            *sum += rows.iter().map(|it| it[1]).sum::<i64>();
            Some(vec![[rows[0][0], *sum, *sum]; rows.len()])
        });
        let running = running.flatten().collect();
        [logs.clone(), logs.clone(), logs, united, totals, running]
    }

    pub fn export(&self, source: Source, blocks: Range<usize>, folder: &Path) {
        std::fs::create_dir_all(folder).unwrap();
        if blocks.is_empty() {
            return;
        }
        let rows = self.rows(source.dataset, blocks.clone()).collect_vec();
        let column = |of: fn(&Row) -> i64| {
            Arc::new(Int64Array::from_iter_values(rows.iter().map(of))) as ArrayRef
        };
        let hashes =
            rows.iter().map(|it| self.draw(it[0] as usize, "hash").to_be_bytes().repeat(4));
        let hashes = ("block_hash", Arc::new(BinaryArray::from_iter_values(hashes)) as ArrayRef);
        let columns = [
            ("block_number", column(|it| it[0])),
            ("place", column(|it| it[1])),
            ("fork", column(|it| it[2])),
            ("chain_id", column(|_| 1)),
        ];
        let batch = RecordBatch::try_from_iter(
            columns.into_iter().chain(source.has_hashes.then_some(hashes)),
        );
        let name = match source.has_ranged_names {
            true => format!("{}__{}_to_{}.parquet", source.dataset, blocks.start, blocks.end - 1),
            false => "export.parquet".into(),
        };
        write_parquet(&folder.join(name), &batch.unwrap());
    }
}
