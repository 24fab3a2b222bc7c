//! Finds what a bundle's new rows lack of its held ones: first by each block's count, then row by row.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use rebundle_columnar::{Input, Scan, ScanOptions, scan_schema};
use rebundle_model::census::RowCounts;
use rebundle_model::connection::StoreAccess;
use rebundle_model::inspection::{CompareRows, Difference, KeptRows, Side, Sides};
use rebundle_model::schema::{Column, Columns, SourceColumn};
use rebundle_model::{BlockSet, Problem};
use rebundle_sources::counting;
use rebundle_sources::stores::{read_problem, unless_unreadable};
use tokio::sync::Semaphore;

use super::files::by_key;
use super::{Room, lost_rows, rows};
use crate::task::Stores;

pub async fn of_bundles(
    access: &StoreAccess,
    stores: Arc<Stores>,
    room: &Room,
    CompareRows { bundles, patience }: CompareRows,
) -> anyhow::Result<BTreeMap<String, Difference>> {
    let memory = u32::try_from(room.budget().operators()).unwrap_or(u32::MAX);
    let (scratch, room) = (room.scratch.clone(), Semaphore::new(memory as usize));
    let comparer = Arc::new(Comparer { access: access.clone(), stores, memory, room, scratch });
    let compare = |sides: Sides| {
        let comparer = comparer.clone();
        async move {
            match comparer.difference(&sides).await {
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

struct Comparer {
    access: StoreAccess,
    stores: Arc<Stores>,
    memory: u32,
    /// For that many bytes, among all bundles.
    room: Semaphore,
    scratch: PathBuf,
}

impl Comparer {
    async fn difference(&self, sides: &Sides) -> Result<Difference, Failure> {
        let held = self.count(&sides.held).await?;
        let fewer_rows = self.count(&sides.new).await?.fewer_than(&held);
        Ok(Difference::Found { lost: self.lost(sides, &sides.kept, &fewer_rows).await? })
    }

    async fn count(&self, side: &Side) -> Result<RowCounts, Failure> {
        let Some(column) = &side.block_column else {
            return Ok(RowCounts::of([(0, side.files.iter().map(|it| it.rows).sum())]));
        };
        let (mut counts, column) = (RowCounts::default(), SourceColumn::new(&column.name, "Int64"));
        let count = |input| counting::of_file(input, column.clone());
        self.each_file(side, count, |its| counts.merge(its)).await?;
        Ok(counts)
    }

    async fn lost(
        &self,
        sides: &Sides,
        kept: &KeptRows,
        fewer_rows: &BlockSet,
    ) -> Result<Option<u64>, Failure> {
        let sure = match sides.held.block_column {
            Some(_) => fewer_rows.difference(&kept.except),
            None => fewer_rows.clone(),
        };
        if let Some(blocks) = sure.hull() {
            return Ok(Some(blocks.start));
        }
        let wanted = lost_rows::bytes_wanted(sides, kept).min(self.memory.into());
        let room = self.room.acquire_many(wanted as u32).await;
        let reader = rows::Reader {
            stores: &self.stores,
            memory: self.memory as usize,
            scratch: &self.scratch,
        };
        let fault = match lost_rows::find(&reader, sides, kept).await {
            Ok(lost) => return Ok(lost),
            Err(fault) => fault,
        };
        drop(room);
        // The fault does not say whether a file or the store is to blame.
        for (side, columns) in [(&sides.held, &kept.held), (&sides.new, &kept.new)] {
            self.each_file(side, |input| read_all(input, columns), drop).await?;
        }
        Err(Failure::Store(rows::problem(fault)))
    }

    async fn each_file<T, F: Future<Output = Result<T, Problem>>>(
        &self,
        side: &Side,
        read: impl Fn(Input) -> F,
        mut take: impl FnMut(T),
    ) -> Result<(), Failure> {
        let store = self.stores.data().map_err(Failure::Store)?;
        for file in &side.files {
            let input = Input { store: store.clone(), file: file.as_source(&self.access.bucket) };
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
