//! Gives the input of one bundle after another. The small bundles of one file are read together,
//! since each alone would decode again the row groups that they share.

use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch, UInt64Array};
use arrow::compute::{cast, concat_batches, take_record_batch};
use arrow::datatypes::{DataType, Fields, Schema, SchemaRef, UInt64Type};
use futures::TryStreamExt;
use itertools::Itertools;
use rebundle_model::hash_keys::TieKeys;
use rebundle_model::table::{SourceFile, TablePin};
use rebundle_model::{BlockRange, BundleId, Problem};

use crate::batches::{small_slices, unpin, visible_bytes};
use crate::sample::{SAMPLE_ROWS, Sample};
use crate::task::Stores;
use crate::{Fault, Input};

const HELD_BYTES: usize = 16 << 20;
const BATCH_BYTES: usize = 1 << 20;

pub struct Walk<'a> {
    question: &'a TieKeys,
    reads: &'a [SchemaRef],
    stores: &'a Stores,
    /// The most bundles to read at once. It shrinks whenever they do not fit.
    width: u64,
    held: Option<(BlockRange, Vec<Held>)>,
}

/// One bundle's input.
pub struct Step {
    pub inputs: Vec<Input>,
    /// Says which sources are the larger.
    pub rows: Vec<u64>,
    /// What `inputs` read, unless they are in memory.
    pub tables: Option<Sample>,
}

/// One source's rows in the order of their bundles, and the bundle of each.
struct Held {
    rows: RecordBatch,
    bundles: Vec<BundleId>,
}

impl<'a> Walk<'a> {
    pub fn new(question: &'a TieKeys, reads: &'a [SchemaRef], stores: &'a Stores) -> Self {
        Self { question, reads, stores, width: u64::MAX, held: None }
    }

    /// None if the bundle is known to have no rows.
    pub async fn step(&mut self, bundle: BundleId) -> Result<Option<Step>, Problem> {
        if !self.held.as_ref().is_some_and(|(blocks, _)| blocks.overlaps(bundle.blocks())) {
            self.held = None;
            self.held = self.hold_from(bundle).await?;
        }
        let Some((_, held)) = &self.held else {
            let files = self.files(bundle.blocks());
            let rows = files.iter().map(|files| files.iter().map(|it| it.rows).sum()).collect();
            let sources = &self.question.function.sources;
            let tables = Sample::new(sources, self.reads, &(bundle, files), self.stores)?;
            let inputs = tables.inputs(bundle.blocks());
            return Ok(Some(Step { inputs, rows, tables: Some(tables) }));
        };
        let parts = held.iter().map(|held| held.batches(bundle)).collect_vec();
        if parts.iter().all(Vec::is_empty) {
            return Ok(None);
        }
        let inputs = parts.into_iter().zip(self.reads);
        let inputs = inputs.map(|(batches, read)| Input::of(batches).select(read)).collect();
        let rows = held.iter().map(|held| held.bundles.len() as u64).collect();
        Ok(Some(Step { inputs, rows, tables: None }))
    }

    fn files(&self, blocks: BlockRange) -> Vec<Vec<SourceFile>> {
        let inside = |files: &Vec<SourceFile>| {
            files.iter().filter(|file| file.blocks.overlaps(blocks)).cloned().collect()
        };
        self.question.files.iter().map(inside).collect()
    }

    /// Reads `first` and the bundles after it in its files, if several fit.
    async fn hold_from(
        &mut self,
        first: BundleId,
    ) -> Result<Option<(BlockRange, Vec<Held>)>, Problem> {
        let sources = &self.question.function.sources;
        let ends = self.files(first.blocks()).into_iter().flatten().map(|file| file.blocks.end);
        let last = ends.max().map_or(first, |end| BundleId::of_block(end - 1));
        while let width @ 2.. = self.width.min(last.0 - first.0 + 1) {
            let end = BundleId(first.0 + width - 1).blocks().end;
            let blocks = BlockRange { end, ..first.blocks() };
            let reads = sources.iter().zip(self.reads).map(|(pin, read)| block_first(pin, read));
            let reads: Vec<_> = reads.try_collect()?;
            let tables = Sample::new(sources, &reads, &(first, self.files(blocks)), self.stores)?;
            match (hold(tables.inputs(blocks), &reads).await, tables.unread()) {
                (Ok(Some(held)), _) => return Ok(Some((blocks, held))),
                (Err(Fault::Store(_)), Some(problem)) => return Err(problem),
                // Any other fault is met again by its own bundle, if that one is asked for.
                _ => self.width = width / 4,
            }
        }
        Ok(None)
    }
}

/// None if the rows do not fit.
async fn hold(inputs: Vec<Input>, reads: &[SchemaRef]) -> Result<Option<Vec<Held>>, Fault> {
    let (mut held, mut bytes) = (Vec::new(), 0);
    for (input, read) in inputs.iter().zip(reads) {
        let (mut input, mut batches) = (input.open(), Vec::new());
        while let Some(batch) = input.try_next().await? {
            bytes += visible_bytes(&batch);
            if bytes > HELD_BYTES {
                return Ok(None);
            }
            batches.push(unpin(batch)?);
        }
        let schema = batches.first().map_or(read, RecordBatch::schema_ref);
        held.push(Held::new(&concat_batches(schema, &batches)?)?);
    }
    Ok(Some(held))
}

impl Held {
    /// The first column has the blocks.
    fn new(rows: &RecordBatch) -> Result<Self, Fault> {
        let blocks = cast(rows.column(0), &DataType::UInt64)?;
        let places = blocks.as_primitive::<UInt64Type>().iter().zip(0_u64..);
        let places = places.filter_map(|(block, at)| Some((BundleId::of_block(block?), at)));
        let (bundles, order): (Vec<_>, Vec<_>) = places.sorted().unzip();
        Ok(Self { rows: take_record_batch(rows, &UInt64Array::from(order))?, bundles })
    }

    fn batches(&self, bundle: BundleId) -> Vec<RecordBatch> {
        let start = self.bundles.partition_point(|it| *it < bundle);
        match self.bundles[start..].partition_point(|it| *it == bundle) {
            0 => Vec::new(),
            rows => small_slices(self.rows.slice(start, rows), SAMPLE_ROWS, BATCH_BYTES).collect(),
        }
    }
}

/// The block column, and then the others of `read`.
pub fn block_first(pin: &TablePin, read: &Schema) -> Result<SchemaRef, Problem> {
    let all = rebundle_columnar::scan_schema(&pin.columns)?;
    let block = read.fields().find(&pin.block_column).or(all.fields().find(&pin.block_column));
    let others = read.fields().iter().filter(|field| *field.name() != pin.block_column);
    let fields: Fields = block.map(|(_, field)| field).into_iter().chain(others).cloned().collect();
    Ok(Arc::new(Schema::new(fields)))
}
