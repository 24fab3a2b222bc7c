//! `rebundle init`: the only way that a cluster comes to exist.
//!
//! Everything is written under the new cluster's own ID, and the buckets' identities last, so of
//! two at once only one succeeds. The ID and tokens are saved first, so an `init` that failed or
//! was interrupted can be run again.

use std::net::{IpAddr, Ipv4Addr};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use rebundle_model::api::nodes::Role;
use rebundle_model::connection::{Connection, Secret, StoreAccess, UploadChecksum, is_loopback};
use rebundle_state::notes::Notes;
use serde::{Deserialize, Serialize};
use url::Host;
use uuid::Uuid;

use crate::checks::Bucket;
use crate::isolation::Isolation;
use crate::settings::{KeyPair, Layers, Log, Tls, base_url};
use crate::state::Home;
use crate::users::rotation::Holder;
use crate::users::{Caller, Directory, new_token};
use crate::{Halt, Settings, write_private};

/// The stores of a cluster to be.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewCluster {
    pub store: StoreAccess,
    pub state_store: Option<StoreAccess>,
    pub read_only_store: Option<KeyPair>,
}

/// A cluster and its secrets. The store keeps only the tokens' hashes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cluster {
    pub id: Uuid,
    pub store: StoreAccess,
    pub state_store: Option<StoreAccess>,
    pub read_only_store: Option<KeyPair>,
    pub operator_token: Secret,
    pub scheduler_token: Secret,
    pub worker_token: Secret,
}

/// Sets up a cluster in buckets that hold none.
pub async fn create(new: NewCluster) -> Result<Cluster, Halt> {
    let cluster = Cluster::generate(new);
    cluster.settings(Role::Catalog, &[], &[]).validate()?;
    set_up(&cluster).await?;
    Ok(cluster)
}

/// What an `init` must remember to finish what an earlier one began.
#[derive(Serialize, Deserialize)]
struct Secrets {
    id: Uuid,
    tokens: [Secret; 3],
}

impl Secrets {
    fn generate() -> Self {
        Self { id: Uuid::new_v4(), tokens: std::array::from_fn(|_| new_token()) }
    }

    fn load_or_save(path: &Path) -> anyhow::Result<Self> {
        if !path.exists() {
            write_private(path, &serde_json::to_vec(&Self::generate())?)?;
        }
        Ok(serde_json::from_slice(&std::fs::read(path)?)?)
    }
}

/// Safe to repeat.
pub async fn set_up(cluster: &Cluster) -> Result<(), Halt> {
    let settings = cluster.settings(Role::Catalog, &[], &[]);
    let data_store = Arc::new(rebundle_s3::connect(&settings.store)?);
    let state_store = Arc::new(rebundle_s3::connect(settings.state_access())?);
    let data = Bucket::new(&data_store, &settings.store);
    let state = Bucket::new(&state_store, settings.state_access());
    data.is_free_for(cluster.id).await?;
    state.is_free_for(cluster.id).await?;
    tokio::try_join!(state.is_fit(), data.is_fit())?;

    let home = |role| Home::new(state_store.clone(), cluster.id, role);
    let (catalog, scheduler) = (home(Role::Catalog), home(Role::Scheduler));
    let directory =
        Directory::new(state_store.clone(), data_store.clone(), Notes::default(), cluster.id);
    let tokens = [
        (Caller::Operator, &cluster.operator_token),
        (Caller::Scheduler, &cluster.scheduler_token),
        (Caller::Worker, &cluster.worker_token),
    ];
    tokio::try_join!(
        state.patiently(|| catalog.create()),
        state.patiently(|| scheduler.create()),
        state.patiently(|| directory.create(&tokens)),
    )?;
    state.assign_to(cluster.id).await?;
    data.assign_to(cluster.id).await
}

/// Takes MD5 for a store that ignores the faster checksum. [`set_up`] refuses one that ignores both.
async fn choose_checksum(access: &mut StoreAccess) -> Result<(), Halt> {
    if !Bucket::new(&rebundle_s3::connect(access)?, access).verifies_checksums().await? {
        access.upload_checksum = UploadChecksum::Md5;
    }
    Ok(())
}

/// Refuses keys for workers or analysts that reach the state.
async fn require_isolation(settings: &Settings) -> Result<(), Halt> {
    settings.validate()?;
    let (isolation, store) = (Isolation::of(settings)?, rebundle_s3::connect(&settings.store)?);
    let state = Bucket::new(&store, settings.state_access());
    state.patiently(|| isolation.breach()).await?.map_or(Ok(()), |breach| Err(breach.into()))
}

impl Cluster {
    /// A new identity and tokens, which [`set_up`] has yet to store.
    pub fn generate(new: NewCluster) -> Self {
        Self::new(new, Secrets::generate())
    }

    pub fn token_mut(&mut self, holder: Holder) -> &mut Secret {
        match holder {
            Holder::Operator => &mut self.operator_token,
            Holder::Scheduler => &mut self.scheduler_token,
            Holder::Worker => &mut self.worker_token,
        }
    }

    fn new(new: NewCluster, Secrets { id, tokens }: Secrets) -> Self {
        let NewCluster { store, state_store, read_only_store } = new;
        let [operator_token, scheduler_token, worker_token] = tokens;
        Self {
            id,
            store,
            state_store,
            read_only_store,
            operator_token,
            scheduler_token,
            worker_token,
        }
    }

    /// Settings with only the secrets that `role` needs.
    pub fn settings(&self, role: Role, schedulers: &[String], catalogs: &[String]) -> Settings {
        let common = Settings {
            schedulers: schedulers.to_vec(),
            catalogs: catalogs.to_vec(),
            ..Settings::new(self.id, self.store.clone())
        };
        let state_store = self.state_store.clone();
        match role {
            Role::Catalog => {
                Settings { state_store, read_only_store: self.read_only_store.clone(), ..common }
            }
            Role::Scheduler => {
                Settings { state_store, token: Some(self.scheduler_token.clone()), ..common }
            }
            Role::Worker => Settings { token: Some(self.worker_token.clone()), ..common },
            Role::Store => common,
        }
    }

    /// The operator's connection file.
    pub fn connection(&self, schedulers: &[String], catalogs: &[String]) -> Connection {
        connection(schedulers, catalogs, self.operator_token.clone(), self.store.clone())
    }
}

pub(crate) fn connection(
    schedulers: &[String],
    catalogs: &[String],
    token: Secret,
    store: StoreAccess,
) -> Connection {
    let first_catalog = catalogs.first().map_or("", |url| url.trim_end_matches('/'));
    Connection {
        schedulers: schedulers.to_vec(),
        catalogs: catalogs.to_vec(),
        iceberg_uri: format!("{first_catalog}/iceberg"),
        iceberg_token: token.clone(),
        token,
        store,
        ca_certificate: None,
    }
}

/// Set up a new cluster in empty buckets
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// A TOML file with the sections [store], [state_store] and, for analysts, [read_only_store]
    #[arg(long, value_name = "FILE")]
    pub config: Option<PathBuf>,
    /// Where to write the connection file and each role's settings
    #[arg(long, value_name = "DIR")]
    pub dir: PathBuf,
    /// A scheduler's URL. Repeat it for standbys
    #[arg(long = "scheduler", value_name = "URL", default_value = "http://127.0.0.1:7410")]
    pub schedulers: Vec<String>,
    /// A catalog's URL. Repeat it for standbys
    #[arg(long = "catalog", value_name = "URL", default_value = "http://127.0.0.1:7420")]
    pub catalogs: Vec<String>,
    /// The PEM certificate of the authority that signed the nodes', if the system lacks it
    #[arg(long, value_name = "FILE")]
    pub ca_certificate: Option<PathBuf>,
    /// Accept that workers' and analysts' keys reach the state, and so can forge tokens and commits
    #[arg(long)]
    pub allow_shared_state: bool,
    /// Accept `http://` beyond loopback, on a network that you trust. It sets `tls.allow_plaintext`
    #[arg(long, env = "REBUNDLE_TLS__ALLOW_PLAINTEXT")]
    pub allow_plaintext: bool,
}

/// A new cluster, and the only files that hold its tokens.
#[derive(Debug)]
pub struct Created {
    pub id: Uuid,
    pub connection_file: PathBuf,
    pub settings_files: Vec<(Role, PathBuf)>,
}

pub async fn run(args: Args) -> anyhow::Result<Created> {
    const SECTIONS: [&str; 3] = ["store.", "state_store.", "read_only_store."];
    crate::logs::init(&Log::default());
    let Args {
        config,
        dir,
        schedulers,
        catalogs,
        ca_certificate,
        allow_shared_state,
        allow_plaintext,
    } = args;
    crate::settings::check_environment()?;
    let new: NewCluster = Layers::default()
        .file(config.as_deref())?
        .environment(|key| SECTIONS.iter().any(|section| key.starts_with(section)))
        .extract()?;

    let listeners = [
        (Role::Catalog, listen_address("--catalog", &catalogs)?),
        (Role::Scheduler, listen_address("--scheduler", &schedulers)?),
        (Role::Worker, None),
    ];
    let ca_certificate = ca_certificate.as_ref().map(std::path::absolute).transpose()?;
    let tls = Tls { allow_plaintext, ca_certificate, ..Tls::default() };
    let authority = crate::authority(&tls)?;
    crate::settings::pem::trust_for_store(&tls)?;
    // One that has stalled shares the cluster's ID, and would reset the state when it woke.
    let held = std::fs::create_dir_all(&dir).and_then(|()| std::fs::File::open(&dir));
    let held = held.with_context(|| format!("cannot write to {}", dir.display()))?;
    if matches!(held.try_lock(), Err(std::fs::TryLockError::WouldBlock)) {
        let message = format!("another `init` is at work in {}", dir.display());
        return Err(Halt::new(message, "wait for it, or end it and run this again").into());
    }
    let connection_file = dir.join("cluster.json");
    if connection_file.exists() {
        let message = format!("{} already has a cluster's files", dir.display());
        return Err(Halt::new(message, "choose another `--dir`").into());
    }
    let unfinished = dir.join("unfinished-init.json");
    let secrets = Secrets::load_or_save(&unfinished)
        .with_context(|| format!("cannot write to {}", dir.display()))?;

    let mut cluster = Cluster::new(new, secrets);
    let settings_of = |cluster: &Cluster, role, schedulers, catalogs| Settings {
        allow_shared_state,
        tls: tls.clone(),
        ..cluster.settings(role, schedulers, catalogs)
    };
    // Without the URLs: a node judges those when it starts, once its `[tls]` has been filled in.
    require_isolation(&settings_of(&cluster, Role::Catalog, &[], &[])).await?;
    for access in cluster.state_store.iter_mut().chain([&mut cluster.store]) {
        choose_checksum(access).await?;
    }
    set_up(&cluster).await?;
    let mut settings_files = Vec::new();
    for (role, listen) in listeners {
        let mut settings = settings_of(&cluster, role, &schedulers, &catalogs);
        settings.listen = listen.unwrap_or(settings.listen);
        let path = dir.join(format!("{role}.toml"));
        settings.save(&path)?;
        settings_files.push((role, path));
    }
    // This file says that `init` has finished.
    let connection =
        Connection { ca_certificate: authority, ..cluster.connection(&schedulers, &catalogs) };
    write_private(&connection_file, &serde_json::to_vec_pretty(&connection)?)?;
    std::fs::remove_file(unfinished)?;
    Ok(Created { id: cluster.id, connection_file, settings_files })
}

/// Where the first of a role's nodes has to listen to be found at its URL.
fn listen_address(flag: &str, urls: &[String]) -> Result<Option<std::net::SocketAddr>, Halt> {
    let urls = urls.iter().map(|url| base_url(flag, url)).collect::<Result<Vec<_>, _>>()?;
    Ok(urls.first().and_then(|url| {
        let address: IpAddr = match (is_loopback(url), url.host()?) {
            (false, _) => Ipv4Addr::UNSPECIFIED.into(),
            (true, Host::Domain(_)) => Ipv4Addr::LOCALHOST.into(),
            (true, Host::Ipv4(address)) => address.into(),
            (true, Host::Ipv6(address)) => address.into(),
        };
        Some((address, url.port_or_known_default()?).into())
    }))
}
