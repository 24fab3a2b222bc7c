//! Sums the hashes of an excerpt's rows. Each file is read once, in any order.

use std::collections::BTreeMap;
use std::iter::zip;
use std::mem::take;
use std::sync::{Arc, Mutex};

use arrow::array::RecordBatch;
use itertools::Itertools;
use rebundle_columnar::Input;
use rebundle_model::row_sums::{BlockSums, RowSums, SumRows, Summed};
use rebundle_model::{BundleId, Problem};

use super::hashes;
use crate::steps::scanning;
use crate::stores::{Buckets, inputs, unless_unreadable};
use crate::value_hashes::mix;
use crate::{blocks, columns};

/// With more, [`RowSums::columns`] would be most of each census.
const MAX_COLUMNS_NAMED: usize = 200;

pub async fn sum(
    access: &(impl Buckets + Clone + Send + 'static),
    mut question: SumRows,
) -> anyhow::Result<Summed> {
    let files = inputs(access, take(&mut question.excerpt.files))?;
    let (question, total) = (Arc::new(question), Arc::new(Mutex::new(Summed::default())));
    let add = |input: Input| {
        let (access, question, total) = (access.clone(), question.clone(), total.clone());
        async move {
            let sums = unless_unreadable(&access, &input, || of_file(&question, &input)).await?;
            let mut total = total.lock().expect("no holder panics");
            match sums {
                Some(sums) => total.sums.add(&sums),
                None => total.unread.push(input.file),
            }
            Ok(())
        }
    };
    scanning(files, || (), add).await?;
    Ok(take(&mut total.lock().expect("no holder panics")))
}

async fn of_file(question: &SumRows, input: &Input) -> Result<BlockSums, Problem> {
    let SumRows { excerpt, columns, apart, singly_from } = question;
    let schema = columns::schema(columns)?;
    let fields = schema.fields().iter().filter(|it| *it.name() != excerpt.block_column);
    let fields = fields.map(|it| (it, apart.contains(it.name()))).collect_vec();
    // That of the rows, and one for each field.
    let mut found = BTreeMap::<u64, (u64, Vec<u64>)>::new();
    let add = |batch: &RecordBatch, blocks: &[i64]| {
        let values = fields.iter().map(|it| hashes::of_column(batch, it.0));
        let values: Vec<_> = values.try_collect().map_err(|it| Problem::invalid(it.to_string()))?;
        let mut rows = vec![0; blocks.len()];
        zip(&fields, &values).filter(|it| !it.0.1).for_each(|it| hashes::add(&mut rows, it.1));
        let mut run = 0..0;
        for (count, block) in blocks.iter().map(|it| *it as u64).dedup_with_count() {
            run = run.end..run.end + count;
            if !excerpt.blocks.contains(block) {
                continue;
            }
            let rows = &mut rows[run.clone()];
            rows.iter_mut().for_each(|it| *it = mix(*it, block));
            let place =
                if block < *singly_from { BundleId::of_block(block).first_block() } else { block };
            let (all, each) = found.entry(place).or_insert_with(|| (0, vec![0; fields.len()]));
            *all = rows.iter().fold(*all, |all, it| all.wrapping_add(*it));
            for (sum, ((_, is_apart), values)) in zip(each, zip(&fields, &values)) {
                for (value, row) in zip(&values[run.clone()], &*rows).filter(|it| *it.0 != 0) {
                    *sum = sum.wrapping_add(mix(*value, if *is_apart { *row } else { block }));
                }
            }
        }
        Ok(())
    };
    let mut read = excerpt.columns.clone();
    read.retain(|it| it.name == excerpt.block_column || columns::find(columns, &it.name).is_some());
    blocks::scan(input.clone(), read, &excerpt.block_column, excerpt.blocks.hull(), add).await?;
    let named = |(place, (rows, each))| {
        let mut sums = RowSums { rows, ..RowSums::default() };
        for ((field, is_apart), sum) in zip(&fields, each) {
            if *is_apart {
                sums.apart.insert(field.name().clone(), sum);
            } else if fields.len() <= MAX_COLUMNS_NAMED {
                sums.columns.insert(field.name().clone(), sum);
            }
        }
        (place, sums)
    };
    Ok(BlockSums(found.into_iter().map(named).collect()))
}
