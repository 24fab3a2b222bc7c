//! Merges the parts of an index, so that a new hash has to be looked for in few segments.
//!
//! Each segment of an unmerged part may have any hash. Those of a merged part do not overlap.

use std::collections::{HashMap, HashSet};

use futures::future::try_join_all;
use rebundle_model::BUNDLE_BLOCKS;
use rebundle_model::hash_keys::{HashColumn, IndexPart, Merge};
use rebundle_model::table::TablePin;

use crate::compare::{entries, shares, within};
use crate::index::{id, is_small, stamped};
use crate::{Desk, Result};

const LEAST_PARTS: usize = 8;
/// A reorg may replace the files of the last blocks, and a part goes with any of its files.
const UNSETTLED_BLOCKS: u64 = BUNDLE_BLOCKS;

/// A part that is written, but not yet in the index.
pub struct Merged {
    parts: Vec<IndexPart>,
    merged: IndexPart,
}

impl Merged {
    /// None if no merge is due. Others may change the index meanwhile.
    pub async fn write(
        desk: &impl Desk,
        column: &HashColumn,
        source: &TablePin,
    ) -> Result<Option<Self>> {
        let mut parts = desk.index(column).await?;
        parts.retain(|part| !is_small(part));
        if parts.len() < LEAST_PARTS {
            return Ok(None);
        }
        let files = stamped(source, desk.files(source).await?);
        let end = files.iter().map(|(_, file)| file.blocks.end).max().unwrap_or(0);
        let settled = files.iter().filter(|(_, it)| end - it.blocks.end >= UNSETTLED_BLOCKS);
        let settled: HashSet<_> = settled.map(|(stamp, _)| stamp).collect();
        parts.retain(|part| part.files.iter().all(|stamp| settled.contains(stamp)));
        // A part is written again only if that doubles it, so no row is written often.
        parts.sort_by_key(|part| part.rows);
        while let [smaller @ .., largest] = &parts[..]
            && smaller.iter().map(|part| part.rows).sum::<u64>() < largest.rows
        {
            parts.pop();
        }
        if parts.len() < LEAST_PARTS {
            return Ok(None);
        }

        let segments = Vec::from_iter(parts.iter().flat_map(|part| part.segments.clone()));
        let ask = |prefixes| {
            let segments = within(&segments, &prefixes);
            desk.ask(Merge { table: column.table, segments, prefixes })
        };
        let written = try_join_all(Vec::from_iter(shares(entries(&segments), 0).map(ask))).await?;
        let is_whole = written.iter().all(Option::is_some);
        let segments = Vec::from_iter(written.into_iter().flatten().flatten());
        if !is_whole {
            return desk.delete(&segments).await.map(|()| None);
        }
        let merged = IndexPart {
            files: parts.iter().flat_map(|part| part.files.clone()).collect(),
            rows: parts.iter().map(|part| part.rows).sum(),
            segments,
            made_of: parts.iter().map(id).collect(),
        };
        Ok(Some(Self { parts, merged }))
    }

    /// Puts it in place of its parts, unless one has gone. Nobody else may change the index meanwhile.
    pub async fn adopt(self, desk: &impl Desk, column: &HashColumn) -> Result<()> {
        let index = desk.index(column).await?;
        let index: HashMap<_, _> = index.iter().map(|part| (id(part), part)).collect();
        if !self.parts.iter().all(|part| index.get(&id(part)) == Some(&part)) {
            return desk.delete(&self.merged.segments).await;
        }
        desk.replace(column, &self.parts, &self.merged).await?;
        desk.delete(&Vec::from_iter(self.parts.into_iter().flat_map(|part| part.segments))).await
    }
}
