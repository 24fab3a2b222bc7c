//! Starts the stand-in: its folder, its keys and its socket.

use std::fs::{self, DirBuilder, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, ensure};
use axum::extract::Request;
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use http::header::SERVER;
use http::{Method, StatusCode};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use rebundle_model::api::nodes::{NodeStatus, Role};
use rebundle_model::connection::StoreAccess;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use s3s::access::{S3Access, S3AccessContext};
use s3s::auth::{S3Auth, SecretKey, SimpleAuth};
use s3s::service::S3ServiceBuilder;
use s3s::{S3Result, s3_error};
use tokio::net::TcpListener;
use tokio::task::JoinHandle;
use uuid::Uuid;

use crate::bucket::Bucket;
use crate::emulation::Emulator;
use crate::s3::Backend;
use crate::sync::sync_dir;
use crate::{Config, blocking, lanes};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The store's settings, as TOML
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
}

/// Serves until the process is ended, which is safe at any moment.
///
/// `analysts` gives the keys of a cluster's analysts, from its data bucket and its state's.
pub async fn run<Keys: S3Auth>(
    args: Args,
    analysts: impl FnOnce(Uuid, &StoreAccess, &StoreAccess) -> anyhow::Result<Keys>,
) -> anyhow::Result<()> {
    let path = args.config.display();
    let text = fs::read_to_string(&args.config).with_context(|| format!("cannot read {path}"))?;
    // The parser's full message quotes the line, which may hold a key.
    let config: Config = toml::from_str(&text)
        .map_err(|error| anyhow::anyhow!("{path} is not valid: {}", error.message()))?;
    // Each connection and each object that is being read takes a file.
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    let readers: Box<dyn S3Auth> = match config.analysts_of.zip(config.private_access()) {
        Some((cluster, state)) => Box::new(analysts(cluster, &config.access(), &state)?),
        None => Box::new(SimpleAuth::new()),
    };
    let mut server = Server::start_for(config, readers).await?;
    tracing::info!(address = %server.config.listen, "the store is serving");
    Ok((&mut server.serving).await??)
}

/// A running stand-in. Dropping it closes its port.
pub struct Server {
    config: Config,
    serving: JoinHandle<std::io::Result<()>>,
    _dir_lock: File,
}

impl Server {
    pub async fn start(config: Config) -> anyhow::Result<Self> {
        Self::start_for(config, Box::new(SimpleAuth::new())).await
    }

    async fn start_for(mut config: Config, readers: Box<dyn S3Auth>) -> anyhow::Result<Self> {
        ensure!(
            config.listen.ip().is_loopback() || config.allow_plaintext,
            "the stand-in has no TLS; to listen on {}, set `allow_plaintext = true`",
            config.listen
        );
        let other_keys = [&config.access_key, &config.read_only_access_key];
        ensure!(
            config.private_bucket.is_none()
                || config.private_access().is_some_and(|it| !other_keys.contains(&&it.access_key)),
            "`private_bucket` needs a key of its own: set `private_access_key` and \
             `private_secret_key`, and give them to catalogs and schedulers in `[state_store]`"
        );
        let (dir_lock, backend) = blocking({
            let config = config.clone();
            move || open(&config).with_context(|| format!("cannot open {}", config.dir.display()))
        })
        .await?;
        let listener = (TcpListener::bind(config.listen).await)
            .with_context(|| format!("cannot listen on {}", config.listen))?;
        config.listen = listener.local_addr()?;
        let routes = routes(&config, backend, readers);
        let serving = tokio::spawn(lanes::serve(listener, routes, config.private_bucket.clone()));
        Ok(Self { config, serving, _dir_lock: dir_lock })
    }

    pub fn access(&self) -> StoreAccess {
        self.config.access()
    }

    pub fn private_access(&self) -> Option<StoreAccess> {
        self.config.private_access()
    }

    pub fn read_only_access(&self) -> StoreAccess {
        self.config.read_only_access()
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.serving.abort();
    }
}

fn open(config: &Config) -> anyhow::Result<(File, Backend)> {
    DirBuilder::new().recursive(true).mode(0o700).create(&config.dir)?;
    config.dir.canonicalize()?.ancestors().take(2).try_for_each(sync_dir)?;
    // Every path goes through this handle, since the folder may be moved and another take its name.
    let handle = File::open(&config.dir)?;
    let dir = PathBuf::from(format!("/proc/self/fd/{}", handle.as_raw_fd()));
    let dir_lock = File::create(dir.join(".lock"))?;
    dir_lock.try_lock().context("another store is using it")?;
    let drafts = dir.join(".drafts");
    if drafts.exists() {
        fs::remove_dir_all(&drafts)?;
    }
    fs::create_dir(&drafts)?;
    let open_bucket = |name: &String| {
        ensure!(s3s::path::check_bucket_name(name), "{name:?} is not a valid bucket name");
        Ok((name.clone(), Arc::new(Bucket::open(dir.join(name))?)))
    };
    let names = config.buckets.iter().chain(&config.private_bucket);
    let buckets = names.map(open_bucket).collect::<anyhow::Result<_>>()?;
    sync_dir(&dir)?;
    let backend = Backend {
        buckets,
        _folder: handle,
        drafts: drafts.into(),
        uploads: Default::default(),
        sent_bytes: Counter::default(),
        received_bytes: Counter::default(),
    };
    Ok((dir_lock, backend))
}

fn routes(config: &Config, backend: Backend, readers: Box<dyn S3Auth>) -> Router {
    let (requests, writes): (Counter, Counter) = Default::default();
    let emulator = Arc::new(Emulator::new(config.emulation.clone(), config.delay));
    let mut metrics = Registry::with_prefix("rebundle_store");
    metrics.register("requests", "S3 requests received", requests.clone());
    metrics.register("writes", "PUT and POST requests to the first bucket", writes.clone());
    metrics.register("throttled", "Requests answered with 503", emulator.throttled.clone());
    metrics.register("sent_bytes", "Object bytes sent", backend.sent_bytes.clone());
    metrics.register("received_bytes", "Object bytes received", backend.received_bytes.clone());
    let meaning = "Bytes of bodies to and from the first of the emulated backends";
    metrics.register("first_backend_bytes", meaning, emulator.first_backend_bytes());
    let metrics = Arc::new(metrics);

    let mut keys = SimpleAuth::from_single(&config.access_key, config.secret_key.expose());
    keys.register(config.read_only_access_key.clone(), config.read_only_secret_key.expose().into());
    let private = config.private_access();
    if let Some(private) = &private {
        keys.register(private.access_key.clone(), private.secret_key.expose().into());
    }
    let mut s3 = S3ServiceBuilder::new(backend);
    s3.set_auth(Keys { own: keys, readers });
    s3.set_access(Rights { writer: config.access_key.clone(), private });
    let s3 = s3.build();

    let status = NodeStatus {
        role: Role::Store,
        release: Some(rebundle_model::release::RELEASE.into()),
        host: rustix::system::uname().nodename().to_string_lossy().into_owned(),
        pid: std::process::id(),
        active: true,
        silent: false,
        url: Some(config.access().endpoint),
        slots: 0,
        busy_slots: 0,
        jobs: Vec::new(),
    };
    let encode_metrics = move || async move {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &metrics).expect("strings grow");
        text
    };
    let first_bucket = format!("/{}/", config.access().bucket);
    let serve_s3 = move |request: Request| async move {
        requests.inc();
        let is_write = matches!(*request.method(), Method::PUT | Method::POST);
        writes.inc_by((is_write && request.uri().path().starts_with(&first_bucket)).into());
        let answer = |request: Request| async move {
            match s3.call(request.map(s3s::Body::http_body_unsync)).await {
                // By this name a client knows that it may send a part again.
                Ok(response) => ([(SERVER, "rebundle")], response).into_response(),
                Err(_) => StatusCode::INTERNAL_SERVER_ERROR.into_response(),
            }
        };
        emulator.serve(request, answer).await
    };
    Router::new()
        .route("/api/v1/node", get(move || async move { Json(status) }))
        .route("/_/metrics", get(encode_metrics))
        .fallback(serve_s3)
}

/// Those in the settings, and others that can only read.
struct Keys {
    own: SimpleAuth,
    readers: Box<dyn S3Auth>,
}

#[async_trait::async_trait]
impl S3Auth for Keys {
    async fn get_secret_key(&self, access_key: &str) -> S3Result<SecretKey> {
        match self.own.lookup(access_key) {
            Some(secret) => Ok(secret.clone()),
            None => self.readers.get_secret_key(access_key).await,
        }
    }
}

/// The private key has the private bucket to itself. Of the others, all may read and one may write.
struct Rights {
    writer: String,
    private: Option<StoreAccess>,
}

#[async_trait::async_trait]
impl S3Access for Rights {
    async fn check(&self, request: &mut S3AccessContext<'_>) -> S3Result<()> {
        let Some(key) = request.credentials().map(|signer| &signer.access_key) else {
            return Err(s3_error!(AccessDenied, "the request is not signed"));
        };
        let (bucket, private) = (request.s3_path().get_bucket_name(), self.private.as_ref());
        let is_private_bucket = private.is_some_and(|it| bucket == Some(&it.bucket));
        let is_private_key = private.is_some_and(|it| *key == it.access_key);
        let reads = matches!(*request.method(), Method::GET | Method::HEAD);
        if is_private_bucket != is_private_key {
            Err(s3_error!(AccessDenied, "this key cannot use that bucket"))
        } else if reads || is_private_key || *key == self.writer {
            Ok(())
        } else {
            Err(s3_error!(AccessDenied, "this key can only read"))
        }
    }
}
