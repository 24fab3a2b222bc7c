//! Refuses two files whose names claim the same blocks. Two extractions of one range need not agree
//! on its rows, so comparing those is not enough.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rebundle_model::BlockRange;

use super::{Kind, refusal, schema_of};
use crate::columns::chain_in;
use crate::shards::exports;
use crate::{File, Version, names};

pub async fn refuse(Version { files, columns, .. }: &Version<'_>) -> anyhow::Result<()> {
    // Each contract, chain or shard may have its own file for a range. Then the rows decide.
    let has_key = Kind::of(columns).is_some();
    let are_partitions = |a: &File, b: &File| {
        let is_a_share =
            |it: &File| label(&it.name).0.contains('=') || exports::is_called_a_share(&it.name);
        label(&a.name) != label(&b.name)
            && network(&a.name) == network(&b.name)
            && (has_key || is_a_share(a) && is_a_share(b))
    };
    let named = files.iter().filter_map(|file| {
        let named = names::parse(&file.name)?;
        named.blocks.overlaps(file.input.file.blocks).then_some((named, file))
    });
    let from_zero = files.iter().filter_map(|file| names::parse(&file.name));
    let from_zero = from_zero.filter(|named| named.bare_number == Some(0));
    let from_zero: BTreeSet<_> = from_zero.map(|named| named.blocks).collect();
    // Of each kind of file, the one that reaches furthest so far.
    let mut furthest = BTreeMap::<(bool, bool, Option<&str>), (BlockRange, &File)>::new();
    for (named, file) in named.sorted_by_key(|(named, _)| named.blocks) {
        let (blocks, is_new, chain) = (named.blocks, file.schema.is_some(), chain_in(&file.name));
        let is_part = named.is_part && (named.bare_number.is_none() || from_zero.contains(&blocks));
        // What only the previous version's files repeat was accepted then.
        let rivals = furthest.iter().filter(|((part, new, its_chain), _)| {
            !(*part && is_part)
                && (*new || is_new)
                && chain.zip(*its_chain).is_none_or(|(a, b)| a == b)
        });
        // Names with exclusive ends meet in one block. The rows decide that case.
        if let Some(&(first, other)) = rivals.map(|it| it.1).find(|it| blocks.start + 1 < it.0.end)
        {
            let both = BlockRange { start: blocks.start, end: first.end.min(blocks.end) };
            let (theirs, ours) = (schema_of(other.clone()).await?, schema_of(file.clone()).await?);
            let files = [(&*other.name, &theirs), (&*file.name, &ours)];
            let [a, b] = [&theirs, &ours].map(|it| it.fields().iter().map(|it| it.name()).sorted());
            // Each partition's exporter may cut its files where it likes, and a reorg cuts them again.
            let are_apart = has_key && exports::are_in_other_partitions([other, file]);
            if !(are_apart || first == blocks && are_partitions(other, file)) || a.ne(b) {
                return Err(refusal(files, &format!("blocks {both}")).into());
            }
        }
        let last = furthest.entry((is_part, is_new, chain)).or_insert((blocks, file));
        if last.0.end < blocks.end {
            *last = (blocks, file);
        }
    }
    Ok(())
}

/// Of a name in cryo's form, `network__datatype__range`.
fn network(path: &str) -> Option<&str> {
    let (network, _, _) = path.rsplit('/').next()?.split("__").next_tuple()?;
    Some(network)
}

/// What a path says of a file's rows: all before its range, and what cryo puts after that.
fn label(path: &str) -> (&str, Option<&str>) {
    let (before, after) = path.rsplit_once("_to_").unwrap_or_default();
    (before, after.split_once("__").map(|(_, label)| label))
}
