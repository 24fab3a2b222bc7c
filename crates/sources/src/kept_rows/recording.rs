//! The sums that an import records, to prove later what an overwritten file held.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rebundle_model::api::tables::Import;
use rebundle_model::layout::UploadKey;
use rebundle_model::row_sums::{BlockSums, Recorded, RowSums, SumRows};
use rebundle_model::schema::SourceColumn;
use rebundle_model::table::SourceFile;
use rebundle_model::{BlockRange, BlockSet, BundleId, BundleSet, Problem};

use super::{Readers, Turnover, excerpt, spans};
use crate::columns::may_be_stamp;
use crate::{blocks, names};

/// So many at a source's end are summed singly, so that a reorg can cut inside their bundles.
const LAST_BLOCKS: u64 = 2000;

/// An upload cannot, and a snapshot is judged by counts.
pub(crate) fn can_be_overwritten(file: &SourceFile) -> bool {
    file.rows > 0 && file.origin.projection.is_none() && UploadKey::parse(&file.key).is_none()
}

/// The bundles in which a version has a file that could be overwritten.
pub fn overwritable(import: &Import) -> BundleSet {
    let files = import.listing.files.iter().filter(|it| can_be_overwritten(it));
    BundleSet::covering(files.map(|it| it.blocks))
}

/// The columns that are summed apart, since they are `stamps` or may be declared so.
pub(super) fn apart(
    columns: &[SourceColumn],
    block_column: &str,
    stamps: &BTreeSet<String>,
) -> BTreeSet<String> {
    let columns = columns.iter().filter(|it| it.name != block_column);
    columns
        .filter(|it| stamps.contains(&it.name) || may_be_stamp(it))
        .map(|it| it.name.clone())
        .collect()
}

/// Those of the `due` bundles of a `new` version, and of its last blocks. A bundle with a file that
/// cannot be read gets none.
pub async fn next_sums(
    readers: &impl Readers,
    (old, new): (Option<&Import>, &Import),
    recorded: &Recorded,
    due: &BundleSet,
) -> Result<(BTreeMap<BundleId, RowSums>, BlockSums), Problem> {
    let apart = apart(&new.columns, &new.block_column, &recorded.stamps);
    let end = new.listing.files.iter().map(|it| it.blocks.end).max().unwrap_or(0);
    let singly_from = BundleId::of_block(end.saturating_sub(LAST_BLOCKS)).first_block();
    let files = old.map(|old| Turnover::between(old, new)).unwrap_or_default();
    let emptied = spans(&files.gone).bundles();
    // Where files only come, their sums are added to the recorded ones.
    let grown = recorded.censuses.iter().filter_map(|(&bundle, census)| {
        let sums = census.sums.as_ref().filter(|_| due.contains(bundle))?;
        let is_alike = sums.apart.keys().eq(&apart);
        let is_whole = bundle.first_block() < singly_from || recorded.has_blocks_of(bundle);
        (is_alike && is_whole && !emptied.contains(bundle)).then(|| (bundle, sums.clone()))
    });
    let mut all = BTreeMap::from_iter(grown);
    let grown = BundleSet::from_iter(all.keys().copied());
    let afresh = due.difference(&grown);

    let mut last = recorded.last.clone();
    last.0.retain(|block, _| {
        (singly_from..end).contains(block) && !afresh.contains(BundleId::of_block(*block))
    });
    let mut unread = Vec::<BlockRange>::new();
    let came = files.came;
    for (files, bundles) in [(came.clone(), &grown), (new.listing.files.iter().collect(), &afresh)]
    {
        let excerpt = excerpt(new, &files, BlockSet::from(bundles));
        let question =
            SumRows { excerpt, columns: new.columns.clone(), apart: apart.clone(), singly_from };
        let mut found = readers.sum(question).await?;
        unread.extend(found.unread.iter().map(|it| it.blocks));
        let is_new = |it: &&SourceFile| old.is_none() || came.contains(it);
        refuse_changed(readers, new, &found.unread.iter().filter(is_new).collect_vec()).await?;
        for (block, sums) in &found.sums.0 {
            all.entry(BundleId::of_block(*block)).or_default().add(sums);
        }
        let mut single = BlockSums(found.sums.0.split_off(&singly_from));
        single.0.values_mut().for_each(|it| it.columns.clear());
        last.add(&single);
    }
    let unread = BundleSet::covering(unread);
    all.retain(|bundle, _| !unread.contains(*bundle));
    Ok((all, last))
}

/// For new files that could not be summed. The import has read their blocks, so one that no longer gives even
/// those has been overwritten since, and no later version could be shown to hold its rows.
async fn refuse_changed(
    readers: &impl Readers,
    new: &Import,
    files: &[&SourceFile],
) -> Result<(), Problem> {
    if files.is_empty() {
        return Ok(());
    }
    let (excerpt, columns) =
        (excerpt(new, files, spans(files)), blocks::column(&new.columns, &new.block_column));
    let question = SumRows { excerpt, columns, apart: BTreeSet::new(), singly_from: u64::MAX };
    readers.sum(question).await?.unread.first().map_or(Ok(()), |file| {
        Err(Problem::unavailable(format!(
            "{} has changed while it was being imported",
            names::shown(file)
        ))
        .hint("import it again; nothing was imported"))
    })
}
