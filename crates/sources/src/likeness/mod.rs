//! Reads the values of exports, to sum them and to compare two.

mod hashes;

use std::collections::BTreeMap;
use std::iter::zip;
use std::mem::take;
use std::sync::{Arc, Mutex};

use arrow::array::RecordBatch;
use arrow::error::ArrowError;
use itertools::Itertools;
use rebundle_columnar::Input;
use rebundle_model::likeness::{CompareExports, Excerpt, Likeness, Measure, SumsByBundle};
use rebundle_model::schema::SourceColumn;
use rebundle_model::{BlockSet, BundleId, BundleSet, Problem};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::columns::is_surely_stamp;
use crate::passes::{Entries, Passes, Tally};
use crate::steps::scanning;
use crate::stores::{Buckets, inputs, unless_unreadable};
use crate::{File, blocks};

pub async fn sums(
    access: &(impl Buckets + Clone + Send + 'static),
    mut excerpt: Excerpt,
) -> anyhow::Result<SumsByBundle> {
    let mut files = take(&mut excerpt.files);
    files.retain(|it| excerpt.blocks.overlaps(it.blocks));
    let columns = value_columns(&excerpt).map(|it| it.name.clone()).collect();
    let none = SumsByBundle { columns, ..SumsByBundle::default() };
    let (excerpt, total) = (Arc::new(excerpt), Arc::new(Mutex::new(none)));
    let add = |input: Input| {
        let (access, excerpt, total) = (access.clone(), excerpt.clone(), total.clone());
        async move {
            let sums = unless_unreadable(&access, &input, || of_file(&excerpt, &input)).await?;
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

fn value_columns(excerpt: &Excerpt) -> impl Iterator<Item = &SourceColumn> {
    excerpt.columns.iter().filter(|it| it.name != excerpt.block_column)
}

async fn of_file(
    excerpt: &Excerpt,
    input: &Input,
) -> Result<BTreeMap<BundleId, Vec<u64>>, Problem> {
    let (columns, mut all) = (value_columns(excerpt).collect_vec(), BTreeMap::new());
    let add = |batch: &RecordBatch, blocks: &[i64]| {
        let runs = blocks.iter().map(|it| *it as u64).dedup_with_count();
        let runs = runs.map(|(rows, it)| (rows, it, excerpt.blocks.contains(it))).collect_vec();
        for (place, column) in columns.iter().enumerate() {
            let hashes = hashes::of(&batch[&column.name], is_surely_stamp(column))
                .map_err(|error| Problem::invalid(error.to_string()))?;
            let mut rest = &hashes[..];
            for &(rows, block, is_wanted) in &runs {
                let own = rest.split_off(..rows).expect("each row has a hash");
                if is_wanted {
                    let sums = all.entry(BundleId::of_block(block));
                    let sum = &mut sums.or_insert_with(|| vec![0; columns.len()])[place];
                    *sum = own
                        .iter()
                        .flatten()
                        .map(|it| mix(*it, block))
                        .fold(*sum, u64::wrapping_add);
                }
            }
        }
        Ok(())
    };
    let within = excerpt.blocks.hull();
    blocks::scan(input.clone(), excerpt.columns.clone(), &excerpt.block_column, within, add)
        .await?;
    Ok(all)
}

fn mix(hash: u64, with: u64) -> u64 {
    xxh3_64_with_seed(&hash.to_le_bytes(), with)
}

pub async fn compare(
    access: &(impl Buckets + Clone + Send + 'static),
    question: CompareExports,
) -> anyhow::Result<BTreeMap<BundleId, Likeness>> {
    let CompareExports { old, new, read, bundles } = &question;
    let (had, has) = (sums(access, old.clone()).await?, sums(access, new.clone()).await?);
    let (mut found, mut fuller) = (BTreeMap::new(), Vec::new());
    for (&bundle, measure) in bundles {
        let Some(has) = has.of(bundle) else { continue };
        match (measure, &had.of(bundle)) {
            (Measure::Recorded(had), _) | (Measure::Sums, Some(had)) => {
                found.insert(bundle, has.likeness(had, read.as_ref()));
            }
            (Measure::Rows, Some(_)) => fuller.push(bundle),
            (Measure::Sums | Measure::Rows, None) => {}
        }
    }
    let all = value_columns(old).cloned().collect_vec();
    let mut were_read = all.clone();
    were_read.retain(|column| read.as_ref().is_none_or(|it| it.contains(&column.name)));
    // Sums differ too where the new export only fills nulls.
    let is_readable = |it: BundleId| !old.columns.is_empty() && had.of(it).is_some();
    let differing = found.iter().filter(|it| *it.1 == Likeness::Differs && is_readable(*it.0));
    let mut filled = BundleSet::from_iter(differing.map(|it| *it.0));
    for column in were_read.clone() {
        filled = filled.difference(&lacking_rows(access, [old, new], vec![column], &filled).await?);
    }
    found.extend(filled.iter().map(|it| (it, Likeness::WhereRead)));
    let mut left = BundleSet::from_iter(fuller);
    let tries = [(all, Likeness::Wholly), (were_read, Likeness::WhereRead)];
    for (columns, likeness) in tries.into_iter().dedup_by(|a, b| a.0 == b.0).collect_vec() {
        let lacking = lacking_rows(access, [old, new], columns, &left).await?;
        found.extend(left.difference(&lacking).iter().map(|it| (it, likeness)));
        left = lacking;
    }
    found.extend(left.iter().map(|it| (it, Likeness::Differs)));
    Ok(found)
}

/// Those of the `bundles` in which the `new` export lacks one of the `old` one's rows of these `columns`.
async fn lacking_rows(
    access: &dyn Buckets,
    [old, new]: [&Excerpt; 2],
    columns: Vec<SourceColumn>,
    bundles: &BundleSet,
) -> anyhow::Result<BundleSet> {
    let read = [blocks::column(&old.columns, &old.block_column), columns.clone()].concat();
    if !read.iter().all(|column| new.columns.iter().any(|it| it.reads_like(column))) {
        return Ok(bundles.clone());
    }
    let files = inputs(access, old.files.iter().chain(&new.files).cloned())?;
    let files = files.into_iter().map(File::kept).collect_vec();
    let (files, mut lacking) = (files.iter().collect_vec(), Vec::new());
    let note = |entries: &Entries<u64, i64>| {
        let lost = entries.iter().filter(|it| *it.1 < 0);
        lacking.extend(lost.map(|((block, _), _)| BundleId::of_block(*block)).dedup());
        Ok(())
    };
    let wanted = old.blocks.intersection(&BlockSet::from(bundles));
    let passes = Passes { files: &files, block_column: &old.block_column, progress: &() };
    passes.run(&wanted, &read, Surplus { old_files: old.files.len(), columns }, note).await?;
    Ok(lacking.into_iter().collect())
}

/// How much more often each row comes in the new files than in the old, which are the first. A lone null is none.
#[derive(Clone)]
struct Surplus {
    old_files: usize,
    columns: Vec<SourceColumn>,
}

impl Tally for Surplus {
    type Key = u64;
    type Value = i64;

    fn entries(&self, file: usize, batch: &RecordBatch) -> Result<Vec<(u64, i64)>, ArrowError> {
        let mut rows = vec![(0, if file < self.old_files { -1 } else { 1 }); batch.num_rows()];
        for column in &self.columns {
            let hashes = hashes::of(&batch[&column.name], is_surely_stamp(column))?;
            for (row, hash) in zip(&mut rows, hashes) {
                row.0 = mix(hash.unwrap_or(0), row.0);
                row.1 *= i64::from(hash.is_some() || self.columns.len() > 1);
            }
        }
        Ok(rows)
    }

    fn merge(a: i64, b: i64) -> i64 {
        a + b
    }
}
