//! Compares the rows of a source's files with those of the files that take their place.

use std::collections::BTreeMap;
use std::iter::zip;

use arrow::array::RecordBatch;
use arrow::row::{RowConverter, SortField};
use rebundle_columnar::Input;
use rebundle_model::chains::Divergence;
use rebundle_model::connection::StoreAccess;
use rebundle_model::inspection::CompareCopies;
use rebundle_model::{BlockSet, Problem};
use xxhash_rust::xxh3::xxh3_64;

use crate::blocks;
use crate::stores::{inputs, unless_unreadable};

pub fn row_hashes(batch: &RecordBatch) -> Result<Vec<u64>, Problem> {
    let types = batch.columns().iter().map(|it| SortField::new(it.data_type().clone()));
    let rows = RowConverter::new(types.collect())
        .and_then(|it| it.convert_columns(batch.columns()))
        .map_err(|error| Problem::invalid(error.to_string()))?;
    Ok(rows.iter().map(|it| xxh3_64(it.data())).collect())
}

pub async fn compare(access: &StoreAccess, question: CompareCopies) -> anyhow::Result<Divergence> {
    let (mut both, mut unread) = (BTreeMap::<u64, [u128; 2]>::new(), Vec::new());
    for input in inputs(access, question.originals.clone())? {
        match unless_unreadable(access, &input, || sums(&question, &input)).await? {
            Some(sums) => sums.iter().for_each(|(at, it)| both.entry(*at).or_default()[0] += it),
            None => unread.push(input.file.blocks),
        }
    }
    for input in inputs(access, question.copies.clone())? {
        let sums = sums(&question, &input).await?;
        sums.iter().for_each(|(at, it)| both.entry(*at).or_default()[1] += it);
    }
    let unread = BlockSet::from(unread).intersection(&question.blocks);
    both.retain(|block, _| !unread.contains(*block));
    let first_change = both.iter().find(|(_, [was, is])| was != is).map(|it| *it.0);
    Ok(Divergence { first_change, unread })
}

/// Of the hashes of each block's rows.
async fn sums(question: &CompareCopies, input: &Input) -> Result<BTreeMap<u64, u128>, Problem> {
    let CompareCopies { columns, block_column, blocks: wanted, .. } = question;
    let mut sums = BTreeMap::new();
    let add = |batch: &RecordBatch, blocks: &[i64]| {
        let rows = zip(blocks.iter().map(|it| *it as u64), row_hashes(batch)?);
        for (block, hash) in rows.filter(|it| wanted.contains(it.0)) {
            *sums.entry(block).or_default() += u128::from(hash);
        }
        Ok(())
    };
    let within = wanted.hull();
    blocks::scan(input.clone(), columns.clone(), block_column, within, add).await?;
    Ok(sums)
}
