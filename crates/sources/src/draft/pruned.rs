//! An import passes over the files that end before its source's `keep_from`, since pruned ones come again with
//! their folder. These cannot be meant for such.

use std::collections::BTreeSet;

use rebundle_model::Problem;
use rebundle_model::chains::ChainName;

use crate::{File, chains};

const WAY_ON: &str =
    "nothing was imported; if their rows are needed, import them under another name";

fn is_pruned(file: &File, from: u64) -> bool {
    file.input.file.blocks.end <= from
}

/// For an append of just these `files`.
pub fn refuse_if_all(files: &[File], from: u64) -> Result<(), Problem> {
    if files.is_empty() || !files.iter().all(|it| is_pruned(it, from)) {
        return Ok(());
    }
    Err(Problem::invalid(format!(
        "all of these files end before block {from}, and the source's earlier blocks have been pruned"
    ))
    .hint(WAY_ON))
}

/// A pruning leaves files of each chain.
pub fn refuse_new_chain((new, kept): (&[File], &[File]), from: u64) -> Result<(), Problem> {
    let chain = |it: &File| chains::of_folder(&it.input.file).map(ChainName::new);
    let left = new.iter().chain(kept).filter(|it| !is_pruned(it, from));
    let left = BTreeSet::from_iter(left.filter_map(chain));
    match new.iter().filter_map(chain).find(|it| !left.is_empty() && !left.contains(it)) {
        None => Ok(()),
        Some(ChainName(name)) => Err(Problem::invalid(format!(
            "all files of chain `{name}` end before block {from}, and the source's earlier blocks \
             have been pruned"
        ))
        .hint(WAY_ON)),
    }
}
