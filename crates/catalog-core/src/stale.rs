//! Which bundles of a target are out of date, and why.
//!
//! All of it is arithmetic on the ranges of [`Outline`]s and of what runs recorded at their opens,
//! so it takes no longer for a table of many bundles.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use rebundle_model::api::stale::{Cause, Stale};
use rebundle_model::table::TableVersion;
use rebundle_model::{BlockRange, BlockSet, Coverage, RunId, RunSeq, TableId, TableName};

use crate::latest::{self, Latest};
use crate::lineage::{self, Input, MarkMap};
use crate::outline::{self, Outline};
use crate::records::{Table, TableKind};
use crate::store::Typed;
use crate::writers::{Recipe, Writer, Writers};
use crate::{Records, Result, coverage, keys, read};

/// Looks at any number of tables in one snapshot, and reads each once.
pub struct Survey<'a> {
    pub(crate) records: &'a dyn Records,
    outlines: BTreeMap<TableId, Rc<Outline>>,
    contents: BTreeMap<TableId, Rc<Contents>>,
    tables: BTreeMap<(TableName, TableId), Option<Table>>,
}

/// A table of either kind, as an input.
struct Contents {
    marks: MarkMap,
    coverage: Coverage,
}

/// A table that a function reads, under the name that it uses.
pub(crate) struct Read {
    pub name: TableName,
    /// None if it has been dropped.
    pub now: Option<Table>,
    pub is_whole: bool,
}

#[derive(Default)]
pub(crate) struct Findings {
    pub stale: Vec<Stale>,
    /// The bundles that the latest function's sources have the blocks for.
    pub runnable: BlockSet,
    /// The others, between the first and the last of those.
    pub gaps: BlockSet,
    /// The runnable ones that the table should have, and lacks.
    missing: BlockSet,
    /// Whether a run has said that gaps are meant.
    pub skips_gaps: bool,
    /// The bundles that each update holds.
    pub updated: Vec<(RunId, BlockRange)>,
}

#[derive(Default)]
struct Reasons(BTreeMap<(Cause, String), Vec<BlockRange>>);

impl Reasons {
    fn add(&mut self, cause: Cause, reason: String, blocks: &BlockSet) {
        self.0.entry((cause, reason)).or_default().extend(blocks.ranges());
    }

    fn list(self, table: &TableName) -> Vec<Stale> {
        let (mut stale, mut listed, mut earlier) = (Vec::new(), Vec::new(), BlockSet::default());
        let mut last_cause = None;
        for ((cause, reason), ranges) in self.0 {
            if last_cause.replace(cause) != Some(cause) {
                earlier = listed.iter().copied().collect();
            }
            for &blocks in BlockSet::from(ranges).widened().difference(&earlier).ranges() {
                listed.push(blocks);
                stale.push(Stale { table: table.clone(), blocks, cause, reason: reason.clone() });
            }
        }
        stale.sort_by_key(|it| it.blocks);
        stale
    }
}

impl<'a> Survey<'a> {
    /// `outlines` are any that have been made from the same snapshot already.
    pub fn new(records: &'a dyn Records, outlines: Vec<Outline>) -> Self {
        let outlines = outlines.into_iter().map(|it| (it.table, Rc::new(it))).collect();
        Self { records, outlines, contents: BTreeMap::new(), tables: BTreeMap::new() }
    }

    /// In block order. Nothing of an imported table is ever stale.
    pub fn stale(&mut self, table: &Table) -> Result<Vec<Stale>> {
        if matches!(table.kind, TableKind::Imported(_)) {
            return Ok(Vec::new());
        }
        let writers = Writers::load(self.records, table.id)?;
        let latest = latest::of(self.records, &writers)?;
        Ok(self.examine(table, &writers, latest.as_ref())?.stale)
    }

    pub(crate) fn examine(
        &mut self,
        table: &Table,
        writers: &Writers,
        latest: Option<&Latest>,
    ) -> Result<Findings> {
        let outline = self.outline(table)?;
        let (makers, mut reasons) = (outline.makers.map(), Reasons::default());
        for (reason, bundles) in lineage::half_rewritten(writers, &makers) {
            reasons.add(Cause::HalfRewritten, reason, &(&bundles).into());
        }
        let mut findings = match latest {
            Some(latest) => self.lacking(table, writers, latest, &mut reasons)?,
            None => Findings::default(),
        };
        // Newest first, so that an update has named the rows beneath it before their turn comes.
        let mut made = BTreeMap::<RunSeq, Vec<BlockRange>>::new();
        for (blocks, maker) in makers.iter() {
            made.entry(RunSeq(*maker)).or_default().push(range(blocks));
        }
        while let Some((maker, ranges)) = made.pop_last() {
            let (writer, blocks) = (writers.get(maker), BlockSet::from(ranges));
            let recipe = writer.recipe().expect("only a function makes rows");
            if recipe.is_update {
                findings.updated.extend(blocks.ranges().iter().map(|it| (writer.run.clone(), *it)));
                for own in recipe.inputs.iter().filter(|input| input.id == table.id) {
                    for (blocks, maker) in lineage::within(&own.marks.map(), &blocks.bundles()) {
                        made.entry(RunSeq(maker)).or_default().push(range(&blocks));
                    }
                }
            } else if latest.is_none_or(|latest| !latest.recipe.is_same_function(recipe)) {
                reasons.add(Cause::OlderFunction, other_function(writers, recipe, latest), &blocks);
            }
            self.changed_inputs(table, recipe, &blocks, &mut reasons)?;
            if recipe.inputs.is_empty() && !recipe.is_update {
                self.changed_unrecorded_inputs(writer, &blocks, &findings.missing, &mut reasons)?;
            }
        }
        findings.stale = reasons.list(&table.name);
        Ok(findings)
    }

    /// What the latest function's sources have, and the table lacks.
    fn lacking(
        &mut self,
        table: &Table,
        writers: &Writers,
        latest: &Latest,
        reasons: &mut Reasons,
    ) -> Result<Findings> {
        let mut sources = Vec::new();
        for read in self.reads(latest)?.into_iter().filter(|read| !read.is_whole) {
            let Some(now) = read.now else { return Ok(Findings::default()) };
            sources.push((read.name, self.contents(&now)?));
        }
        let coverages: Vec<_> = sources.iter().map(|(_, it)| &it.coverage).collect();
        let extent: BlockSet = coverages.iter().filter_map(|it| it.blocks.hull()).collect();
        let extent = BlockSet::from_iter(extent.widened().hull());
        let outline = self.outline(table)?;
        let own = &outline.coverage;

        let (mut runnable, mut offered, mut lacks) = (extent.clone(), extent.clone(), Vec::new());
        for (name, source) in &sources {
            let (gaps, ends) = source.coverage.gaps_among(&coverages, &extent);
            let unfit = gaps.union(&ends.intersection(&own.known)).widened();
            runnable = runnable.difference(&unfit);
            offered = offered.intersection(&source.coverage.blocks);
            lacks.push((name, gaps.widened()));
        }
        let gaps = runnable.gaps();

        let asked = || writers.standing().filter(|(_, recipe)| !recipe.is_update);
        let skips_gaps = asked().any(|(_, recipe)| recipe.intent.skip_gaps);
        let starts = asked().map(|(writer, recipe)| match recipe.intent.from_start {
            true => 0,
            false => writer.bundles.ranges()[0].start,
        });
        let wanted = BlockSet::from(BlockRange { start: starts.min().unwrap_or(0), end: u64::MAX });
        let absent = wanted.difference(&own.blocks.widened());
        let missing = runnable.intersection(&absent);
        reasons.add(Cause::Missing, "missing".into(), &missing);
        let grown = own.missing().intersection(&offered).intersection(&runnable);
        reasons.add(Cause::Partial, "partial: the input now has more of its blocks".into(), &grown);
        for (name, lacking) in lacks.into_iter().filter(|_| !skips_gaps) {
            let reason = format!("missing: the source `{name}` has a gap");
            reasons.add(Cause::Gap, reason, &lacking.intersection(&gaps).intersection(&absent));
        }
        Ok(Findings { runnable, gaps, missing, skips_gaps, ..Findings::default() })
    }

    fn changed_inputs(
        &mut self,
        table: &Table,
        recipe: &Recipe,
        blocks: &BlockSet,
        reasons: &mut Reasons,
    ) -> Result<()> {
        let sources = recipe.inputs.iter().map(|it| (it, "source", Cause::InputChanged));
        let lookups = recipe.lookups.iter().map(|it| (it, "lookup", Cause::LookupChanged));
        for (input, role, cause) in sources.chain(lookups).filter(|it| it.0.id != table.id) {
            let reason = |change| format!("the {role} `{}` {change}", input.name);
            match self.table(&input.name, input.id)? {
                None => reasons.add(cause, reason("has been dropped"), blocks),
                // It was published over the table that it was made from.
                Some(now) if now.id == table.id => {}
                Some(now) if now.id != input.id => {
                    reasons.add(cause, reason("has been replaced"), blocks);
                }
                Some(now) if now.version == input.version => {}
                Some(now) if cause == Cause::InputChanged => {
                    let changed = self.differences(input, &now, blocks)?;
                    reasons.add(cause, reason("has changed"), &changed);
                }
                Some(now) => {
                    let Some(from) = self.first_changed_block(input, &now)? else { continue };
                    let changed = BlockSet::from(BlockRange { start: from, end: u64::MAX });
                    reasons.add(cause, reason("has changed"), &blocks.intersection(&changed));
                    let grown = blocks.difference(&changed);
                    reasons.add(Cause::LookupGrown, reason("has grown"), &grown);
                }
            }
        }
        Ok(())
    }

    /// Format 1 recorded only which tables a run read. But a later run's rows cannot have been among
    /// them, nor the files of an import that recorded a loss. And its last bundle may be half filled.
    fn changed_unrecorded_inputs(
        &mut self,
        writer: &Writer,
        blocks: &BlockSet,
        missing: &BlockSet,
        reasons: &mut Reasons,
    ) -> Result<()> {
        for id in read::run(self.records, &writer.run)?.sources {
            let Some(Table { name, .. }) = read::table_with_id(self.records, id)? else { continue };
            let Some(now) = self.table(&name, id)? else { continue };
            let losses = self.records.all(keys::losses_after(now.id, TableVersion(0)))?;
            let is_later = |mark: u64| match now.kind {
                TableKind::Imported(_) => losses.first().is_some_and(|first| mark >= first.0),
                TableKind::Target(_) => mark > writer.seq.0,
            };
            let marks = &self.contents(&now)?.marks;
            let later = marks.iter().filter(|(_, mark)| is_later(**mark)).map(|it| range(it.0));
            let reason = format!("the source `{name}` has changed");
            reasons.add(Cause::InputChanged, reason, &blocks.intersection(&later.collect()));
            let before =
                |it: &BlockRange| BlockRange { start: it.start.saturating_sub(1), end: it.start };
            let last = blocks.intersection(&missing.ranges().iter().map(before).collect());
            reasons.add(Cause::Partial, "perhaps partial: 0.1.0 did not record that".into(), &last);
        }
        Ok(())
    }

    /// Those of `blocks` in which a table is no longer as it was read.
    fn differences(&mut self, input: &Input, now: &Table, blocks: &BlockSet) -> Result<BlockSet> {
        let (then, now) = (input.marks.map(), self.contents(now)?);
        let (mut marked, mut same) = (Vec::new(), Vec::new());
        for blocks in blocks.ranges().iter().map(|it| it.start..it.end) {
            marked.extend(now.marks.overlapping(&blocks).map(|(blocks, _)| range(blocks)));
            for (old, mark) in then.overlapping(&blocks) {
                marked.push(range(old));
                let equal = now.marks.overlapping(old).filter(|(_, other)| *other == mark);
                same.extend(equal.map(|(new, _)| BlockRange {
                    start: new.start.max(old.start),
                    end: new.end.min(old.end),
                }));
            }
        }
        Ok(BlockSet::from(marked).difference(&same.into()).intersection(blocks))
    }

    /// For a table that was seen whole, the block from which its readers' bundles must be made
    /// again. For those before, it has only grown. None if its rows are as they were.
    ///
    /// Rows that are added at some block mostly matter from there on, as a new pool's do.
    fn first_changed_block(&mut self, input: &Input, now: &Table) -> Result<Option<u64>> {
        let records = self.records;
        let is_import = matches!(now.kind, TableKind::Imported(_));
        let has_lost = !records.first(keys::losses_after(now.id, input.version), 1)?.is_empty();
        if now.pin().is_lookup() {
            let files = |version| read::imported(records, now.id, version);
            let is_restored = has_lost
                && now.retains(input.version)
                && files(input.version)? == files(now.version)?;
            return Ok((!is_restored).then_some(if has_lost { 0 } else { u64::MAX }));
        }
        let every = BlockSet::from(BlockRange { start: 0, end: u64::MAX });
        let changed = self.differences(input, now, &every)?;
        let Some(BlockRange { start, .. }) = changed.hull() else { return Ok(None) };
        let has_only_grown =
            if is_import { !has_lost } else { self.has_only_grown(input, now, &changed)? };
        Ok(Some(if has_only_grown { start } else { 0 }))
    }

    /// Whether a target's `changed` bundles are new, or partial ones that their own function has
    /// filled further.
    fn has_only_grown(&mut self, input: &Input, now: &Table, changed: &BlockSet) -> Result<bool> {
        let rewritten = lineage::within(&input.marks.map(), &changed.bundles());
        if rewritten.is_empty() {
            return Ok(true);
        }
        let (writers, contents) = (Writers::load(self.records, now.id)?, self.contents(now)?);
        for (blocks, mark) in rewritten {
            let old = writers.get(RunSeq(mark));
            let holes = self.records.find(&keys::run_holes(&old.run))?.unwrap_or_default();
            let open_ends = holes.missing.union(&holes.unsure).widened();
            let new = contents.marks.get(&blocks.start).map(|it| writers.get(RunSeq(*it)));
            let recipes =
                old.recipe().zip(new.filter(|it| it.seq > old.seq).and_then(|it| it.recipe()));
            if !BlockSet::from(range(&blocks)).difference(&open_ends).is_empty()
                || !recipes.is_some_and(|(old, new)| old.is_same_function(new))
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub(crate) fn reads(&mut self, Latest { writer, recipe, .. }: &Latest) -> Result<Vec<Read>> {
        let mut reads = Vec::new();
        for (inputs, is_whole) in [(&recipe.inputs, false), (&recipe.lookups, true)] {
            for Input { name, id, .. } in inputs {
                reads.push(Read { name: name.clone(), now: self.table(name, *id)?, is_whole });
            }
        }
        if recipe.inputs.is_empty() {
            // Format 1 recorded only which tables they were.
            for id in read::run(self.records, &writer.run)?.sources {
                let Some(Table { name, .. }) = read::table_with_id(self.records, id)? else {
                    return Ok(Vec::new());
                };
                reads.push(Read { now: self.table(&name, id)?, name, is_whole: false });
            }
        }
        Ok(reads)
    }

    /// What has the name that was read or, if nothing has, that table under its new one.
    fn table(&mut self, name: &TableName, id: TableId) -> Result<Option<Table>> {
        let key = (name.clone(), id);
        if !self.tables.contains_key(&key) {
            let table = match read::find_table(self.records, name)? {
                Some(table) => Some(table),
                None => read::table_with_id(self.records, id)?,
            };
            self.tables.insert(key.clone(), table.filter(|table| table.retired.is_none()));
        }
        Ok(self.tables[&key].clone())
    }

    fn outline(&mut self, table: &Table) -> Result<Rc<Outline>> {
        if !self.outlines.contains_key(&table.id) {
            self.outlines.insert(table.id, Rc::new(outline::of(self.records, table)?));
        }
        Ok(self.outlines[&table.id].clone())
    }

    fn contents(&mut self, table: &Table) -> Result<Rc<Contents>> {
        if !self.contents.contains_key(&table.id) {
            let contents = match table.kind {
                TableKind::Imported(_) => Contents {
                    marks: lineage::import_marks(self.records, table.id, table.version)?,
                    coverage: coverage::of(self.records, table)?,
                },
                TableKind::Target(_) => {
                    let outline = self.outline(table)?;
                    Contents { marks: outline.changes.map(), coverage: outline.coverage.clone() }
                }
            };
            self.contents.insert(table.id, Rc::new(contents));
        }
        Ok(self.contents[&table.id].clone())
    }
}

fn other_function(writers: &Writers, recipe: &Recipe, latest: Option<&Latest>) -> String {
    let origin = recipe.intent.repeats.as_ref().map(|it| it.run());
    let is_undone = |run: &&RunId| !writers.standing().any(|(it, _)| it.run == **run);
    match (origin.filter(is_undone), latest) {
        (None, Some(latest)) => {
            format!("made by an older function than that of run `{}`", latest.writer.run)
        }
        (Some(run), _) => format!("made by the function of run `{run}`, which was rolled back"),
        (None, None) => "made by a function that was rolled back".into(),
    }
}

fn range(&Range { start, end }: &Range<u64>) -> BlockRange {
    BlockRange { start, end }
}
