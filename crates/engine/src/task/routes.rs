//! Merges the routes of a task's functions, so that each source is read once for them all.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{FieldRef, Fields, Schema};
use itertools::Itertools;
use rebundle_columnar::{Prune, ScanOptions, little_endian_columns};
use rebundle_model::table::SourceFile;
use rebundle_model::worker_link::{Ending, Task};
use rebundle_model::{Problem, TableId};

use super::absent::TableFilters;
use super::source::{Source, Stores};
use super::{LeasedTask, Loaded};
use crate::Route;

/// Even a source of a few bytes needs room for its pages.
const MIN_SCAN_BYTES: usize = 4 << 20;

/// What a task reads. Its routes are numbered source by source.
pub struct Reads {
    pub sources: Vec<Source>,
    /// One for each source.
    tables: Vec<TableId>,
    /// For each source, how many inputs of functions it feeds.
    pub uses: Vec<usize>,
    /// For each run, the task's route for each input of its function.
    pub inputs: Vec<Vec<usize>>,
}

/// One input of one run.
#[derive(Clone, Copy)]
struct Want<'a> {
    run: usize,
    input: usize,
    route: &'a Route,
}

impl Reads {
    /// With `by_block`, every route has the block column. The scans share `memory` by their bytes.
    pub fn plan(
        stores: &Stores,
        task: &Task,
        runs: &[&Loaded],
        by_block: bool,
        memory: usize,
    ) -> Result<Self, Problem> {
        let mut wants = vec![Vec::new(); task.inputs.len()];
        for (run, Loaded { plan, function, .. }) in runs.iter().enumerate() {
            let places = task.inputs_of(plan);
            for (input, route) in function.routes().iter().enumerate() {
                wants[places[route.source]].push(Want { run, input, route });
            }
        }
        let read = task.inputs.iter().zip(wants).filter(|(_, wants)| !wants.is_empty());
        let read = read.collect_vec();
        let bytes = |files: &[SourceFile]| files.iter().map(|file| file.bytes).sum::<u64>() as f64;
        let all_bytes = read.iter().map(|(files, _)| bytes(files)).sum::<f64>().max(1.0);
        let least = MIN_SCAN_BYTES.min(memory / read.len().max(1));
        let spare = (memory - least * read.len()) as f64;

        let inputs = runs.iter().map(|run| vec![0; run.function.routes().len()]).collect();
        let (sources, tables, uses) = Default::default();
        let (mut reads, mut numbered) = (Self { sources, tables, uses, inputs }, 0);
        for (files, wants) in read {
            let (run, index) = (runs[wants[0].run], wants[0].route.source);
            let (pin, all) = (&run.plan.sources[index], run.schemas[index].fields());
            let block = all.find(&pin.block_column).filter(|_| by_block).map(|(_, it)| it);
            let mut routes = Vec::new();
            for want in &wants {
                reads.inputs[want.run][want.input] = numbered + merge(&mut routes, want.route);
            }
            numbered += routes.len();
            for route in &mut routes {
                add_columns(route, block);
            }

            let is_read = |field: &&FieldRef| {
                routes.iter().any(|route| route.schema.fields().find(field.name()).is_some())
            };
            let columns: Fields = all.iter().filter(is_read).cloned().collect();
            let mut options = ScanOptions::new(Arc::new(Schema::new(columns)));
            options.routes = routes.iter().map(Route::in_scan).collect();
            options.little_endian = little_endian_columns(&pin.columns);
            options.undecided = rebundle_columnar::undecided_columns(&pin.columns);
            options.memory = least + (spare * bytes(files) / all_bytes) as usize;
            options.batch_rows = runs.iter().map(|it| it.function.batch_rows()).min().unwrap_or(1);
            options.prune = prune_for_all(&wants);
            reads.sources.push(Source::new(stores, files, &pin.block_column, options)?);
            reads.tables.push(pin.id);
            reads.uses.push(wants.len());
        }
        Ok(reads)
    }

    pub fn skip_by(&mut self, filters: &TableFilters) {
        for (source, table) in self.sources.iter_mut().zip(&self.tables) {
            source.options.filters = filters.get(table).cloned().unwrap_or_default();
        }
    }

    /// The scans share it as they share their other memory.
    pub fn add_fetch_memory(&mut self, bytes: usize) {
        let all: usize = self.sources.iter().map(|it| it.options.memory).sum();
        for Source { options, .. } in &mut self.sources {
            options.fetch_memory = (bytes as f64 * options.memory as f64 / all as f64) as usize;
        }
    }
}

/// Two versions of a table may read the same files differently, as after an import with other options. A scan
/// reads them in one way, so the runs of the other versions go on without it.
pub fn dismiss_other_readings(lease: &LeasedTask, runs: &mut Vec<(usize, Arc<Loaded>)>) {
    let (all, mut readings) = (runs.clone(), HashMap::new());
    let mut agreements = all.iter().map(|(_, run)| {
        run.plan.sources.iter().all(|pin| {
            let first = *readings.entry(pin.id).or_insert(pin);
            (&first.columns, &first.block_column) == (&pin.columns, &pin.block_column)
        })
    });
    for (at, _) in runs.extract_if(.., |_| agreements.next() == Some(false)) {
        lease.end(at, Ending::Unshared);
    }
}

/// Inputs that want the same rows share a route, with the columns of all.
fn merge(routes: &mut Vec<Route>, wanted: &Route) -> usize {
    let suits = |route: &Route| route.pushdown.tests == wanted.pushdown.tests;
    let at = routes.iter().position(suits).unwrap_or_else(|| {
        let mut new = wanted.clone();
        // The scan evaluates clones of a predicate once.
        let known =
            routes.iter().flat_map(|it| it.pushdown.tests.iter().zip(&it.pushdown.predicates));
        for (test, predicate) in known {
            if let Some(at) = new.pushdown.tests.iter().position(|own| own == test) {
                new.pushdown.predicates[at] = predicate.clone();
            }
        }
        routes.push(new);
        routes.len() - 1
    });
    add_columns(&mut routes[at], wanted.schema.fields());
    at
}

fn add_columns<'a>(route: &mut Route, columns: impl IntoIterator<Item = &'a FieldRef>) {
    let fields = route.schema.fields().iter().cloned();
    let all: Fields = fields.chain(columns.into_iter().cloned()).unique().collect();
    route.schema = Arc::new(Schema::new(all));
}

/// Skips the row groups that no input has a use for.
fn prune_for_all(wants: &[Want]) -> Option<Prune> {
    let all = wants.iter().map(|want| want.route.pushdown.prune.clone());
    let all: Vec<Prune> = all.collect::<Option<_>>()?;
    Some(Arc::new(move |group| all.iter().all(|skips| skips(group))))
}
