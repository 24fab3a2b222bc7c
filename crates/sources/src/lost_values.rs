//! Finds the blocks in which the files that take others' place have nulls for values.

use std::collections::BTreeMap;
use std::iter::zip;

use arrow::array::RecordBatch;
use itertools::Itertools;
use rebundle_columnar::Input;
use rebundle_model::connection::StoreAccess;
use rebundle_model::inspection::{CompareCopies, FindLostValues, LostValues};
use rebundle_model::{BlockSet, Problem};

use crate::blocks;
use crate::earlier_rows::row_hashes;
use crate::stores::{inputs, unless_unreadable};

/// One column's in one block, without its nulls.
#[derive(Clone, Copy, Default, PartialEq)]
struct Values {
    count: i64,
    sum_of_hashes: i64,
}

type ByBlock = BTreeMap<u64, Vec<Values>>;

pub async fn find(
    access: &StoreAccess,
    FindLostValues(question): FindLostValues,
) -> anyhow::Result<Vec<LostValues>> {
    let (mut gains, mut unread) = (ByBlock::new(), Vec::new());
    let add = |gains: &mut ByBlock, found: ByBlock, sign| {
        for (block, its) in found {
            let all = gains.entry(block).or_insert_with(|| vec![Values::default(); its.len()]);
            zip(all, its).for_each(|(all, it)| all.add(it, sign));
        }
    };
    for input in inputs(access, question.originals.clone())? {
        match unless_unreadable(access, &input, || values(&question, &input)).await? {
            Some(found) => add(&mut gains, found, -1),
            None => unread.push(input.file.blocks),
        }
    }
    let varies = |at: usize| !gains.values().map(|it| it[at]).all_equal();
    let varies = (0..question.columns.len()).map(varies).collect_vec();
    for input in inputs(access, question.copies.clone())? {
        add(&mut gains, values(&question, &input).await?, 1);
    }
    // More old values could only add to a loss, but may explain any other difference.
    let unread = BlockSet::from(unread);
    let of_column = |(at, column): (usize, String)| {
        let lost = gains.iter().filter(|it| it.1[at].count < 0);
        let mut changed =
            gains.iter().filter(|it| it.1[at].count >= 0 && it.1[at] != Values::default());
        LostValues {
            column,
            varies: varies[at],
            blocks: BlockSet::of_blocks(lost.map(|it| *it.0)),
            first_other_change: changed.find(|it| !unread.contains(*it.0)).map(|it| *it.0),
        }
    };
    Ok(question.columns.into_iter().map(|it| it.name).enumerate().map(of_column).collect())
}

async fn values(question: &CompareCopies, input: &Input) -> Result<ByBlock, Problem> {
    let CompareCopies { columns, block_column, blocks: wanted, .. } = question;
    let mut found = ByBlock::new();
    let add = |batch: &RecordBatch, blocks: &[i64]| {
        for (at, column) in batch.columns().iter().enumerate() {
            let hashes = row_hashes(&batch.project(&[at]).expect("it has that column"))?;
            let nulls = column.logical_nulls();
            for (row, (block, hash)) in zip(blocks.iter().map(|it| *it as u64), hashes).enumerate()
            {
                if wanted.contains(block) && nulls.as_ref().is_none_or(|it| it.is_valid(row)) {
                    let none = || vec![Values::default(); columns.len()];
                    let value = Values { count: 1, sum_of_hashes: hash.cast_signed() };
                    found.entry(block).or_insert_with(none)[at].add(value, 1);
                }
            }
        }
        Ok(())
    };
    blocks::scan(input.clone(), columns.clone(), block_column, wanted.hull(), add).await?;
    Ok(found)
}

impl Values {
    fn add(&mut self, other: Self, sign: i64) {
        self.count += sign * other.count;
        self.sum_of_hashes =
            self.sum_of_hashes.wrapping_add(other.sum_of_hashes.wrapping_mul(sign));
    }
}
