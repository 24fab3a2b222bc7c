//! Tells shards of a block range, which may overlap, from copies of it, which would double rows.
//!
//! If two files are copies where they overlap, the later of their first blocks has the same rows in
//! both. So only first blocks are compared, and only in files that overlap at all.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use arrow::row::{RowConverter, SortField};
use itertools::Itertools;
use rebundle_columnar::{Input, Keep, Scan, ScanOptions};
use rebundle_model::schema::{Columns, SourceColumn};
use rebundle_model::{BlockRange, Problem};
use xxhash_rust::xxh3::xxh3_64;

use super::inspect::{Inspected, block_numbers};
use crate::steps::{Progress, for_each_file};
use crate::stores::read_problem;

/// For each column, a sum of its values' hashes over one block's rows in one file.
type Fingerprint = Vec<u64>;

pub async fn refuse(
    files: &[Inspected],
    columns: &[SourceColumn],
    block_column: &str,
    progress: &dyn Progress,
) -> anyhow::Result<()> {
    refuse_by_name(files)?;
    let blocks = |file: &Inspected| file.input.file.blocks;
    let mut suspects = Vec::new();
    let mut reach: Option<&Inspected> = None;
    for file in files.iter().sorted_by_key(|file| blocks(file).start) {
        if let Some(earlier) = reach.filter(|earlier| blocks(earlier).overlaps(blocks(file))) {
            suspects.extend([earlier, file]);
        }
        reach = reach.into_iter().chain([file]).max_by_key(|file| blocks(file).end);
    }
    let suspects: Vec<_> = suspects.into_iter().unique_by(|file| &file.name).collect();
    if suspects.is_empty() {
        return Ok(());
    }

    let schema = rebundle_columnar::scan_schema(&Columns::Imported(columns.to_vec()))?;
    let probes: Arc<BTreeSet<_>> =
        Arc::new(suspects.iter().map(|file| blocks(file).start).collect());
    let prints = for_each_file("comparing", suspects.clone(), progress, |file| {
        let input = Input { store: file.input.store.clone(), file: file.input.file.clone() };
        fingerprints(input, schema.clone(), block_column.to_owned(), probes.clone())
    });
    let mut by_block: BTreeMap<u64, Vec<(&Inspected, Fingerprint)>> = BTreeMap::new();
    for (file, prints) in suspects.into_iter().zip(prints.await?) {
        for (block, print) in prints {
            let holders = by_block.entry(block).or_default();
            let same_rows = |(other, theirs): &&(&Inspected, Fingerprint)| {
                let shared = |name| [file, other].iter().all(|file| file.has_column(name));
                (schema.fields().iter().zip(print.iter().zip(theirs)))
                    .all(|(field, (ours, theirs))| ours == theirs || !shared(field.name()))
            };
            if let Some((other, _)) = holders.iter().find(same_rows) {
                return Err(copies(other, file, format!("the same rows of block {block}")).into());
            }
            holders.push((file, print));
        }
    }
    Ok(())
}

/// Two extractions of one range need not agree on its rows.
fn refuse_by_name(files: &[Inspected]) -> Result<(), Problem> {
    let claims = files
        .iter()
        .filter_map(|file| Some((file.named.filter(|named| named.sole)?.blocks, file)))
        .sorted_by_key(|(blocks, _)| *blocks);
    for ((first, a), (second, b)) in claims.tuple_windows() {
        // Names with exclusive ends meet in one block. The rows decide that case.
        if second.start + 1 < first.end {
            let both = BlockRange { start: second.start, end: first.end.min(second.end) };
            return Err(copies(a, b, format!("blocks {both}")));
        }
    }
    Ok(())
}

fn copies(a: &Inspected, b: &Inspected, what: String) -> Problem {
    let has_more = |a: &Inspected, b: &Inspected| {
        a.schema.fields().iter().any(|field| !b.has_column(field.name()))
    };
    if has_more(a, b) && has_more(b, a) {
        let (a, b) = (&a.name, &b.name);
        return Problem::invalid(format!("{a} and {b} both hold {what}, with different columns"))
            .hint("import different datasets one at a time, as with `--only '*__logs__*'`");
    }
    Problem::invalid(format!("two copies of one range: {} and {} both hold {what}", a.name, b.name))
        .hint("remove one, or choose files with `--only`; nothing was imported")
}

async fn fingerprints(
    input: Input,
    schema: SchemaRef,
    block_column: String,
    probes: Arc<BTreeSet<u64>>,
) -> anyhow::Result<BTreeMap<u64, Fingerprint>> {
    let BlockRange { start, end } = input.file.blocks;
    let last = *probes.range(start..end).next_back().expect("its own first block is a probe");
    let keep = Keep { column: block_column.clone(), blocks: BlockRange { start, end: last + 1 } };
    let options = ScanOptions { keep: Some(keep), ..ScanOptions::new(schema) };
    let mut scan = Scan::start(vec![input], options);
    let mut prints = BTreeMap::new();
    while let Some(read) = scan.next().await.map_err(read_problem)? {
        let blocks = block_numbers(&read.batch[&block_column])?;
        let probed =
            blocks.iter().flatten().map(|block| probes.contains(&(block as u64))).collect();
        let rows = arrow::compute::filter_record_batch(&read.batch, &probed)?;
        let blocks = block_numbers(&rows[&block_column])?;
        for (place, column) in rows.columns().iter().enumerate() {
            let converter = RowConverter::new(vec![SortField::new(column.data_type().clone())])?;
            let values = converter.convert_columns(std::slice::from_ref(column))?;
            for (block, value) in blocks.values().iter().zip(&values) {
                let print =
                    prints.entry(*block as u64).or_insert_with(|| vec![0; rows.num_columns()]);
                print[place] = u64::wrapping_add(print[place], xxh3_64(value.as_ref()));
            }
        }
    }
    Ok(prints)
}
