//! Finds a held row that a bundle's new rows lack, by the hashes that a diff counts.
//!
//! The last bits of a total of floats depend on the order of its rows, which two equal exports need
//! not share. So floats that differ by no more than that are taken as equal.

use std::cmp::Ordering;
use std::iter::zip;
use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, new_null_array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type, SchemaRef, UInt64Type};
use itertools::{Itertools, chain};
use rebundle_columnar::scan_schema;
use rebundle_model::BlockSet;
use rebundle_model::diff::changes_of_sign;
use rebundle_model::inspection::{KeptRows, Side, Sides};
use rebundle_model::schema::{Column, ColumnType, Columns};
use rebundle_model::table::SourceFile;

use super::rows::{Compared, HELD, NEW, Reader, bytes_per_row, surplus};
use super::shares::{Row, Shares};
use crate::Fault;
use crate::row_checks::Key;

/// The memory that [`find`] takes to need no scratch disk.
pub fn bytes_wanted(sides: &Sides, kept: &KeptRows) -> u64 {
    let floats = kept.new.iter().filter(|it| rounding(&it.ty).is_some()).count();
    sides.files().map(|it| it.rows).sum::<u64>() * bytes_per_row(floats)
}

/// The block of such a row. In a table without blocks, that is 0.
pub async fn find(
    reader: &Reader<'_>,
    sides: &Sides,
    kept: &KeptRows,
) -> Result<Option<u64>, Fault> {
    if kept.new.is_empty() {
        return Ok(None);
    }
    let (search, bytes) = (Search { reader, sides, kept }, bytes_wanted(sides, kept));
    let lost = search.exactly(bytes).await?;
    match lost {
        Some(block) if kept.new.iter().any(|it| rounding(&it.ty).is_some()) => {
            search.but_for_rounding(bytes, block).await
        }
        lost => Ok(lost),
    }
}

/// The share of its size by which a float may differ. That is about what another order does to a sum
/// of millions of doubles, and two steps of a narrow float that was rounded from one.
fn rounding(ty: &ColumnType) -> Option<f64> {
    match ty {
        ColumnType::Double => Some(1e-12),
        ColumnType::Float => Some(2.0 * f64::from(f32::EPSILON)),
        _ => None,
    }
}

struct Search<'a> {
    reader: &'a Reader<'a>,
    sides: &'a Sides,
    kept: &'a KeptRows,
}

/// The held rows and the new ones, each with its block as its place.
enum Dealt<'a> {
    Shares([Shares<'a>; 2]),
    /// A value in this block cannot have the new type.
    Lost(u64),
}

/// How rows are read: the columns at the places `hashed`, and those at the others as floats.
struct View {
    hashed: Vec<usize>,
    floats: Vec<usize>,
    compared: Compared,
}

impl<'a> Search<'a> {
    async fn exactly(&self, bytes: u64) -> Result<Option<u64>, Fault> {
        let sides = match self.deal(&self.view(|_| false)?, bytes).await? {
            Dealt::Shares(sides) => sides,
            Dealt::Lost(block) => return Ok(Some(block)),
        };
        for share in 0..sides[0].count() {
            let surplus = surplus(&sides, share)?;
            if surplus.values().any(|it| *it < 0) {
                let is_lost =
                    |row: Row| if surplus[&row.hash] < 0 { Break(row.place) } else { Continue(()) };
                return sides[0].search(share, is_lost);
            }
        }
        Ok(None)
    }

    /// It stays with the block that is `lost` by exact values, if the rows that differ in nothing but
    /// their floats are too many to hold.
    async fn but_for_rounding(&self, bytes: u64, lost: u64) -> Result<Option<u64>, Fault> {
        let view = self.view(|it| rounding(&it.ty).is_some())?;
        let errors = self.kept.new.iter().filter_map(|it| rounding(&it.ty)).collect_vec();
        let most_rows = 2 * self.reader.memory / bytes_per_row(errors.len()) as usize;
        let sides = match self.deal(&view, bytes).await? {
            Dealt::Shares(sides) => sides,
            Dealt::Lost(block) => return Ok(Some(block)),
        };
        for share in 0..sides[0].count() {
            let (mut held, mut new, mut room) = (Vec::new(), Vec::new(), most_rows);
            for (side, rows) in zip(&sides, [&mut held, &mut new]) {
                let add = |row: Row| {
                    rows.push((row.hash, Box::<[f64]>::from(row.floats), row.place));
                    room = room.saturating_sub(1);
                    if room == 0 { Break(lost) } else { Continue(()) }
                };
                if let Some(lost) = side.search(share, add)? {
                    return Ok(Some(lost));
                }
                rows.sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| order(&a.1, &b.1, &[])));
            }
            let mut new = new.iter();
            for (hash, floats, block) in &held {
                let mut orders =
                    new.by_ref().map(|it| it.0.cmp(hash).then(order(&it.1, floats, &errors)));
                if orders.find(|it| it.is_ge()) != Some(Ordering::Equal) {
                    return Ok(Some(*block));
                }
            }
        }
        Ok(None)
    }

    fn view(&self, is_float: impl Fn(&Column) -> bool) -> Result<View, Fault> {
        let KeptRows { held, new, .. } = self.kept;
        let (floats, hashed): (Vec<_>, Vec<_>) = (0..new.len()).partition(|at| is_float(&new[*at]));
        // Whether a float is null is hashed too.
        let nulls = floats.iter().map(|at| Column::new(&new[*at].name, ColumnType::Boolean));
        let columns = chain(hashed.iter().map(|at| new[*at].clone()), nulls).collect_vec();
        let signs = changes_of_sign(held, &columns[..hashed.len()]);
        let Key { hasher, schema } = Key::of(columns)?;
        Ok(View { hashed, floats, compared: Compared { hasher, schema, signs } })
    }

    async fn deal(&self, view: &View, bytes: u64) -> Result<Dealt<'a>, Fault> {
        let mut sides = [&self.sides.held, &self.sides.new].map(|side| {
            let rows = side.files.iter().map(|it| it.rows).sum();
            self.reader.shares(bytes, rows, view.floats.len())
        });
        for (side, shares) in zip([HELD, NEW], &mut sides) {
            if let Some(block) = self.deal_side(view, side, shares).await? {
                return Ok(Dealt::Lost(block));
            }
        }
        Ok(Dealt::Shares(sides))
    }

    /// Adds those rows of a `side` that count. It stops at one that cannot have the new types, and gives its block.
    async fn deal_side(
        &self,
        view: &View,
        side: i64,
        shares: &mut Shares<'_>,
    ) -> Result<Option<u64>, Fault> {
        let none = BlockSet::default();
        let (Side { files, block_column }, columns, except) = match side {
            HELD => (&self.sides.held, &self.kept.held, &self.kept.except),
            _ => (&self.sides.new, &self.kept.new, &none),
        };
        let bucket = self.reader.stores.data_bucket();
        let files: Vec<SourceFile> = files.iter().map(|it| it.as_source(bucket)).collect();
        let read = chain(block_column, columns).unique_by(|it| &it.name).cloned().collect();
        let types = scan_schema(&Columns::Target(self.kept.new.clone()))?;
        let mut scan = self.reader.scan(&files, &scan_schema(&Columns::Target(read))?)?;
        while let Some(read) = scan.next().await? {
            let blocks = match block_column {
                Some(_) => cast(read.batch.column(0), &DataType::UInt64)?,
                None => new_null_array(&DataType::UInt64, read.batch.num_rows()),
            };
            let (values, is_intact) = in_new_types(&read.batch, [columns, &self.kept.new], &types);
            let mut hashed = view.hashed.iter().map(|at| values[*at].clone()).collect_vec();
            let mut floats = Vec::new();
            for at in &view.floats {
                hashed.push(Arc::new(arrow::compute::is_null(&values[*at])?));
                floats.push(cast(&values[*at], &DataType::Float64)?);
            }
            let names = view.compared.schema.fields().iter().map(|it| it.name());
            let hashes =
                view.compared.hashes(&RecordBatch::try_from_iter(zip(names, hashed))?, side);
            let mut own = Vec::new();
            for (at, (hash, block)) in zip(hashes, blocks.as_primitive::<UInt64Type>()).enumerate()
            {
                if block.is_some_and(|it| except.contains(it)) {
                    continue;
                }
                let block = block.unwrap_or(0);
                if !is_intact {
                    return Ok(Some(block));
                }
                let value = |it: &ArrayRef| match it.is_valid(at) {
                    true => it.as_primitive::<Float64Type>().value(at),
                    false => 0.0,
                };
                own.clear();
                own.extend(floats.iter().map(value));
                shares.add(Row { hash, place: block, floats: &own })?;
            }
        }
        Ok(None)
    }
}

/// A published table may have other types. It also says whether each value has survived that.
fn in_new_types(
    batch: &RecordBatch,
    [own, new]: [&[Column]; 2],
    types: &SchemaRef,
) -> (Vec<ArrayRef>, bool) {
    let mut is_intact = true;
    let each = zip(zip(own, new), types.fields()).map(|((own, new), field)| {
        let values = &batch[&own.name];
        if own.ty.to_string() == new.ty.to_string() {
            return values.clone();
        }
        let goes_back =
            |it: &ArrayRef| cast(it, values.data_type()).is_ok_and(|it| *it == **values);
        cast(values, field.data_type()).ok().filter(goes_back).unwrap_or_else(|| {
            is_intact = false;
            new_null_array(field.data_type(), values.len())
        })
    });
    (each.collect(), is_intact)
}

/// Takes floats as equal that are within their place's share of `errors`.
fn order(a: &[f64], b: &[f64], errors: &[f64]) -> Ordering {
    let each = zip(a, b).enumerate().map(|(at, (a, b))| {
        let error = errors.get(at).unwrap_or(&0.0) * a.abs().min(b.abs());
        match a.partial_cmp(b) {
            _ if (a - b).abs() <= error && error.is_finite() => Ordering::Equal,
            Some(order) => order,
            None => a.is_nan().cmp(&b.is_nan()),
        }
    });
    each.fold(Ordering::Equal, Ordering::then)
}
