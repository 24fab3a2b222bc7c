//! Where a table begins and ends.
//!
//! Sources that are read by the bundle are read to their lowest end. In a union of different chains that
//! holds for [each arm](unions) by itself. Submits and refresh plans ask here, so they agree.

mod heights;
pub(crate) mod pruned;
mod reach;
mod spans;
mod unions;
pub(crate) mod unread;

use itertools::{Itertools, iproduct};
use rebundle_model::ends::{Ends, EndsAnswer, EndsQuestion};
use rebundle_model::{BlockSet, Coverage, TableId, TableName};

pub(crate) use self::heights::{Heights, LowerChain};
pub(crate) use self::reach::{Reach, shorter_arm};
pub(crate) use self::spans::Target;
pub(crate) use self::unions::Union;
use crate::lineage::arms::{self, Shortening};
use crate::lineage::pinned::{Pin, Pinned};
use crate::lineage::rows::Rows;
use crate::lineage::sets::blocks_before;
use crate::lineage::{chains, coverage};
use crate::state::load;
use crate::state::provenance::Provenance;
use crate::state::summaries::every_bundle;
use crate::{Records, Result};

/// A version of a table, and the blocks that it has or will have once it is fresh.
pub(crate) struct Source {
    pub pin: Pin,
    pub blocks: BlockSet,
}

impl Source {
    /// A file that reaches across the start of a pruned import stays whole, and its earlier `blocks` do not count.
    pub fn new(records: &dyn Records, pin: Pin, blocks: &BlockSet) -> Result<Self> {
        let pruned = blocks_before(pruned::kept_from(records, pin.0)?);
        Ok(Self { pin, blocks: blocks.difference(&pruned) })
    }
}

pub fn of_submit(records: &dyn Records, question: &EndsQuestion) -> Result<EndsAnswer> {
    let EndsQuestion { into, target, sources: pins, whole, arms, asked, planned } = question;
    let [read, whole] = [Pinned::all(records, pins)?, Pinned::all(records, whole)?];
    let source = |it: &Pinned| Source::new(records, it.pin(), &it.blocks()?);
    let sources: Vec<_> = read.iter().map(source).try_collect()?;
    let table = target.map(|it| load::table_with_id(records, it)).transpose()?.flatten();
    whole.iter().try_for_each(pruned::refuse_to_read_whole)?;
    let union = Union::of(records, &sources, arms)?;
    let other_chains = other_chains(&whole, &sources, union.as_ref())?;
    let is_tied = union.is_none() && !arms.is_empty();
    let without_chain = if is_tied { without_chain(records, &sources)? } else { Vec::new() };
    let (mut ends, mut retracted) = (Ends { arms: arms.clone(), ..Ends::default() }, None);
    if let Some(union) = union.filter(|_| planned.as_ref().is_none_or(|it| !it.is_empty())) {
        let load = |it| Target::load(records, it, &Rows::present(records, it)?.applied()?);
        let mut target = table.as_ref().map(load).transpose()?;
        ends.pruned_until = pruned::start(records, &sources, Some(target.as_ref()))?;
        target.iter_mut().for_each(|it| it.narrow(asked, &ends.pruned()));
        ends.spans =
            planned.clone().map_or_else(|| union.spans(target.as_ref(), &ends.pruned()), Ok)?;
        retracted = target.map(|it| union.gone(&it, &ends)).transpose()?;
    } else {
        ends.pruned_until = pruned::start(records, &sources, None)?;
    }
    if planned.is_none() && table.is_some() {
        pruned::refuse_lower_chain(&read, ends.pruned_until)?;
    }
    if let Some(table) = table.as_ref().filter(|_| ends.spans.is_empty()) {
        let Shortening { gone, kept_until, unexcused, .. } =
            arms::beyond(records, table.id, &read)?;
        ends.kept_until = kept_until;
        if planned.is_none() && sources.len() > 1 {
            ends.until =
                stop(&sources, kept_until, &coverage::of(records, table)?, [&gone, &unexcused]);
        }
        retracted = Some(gone);
    } else if let Some(into) = into.as_ref().filter(|_| table.is_none() && ends.spans.is_empty()) {
        // A staged table counts as a rerun: its publish weighs it against production's.
        let apart = sources.iter().map(|it| it.blocks.end()).minmax().into_option();
        if let Some((lowest, _)) = apart.filter(|it| 0 < it.0 && it.0 < it.1) {
            ends.until = crate::state::stages::around(records, into)?.map(|_| lowest);
        }
    }
    Ok(EndsAnswer { ends, retracted: retracted.unwrap_or_default(), other_chains, without_chain })
}

/// Where a rerun stops, if its `sources` end apart. A first run's are to end together, since nothing else
/// shows that their exports are whole. Nor does one stop that would leave later blocks of its `target` behind.
fn stop(
    sources: &[Source],
    kept_until: Option<u64>,
    target: &Coverage,
    [gone, unexcused]: [&BlockSet; 2],
) -> Option<u64> {
    let ends = sources.iter().map(|it| it.blocks.end().max(kept_until.unwrap_or(0)));
    let (lowest, highest) = ends.minmax().into_option()?;
    // A reorg of one source is no reason for the table to end with another, which was short anyway.
    let left = target.without(&gone.difference(&unexcused.intersection(&blocks_before(highest))));
    let goes_on =
        left.known.end() > lowest || left.blocks.end() > blocks_before(lowest).widened().end();
    (0 < lowest && lowest < highest && !target.blocks.is_empty() && !goes_on).then_some(lowest)
}

/// [`EndsAnswer::without_chain`].
fn without_chain(records: &dyn Records, sources: &[Source]) -> Result<Vec<TableName>> {
    let (mut found, end_apart) =
        (Vec::new(), !sources.iter().map(|it| it.blocks.hull()).all_equal());
    for source in sources.iter().filter(|_| end_apart) {
        for (import, name, _, stamps) in Pinned::load(records, source.pin)?.imports()?.iter() {
            let has_id = chains::of(records, import, stamps)?.iter().any(|it| it.name.is_id());
            found.extend((!has_id && !found.contains(name)).then(|| name.clone()));
        }
    }
    Ok(found)
}

/// [`EndsAnswer::other_chains`], where a source goes further than the table.
fn other_chains(
    whole: &[Pinned],
    sources: &[Source],
    union: Option<&Union>,
) -> Result<Vec<([TableId; 2], u64)>> {
    let mut found = Vec::new();
    for (table, source) in iproduct!(whole, sources) {
        let pair = [table.id(), source.pin.0];
        if union.is_some_and(|it| it.keeps_apart(pair)) {
            found.push((pair, 0));
        } else if (1..source.blocks.end()).contains(&table.blocks()?.end()) {
            found.extend(shared_until(table, source.pin)?.map(|end| (pair, end)));
        }
    }
    Ok(found)
}

/// The end of a `source`'s blocks that may be of a `table`'s chains. None unless it also has others.
fn shared_until(table: &Pinned, source: Pin) -> Result<Option<u64>> {
    let (records, imports) = (table.records, table.imports()?);
    let own = chains::behind(records, &imports)?;
    if imports.iter().any(|(import, ..)| own.iter().all(|it| it.import != import)) {
        return Ok(None);
    }
    let Provenance { kept, unread, .. } =
        Pinned::load(records, source)?.provenance(&every_bundle())?;
    let (mut end, mut has_others) = (0, false);
    for (import, .., stamps) in kept.iter() {
        let its = chains::of(records, import, stamps)?;
        let mut shared = Vec::from_iter(its.is_empty().then(|| stamps.bundles()));
        for chain in its {
            match chains::all_differ(records, std::slice::from_ref(&chain), &own)? {
                true => has_others = true,
                false => shared.push(chain.with_rows),
            }
        }
        let read = shared.iter().map(|it| BlockSet::from(it).difference(&unread.of(&[import])));
        end = read.map(|it| it.end()).fold(end, u64::max);
    }
    Ok(has_others.then_some(end))
}
