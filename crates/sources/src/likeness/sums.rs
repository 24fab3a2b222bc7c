//! Sums the hashes of an export's values, for each column and bundle.

use std::collections::BTreeMap;
use std::iter::zip;
use std::mem::take;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use arrow::array::{Array, AsArray, RecordBatch};
use itertools::Itertools;
use rebundle_columnar::Input;
use rebundle_model::likeness::{ColumnSums, Excerpt, SumsByBundle};
use rebundle_model::schema::SourceColumn;
use rebundle_model::{BundleId, BundleSet, Problem};

use super::hashes::{self, is_placeholder, mix};
use crate::blocks;
use crate::columns::{CHAIN, first_of, is_surely_stamp};
use crate::copies::key_of;
use crate::steps::scanning;
use crate::stores::{Buckets, inputs, unless_unreadable};

pub async fn sums(
    access: &(impl Buckets + Clone + Send + 'static),
    excerpt: Excerpt,
) -> anyhow::Result<SumsByBundle> {
    let key = key(&value_columns(&excerpt).cloned().collect_vec());
    with_key(access, excerpt, key).await
}

/// Those of these `columns` that tell a block's rows apart.
pub fn key(columns: &[SourceColumn]) -> Vec<String> {
    // Exports of one chain name it in different ways, if at all.
    let (mut key, chain) = (key_of(columns), first_of(columns, &CHAIN));
    key.retain(|it| Some(it) != chain.as_ref());
    if key.is_empty() {
        key.extend(columns.iter().filter(|it| !is_surely_stamp(it)).cloned());
    }
    key.into_iter().map(|it| it.name).collect()
}

pub async fn with_key(
    access: &(impl Buckets + Clone + Send + 'static),
    mut excerpt: Excerpt,
    key: Vec<String>,
) -> anyhow::Result<SumsByBundle> {
    let mut files = take(&mut excerpt.files);
    files.retain(|it| excerpt.blocks.overlaps(it.blocks));
    let columns = value_columns(&excerpt).map(|it| it.name.clone()).collect();
    let none = SumsByBundle { columns, ..SumsByBundle::default() };
    let (excerpt, total) = (Arc::new(excerpt), Arc::new(Mutex::new(none)));
    let add = |input: Input| {
        let (access, excerpt, total) = (access.clone(), excerpt.clone(), total.clone());
        let key = key.clone();
        async move {
            let sums =
                unless_unreadable(&access, &input, || of_file(&excerpt, &key, &input)).await?;
            let mut total = total.lock().expect("no holder panics");
            match sums {
                Some(sums) => total.add(sums),
                None => {
                    total.unread = total.unread.union(&BundleSet::covering([input.file.blocks]))
                }
            }
            Ok(())
        }
    };
    scanning(inputs(access, files)?, || (), add).await?;
    Ok(take(&mut total.lock().expect("no holder panics")))
}

pub fn value_columns(excerpt: &Excerpt) -> impl Iterator<Item = &SourceColumn> {
    excerpt.columns.iter().filter(|it| it.name != excerpt.block_column)
}

async fn of_file(
    excerpt: &Excerpt,
    key: &[String],
    input: &Input,
) -> Result<BTreeMap<BundleId, Vec<ColumnSums>>, Problem> {
    let (columns, mut all) = (value_columns(excerpt).collect_vec(), BTreeMap::new());
    let none = columns
        .iter()
        .map(|it| ColumnSums { is_stamp: is_surely_stamp(it), ..ColumnSums::default() })
        .collect_vec();
    let add = |batch: &RecordBatch, blocks: &[i64]| {
        let arrays = columns.iter().map(|it| &batch[&it.name]).collect_vec();
        let hashes = arrays.iter().copied().map(hashes::of);
        let hashes: Vec<_> =
            hashes.try_collect().map_err(|error| Problem::invalid(error.to_string()))?;
        // A sum depends on neither the names of the key's columns nor their order.
        let mut keys = vec![0_u64; blocks.len()];
        for at in key.iter().filter_map(|name| columns.iter().position(|it| it.name == *name)) {
            zip(&mut keys, &hashes[at])
                .for_each(|(key, it)| *key = key.wrapping_add(it.unwrap_or(0)));
        }
        let mut rows = 0..0;
        for (count, block) in blocks.iter().map(|it| *it as u64).dedup_with_count() {
            rows = rows.end..rows.end + count;
            if !excerpt.blocks.contains(block) {
                continue;
            }
            let keys = &mut keys[rows.clone()];
            keys.iter_mut().for_each(|it| *it = mix(*it, block));
            let sums = all.entry(BundleId::of_block(block)).or_insert_with(|| none.clone());
            for (sums, (array, hashes)) in zip(sums, zip(&arrays, &hashes)) {
                sums.add(of_block(block, keys, &hashes[rows.clone()]));
                sums.nulls += inner_nulls(array, rows.clone()) as u64;
            }
        }
        Ok(())
    };
    let within = excerpt.blocks.hull();
    blocks::scan(input.clone(), excerpt.columns.clone(), &excerpt.block_column, within, add)
        .await?;
    Ok(all)
}

fn of_block(block: u64, keys: &[u64], hashes: &[Option<u64>]) -> ColumnSums {
    let (mut sums, blank) = (ColumnSums::default(), mix(0, block) as u32 | 1);
    for (key, hash) in zip(keys, hashes) {
        sums.add(ColumnSums {
            values: hash.map_or(0, |it| mix(it, block)),
            in_rows: (hash.unwrap_or(0).wrapping_mul(*key) >> 32) as u32,
            blanks: if hash.is_none_or(is_placeholder) { blank } else { 0 },
            nulls: hash.is_none().into(),
            is_stamp: false,
        });
    }
    sums
}

/// Those of the fields and elements of these `rows`.
fn inner_nulls(column: &dyn Array, rows: Range<usize>) -> usize {
    let all = |it: &dyn Array, rows: Range<usize>| {
        it.slice(rows.start, rows.len()).logical_null_count() + inner_nulls(it, rows)
    };
    if let Some(structs) = column.as_struct_opt() {
        structs.columns().iter().map(|it| all(it, rows.clone())).sum()
    } else if let Some(lists) = column.as_list_opt::<i32>() {
        let offsets = lists.offsets();
        all(lists.values(), offsets[rows.start] as usize..offsets[rows.end] as usize)
    } else {
        0
    }
}
