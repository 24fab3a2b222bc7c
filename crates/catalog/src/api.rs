//! The users' API, as `rebundle_model::api::tables` lists it, and the faults.

pub mod applies;
pub mod refresh;
pub mod stages;

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::middleware::from_fn_with_state;
use axum::routing::{get, post, put};
use itertools::Itertools;
use rebundle_catalog_core::records::Table;
use rebundle_catalog_core::{Answer, Command, Edit, Records, Result, coverage, left_by, read};
use rebundle_model::api::drafts::{Draft, DraftRequest};
use rebundle_model::api::import_pages::{MAX_PAGE_BYTES, PagesQuery};
use rebundle_model::api::nodes::Faults;
use rebundle_model::api::revisions::{Collection, RevisionQuery};
use rebundle_model::api::tables::{
    Collected, Import, ImportFlags, JobStatus, Publish, TableContent, TableDetail, TableFiles,
    TableSnapshot, TableSummary, Upload, UploadRequest, Written,
};
use rebundle_model::schema::Columns;
use rebundle_model::table::TablePin;
use rebundle_model::{Coverage, JobId, Problem, RunId, TableName};
use rebundle_node::http::confirmation::once_marked;
use rebundle_node::http::receipts::{Receipts, answer_once};
use rebundle_node::http::{EncodedResult, Json, Path, Query, Revision, body_limit};
use rebundle_node::users::Bearer;
use rebundle_node::{ApiResult, Caller};

use crate::collector::{Collector, Reach};
use crate::import::ledger::{self, Ledger};
use crate::import::pages::{self, Pages};
use crate::import::tip;
use crate::{Shared, chains, listings, reservations};

/// About half a million small files. More come in pages.
const MAX_IMPORT_BYTES: usize = 128 << 20;
/// An upload's signed address and headers, while the answer is built.
const BYTES_PER_UPLOAD: u64 = 2 << 10;

/// The OpenAPI description of the catalog's part of the users' API.
#[derive(utoipa::OpenApi)]
#[openapi(paths(
    tables,
    table,
    files,
    snapshot,
    pin,
    pins,
    stages::list_stages,
    stages::show_stage,
    stages::drop_stage,
    listings::files_in,
    table_coverage,
    refresh::stale,
    refresh::lineage,
    chains::refuse_forks,
    chains::of_import,
    mend_metadata,
    crate::verify::verify,
    job,
    replaced,
    crate::hash_keys::hash_checks,
    tip::tip,
    ledger::examine,
    ledger::examined,
    draft,
    pages::add_page,
    import,
    crate::declare::declare,
    publish,
    drop_table,
    crate::undo::restore_table,
    crate::undo::target,
    crate::undo::remains,
    uploads,
    reservations::reserve,
    reservations::newest_reservation,
    reservations::withdraw,
    faults,
    set_faults,
    gc,
    tables_revision,
    faults_revision
))]
struct Description;

/// Of the requests that the scheduler forwards here.
pub fn description() -> utoipa::openapi::OpenApi {
    <Description as utoipa::OpenApi>::openapi()
}

pub fn routes(shared: Shared, collector: Arc<Collector>) -> Router {
    let import = put(import).layer(body_limit("an import", MAX_IMPORT_BYTES));
    let draft = post(draft).layer(body_limit("an import", MAX_IMPORT_BYTES));
    let examined =
        post(ledger::examine).get(ledger::examined).layer(body_limit("a page", MAX_PAGE_BYTES));
    let page = post(pages::add_page).layer(body_limit("a page", MAX_PAGE_BYTES));
    Router::new()
        .route("/api/v1/tables", get(tables))
        .route("/api/v1/tables/{table}", get(table).delete(drop_table))
        .route("/api/v1/tables/{table}/files", get(files))
        .route("/api/v1/tables/{table}/snapshot", get(snapshot))
        .route("/api/v1/tables/{table}/pin", get(pin))
        .route("/api/v1/versions/{id}/{version}", get(listings::files_in))
        .route("/api/v1/tables/{table}/coverage", get(table_coverage))
        .route("/api/v1/lineage", get(refresh::lineage))
        .route("/api/v1/pins", post(pins))
        .route("/api/v1/stages", get(stages::list_stages))
        .route("/api/v1/stages/{stage}", get(stages::show_stage).delete(stages::drop_stage))
        .route("/api/v1/tables/{table}/hashes", post(chains::of_import))
        .route("/api/v1/forks", post(chains::refuse_forks))
        .route("/api/v1/tables/{table}/stale", get(refresh::stale))
        .route("/api/v1/tables/{table}/mend-metadata", post(mend_metadata))
        .route("/api/v1/tables/{table}/verify", post(crate::verify::verify))
        .route("/api/v1/tables/{table}/tip", get(tip::tip))
        .route("/api/v1/tables/{table}/examined", examined)
        .route("/api/v1/tables/{table}/draft", draft)
        .route("/api/v1/tables/{table}/import", import)
        .route("/api/v1/tables/{table}/import-pages", page)
        .route("/api/v1/tables/{table}/declare", post(crate::declare::declare))
        .route("/api/v1/tables/{table}/publish", post(publish))
        .route("/api/v1/tables/{table}/restore", post(crate::undo::restore_table))
        .route("/api/v1/target/{run}", get(crate::undo::target))
        .route("/api/v1/fates", get(crate::undo::fates_of_runs))
        .route("/api/v1/remains/{run}", get(crate::undo::remains))
        .route("/api/v1/uploads", post(uploads))
        .route(
            "/api/v1/reservations/{run}",
            post(reservations::reserve)
                .get(reservations::newest_reservation)
                .delete(reservations::withdraw),
        )
        .route("/api/v1/jobs/{job}", get(job))
        .route("/api/v1/replaced/{run}", get(replaced))
        .route("/api/v1/hash-checks", get(crate::hash_keys::hash_checks))
        .route("/api/v1/faults", get(faults).put(set_faults))
        .route("/api/v1/revisions/tables", get(tables_revision))
        .route("/api/v1/revisions/faults", get(faults_revision))
        .route("/api/v1/gc", post(gc).with_state(collector))
        .merge(rebundle_node::users::routes(&shared.node).with_state(()))
        .route_layer(from_fn_with_state(Receipts::new(shared.state.plain()), answer_once))
        .route_layer(from_fn_with_state(shared.state.plain(), once_marked))
        .with_state(shared)
}

/// Any user may read anything. So may the scheduler, which reports on runs' behalf.
pub async fn answer<T: Send + 'static>(
    shared: &Shared,
    caller: &Caller,
    question: impl FnOnce(&dyn Records) -> Result<T> + Send + 'static,
) -> ApiResult<T> {
    caller.require_scheduler().or_else(|_| caller.require_user())?;
    Ok(Json(shared.read(question).await?))
}

pub async fn change(
    shared: &Shared,
    bearer: &Bearer,
    edit: Edit,
    seen: u64,
) -> Result<TableSummary> {
    bearer.caller().await?;
    match shared.inbox.command(Command::Edit(edit, seen)).await? {
        Answer::Table(summary) => Ok(summary),
        other => unreachable!("a change to a table was answered with {other:?}"),
    }
}

/// List tables
#[utoipa::path(get, path = "/api/v1/tables",
    responses((status = OK, body = [TableSummary]), (status = "default", body = Problem)))]
async fn tables(State(shared): State<Shared>, caller: Caller) -> ApiResult<Vec<TableSummary>> {
    Ok(Json(crate::views::tables(&shared, &caller).await?))
}

/// Show a table's columns and gaps, and which run wrote each range
#[utoipa::path(get, path = "/api/v1/tables/{table}",
    params(("table" = String, Path)),
    responses((status = OK, body = TableDetail), (status = "default", body = Problem)))]
async fn table(
    State(shared): State<Shared>,
    caller: Caller,
    Path(name): Path<TableName>,
) -> ApiResult<TableDetail> {
    caller.require_scheduler().or_else(|_| caller.require_user())?;
    let credit = listings::credit(&shared, &caller.name(), &name).await?;
    let detail = shared.read(move |records| Ok((read::detail(records, &name)?, credit)));
    let mut detail = Json(detail.await?.0);
    let pin = &detail.0.summary.pin;
    detail.0.types = match &pin.columns {
        Columns::Imported(columns) => columns.iter().map(rebundle_sources::type_name).collect(),
        Columns::Target(columns) => columns.iter().map(|it| it.ty.to_string()).collect(),
    };
    if matches!(pin.columns, Columns::Target(_)) {
        detail.0.iceberg = Some(shared.warehouse.locate(pin.id).await?);
    }
    Ok(detail)
}

/// List the files of one consistent version of a table
#[utoipa::path(get, path = "/api/v1/tables/{table}/files",
    params(("table" = String, Path)),
    responses((status = OK, body = TableFiles), (status = "default", body = Problem)))]
async fn files(
    State(shared): State<Shared>,
    caller: Caller,
    Path(name): Path<TableName>,
) -> EncodedResult {
    let files = |records: &dyn Records, table: &Table| read::files(records, &table.name);
    Ok(listings::of_version(&shared, &caller, name, "files", files).await?)
}

/// List those files with the blocks that the same version stands for
#[utoipa::path(get, path = "/api/v1/tables/{table}/snapshot",
    params(("table" = String, Path)),
    responses((status = OK, body = TableSnapshot), (status = "default", body = Problem)))]
async fn snapshot(
    State(shared): State<Shared>,
    caller: Caller,
    Path(name): Path<TableName>,
) -> EncodedResult {
    let subject = name.clone();
    let Json(table) = answer(&shared, &caller, move |it| read::table(it, &subject)).await?;
    if !table.is_import() {
        crate::upgrade::wait_for(&shared, vec![table.id]).await?;
    }
    let snapshot = |records: &dyn Records, table: &Table| {
        let files = read::files(records, &table.name)?;
        let coverage = match &files.content {
            TableContent::Imported(listing) => listing.coverage(),
            TableContent::Target(_) => coverage::of(records, table)?,
        };
        Ok(TableSnapshot { files, coverage })
    };
    Ok(listings::of_version(&shared, &caller, name, "snapshot", snapshot).await?)
}

/// Show a table's identity, columns and present version
#[utoipa::path(get, path = "/api/v1/tables/{table}/pin",
    params(("table" = String, Path)),
    responses((status = OK, body = TablePin), (status = "default", body = Problem)))]
async fn pin(
    State(shared): State<Shared>,
    caller: Caller,
    Path(name): Path<TableName>,
) -> ApiResult<TablePin> {
    answer(&shared, &caller, move |records| Ok(read::table(records, &name)?.pin())).await
}

/// Show the same of several tables, as they all were at one moment
#[utoipa::path(post, path = "/api/v1/pins", request_body = [TableName],
    responses((status = OK, body = [TablePin]), (status = "default", body = Problem)))]
async fn pins(
    State(shared): State<Shared>,
    caller: Caller,
    Json(names): Json<Vec<TableName>>,
) -> ApiResult<Vec<TablePin>> {
    let pins = move |records: &dyn Records| {
        names.iter().unique().map(|it| Ok(read::table(records, it)?.pin())).collect()
    };
    answer(&shared, &caller, pins).await
}

/// Show which blocks a table stands for
#[utoipa::path(get, path = "/api/v1/tables/{table}/coverage",
    params(("table" = String, Path)),
    responses((status = OK, body = Coverage), (status = "default", body = Problem)))]
async fn table_coverage(
    State(shared): State<Shared>,
    caller: Caller,
    Path(name): Path<TableName>,
) -> EncodedResult {
    crate::upgrade::wait_for_name(&shared, &name).await?;
    Ok(listings::of_version(&shared, &caller, name, "coverage", coverage::of).await?)
}

/// Ask about one write job
#[utoipa::path(get, path = "/api/v1/jobs/{job}",
    params(("job" = String, Path)),
    responses((status = OK, body = JobStatus), (status = "default", body = Problem)))]
async fn job(
    State(shared): State<Shared>,
    caller: Caller,
    Path(job): Path<JobId>,
) -> ApiResult<JobStatus> {
    answer(&shared, &caller, move |records| read::job(records, &job)).await
}

/// List the runs that now hold what a run committed
#[utoipa::path(get, path = "/api/v1/replaced/{run}",
    params(("run" = String, Path)),
    responses((status = OK, body = [Written]), (status = "default", body = Problem)))]
async fn replaced(
    State(shared): State<Shared>,
    caller: Caller,
    Path(run): Path<RunId>,
) -> ApiResult<Vec<Written>> {
    let id = run.clone();
    let Json(bundles) = answer(&shared, &caller, move |it| Ok(read::run(it, &id)?.bundles)).await?;
    let cost = bundles.len() * listings::BYTES_PER_FILE;
    let credit = shared.node.answers().credit(&caller.name(), cost).await?;
    let replaced = shared.read(move |records| Ok((read::replaced(records, &run)?, credit)));
    Ok(Json(replaced.await?.0))
}

/// Read the revision that an import, a publish or a drop needs
#[utoipa::path(get, path = "/api/v1/revisions/tables",
    responses((status = OK, body = u64, content_type = "application/json"),
        (status = "default", body = Problem)))]
async fn tables_revision(State(shared): State<Shared>, caller: Caller) -> ApiResult<u64> {
    answer(&shared, &caller, read::revision).await
}

/// Register Parquet files as a source, in a body of at most 128 MiB
///
/// The catalog reads each new file's footer with the caller's store keys, and refuses a listing that
/// is untrue of its files, or that loses or doubles rows.
#[utoipa::path(put, path = "/api/v1/tables/{table}/import", request_body = Import,
    params(("table" = String, Path), RevisionQuery, ImportFlags, PagesQuery),
    responses((status = OK, body = TableSummary), (status = "default", body = Problem)))]
async fn import(
    State(shared): State<Shared>,
    caller: Caller,
    bearer: Bearer,
    Path(name): Path<TableName>,
    revision: Revision,
    options: (Query<ImportFlags>, Query<PagesQuery>),
    Json(mut import): Json<Import>,
) -> ApiResult<TableSummary> {
    caller.require_write(&name)?;
    rebundle_model::size::check_covered(&import.listing.covered)?;
    let _turn = shared.imports.acquire(&caller.name(), 1).await?;
    let (Query(flags), Query(pages)) = options;
    let seen = revision.require(&Collection::Tables.source())?;
    let request = fingerprint(&(seen, flags, &pages, &import));
    let pages = Pages::new(&caller.name(), &name, &pages)?;
    let previous = listings::credit_with(&shared, &caller.name(), &name, pages.memory()).await?;
    let mut ledger = Ledger::load(&shared.bucket, (&caller, &name)).await;
    let checked = async {
        import.listing.files.splice(..0, pages.files(&shared.bucket).await?);
        crate::import::check(&shared, &caller, &name, (import, flags), &mut ledger).await
    };
    let mut edit = match checked.await {
        Ok(edit) => edit,
        // An earlier try may have deleted the pages, and changed the rows that the files must fit.
        Err(problem) => {
            let source = shared.read(move |it| left_by(it, &name, request)).await?;
            return Ok(Json(source.ok_or(problem)?.summary()));
        }
    };
    drop(previous);
    if let Edit::Import { import, .. } = &mut edit {
        import.request = Some(request);
    }
    let table = change(&shared, &bearer, edit, seen).await?;
    tokio::join!(pages.delete(&shared.bucket), ledger.delete(&shared.bucket));
    // So that the next append finds its outlines.
    tokio::spawn(async move { tip::of(&shared, &name).await.map(drop) });
    Ok(Json(table))
}

fn fingerprint(request: &impl serde::Serialize) -> u128 {
    xxhash_rust::xxh3::xxh3_128(&serde_json::to_vec(request).expect("it was parsed from JSON"))
}

/// Draft the import of files that are in the store
///
/// A worker reads them with the caller's rights. Nothing changes.
#[utoipa::path(post, path = "/api/v1/tables/{table}/draft", request_body = DraftRequest,
    params(("table" = String, Path)),
    responses((status = OK, body = Draft), (status = "default", body = Problem)))]
async fn draft(
    State(shared): State<Shared>,
    caller: Caller,
    Path(name): Path<TableName>,
    Json(request): Json<DraftRequest>,
) -> ApiResult<Draft> {
    caller.require_write(&name)?;
    let _turn = shared.imports.acquire(&caller.name(), 1).await?;
    let _previous = listings::credit(&shared, &caller.name(), &name).await?;
    Ok(Json(crate::import::draft(&shared, &caller, &name, request).await?))
}

/// Swap a whole table in under another name
///
/// Refused if one of its files is missing or has changed, and without `allow_shrink` if it lacks
/// bundles of the table that it replaces, or nine tenths of its rows.
#[utoipa::path(post, path = "/api/v1/tables/{table}/publish", request_body = Publish,
    params(("table" = String, Path), RevisionQuery),
    responses((status = OK, body = TableSummary), (status = "default", body = Problem)))]
async fn publish(
    State(shared): State<Shared>,
    caller: Caller,
    bearer: Bearer,
    Path(table): Path<TableName>,
    revision: Revision,
    Json(request): Json<Publish>,
) -> ApiResult<TableSummary> {
    caller.require_write(&table)?;
    caller.require_write(&request.name)?;
    let seen = revision.require(&Collection::Tables.source())?;
    let publish =
        crate::publish::rounds::publish(&shared, (&caller, &bearer), table, request, seen);
    Ok(Json(publish.await?))
}

/// Drop a table
#[utoipa::path(delete, path = "/api/v1/tables/{table}",
    params(("table" = String, Path), RevisionQuery),
    responses((status = OK, body = TableSummary), (status = "default", body = Problem)))]
async fn drop_table(
    State(shared): State<Shared>,
    caller: Caller,
    bearer: Bearer,
    Path(name): Path<TableName>,
    revision: Revision,
) -> ApiResult<TableSummary> {
    caller.require_write(&name)?;
    let seen = revision.require(&Collection::Tables.source())?;
    Ok(Json(change(&shared, &bearer, Edit::Drop(name), seen).await?))
}

/// Get signed URLs for uploading files to import
#[utoipa::path(post, path = "/api/v1/uploads", request_body = UploadRequest,
    responses((status = OK, body = [Upload]), (status = "default", body = Problem)))]
async fn uploads(
    State(shared): State<Shared>,
    caller: Caller,
    bearer: Bearer,
    Json(UploadRequest { table, digests, checksums, revision }): Json<UploadRequest>,
) -> EncodedResult {
    caller.require_write(&table)?;
    if !checksums.is_empty() && checksums.len() != digests.len() {
        return Err(Problem::invalid("give one checksum for each digest, or none").into());
    }
    let cost = digests.len() as u64 * BYTES_PER_UPLOAD;
    let credit = shared.node.answers().credit(&caller.name(), cost).await?;
    let digests = digests.iter().map(|digest| digest.parse()).collect::<Result<_>>()?;
    let places =
        match shared.command_of(&caller, Command::OfferUploads(table, digests, revision)).await? {
            Answer::Uploads(places) => places,
            other => unreachable!("a request for places was answered with {other:?}"),
        };
    let mut uploads = Vec::with_capacity(places.len());
    for (number, place) in places.iter().enumerate() {
        let checksum = checksums.get(number).map(String::as_str);
        uploads.push(shared.bucket.offer_upload(place.to_string(), checksum).await?);
        tokio::task::consume_budget().await;
    }
    bearer.caller().await?;
    Ok(credit.encode(uploads))
}

/// Show the faults that a test catalog plays
#[utoipa::path(get, path = "/api/v1/faults",
    responses((status = OK, body = Faults), (status = "default", body = Problem)))]
async fn faults(State(shared): State<Shared>, caller: Caller) -> ApiResult<Faults> {
    answer(&shared, &caller, read::faults).await
}

/// Read the revision that replacing the faults needs
#[utoipa::path(get, path = "/api/v1/revisions/faults",
    responses((status = OK, body = u64, content_type = "application/json"),
        (status = "default", body = Problem)))]
async fn faults_revision(State(shared): State<Shared>, caller: Caller) -> ApiResult<u64> {
    answer(&shared, &caller, read::revision).await
}

/// Replace the faults that a test catalog plays
#[utoipa::path(put, path = "/api/v1/faults", request_body = Faults, params(RevisionQuery),
    responses((status = OK, body = Faults), (status = "default", body = Problem)))]
async fn set_faults(
    State(shared): State<Shared>,
    caller: Caller,
    revision: Revision,
    Json(faults): Json<Faults>,
) -> ApiResult<Faults> {
    caller.require_operator()?;
    let seen = revision.require(&Collection::Faults.source())?;
    shared.inbox.command(Command::Edit(Edit::SetFaults(faults), seen)).await?;
    tracing::info!(?faults, "set the faults");
    Ok(Json(faults))
}

/// Read a target's Iceberg metadata, and write it anew if some is lost or damaged
///
/// The answer says whether it was. The table itself does not change.
#[utoipa::path(post, path = "/api/v1/tables/{table}/mend-metadata",
    params(("table" = String, Path)),
    responses((status = OK, body = bool, content_type = "application/json"),
        (status = "default", body = Problem)))]
async fn mend_metadata(
    State(shared): State<Shared>,
    caller: Caller,
    Path(name): Path<TableName>,
) -> ApiResult<bool> {
    caller.require_user()?;
    let _credit = listings::credit(&shared, &caller.name(), &name).await?;
    let table = shared.read(move |records| read::table(records, &name)).await?;
    Ok(Json(shared.warehouse.mend(table.id).await?))
}

/// Collect now the files that nothing refers to
#[utoipa::path(post, path = "/api/v1/gc",
    responses((status = OK, body = Collected), (status = "default", body = Problem)))]
async fn gc(State(collector): State<Arc<Collector>>, caller: Caller) -> ApiResult<Collected> {
    caller.require_operator()?;
    Ok(Json(collector.pass(Reach::Everything).await?))
}
