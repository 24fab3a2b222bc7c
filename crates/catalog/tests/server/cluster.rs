//! A catalog on a real store and socket, with the test playing scheduler and workers.

use std::ops::Range;
use std::str::FromStr;
use std::time::Duration;

use object_store::ObjectStoreExt;
use object_store::aws::AmazonS3;
use rebundle_client::Client;
use rebundle_model::api::nodes::Role;
use rebundle_model::catalog_link::{
    Call, CallAnswer, Commit, JobAnswer, Open, OpenKind, Reply, ReplyBody, Request, RequestBody,
    RequestId,
};
use rebundle_model::connection::StoreAccess;
use rebundle_model::inspection_link::{InspectJob, InspectReply, InspectRequest};
use rebundle_model::job::{DataFile, Manifest};
use rebundle_model::schema::{Column, ColumnType};
use rebundle_model::{BundleId, Epoch, JobId, Problem, TableId, layout};
use rebundle_node::init::{self, NewCluster};
use rebundle_node::link::{Dialer, INSPECTIONS_PATH};
use rebundle_node::{Link, Node, Settings};
use uuid::Uuid;

/// Reached only by a test that would otherwise hang.
pub const DEADLINE: Duration = Duration::from_secs(120);

pub fn id<T: FromStr<Err = Problem>>(text: &str) -> T {
    text.parse().unwrap()
}

async fn answer_inspections(dialer: Dialer, store: StoreAccess) {
    let Link { tx, mut rx } = dialer.at(INSPECTIONS_PATH).connect().await.unwrap();
    tx.send(InspectReply::HasWorkers(true));
    while let Some(request) = rx.recv().await {
        if let InspectRequest::Ask(InspectJob { id, keys, question, .. }) = request {
            let (tx, store) = (tx.clone(), keys.map_or(store.clone(), |keys| keys.to(&store)));
            tokio::spawn(async move {
                let room =
                    rebundle_engine::Room { memory: 512 << 20, scratch: std::env::temp_dir() };
                tx.send(InspectReply::Facts(
                    id,
                    rebundle_engine::inspect(store, room, question).await,
                ))
            });
        }
    }
}

pub struct Cluster {
    pub identity: init::Cluster,
    pub bucket: AmazonS3,
    pub node: Node,
    pub link: Link<Request, Reply>,
    pub client: Client,
    serial: u64,
}

impl Cluster {
    /// A test catalog that retains nothing, and collects only when told to.
    pub async fn start(store: StoreAccess) -> Self {
        Self::start_with(store, |_| {}).await
    }

    pub async fn start_with(store: StoreAccess, adjust: impl FnOnce(&mut Settings)) -> Self {
        let new = NewCluster { store, state_store: None, read_only_store: None };
        let identity = init::create(new).await.unwrap();
        let unused = ["http://127.0.0.1:1".to_owned()];
        let mut settings = identity.settings(Role::Catalog, &unused, &unused);
        settings.allow_shared_state = true;
        settings.listen = ([127, 0, 0, 1], 0).into();
        settings.catalog.testing = true;
        settings.catalog.retention = Duration::ZERO;
        settings.catalog.gc_interval = Duration::from_secs(3600);
        adjust(&mut settings);
        Self::launch(identity, settings).await
    }

    /// Stops the catalog, and has a new one take over.
    pub async fn restart(self) -> Self {
        self.node.stop();
        Self::launch(self.identity, self.node.settings().clone()).await
    }

    pub async fn launch(identity: init::Cluster, settings: Settings) -> Self {
        let node = Node::start(Role::Catalog, settings).await.unwrap();
        let serving = tokio::spawn(rebundle_catalog::serve(node.clone()));
        let urls = [node.url().to_owned()];
        let scheduler = identity.settings(Role::Scheduler, &urls, &urls);
        let mut dialer = Dialer::new(&scheduler, Role::Catalog).unwrap();
        let link = tokio::select! {
            link = tokio::time::timeout(DEADLINE, dialer.connect()) => link.unwrap().unwrap(),
            ended = serving => panic!("the catalog did not start: {ended:?}"),
        };
        tokio::spawn(answer_inspections(dialer, node.settings().store.clone()));
        Self {
            link,
            client: Client::new(identity.connection(&urls, &urls)).unwrap(),
            bucket: rebundle_s3::connect(&identity.store).unwrap(),
            identity,
            node,
            serial: 0,
        }
    }

    fn next_id(&mut self) -> RequestId {
        self.serial += 1;
        RequestId { epoch: Epoch(1), serial: self.serial }
    }

    pub fn send(&mut self, body: RequestBody) {
        let id = self.next_id();
        assert!(self.link.tx.send(Request { id, body }));
    }

    pub async fn reply(&mut self) -> ReplyBody {
        tokio::time::timeout(DEADLINE, self.link.rx.recv()).await.unwrap().unwrap().body
    }

    pub async fn call(&mut self, call: Call) -> Result<CallAnswer, Problem> {
        self.send(RequestBody::Control(vec![call]));
        match self.reply().await {
            ReplyBody::Control(mut answers) => answers.remove(0),
            other => panic!("expected an answer to a call, got {other:?}"),
        }
    }

    pub async fn job_answers(&mut self) -> Vec<JobAnswer> {
        match self.reply().await {
            ReplyBody::Jobs(answers) => answers.into_iter().map(|(_, answer)| answer).collect(),
            other => panic!("expected answers about jobs, got {other:?}"),
        }
    }

    pub async fn open(&mut self, run: &str, target: &str, bundles: Range<u64>) -> TableId {
        let open = Open {
            guarded: false,
            seq: None,
            run: id(run),
            submit: self.next_id(),
            user: id("ada"),
            digest: "digest".into(),
            target: id(target),
            bundles: bundles.map(BundleId).collect(),
            kind: OpenKind::Function {
                mandate: None,
                clearance: None,
                ends: Default::default(),
                flow: None,
                sources: Vec::new(),
                whole: Vec::new(),
                columns: vec![Column::new("block_number", ColumnType::Long)],
                block_column: "block_number".into(),
                evolve_schema: false,
                stamps: Vec::new(),
                left_null: Vec::new(),
                redo: None,
                other_digests: Vec::new(),
                per_bundle: false,
                dialect: Default::default(),
                meaning: 0,
                new_table: TableId(Uuid::new_v4()),
            },
        };
        match self.call(Call::Open(Box::new(open))).await {
            Ok(CallAnswer::Opened(opened)) => opened.table,
            other => panic!("expected an opened run, got {other:?}"),
        }
    }

    /// Uploads one file of one row, as attempt `attempt` of `job`.
    pub async fn stage(&self, table: TableId, job: &str, attempt: u32) -> Commit {
        let job: JobId = id(job);
        let key = format!("{}/1-{attempt}/0.parquet", layout::job(table, &job));
        let put = self.bucket.put(&key.as_str().into(), "rows".into()).await.unwrap();
        let file = DataFile {
            key,
            bytes: 4,
            rows: 1,
            checksum: "0".repeat(16),
            footer_crc: None,
            times: Vec::new(),
            etag: put.e_tag.unwrap(),
            blocks: job.bundle.blocks(),
        };
        Commit { job, manifest: Manifest::Files(vec![file]) }
    }
}
