//! Counts the rows in each block of some files.

use std::collections::HashSet;
use std::iter::repeat_n;
use std::mem::take;
use std::sync::{Arc, Mutex};

use itertools::Itertools;
use rebundle_columnar::Input;
use rebundle_model::api::tables::Import;
use rebundle_model::census::{LateCount, RowCounts};
use rebundle_model::connection::StoreAccess;
use rebundle_model::schema::SourceColumn;
use rebundle_model::table::SourceFile;
use rebundle_model::{BundleSet, Coverage, Problem};

use super::Survey;
use super::vouching::{self, Witness};
use crate::steps::scanning;
use crate::stores::{inputs, unless_unreadable};
use crate::{File, Version, blocks};

/// Runs of rows of one block that are held before they are packed. An unsorted file has one a row.
const MAX_UNPACKED: usize = 1 << 20;

/// The sum of the counts of files that are read side by side. Its clones share it.
#[derive(Clone, Default)]
struct Total(Arc<Mutex<RowCounts>>);

impl Total {
    fn add(&self, counts: RowCounts) {
        self.0.lock().expect("no holder panics").merge(counts);
    }

    fn take(&self) -> RowCounts {
        take(&mut self.0.lock().expect("no holder panics"))
    }
}

/// Counts one file's rows, batch by batch.
#[derive(Default)]
pub(crate) struct Counting {
    counts: RowCounts,
    runs: Vec<(u64, u64)>,
}

impl Counting {
    pub fn add(&mut self, blocks: &[i64]) {
        self.runs
            .extend(blocks.iter().dedup_with_count().map(|(rows, it)| (*it as u64, rows as u64)));
        if self.runs.len() >= MAX_UNPACKED {
            self.counts.merge(RowCounts::of(take(&mut self.runs)));
        }
    }

    pub fn finish(mut self) -> RowCounts {
        self.counts.merge(RowCounts::of(self.runs));
        self.counts
    }
}

pub async fn of_file(input: Input, block_column: SourceColumn) -> Result<RowCounts, Problem> {
    let mut counting = Counting::default();
    let add = |_: &_, blocks: &[i64]| {
        counting.add(blocks);
        Ok(())
    };
    blocks::scan(input, vec![block_column.clone()], &block_column.name, None, add).await?;
    Ok(counting.finish())
}

/// The rows of a version's new files, and the bundles that have lost a file since `previous`. In
/// those, the files that are kept are counted too.
pub(crate) async fn of_changes(
    version: &Version<'_>,
    previous: Option<&Import>,
) -> anyhow::Result<(RowCounts, BundleSet)> {
    let place = |file: &SourceFile| (file.bucket.clone(), file.key.clone());
    let kept = version.files.iter().filter(|it| it.schema.is_none());
    let kept: HashSet<_> = kept.map(|it| place(&it.input.file)).collect();
    let earlier = previous.iter().flat_map(|it| &it.listing.files);
    let gone = earlier.filter(|it| !kept.contains(&place(it)));
    let afresh = Arc::new(BundleSet::covering(gone.map(|it| it.blocks)));

    let files = version.files.iter().filter(|file @ File { input, schema, .. }| {
        input.file.rows > 0
            && match schema {
                Some(_) => file.counts().is_none(),
                None => afresh.overlaps(input.file.blocks),
            }
    });
    let (total, column) = (Total::default(), block_column(version.columns, version.block_column));
    version.files.iter().filter_map(File::counts).for_each(|it| total.add(it.clone()));
    let count = |File { input, schema, .. }| {
        let (total, column, afresh) = (total.clone(), column.clone(), afresh.clone());
        async move {
            let mut counts = of_file(input, column).await?;
            counts.0.retain(|bundle, _| schema.is_some() || afresh.contains(*bundle));
            total.add(counts);
            Ok(())
        }
    };
    scanning(files.cloned().collect(), || (), count).await?;
    Ok((total.take(), Arc::unwrap_or_clone(afresh)))
}

/// For files that are imported already. One that cannot be read is no error, as it may be put back.
pub async fn late(access: &StoreAccess, import: &Import) -> anyhow::Result<LateCount> {
    let (total, survey) = (Total::default(), Survey::default());
    let column = block_column(&import.columns, &import.block_column);
    let with_rows = import.listing.files.iter().filter(|it| it.rows > 0).cloned();
    let files = inputs(access, with_rows)?.into_iter().map(File::kept).collect_vec();
    let witness = |file| Witness { is_new: true, ..Witness::of(file) };
    let vouching = vouching::of(files.iter().map(witness));
    let count = |File { name, input, .. }| {
        let (total, survey) = (total.clone(), survey.clone());
        let (access, column) = (access.clone(), column.clone());
        async move {
            let count = || of_file(input.clone(), column.clone());
            let Some(counts) = unless_unreadable(&access, &input, count).await? else {
                return Ok(Some(input.file.blocks));
            };
            let each =
                counts.0.iter().flat_map(|(it, rows)| (it.first_block()..).zip(rows.unpack()));
            // A survey only tells one row of a block from several.
            let blocks = each.flat_map(|(block, rows)| repeat_n(block, rows.min(2) as usize));
            survey.add_blocks(&name, blocks)?;
            total.add(counts);
            Ok(None)
        }
    };
    let unread = BundleSet::covering(scanning(files, || (), count).await?.into_iter().flatten());
    let known = survey.infer(&Coverage::default(), &import.columns).known;
    Ok(LateCount { rows: total.take(), vouching, known, unread })
}

fn block_column(columns: &[SourceColumn], name: &str) -> SourceColumn {
    blocks::column(columns, name).pop().expect("an import has its block column")
}
