//! A client of the users' HTTP API.
//!
//! Each method finds the active scheduler or catalog, and rides out takeovers, restarts and paused
//! nodes. A request is sent again only if that is harmless, and an [`Error`] says whether it may
//! have taken effect.

mod apply;
mod error;
mod http;
mod refresh;
mod service;
mod submit;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rebundle_model::api::drafts::{Draft, DraftRequest};
use rebundle_model::api::import_pages;
use rebundle_model::api::nodes::{CatalogPressure, Faults, NodeStatus, Role};
use rebundle_model::api::revisions::Collection;
use rebundle_model::api::runs::{
    BundleDetail, Cancelled, DryRun, FunctionRun, ListQuery, RunLogs, RunStatus, StatusQuery,
};
use rebundle_model::api::tables::{
    Collected, DamagedFile, Import, ImportFlags, JobStatus, Publish, TableDetail, TableFiles,
    TableSnapshot, TableSummary, Tip, Upload, UploadRequest, Verify,
};
use rebundle_model::api::undo::{Fate, Restored, Undone, fates_path};
use rebundle_model::api::users::{NewUser, NewUserFlags, User, WebSession};
use rebundle_model::chains::{ImportHashes, Meeting};
use rebundle_model::connection::Connection;
use rebundle_model::declarations::{Declarations, Declare};
use rebundle_model::hash_keys::HashCheck;
use rebundle_model::inspection::FileFacts;
use rebundle_model::schema::Column;
use rebundle_model::table::{SourceFile, TablePin};
use rebundle_model::{
    BlockRange, BundleId, BundleSet, JobId, ProblemKind, RunId, RunSeq, TableName, UserName,
};
use reqwest::Method;
use serde::de::DeserializeOwned;

pub use error::{Error, Result};
pub use http::http_client;
pub use service::Patience;
use service::{Effect, Node, Request, Service};

/// Extra time for a request that walks the store.
const SLOW: Duration = Duration::from_secs(15 * 60);
/// For a request that has a node read a whole table. One that falls silent is not waited for.
const READING: Duration = Duration::from_hours(7 * 24);

/// Cheap to clone.
#[derive(Clone)]
pub struct Client {
    connection: Arc<Connection>,
    schedulers: Arc<Service>,
    catalogs: Arc<Service>,
    patience: Patience,
    /// Why no request may be sent.
    down: Option<String>,
}

/// Every process that answered, and the addresses that did not.
#[derive(Clone, Debug, Default)]
pub struct Nodes {
    pub answering: Vec<NodeStatus>,
    pub silent: Vec<(Role, String)>,
}

impl Client {
    pub fn new(connection: Connection) -> Result<Self> {
        Ok(Self {
            schedulers: Service::new(Role::Scheduler, &connection.schedulers, &connection)?.into(),
            catalogs: Service::new(Role::Catalog, &connection.catalogs, &connection)?.into(),
            connection: connection.into(),
            patience: Patience::default(),
            down: None,
        })
    }

    #[must_use]
    pub fn with_patience(self, patience: Patience) -> Self {
        Self { patience, ..self }
    }

    /// For a cluster that is known to be down, and whose addresses may now be another's.
    #[must_use]
    pub fn known_down(self, cause: String) -> Self {
        Self { down: Some(cause), ..self }
    }

    /// How the store has failed the workers, if a request has had to wait for it since the last call.
    pub fn take_outage(&self) -> Option<String> {
        self.catalogs.outage.lock().take()
    }

    fn require_up(&self, role: Role) -> Result<()> {
        self.down.clone().map_or(Ok(()), |cause| Err(Error::Unreachable { role, cause }))
    }

    /// For reading files. An analyst's store is any catalog, so this begins with the active one.
    pub async fn with_live_store(mut self) -> Result<Self> {
        if self.catalogs.nodes.iter().any(|catalog| catalog.url == self.connection.store.endpoint) {
            self.catalog::<NodeStatus>(Request::get("node")).await?;
            let store = &mut Arc::make_mut(&mut self.connection).store;
            if let Some(catalog) = self.catalogs.last_answered() {
                store.endpoint.clone_from(&catalog.url);
            }
            let urls = self.catalogs.nodes.iter().map(|catalog| catalog.url.clone());
            store.other_catalogs = Some(urls.filter(|url| *url != store.endpoint).collect());
        }
        Ok(self)
    }

    pub fn connection(&self) -> &Connection {
        &self.connection
    }

    pub async fn dry_run(&self, run: &FunctionRun) -> Result<DryRun> {
        let request = Request::new(Method::POST, "dry-run", Effect::Reads);
        self.scheduler(request.json(run).taking(READING)).await
    }

    /// Newest first.
    pub async fn page_of_runs(&self, query: ListQuery) -> Result<Vec<RunStatus>> {
        let ListQuery { newest, before: RunSeq(before) } = query;
        self.scheduler(Request::get(format!("runs?newest={newest}&before={before}"))).await
    }

    /// Every run that there has been, newest first.
    pub async fn runs(&self) -> Result<Vec<RunStatus>> {
        let (mut runs, mut next) = (BTreeMap::new(), Some(ListQuery::default()));
        while let Some(query) = next {
            let page = self.page_of_runs(query).await?;
            next = query.next(&page);
            // An unfinished run is on every page until its own.
            runs.extend(page.into_iter().map(|status| (status.seq, status)));
        }
        Ok(runs.into_values().rev().collect())
    }

    pub async fn status(&self, run: &RunId, query: StatusQuery) -> Result<RunStatus> {
        let StatusQuery { bundles, wait_ms } = query;
        let request = Request::get(format!("runs/{run}?bundles={bundles}&wait_ms={wait_ms}"));
        self.scheduler(request.taking(Duration::from_millis(wait_ms))).await
    }

    pub async fn bundle(&self, run: &RunId, bundle: BundleId) -> Result<BundleDetail> {
        self.scheduler(Request::get(format!("runs/{run}/bundles/{}", bundle.first_block()))).await
    }

    pub async fn function(&self, run: &RunId) -> Result<FunctionRun> {
        self.scheduler(Request::get(format!("runs/{run}/function"))).await
    }

    /// What the run's function returns.
    pub async fn columns(&self, run: &RunId) -> Result<Vec<Column>> {
        self.scheduler(Request::get(format!("runs/{run}/columns"))).await
    }

    pub async fn logs(&self, run: &RunId) -> Result<RunLogs> {
        self.scheduler(Request::get(format!("runs/{run}/logs"))).await
    }

    /// Withdraws a submit that has not been accepted.
    pub async fn cancel(&self, run: &RunId) -> Result<Cancelled> {
        let query = match self.status(run, StatusQuery::default()).await {
            // Its submit may be on its way. A later one must be spared, however late this arrives.
            Err(Error::Refused(unknown)) if unknown.kind == ProblemKind::NotFound => {
                match self.catalog(Request::get(format!("reservations/{run}"))).await {
                    Err(Error::Refused(it)) if it.kind == unknown.kind => {
                        return Err(unknown.into());
                    }
                    newest => newest.map(|RunSeq(seq)| format!("revision=0&seq={seq}"))?,
                }
            }
            status => format!("revision={}", status?.revision),
        };
        let path = format!("runs/{run}/cancel?{query}");
        self.scheduler(Request::new(Method::POST, path, Effect::Idempotent)).await
    }

    pub async fn resume(&self, run: &RunId) -> Result<RunStatus> {
        self.order(run, "resume").await
    }

    /// Returns once the run no longer holds its target or its sources.
    pub async fn close(&self, run: &RunId) -> Result<RunStatus> {
        self.order(run, "close").await
    }

    /// Names the run's present revision, so that a copy that arrives late undoes no later order.
    async fn order(&self, run: &RunId, order: &str) -> Result<RunStatus> {
        let revision = self.status(run, StatusQuery::default()).await?.revision;
        let path = format!("runs/{run}/{order}?revision={revision}");
        self.scheduler(Request::new(Method::POST, path, Effect::Idempotent)).await
    }

    pub async fn workers(&self) -> Result<Vec<NodeStatus>> {
        self.require_up(Role::Scheduler)?;
        self.scheduler(Request::get("workers")).await
    }

    /// Those that this user's submits wait for.
    pub async fn hash_checks(&self) -> Result<Vec<HashCheck>> {
        self.catalog(Request::get("hash-checks")).await
    }

    pub async fn pressure(&self) -> Result<CatalogPressure> {
        self.scheduler(Request::get("pressure")).await
    }

    pub async fn tables(&self) -> Result<Vec<TableSummary>> {
        self.catalog(Request::get("tables")).await
    }

    pub async fn table(&self, table: &TableName) -> Result<TableDetail> {
        self.catalog(Request::get(format!("tables/{table}"))).await
    }

    pub async fn table_files(&self, table: &TableName) -> Result<TableFiles> {
        self.catalog(Request::get(format!("tables/{table}/files"))).await
    }

    /// With the blocks that this very version stands for.
    pub async fn snapshot(&self, table: &TableName) -> Result<TableSnapshot> {
        self.catalog(Request::get(format!("tables/{table}/snapshot"))).await
    }

    pub async fn pin(&self, table: &TableName) -> Result<TablePin> {
        self.catalog(Request::get(format!("tables/{table}/pin"))).await
    }

    /// As they all were at one moment, so on one side of any stage's switch.
    pub async fn pins(&self, tables: &[TableName]) -> Result<Vec<TablePin>> {
        self.catalog(Request::new(Method::POST, "pins", Effect::Reads).json(&tables)).await
    }

    /// Those of that version that overlap `blocks`.
    pub async fn files_in(&self, pin: &TablePin, blocks: BlockRange) -> Result<Vec<SourceFile>> {
        let (version, BlockRange { start, end }) = (pin.version.0, blocks);
        let path = format!("versions/{}/{version}?start={start}&end={end}", pin.id);
        self.catalog(Request::get(path)).await
    }

    /// Of at most [`rebundle_model::chains::MAX_BUNDLES_OF_HASHES`] bundles.
    pub async fn hashes(&self, import: &TableName, bundles: &BundleSet) -> Result<ImportHashes> {
        let request = Request::new(Method::POST, format!("tables/{import}/hashes"), Effect::Reads);
        self.catalog(request.json(bundles).taking(SLOW)).await
    }

    pub async fn refuse_forks(&self, meetings: &[Meeting]) -> Result<()> {
        let request = Request::new(Method::POST, "forks", Effect::Reads);
        self.catalog(request.json(&meetings).taking(SLOW)).await
    }

    pub async fn coverage(&self, table: &TableName) -> Result<rebundle_model::Coverage> {
        self.catalog(Request::get(format!("tables/{table}/coverage"))).await
    }

    pub async fn revision(&self, of: Collection) -> Result<u64> {
        self.catalog(Request::get(format!("revisions/{of}"))).await
    }

    /// Adds the present revision, so that a copy that arrives late undoes no later change.
    async fn as_of_now(&self, of: Collection, path: &str) -> Result<String> {
        Ok(format!("{path}?revision={}", self.revision(of).await?))
    }

    /// Refused if the table has changed since `revision`, which is from before the files were found.
    pub async fn import(
        &self,
        table: &TableName,
        import: &Import,
        flags: ImportFlags,
        revision: u64,
    ) -> Result<TableSummary> {
        let ImportFlags {
            append,
            replace,
            from_block,
            allow_duplicates,
            allow_missing_columns,
            allow_missing_shards,
            allow_other_chain,
            vouch,
            followed,
        } = flags;
        let from_block = from_block.map(|it| format!("&from_block={it}")).unwrap_or_default();
        let path = format!(
            "tables/{table}/import?revision={revision}&append={append}&replace={replace}\
             &allow_duplicates={allow_duplicates}&allow_missing_columns={allow_missing_columns}\
             &allow_missing_shards={allow_missing_shards}&allow_other_chain={allow_other_chain}\
             &vouch={vouch}&followed={followed}{from_block}"
        );
        let put = |path| Request::new(Method::PUT, path, Effect::Idempotent).taking(READING);
        let pages = import_pages::cut(&import.listing.files);
        if pages.len() == 1 {
            return self.catalog(put(path).json(import)).await;
        }
        import_pages::check_count(pages.len())?;
        let mut names: Vec<String> = Vec::new();
        for page in pages {
            let post =
                Request::new(Method::POST, format!("tables/{table}/import-pages"), Effect::Reads);
            names.push(self.catalog(post.json(&page).taking(SLOW)).await?);
        }
        let mut rest = import.clone();
        rest.listing.files.clear();
        self.catalog(put(format!("{path}&pages={}", names.join(","))).json(&rest)).await
    }

    /// None unless that is a large source.
    pub async fn tip(&self, table: &TableName) -> Result<Option<Tip>> {
        self.catalog(Request::get(format!("tables/{table}/tip")).taking(SLOW)).await
    }

    /// Has workers read files in the store ahead of their import. Gives the facts of those that they could.
    pub async fn examine(&self, table: &TableName, files: &DraftRequest) -> Result<Vec<FileFacts>> {
        let request = Request::new(Method::POST, format!("tables/{table}/examined"), Effect::Reads);
        self.catalog(request.json(files).taking(READING)).await
    }

    /// All that the caller has had [examined](Self::examine) for an import that is yet to be made.
    pub async fn examined(&self, table: &TableName) -> Result<Vec<FileFacts>> {
        self.catalog(Request::get(format!("tables/{table}/examined")).taking(READING)).await
    }

    /// Has a worker read files that are in the store.
    pub async fn draft_import(&self, table: &TableName, files: &DraftRequest) -> Result<Draft> {
        let request = Request::new(Method::POST, format!("tables/{table}/draft"), Effect::Reads);
        self.catalog(request.json(files).taking(READING)).await
    }

    pub async fn publish(&self, table: &TableName, publish: &Publish) -> Result<TableSummary> {
        let path = self.as_of_now(Collection::Tables, &format!("tables/{table}/publish")).await?;
        self.catalog(Request::new(Method::POST, path, Effect::Once).json(publish).taking(READING))
            .await
    }

    pub async fn declare(&self, import: &TableName, request: &Declare) -> Result<Declarations> {
        let path = self.as_of_now(Collection::Tables, &format!("tables/{import}/declare")).await?;
        self.catalog(Request::new(Method::POST, path, Effect::Once).json(request).taking(READING))
            .await
    }

    pub async fn drop_table(&self, table: &TableName) -> Result<TableSummary> {
        let path = self.as_of_now(Collection::Tables, &format!("tables/{table}")).await?;
        self.catalog(Request::new(Method::DELETE, path, Effect::Once)).await
    }

    /// Undoes the name's last drop, publish, import or declaration.
    pub async fn restore(&self, table: &TableName) -> Result<Restored> {
        let path = self.as_of_now(Collection::Tables, &format!("tables/{table}/restore")).await?;
        self.catalog(Request::new(Method::POST, path, Effect::Once).taking(READING)).await
    }

    pub async fn undone(&self, run: &RunId) -> Result<Option<Undone>> {
        self.scheduler(Request::get(format!("undone/{run}"))).await
    }

    /// Of at most [`rebundle_model::api::undo::MAX_FATES`] runs.
    pub async fn fates(&self, runs: &[RunId]) -> Result<BTreeMap<RunId, Fate>> {
        self.scheduler(Request::get(fates_path(runs))).await
    }

    /// The name that a run's table has now.
    pub async fn target(&self, run: &RunId) -> Result<TableName> {
        self.catalog(Request::get(format!("target/{run}"))).await
    }

    pub async fn uploads(&self, request: &UploadRequest) -> Result<Vec<Upload>> {
        self.catalog(Request::new(Method::POST, "uploads", Effect::Reads).json(request)).await
    }

    pub async fn job(&self, job: &JobId) -> Result<JobStatus> {
        self.catalog(Request::get(format!("jobs/{job}"))).await
    }

    /// Has the catalog read a target's Iceberg metadata. True if it was damaged, and written anew.
    pub async fn mend_metadata(&self, table: &TableName) -> Result<bool> {
        let path = format!("tables/{table}/mend-metadata");
        self.catalog(Request::new(Method::POST, path, Effect::Reads).taking(SLOW)).await
    }

    /// The damaged files of the bundles that overlap `blocks`.
    pub async fn verify(&self, table: &TableName, blocks: BlockRange) -> Result<Vec<DamagedFile>> {
        let request = Request::new(Method::POST, format!("tables/{table}/verify"), Effect::Reads);
        self.catalog(request.json(&Verify { blocks }).taking(READING)).await
    }

    pub async fn gc(&self) -> Result<Collected> {
        self.catalog(Request::new(Method::POST, "gc", Effect::Idempotent).taking(SLOW)).await
    }

    pub async fn faults(&self) -> Result<Faults> {
        self.catalog(Request::get("faults")).await
    }

    pub async fn set_faults(&self, faults: &Faults) -> Result<Faults> {
        let path = self.as_of_now(Collection::Faults, "faults").await?;
        self.catalog(Request::new(Method::PUT, path, Effect::Idempotent).json(faults)).await
    }

    /// An address that opens the web page as this user. It holds a session, not the token.
    pub async fn web_link(&self) -> Result<String> {
        let begin = Request::new(Method::POST, "sessions", Effect::Idempotent);
        Ok(self.scheduler::<WebSession>(begin).await?.link.expose().to_owned())
    }

    pub async fn users(&self) -> Result<Vec<User>> {
        self.catalog(Request::get("users")).await
    }

    /// Answers with the analyst's connection file, which holds the only copy of their token.
    pub async fn add_user(&self, user: &NewUser, flags: NewUserFlags) -> Result<Connection> {
        let path = self.as_of_now(Collection::Users, "users").await?;
        let path = format!("{path}&direct={}", flags.direct);
        self.catalog(Request::new(Method::POST, path, Effect::Once).json(user)).await
    }

    pub async fn revoke_user(&self, name: &UserName) -> Result<User> {
        let path = self.as_of_now(Collection::Users, &format!("users/{name}")).await?;
        self.catalog(Request::new(Method::DELETE, path, Effect::Once)).await
    }

    /// The stand-in store, catalogs, schedulers and workers, as they are now: this waits for no
    /// takeover. Without an active scheduler, the workers are not known.
    pub async fn nodes(&self) -> Result<Nodes> {
        self.require_up(Role::Scheduler)?;
        let store = Node::new(&self.connection.store.endpoint, &self.connection)?;
        let servers = (self.catalogs.nodes.iter().map(|node| (Role::Catalog, node)))
            .chain(self.schedulers.nodes.iter().map(|node| (Role::Scheduler, node)))
            .map(|(role, node)| async move { (role, node, node.status().await) });
        let (store, servers) = tokio::join!(store.store_status(), join_all(servers));

        let mut nodes = Nodes { answering: store.into_iter().collect(), silent: Vec::new() };
        for (role, node, status) in servers {
            match status {
                Ok(status) => {
                    nodes.answering.push(NodeStatus { url: Some(node.url.clone()), ..status? });
                }
                Err(miss) => nodes.silent.push((role, miss.cause)),
            }
        }
        if nodes.answering.iter().any(|node| node.role == Role::Scheduler && node.active) {
            let once = Patience { down: Duration::ZERO, takeover: Duration::ZERO };
            match self.schedulers.call::<Vec<_>>(Request::get("workers"), once).await {
                Ok(workers) => nodes.answering.extend(workers),
                Err(Error::Unreachable { cause, .. }) => nodes.silent.push((Role::Worker, cause)),
                Err(error) => return Err(error),
            }
        }
        Ok(nodes)
    }

    async fn scheduler<T: DeserializeOwned>(&self, request: Request) -> Result<T> {
        self.require_up(Role::Scheduler)?;
        self.schedulers.call(request, self.patience).await
    }

    async fn catalog<T: DeserializeOwned>(&self, request: Request) -> Result<T> {
        self.require_up(Role::Catalog)?;
        self.catalogs.call(request.outwaiting_the_store(), self.patience).await
    }
}
