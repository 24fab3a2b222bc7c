//! The blocks that reorgs have taken from a source.
//!
//! A census counts the retractions that had reached its bundle when it was taken. So whatever was made
//! from it, through any tables, knows which have come since.

mod files;

use std::collections::BTreeMap;
use std::iter::zip;

use itertools::Itertools;
use rebundle_model::census::Census;
use rebundle_model::table::{FileMark, Listing, SourceFile, TableVersion};
use rebundle_model::{BlockRange, BlockSet, BundleId, BundleSet, Problem, TableId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use self::files::PresentFiles;
use crate::state::censuses::Stamps;
use crate::state::keys;
use crate::state::records::Table;
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::{Records, Result};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Retraction {
    /// Up to the end of the last bundle that the source had, or had lost in another way. It may be empty.
    pub blocks: BlockRange,
    /// It took only these of them. Their hashes changed in a version that declared no reorg.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rehashed: Option<BlockSet>,
    /// Those that it took rows from, and then its import's [`Listing::passed_over`].
    pub files: Vec<FileMark>,
    /// Those that it added from its first block on. Releases before 0.7.0 did not record them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub brought: Option<Vec<FileMark>>,
    /// For each that it took rows from, the blocks of those rows. Releases before 0.8.0 recorded more, or
    /// only their end.
    pub vacated: Vec<BlockRange>,
    /// Those of its files that were no shard or partition, so that files of all their blocks take
    /// their place. Releases before 0.7.0 did not record that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub alone: Option<Vec<FileMark>>,
    /// What its bundles had before it, if that was recorded.
    #[serde(default)]
    pub former: Stamps,
    /// Earlier rows of these are in new files, and could not be compared with the old ones.
    #[serde(default, skip_serializing_if = "BundleSet::is_empty")]
    pub uncompared: BundleSet,
    /// Its blocks before this one came again with the same hashes, or else with the same rows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub same_until: Option<u64>,
    /// It took none, but these last blocks came again with other rows and no hashes. Only 0.7.0 recorded that, and
    /// its censuses count such a retraction.
    #[serde(default, skip_serializing_if = "BlockSet::is_empty")]
    pub revised: BlockSet,
}

impl Retraction {
    pub(crate) fn of(blocks: BlockRange) -> Self {
        let (rehashed, files, brought, vacated, alone, former, uncompared) = Default::default();
        Self {
            blocks,
            rehashed,
            files,
            brought,
            vacated,
            alone,
            former,
            uncompared,
            same_until: None,
            revised: BlockSet::default(),
        }
    }

    pub fn taken(&self) -> BlockSet {
        self.rehashed.clone().unwrap_or_else(|| self.blocks.into())
    }

    /// Those that it took, and is not known to have brought back as they were.
    pub(crate) fn changed(&self) -> BlockSet {
        self.taken().difference(&BlockRange { start: 0, end: self.same_until.unwrap_or(0) }.into())
    }

    /// By `--from-block`.
    pub(crate) fn is_declared(&self) -> bool {
        self.rehashed.is_none()
    }

    /// Ends the `previous` listing of a source at a block. The `new` one gives up its files before that, which
    /// are copies of the earlier rows of those that `go`. Also gives the bundles in which those took their place.
    pub fn apply(
        (records, source): (&dyn Records, TableId),
        [previous, new]: [&mut Listing; 2],
        from: u64,
        goes: impl Fn(&SourceFile) -> bool,
    ) -> Result<(Self, BundleSet)> {
        let copies = Vec::from_iter(new.files.extract_if(.., |it| it.blocks.start < from));
        if let Some(SourceFile { key, .. }) = copies.iter().find(|it| it.blocks.end > from) {
            let message = format!("{key} has rows both before block {from} and from it on");
            return Err(Problem::invalid(message)
                .hint("cut it there, as `rebundle import --from-block` does"));
        }
        let ends = [
            previous.covered.ranges().last().map(|it| it.end),
            records.find(&keys::former_end(source))?,
        ];
        let blocks =
            BlockRange { start: from, end: ends.into_iter().flatten().fold(from, u64::max) };
        let gone = previous.retract(from, goes, copies.clone());
        let changed = gone.iter().chain(&copies).map(|it| it.blocks).collect::<BlockSet>();
        let files =
            gone.iter().flat_map(SourceFile::marks).chain(new.passed_over.drain(..)).collect();
        let brought = Some(new.files.iter().filter_map(SourceFile::mark).collect());
        let vacated = gone.iter().flat_map(|file @ SourceFile { blocks, .. }| {
            // Its name alone may have reached the block.
            let rows = BlockRange { start: blocks.start.max(from), end: blocks.end.max(from) };
            file.marks().map(move |_| rows)
        });
        Ok((
            Self { files, brought, vacated: vacated.collect(), ..Self::of(blocks) },
            changed.intersection(&BlockRange { start: 0, end: from }.into()).bundles(),
        ))
    }
}

/// Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Retractions(Vec<Made>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(as = MadeRetraction)]
struct Made {
    retraction: Retraction,
    /// The one that it made, until a restore undoes that.
    version: Option<TableVersion>,
    /// For a restore, the place of the one that it undid. It takes only what was read after that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    undoes: Option<usize>,
}

impl Retractions {
    pub fn load(records: &dyn Records, import: TableId) -> Result<Self> {
        Ok(records.find(&keys::retractions(import))?.unwrap_or_default())
    }

    pub(crate) fn push(&mut self, retraction: Retraction, version: TableVersion) {
        self.0.push(Made { retraction, version: Some(version), undoes: None });
    }

    /// For a source that has been given the files of an `earlier` version again. The forks that it has
    /// taken since are retracted in their turn, for good.
    pub(crate) fn undo_after(txn: &mut Txn, import: &Table, earlier: TableVersion) -> Result<()> {
        let Some(mut all) = txn.find(&keys::retractions(import.id))? else { return Ok(()) };
        let mut undos = Vec::new();
        for (at, made) in all.0.iter_mut().enumerate().filter(|it| it.1.undoes.is_none()) {
            if made.version.take_if(|it| *it > earlier).is_some() {
                let Retraction { blocks, rehashed, revised, .. } = made.retraction.clone();
                let retraction = Retraction { rehashed, revised, ..Retraction::of(blocks) };
                undos.push(Made { retraction, version: Some(import.version), undoes: Some(at) });
            }
        }
        all.0.extend(undos);
        txn.put(keys::retractions(import.id), &all);
        Ok(())
    }

    pub(crate) fn declared(&self) -> impl Iterator<Item = &Retraction> {
        let standing = self.0.iter().filter(|it| it.version.is_some() && it.undoes.is_none());
        standing.map(|it| &it.retraction).filter(|it| it.is_declared())
    }

    pub(crate) fn standing(&self) -> impl DoubleEndedIterator<Item = &Retraction> {
        self.0.iter().filter(|it| it.version.is_some()).map(|it| &it.retraction)
    }

    /// The blocks that have changed by those which came after this version.
    pub(crate) fn changed_after(&self, version: TableVersion) -> BlockSet {
        let later = self.0.iter().filter(|it| it.version > Some(version));
        later.fold(BlockSet::default(), |all, it| all.union(&it.retraction.changed()))
    }

    /// Whether the one that this version made has not been undone.
    pub(crate) fn stands(&self, version: TableVersion) -> bool {
        self.made_by(version).is_some()
    }

    pub(crate) fn made_by(&self, version: TableVersion) -> Option<&Retraction> {
        self.0.iter().find(|it| it.version == Some(version)).map(|it| &it.retraction)
    }

    pub fn files(&self) -> Vec<FileMark> {
        self.standing().flat_map(|it| &it.files).copied().collect()
    }

    pub(crate) fn bundles(&self) -> BundleSet {
        BundleSet::covering(self.standing().flat_map(|it| it.taken().ranges().to_vec()))
    }

    pub(crate) fn revised(&self) -> BundleSet {
        BundleSet::covering(self.standing().flat_map(|it| it.revised.ranges()).copied())
    }

    /// The one that this version declared.
    pub(crate) fn of_version(&self, version: TableVersion) -> Option<&Retraction> {
        self.0
            .last()
            .filter(|it| it.version == Some(version) && it.undoes.is_none())
            .map(|it| &it.retraction)
            .filter(|it| it.is_declared())
    }

    /// Each with its place.
    fn reaching(&self, bundle: BundleId) -> impl Iterator<Item = (usize, &Made)> {
        self.0.iter().enumerate().filter(move |(_, it)| match &it.retraction.rehashed {
            Some(blocks) => blocks.union(&it.retraction.revised).overlaps(bundle.blocks()),
            None => BundleSet::covering([it.retraction.blocks]).contains(bundle),
        })
    }

    /// Those that have taken blocks of a bundle since it had this census.
    pub(crate) fn after(
        &self,
        bundle: BundleId,
        census: Option<&Census>,
    ) -> Vec<(usize, &Retraction)> {
        self.unseen(bundle, census).into_iter().filter(|it| it.1.revised.is_empty()).collect()
    }

    /// With those that have only [revised](Retraction::revised) any.
    pub(crate) fn unseen(
        &self,
        bundle: BundleId,
        census: Option<&Census>,
    ) -> Vec<(usize, &Retraction)> {
        let mut all = self.reaching(bundle);
        let counted = census.map_or(0, |it| it.retractions);
        let seen = all.by_ref().take(counted).map(|it| it.0).collect_vec();
        all.filter(|(_, it)| it.version.is_some() && it.undoes.is_none_or(|it| seen.contains(&it)))
            .map(|(at, it)| (at, &it.retraction))
            .collect()
    }

    /// It rises with every change to them.
    pub(crate) fn count(&self) -> usize {
        self.0.len()
    }

    pub(crate) fn count_in(&self, bundle: BundleId) -> usize {
        self.reaching(bundle).count()
    }

    /// Of the bundles with these `stamps`, those that were read before a retraction took blocks of
    /// theirs, though another was read after it and has blocks of the new fork.
    pub(crate) fn left_behind(
        &self,
        records: &dyn Records,
        import: TableId,
        stamps: &Stamps,
    ) -> Result<BundleSet> {
        let (mut orphaned, mut found) = (BundleSet::default(), BundleSet::default());
        let (mut missed, held) = (BTreeMap::<usize, Vec<BundleId>>::new(), stamps.bundles());
        let reached = self.bundles().intersection(&held);
        let read = reached.iter().filter_map(|it| Some((it, stamps.at(it)?))).collect_vec();
        let keys = read.iter().map(|(bundle, it)| keys::census(import, it.census, *bundle));
        for (&(bundle, _), census) in zip(&read, records.find_many(keys)?) {
            for (at, _) in self.after(bundle, census.as_ref()) {
                missed.entry(at).or_default().push(bundle);
            }
        }
        for (at, before) in missed {
            let (it, before) = (&self.0[at].retraction, BundleSet::from_iter(before));
            let beyond = BlockRange { start: it.blocks.end, end: u64::MAX };
            orphaned = orphaned.union(&before);
            if held.difference(&orphaned).intersects(&it.taken().union(&beyond.into()).bundles()) {
                found = found.union(&before);
            }
        }
        Ok(found)
    }

    /// The blocks of a bundle that the user has retracted since it had this census. No guard keeps
    /// their rows. Hashes alone excuse less, since a hole in the new fork stays one.
    pub(crate) fn since(&self, bundle: BundleId, census: Option<&Census>) -> Option<BlockSet> {
        let later = self.after(bundle, census).into_iter().filter(|it| it.1.is_declared());
        later
            .map(|it| it.1.taken().intersection(&bundle.blocks().into()))
            .reduce(|a, b| a.union(&b))
    }
}
