//! In format 6, a reorg was not recorded with the other imports of its chain. The retained versions show
//! which of those have yet to follow one.

use std::collections::BTreeMap;
use std::iter::zip;

use base64::prelude::{BASE64_STANDARD, Engine};
use integer_encoding::VarIntReader;
use rebundle_model::table::TableVersion;
use rebundle_model::{
    BUNDLE_BLOCKS, BlockRange, BlockSet, BundleId, BundleSet, TableId, UnixMillis,
};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{Next, Visit};
use crate::records::imports::{self, Stamps, Uncounted};
use crate::records::keys;
use crate::records::listings::{self, SourceFile};
use crate::records::marks::{self, onwards};
use crate::records::tables::Table;
use crate::txn::{Txn, under};
use crate::{Records, Result};

const BLOCKS: usize = BUNDLE_BLOCKS as usize;

#[derive(Deserialize)]
struct Step {
    version: TableVersion,
    at: UnixMillis,
}

#[derive(Deserialize)]
struct Made {
    retraction: Retraction,
    /// The one that it made, until a restore undoes that.
    version: Option<TableVersion>,
}

#[derive(Deserialize)]
struct Retraction {
    blocks: BlockRange,
}

/// The blocks of each of an import's retractions that stands, with the version that it made.
fn retractions(txn: &Txn, import: TableId) -> Result<Vec<(TableVersion, BlockRange)>> {
    let all: Vec<Made> = txn.find(&format!("retractions/{import}"))?.unwrap_or_default();
    Ok(all.into_iter().filter_map(|it| Some((it.version?, it.retraction.blocks))).collect())
}

/// One version at a time.
pub fn of_import(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let table: Table = visit.record(txn)?;
    let version = TableVersion(table.oldest.0 + 1 + visit.part);
    if !table.is_import() || table.retired.is_some() || !table.retains(version) {
        return Ok(Next::Record);
    }
    let (import, previous) = (table.id, TableVersion(version.0 - 1));
    if let Some((_, retracted)) = retractions(txn, import)?.into_iter().find(|it| it.0 == version)
        && let Some(step) = txn.find::<Step>(&keys::step(import, version))?
        && let Some(start) = first_orphan(txn, import, [previous, version], retracted)?
    {
        let taken_by = json!((import, version));
        for other in undecided(txn, import, previous, start)? {
            let blocks = left_behind(txn, &other, onwards(start), step.at)?;
            let key = format!("witnessed/{}", other.id);
            let mut all: Vec<Value> = txn.find(&key)?.unwrap_or_default();
            if !blocks.is_empty() && all.iter().all(|it| it["taken_by"] != taken_by) {
                all.push(json!({
                    "taken_by": taken_by,
                    "renewed": BlockSet::from(onwards(retracted.start)),
                    "end": imports::coverage(txn, import, version)?.blocks.end(),
                    "signs": BlockSet::from(BlockRange { start, end: blocks.end() }),
                    "blocks": blocks,
                    "cleared": [],
                }));
                txn.put(key, &all);
            }
        }
    }
    Ok(Next::Part(visit.part + 1))
}

/// The other imports that name a chain of this one, where either lacks hashes from a block on.
fn undecided(txn: &Txn, import: TableId, version: TableVersion, from: u64) -> Result<Vec<Table>> {
    let (own, mut found) = (chains(txn, import, &Stamps::load(txn, import, version)?)?, Vec::new());
    for other in txn.all::<Table>(under("table"))? {
        if other.is_import() && other.retired.is_none() && other.id != import {
            let its = chains(txn, other.id, &Stamps::load(txn, other.id, other.version)?)?;
            // Old transactions have 0 for no chain.
            let named = own.iter().filter(|it| !["", "0"].contains(&it.0.as_str()));
            let mut both = named.filter_map(|(name, own)| Some([own, its.get(name)?])).flatten();
            if both.any(|it| !it.with_hashes.overlaps(onwards(from))) {
                found.push(other);
            }
        }
    }
    Ok(found)
}

/// The bundles in which an import may have rows, and hashes, of one chain.
#[derive(Default)]
struct Chain {
    with_rows: BundleSet,
    with_hashes: BundleSet,
}

#[derive(Deserialize)]
struct ChainIndex {
    chains: BTreeMap<String, ChainSpan>,
}

#[derive(Deserialize)]
struct ChainSpan {
    blocks: BlockRange,
    has_hashes: bool,
}

/// By their names.
fn chains(txn: &Txn, import: TableId, stamps: &Stamps) -> Result<BTreeMap<String, Chain>> {
    let keys = stamps.0.iter().map(|it| format!("chains/{import}/{:x}", it.1.census));
    let mut found = BTreeMap::<_, Chain>::new();
    for ((blocks, _), index) in zip(stamps.0.iter(), txn.find_many::<ChainIndex>(keys)?) {
        for (name, span) in index.into_iter().flat_map(|it| it.chains) {
            let [stamped, spanned] =
                [marks::blocks(blocks), span.blocks].map(|it| BundleSet::covering([it]));
            let (chain, own) = (found.entry(name).or_default(), stamped.intersection(&spanned));
            chain.with_rows = chain.with_rows.union(&own);
            if span.has_hashes {
                chain.with_hashes = chain.with_hashes.union(&own);
            }
        }
    }
    Ok(found)
}

/// No rows were compared, so only hashes and counts tell a reorg from an overlap. One that adds no blocks is none.
fn first_orphan(
    txn: &Txn,
    import: TableId,
    [previous, version]: [TableVersion; 2],
    retracted: BlockRange,
) -> Result<Option<u64>> {
    let (old, new) = (Stamps::load(txn, import, previous)?, Stamps::load(txn, import, version)?);
    let had = known_blocks(txn, import, previous, &old)?;
    let blocks = had.intersection(&retracted.into());
    let bundles = blocks.bundles();
    let record = |folder: &str, stamps: &Stamps, bundle: BundleId| {
        let key =
            stamps.census(bundle).map(|it| format!("{folder}/{import}/{it:x}/{:020}", bundle.0));
        Result::Ok(key.map(|it| txn.find::<Value>(&it)).transpose()?.flatten().unwrap_or_default())
    };
    let hashed_chain = |stamps: &Stamps| {
        let mut all = chains(txn, import, stamps)?;
        let only = all.pop_first().filter(|_| all.is_empty());
        let is_hashed = |it: &Chain| !it.with_rows.difference(&it.with_hashes).intersects(&bundles);
        Result::Ok(only.filter(|it| is_hashed(&it.1)).map(|it| it.0))
    };
    if let Some((old_chain, new_chain)) = hashed_chain(&old)?.zip(hashed_chain(&new)?) {
        for bundle in bundles.iter() {
            let was = hashes(&bytes(txn, &record("hashes", &old, bundle)?[&old_chain])?);
            let now = hashes(&bytes(txn, &record("hashes", &new, bundle)?[&new_chain])?);
            let mut changes =
                zip(bundle.first_block().., zip(was, now)).filter(|(_, it)| it.0 != it.1);
            if let Some((block, _)) = changes.find(|it| blocks.contains(it.0)) {
                return Ok(Some(block));
            }
        }
        return Ok(None);
    }
    for bundle in bundles.iter() {
        let rows =
            |stamps| Result::Ok(counts(&bytes(txn, &record("census", stamps, bundle)?["rows"])?));
        if let Some(at) = zip(rows(&old)?, rows(&new)?).position(|it| it.0 != it.1) {
            return Ok(Some(retracted.start.max(bundle.first_block() + at as u64)));
        }
    }
    let adds_blocks = known_blocks(txn, import, version, &new)?.end() > had.end();
    Ok(blocks.hull().map(|it| it.start).filter(|_| !adds_blocks))
}

/// Without the bundles whose files nobody has yet been able to search for holes.
fn known_blocks(
    txn: &Txn,
    import: TableId,
    version: TableVersion,
    stamps: &Stamps,
) -> Result<BlockSet> {
    let known = imports::coverage(txn, import, version)?.known;
    let uncounted = txn.find::<Uncounted>(&keys::uncounted(import))?;
    if uncounted.is_some_and(|it| it.unjudged.contains(&version)) {
        return Ok(known.difference(&(&stamps.uncounted()).into()));
    }
    Ok(known)
}

fn bytes(txn: &Txn, text: &Value) -> Result<Vec<u8>> {
    let bytes = BASE64_STANDARD.decode(text.as_str().unwrap_or_default());
    bytes.map_err(|error| txn.damaged(format!("the counts or hashes of a bundle: {error}")))
}

/// Each run of blocks that have a hash begins with its place and its length, in 16 bits each.
fn hashes(bytes: &[u8]) -> [u32; BLOCKS] {
    let mut words = bytes.as_chunks().0.iter().map(|it| u32::from_le_bytes(*it));
    let mut all = [0; _];
    while let Some(run) = words.next() {
        let blocks = all.iter_mut().skip((run >> 16) as usize).take((run & 0xffff) as usize);
        blocks.zip(words.by_ref()).for_each(|(block, word)| *block = word);
    }
    all
}

/// A negative number repeats the count before it.
fn counts(mut bytes: &[u8]) -> Vec<u64> {
    let mut counts = Vec::with_capacity(BLOCKS);
    while let Ok(number) = bytes.read_varint::<i64>() {
        let (size, last) = (number.unsigned_abs(), counts.last().copied().unwrap_or(0));
        let (count, times) = if number < 0 { (last, size as usize) } else { (size, 1) };
        counts.extend(std::iter::repeat_n(count, times.min(BLOCKS - counts.len())));
    }
    counts.resize(BLOCKS, 0);
    counts
}

/// Those of the `forked` blocks that a `witness` had at that time, unless it has ever renewed them.
fn left_behind(txn: &Txn, witness: &Table, forked: BlockRange, at: UnixMillis) -> Result<BlockSet> {
    let renewals = retractions(txn, witness.id)?.into_iter().map(|it| it.1);
    let renewals = renewals.filter(|it| it.end > forked.start);
    let forked =
        BlockRange { end: renewals.map(|it| it.start).fold(forked.end, u64::min), ..forked };
    if forked.end <= forked.start {
        return Ok(BlockSet::default());
    }
    let files = |version| -> Result<Vec<SourceFile>> {
        let mut all = listings::files(txn, witness.id, version)?;
        all.retain(|it| it.rows > 0 && BlockSet::from(forked).overlaps(it.blocks));
        Ok(all)
    };
    let [first, end] =
        [witness.oldest.0 + 1, u64::MAX].map(|it| keys::step(witness.id, TableVersion(it)));
    let steps = txn.all::<Step>(first..end)?;
    let then = steps.iter().rfind(|it| it.at <= at).map_or(witness.oldest, |it| it.version);
    let before = witness.oldest.max(TableVersion(then.0 - 1));
    let (had, has) = (files(then)?, files(witness.version)?);
    let stays =
        |old: &SourceFile| has.iter().any(|it| (&it.key, &it.etag) == (&old.key, &old.etag));
    if !had.iter().chain(&files(before)?).all(stays) {
        return Ok(BlockSet::default());
    }
    Ok(BlockSet::from_iter(had.iter().map(|it| it.blocks)).intersection(&forked.into()))
}
