//! Which files of a source have gone, stayed and come between two versions.

use std::collections::HashSet;

use arrow::datatypes::SchemaRef;
use itertools::Itertools;
use rebundle_model::ProblemKind;
use rebundle_model::api::tables::Import;
use rebundle_model::schema::SourceColumn;
use rebundle_model::table::SourceFile;

use super::{have_same_checksums, likeness};
use crate::columns::{chain_in, is_stamp};
use crate::names::path;
use crate::steps::concurrently;
use crate::stores::{footer, inputs};
use crate::{File, Version};

pub(crate) struct Turnover<'a> {
    /// The same bytes, under any name.
    pub kept: Vec<&'a File>,
    pub added: Vec<&'a File>,
    /// In block order.
    pub gone: Vec<Gone>,
    /// Those that all the added files have, and all the gone ones that can be read, but for stamps.
    pub columns: Vec<SourceColumn>,
}

pub(crate) struct Gone {
    /// With its schema, if it can still be read.
    pub file: File,
    /// An added file has its name, as a corrected copy would.
    pub is_rewritten: bool,
    /// It is rewritten. Or every file has a new name, and one of them is in its partition.
    pub has_successor: bool,
}

impl<'a> Turnover<'a> {
    pub async fn between(previous: &Import, next: &Version<'a>) -> anyhow::Result<Self> {
        let with_rows = || previous.listing.files.iter().filter(|file| file.rows > 0);
        let mut gone = with_rows().into_group_map_by(|file| likeness(file));
        let (kept, added): (Vec<&File>, Vec<&File>) = next.files.iter().partition(|it| {
            let file = &it.input.file;
            let alike = gone.get_mut(&likeness(file));
            alike
                .and_then(|alike| alike.extract_if(.., |old| have_same_checksums(old, file)).next())
                .is_some()
        });
        let gone = gone.into_values().flatten().sorted_by_key(|it| (it.blocks, &it.key));
        let gone = gone.cloned().collect_vec();

        let is_one_folder = with_rows().map(|it| name(it, false).1).all_equal();
        let mut names = added.iter().map(|it| name(&it.input.file, is_one_folder)).counts();
        // Of an upload's folders only the last is recorded, so partitions may have one name.
        kept.iter().for_each(|it| _ = names.remove(&name(&it.input.file, is_one_folder)));
        let takes_a_name = |file| {
            let left = names.get_mut(&name(file, is_one_folder)).filter(|it| **it > 0);
            left.map(|it| *it -= 1).is_some()
        };
        let rewritten = gone.iter().map(takes_a_name).collect_vec();
        let are_all_renamed = kept.is_empty() && !rewritten.contains(&true);
        let partition = |file| match name(file, is_one_folder) {
            (None, None, _) => None,
            (chain, folder, _) => Some((chain, folder)),
        };
        let partitions: HashSet<_> =
            added.iter().filter_map(|it| partition(&it.input.file)).collect();
        let fates = gone.iter().zip(rewritten).map(|(file, is_rewritten)| {
            let stays =
                are_all_renamed && partition(file).is_some_and(|it| partitions.contains(&it));
            (is_rewritten, is_rewritten || stays)
        });
        let fates = fates.collect_vec();
        let has_same_blocks = previous.block_column == next.block_column;
        let try_to_read = |(input, (is_rewritten, has_successor))| async move {
            let schema = match footer(&input).await {
                Err(problem) if problem.kind == ProblemKind::Unavailable => Err(problem)?,
                read => read.ok().filter(|_| has_same_blocks).map(|it| it.schema().clone()),
            };
            Ok(Gone { file: File { schema, ..File::kept(input) }, is_rewritten, has_successor })
        };
        let gone = inputs(next.access, gone.clone())?.into_iter().zip(fates).collect();
        let gone = concurrently(gone, || (), try_to_read).await?;

        let files = gone.iter().map(|it| &it.file).chain(added.iter().copied());
        let schemas = files.filter_map(|it| it.schema.as_ref()).dedup().collect_vec();
        let is_shared = |column: &&SourceColumn| {
            let has_it = |schema: &&SchemaRef| schema.column_with_name(&column.name).is_some();
            previous.columns.iter().any(|it| it.reads_like(column))
                && schemas.iter().all(has_it)
                && !is_stamp(&column.name)
        };
        let columns = next.columns.iter().filter(is_shared).cloned().collect();
        Ok(Self { kept, added, gone, columns })
    }

    /// The files whose bytes stay, or that have a successor.
    pub fn staying(&self) -> impl Iterator<Item = &File> {
        let succeeded = self.gone.iter().filter(|it| it.has_successor).map(|it| &it.file);
        succeeded.chain(self.kept.iter().copied())
    }

    /// All the others.
    pub fn left_out(&self) -> impl Iterator<Item = &File> {
        self.gone.iter().filter(|it| !it.has_successor).map(|it| &it.file)
    }

    /// Those of which neither the bytes nor the name stay.
    pub fn vanished(&self) -> impl Iterator<Item = &File> {
        self.gone.iter().filter(|it| !it.is_rewritten).map(|it| &it.file)
    }

    /// Whether a snapshot or a manifest shows that no file was left out.
    pub fn is_counted(&self) -> bool {
        !self.added.is_empty() && self.added.iter().all(|it| it.input.file.origin.is_counted)
    }
}

/// A file's chain, folder and name. The folder of an export that has but one is no part of that, unless
/// it is a partition's.
fn name(file: &SourceFile, is_one_folder: bool) -> (Option<&str>, Option<&str>, &str) {
    let mut parts = path(file).rsplit('/');
    let (name, folder) = (parts.next().unwrap_or_default(), parts.next());
    let chain = file.origin.chain.as_deref().or(chain_in(path(file)));
    (chain, folder.filter(|it| !is_one_folder || it.contains('=')), name)
}
