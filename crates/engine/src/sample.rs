//! Reads the input that a function is tried on at submit: the same whole blocks of every source.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use arrow::datatypes::{Schema, SchemaRef};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use rebundle_columnar::{Error, ScanOptions, little_endian_columns, scan_schema};
use rebundle_model::plan::Splitting;
use rebundle_model::table::{SourceFile, TablePin};
use rebundle_model::{BUNDLE_BLOCKS, BlockRange, BundleId, Problem, list_ranges};
use rebundle_sources::stores::store_problem;

use crate::batches::{unpin, visible_bytes};
use crate::query::Query;
use crate::task::{Source, Stores, by_block};
use crate::{Call, Fault, Function, Input, Route};

/// About what the first range of a bundle has of its largest source.
pub const SAMPLE_ROWS: usize = 8192;
const SAMPLE_BYTES: usize = 12 << 20;

/// One bundle's input, a range of blocks at a time.
pub struct Sample {
    pub bundle: BlockRange,
    sources: Vec<(TablePin, Source, SchemaRef)>,
    /// The keys of the files that the cluster deletes when their version has been replaced.
    collectable: Arc<Vec<String>>,
    unread: Arc<Mutex<Option<Problem>>>,
    rest: BlockRange,
    width: u64,
}

/// Rows of the only source, in the order of their blocks and with their block column.
pub struct Held {
    pub blocks: BlockRange,
    pub rows: RecordBatch,
    /// False if one block alone had too many, or a query needed more blocks.
    pub is_whole: bool,
}

impl Sample {
    pub fn new(
        pins: &[TablePin],
        reads: &[SchemaRef],
        (bundle, files): &(BundleId, Vec<Vec<SourceFile>>),
        stores: &Stores,
    ) -> Result<Self, Problem> {
        let bundle = bundle.blocks();
        let source = |((pin, read), files): ((&TablePin, &SchemaRef), &Vec<SourceFile>)| {
            let all = scan_schema(&pin.columns)?;
            let blocks = all.fields().find(&pin.block_column).map(|(_, field)| field);
            let extra = blocks.filter(|_| read.column_with_name(&pin.block_column).is_none());
            let fields: Vec<_> = read.fields().iter().chain(extra).cloned().collect();
            let mut options = ScanOptions::new(Arc::new(Schema::new(fields)));
            options.little_endian = little_endian_columns(&pin.columns);
            options.undecided = rebundle_columnar::undecided_columns(&pin.columns);
            options.memory = 2 * SAMPLE_BYTES;
            let source = Source::new(stores, files, &pin.block_column, options)?;
            Ok::<_, Problem>((pin.clone(), source, Arc::clone(read)))
        };
        let rows_inside = |file: &SourceFile| {
            let blocks = file.blocks.end.saturating_sub(file.blocks.start);
            file.rows / blocks.div_ceil(BUNDLE_BLOCKS).max(1)
        };
        let rows = files.iter().map(|files| files.iter().map(rows_inside).sum::<u64>()).max();
        let collectable = files.iter().flatten().filter(|file| stores.collects(file));
        Ok(Self {
            bundle,
            sources: pins.iter().zip(reads).zip(files).map(source).collect::<Result<_, _>>()?,
            collectable: Arc::new(collectable.map(|file| file.key.clone()).collect()),
            unread: Arc::default(),
            rest: bundle,
            width: (SAMPLE_ROWS as u64 * BUNDLE_BLOCKS / rows.unwrap_or(0).max(1)).max(1),
        })
    }

    fn upcoming(&self) -> Option<BlockRange> {
        let end = self.rest.end.min(self.rest.start.saturating_add(self.width));
        (self.rest.start < end).then_some(BlockRange { end, ..self.rest })
    }

    /// Consecutive ranges, each wider than the last.
    pub fn next_range(&mut self) -> Option<BlockRange> {
        let blocks = self.upcoming()?;
        (self.rest.start, self.width) = (blocks.end, self.width * 4);
        Some(blocks)
    }

    /// For a function that needs a whole bundle: its start, in case all of it is too slow, and all.
    pub fn start_and_whole(&self) -> impl Iterator<Item = BlockRange> + use<> {
        self.upcoming().filter(|start| *start != self.bundle).into_iter().chain([self.bundle])
    }

    /// Each source's rows, read from the store as they are needed.
    pub fn inputs(&self, blocks: BlockRange) -> Vec<Input> {
        let input = |(pin, source, read): &(_, _, _)| self.input(pin, source, blocks).select(read);
        self.sources.iter().map(input).collect()
    }

    /// The same for each route, whose columns are among those that the sample reads.
    pub fn routed(&self, routes: &[Route], blocks: BlockRange) -> Vec<Input> {
        let input = |route: &Route| {
            let (pin, source, _) = &self.sources[route.source];
            self.input(pin, &source.only(route), blocks)
        };
        routes.iter().map(input).collect()
    }

    /// What a query makes of them.
    pub fn queried(&self, query: &Query, blocks: BlockRange) -> Input {
        let (query, bundle) = (query.clone(), self.bundle);
        let (inputs, sources) = (self.routed(query.sql.routes(), blocks), self.sources.len());
        let call = move || Call::alone(inputs.clone(), vec![SAMPLE_ROWS as u64; sources], false);
        Input::new(move || query.rows(call(), bundle))
    }

    /// The next range that has rows and fits in one batch, of the query or else of the only source.
    pub async fn next_held(&mut self, query: Option<&Query>) -> Result<Option<Held>, Fault> {
        let (pin, source, _) = &self.sources[0];
        while let Some(blocks) = self.upcoming() {
            let input = query.map(|query| self.queried(query, blocks));
            let mut input = input.unwrap_or_else(|| self.input(pin, source, blocks)).open();
            let (mut batches, mut rows, mut bytes, mut is_whole) = (Vec::new(), 0, 0, true);
            while is_whole && let Some(batch) = input.try_next().await? {
                (rows, bytes) = (rows + batch.num_rows(), bytes + visible_bytes(&batch));
                is_whole = rows <= 2 * SAMPLE_ROWS && bytes <= SAMPLE_BYTES;
                batches.push(unpin(batch)?);
            }
            let width = blocks.end - blocks.start;
            if !is_whole && width > 1 {
                self.width = width.div_ceil(4);
                continue;
            }
            self.rest.start = blocks.end;
            if rows < SAMPLE_ROWS && bytes < SAMPLE_BYTES / 2 {
                self.width = width * 2;
            }
            if rows > 0 {
                let rows = concat_batches(batches[0].schema_ref(), &batches)?;
                let rows = match query {
                    Some(query) => query.in_order(rows)?,
                    None => by_block::sorted(rows, &pin.block_column)?,
                };
                let needs_all = query.is_some_and(|it| it.sql.splitting == Splitting::Never);
                let is_whole = is_whole && (!needs_all || blocks == self.bundle);
                return Ok(Some(Held { blocks, rows, is_whole }));
            }
        }
        Ok(None)
    }

    /// Why reading failed, if it did. Its kind says whether the version that is being checked was
    /// collected (outdated), the store failed (unavailable), or a file is at fault (invalid).
    pub fn unread(&self) -> Option<Problem> {
        self.unread.lock().clone()
    }

    fn input(&self, pin: &TablePin, source: &Source, blocks: BlockRange) -> Input {
        let (name, collectable) = (pin.name.clone(), Arc::clone(&self.collectable));
        let (source, unread) = (source.clone(), Arc::clone(&self.unread));
        let note = move |error: Error| {
            *unread.lock() = Some(match &error {
                Error::Changed { key, .. } if collectable.contains(key) => {
                    let message = format!("cannot read a sample of `{name}`: {error}");
                    Problem::new(rebundle_model::ProblemKind::Outdated, message)
                }
                Error::Store { source, .. } if store_problem(&**source).is_outage() => {
                    Problem::outage(format!("cannot read a sample of `{name}`: {error}"))
                }
                Error::Store { .. } => {
                    Problem::unavailable(format!("cannot read a sample of `{name}`: {error}"))
                }
                _ => Problem::invalid(error.to_string()),
            });
            Fault::from(error)
        };
        Input::new(move || {
            let batches = source.scan(blocks, |_| {}).into_stream().map_ok(|read| read.batch);
            batches.map_err(note.clone()).boxed()
        })
    }
}

/// The input that a preview comes from.
#[derive(Default)]
pub struct Coverage {
    blocks: Vec<BlockRange>,
    /// Some of its rows were made of less input than they will be in the run.
    pub is_inexact: bool,
}

impl Coverage {
    pub fn add(&mut self, blocks: BlockRange) {
        match self.blocks.last_mut() {
            Some(last) if (last.start..=last.end).contains(&blocks.start) => {
                last.end = last.end.max(blocks.end);
            }
            _ => self.blocks.push(blocks),
        }
    }

    pub fn describe(mut self) -> Option<String> {
        self.blocks.sort_unstable_by_key(|blocks| blocks.start);
        let is_cut = |it: &BlockRange| it.start % BUNDLE_BLOCKS + it.end % BUNDLE_BLOCKS > 0;
        let blocks = list_ranges(&self.blocks);
        (!self.blocks.is_empty()).then(|| match self.blocks.iter().any(is_cut) {
            _ if self.is_inexact => format!(
                "The sample was cut to blocks {blocks}, less than the function needs: the run's \
                 values may differ from those below."
            ),
            true => format!("The sample was cut to blocks {blocks}, each with all of its rows."),
            false => format!("The sample is all rows of blocks {blocks}."),
        })
    }
}
