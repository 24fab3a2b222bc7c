//! Which times lie where in a table, and how to cut them into periods that are each cheap to read.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, UInt32Array};
use arrow::compute::take;
use arrow::datatypes::{FieldRef, Schema};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::{Itertools, MinMaxResult};
use parking_lot::Mutex;

use super::keys::{Times, ordinals};
use super::table::{Subset, WholeTable};
use crate::sql::{Pushdown, prune};
use crate::{Fault, Route};

const FILES_AT_ONCE: usize = 32;
/// Each row group is read for about so many periods at most.
const READS_PER_GROUP: f64 = 4.0;
/// The index of a period with more might not fit on disk.
const MAX_PERIOD_ROWS: f64 = 8e6;

/// Of one column, in each zone that has any value.
pub struct Bounds(pub Vec<Zone<ArrayRef>>);

/// Some rows of a file, with their least and greatest value.
pub struct Zone<T = Times> {
    pub file: usize,
    pub rows: u64,
    pub bounds: T,
}

impl Bounds {
    pub async fn of(table: &WholeTable, column: &FieldRef) -> Result<Self, Fault> {
        let each = stream::iter(0..table.files().count()).map(|at| of_groups(table, at, column));
        let (found, mut all): (Vec<_>, _) =
            (each.buffered(FILES_AT_ONCE).try_collect().await?, Vec::new());
        for (file, zones) in found.into_iter().enumerate() {
            match zones {
                Some(zones) => all.extend(zones),
                None => all.extend(of_rows(table, file, column).await?),
            }
        }
        Ok(Self(all))
    }
}

/// None if the footer does not say.
async fn of_groups(
    table: &WholeTable,
    file: usize,
    column: &FieldRef,
) -> Result<Option<Vec<Zone<ArrayRef>>>, Fault> {
    let (all, column) = (Arc::new(Mutex::new(Vec::new())), Arc::clone(column));
    let seen = Arc::clone(&all);
    let visit = move |group: &parquet::file::metadata::RowGroupMetaData| {
        let bounds = prune::bounds(group, &column).filter(|it| it.null_count() == 0);
        seen.lock().push(bounds.map(|bounds| Zone { file, rows: group.num_rows() as u64, bounds }));
    };
    table.visit_groups(file, visit).await?;
    let zones: Option<Vec<_>> = all.lock().drain(..).collect();
    let rows = table.file(file).rows;
    Ok(zones.filter(|all| all.iter().map(|it| it.rows).sum::<u64>() == rows))
}

/// A zone for each batch, which stands for a row group.
async fn of_rows(
    table: &WholeTable,
    file: usize,
    column: &FieldRef,
) -> Result<Vec<Zone<ArrayRef>>, Fault> {
    let subset = Some(Subset { files: [file].into(), rows: Pushdown::default() });
    let schema = Arc::new(Schema::new([Arc::clone(column)]));
    let route = Route { source: 0, schema, pushdown: Pushdown::default() };
    let (mut batches, mut all) =
        (WholeTable { subset, ..table.clone() }.input(route).open(), Vec::new());
    while let Some(batch) = batches.try_next().await? {
        let times = ordinals(batch.column(0), false)?;
        let places = match times.iter().zip(0..).filter_map(|(it, at)| Some((it?, at))).minmax() {
            MinMaxResult::NoElements => continue,
            MinMaxResult::OneElement(it) => [it.1; 2],
            MinMaxResult::MinMax(least, greatest) => [least.1, greatest.1],
        };
        let bounds = take(batch.column(0), &UInt32Array::from_iter_values(places), None)?;
        all.push(Zone { file, rows: batch.num_rows() as u64, bounds });
    }
    Ok(all)
}

/// The first time of each period but the first. Each has about so many `rows`, or more where its zones are wide.
pub fn cuts(zones: &[Zone], rows: usize) -> Vec<i64> {
    // From each time on: how many more rows each instant has, and how many more are read for it.
    let mut changes = BTreeMap::<i128, (f64, f64)>::new();
    for Zone { rows, bounds: Times(first, last), .. } in zones {
        let (start, end, rows) = (i128::from(*first), i128::from(*last) + 1, *rows as f64);
        for (time, sign) in [(start, 1.0), (end, -1.0)] {
            let change = changes.entry(time).or_default();
            *change = (change.0 + sign * rows / (end - start) as f64, change.1 + sign * rows);
        }
    }
    let (mut cuts, mut density, mut read, mut held) = (Vec::new(), 0.0, 0.0, 0.0);
    for ((&start, change), (&end, _)) in changes.iter().tuple_windows() {
        read += change.1;
        density = if read > 0.0 { density + change.0 } else { 0.0 };
        let wanted = (read / READS_PER_GROUP).min(MAX_PERIOD_ROWS).max(rows as f64);
        if held >= wanted * 0.75 {
            cuts.push(start as i64);
            held = 0.0;
        }
        let own = density.max(0.0) * (end - start) as f64;
        let pieces = ((own / wanted).round() as i128).clamp(1, end - start);
        cuts.extend((1..pieces).map(|at| (start + (end - start) * at / pieces) as i64));
        held = if pieces > 1 { own / pieces as f64 } else { held + own };
    }
    cuts
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cut(zones: &[(i64, i64, u64)]) -> Vec<i64> {
        let zone = |&(first, last, rows)| Zone { file: 0, rows, bounds: Times(first, last) };
        cuts(&zones.iter().map(zone).collect_vec(), 100)
    }

    #[test]
    fn periods_follow_the_rows_and_read_no_zone_often() {
        assert_eq!(cut(&[(0, 9, 50), (10, 19, 50), (20, 29, 50), (30, 39, 50)]), [20]);
        assert_eq!(cut(&[(0, 99, 200), (100, 199, 4000)]), [50, 125, 150, 175]);
        assert_eq!(cut(&[(0, 99, 1000); 9]), [25, 50, 75]);
        assert_eq!(cut(&[(7, 7, 9000), (8, 8, 9000)]), [8]);
        assert_eq!(cut(&[(i64::MIN, i64::MAX, 200)]), [0]);
        assert!(cut(&[]).is_empty());
    }
}
