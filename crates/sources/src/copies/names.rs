//! Refuses two files whose names claim the same blocks. Two extractions of one range need not agree
//! on its rows, so comparing those is not enough.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rebundle_model::BlockRange;

use super::{refusal, schema_of};
use crate::{File, names};

pub async fn refuse(files: &[File]) -> anyhow::Result<()> {
    let named = files.iter().filter_map(|file| {
        let named = names::parse(&file.name)?;
        named.blocks.overlaps(file.input.file.blocks).then_some((named, file))
    });
    let from_zero = files.iter().filter_map(|file| names::parse(&file.name));
    let from_zero = from_zero.filter(|named| named.bare_number == Some(0));
    let from_zero: BTreeSet<_> = from_zero.map(|named| named.blocks).collect();
    // Of each kind of file, the one that reaches furthest so far.
    let mut furthest = BTreeMap::<(bool, bool), (BlockRange, &File)>::new();
    for (named, file) in named.sorted_by_key(|(named, _)| named.blocks) {
        let (blocks, is_new) = (named.blocks, file.schema.is_some());
        let is_part = named.is_part && (named.bare_number.is_none() || from_zero.contains(&blocks));
        // What only the previous version's files repeat was accepted then.
        let rivals =
            furthest.iter().filter(|((part, new), _)| !(*part && is_part) && (*new || is_new));
        // Names with exclusive ends meet in one block. The rows decide that case.
        if let Some(&(first, other)) = rivals.map(|it| it.1).find(|it| blocks.start + 1 < it.0.end)
        {
            let both = BlockRange { start: blocks.start, end: first.end.min(blocks.end) };
            let (theirs, ours) = (schema_of(other.clone()).await?, schema_of(file.clone()).await?);
            let files = [(&*other.name, &theirs), (&*file.name, &ours)];
            return Err(refusal(files, &format!("blocks {both}")).into());
        }
        let last = furthest.entry((is_part, is_new)).or_insert((blocks, file));
        if last.0.end < blocks.end {
            *last = (blocks, file);
        }
    }
    Ok(())
}
