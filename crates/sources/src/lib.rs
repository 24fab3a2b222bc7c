//! Reading a table's files, and the checks that a source's next version must pass.
//!
//! The catalog makes every check, whoever calls it. The command makes them first for local files,
//! so that it uploads nothing in vain and can name files as the user knows them.

pub mod blocks;
pub mod columns;
pub mod copies;
mod listed;
pub mod lookups;
mod losses;
mod shards;
pub mod steps;
pub mod stores;

use arrow::datatypes::SchemaRef;
use rebundle_columnar::Input;
use rebundle_model::Coverage;
use rebundle_model::api::tables::{Import, ImportFlags};
use rebundle_model::schema::SourceColumn;
use rebundle_model::table::NO_BLOCK_COLUMN;

pub use self::listed::{check_listing, with_previous};
use self::steps::Progress;

/// A file of the next version.
#[derive(Clone)]
pub struct File {
    /// As the user knows it.
    pub name: String,
    pub input: Input,
    /// None for a file that is kept from the previous version, and was checked then.
    pub schema: Option<SchemaRef>,
}

impl File {
    pub fn kept(input: Input) -> Self {
        Self { name: format!("s3://{}/{}", input.file.bucket, input.file.key), input, schema: None }
    }
}

/// The whole of a source's next version.
pub struct Version<'a> {
    pub files: &'a [File],
    pub columns: &'a [SourceColumn],
    pub block_column: &'a str,
    pub coverage: &'a Coverage,
}

impl Version<'_> {
    fn is_lookup(&self) -> bool {
        self.block_column == NO_BLOCK_COLUMN
    }

    /// Refuses what would lose or double rows, unless `flags` say that it is meant.
    pub async fn check(
        &self,
        previous: Option<&Import>,
        flags: ImportFlags,
        progress: &dyn Progress,
    ) -> anyhow::Result<()> {
        if !flags.allow_missing_columns {
            columns::refuse_renamed(self.files, previous)?;
        }
        if let Some(previous) = previous.filter(|_| !flags.replace) {
            lookups::refuse_other_kind(previous, self.block_column)?;
        }
        if self.is_lookup() {
            lookups::check(self, previous, flags).await?;
        } else {
            if !flags.allow_duplicates {
                copies::refuse(self, progress).await?;
            }
            if let Some(previous) = previous.filter(|_| !flags.replace) {
                losses::refuse(&previous.listing, self).await?;
            }
        }
        if !flags.allow_missing_shards {
            shards::refuse(self).await?;
        }
        Ok(())
    }
}
