//! Seeks the rows of some files among those of others, each as often as it is there.

use std::collections::BTreeSet;
use std::slice::from_ref;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;
use itertools::Itertools;
use rebundle_model::row_sums::{FindRows, LostRows, Missing};
use rebundle_model::schema::SourceColumn;
use rebundle_model::{BlockSet, BundleId};

use super::hashes;
use crate::columns::{self, find, may_be_stamp, names_a_fork};
use crate::passes::{Entries, Passes, Tally};
use crate::steps::concurrently;
use crate::stores::{Buckets, footer, inputs};
use crate::{File, blocks};

/// Some files, and the columns that they are read with.
#[derive(Clone, Copy)]
pub struct Side<'a> {
    pub files: &'a [File],
    pub columns: &'a [SourceColumn],
}

/// Of the `old` side's columns, all count.
#[derive(Clone, Copy)]
pub struct Search<'a> {
    pub old: Side<'a>,
    pub new: Side<'a>,
    pub block_column: &'a str,
}

/// Where no old file has a column, the new ones may fill it.
pub async fn find_rows(access: &dyn Buckets, question: FindRows) -> anyhow::Result<Missing> {
    let FindRows { old, new } = question;
    let open = |input| async move {
        Ok(File { schema: Some(footer(&input).await?.schema().clone()), ..File::kept(input) })
    };
    let old_files = concurrently(inputs(access, old.files)?, || (), open).await?;
    let new_files = inputs(access, new.files)?.into_iter().map(File::kept).collect_vec();
    let mut parts = vec![(old.blocks, Vec::new())];
    for column in old.columns {
        let has_it = |file: &&File| {
            let field = file.schema.as_ref().and_then(|it| it.field_with_name(&column.name).ok());
            field.is_some_and(|it| !it.data_type().is_null())
        };
        let with = old_files.iter().filter(has_it).map(|it| it.input.file.blocks).collect();
        let split = |(blocks, columns): (BlockSet, Vec<_>)| {
            let more = [&columns[..], from_ref(&column)].concat();
            [(blocks.intersection(&with), more), (blocks.difference(&with), columns)]
        };
        parts = parts.into_iter().flat_map(split).filter(|it| !it.0.is_empty()).collect();
    }
    let mut missing = Missing::default();
    for (blocks, columns) in &parts {
        let search = Search {
            old: Side { files: &old_files, columns },
            new: Side { files: &new_files, columns: &new.columns },
            block_column: &old.block_column,
        };
        missing.merge(search.run(blocks).await?);
    }
    Ok(missing)
}

impl Search<'_> {
    pub async fn run(&self, blocks: &BlockSet) -> anyhow::Result<Missing> {
        let all = self.old.columns.iter().filter(|it| it.name != self.block_column);
        let all = all.cloned().collect_vec();
        let Found { lost: rows, files, .. } = self.in_columns(blocks, &all).await?;
        let Some(first) = rows.blocks().hull() else { return Ok(Missing::default()) };
        let files = files.into_iter().map(|it| self.old.files[it as usize].name.clone()).collect();

        let (sample, mut same) =
            (blocks.intersection(&BundleId::of_block(first.start).blocks().into()), Vec::new());
        let (mut columns, mut may_be_stamps) = (BTreeSet::new(), true);
        for column in all {
            let Found { lost, sought, .. } = self.in_columns(&sample, from_ref(&column)).await?;
            if lost.count() == 0 {
                same.push(column);
            } else {
                may_be_stamps &= may_be_stamp(&column) || lost.count() == sought;
                may_be_stamps &= !names_a_fork(&column.name);
                columns.insert(column.name);
            }
        }
        if self.in_columns(&sample, &same).await?.lost.count() > 0 {
            (columns, may_be_stamps) = Default::default();
        }
        Ok(Missing { rows, files, columns, may_be_stamps })
    }

    async fn in_columns(
        &self,
        wanted: &BlockSet,
        counted: &[SourceColumn],
    ) -> anyhow::Result<Found> {
        let Self { old, new, block_column } = *self;
        let read = [old, new].map(|side| {
            let own = counted.iter().filter_map(|it| find(side.columns, &it.name)).cloned();
            own.chain(blocks::column(side.columns, block_column)).collect_vec()
        });
        let mut found = Found::default();
        let note = |entries: &Entries<u64, Seen>| {
            for (&(block, _), seen) in entries {
                found.sought += u64::from(seen.old);
                if seen.old > seen.new {
                    found.lost.add(block, (seen.old - seen.new).into());
                    found.files.insert(seen.file);
                }
            }
            Ok(())
        };
        let files = &old.files.iter().chain(new.files).collect_vec();
        let tally = Rows { old_files: old.files.len(), columns: columns::schema(counted)? };
        let of_file = |place: usize| read[usize::from(place >= old.files.len())].clone();
        Passes { files, block_column, progress: &() }
            .run_by_file(wanted, of_file, tally, note)
            .await?;
        Ok(found)
    }
}

#[derive(Default)]
struct Found {
    sought: u64,
    lost: LostRows,
    /// The places of the old files that had those.
    files: BTreeSet<u32>,
}

/// Counts each row in the old files, which are the first, and in the new.
#[derive(Clone)]
struct Rows {
    old_files: usize,
    columns: SchemaRef,
}

#[derive(Clone, Copy)]
struct Seen {
    old: u32,
    new: u32,
    /// The first that has it.
    file: u32,
}

impl Tally for Rows {
    type Key = u64;
    type Value = Seen;

    fn entries(&self, file: usize, batch: &RecordBatch) -> Result<Vec<(u64, Seen)>, ArrowError> {
        let mut rows = vec![0; batch.num_rows()];
        for column in self.columns.fields() {
            hashes::add(&mut rows, &hashes::of_column(batch, column)?);
        }
        let is_old = file < self.old_files;
        let seen = Seen { old: is_old.into(), new: (!is_old).into(), file: file as u32 };
        Ok(rows.into_iter().map(|it| (it, seen)).collect())
    }

    fn merge(a: Seen, b: Seen) -> Seen {
        let (old, new) = (a.old.saturating_add(b.old), a.new.saturating_add(b.new));
        Seen { old, new, file: a.file.min(b.file) }
    }
}
