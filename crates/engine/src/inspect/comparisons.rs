//! Finds what a bundle's new rows lack of its held ones.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use arrow::array::AsArray;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use arrow::error::ArrowError;
use arrow::row::{RowConverter, SortField};
use itertools::Itertools;
use rebundle_columnar::{Input, Scan, ScanOptions, scan_schema};
use rebundle_model::Problem;
use rebundle_model::census::RowCounts;
use rebundle_model::connection::StoreAccess;
use rebundle_model::inspection::{CompareRows, Difference, Side, Sides, Survival};
use rebundle_model::schema::{Column, Columns, SourceColumn};
use rebundle_sources::counting;
use rebundle_sources::stores::{Buckets, read_problem, unless_unreadable};
use tokio::sync::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::files::by_key;

/// What an entry of a [`Tally`] can take while its map grows, and is added to another.
const BYTES_PER_VALUE: u64 = 96;

/// How often each value comes, by the hash of it and its block.
type Tally = HashMap<u64, i64>;

/// It holds about `memory` bytes at most.
pub async fn of_bundles(
    access: &StoreAccess,
    memory: usize,
    CompareRows { bundles, patience }: CompareRows,
) -> anyhow::Result<BTreeMap<String, Difference>> {
    let reader = Arc::new(Reader {
        access: access.clone(),
        bucket: access.open(&access.bucket)?,
        values_at_once: Mutex::new((memory as u64 / BYTES_PER_VALUE).max(1)),
    });
    let compare = |sides: Sides| {
        let reader = reader.clone();
        async move {
            match reader.difference(&sides).await {
                Ok(found) => Ok(found),
                Err(Failure::Unreadable(key)) => Ok(Difference::Unreadable(key)),
                Err(Failure::Store(problem)) => Err(problem.into()),
            }
        }
    };
    by_key(bundles, patience, compare).await
}

enum Failure {
    Unreadable(String),
    Store(Problem),
}

struct Reader {
    access: StoreAccess,
    bucket: Arc<dyn object_store::ObjectStore>,
    /// Whoever holds it has the memory.
    values_at_once: Mutex<u64>,
}

impl Reader {
    async fn difference(&self, sides: &Sides) -> Result<Difference, Failure> {
        let fewer_rows = self.count(&sides.new).await?.fewer_than(&self.count(&sides.held).await?);
        Ok(Difference::Found { fewer_rows, column: self.changed_column(sides).await? })
    }

    async fn changed_column(&self, sides: &Sides) -> Result<Option<usize>, Failure> {
        let (mut olds, mut news) = (Vec::new(), Vec::new());
        'columns: for (at, Survival { held, heirs, is_exact }) in sides.columns.iter().enumerate() {
            for heir in heirs {
                if self.keeps(sides, [&[held], &[heir]], *is_exact).await? {
                    olds.push(held);
                    news.push(heir);
                    continue 'columns;
                }
            }
            return Ok(Some(at));
        }
        // Each value may be there, but in another row.
        let are_together = olds.len() < 2 || self.keeps(sides, [&olds, &news], false).await?;
        Ok((!are_together).then_some(0))
    }

    async fn count(&self, side: &Side) -> Result<RowCounts, Failure> {
        let (mut counts, column) =
            (RowCounts::default(), SourceColumn::new(&side.block_column.name, "Int64"));
        let count = |input| counting::of_file(input, column.clone());
        self.each_file(side, count, |its| counts.merge(its)).await?;
        Ok(counts)
    }

    /// Whether the new rows have in their `columns` what the held ones have in theirs.
    async fn keeps(
        &self,
        sides: &Sides,
        [held, new]: [&[&Column]; 2],
        is_exact: bool,
    ) -> Result<bool, Failure> {
        let at_once = self.values_at_once.lock().await;
        let passes = sides.files().map(|it| it.rows).sum::<u64>().div_ceil(*at_once);
        for pass in 0..passes {
            let mut surplus = Tally::new();
            for (side, columns, sign) in [(&sides.held, held, -1), (&sides.new, new, 1)] {
                let read = |input| tally(input, &side.block_column, columns, pass, passes);
                let add = |its: Tally| {
                    for (hash, times) in its {
                        *surplus.entry(hash).or_default() += sign * times;
                    }
                };
                self.each_file(side, read, add).await?;
            }
            if surplus.values().any(|it| *it < 0 || *it > 0 && is_exact) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn each_file<T, F: Future<Output = Result<T, Problem>>>(
        &self,
        side: &Side,
        read: impl Fn(Input) -> F,
        mut take: impl FnMut(T),
    ) -> Result<(), Failure> {
        for file in &side.files {
            let input =
                Input { store: self.bucket.clone(), file: file.as_source(&self.access.bucket) };
            let found = unless_unreadable(&self.access, &input, || read(input.clone())).await;
            let found = found.map_err(Failure::Store)?;
            take(found.ok_or_else(|| Failure::Unreadable(file.key.clone()))?);
        }
        Ok(())
    }
}

/// Of the rows that belong to this `pass`, and have no null in these `columns`.
async fn tally(
    input: Input,
    block_column: &Column,
    columns: &[&Column],
    pass: u64,
    passes: u64,
) -> Result<Tally, Problem> {
    let invalid = |error: ArrowError| Problem::invalid(error.to_string());
    let read = [block_column]
        .into_iter()
        .chain(columns.iter().copied())
        .unique_by(|it| &it.name)
        .cloned()
        .collect();
    let schema = scan_schema(&Columns::Target(read))?;
    let (mut scan, mut tally) = (Scan::start(vec![input], ScanOptions::new(schema)), Tally::new());
    while let Some(read) = scan.next().await.map_err(read_problem)? {
        let blocks = cast(read.batch.column(0), &DataType::Int64).map_err(invalid)?;
        let values = columns.iter().map(|it| read.batch[&it.name].clone()).collect_vec();
        let fields = values.iter().map(|it| SortField::new(it.data_type().clone())).collect();
        let rows = RowConverter::new(fields)
            .and_then(|it| it.convert_columns(&values))
            .map_err(invalid)?;
        for (at, block) in blocks.as_primitive::<Int64Type>().values().iter().enumerate() {
            let hash = xxh3_64(
                [block.to_le_bytes(), xxh3_64(rows.row(at).data()).to_le_bytes()].as_flattened(),
            );
            if values.iter().all(|it| it.is_valid(at)) && hash % passes == pass {
                *tally.entry(hash).or_default() += 1;
            }
        }
    }
    Ok(tally)
}
