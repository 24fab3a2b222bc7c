//! An import passes over the files that end before its source's `keep_from`, since pruned ones come again with
//! their folder. These cannot be meant for such.

use std::collections::BTreeSet;

use rebundle_model::chains::ChainName;
use rebundle_model::schema::SourceColumn;
use rebundle_model::{Problem, ProblemKind};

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

/// A pruning leaves files of each chain. The `kept` files have the `known` columns.
pub async fn refuse_new_chain(
    (new, kept): (&[File], &[File]),
    (known, block_column): (&[SourceColumn], &str),
    from: u64,
) -> Result<(), Problem> {
    let later = Vec::from_iter(kept.iter().chain(new).filter(|it| !is_pruned(it, from)));
    let (mut left, mut unread) = (BTreeSet::new(), later.into_iter().rev());
    for file in new {
        if !is_pruned(file, from) {
            continue;
        }
        let own = chains::named_by(file, known, block_column).await?;
        let Some(ChainName(name)) = own.first() else { continue };
        while left.is_disjoint(&own)
            && let Some(later) = unread.next()
        {
            match chains::named_by(later, known, block_column).await {
                Err(outage) if outage.kind == ProblemKind::Unavailable => return Err(outage),
                // A file of the source may have been deleted.
                found => left.extend(found.unwrap_or_default()),
            }
        }
        if !left.is_empty() && left.is_disjoint(&own) {
            return Err(Problem::invalid(format!(
                "all files of chain `{name}` end before block {from}, and the source's earlier \
                 blocks have been pruned"
            ))
            .hint(WAY_ON));
        }
    }
    Ok(())
}
