//! Reading a table's files, and the checks that a source's next version must pass.
//!
//! A worker makes every check, whoever imports. The command makes them first for local files, so that it
//! can name files as the user knows them. Neither reads a file again that has been [examined](examine).

mod block_hashes;
pub mod blocks;
pub mod chains;
pub mod checksums;
pub mod columns;
mod copies;
mod coverage;
pub mod digits;
pub mod draft;
pub mod earlier_rows;
pub mod examine;
pub mod file_hashes;
mod guessed_types;
mod identity;
pub mod kept_rows;
pub mod known;
mod listed;
pub mod lookups;
mod meanings;
pub mod names;
mod passes;
pub mod series;
mod shards;
pub mod shared_values;
pub mod steps;
pub mod stores;
pub mod tip;
mod type_names;
mod value_hashes;

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{FieldRef, SchemaRef};
use itertools::Itertools;
use rebundle_columnar::{Content, Footer, Input};
use rebundle_model::api::tables::{Import, ImportFlags};
use rebundle_model::census::RowCounts;
use rebundle_model::inspection::FileFacts;
use rebundle_model::schema::SourceColumn;
use rebundle_model::table::{NO_BLOCK_COLUMN, SourceFile};
use rebundle_model::{Coverage, Problem};

pub use self::coverage::{Survey, counting, vouching};
pub use self::identity::{is_same_file, outline};
pub use self::listed::{check_listing, with_previous};
pub use self::meanings::with_bytes;
pub use self::shards::mark_counted;
use self::steps::Progress;
use self::stores::read_problem;
pub use self::type_names::type_name;

/// A file of the next version.
#[derive(Clone)]
pub struct File {
    /// As the user knows it.
    pub name: String,
    pub input: Input,
    /// None for a file that is kept from the previous version, and was checked then.
    pub schema: Option<SchemaRef>,
    /// For each of those columns.
    contents: Vec<Content>,
    /// What a worker has found in it.
    facts: Option<Arc<FileFacts>>,
}

impl File {
    pub fn kept(input: Input) -> Self {
        let name = names::shown(&input.file);
        Self { name, input, schema: None, contents: Vec::new(), facts: None }
    }

    /// Finds what its columns hold, and reads those of which the footer does not tell.
    pub async fn examine(
        name: String,
        input: Input,
        footer: &Footer,
        block_column: &str,
    ) -> Result<Self, Problem> {
        let _turn = steps::SCANS.acquire().await;
        let (schema, mut contents) =
            (blocks::check_column(footer.schema(), block_column)?, Vec::new());
        for field in schema.fields() {
            contents.push(Content::of(&input, footer, field).await.map_err(read_problem)?);
        }
        Ok(Self { name, input, schema: Some(schema), contents, facts: None })
    }

    fn counts(&self) -> Option<&RowCounts> {
        self.facts.as_ref()?.counts.as_ref()
    }

    /// Nothing, for a file that is kept.
    pub fn contents(&self) -> impl Iterator<Item = (&FieldRef, Content)> {
        self.schema.iter().flat_map(|schema| schema.fields()).zip(self.contents.iter().copied())
    }

    /// Whether this file, which has no rows, is of the same dataset as the `others`, which have
    /// these `columns`. Only then does its name say that they have no rows in its blocks.
    pub fn is_like(&self, others: &HashMap<&str, bool>, columns: &[SourceColumn]) -> bool {
        let Some(named) = names::parse(&self.name) else { return false };
        let has = |name: &str| self.contents().any(|(field, _)| field.name() == name);
        let has_more =
            self.contents().any(|(field, _)| columns::find(columns, field.name()).is_none());
        let has_fewer = !columns.iter().all(|column| has(&column.name));
        match others.get(named.dataset) {
            Some(names_blocks) => *names_blocks && !(has_more && has_fewer),
            // Where `logs` has no rows, its share `w1_logs` has none.
            None => {
                let is_a_share = |(it, names_blocks): (&&str, &bool)| {
                    *names_blocks && !named.dataset.is_empty() && it.ends_with(named.dataset)
                };
                others.iter().all(is_a_share) && !has_more && !has_fewer
            }
        }
    }
}

/// What the names of the files that have rows call their datasets, and whether the numbers in those
/// names are blocks, as opposed to months or times.
pub fn datasets<'a>(files: impl IntoIterator<Item = &'a File>) -> HashMap<&'a str, bool> {
    let named = files.into_iter().filter(|file| file.input.file.rows > 0).filter_map(|file| {
        let named = names::parse(&file.name)?;
        Some((named.dataset, named.blocks.overlaps(file.input.file.blocks)))
    });
    named.into_grouping_map().max()
}

/// The whole of a source's next version.
pub struct Version<'a> {
    pub access: &'a dyn stores::Buckets,
    pub files: &'a [File],
    pub columns: &'a [SourceColumn],
    pub block_column: &'a str,
    pub coverage: &'a Coverage,
}

impl Version<'_> {
    /// Whether it differs from the `previous` one only in where some uploads are.
    fn only_mends(&self, previous: Option<&Import>, flags: ImportFlags) -> bool {
        let Some(previous) = previous.filter(|_| flags.append && flags.from_block.is_none()) else {
            return false;
        };
        let identity = |it: &SourceFile| {
            (it.mark(), outline(it), names::path(it).rsplit('/').next().map(String::from))
        };
        let now = self.files.iter().map(|it| identity(&it.input.file)).sorted();
        self.files.iter().any(|it| it.schema.is_some() && it.input.file.origin.name.is_some())
            && self.columns == previous.columns
            && now.eq(previous.listing.files.iter().map(identity).sorted())
    }

    /// Refuses what would double or misread rows, or lacks a shard, unless `flags` say that it is meant.
    pub async fn check(
        &self,
        previous: Option<&Import>,
        flags: ImportFlags,
        progress: &dyn Progress,
    ) -> anyhow::Result<()> {
        // It passed as it is, and its other files may be lost too.
        if self.only_mends(previous, flags) {
            return Ok(());
        }
        meanings::check(self, previous).await?;
        if self.block_column == NO_BLOCK_COLUMN {
            return lookups::check(self, previous, flags).await;
        }
        if !flags.allow_duplicates {
            copies::refuse_by_name(self).await?;
        }
        if !flags.allow_missing_columns {
            columns::refuse_renamed(self.files, previous)?;
            columns::refuse_partition_keys(self.files, self.columns)?;
        }
        if !flags.allow_duplicates {
            let files = previous.map_or(&[][..], |previous| &previous.listing.files);
            let earlier = copies::Earlier { files, is_appended_to: flags.append };
            copies::refuse(self, earlier, progress).await?;
        }
        if !flags.allow_missing_shards {
            shards::refuse(self, flags.allow_duplicates).await?;
        }
        Ok(())
    }
}
