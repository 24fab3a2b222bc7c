//! Which files of a lookup have gone, stayed and come between two versions.

use std::collections::{BTreeSet, HashSet};

use arrow::datatypes::SchemaRef;
use itertools::Itertools;
use rebundle_model::ProblemKind;
use rebundle_model::api::tables::Import;
use rebundle_model::schema::SourceColumn;
use rebundle_model::table::SourceFile;

use crate::columns::{chain_in, is_stamp};
use crate::identity::{have_same_checksums, outline};
use crate::names::path;
use crate::steps::concurrently;
use crate::stores::{footer, inputs};
use crate::{File, Version};

pub(super) struct Turnover<'a> {
    /// The same bytes, under any name.
    pub kept: Vec<&'a File>,
    pub added: Vec<&'a File>,
    /// In block order.
    pub gone: Vec<Gone>,
    /// Those that all the added files have, and all the gone ones that can be read, but for stamps.
    pub columns: Vec<SourceColumn>,
}

pub(super) struct Gone {
    /// With its schema, if it can still be read.
    pub file: File,
    /// An added file has its name, as a corrected copy would. Or every file has a new name, and one of
    /// them is in its partition.
    pub has_successor: bool,
}

impl<'a> Turnover<'a> {
    pub async fn between(previous: &Import, next: &Version<'a>) -> anyhow::Result<Self> {
        let with_rows = || previous.listing.files.iter().filter(|file| file.rows > 0);
        let mut gone = with_rows().into_group_map_by(|file| outline(file));
        let (kept, added): (Vec<&File>, Vec<&File>) = next.files.iter().partition(|it| {
            let file = &it.input.file;
            let alike = gone.get_mut(&outline(file));
            alike
                .and_then(|alike| alike.extract_if(.., |old| have_same_checksums(old, file)).next())
                .is_some()
        });
        let gone = gone.into_values().flatten().sorted_by_key(|it| (it.blocks, &it.key));
        let gone = gone.cloned().collect_vec();

        let is_one_folder = with_rows().map(|it| name(it, false).1).all_equal();
        let levels = telling_levels(with_rows(), next.files.iter().map(|it| &it.input.file));
        let place = |file| {
            let ((chain, folder, name), above) = (name(file, is_one_folder), above(file));
            ((chain, levels.iter().map(|it| above.get(*it).copied()).collect_vec(), folder), name)
        };
        let mut names = added.iter().map(|it| place(&it.input.file)).counts();
        // Earlier releases recorded only the last of an upload's folders, so partitions may have one name.
        kept.iter().for_each(|it| _ = names.remove(&place(&it.input.file)));
        let takes_a_name = |file| {
            let left = names.get_mut(&place(file)).filter(|it| **it > 0);
            left.map(|it| *it -= 1).is_some()
        };
        let rewritten = gone.iter().map(takes_a_name).collect_vec();
        let are_all_renamed = kept.is_empty() && !rewritten.contains(&true);
        let partition = |file| Some(place(file).0).filter(|it| it.0.is_some() || it.2.is_some());
        let came = added.iter().map(|it| &it.input.file).into_group_map_by(|it| partition(*it));
        let went = gone.iter().into_group_map_by(|it| partition(*it));
        let untouched: HashSet<_> = kept.iter().map(|it| partition(&it.input.file)).collect();
        let rows = |files: &[&SourceFile]| files.iter().map(|it| it.rows).sum::<u64>();
        let succeeded = went.iter().filter(|(own, went)| {
            // A writer that draws its names has written a lookup's only file there again, beside others that came out the same.
            let is_rewritten = |came: &[&SourceFile]| {
                went.len() == 1
                    && !untouched.contains(*own)
                    && rows(came) >= rows(went)
                    && went.iter().chain(came).all(|it| is_drawn(name(it, false).2))
            };
            own.is_some() && came.get(*own).is_some_and(|it| are_all_renamed || is_rewritten(it))
        });
        let succeeded: HashSet<_> = succeeded.map(|it| it.0.clone()).collect();
        let fates = gone
            .iter()
            .zip(rewritten)
            .map(|(file, is_rewritten)| is_rewritten || succeeded.contains(&partition(file)));
        let fates = fates.collect_vec();
        let try_to_read = |(input, has_successor)| async move {
            let schema = match footer(&input).await {
                Err(problem) if problem.kind == ProblemKind::Unavailable => Err(problem)?,
                read => read.ok().map(|it| it.schema().clone()),
            };
            Ok(Gone { file: File { schema, ..File::kept(input) }, has_successor })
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

    /// Whether a snapshot or a manifest shows that no file was left out.
    pub fn is_counted(&self) -> bool {
        !self.added.is_empty() && self.added.iter().all(|it| it.input.file.origin.is_counted)
    }
}

/// The folders above a file's own that are known, the nearest first.
fn above(file: &SourceFile) -> Vec<&str> {
    match &file.origin.partitions {
        Some(partitions) => partitions.rsplit('/').collect(),
        None => path(file).rsplit('/').skip(2).collect(),
    }
}

/// The places in [`above`] that are known of all files, and at which the two versions share a folder. Any
/// other may be that of an export's own name.
fn telling_levels<'a>(
    old: impl Iterator<Item = &'a SourceFile>,
    new: impl Iterator<Item = &'a SourceFile>,
) -> Vec<usize> {
    let both = [old.map(above).dedup().collect_vec(), new.map(above).dedup().collect_vec()];
    let is_shared = |level: &usize| {
        let [old, new] =
            both.each_ref().map(|all| BTreeSet::from_iter(all.iter().map(|it| it[*level])));
        !old.is_disjoint(&new)
    };
    (0..both.iter().flatten().map(Vec::len).min().unwrap_or(0)).filter(is_shared).collect()
}

/// Whether a name has a UUID.
fn is_drawn(name: &str) -> bool {
    let mut runs = name.split(|it: char| !it.is_ascii_hexdigit() && it != '-');
    // An address has more digits in a row.
    runs.any(|it| it.len() >= 32 && it.split('-').all(|it| it.len() <= 32))
}

/// A file's chain, folder and name. The folder of an export that has but one is no part of that, unless
/// it is a partition's.
fn name(file: &SourceFile, is_one_folder: bool) -> (Option<&str>, Option<&str>, &str) {
    let mut parts = path(file).rsplit('/');
    let (name, folder) = (parts.next().unwrap_or_default(), parts.next());
    let chain = file.origin.chain.as_deref().or(chain_in(path(file)));
    (chain, folder.filter(|it| !is_one_folder || it.contains('=')), name)
}
