//! Finds the nulls and placeholders of a column that may stand for missing values.

use std::collections::BTreeMap;
use std::iter::zip;
use std::slice::from_ref;

use arrow::array::RecordBatch;
use arrow::error::ArrowError;
use itertools::Itertools;
use rebundle_model::BundleId;
use rebundle_model::likeness::Excerpt;
use rebundle_model::schema::SourceColumn;

use super::hashes::{self, is_placeholder};
use crate::columns::find;
use crate::passes::{Entries, Passes, Tally};
use crate::stores::{Buckets, inputs};
use crate::{File, blocks};

/// A stretch of nulls that is less likely than this to be in a bundle by chance is a hole.
const CHANCE: f64 = 1e-6;

/// How many of each kind a column has in one block.
#[derive(Clone, Copy, Default)]
pub struct Cells {
    nulls: u64,
    placeholders: u64,
    values: u64,
}

impl Cells {
    pub fn as_nulls(self) -> Self {
        Self { nulls: self.rows(), ..Self::default() }
    }

    pub fn rows(self) -> u64 {
        self.nulls + self.placeholders + self.values
    }

    fn is_null(self) -> bool {
        self.nulls == self.rows()
    }
}

/// For each block that has rows, in order.
pub async fn count(
    access: &dyn Buckets,
    excerpt: &Excerpt,
    name: &str,
) -> anyhow::Result<BTreeMap<BundleId, Vec<Cells>>> {
    let mut all = BTreeMap::<_, Vec<_>>::new();
    let Some(column) = find(&excerpt.columns, name) else { return Ok(all) };
    let read =
        [&blocks::column(&excerpt.columns, &excerpt.block_column), from_ref(column)].concat();
    let files = inputs(access, excerpt.files.clone())?.into_iter().map(File::kept).collect_vec();
    let note = |entries: &Entries<(), Cells>| {
        for ((block, ()), cells) in entries {
            all.entry(BundleId::of_block(*block)).or_default().push(*cells);
        }
        Ok(())
    };
    let files = &files.iter().collect_vec();
    let passes = Passes { files, block_column: &excerpt.block_column, progress: &() };
    passes.run(&excerpt.blocks, &read, Kinds(column.clone()), note).await?;
    Ok(all)
}

/// Whether a column that `has` these cells, for those that it `had`, may lack values: it has fewer in a block, or
/// hides its nulls behind placeholders. True values that fill nulls may have a few zeros among them, or any number if the old ones did.
pub fn may_lack_values(had: &[Cells], has: &[Cells]) -> bool {
    let [old, new] = [had, has].map(|it| it.iter().copied().fold(Cells::default(), Kinds::merge));
    let filled = (new.values + old.rows()).saturating_sub(old.values + new.rows());
    let are_true =
        filled > 0 && (old.placeholders > 0 || old.values == 0 || filled > new.placeholders);
    zip(had, has).any(|(had, has)| {
        has.values < had.values || has.rows() - has.nulls < had.rows() - had.nulls
    }) || new.nulls < old.nulls && new.placeholders > old.placeholders && !are_true
}

/// Whether the nulls of a bundle's `blocks` come only by whole blocks, or in a longer stretch than chance explains.
/// The latter goes for placeholders too, in a column that has them nowhere else.
pub fn has_hole(blocks: &[Cells]) -> bool {
    let has_stretch = |is_empty: fn(Cells) -> bool| {
        let longest = blocks.split(|it| !is_empty(*it)).map(<[_]>::len).max().unwrap_or(0);
        let others = blocks.iter().filter(|it| is_empty(**it)).count() - longest;
        let share = (others + 1) as f64 / (blocks.len() - longest + 2) as f64;
        longest > 0 && share.powi(longest as i32) * (blocks.len() as f64) < CHANCE
    };
    let with_nulls = || blocks.iter().filter(|it| it.nulls > 0);
    let beside_values = blocks.iter().filter(|it| it.values > 0).map(|it| it.placeholders).max();
    with_nulls().all(|it| it.is_null()) && with_nulls().any(|it| it.nulls > 1)
        || has_stretch(Cells::is_null)
        || beside_values == Some(0) && has_stretch(|it| it.values == 0)
}

#[derive(Clone)]
struct Kinds(SourceColumn);

impl Tally for Kinds {
    type Key = ();
    type Value = Cells;

    fn entries(&self, _: usize, batch: &RecordBatch) -> Result<Vec<((), Cells)>, ArrowError> {
        let kind = |hash: Option<u64>| match hash.map(is_placeholder) {
            None => Cells { nulls: 1, ..Cells::default() },
            Some(true) => Cells { placeholders: 1, ..Cells::default() },
            Some(false) => Cells { values: 1, ..Cells::default() },
        };
        let hashes = hashes::of(&batch[&self.0.name])?;
        Ok(hashes.into_iter().map(|it| ((), kind(it))).collect())
    }

    fn merge(a: Cells, b: Cells) -> Cells {
        Cells {
            nulls: a.nulls + b.nulls,
            placeholders: a.placeholders + b.placeholders,
            values: a.values + b.values,
        }
    }
}
