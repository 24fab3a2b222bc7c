//! The blocks of an import that another's reorg has put in doubt.
//!
//! Where hashes cannot show a fork, the block number names the reorg. An import that changes its rows from
//! block N on puts the others' blocks from there in doubt. That includes those that they gain later, whose
//! files may be older than the reorg. Each ends it by naming those blocks in an import. If it does so from N
//! too, it has taken the same reorg, and raises no doubt on those that have.
//!
//! Where both have hashes, only the blocks are in doubt in which the other has no rows to show its fork. A follower
//! ends its doubts on its exporter's word.

use std::collections::BTreeMap;

use itertools::Itertools;
use rebundle_model::table::TableVersion;
use rebundle_model::{BlockRange, BlockSet, TableId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::state::keys;
use crate::state::retractions::Retractions;
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::{Records, Result};

/// That one import has raised on another. Older ones are merged.
const MAX_DOUBTS: usize = 32;

/// Those of one import, oldest first. One that has ended stays, since a restore reopens it, and since tables
/// may have been made before it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Doubts(Vec<Doubt>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Doubt {
    /// The import that took the reorg, and the version in which it did.
    pub taken_by: (TableId, TableVersion),
    /// The block that names the reorg. Format 7 did not record it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    from: Option<u64>,
    /// The import's blocks from there on: those that it had, and those that it has gained while it was awaited.
    pub blocks: BlockSet,
    /// Up to here the reorg is known to reach, so these blocks are in doubt whenever they come.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    until: Option<u64>,
    /// Where its blocks ended. None if later ones are not in doubt.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    had_until: Option<u64>,
    /// For an import with hashes, the old fork's blocks that it lacked. They are in doubt if they come without a row
    /// to show their fork.
    #[serde(default, skip_serializing_if = "BlockSet::is_empty")]
    unseen: BlockSet,
    /// A column that both imports have shows two forks.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_disputed: bool,
    /// The import's own versions that have renewed any of its blocks.
    cleared: Vec<(TableVersion, BlockSet)>,
}

/// What an import says of forks.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Renewal {
    /// The blocks that it retracts, or names in `--blocks`.
    pub blocks: BlockSet,
    /// The first that it retracts.
    pub from: Option<u64>,
    /// Where its blocks end, on the longer of the two forks.
    pub until: u64,
    /// It changes rows from there on, or cannot compare them.
    pub is_reorg: bool,
    pub neighbours: Vec<Neighbour>,
    /// Those that it has been compared with.
    pub leaders: Vec<Leader>,
    pub quiet: Vec<Quiet>,
    /// The blocks whose fork a hash of their own new file shows.
    pub shown: BlockSet,
    /// A follower's exporter has gone on from the blocks before this one, or has written them again.
    pub followed_until: u64,
    /// The other imports that would have been compared with it, had they had that block.
    pub behind: Vec<(TableId, u64)>,
    /// Without any reorg, a shared column shows each of these to be on another fork, from that block on.
    pub rivals: Vec<(Neighbour, u64)>,
}

/// Another import with hashes, and where none of those shows its fork.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Quiet {
    pub import: TableId,
    pub blocks: BlockSet,
    /// See [`Doubt::unseen`].
    pub unseen: BlockSet,
}

/// An import that another claims to catch up with.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Leader {
    pub import: TableId,
    /// The version in which it took the reorg, unless it has only followed.
    pub reorg: Option<TableVersion>,
}

/// Another import that may be of the same chain, where hashes cannot compare the two.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Neighbour {
    pub import: TableId,
    pub version: TableVersion,
    /// Where its blocks end.
    pub end: u64,
    /// See [`Doubt::is_disputed`].
    pub is_disputed: bool,
}

impl Doubt {
    fn new(taken_by: (TableId, TableVersion), from: u64, until: u64, on: &Neighbour) -> Self {
        Self {
            taken_by,
            from: Some(from),
            blocks: between(from, on.end),
            until: Some(until),
            had_until: Some(on.end),
            unseen: BlockSet::default(),
            is_disputed: on.is_disputed,
            cleared: Vec::new(),
        }
    }

    /// One without `blocks` stops no join, and tells later which imports have taken the same reorg.
    fn of_quiet(taken_by: (TableId, TableVersion), from: u64, on: &Quiet) -> Self {
        Self {
            taken_by,
            from: Some(from),
            blocks: on.blocks.clone(),
            until: None,
            had_until: None,
            unseen: on.unseen.clone(),
            is_disputed: false,
            cleared: Vec::new(),
        }
    }

    pub fn from(&self) -> u64 {
        self.from.or(self.blocks.hull().map(|it| it.start)).unwrap_or_default()
    }

    /// The blocks that are still in doubt.
    pub fn open(&self) -> BlockSet {
        self.unrenewed(self.blocks.clone())
    }

    /// With those that the import has yet to gain. The doubt has ended once there are none.
    fn awaited(&self) -> BlockSet {
        let until = self.until.unwrap_or(0).max(self.from().saturating_add(1));
        self.unrenewed(self.blocks.union(&self.unseen).union(&between(self.from(), until)))
    }

    /// For an import whose blocks now have that `end`.
    fn grow(&mut self, end: u64) {
        if let Some(had_until) = self.had_until.filter(|_| !self.awaited().is_empty()) {
            self.blocks = self.blocks.union(&between(had_until.max(self.from()), end));
        }
        let gained = self.unrenewed(self.unseen.intersection(&between(0, end)));
        self.blocks = self.blocks.union(&gained);
    }

    /// Those of the unseen blocks whose fork is `shown`, or that follow such a one.
    fn seen(&self, shown: &BlockSet) -> BlockSet {
        let unseen = self.unrenewed(self.unseen.difference(&self.blocks));
        let each = unseen.ranges().iter().filter_map(|&blocks| {
            Some(BlockRange { start: shown.intersection(&blocks.into()).hull()?.start, ..blocks })
        });
        each.collect()
    }

    /// Those that a follower's `renewal` ends, after which its import has that `end`.
    fn followed(&self, renewal: &Renewal, end: u64) -> BlockSet {
        let mut until = if self.is_disputed { 0 } else { renewal.followed_until };
        // A next file that ends within the old fork may be older than the reorg.
        if renewal.from.is_none() && until < end && self.unseen.contains(end - 1) {
            let forks = self.blocks.union(&self.unseen);
            let fork = forks.ranges().iter().find(|it| end <= it.end);
            until = fork.map_or(until, |it| it.start.min(until));
        }
        self.awaited().intersection(&between(0, until))
    }

    fn unrenewed(&self, blocks: BlockSet) -> BlockSet {
        self.cleared.iter().fold(blocks, |left, it| left.difference(&it.1))
    }

    fn last_cleared(&self) -> TableVersion {
        self.cleared.iter().map(|it| it.0).max().unwrap_or(TableVersion(0))
    }

    /// It doubts no less than the two, whatever is restored.
    fn merge(&mut self, later: Self) {
        let version = self.last_cleared().max(later.last_cleared());
        let awaited = [&*self, &later].into_iter().filter(|it| !it.awaited().is_empty());
        let open = awaited.fold(BlockSet::default(), |all, it| {
            let grows = it.had_until.is_some();
            all.union(&it.unrenewed(if grows {
                onwards(it.from())
            } else {
                it.blocks.union(&it.unseen)
            }))
        });
        let named = [&*self, &later].map(|it| (it.awaited().is_empty(), it.from()));
        self.from = named.into_iter().min().map(|it| it.1);
        self.until = self.until.max(later.until).max(Some(later.from().saturating_add(1)));
        self.had_until = self.had_until.or(later.had_until);
        self.blocks = self.blocks.union(&later.blocks);
        self.unseen = self.unseen.union(&later.unseen);
        self.cleared = vec![(version, onwards(0).difference(&open))];
    }
}

impl Doubts {
    pub fn load(records: &dyn Records, import: TableId) -> Result<Self> {
        let mut all = Vec::new();
        for it in records.find(&keys::doubts(import))?.unwrap_or_default().0 {
            // Format 7 also kept those that doubt no rows, and those whose reorg a restore had undone.
            let (raiser, version) = it.taken_by;
            if it.from.is_some()
                || !it.blocks.is_empty() && Retractions::load(records, raiser)?.stands(version)
            {
                all.push(it);
            }
        }
        Ok(Self(all))
    }

    pub fn iter(&self) -> impl Iterator<Item = &Doubt> {
        self.0.iter()
    }

    /// Those of its `neighbours` that an `import` claims to catch up with, by a retraction from that block.
    pub fn leaders(
        records: &dyn Records,
        (import, from): (TableId, u64),
        neighbours: &[TableId],
    ) -> Result<Vec<Leader>> {
        let own = Self::load(records, import)?;
        let ended = own.iter().filter(|it| it.awaited().hull().is_some_and(|it| from <= it.start));
        let ended = ended.map(|it| Leader { import: it.taken_by.0, reorg: Some(it.taken_by.1) });
        let mut found = ended.collect_vec();
        if !found.is_empty() {
            for &import in neighbours {
                let is_clear = Self::load(records, import)?.iter().all(|it| it.open().is_empty());
                found.extend(is_clear.then_some(Leader { import, reorg: None }));
            }
        }
        found.retain(|it| neighbours.contains(&it.import));
        Ok(found)
    }

    fn push(&mut self, doubt: Doubt) {
        let raiser = doubt.taken_by.0;
        self.0.push(doubt);
        let its = self.0.iter().positions(|it| it.taken_by.0 == raiser).collect_vec();
        if its.len() > MAX_DOUBTS {
            let second = self.0.remove(its[1]);
            self.0[its[0]].merge(second);
        }
    }

    /// The version in which this `import` took any of these `reorgs`, unless it has yet to take one of them.
    fn has_taken(
        &self,
        import: TableId,
        reorgs: &[(TableId, TableVersion)],
    ) -> Option<TableVersion> {
        let heard = self.iter().filter(|it| reorgs.contains(&it.taken_by)).collect_vec();
        let own = reorgs.iter().filter(|it| it.0 == import).map(|it| it.1);
        let last = own.chain(heard.iter().map(|it| it.last_cleared())).max();
        last.filter(|_| heard.iter().all(|it| it.awaited().is_empty()))
    }
}

/// The doubts of the imports that one change concerns.
#[derive(Clone, Default)]
pub(crate) struct Ledger(BTreeMap<TableId, Doubts>);

impl Ledger {
    pub fn edit(
        txn: &mut Txn,
        imports: impl IntoIterator<Item = TableId>,
        edit: impl FnOnce(&mut Self),
    ) -> Result<()> {
        let each = imports.into_iter().map(|id| Ok((id, Doubts::load(txn, id)?)));
        let old = Self(each.collect::<Result<_>>()?);
        let mut new = old.clone();
        edit(&mut new);
        for (id, doubts) in new.0.iter().filter(|(id, it)| old.0[id] != **it) {
            txn.put(keys::doubts(*id), doubts);
        }
        Ok(())
    }

    fn of(&mut self, import: TableId) -> &mut Doubts {
        self.0.get_mut(&import).expect("it was loaded")
    }

    /// For an import that has this version by the `renewal`, with blocks up to that `end`.
    pub fn renew(
        &mut self,
        taken_by @ (import, version): (TableId, TableVersion),
        end: u64,
        renewal: &Renewal,
    ) {
        let own = &mut self.of(import).0;
        let is_same = |it: &&Doubt| renewal.from == Some(it.from()) && !it.awaited().is_empty();
        let same = own.iter().filter(is_same).map(|it| it.taken_by).collect_vec();
        for doubt in own {
            let mut renewed = doubt.awaited().intersection(&renewal.blocks);
            // Unless it takes a reorg, it says nothing of the files that come after it.
            if same.is_empty() && !renewal.is_reorg {
                renewed = renewed.difference(&onwards(end.max(doubt.blocks.end())));
            }
            renewed = renewed.union(&doubt.followed(renewal, end));
            renewed = renewed.union(&doubt.seen(&renewal.shown));
            doubt.cleared.extend((!renewed.is_empty()).then_some((version, renewed)));
            doubt.grow(end);
        }
        for (other, from) in &renewal.rivals {
            self.of(other.import).push(Doubt::new(taken_by, *from, end.min(other.end), other));
        }
        let Some(from) = renewal.from else { return };
        let unhashed = renewal.neighbours.iter().filter(|it| renewal.is_reorg || it.is_disputed);
        let unhashed =
            unhashed.map(|it| (it.import, Doubt::new(taken_by, from, renewal.until, it)));
        let quiet = renewal.quiet.iter().map(|it| (it.import, Doubt::of_quiet(taken_by, from, it)));
        for (other, doubt) in unhashed.chain(quiet) {
            let doubts = self.of(other);
            // It is recorded as ended, so that undoing that version opens it.
            let taken = doubts.has_taken(other, &same).filter(|_| !doubt.is_disputed);
            doubts
                .push(Doubt { cleared: Vec::from_iter(taken.map(|it| (it, onwards(0)))), ..doubt });
        }
    }

    /// For an import that has been given the files of an `earlier` version again. `now` has each import's
    /// version, and where its blocks end.
    pub fn restore(
        &mut self,
        (import, earlier): (TableId, TableVersion),
        now: &BTreeMap<TableId, (TableVersion, u64)>,
    ) {
        let (is_undone, own_end) =
            (|it: &mut Doubt| it.taken_by.0 == import && it.taken_by.1 > earlier, now[&import].1);
        for doubt in &mut self.of(import).0 {
            doubt.cleared.retain(|it| it.0 <= earlier);
            doubt.grow(own_end);
        }
        for (&other, &(version, end)) in now {
            for undone in self.of(other).0.extract_if(.., is_undone).collect_vec() {
                // The blocks that the other has gained meanwhile are of the fork that is undone.
                let from = undone.from();
                if let Some(start) = undone.had_until.map(|it| it.max(from)).filter(|it| *it < end)
                {
                    self.of(import).push(Doubt {
                        taken_by: (other, version),
                        blocks: between(start, end.min(own_end)),
                        until: Some(end),
                        had_until: Some(own_end),
                        cleared: Vec::new(),
                        ..undone
                    });
                }
            }
        }
    }
}

fn onwards(start: u64) -> BlockSet {
    between(start, u64::MAX)
}

fn between(start: u64, end: u64) -> BlockSet {
    BlockSet::from_iter((start < end).then_some(BlockRange { start, end }))
}

#[cfg(test)]
mod tests;
