//! All that an import asks of a cluster.

use std::collections::{BTreeSet, HashSet};

use rebundle_client::{Client, Error};
use rebundle_model::api::drafts::{Draft, DraftOptions, DraftRequest};
use rebundle_model::api::revisions::Collection;
use rebundle_model::api::tables::{Import, ImportFlags, TableSummary, Tip};
use rebundle_model::inspection::FileFacts;
use rebundle_model::table::SourceFile;
use rebundle_model::{ProblemKind, TableName};
use rebundle_sources::{File, draft};

use super::{ahead, upload};
use crate::steps::Progress;
use crate::stores::Buckets;

/// What uploads are for.
#[derive(Clone, Copy)]
pub struct Place<'a> {
    pub table: &'a TableName,
    pub revision: u64,
    /// The keys of the uploads that it has.
    pub listed: &'a HashSet<String>,
}

/// A cluster behind a [`Client`], or one that a test keeps in its own process.
#[expect(async_fn_in_trait, reason = "every caller knows the type, and so whether it is `Send`")]
pub trait Destination {
    fn buckets(&self) -> &dyn Buckets;

    /// The tables' revision, and a version of the source that is no older.
    async fn current(&self, table: &TableName) -> anyhow::Result<(u64, Option<Import>)>;

    /// Likewise, but only the tip. None unless the source is large.
    async fn tip(&self, _: &TableName) -> anyhow::Result<Option<(u64, Tip)>> {
        Ok(None)
    }

    /// The columns of a source that are declared to describe its extraction.
    async fn stamps(&self, table: &TableName) -> anyhow::Result<BTreeSet<String>>;

    /// Whether its unverified files are declared to be intact.
    async fn is_intact(&self, _: &TableName) -> anyhow::Result<bool> {
        Ok(false)
    }

    /// Of files that are in the store.
    async fn draft(&self, table: &TableName, request: DraftRequest) -> anyhow::Result<Draft> {
        draft::in_place(self.buckets(), request, self.current(table).await?.1, Vec::new()).await
    }

    /// Has files that are in the store read ahead of their draft, if that is quicker.
    async fn examine(
        &self,
        _: &TableName,
        _: DraftRequest,
        _: &dyn Progress,
    ) -> anyhow::Result<()> {
        Ok(())
    }

    /// Likewise for local files, which it uploads for that. Gives each one's upload and facts, or nothing.
    async fn send_ahead(
        &self,
        _: Place<'_>,
        _: (Vec<File>, &DraftOptions),
        _: &dyn Progress,
    ) -> anyhow::Result<Vec<(SourceFile, Option<FileFacts>)>> {
        Ok(Vec::new())
    }

    /// Where each file is in the store, after uploading those that were not.
    async fn place(
        &self,
        place: Place<'_>,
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

    async fn tip(&self, table: &TableName) -> anyhow::Result<Option<(u64, Tip)>> {
        let revision = self.revision(Collection::Tables).await?;
        Ok(Client::tip(self, table).await?.map(|it| (revision, it)))
    }

    async fn stamps(&self, table: &TableName) -> anyhow::Result<BTreeSet<String>> {
        Ok(self.table(table).await?.declared.stamps)
    }

    async fn is_intact(&self, table: &TableName) -> anyhow::Result<bool> {
        Ok(self.table(table).await?.declared.intact)
    }

    async fn draft(&self, table: &TableName, request: DraftRequest) -> anyhow::Result<Draft> {
        Ok(self.draft_import(table, &request).await?)
    }

    async fn examine(
        &self,
        table: &TableName,
        request: DraftRequest,
        progress: &dyn Progress,
    ) -> anyhow::Result<()> {
        ahead::examine(self, table, request, progress).await
    }

    async fn send_ahead(
        &self,
        place: Place<'_>,
        files: (Vec<File>, &DraftOptions),
        progress: &dyn Progress,
    ) -> anyhow::Result<Vec<(SourceFile, Option<FileFacts>)>> {
        ahead::upload_and_examine(self, place, files, progress).await
    }

    async fn place(
        &self,
        place: Place<'_>,
        files: Vec<File>,
        progress: &dyn Progress,
    ) -> anyhow::Result<Vec<SourceFile>> {
        upload::place_in_store(self, place, files, progress).await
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
