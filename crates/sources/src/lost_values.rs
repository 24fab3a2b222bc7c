//! Finds the blocks in which the files that take others' place have nulls for values.

use std::collections::BTreeMap;
use std::iter::{repeat_n, zip};

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use itertools::Itertools;
use rebundle_columnar::Input;
use rebundle_model::connection::StoreAccess;
use rebundle_model::inspection::{CompareCopies, FindLostValues, LostValues};
use rebundle_model::{BlockSet, Problem};

use crate::blocks;
use crate::earlier_rows::row_hashes;
use crate::stores::{inputs, unless_unreadable};

/// One column's in one block, with their fields and elements, and without nulls.
#[derive(Clone, Copy, Default, PartialEq)]
struct Values {
    count: u64,
    sum_of_hashes: u64,
    /// Each value sets one, so a new bit proves a new value.
    bits: u128,
}

type ByBlock = BTreeMap<u64, Vec<Values>>;

pub async fn find(
    access: &StoreAccess,
    FindLostValues(question): FindLostValues,
) -> anyhow::Result<Vec<LostValues>> {
    let (mut both, mut unread) = (BTreeMap::<u64, Vec<[Values; 2]>>::new(), Vec::new());
    let mut add = |found: ByBlock, side: usize| {
        for (block, its) in found {
            let all = both.entry(block).or_insert_with(|| vec![Default::default(); its.len()]);
            zip(all, its).for_each(|(all, it)| all[side].add(it));
        }
    };
    for input in inputs(access, question.originals.clone())? {
        match unless_unreadable(access, &input, || values(&question, &input)).await? {
            Some(found) => add(found, 0),
            None => unread.push(input.file.blocks),
        }
    }
    for input in inputs(access, question.copies.clone())? {
        add(values(&question, &input).await?, 1);
    }
    // More old values could only add to a loss, but may explain any other difference.
    let unread = BlockSet::from(unread);
    let of_column = |(at, column): (usize, String)| {
        let each = || both.iter().map(|(block, its)| (*block, its[at]));
        let lost = each().filter(|(_, [old, new])| new.count < old.count);
        let mut changed = each().filter(|(_, [old, new])| {
            new.bits & !old.bits != 0 || new.count >= old.count && new != old
        });
        LostValues {
            column,
            unread: unread.intersection(&question.blocks),
            blocks: BlockSet::of_blocks(lost.map(|it| it.0)),
            first_other_change: changed.find(|it| !unread.contains(it.0)).map(|it| it.0),
        }
    };
    Ok(question.columns.iter().map(|it| it.name.clone()).enumerate().map(of_column).collect())
}

async fn values(question: &CompareCopies, input: &Input) -> Result<ByBlock, Problem> {
    let CompareCopies { columns, block_column, blocks: wanted, .. } = question;
    let mut found = ByBlock::new();
    let add = |batch: &RecordBatch, blocks: &[i64]| {
        let blocks = blocks.iter().map(|it| Some(*it as u64).filter(|it| wanted.contains(*it)));
        for (at, column) in batch.columns().iter().enumerate() {
            visit(column, blocks.clone().collect(), &mut |block, hash| {
                let none = || vec![Values::default(); columns.len()];
                let value = Values { count: 1, sum_of_hashes: hash, bits: 1 << (hash % 128) };
                found.entry(block).or_insert_with(none)[at].add(value);
            })?;
        }
        Ok(())
    };
    blocks::scan(input.clone(), columns.clone(), block_column, wanted.hull(), add).await?;
    Ok(found)
}

/// Shows the hash of each value that is not null, and that has one of these `blocks`.
fn visit(
    column: &ArrayRef,
    mut blocks: Vec<Option<u64>>,
    show: &mut dyn FnMut(u64, u64),
) -> Result<(), Problem> {
    for (block, is_valid) in zip(&mut blocks, column.logical_nulls().iter().flatten()) {
        *block = block.filter(|_| is_valid);
    }
    let mut hashes = vec![0; blocks.len()];
    if let Some(rows) = column.as_struct_opt() {
        rows.columns().iter().try_for_each(|it| visit(it, blocks.clone(), show))?;
    } else if let Some(lists) = column.as_list_opt::<i32>() {
        let each = zip(&blocks, lists.offsets().lengths()).flat_map(|it| repeat_n(*it.0, it.1));
        let (first, its) = (lists.offsets()[0] as usize, each.collect_vec());
        visit(&lists.values().slice(first, its.len()), its, show)?;
    } else {
        hashes = row_hashes(
            &RecordBatch::try_from_iter([("", column.clone())]).expect("it has one column"),
        )?;
    }
    zip(blocks, hashes).filter_map(|it| Some((it.0?, it.1))).for_each(|it| show(it.0, it.1));
    Ok(())
}

impl Values {
    fn add(&mut self, other: Self) {
        self.count += other.count;
        self.sum_of_hashes = self.sum_of_hashes.wrapping_add(other.sum_of_hashes);
        self.bits |= other.bits;
    }
}
