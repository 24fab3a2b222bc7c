//! The part of an import's check that reads every new file's rows, shared between workers.
//!
//! It refuses nothing. Whatever it cannot clear, the check of the whole version reads again.

use std::borrow::Cow;
use std::collections::HashSet;

use rebundle_model::api::tables::Import;
use rebundle_model::connection::StoreAccess;
use rebundle_model::inspection::{Precheck, PrecheckFiles};
use rebundle_model::table::SourceFile;
use rebundle_model::{BundleSet, Coverage};

use crate::steps::concurrently;
use crate::stores::{footer, inputs};
use crate::{File, Version, copies, counting};

/// Each batch of unsorted shards has counts for every block, which would take too much room.
const MAX_OVERLAP: u64 = 8;

pub(crate) fn identity(file: &SourceFile) -> [Cow<'_, str>; 3] {
    [Cow::from(&file.bucket), Cow::from(&file.key), file.version()]
}

/// The new files, unless they are better read together.
pub fn due(import: &Import, previous: Option<&Import>) -> Vec<SourceFile> {
    let [own, earlier] = import.unshared(previous);
    let earlier: HashSet<_> = earlier.iter().map(identity).collect();
    let new = || own.iter().filter(|it| !earlier.contains(&identity(it)));
    let seams = |file: &SourceFile| BundleSet::covering([file.blocks]).len().saturating_sub(1);
    let bundles = BundleSet::covering(new().map(|it| it.blocks)).len();
    let overlap = new().map(seams).fold(0, u64::saturating_add) / bundles.max(1);
    if import.is_lookup() || overlap > MAX_OVERLAP { Vec::new() } else { new().cloned().collect() }
}

/// What was found, if it is of just these files.
pub(crate) fn of<'a, 'b>(
    found: Option<&'a Precheck>,
    files: impl Iterator<Item = &'b SourceFile>,
) -> Option<&'a Precheck> {
    found.filter(|found| {
        let read = found.files.iter().map(|it| it.each_ref().map(Cow::from));
        read.collect::<HashSet<_>>() == files.map(identity).collect()
    })
}

pub async fn read(access: &StoreAccess, question: PrecheckFiles) -> Option<Precheck> {
    let PrecheckFiles { files: listed, columns, block_column, allow_duplicates } = question;
    let open = |input| async move {
        let schema = Some(footer(&input).await?.schema().clone());
        Ok(File { schema, ..File::kept(input) })
    };
    let files = concurrently(inputs(access, listed.clone()).ok()?, || (), open).await.ok()?;
    crate::columns::find(&columns, &block_column)?;
    let (block_column, coverage) = (&block_column, &Coverage::default());
    let version =
        Version { access, files: &files, columns: &columns, block_column, coverage, found: None };
    let earlier = copies::Earlier { files: &[], is_appended_to: false };
    Some(Precheck {
        files: listed.iter().map(|it| identity(it).map(Into::into)).collect(),
        rows: counting::of_changes(&version, None).await.ok()?.0,
        has_no_copies: !allow_duplicates && copies::refuse(&version, earlier, &()).await.is_ok(),
    })
}
