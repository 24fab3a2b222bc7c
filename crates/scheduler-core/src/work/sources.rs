//! Finds a bundle's files in the listings that runs have pinned. Runs share each listing.

use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::Itertools;
use rebundle_model::plan::Splitting;
use rebundle_model::refresh::Mandate;
use rebundle_model::replay::Mended;
use rebundle_model::stages::{BUCKETS, Stage, StageTask};
use rebundle_model::table::{Listing, SourceFile, TableVersion, WholeInput};
use rebundle_model::{BUNDLE_BLOCKS, BlockRange, BundleId, BundleSet, Span, TableId};

use crate::Action;
use crate::outbox::Outbox;
use crate::run::Run;
use crate::stored::{FunctionSpec, Staging};

/// Files that span more blocks are looked up apart, so that one of them slows no search.
const WIDE_BLOCKS: u64 = 16 * BUNDLE_BLOCKS;
/// A task's fixed cost, as the bytes that could be read in that time.
const TASK_BYTES: u64 = 256 << 10;

pub(crate) type Version = (TableId, TableVersion);

/// A version's files that end after that block.
pub(crate) type Listed = (Version, u64);

/// The block from which a refresh of these `bundles` needs the files of what it reads by bundle. Refreshes of
/// the newest blocks then list little, however long the history is, and still share one list.
pub(crate) fn listed_from(bundles: &BundleSet) -> u64 {
    bundles.ranges().first().map_or(0, |it| it.start - it.start % WIDE_BLOCKS)
}

/// In the order of its pins.
fn listed_for(function: &FunctionSpec, bundles: &BundleSet) -> Vec<Listed> {
    let is_remake = function.mandate.as_ref().is_some_and(|it| it.remaking().is_some());
    let bundled = if is_remake && function.staging.is_none() { function.sources.len() } else { 0 };
    let from = |at| if at < bundled { listed_from(bundles) } else { 0 };
    function.pins().enumerate().map(|(at, pin)| ((pin.id, pin.version), from(at))).collect()
}

/// None while a listing is on its way.
#[derive(Default)]
pub(crate) struct Sources(BTreeMap<Listed, Option<Arc<Source>>>);

struct Source {
    listing: Arc<Listing>,
    /// Indexes into the listing's files, by the power of two that their width is below.
    wide: BTreeMap<u64, Vec<usize>>,
    /// The most blocks that any other file spans.
    reach: u64,
    /// For each bundle that it covers, from its first file on.
    mean_bytes: u64,
}

/// A span of a bundle, and what its positions count for a row-wise run.
#[derive(Clone, Copy)]
pub(crate) struct Part {
    pub bundle: BundleId,
    pub span: Span,
    pub by_blocks: bool,
}

/// One run's pinned input.
#[derive(Clone)]
pub(crate) struct Inputs {
    versions: Vec<Version>,
    pub splitting: Splitting,
    sources: Vec<Arc<Source>>,
    whole: Vec<Arc<Source>>,
    compared: Option<Arc<Source>>,
    /// For each stage, whether it scans each source.
    scans: Vec<Vec<bool>>,
    makes_whole_table: bool,
}

impl Sources {
    /// Asks for the listings that are missing.
    pub fn inputs(
        &mut self,
        (function, bundles): (&FunctionSpec, &BundleSet),
        out: &mut Outbox,
    ) -> Option<Inputs> {
        let listed = listed_for(function, bundles);
        let mut versions = listed.iter().map(|it| it.0).collect_vec();
        for &key @ ((table, version), from) in &listed {
            self.0.entry(key).or_insert_with(|| {
                out.act(Action::FetchListing { table, version, from });
                None
            });
        }
        let mut sources: Vec<_> =
            listed.iter().map(|key| self.0[key].clone()).collect::<Option<_>>()?;
        if !function.mended.is_empty() {
            sources = sources.iter().map(|it| it.mended(&function.mended)).collect();
        }
        let compared = sources.pop_if(|_| function.compared.is_some());
        let whole = sources.split_off(function.sources.len());
        versions.truncate(sources.len());
        let is_refresh = function.mandate.as_ref().is_some_and(Mandate::is_of_a_refresh);
        if function.staging.is_none() && sources.len() > 1 {
            let mut listings = sources.iter().map(|it| it.listing.clone()).collect_vec();
            let ids = function.sources.iter().map(|it| it.id);
            function.ends.cut(ids, &mut listings, is_refresh);
            for (source, listing) in sources.iter_mut().zip(listings) {
                if !Arc::ptr_eq(&source.listing, &listing) {
                    *source = Source::new(listing);
                }
            }
        }
        let scanned_by = |stage: &Stage| {
            function.sources.iter().map(|it| stage.tables.contains(&it.name)).collect()
        };
        let scans = function.staging.iter().flat_map(|it| &it.stages).map(scanned_by).collect();
        let makes_whole_table = function.staging.as_ref().is_some_and(Staging::makes_whole_table);
        let splitting = if makes_whole_table { Splitting::Never } else { function.splitting };
        Some(Inputs { versions, splitting, sources, whole, compared, scans, makes_whole_table })
    }

    pub fn arrived(&mut self, listed: Listed, listing: Arc<Listing>) {
        if let Some(awaited @ None) = self.0.get_mut(&listed) {
            *awaited = Some(Source::new(listing));
        }
    }

    /// The next run that needs it asks for it again. Returns whether it was awaited.
    pub fn stop_awaiting(&mut self, listed: Listed) -> bool {
        matches!(self.0.get(&listed), Some(None)) && self.0.remove(&listed).is_some()
    }

    pub fn keep_only_for<'a>(&mut self, runs: impl Iterator<Item = &'a Run>) {
        let listed = runs.filter_map(|it| Some(listed_for(it.function()?, &it.spec.bundles)));
        let pinned = listed.flatten().collect_vec();
        self.0.retain(|listed, _| pinned.contains(listed));
    }
}

fn width(file: &SourceFile) -> u64 {
    file.blocks.end.saturating_sub(file.blocks.start)
}

fn width_in(bundle: BundleId, file: &SourceFile) -> u64 {
    let blocks = bundle.blocks();
    file.blocks.end.min(blocks.end) - file.blocks.start.max(blocks.start)
}

/// The cost in bytes of a bundle that has these files. A file's bytes are spread evenly over its blocks.
pub(super) fn weight_in<'a>(bundle: BundleId, files: impl Iterator<Item = &'a SourceFile>) -> u64 {
    let part = |file: &SourceFile| {
        (file.bytes as f64 * width_in(bundle, file) as f64 / width(file).max(1) as f64) as u64
    };
    files.map(part).fold(TASK_BYTES, u64::saturating_add)
}

impl Source {
    fn new(listing: Arc<Listing>) -> Arc<Self> {
        let mut wide = BTreeMap::<_, Vec<_>>::new();
        for at in listing.files.iter().positions(|it| width(it) > WIDE_BLOCKS) {
            let reach = width(&listing.files[at]).checked_next_power_of_two().unwrap_or(u64::MAX);
            wide.entry(reach).or_default().push(at);
        }
        let reach = listing.files.iter().map(width).filter(|it| *it <= WIDE_BLOCKS).max();
        let bytes = listing.files.iter().map(|file| file.bytes).fold(0, u64::saturating_add);
        let start = listing.files.first().map_or(0, |it| it.blocks.start);
        let listed = BundleSet::covering([BlockRange { start, end: u64::MAX }]);
        let mean_bytes = bytes / listing.covered.intersection(&listed).len().max(1);
        Arc::new(Self { listing, wide, reach: reach.unwrap_or(0), mean_bytes })
    }

    fn mended(&self, mended: &Mended) -> Arc<Self> {
        let files = self.listing.files.iter().flat_map(|old| {
            mended.get(&old.key).map_or_else(|| vec![old.clone()], |it| it.files_for(old))
        });
        Self::new(Arc::new(Listing::new(&self.listing.coverage(), files.collect())))
    }

    fn files(&self, bundle: BundleId) -> impl Iterator<Item = &SourceFile> {
        self.files_in(bundle.blocks())
    }

    fn files_in(&self, blocks: BlockRange) -> impl Iterator<Item = &SourceFile> {
        let is_kept = blocks.end > self.listing.keep_from.unwrap_or(0);
        self.candidates(blocks).filter(move |file| is_kept && file.blocks.overlaps(blocks))
    }

    /// The files that begin near enough to reach these blocks, in the listing's order.
    fn candidates(&self, blocks: BlockRange) -> impl Iterator<Item = &SourceFile> {
        let files = &self.listing.files;
        let earliest = blocks.start.saturating_sub(self.reach);
        let first = files.partition_point(|file| file.blocks.start < earliest);
        let earlier_and_wide = self.wide.iter().map(move |(reach, alike)| {
            let earliest = blocks.start.saturating_sub(*reach);
            let from = alike.partition_point(|index| files[*index].blocks.start < earliest);
            alike[from..].iter().take_while(move |index| **index < first)
        });
        let near = files[first..].iter().take_while(move |file| file.blocks.start < blocks.end);
        earlier_and_wide.kmerge().map(|index| &files[*index]).chain(near)
    }
}

impl Inputs {
    fn all_files(&self, bundle: BundleId) -> impl Iterator<Item = &SourceFile> {
        self.sources.iter().flat_map(move |source| source.files(bundle))
    }

    /// In the order that defines positions.
    pub fn files(&self, bundle: BundleId) -> Vec<Vec<SourceFile>> {
        self.sources.iter().map(|source| source.files(bundle).cloned().collect()).collect()
    }

    /// Likewise, for these blocks of a stage. A source that it does not scan has none.
    pub fn scanned(
        &self,
        stage: usize,
        blocks: BlockRange,
    ) -> impl Iterator<Item = impl Iterator<Item = &SourceFile>> {
        let both = self.sources.iter().zip(&self.scans[stage]);
        both.map(move |(source, is_scanned)| source.files_in(blocks).take_while(|_| *is_scanned))
    }

    /// Those of a task's places, and of any wanted blocks that it may read too.
    pub fn of_stage(&self, task: &StageTask) -> Vec<Vec<SourceFile>> {
        let wanted = task.wanted.filter(|it| it.has_files).map_or(task.places, |it| it.blocks);
        let (first, second) = (wanted.min(task.places), wanted.max(task.places));
        let both = self.scanned(task.stage, first).zip(self.scanned(task.stage, second));
        both.map(|(a, b)| a.chain(b.filter(|it| !it.blocks.overlaps(first))).cloned().collect())
            .collect()
    }

    /// They go to a worker once, with the run's plan.
    pub fn whole(&self, function: &FunctionSpec) -> Vec<WholeInput> {
        let both = function.whole.iter().zip_eq(&self.whole);
        both.map(|(pin, it)| WholeInput { pin: pin.clone(), files: it.listing.files.clone() })
            .collect()
    }

    /// For a diff, the files that its table had in the bundle.
    pub fn compared(&self, bundle: BundleId) -> impl Iterator<Item = SourceFile> {
        self.compared.iter().flat_map(move |it| it.files(bundle)).cloned()
    }

    /// Each source's table, with its files as [`Self::files`] gives them.
    pub fn by_table(
        &self,
        bundle: BundleId,
    ) -> impl Iterator<Item = (TableId, impl Iterator<Item = &SourceFile>)> {
        self.tables().map(move |(table, source)| (table, source.files(bundle)))
    }

    fn tables(&self) -> impl Iterator<Item = (TableId, &Arc<Source>)> + Clone {
        self.versions.iter().map(|(table, _)| *table).zip(&self.sources)
    }

    pub fn reads(&self, table: TableId) -> bool {
        self.tables().any(|(own, _)| own == table)
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.tables().any(|(table, _)| other.reads(table))
    }

    /// Whether both read the very same files for this bundle of each table that they have in common,
    /// whatever else their versions hold.
    pub fn agree_on(&self, other: &Self, bundle: BundleId) -> bool {
        self.tables().cartesian_product(other.tables()).all(|((a, ours), (b, theirs))| {
            a != b || Arc::ptr_eq(ours, theirs) || ours.files(bundle).eq(theirs.files(bundle))
        })
    }

    pub fn extent(&self, bundle: BundleId, by_blocks: bool) -> u64 {
        let splitting = self.splitting.unit(by_blocks);
        match self.scans.len().checked_sub(1) {
            None => splitting.extent(self.all_files(bundle)),
            Some(_) if bundle.as_partial().is_some() => 1,
            Some(_) if self.makes_whole_table => BUCKETS,
            Some(last) => splitting.extent(self.scanned(last, bundle.blocks()).flatten()),
        }
    }

    pub fn has_rows(&self, bundle: BundleId) -> bool {
        self.all_files(bundle).any(|file| file.rows > 0)
    }

    /// Whether many of its blocks are spread over several files of a source, as a warehouse exports them,
    /// or over the row groups of one.
    pub fn has_scattered_blocks(&self, bundle: BundleId) -> bool {
        self.sources.iter().any(|source| {
            let files = || source.files(bundle).filter(|file| file.rows > 0);
            files().any(|file| file.origin.is_shuffled)
                || files().map(|file| width_in(bundle, file)).sum::<u64>() > BUNDLE_BLOCKS * 3 / 2
        })
    }

    pub fn weight(&self, bundle: BundleId) -> u64 {
        weight_in(bundle, self.all_files(bundle))
    }

    pub fn weight_of(&self, Part { bundle, span, by_blocks }: Part) -> f64 {
        self.weight(bundle) as f64 * span.len() as f64 / self.extent(bundle, by_blocks) as f64
    }

    pub fn mean_weight(&self) -> u64 {
        self.sources.iter().map(|source| source.mean_bytes).fold(TASK_BYTES, u64::saturating_add)
    }

    /// The source whose bundles are taken to be hot when these are. A run with stages has none.
    pub fn main_table(&self) -> Option<TableId> {
        self.versions.first().filter(|_| self.scans.is_empty()).map(|(table, _)| *table)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bundles_files_are_found_in_order_and_among_few_however_wide_they_are() {
        let file = |start: u64, width| SourceFile {
            bucket: "chain".into(),
            key: format!("{start}+{width}"),
            bytes: 1,
            rows: 1,
            footer_crc: None,
            origin: Default::default(),
            etag: String::new(),
            blocks: BlockRange { start, end: start + width },
        };
        let widths = [700, 16_000, 20_000, 32_768, 100_001, 2_000_000];
        let tiling =
            |width: u64| (0..2_000_000).step_by(width as usize).map(move |it| file(it, width));
        let files = widths.into_iter().flat_map(tiling).sorted_by_key(|it| it.blocks.start);
        let source =
            Source::new(Arc::new(Listing { files: files.collect(), ..Listing::default() }));
        for bundle in (0..2100).map(BundleId) {
            let all = source.listing.files.iter().filter(|it| it.blocks.overlaps(bundle.blocks()));
            assert!(source.files(bundle).eq(all), "{bundle}");
            assert!(source.candidates(bundle.blocks()).count() < 40, "{bundle}");
        }
    }
}
