//! Tells a sorted export without a key that is cut between two equal rows from one that has a row twice.
//!
//! Those rows alone are the same either way. But a writer that fills each file up to a limit cuts
//! anywhere, whereas one that overlaps its files does so at every seam.

use std::collections::HashMap;

use itertools::Itertools;
use rebundle_model::BlockSet;

use super::Comparison;
use super::stretch::Example;
use super::tallies::Row;
use crate::File;
use crate::shards::{is_round, split};

impl Comparison<'_> {
    /// The files, if a full one ends in this block, the next begins there, and they share one row.
    pub(super) fn cut(&self, block: u64, rows: &[(Row, u32)]) -> Option<Example> {
        let bounds = |file: &u32| self.files[*file as usize].input.file.blocks;
        let files = rows.iter().map(|(row, _)| row.file).unique().sorted_by_key(bounds);
        let (a, b) = files.collect_tuple()?;
        let shared = rows.iter().map(|(row, _)| row.content).duplicates().count();
        let (first, next) = (self.files[a as usize], self.files[b as usize]);
        let size = first.input.file.rows;
        let is_cut = shared == 1
            && (bounds(&a).end, bounds(&b).start) == (block + 1, block)
            && self.is_new(a)
            && self.is_new(b)
            && split(&first.name).0 == split(&next.name).0
            && (is_round(size)
                || self.beside(first).filter(|it| it.input.file.rows == size).count() > 1);
        is_cut.then_some((a, b, block))
    }

    /// One of these cuts, unless they are few and their files have equal rows elsewhere too.
    pub(super) async fn unlikely(&self, cuts: &[Example]) -> anyhow::Result<Option<Example>> {
        let file = |place: u32| self.files[place as usize];
        let by_folder: HashMap<_, _> =
            cuts.iter().into_group_map_by(|it| split(&file(it.0).name).0);
        let are_most = |cuts: &&Vec<&Example>| {
            cuts.len() > 1 && 2 * cuts.len() >= self.beside(file(cuts[0].0)).count()
        };
        if let Some(cut) = by_folder.values().filter(are_most).map(|cuts| *cuts[0]).min() {
            return Ok(Some(cut));
        }
        let Some(&first) = cuts.first() else { return Ok(None) };
        let blocks: BlockSet =
            [first.0, first.1].map(|it| file(it).input.file.blocks).into_iter().collect();
        let mut has_repeats = false;
        let note = |_, rows: &[(Row, u32)]| {
            has_repeats |= rows.iter().any(|(_, count)| *count > 1);
            Ok(())
        };
        self.each_key(&blocks, (&[], &self.content()), note).await?;
        Ok((!has_repeats).then_some(first))
    }

    /// The files of its folder, with itself.
    fn beside(&self, file: &File) -> impl Iterator<Item = &File> {
        self.version.files.iter().filter(|it| split(&it.name).0 == split(&file.name).0)
    }
}
