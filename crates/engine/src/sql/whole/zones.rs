//! Which times lie where in a table, and how to cut them into periods that are each cheap to read.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::{FieldRef, Schema};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use parquet::file::metadata::RowGroupMetaData;
use rebundle_model::{BundleId, layout};
use serde::{Deserialize, Serialize};

use super::keys::{Times, ordinals};
use super::table::{Subset, WholeTable};
use super::witness::fingerprint;
use crate::sealed::Sealed;
use crate::sql::{Pushdown, prune};
use crate::task::Stores;
use crate::{Fault, Route};

const FILES_AT_ONCE: usize = 32;
/// A row group is cut into about so many periods. A wider zone is of a table in another order, and is cut into fewer.
const PERIODS_IN_GROUP: f64 = 16.0;
const PERIODS_IN_WIDER: f64 = 4.0;
const MAX_GROUP_ROWS: f64 = 2e6;
/// The index of a period with more might not fit on disk.
const MAX_PERIOD_ROWS: f64 = 8e6;

/// Of one column: each file's fingerprint, and its zones that have any value.
pub struct Bounds(pub Vec<(u128, Vec<Zone>)>);

/// Some rows of a file, with their least and greatest value.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Zone {
    pub rows: u64,
    pub bounds: Times,
}

impl Bounds {
    /// They are kept beside the table, so that each file's are read once for all slots and versions.
    pub async fn of(table: &WholeTable, column: &FieldRef, stores: &Stores) -> Result<Self, Fault> {
        let (pin, io) = (&table.version.pin, &stores.io);
        let path = layout::memo(pin.id, BundleId(0), fingerprint(column.name()) as u64);
        let kept = Arc::new(Sealed::new(&stores.data()?, path, &(column.name(), &pin.columns)));
        let reader = Arc::clone(&kept);
        let found = io.spawn(async move { reader.get().await }).await.ok().flatten();
        let found: Option<Vec<(u128, Vec<Zone>)>> =
            found.and_then(|it| rmp_serde::from_slice(&it).ok());
        let mut known: HashMap<_, _> = found.into_iter().flatten().collect();
        let files = table.files().map(fingerprint).collect_vec();
        let new = files.iter().positions(|it| !known.contains_key(it)).collect_vec();
        let each = stream::iter(new.clone()).map(|at| of_groups(table, at, column));
        let found: Vec<_> = each.buffered(FILES_AT_ONCE).try_collect().await?;
        for (&at, zones) in new.iter().zip(found) {
            let zones = match zones {
                Some(zones) => zones,
                None => of_rows(table, at, column).await?,
            };
            known.insert(files[at], zones);
        }
        let all = files.into_iter().map(|it| (it, known[&it].clone())).collect_vec();
        if !new.is_empty() {
            let bytes = rmp_serde::to_vec(&all).expect("a vector takes any bytes");
            _ = io.spawn(async move { kept.put(bytes).await }).await;
        }
        Ok(Self(all))
    }
}

fn times(values: &ArrayRef) -> Option<Times> {
    Times::of(&ordinals(values, false).ok()?)
}

/// None if the footer does not say.
async fn of_groups(
    table: &WholeTable,
    file: usize,
    column: &FieldRef,
) -> Result<Option<Vec<Zone>>, Fault> {
    let (all, column) = (Arc::new(Mutex::new(Vec::new())), Arc::clone(column));
    let seen = Arc::clone(&all);
    let visit = move |group: &RowGroupMetaData| {
        let bounds = prune::bounds(group, &column).filter(|it| it.null_count() == 0);
        let rows = group.num_rows() as u64;
        seen.lock().push(bounds.as_ref().and_then(times).map(|bounds| Zone { rows, bounds }));
    };
    table.visit_groups(file, visit).await?;
    let zones: Option<Vec<_>> = all.lock().drain(..).collect();
    let rows = table.file(file).rows;
    Ok(zones.filter(|all| all.iter().map(|it| it.rows).sum::<u64>() == rows))
}

/// One zone for all, since no part of such a file can be skipped.
async fn of_rows(table: &WholeTable, file: usize, column: &FieldRef) -> Result<Vec<Zone>, Fault> {
    let subset = Some(Subset { files: [file].into(), rows: Pushdown::default() });
    let schema = Arc::new(Schema::new([Arc::clone(column)]));
    let route = Route { source: 0, schema, pushdown: Pushdown::default() };
    let (mut batches, mut all) = (WholeTable { subset, ..table.clone() }.input(route).open(), None);
    while let Some(batch) = batches.try_next().await? {
        Times::of(&ordinals(batch.column(0), false)?)
            .into_iter()
            .for_each(|it| it.add_to(&mut all));
    }
    Ok(Vec::from_iter(all.map(|bounds| Zone { rows: table.file(file).rows, bounds })))
}

/// Where one period ends, and the next begins.
#[derive(Debug, PartialEq)]
pub struct Cut {
    pub time: i64,
    /// About so many.
    pub rows_before: u64,
}

/// Each period has about so many `rows`, or more where its zones are wide.
pub fn cuts(zones: &[Zone], rows: u64) -> Vec<Cut> {
    // From each time on: how many more rows each instant has, and how many more are read for it.
    let mut changes = BTreeMap::<i128, (f64, f64)>::new();
    for Zone { rows, bounds: Times(first, last) } in zones {
        let (start, end, rows) = (i128::from(*first), i128::from(*last) + 1, *rows as f64);
        for (time, sign) in [(start, 1.0), (end, -1.0)] {
            let change = changes.entry(time).or_default();
            *change = (change.0 + sign * rows / (end - start) as f64, change.1 + sign * rows);
        }
    }
    let (mut cuts, mut density, mut read, mut before) = (Vec::<Cut>::new(), 0.0, 0.0, 0.0);
    for ((&start, change), (&end, _)) in changes.iter().tuple_windows() {
        read += change.1;
        density = if read > 0.0 { density + change.0 } else { 0.0 };
        let periods = if read <= MAX_GROUP_ROWS { PERIODS_IN_GROUP } else { PERIODS_IN_WIDER };
        let wanted = (read / periods).min(MAX_PERIOD_ROWS).max(rows as f64);
        let own = density.max(0.0) * (end - start) as f64;
        let pieces = ((own / wanted).round() as i128).clamp(1, end - start);
        let is_due = before - cuts.last().map_or(0.0, |it| it.rows_before as f64) >= wanted * 0.6;
        cuts.extend((i128::from(!is_due)..pieces).map(|at| Cut {
            time: (start + (end - start) * at / pieces) as i64,
            rows_before: (before + own * at as f64 / pieces as f64) as u64,
        }));
        before += own;
    }
    cuts
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cut(zones: &[(i64, i64, u64)]) -> Vec<i64> {
        let zone = |&(first, last, rows)| Zone { rows, bounds: Times(first, last) };
        cuts(&zones.iter().map(zone).collect_vec(), 100).iter().map(|it| it.time).collect()
    }

    #[test]
    fn periods_follow_the_rows_and_read_no_zone_often() {
        assert_eq!(cut(&[(0, 9, 50), (10, 19, 50), (20, 29, 50), (30, 39, 50)]), [20]);
        assert_eq!(cut(&[(0, 99, 200), (100, 199, 400)]), [50, 100, 125, 150, 175]);
        assert_eq!(cut(&[(0, 99, 1_000_000)]).len(), 15);
        assert_eq!(cut(&[(0, 99, 1_000_000); 9]), [25, 50, 75]);
        assert_eq!(cut(&[(7, 7, 9000), (8, 8, 9000)]), [8]);
        assert_eq!(cut(&[(i64::MIN, i64::MAX, 200)]), [0]);
        assert!(cut(&[]).is_empty());
    }
}
