//! The catalog server, through its link and its API.

mod cluster;
mod late_counts;
mod slow_store;
mod spares;

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::multipart::MultipartStore;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutPayload};
use rebundle_client::{Client, Error};
use rebundle_model::api::nodes::{Faults, Role};
use rebundle_model::api::revisions::Collection;
use rebundle_model::api::tables::{
    Collected, Import, ImportFlags, JobState, Publish, UploadRequest,
};
use rebundle_model::api::users::NewUser;
use rebundle_model::catalog_link::{Call, CallAnswer, Commit, JobAnswer, RequestBody};
use rebundle_model::connection::{Connection, StoreAccess};
use rebundle_model::job::Outcome;
use rebundle_model::schema::SourceColumn;
use rebundle_model::state::Change;
use rebundle_model::table::{Listing, SourceFile, TableVersion};
use rebundle_model::{BundleId, ProblemKind, TableId, layout};
use rebundle_node::http::Catalogs;
use rebundle_node::settings::Settings;
use rebundle_node::{Halt, Node, init};
use rebundle_store::{Config, Server};
use rebundle_testkit::{Minio, write_parquet};
use tempfile::TempDir;

use cluster::{Cluster, id};

const COMMITTED: JobAnswer = JobAnswer::Recorded(Outcome::Committed { rows: 1 });
/// All the Iceberg metadata of a small table with one snapshot.
const ONE_SNAPSHOT: [&str; 4] = [
    "metadata/*-list-*.avro",
    "metadata/*-m0-*.avro",
    "metadata/*.metadata.json",
    "metadata/version-hint.text",
];

/// The store stops when the second part is dropped.
async fn stand_in() -> (StoreAccess, (Server, TempDir)) {
    let dir = TempDir::new().unwrap();
    let mut config = Config::generate(dir.path());
    config.buckets.push("backup".into());
    let server = Server::start(config).await.unwrap();
    (server.access(), (server, dir))
}

impl Cluster {
    async fn commit(&mut self, commits: &[Commit]) -> Vec<JobAnswer> {
        self.send(RequestBody::jobs(commits.to_vec(), Vec::new()));
        self.job_answers().await
    }

    /// Opens a run of bundle 0, and commits it.
    async fn write(&mut self, run: &str, target: &str) -> TableId {
        let table = self.open(run, target, 0..1).await;
        let commit = self.stage(table, &format!("{run}.0.0"), 1).await;
        assert_eq!(self.commit(&[commit]).await, [COMMITTED]);
        table
    }

    /// What a run that reads `source` now would be given.
    async fn listing(&mut self, source: &str) -> Listing {
        let describe =
            Call::Describe { sources: vec![id(source)], target: id("other"), redo: None };
        let Ok(CallAnswer::Described { sources, target: None, .. }) = self.call(describe).await
        else {
            panic!("{source} was not described")
        };
        let urls = [self.node.url().to_owned()];
        let scheduler = self.identity.settings(Role::Scheduler, &urls, &urls);
        let (catalogs, token) = (Catalogs::new(&scheduler).unwrap(), scheduler.token.unwrap());
        catalogs.listing((sources[0].id, sources[0].version, 0), &token).await.unwrap().0
    }

    /// The run of each snapshot that an Iceberg reader is given.
    async fn iceberg_runs(&self, table: &str) -> Vec<String> {
        let url = format!("{}/iceberg/v1/namespaces/default/tables/{table}", self.node.url());
        let load =
            reqwest::Client::new().get(url).bearer_auth(self.identity.operator_token.expose());
        let loaded: serde_json::Value = load.send().await.unwrap().json().await.unwrap();
        let snapshots = loaded["metadata"]["snapshots"].as_array().unwrap().iter();
        snapshots.map(|it| it["summary"]["rebundle.run"].as_str().unwrap().to_owned()).collect()
    }

    /// The keys in a table's location, from there on and without their shard.
    async fn objects(&self, table: TableId) -> Vec<String> {
        let folder = layout::table(table);
        let listed = self.bucket.list(Some(&folder.as_str().into()));
        let rest = |key: &str| key[key.find("/data/").unwrap_or(folder.len()) + 1..].to_owned();
        let mut keys: Vec<_> =
            listed.map_ok(|it| rest(it.location.as_ref())).try_collect().await.unwrap();
        keys.sort();
        keys
    }

    /// The same, with what differs from one write of Iceberg metadata to the next as `*`.
    async fn objects_by_kind(&self, table: TableId) -> Vec<String> {
        let kind = |key: String| match key.strip_prefix("metadata/") {
            Some(name) if name.ends_with(".metadata.json") => "metadata/*.metadata.json".into(),
            Some(name) if name.ends_with(".avro") => {
                format!("metadata/*-{}-*.avro", name.split('-').nth(1).unwrap())
            }
            _ => key,
        };
        let mut kinds: Vec<_> = self.objects(table).await.into_iter().map(kind).collect();
        kinds.sort();
        kinds
    }
}

/// Stores the same ten rows under each key, and lists them.
async fn stored(cluster: &Cluster, keys: impl IntoIterator<Item = String>) -> Import {
    let blocks: ArrayRef = Arc::new(UInt32Array::from_iter_values(0..10));
    let file = tempfile::NamedTempFile::new().unwrap();
    write_parquet(file.path(), &RecordBatch::try_from_iter([("block_number", blocks)]).unwrap());
    let content = PutPayload::from(std::fs::read(file.path()).unwrap());
    let mut import = import_of(&cluster.identity.store.bucket, keys);
    let store = rebundle_s3::connect(&cluster.identity.store).unwrap();
    let put = async |file: &mut SourceFile| {
        let put = store.put(&Path::from(&*file.key), content.clone()).await.unwrap();
        (file.bytes, file.etag) = (content.content_length() as u64, put.e_tag.unwrap());
        file.blocks.start = 0;
    };
    stream::iter(&mut import.listing.files).for_each_concurrent(128, put).await;
    import
}

fn import_of(bucket: &str, keys: impl IntoIterator<Item = String>) -> Import {
    let file = |(key, bundle)| SourceFile {
        bucket: bucket.into(),
        key,
        bytes: 100,
        rows: 10,
        footer_crc: None,
        origin: Default::default(),
        etag: "etag".into(),
        blocks: BundleId(bundle).blocks(),
    };
    let files: Vec<_> = keys.into_iter().zip(0..).map(file).collect();
    Import {
        columns: vec![SourceColumn::new("block_number", "UInt32")],
        block_column: "block_number".into(),
        listing: Listing::whole((0..files.len() as u64).map(BundleId).collect(), files),
    }
}

fn refusal<T: std::fmt::Debug>(answer: Result<T, Error>) -> ProblemKind {
    match answer {
        Err(Error::Refused(problem)) => problem.kind,
        other => panic!("expected a refusal, got {other:?}"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_commit_whose_reply_was_dropped_settles_after_a_takeover_with_one_swap() {
    let (store, _running) = stand_in().await;
    let mut cluster = Cluster::start(store).await;
    let faults = Faults { drop_reply: 1.0, duplicate_request: 1.0, ..Faults::NONE };
    cluster.client.set_faults(&faults).await.unwrap();
    let table = cluster.open("fix", "swaps", 0..2).await;
    let commit = cluster.stage(table, "fix.0.0", 1).await;
    cluster.send(RequestBody::jobs(vec![commit.clone()], Vec::new()));
    while cluster.client.job(&commit.job).await.unwrap().state == JobState::Open {}

    let mut cluster = cluster.restart().await;
    assert_eq!(cluster.client.faults().await.unwrap(), faults);
    cluster.client.set_faults(&Faults::NONE).await.unwrap();
    let asks = vec![id("fix.0.0"), id("fix.1000.0")];
    cluster.send(RequestBody::jobs(vec![commit], asks));
    assert_eq!(cluster.job_answers().await, [COMMITTED, COMMITTED, JobAnswer::Open]);
    assert_eq!(cluster.client.table(&id("swaps")).await.unwrap().summary.pin.version.0, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_delayed_commit_is_carried_out_later_with_no_further_traffic() {
    let (store, _running) = stand_in().await;
    let mut cluster = Cluster::start(store).await;
    let faults = Faults { delay_request: 1.0, delay: Duration::from_millis(200), ..Faults::NONE };
    cluster.client.set_faults(&faults).await.unwrap();
    let started = std::time::Instant::now();
    cluster.write("fix", "swaps").await;
    assert!(started.elapsed() >= faults.delay);
}

#[tokio::test(flavor = "multi_thread")]
async fn staged_files_are_checked_in_the_bucket() {
    let (store, _running) = stand_in().await;
    let mut cluster = Cluster::start(store).await;
    let table = cluster.open("fix", "swaps", 0..3).await;
    let mut commits = Vec::new();
    for job in ["fix.0.0", "fix.1000.0", "fix.2000.0"] {
        commits.push(cluster.stage(table, job, 1).await);
    }
    let path = |job| Path::from(format!("{}/1-1/0.parquet", layout::job(table, &id(job))));
    cluster.bucket.put(&path("fix.1000.0"), "ROWS".into()).await.unwrap();
    cluster.bucket.delete(&path("fix.2000.0")).await.unwrap();

    let answers = cluster.commit(&commits).await;
    assert_eq!((&answers[0], &answers[2]), (&COMMITTED, &JobAnswer::Doubted));
    let changed = cluster.client.job(&id("fix.1000.0")).await.unwrap();
    assert!(changed.state == JobState::Failed && changed.reason.unwrap().contains("has changed"));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_scheduler_gets_the_listing_of_a_large_import_and_of_a_target() {
    let (store, _running) = stand_in().await;
    let mut cluster = Cluster::start(store).await;
    let keys = (0..42_000).map(|n| format!("ethereum/logs/ethereum__logs__{n:08}.parquet"));
    let import = stored(&cluster, keys).await;
    let flags = ImportFlags { allow_duplicates: true, vouch: true, ..ImportFlags::default() };
    for _ in 0..2 {
        let revision = cluster.client.revision(Collection::Tables).await.unwrap();
        let summary = cluster.client.import(&id("logs"), &import, flags, revision).await.unwrap();
        assert_eq!((summary.pin.version.0, summary.rows), (1, 420_000));
    }
    let mut listing = cluster.listing("logs").await;
    for file in &mut listing.files {
        let chunks = std::mem::take(&mut file.origin.chunk_crcs);
        assert!(file.footer_crc.take().is_some() && chunks.len() == 1, "the catalog adds these");
    }
    assert!(listing == import.listing);

    cluster.write("fix", "swaps").await;
    let files = cluster.client.table_files(&id("swaps")).await.unwrap();
    let expected = files.content.source_files(&cluster.identity.store.bucket);
    assert_eq!((cluster.listing("swaps").await.files, 1), (expected.clone(), expected.len()));

    let stolen = import_of(&expected[0].bucket, [expected[0].key.clone()]);
    assert_eq!(
        refusal(cluster.client.import(&id("copy"), &stolen, flags, 0).await),
        ProblemKind::Invalid
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn one_gc_expires_every_replaced_version_of_a_source() {
    let (store, _running) = stand_in().await;
    let cluster = Cluster::start(store).await;
    for edition in 0..5 {
        let import = stored(&cluster, [format!("{edition}.parquet")]).await;
        let revision = cluster.client.revision(Collection::Tables).await.unwrap();
        cluster
            .client
            .import(&id("logs"), &import, ImportFlags::default(), revision)
            .await
            .unwrap();
    }
    assert!(cluster.client.gc().await.unwrap().versions >= 4);
    assert_eq!(cluster.client.gc().await.unwrap().versions, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn gc_does_not_wait_for_a_write_for_each_table() {
    const TABLES: u64 = 40;
    let (store, _running) = stand_in().await;
    let keep = |settings: &mut Settings| settings.catalog.retention = Duration::from_hours(1);
    let mut cluster = Cluster::start_with(store, keep).await;
    for table in 0..TABLES {
        let name = format!("t{table}");
        cluster.write(&name, &name).await;
        // This waits for the table's metadata.
        cluster.client.table(&id(&name)).await.unwrap();
    }
    let writes = async || -> u64 {
        let request = reqwest::Client::new().get(format!("{}/metrics", cluster.node.url()));
        let request = request.bearer_auth(cluster.identity.operator_token.expose());
        let metrics = request.send().await.unwrap().text().await.unwrap();
        let (_, rest) = metrics.split_once("state_write_seconds_count ").unwrap();
        rest.lines().next().unwrap().parse().unwrap()
    };
    let before = writes().await;
    cluster.client.gc().await.unwrap();
    let made = writes().await - before;
    assert!(made < TABLES / 2, "{made} writes");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_needs_no_key_and_a_digest_cannot_choose_its_place() {
    let (store, _running) = stand_in().await;
    let cluster = Cluster::start(store).await;
    let mut crc = rebundle_s3::Checksummer::default();
    crc.update(b"rows");
    let request = |digest: &str| UploadRequest {
        table: id("logs"),
        digests: vec![digest.into()],
        checksums: vec![crc.finish()],
        revision: None,
    };
    let upload = cluster.client.uploads(&request(&"ab".repeat(16))).await.unwrap().remove(0);
    let put = reqwest::Client::new()
        .put(upload.url)
        .headers(rebundle_s3::create_headers(&cluster.identity.store, Some(&crc.finish())).unwrap())
        .body("rows")
        .send()
        .await
        .unwrap();
    assert!(put.status().is_success());
    assert_eq!(cluster.bucket.head(&upload.key.into()).await.unwrap().size, 4);
    let outside = cluster.client.uploads(&request(&format!("{:a<32}", "../"))).await;
    assert_eq!(refusal(outside), ProblemKind::Invalid);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_analyst_reads_everything_and_changes_only_their_own_tables() {
    let (store, (server, _dir)) = stand_in().await;
    let keys = server.read_only_access().into();
    let for_analysts = |settings: &mut Settings| {
        (settings.read_only_store, settings.allow_shared_state) = (Some(keys), true);
    };
    let mut cluster = Cluster::start_with(store, for_analysts).await;
    cluster.write("theirs", "swaps").await;
    cluster.write("hers", "ada.swaps").await;
    let new_user = reqwest::Client::new()
        .post(format!("{}/api/v1/users?revision=0", cluster.node.url()))
        .bearer_auth(cluster.identity.operator_token.expose())
        .header("idempotency-key", "ada")
        .json(&NewUser { name: id("ada"), writable: vec![id("ada.*")] });
    let Connection { token, .. } = new_user.send().await.unwrap().json().await.unwrap();
    let ada = Client::new(Connection { token, ..cluster.client.connection().clone() }).unwrap();

    assert_eq!(ada.tables().await.unwrap().len(), 2);
    let refusals = [
        refusal(
            ada.import(&id("logs"), &import_of("chain", ["a".into()]), ImportFlags::default(), 0)
                .await,
        ),
        refusal(
            ada.uploads(&UploadRequest {
                table: id("logs"),
                digests: vec![],
                checksums: vec![],
                revision: None,
            })
            .await,
        ),
        refusal(
            ada.publish(
                &id("ada.swaps"),
                &Publish { name: id("swaps"), allow_shrink: false, allow_other_chain: false },
            )
            .await,
        ),
        refusal(
            ada.publish(
                &id("swaps"),
                &Publish { name: id("ada.swaps"), allow_shrink: false, allow_other_chain: false },
            )
            .await,
        ),
        refusal(ada.drop_table(&id("swaps")).await),
        refusal(ada.set_faults(&Faults::STANDARD).await),
        refusal(ada.gc().await),
    ];
    assert_eq!(refusals, [ProblemKind::Forbidden; 7]);
    ada.publish(
        &id("ada.swaps"),
        &Publish { name: id("ada.final"), allow_shrink: false, allow_other_chain: false },
    )
    .await
    .unwrap();
    ada.drop_table(&id("ada.final")).await.unwrap();
    assert_eq!(ada.tables().await.unwrap().len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn collection_happens_in_the_background() {
    let (store, _running) = stand_in().await;
    let often = |settings: &mut Settings| {
        settings.catalog.gc_interval = Duration::from_secs(1);
    };
    let mut cluster = Cluster::start_with(store, often).await;
    cluster.write("old", "swaps").await;
    let table = cluster.write("new", "swaps").await;
    let collected = async {
        let kept = [&["data/new.0.0/1-1/0.parquet"][..], &ONE_SNAPSHOT].concat();
        while cluster.objects_by_kind(table).await != kept {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), collected).await.unwrap();
}

async fn gc_takes_garbage_and_spares_open_jobs(store: StoreAccess) {
    let mut cluster = Cluster::start(store).await;
    let table = cluster.write("old", "swaps").await;
    let of_format_2 = layout::listing(table, TableVersion(1)).into();
    cluster.bucket.put(&of_format_2, "{}".into()).await.unwrap();
    let table = cluster.open("new", "swaps", 0..2).await;
    let done = cluster.stage(table, "new.0.0", 1).await;
    let unresolved = cluster.stage(table, "new.1000.0", 1).await;
    assert_eq!(cluster.commit(&[done]).await, [COMMITTED]);
    cluster.stage(table, "new.0.0", 2).await;
    let mut uploads = Vec::new();
    for job in ["new.0.0", "new.1000.0"] {
        let path = Path::from(format!("{}/1-3/0.parquet", layout::job(table, &id(job))));
        uploads.push((cluster.bucket.create_multipart(&path).await.unwrap(), path));
    }

    let collected = cluster.client.gc().await.unwrap();
    assert_eq!((collected.files, collected.unfinished_uploads, collected.versions), (3, 1, 2));
    assert_eq!(cluster.client.gc().await.unwrap(), Collected::default());
    let kept = ["data/new.0.0/1-1/0.parquet", "data/new.1000.0/1-1/0.parquet"];
    // Whether the first run got its metadata before it expired is a race, so that is judged below.
    let mut objects = cluster.objects(table).await;
    objects.retain(|key| !key.starts_with("metadata/"));
    assert_eq!(objects, kept);
    for ((upload, path), alive) in uploads.iter().zip([false, true]) {
        assert_eq!(cluster.bucket.put_part(path, upload, 0, "part".into()).await.is_ok(), alive);
    }
    assert_eq!(cluster.commit(&[unresolved]).await, [COMMITTED]);
    assert_eq!(cluster.client.gc().await.unwrap().unfinished_uploads, 1);
    assert_eq!(cluster.objects_by_kind(table).await, [&kept[..], &ONE_SNAPSHOT].concat());

    cluster.bucket.create_multipart(&uploads[1].1).await.unwrap();
    cluster.call(Call::Close(id("old"))).await.unwrap();
    cluster.call(Call::Close(id("new"))).await.unwrap();
    cluster.client.drop_table(&id("swaps")).await.unwrap();
    assert_eq!(cluster.client.gc().await.unwrap().unfinished_uploads, 1);
    assert_eq!(cluster.objects(table).await, [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn gc_takes_garbage_and_spares_open_jobs_on_the_stand_in() {
    let (store, _running) = stand_in().await;
    gc_takes_garbage_and_spares_open_jobs(store).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn gc_takes_garbage_and_spares_open_jobs_on_minio() {
    let minio = tokio::task::block_in_place(|| Minio::start(1));
    gc_takes_garbage_and_spares_open_jobs(minio.access(0)).await;
}

/// Stops a catalog whose run `lost` came after a backup. Returns the settings that start the backup.
async fn restore_without_the_last_run(store: StoreAccess) -> (init::Cluster, Settings) {
    let keep = |settings: &mut Settings| settings.catalog.retention = Duration::from_hours(1);
    let mut cluster = Cluster::start_with(store, keep).await;
    cluster.write("kept", "swaps").await;
    let backup = StoreAccess { bucket: "backup".into(), ..cluster.identity.store.clone() };
    let copy = rebundle_s3::connect(&backup).unwrap();
    let state = cluster.bucket.list(Some(&"state".into())).map_ok(|it| it.location);
    for path in state.try_collect::<Vec<_>>().await.unwrap().iter().chain([&"identity.json".into()])
    {
        let bytes = cluster.bucket.get(path).await.unwrap().bytes().await.unwrap();
        copy.put(path, bytes.into()).await.unwrap();
    }
    cluster.write("lost", "swaps").await;
    cluster.listing("swaps").await;
    assert_eq!(cluster.iceberg_runs("swaps").await, ["kept", "lost"]);

    cluster.node.stop();
    let restored = Settings {
        state_store: Some(backup),
        accept_older_state: 1,
        allow_shared_state: true,
        ..cluster.node.settings().clone()
    };
    (cluster.identity, restored)
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_derived_from_forgotten_commits_outlasts_a_restore_of_the_state() {
    let (store, _running) = stand_in().await;
    let (identity, restored) = restore_without_the_last_run(store).await;
    let mut cluster = Cluster::launch(identity, restored).await;
    assert_eq!(cluster.iceberg_runs("swaps").await, ["kept"]);
    // This makes the same version of the table as the lost run did.
    cluster.write("new", "swaps").await;
    assert_eq!(cluster.iceberg_runs("swaps").await, ["kept", "new"]);
    let listed = cluster.listing("swaps").await.files.remove(0).key;
    assert!(listed.contains("/new.0.0/"), "{listed}");
}

#[tokio::test(flavor = "multi_thread")]
async fn forgotten_metadata_is_not_served_however_far_the_restored_state_has_come_since() {
    let (store, _running) = stand_in().await;
    let (identity, restored) = restore_without_the_last_run(store).await;
    // A term that passes every forgotten version of the state, and looks at no table.
    let node = Node::start(Role::Catalog, restored.clone()).await.unwrap();
    let state = node.take_over().await.unwrap();
    for _ in 0..100 {
        state.confirm().await.unwrap();
    }
    node.stop();
    assert_eq!(Cluster::launch(identity, restored).await.iceberg_runs("swaps").await, ["kept"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn metadata_that_an_earlier_term_wrote_is_not_written_again() {
    let (store, _running) = stand_in().await;
    let mut cluster = Cluster::start(store).await;
    let table = cluster.write("kept", "swaps").await;
    cluster.iceberg_runs("swaps").await;
    let written = cluster.objects(table).await;
    let cluster = cluster.restart().await.restart().await;
    assert_eq!(cluster.iceberg_runs("swaps").await, ["kept"]);
    assert_eq!(cluster.objects(table).await, written);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_record_that_cannot_be_decoded_halts_the_catalog() {
    let (store, _running) = stand_in().await;
    let cluster = Cluster::start(store).await;
    cluster.node.stop();
    let start = || Node::start(Role::Catalog, cluster.node.settings().clone());
    let other_release = start().await.unwrap();
    let record = Change::put("table/odd".into(), &"not a table");
    other_release.take_over().await.unwrap().commit(vec![record]).await.unwrap();
    other_release.stop();

    let ended = rebundle_catalog::serve(start().await.unwrap()).await.unwrap_err();
    let halt = ended.downcast::<Halt>().unwrap().to_string();
    assert!(halt.starts_with("the catalog's state is damaged: record `table/odd`"), "{halt}");
}

#[tokio::test(flavor = "multi_thread")]
async fn metadata_is_written_anew_in_a_bucket_of_another_name() {
    let (store, _running) = stand_in().await;
    let mut cluster = Cluster::start(store).await;
    cluster.write("kept", "swaps").await;
    cluster.iceberg_runs("swaps").await;
    cluster.node.stop();
    let renamed = StoreAccess { bucket: "backup".into(), ..cluster.identity.store.clone() };
    let copy = rebundle_s3::connect(&renamed).unwrap();
    for object in cluster.bucket.list(None).try_collect::<Vec<_>>().await.unwrap() {
        if let Ok(found) = cluster.bucket.get(&object.location).await {
            copy.put(&object.location, found.bytes().await.unwrap().into()).await.unwrap();
        }
    }
    let settings = Settings { store: renamed, ..cluster.node.settings().clone() };
    let cluster = Cluster::launch(cluster.identity, settings).await;
    let url = format!("{}/iceberg/v1/namespaces/default/tables/swaps", cluster.node.url());
    let load =
        reqwest::Client::new().get(url).bearer_auth(cluster.identity.operator_token.expose());
    let loaded = load.send().await.unwrap().text().await.unwrap();
    assert!(loaded.contains("s3://backup/") && !loaded.contains("s3://rebundle/"), "{loaded}");
}
