//! What the holes in each block's indexes of logs tell of the logs that are missing.

use std::collections::HashSet;

use itertools::Itertools;
use rebundle_model::BlockRange;

use super::chains::{self, Chain, Count};
use crate::columns::{CHAIN, LOG_INDEX, first_of};
use crate::{File, Version, blocks};

/// A missing shard takes logs from all over, so a stretch of blocks shows it.
const PROBED_BLOCKS: u64 = 10_000;

/// What the source lacks of one chain's logs, in a stretch of blocks.
pub struct Lack<'a> {
    /// Those of the files in question that have any of them.
    pub files: Vec<&'a File>,
    pub share: f64,
    /// The share of blocks that have no logs, and so show no holes. None if an index repeats.
    pub quiet: Option<f64>,
    /// One file has them all, and in each block as nearly half as dealing them out would leave.
    /// What a filter keeps varies far more from block to block.
    pub is_one_of_two: bool,
}

/// Where logs may be.
pub struct Logs<'a> {
    pub version: &'a Version<'a>,
    /// Whether datasets that share an index count as different chains.
    pub by_dataset: bool,
}

impl<'a> Logs<'a> {
    /// For each chain that the new `files` have. Nothing, if the rows have no index.
    pub async fn lacks(&self, files: &[&'a File]) -> anyhow::Result<Vec<Lack<'a>>> {
        let mut lacks = self.probe(files).await?;
        // Files with no rows in that stretch may be of another chain, which is at another height.
        let (mut rest, mut known) = (files.to_vec(), 0);
        while first_of(self.version.columns, &CHAIN).is_some() && known < lacks.len() {
            let seen = lacks[known..].iter().flat_map(|lack| &lack.files).map(|file| &file.name);
            let seen: HashSet<_> = seen.collect();
            rest.retain(|file| !seen.contains(&file.name));
            known = lacks.len();
            lacks.extend(self.probe(&rest).await?);
        }
        Ok(lacks)
    }

    async fn probe(&self, files: &[&File]) -> anyhow::Result<Vec<Lack<'a>>> {
        let Version { columns, block_column, .. } = self.version;
        let starts = files.iter().map(|file| file.input.file.blocks.start).sorted().collect_vec();
        let (Some(index), Some(&start)) =
            (first_of(columns, &LOG_INDEX), starts.get(starts.len() / 2))
        else {
            return Ok(Vec::new());
        };
        let end = files.iter().map(|file| file.input.file.blocks.end).fold(start, u64::max);
        let probed = BlockRange { start, end: end.min(start + PROBED_BLOCKS) };
        let is_probed = |file: &&File| file.input.file.blocks.overlaps(probed);
        let read = self.version.files.iter().filter(is_probed).collect_vec();

        let mut key = [blocks::column(columns, block_column), vec![index]].concat();
        key.extend(first_of(columns, &CHAIN));
        let chains = match chains::count(&read, self.by_dataset, &key, probed).await? {
            Some(chains) => chains,
            None => {
                chains::count(&read, self.by_dataset, &key[..2], probed).await?.unwrap_or_default()
            }
        };
        let names: HashSet<_> = files.iter().map(|file| &file.name).collect();
        let lack = |chain: Chain| {
            let held = chain.files.iter().map(|place| read[*place]);
            let held = held.filter(|file| file.schema.is_some() && names.contains(&file.name));
            Lack::of(&chain, held.collect(), probed)
        };
        Ok(chains.into_iter().filter_map(lack).collect())
    }
}

impl<'a> Lack<'a> {
    fn of(chain: &Chain, files: Vec<&'a File>, probed: BlockRange) -> Option<Self> {
        let counts = chain.counts.values();
        let first = u64::from(!counts.clone().any(Count::has_zero));
        // Logs that are lost from the end of a block leave no hole, so only those before its last count.
        let busy =
            counts.map(|it| ((it.highest - first) as f64, (it.rows - 1) as f64)).collect_vec();
        let sum = |of: fn(f64, f64) -> f64| busy.iter().map(|it| of(it.0, it.1)).sum::<f64>();
        let (blocks, implied) = (busy.len() as f64, sum(|implied, _| implied).max(1.0));
        let share = sum(|implied, rows| (implied - rows).max(0.0)) / implied;
        // It is 1 if each log is there by the toss of a coin, and over 5 for filters of mainnet's.
        let spread = sum(|implied, rows| (implied - 2.0 * rows).powi(2)) / implied;
        let is_telling = blocks >= 32.0 && implied >= 4.0 * blocks;
        let is_one_of_two =
            chain.files.len() == 1 && is_telling && (0.45..0.55).contains(&share) && spread < 1.5;
        let quiet = (busy.iter().all(|(implied, rows)| rows <= implied))
            .then(|| 1.0 - blocks / (probed.end - probed.start) as f64);
        (!files.is_empty()).then_some(Self { files, share, quiet, is_one_of_two })
    }
}
