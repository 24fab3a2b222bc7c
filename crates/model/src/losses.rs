//! What a source's next version lacks of the one before it.

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::{BUNDLE_BLOCKS, BlockRange, BlockSet, Problem, list_ranges};

const FILES_NAMED: usize = 10;

/// One refusal names them all, since `--replace` consents to all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Losses {
    /// Those that it no longer covers.
    pub blocks: BlockSet,
    /// In other blocks.
    pub rows: LostRows,
    /// Those that are gone, and whose rows are not shown to be in others.
    pub files: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostRows {
    count: u64,
    /// Those less than a bundle apart are joined.
    blocks: Vec<BlockRange>,
}

impl LostRows {
    /// Blocks come in order.
    pub fn add(&mut self, blocks: BlockRange, rows: u64) {
        if rows > 0 {
            self.count = self.count.saturating_add(rows);
            match self.blocks.last_mut().filter(|last| blocks.start < last.end + BUNDLE_BLOCKS) {
                Some(last) => last.end = blocks.end,
                None => self.blocks.push(blocks),
            }
        }
    }

    /// With those that another comparison has found, which may be the same.
    pub fn merge(&mut self, other: Self) {
        self.count = self.count.max(other.count);
        self.blocks.extend(other.blocks);
    }
}

impl Losses {
    pub fn refuse(&self) -> Result<(), Problem> {
        let (Self { blocks, rows, files }, mut parts) = (self, Vec::new());
        if !blocks.is_empty() {
            parts
                .push(format!("blocks {}, which the source has now", list_ranges(blocks.ranges())));
        }
        if rows.count > 0 {
            let blocks = list_ranges(BlockSet::from(rows.blocks.clone()).ranges());
            parts
                .push(format!("{} of the rows that the source has in blocks {blocks}", rows.count));
        }
        if !files.is_empty() {
            let named = files.iter().take(FILES_NAMED).join(", ");
            let (which, whose) = match files.len() {
                1 => (format!("the shard {named}"), "its"),
                2..=FILES_NAMED => (format!("the shards {named}"), "their"),
                count => (format!("{count} shards, such as {named}"), "their"),
            };
            parts.push(format!("{which}, and nothing shows that the new files hold {whose} rows"));
        }
        if parts.is_empty() {
            return Ok(());
        }
        Err(Problem::conflict(format!("this import lacks {}", parts.join(". It also lacks "))).hint(
            "add files to the source with `--append`, or pass `--replace` if this version is meant \
             to have less; nothing was imported",
        ))
    }
}
