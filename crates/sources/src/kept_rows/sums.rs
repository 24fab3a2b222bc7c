//! Sums the hashes of an excerpt's rows. Each file is read once, in any order.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::zip;
use std::mem::take;
use std::sync::{Arc, Mutex};

use arrow::array::RecordBatch;
use arrow::datatypes::FieldRef;
use itertools::Itertools;
use rebundle_columnar::Input;
use rebundle_model::row_sums::{BlockSums, RowSums, SumRows, Summed};
use rebundle_model::schema::SourceColumn;
use rebundle_model::{BlockRange, BlockSet, BundleId, Problem};

use super::{hashes, recording};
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
            let found = unless_unreadable(&access, &input, || of_file(&question, &input)).await?;
            let mut total = total.lock().expect("no holder panics");
            match found {
                Some(found) => total.merge(found),
                None => total.unread.push(input.file),
            }
            Ok(())
        }
    };
    scanning(files, || (), add).await?;
    Ok(take(&mut total.lock().expect("no holder panics")))
}

async fn of_file(question: &SumRows, input: &Input) -> Result<Summed, Problem> {
    let SumRows { excerpt, columns, apart, singly_from } = question;
    let mut summing = Summing::new(columns, &excerpt.block_column, apart)?;
    (summing.wanted, summing.singly_from) = (excerpt.blocks.clone(), *singly_from);
    let mut read = excerpt.columns.clone();
    read.retain(|it| it.name == excerpt.block_column || columns::find(columns, &it.name).is_some());
    let add = |batch: &RecordBatch, blocks: &[i64]| summing.add(batch, blocks);
    blocks::scan(input.clone(), read, &excerpt.block_column, excerpt.blocks.hull(), add).await?;
    Ok(Summed { sums: summing.finish(), unread: Vec::new() })
}

/// Sums one file's rows, batch by batch.
pub(crate) struct Summing {
    /// Each with whether it is summed apart.
    fields: Vec<(FieldRef, bool)>,
    wanted: BlockSet,
    singly_from: u64,
    /// That of the rows, and one for each field.
    found: BTreeMap<u64, (u64, Vec<u64>)>,
}

impl Summing {
    fn new(
        columns: &[SourceColumn],
        block_column: &str,
        apart: &BTreeSet<String>,
    ) -> Result<Self, Problem> {
        let schema = columns::schema(columns)?;
        let fields = schema.fields().iter().filter(|it| it.name() != block_column);
        Ok(Self {
            fields: fields.map(|it| (it.clone(), apart.contains(it.name()))).collect(),
            wanted: BlockRange { start: 0, end: u64::MAX }.into(),
            singly_from: u64::MAX,
            found: BTreeMap::new(),
        })
    }

    /// For the sums that an import with these `stamps` records of each bundle.
    pub fn of_all(
        columns: &[SourceColumn],
        block_column: &str,
        stamps: &BTreeSet<String>,
    ) -> Result<Self, Problem> {
        Self::new(columns, block_column, &recording::apart(columns, block_column, stamps))
    }

    pub fn add(&mut self, batch: &RecordBatch, blocks: &[i64]) -> Result<(), Problem> {
        let Self { fields, wanted, singly_from, found } = self;
        let values = fields.iter().map(|it| hashes::of_column(batch, &it.0));
        let values: Vec<_> = values.try_collect().map_err(|it| Problem::invalid(it.to_string()))?;
        let mut rows = vec![0; blocks.len()];
        zip(&*fields, &values).filter(|it| !it.0.1).for_each(|it| hashes::add(&mut rows, it.1));
        let mut run = 0..0;
        for (count, block) in blocks.iter().map(|it| *it as u64).dedup_with_count() {
            run = run.end..run.end + count;
            if !wanted.contains(block) {
                continue;
            }
            let rows = &mut rows[run.clone()];
            rows.iter_mut().for_each(|it| *it = mix(*it, block));
            let place =
                if block < *singly_from { BundleId::of_block(block).first_block() } else { block };
            let (all, each) = found.entry(place).or_insert_with(|| (0, vec![0; fields.len()]));
            *all = rows.iter().fold(*all, |all, it| all.wrapping_add(*it));
            for (sum, ((_, is_apart), values)) in zip(each, zip(&*fields, &values)) {
                for (value, row) in zip(&values[run.clone()], &*rows).filter(|it| *it.0 != 0) {
                    *sum = sum.wrapping_add(mix(*value, if *is_apart { *row } else { block }));
                }
            }
        }
        Ok(())
    }

    /// The sums, after the columns that they have apart.
    pub fn with_apart(self) -> (BTreeSet<String>, BlockSums) {
        let apart = self.fields.iter().filter(|it| it.1).map(|it| it.0.name().clone());
        (apart.collect(), self.finish())
    }

    fn finish(self) -> BlockSums {
        let Self { fields, found, .. } = self;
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
        BlockSums(found.into_iter().map(named).collect())
    }
}
