//! All that an import asks of a cluster.

use std::collections::BTreeSet;

use rebundle_client::{Client, Error};
use rebundle_model::api::drafts::{Draft, DraftRequest};
use rebundle_model::api::revisions::Collection;
use rebundle_model::api::tables::{Import, ImportFlags, TableSummary};
use rebundle_model::table::SourceFile;
use rebundle_model::{ProblemKind, TableName};
use rebundle_sources::{File, draft};

use super::upload;
use crate::steps::Progress;
use crate::stores::Buckets;

/// A cluster behind a [`Client`], or one that a test keeps in its own process.
#[expect(async_fn_in_trait, reason = "every caller knows the type, and so whether it is `Send`")]
pub trait Destination {
    fn buckets(&self) -> &dyn Buckets;

    /// The tables' revision, and a version of the source that is no older.
    async fn current(&self, table: &TableName) -> anyhow::Result<(u64, Option<Import>)>;

    /// The columns of a source that are declared to describe its extraction.
    async fn stamps(&self, table: &TableName) -> anyhow::Result<BTreeSet<String>>;

    /// Of files that are in the store.
    async fn draft(&self, table: &TableName, request: DraftRequest) -> anyhow::Result<Draft> {
        draft::in_place(self.buckets(), request, self.current(table).await?.1).await
    }

    /// Where each file is in the store, after uploading those that were not.
    async fn place(
        &self,
        table: &TableName,
        is_new_and_revision: (bool, u64),
        files: Vec<File>,
        progress: &dyn Progress,
    ) -> anyhow::Result<Vec<SourceFile>>;

    async fn record(
        &self,
        table: &TableName,
        import: &Import,
        flags: ImportFlags,
        revision: u64,
    ) -> anyhow::Result<TableSummary>;
}

impl Destination for Client {
    fn buckets(&self) -> &dyn Buckets {
        &self.connection().store
    }

    async fn current(&self, table: &TableName) -> anyhow::Result<(u64, Option<Import>)> {
        let revision = self.revision(Collection::Tables).await?;
        // Only the first of these waits until an older import's holes have been found.
        let files = async {
            self.coverage(table).await?;
            self.table_files(table).await
        };
        match files.await {
            Ok(files) => Ok((revision, Some(files.try_into()?))),
            Err(Error::Refused(it)) if it.kind == ProblemKind::NotFound => Ok((revision, None)),
            Err(error) => Err(error.into()),
        }
    }

    async fn stamps(&self, table: &TableName) -> anyhow::Result<BTreeSet<String>> {
        Ok(self.table(table).await?.declared.stamps)
    }

    async fn draft(&self, table: &TableName, request: DraftRequest) -> anyhow::Result<Draft> {
        Ok(self.draft_import(table, &request).await?)
    }

    async fn place(
        &self,
        table: &TableName,
        is_new_and_revision: (bool, u64),
        files: Vec<File>,
        progress: &dyn Progress,
    ) -> anyhow::Result<Vec<SourceFile>> {
        upload::place_in_store(self, table, is_new_and_revision, files, progress).await
    }

    async fn record(
        &self,
        table: &TableName,
        import: &Import,
        flags: ImportFlags,
        revision: u64,
    ) -> anyhow::Result<TableSummary> {
        Ok(self.import(table, import, flags, revision).await?)
    }
}
