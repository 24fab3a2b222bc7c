//! Indexes hashes and a function's keys, and compares the indexes.

mod compare;
mod segments;
mod sightings;
mod sorter;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use arrow::array::{AsArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Schema, UInt64Type};
use futures::TryStreamExt;
use itertools::Itertools;
use rebundle_columnar::scan_schema;
use rebundle_model::hash_keys::{
    Computed, FindNull, HashInspection, IndexColumn, IndexKeys, KeyedFunction, Segment, ShowKey,
    TieKeys,
};
use rebundle_model::inspection_link::Encoded;
use rebundle_model::table::{SourceFile, TablePin};
use rebundle_model::{BlockSet, BundleId, Problem};
use rebundle_sources::stores::store_problem;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::timeout;

use self::compare::{compare, merge};
use self::segments::SegmentWriter;
use self::sightings::{BOTH_SIDES, Sighting, fingerprints};
use super::{Room, answer};
use crate::Fault;
use crate::check::cells;
use crate::sample::Sample;
use crate::sql::{SqlFunction, TieInputs, Ties, Unknown, Whole, block_first};
use crate::task::Stores;

const READERS: usize = 4;
const WAITING_BATCHES: usize = 32;
/// A function may compute for ever. Each file and each byte add to its time.
const LEAST_TIME: Duration = Duration::from_secs(2 * 60);
const TIME_PER_FILE: Duration = Duration::from_secs(1);
const SLOWEST_BYTES_PER_SECOND: u64 = 5 << 20;

pub async fn inspect(
    stores: Arc<Stores>,
    room: Room,
    question: HashInspection,
) -> Result<Encoded, Problem> {
    match question {
        HashInspection::IndexColumn(it) => answer(it, |it| index_column(stores, room, it)).await,
        HashInspection::Compare(it) => {
            let store = stores.data()?;
            answer(it, |it| compare(store, room, it)).await
        }
        HashInspection::Merge(it) => {
            let store = stores.data()?;
            answer(it, |it| merge(store, room, it)).await
        }
        HashInspection::IndexKeys(it) => answer(it, |it| index_keys(stores, room, it)).await,
        HashInspection::FindNull(it) => answer(it, |it| find_null(stores, room, it)).await,
        HashInspection::ShowKey(it) => answer(it, |it| show_key(stores, room, it)).await,
    }
}

async fn index_column(
    stores: Arc<Stores>,
    room: Room,
    IndexColumn { source, column, files }: IndexColumn,
) -> Result<Vec<Segment>> {
    let (sender, mut read) = mpsc::channel(WAITING_BATCHES);
    let mut readers = JoinSet::new();
    for files in files.chunks(files.len().div_ceil(READERS)) {
        let (stores, source, column) = (stores.clone(), source.clone(), column.clone());
        readers.spawn(read_column(stores, source, column, files.to_vec(), sender.clone()));
    }
    drop(sender);
    let mut writer = SegmentWriter::new(stores.data()?, source.id, room.budget().operators());
    while let Some(sightings) = read.recv().await {
        writer.add(sightings).await?;
    }
    readers.join_all().await.into_iter().collect::<Result<(), _>>()?;
    Ok(writer.finish().await?)
}

async fn read_column(
    stores: Arc<Stores>,
    source: TablePin,
    column: String,
    files: Vec<SourceFile>,
    sightings: mpsc::Sender<Vec<Sighting>>,
) -> Result<(), Problem> {
    let Some(blocks) = files.iter().map(|file| file.blocks).collect::<BlockSet>().hull() else {
        return Ok(());
    };
    let field = scan_schema(&source.columns)?.field_with_name(&column).map_err(invalid)?.clone();
    let read = block_first(&source, &Schema::new([Arc::new(field)]))?;
    let all = (BundleId::of_block(blocks.start), vec![files]);
    let table = Sample::new(std::slice::from_ref(&source), &[read], &all, &stores)?;
    let mut batches = table.inputs(blocks)[0].open();
    let unread = |fault: Fault| table.unread().unwrap_or_else(|| invalid(fault));
    while let Some(batch) = batches.try_next().await.map_err(unread)? {
        let blocks = cast(batch.column(0), &DataType::UInt64).map_err(invalid)?;
        let hashes = fingerprints(batch.columns().last().expect("it has the block column"));
        let rows = hashes.map_err(invalid)?.into_iter().zip(blocks.as_primitive::<UInt64Type>());
        let seen = rows.filter_map(|(hash, block)| Some(Sighting::new(hash?, block?, BOTH_SIDES)));
        if sightings.send(seen.dedup().collect()).await.is_err() {
            break;
        }
    }
    Ok(())
}

async fn index_keys(
    stores: Arc<Stores>,
    room: Room,
    IndexKeys(keys): IndexKeys,
) -> Result<Computed<Vec<Segment>>> {
    let (table, memory) = (keys.function.sources[0].id, room.budget().operators() / 2);
    let mut writer = SegmentWriter::new(stores.data()?, table, memory);
    let index = async move |mut tie: TieInputs<'_>| {
        let (inputs, nulls_count) = (tie.need.hashes.len(), tie.need.nulls_count);
        for input in 0..inputs {
            let sides = if inputs == 1 { BOTH_SIDES } else { 1 << input };
            let add = async |bundle: BundleId, batch: &RecordBatch| {
                let keys = of_rows(batch, nulls_count)?.into_iter().flatten();
                let seen = keys.map(|key| Sighting::new(key, bundle.first_block(), sides));
                writer.add(seen.collect()).await.map_err(|it| {
                    match store_problem(&it).is_outage() {
                        true => Fault::Store(it.to_string()),
                        false => Fault::node("the store did not take an index", &it.to_string()),
                    }
                })
            };
            tie.visit(input, add).await?;
        }
        writer.finish().await.map_err(|it| Unknown::Unread(store_problem(it)))
    };
    with_keys(stores, room, keys, index).await
}

async fn find_null(
    stores: Arc<Stores>,
    room: Room,
    FindNull(keys): FindNull,
) -> Result<Computed<bool>> {
    let find = async |mut tie: TieInputs<'_>| {
        let mut has_null = false;
        let look = async |_, batch: &RecordBatch| {
            has_null |= batch.columns().iter().any(|it| it.logical_null_count() > 0);
            Ok(())
        };
        let outcome = tie.visit(1, look).await;
        if has_null { Ok(true) } else { outcome.map(|()| false) }
    };
    with_keys(stores, room, keys, find).await
}

async fn show_key(
    stores: Arc<Stores>,
    room: Room,
    ShowKey(keys, wanted): ShowKey,
) -> Result<Computed<Option<String>>> {
    let is_it = move |key: u128| Sighting::new(key, 0, 0).fingerprint() == wanted;
    let show = async move |mut tie: TieInputs<'_>| {
        let mut shown = None;
        for input in 0..tie.need.hashes.len() {
            let find = async |_, batch: &RecordBatch| {
                if let Some(row) = of_rows(batch, true)?.into_iter().flatten().position(is_it) {
                    shown = cells(batch, row)?.into_iter().flatten().next();
                }
                Ok(())
            };
            tie.visit(input, find).await?;
        }
        Ok(shown)
    };
    with_keys(stores, room, keys, show).await
}

/// The function gets a thread that can be left, since it need not yield.
async fn with_keys<T: Send + 'static>(
    stores: Arc<Stores>,
    room: Room,
    keys: TieKeys,
    work: impl AsyncFnOnce(TieInputs<'_>) -> Result<T, Unknown> + Send + 'static,
) -> Result<Computed<T>> {
    let time = |bytes| TIME_PER_FILE + Duration::from_secs(bytes / SLOWEST_BYTES_PER_SECOND);
    let times = keys.files.iter().flatten().map(|file| time(file.bytes));
    let deadline = LEAST_TIME + times.sum::<Duration>();
    let runtime = room.operators()?;
    let computing = spawn_blocking(move || {
        Handle::current().block_on(async {
            let KeyedFunction { function, sources, whole, block_column, submitted_at } =
                &*keys.function;
            let whole = &Whole::new(whole, block_column, &stores, &room.scratch)
                .map_err(Unknown::Unread)?;
            let sql =
                SqlFunction::plan(function, sources, whole, *submitted_at, Ties::Bundles, &runtime);
            let sql = sql.await.map_err(Unknown::Unread)?;
            work(TieInputs::new(&keys, &sql, &stores)).await
        })
    });
    match timeout(deadline, computing).await {
        Ok(Ok(Ok(found))) => Ok(Ok(found)),
        Ok(Ok(Err(Unknown::Function(cause)))) => Ok(Err(cause)),
        Ok(Ok(Err(Unknown::Unread(problem)))) => Err(problem.into()),
        Ok(Err(stopped)) => Ok(Err(Fault::panicked(&*stopped.try_into_panic()?).to_string())),
        Err(_) => Ok(Err(format!("that did not finish in {} s", deadline.as_secs()))),
    }
}

/// A fingerprint of each row's keys. None for a row that matches no other.
fn of_rows(keys: &RecordBatch, nulls_count: bool) -> Result<Vec<Option<u128>>, Fault> {
    let mut rows = vec![Some(0_u128); keys.num_rows()];
    for column in keys.columns() {
        for (row, hash) in rows.iter_mut().zip(fingerprints(column)?) {
            let hash = hash.or(nulls_count.then_some(0));
            *row = row.zip(hash).map(|(earlier, hash)| earlier.rotate_left(1) ^ hash);
        }
    }
    Ok(rows)
}

fn invalid(error: impl ToString) -> Problem {
    Problem::invalid(error.to_string())
}
