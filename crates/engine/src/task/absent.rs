//! Ends the jobs that a bundle has no rows for, before their wide columns or other sources are fetched.
//!
//! A file's [filter](FileFilter) may show that. Failing that, functions that found nothing in their last
//! task have the columns that they test read first. Anything that goes wrong here only has the bundle read.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use arrow::datatypes::Schema;
use futures::{StreamExt, stream};
use itertools::Itertools;
use rebundle_columnar::{FileFilter, Filters};
use rebundle_model::TableId;
use rebundle_model::schema::Columns;
use rebundle_model::table::{SourceFile, TablePin};
use tokio::time::timeout;

use super::routes::Reads;
use super::source::Reader;
use super::{LeasedTask, Loaded, Runner};
use crate::Route;
use crate::sql::Listed;

/// For all filters of a task. By then, reading would have been as quick.
const PATIENCE: Duration = Duration::from_secs(2);
const FILTERS_AT_ONCE: usize = 16;

type Runs = [(usize, Arc<Loaded>)];
/// Two imports may read one file in different ways, so each has its own.
pub type TableFilters = HashMap<TableId, Filters>;

impl Runner {
    /// Gives the filters, by which the other jobs' scans skip row groups.
    pub(super) async fn end_by_filters(&self, lease: &LeasedTask, runs: &Runs) -> TableFilters {
        let started = Instant::now();
        let filters = timeout(PATIENCE, self.filters(lease, runs)).await.ok().flatten();
        let filters = filters.unwrap_or_default();
        let bytes = filters.values().map(Filters::bytes).sum();
        lease.count_read(bytes);
        let _cork = lease.cork();
        for (at, run) in live(lease, runs).filter(|_| bytes > 0) {
            let places = lease.task.inputs_of(&run.plan);
            let of = |source: usize| filters.get(&run.plan.sources[source].id);
            let has_rows = |input: usize| {
                let Route { source, pushdown, .. } = &run.function.routes()[input];
                let may_pass =
                    |file| of(*source).is_none_or(|it| it.may_pass(file, &pushdown.predicates));
                lease.task.inputs[places[*source]].iter().any(may_pass)
            };
            let may_hold = |source: usize, list: &_| {
                let may_hold = |file| of(source).is_none_or(|it| it.may_hold(file, list));
                lease.task.inputs[places[source]].iter().any(may_hold)
            };
            let lacks_all = |it: &Listed| !it.may_give_rows(may_hold);
            if !run.function.may_give_rows(&has_rows)
                || run.function.listed().is_some_and(lacks_all)
            {
                let cost = started.elapsed() / runs.len() as u32;
                lease.finish_empty(*at, cost);
            }
        }
        filters
    }

    async fn filters(&self, lease: &LeasedTask, runs: &Runs) -> Option<TableFilters> {
        let mut files = Vec::new();
        for (_, run) in live(lease, runs) {
            let (places, is_part) = (lease.task.inputs_of(&run.plan), !is_whole(lease, run));
            for Route { source, pushdown, .. } in run.function.routes() {
                let (pin, own) = (&run.plan.sources[*source], &lease.task.inputs[places[*source]]);
                let mut lists = run.function.listed().into_iter().flat_map(|it| &it.lists);
                let seeks = pushdown.predicates.iter().any(|it| it.seeks_values())
                    || lists.any(|it| it.0 == *source);
                let helps = |it: &&SourceFile| {
                    seeks && FileFilter::suits(it) || is_part && FileFilter::helps_to_split(it)
                };
                if matches!(pin.columns, Columns::Imported(_)) {
                    files.extend(own.iter().filter(helps).map(|it| (pin, it)));
                }
            }
        }
        let files = files.into_iter().unique_by(|(pin, file)| (pin.id, &file.key));
        let files = files.map(|(pin, file)| (pin.clone(), file.clone()));
        let files = Some(files.collect_vec()).filter(|it| !it.is_empty())?;
        let (store, blocks) = (self.stores.data().ok()?, lease.task.bundle.blocks());
        let read = |(pin, file): (TablePin, SourceFile)| {
            let store = Arc::clone(&store);
            self.stores.io.spawn(async move {
                Some((pin.id, FileFilter::read(&*store, &pin, &file, blocks).await?))
            })
        };
        let reads = stream::iter(files).map(read).buffer_unordered(FILTERS_AT_ONCE);
        let found: Vec<_> = reads.filter_map(async |it| it.ok()?).collect().await;
        Some(found.into_iter().into_group_map().into_iter().map(|it| (it.0, it.1.into())).collect())
    }

    pub(super) async fn end_by_tests(
        &self,
        lease: &Arc<LeasedTask>,
        runs: &Runs,
        filters: &TableFilters,
    ) -> Option<()> {
        let (runs, started) = (live(lease, runs).collect_vec(), Instant::now());
        let loaded = runs.iter().map(|(_, run)| &**run).collect_vec();
        let may_be_idle = |run: &&Loaded| {
            let is_untested = |at: usize| run.function.routes()[at].pushdown.predicates.is_empty();
            run.was_idle.load(Relaxed) && !run.function.may_give_rows(&is_untested)
        };
        if !is_whole(lease, loaded.first()?) || !loaded.iter().all(may_be_idle) {
            return None;
        }
        let mut reads =
            Reads::plan(&self.stores, &lease.task, &loaded, false, self.budget.scan()).ok()?;
        reads.skip_by(filters);
        let routes = reads.sources.iter().flat_map(|it| &it.options.routes);
        // Unknown, until its source has been read or a row has been seen.
        let mut has_rows = routes.map(|it| it.predicates.is_empty().then_some(true)).collect_vec();
        let may_give = |run: usize, has_rows: &[Option<bool>], unknown: bool| {
            let of = |input: usize| has_rows[reads.inputs[run][input]].unwrap_or(unknown);
            loaded[run].function.may_give_rows(&of)
        };
        let mut first = 0;
        for source in &reads.sources {
            let own = first..first + source.options.routes.len();
            first = own.end;
            let tested = own.filter(|at| has_rows[*at].is_none()).collect_vec();
            if tested.is_empty() || (0..runs.len()).all(|run| !may_give(run, &has_rows, true)) {
                continue;
            }
            let scan = source.scan(lease.task.bundle.blocks(), |options| {
                options.routes.retain(|it| !it.predicates.is_empty());
                options.routes.iter_mut().for_each(|it| it.schema = Arc::new(Schema::empty()));
            });
            let mut reader = Reader::new(scan, lease);
            while let Some(read) = reader.next_until(u64::MAX).await.ok()? {
                for (at, _) in tested.iter().zip(read).filter(|it| it.1.batch.num_rows() > 0) {
                    has_rows[*at] = Some(true);
                }
                if (0..runs.len()).all(|run| may_give(run, &has_rows, false)) {
                    return None;
                }
            }
            tested.iter().for_each(|at| _ = has_rows[*at].get_or_insert(false));
        }
        let _cork = lease.cork();
        for (_, (at, _)) in runs.iter().enumerate().filter(|it| !may_give(it.0, &has_rows, true)) {
            let cost = started.elapsed() / runs.len() as u32;
            lease.finish_empty(*at, cost);
        }
        Some(())
    }
}

fn live<'a>(
    lease: &'a LeasedTask,
    runs: &'a Runs,
) -> impl Iterator<Item = &'a (usize, Arc<Loaded>)> {
    runs.iter().filter(|(at, _)| !lease.ended(*at).is_cancelled())
}

fn is_whole(lease: &LeasedTask, run: &Loaded) -> bool {
    let unit = run.plan.splitting.unit(lease.task.by_blocks);
    lease.task.span.len() == unit.extent(lease.task.inputs.iter().flatten())
}
