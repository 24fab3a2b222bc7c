//! Finds what a bundle's new rows lack of its held ones.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::mem::discriminant;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type, Int64Type};
use arrow::error::ArrowError;
use arrow::row::{RowConverter, SortField};
use itertools::Itertools;
use rebundle_columnar::{Input, Scan, ScanOptions, scan_schema};
use rebundle_model::census::RowCounts;
use rebundle_model::connection::StoreAccess;
use rebundle_model::inspection::{CompareRows, Difference, Leeway, Side, Sides, Survival};
use rebundle_model::schema::{Column, ColumnType, Columns, SourceColumn};
use rebundle_model::{BlockSet, Problem};
use rebundle_sources::counting;
use rebundle_sources::stores::{Buckets, read_problem, unless_unreadable};
use tokio::sync::Semaphore;
use xxhash_rust::xxh3::xxh3_64;

use super::files::by_key;
use super::{lost_rows, rows};
use crate::task::Stores;

/// What an entry of a [`Tally`] can take while that grows, and is added to another.
const BYTES_PER_ROW: usize = 96;

/// How often each row comes, by the hash of its block and its values.
#[derive(Default)]
struct Tally(Vec<(u64, i64)>);

impl Tally {
    /// Leaves one entry for each hash.
    fn compact(&mut self) {
        self.0.sort_unstable_by_key(|it| it.0);
        self.0.dedup_by(|next, kept| {
            let is_same = next.0 == kept.0;
            kept.1 += if is_same { next.1 } else { 0 };
            is_same
        });
    }
}

/// What the new rows must have of the held ones, in some columns.
#[derive(Clone, Copy, PartialEq)]
enum Need {
    /// Each one, nulls and all.
    Rows,
    /// Each one that has no null.
    Values,
    /// Those, each with its bytes in any order.
    Shuffled,
    /// Those, and no others without a null.
    OnlyValues,
    /// Just as many with a null, and as many without.
    AsMany,
}

/// It takes one share of the hashes.
#[derive(Clone, Copy)]
struct Pass {
    number: u64,
    passes: u64,
    rows_at_once: u32,
    need: Need,
}

/// It holds about `memory` bytes at most.
pub async fn of_bundles(
    access: &StoreAccess,
    stores: Arc<Stores>,
    memory: usize,
    CompareRows { bundles, patience }: CompareRows,
) -> anyhow::Result<BTreeMap<String, Difference>> {
    let rows_at_once = u32::try_from(memory / BYTES_PER_ROW).unwrap_or(u32::MAX).max(1);
    let reader = Arc::new(Reader {
        access: access.clone(),
        bucket: access.open(&access.bucket)?,
        stores,
        rows_at_once,
        room: Semaphore::new(rows_at_once as usize),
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
    stores: Arc<Stores>,
    rows_at_once: u32,
    /// For that many, among all bundles.
    room: Semaphore,
}

impl Reader {
    async fn difference(&self, sides: &Sides) -> Result<Difference, Failure> {
        let held = self.count(&sides.held).await?;
        let fewer_rows = self.count(&sides.new).await?.fewer_than(&held);
        let lost = self.lost(sides, &fewer_rows).await?;
        let with_rows = RowCounts::default().fewer_than(&held);
        let is_due = |it: &Survival| {
            it.if_rows_in.as_ref().is_none_or(|it| !it.intersection(&with_rows).is_empty())
        };
        let (places, columns): (Vec<_>, _) =
            sides.columns.iter().cloned().enumerate().filter(|it| is_due(&it.1)).unzip();
        let column = self.changed_column(&Sides { columns, ..sides.clone() }).await?;
        Ok(Difference::Found { fewer_rows, lost, column: column.map(|at| places[at]) })
    }

    async fn lost(&self, sides: &Sides, fewer_rows: &BlockSet) -> Result<Option<u64>, Failure> {
        let Some(kept) = &sides.kept else { return Ok(None) };
        let sure = match sides.held.block_column {
            Some(_) => fewer_rows.difference(&kept.except),
            None => fewer_rows.clone(),
        };
        if let Some(blocks) = sure.hull() {
            return Ok(Some(blocks.start));
        }
        let wanted = lost_rows::bytes_wanted(sides, kept).div_ceil(BYTES_PER_ROW as u64);
        let wanted = wanted.clamp(1, self.rows_at_once.into());
        let room = self.room.acquire_many(wanted as u32).await;
        let memory = self.rows_at_once as usize * BYTES_PER_ROW;
        let found =
            lost_rows::find(&rows::Reader { stores: &self.stores, memory }, sides, kept).await;
        drop(room);
        let Err(fault) = found else { return Ok(found.unwrap_or_default()) };
        // The fault does not say whether a file or the store is to blame.
        for (side, columns) in [(&sides.held, &kept.held), (&sides.new, &kept.new)] {
            self.each_file(side, |input| read_all(input, columns), drop).await?;
        }
        Err(Failure::Store(rows::problem(fault)))
    }

    async fn changed_column(&self, sides: &Sides) -> Result<Option<usize>, Failure> {
        // Most often each held row is still there, which one reading shows.
        let pairs = sides.columns.iter().map(|it| Some((&it.held, it.heirs.first()?)));
        if let Some((olds, news)) = pairs.collect::<Option<(Vec<_>, Vec<_>)>>() {
            let [held, new] = [&sides.held, &sides.new].map(rows);
            let may_have_more = held < new && sides.columns.iter().any(|it| it.is_exact);
            if olds.is_empty()
                || !may_have_more && self.keeps(sides, [&olds, &news], Need::Rows).await?
            {
                return Ok(None);
            }
        }
        let (mut olds, mut news) = (Vec::new(), Vec::new());
        'columns: for (at, survival) in sides.columns.iter().enumerate() {
            let Survival { held, heirs, is_exact, leeway, .. } = survival;
            let need = if *is_exact { Need::OnlyValues } else { Need::Values };
            let mut is_lost = *leeway != Leeway::Dropped;
            for heir in heirs {
                let pair = [held, heir];
                let is_kept = if survival.minds_only_nulls() {
                    !self.clears_values(sides, pair).await?
                } else if let Some(error) = survival.rounding() {
                    self.has_sums(sides, pair, error).await?
                } else if *leeway == Leeway::Order {
                    self.keeps(sides, [&[held], &[heir]], Need::Shuffled).await?
                } else if self.keeps(sides, [&[held], &[heir]], need).await? {
                    if *leeway != Leeway::Dropped {
                        olds.push(held);
                        news.push(heir);
                    }
                    true
                } else {
                    *leeway == Leeway::AsMany
                        && self.keeps(sides, [&[held], &[heir]], Need::AsMany).await?
                };
                if is_kept {
                    continue 'columns;
                }
                is_lost = is_lost || self.is_remnant(sides, pair).await?;
            }
            if is_lost {
                return Ok(Some(at));
            }
        }
        // Each value may be there, but in another row.
        let are_together =
            olds.len() < 2 || self.keeps(sides, [&olds, &news], Need::Values).await?;
        Ok((!are_together).then_some(0))
    }

    async fn count(&self, side: &Side) -> Result<RowCounts, Failure> {
        let Some(column) = &side.block_column else { return Ok(RowCounts::of([(0, rows(side))])) };
        let (mut counts, column) = (RowCounts::default(), SourceColumn::new(&column.name, "Int64"));
        let count = |input| counting::of_file(input, column.clone());
        self.each_file(side, count, |its| counts.merge(its)).await?;
        Ok(counts)
    }

    /// Whether the new rows have in their `columns` what the held ones have in theirs.
    async fn keeps(
        &self,
        sides: &Sides,
        [held, new]: [&[&Column]; 2],
        need: Need,
    ) -> Result<bool, Failure> {
        let (rows, rows_at_once) = (rows(&sides.held) + rows(&sides.new), self.rows_at_once);
        let _room = self.room.acquire_many(rows.min(rows_at_once.into()) as u32).await;
        let passes = rows.div_ceil(rows_at_once.into());
        for number in 0..passes {
            let (pass, mut surplus) =
                (Pass { number, passes, rows_at_once, need }, Tally::default());
            for (side, columns, sign) in [(&sides.held, held, -1), (&sides.new, new, 1)] {
                let read = |input| tally(input, side.block_column.as_ref(), columns, pass);
                let add =
                    |Tally(its)| surplus.0.extend(its.into_iter().map(|it| (it.0, sign * it.1)));
                self.each_file(side, read, add).await?;
            }
            surplus.compact();
            let is_exact = matches!(need, Need::OnlyValues | Need::AsMany);
            if surplus.0.iter().any(|it| it.1 < 0 || it.1 > 0 && is_exact) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether nulls have taken the place of values in some block.
    async fn clears_values(
        &self,
        sides: &Sides,
        [held, new]: [&Column; 2],
    ) -> Result<bool, Failure> {
        // A bundle has two entries for each block at most, so one pass holds them.
        let pass = Pass { number: 0, passes: 1, rows_at_once: 4096, need: Need::AsMany };
        let mut gains = BTreeMap::<u64, [i64; 2]>::new();
        for (side, column, sign) in [(&sides.held, &[held], -1), (&sides.new, &[new], 1)] {
            let read = |input| tally(input, side.block_column.as_ref(), column, pass);
            let add = |Tally(its)| {
                for (key, rows) in its {
                    gains.entry(key >> 1).or_default()[key as usize & 1] += sign * rows;
                }
            };
            self.each_file(side, read, add).await?;
        }
        Ok(gains.values().any(|[nulls, values]| *nulls > 0 && *values < 0))
    }

    /// Whether the `new` column is the `held` one, with nulls for some of its values.
    async fn is_remnant(&self, sides: &Sides, [held, new]: [&Column; 2]) -> Result<bool, Failure> {
        let mut turned = sides.clone();
        std::mem::swap(&mut turned.held, &mut turned.new);
        Ok(discriminant(&held.ty) == discriminant(&new.ty)
            && self.clears_values(sides, [held, new]).await?
            && self.keeps(&turned, [&[new], &[held]], Need::Values).await?)
    }

    /// Whether each block has as many floats, with the same sum but for this relative `error`.
    async fn has_sums(
        &self,
        sides: &Sides,
        [held, new]: [&Column; 2],
        error: f64,
    ) -> Result<bool, Failure> {
        let mut gains = BTreeMap::<i64, Sum>::new();
        for (side, column, sign) in [(&sides.held, held, -1), (&sides.new, new, 1)] {
            let read = |input| sums(input, side.block_column.as_ref(), column);
            let add = |its: BTreeMap<i64, Sum>| {
                for (block, it) in its {
                    let gain = gains.entry(block).or_default();
                    gain.values += sign * it.values;
                    gain.total += sign as f64 * it.total;
                    gain.size += it.size;
                }
            };
            self.each_file(side, read, add).await?;
        }
        // Where large amounts cancel, what is left is all error. Only other blocks show their size.
        let size = gains.values().map(|it| it.size).fold(0.0, f64::max);
        Ok(!gains.values().any(|it| it.values < 0 || it.total.abs() > error * size))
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

async fn read_all(input: Input, columns: &[Column]) -> Result<(), Problem> {
    let schema = scan_schema(&Columns::Target(columns.to_vec()))?;
    let mut scan = Scan::start(vec![input], ScanOptions::new(schema));
    while scan.next().await.map_err(read_problem)?.is_some() {}
    Ok(())
}

fn rows(side: &Side) -> u64 {
    side.files.iter().map(|it| it.rows).sum()
}

/// Of the finite floats in one block.
#[derive(Default)]
struct Sum {
    values: i64,
    total: f64,
    /// The total of their absolute values.
    size: f64,
}

async fn sums(
    input: Input,
    block_column: Option<&Column>,
    column: &Column,
) -> Result<BTreeMap<i64, Sum>, Problem> {
    let mut sums = BTreeMap::<i64, Sum>::new();
    let add = |blocks: &[i64], values: &[ArrayRef]| {
        let values = cast(&values[0], &DataType::Float64)?;
        for (block, value) in blocks.iter().zip(values.as_primitive::<Float64Type>()) {
            if let Some(value) = value.filter(|it| it.is_finite()) {
                let sum = sums.entry(*block).or_default();
                sum.values += 1;
                sum.total += value;
                sum.size += value.abs();
            }
        }
        Ok(())
    };
    each_batch(input, block_column, &[column], add).await?;
    Ok(sums)
}

async fn tally(
    input: Input,
    block_column: Option<&Column>,
    columns: &[&Column],
    Pass { number, passes, rows_at_once, need }: Pass,
) -> Result<Tally, Problem> {
    let has_parts = |it: &&Column| {
        matches!(it.ty, ColumnType::String | ColumnType::List(_) | ColumnType::Map { .. })
    };
    let is_shuffled = need == Need::Shuffled && columns.iter().all(has_parts);
    let mut tally = Tally::default();
    let add = |blocks: &[i64], values: &[ArrayRef]| {
        let fields = values.iter().map(|it| SortField::new(it.data_type().clone())).collect();
        let rows = RowConverter::new(fields)?.convert_columns(values)?;
        for (at, block) in blocks.iter().enumerate() {
            let is_full = values.iter().all(|it| it.is_valid(at));
            let hash = if need == Need::AsMany {
                (*block as u64) << 1 | u64::from(is_full)
            } else {
                let mut row = Cow::Borrowed(rows.row(at).data());
                if is_shuffled {
                    row.to_mut().sort_unstable();
                }
                xxh3_64([block.to_le_bytes(), xxh3_64(&row).to_le_bytes()].as_flattened())
            };
            if (is_full || matches!(need, Need::Rows | Need::AsMany)) && hash % passes == number {
                tally.0.push((hash, 1));
            }
        }
        // Equal rows all fall into one pass.
        if tally.0.len() > 2 * rows_at_once as usize {
            tally.compact();
        }
        Ok(())
    };
    each_batch(input, block_column, columns, add).await?;
    tally.compact();
    Ok(tally)
}

/// Shows `visit` the blocks of a file's rows, and their values in these `columns`.
async fn each_batch(
    input: Input,
    block_column: Option<&Column>,
    columns: &[&Column],
    mut visit: impl FnMut(&[i64], &[ArrayRef]) -> Result<(), ArrowError>,
) -> Result<(), Problem> {
    let invalid = |error: ArrowError| Problem::invalid(error.to_string());
    let read = block_column
        .into_iter()
        .chain(columns.iter().copied())
        .unique_by(|it| &it.name)
        .cloned()
        .collect();
    let schema = scan_schema(&Columns::Target(read))?;
    let mut scan = Scan::start(vec![input], ScanOptions::new(schema));
    while let Some(read) = scan.next().await.map_err(read_problem)? {
        let blocks = match block_column {
            Some(_) => cast(read.batch.column(0), &DataType::Int64).map_err(invalid)?,
            None => Arc::new(Int64Array::from_value(0, read.batch.num_rows())),
        };
        let values = columns.iter().map(|it| read.batch[&it.name].clone()).collect_vec();
        visit(blocks.as_primitive::<Int64Type>().values(), &values).map_err(invalid)?;
    }
    Ok(())
}
