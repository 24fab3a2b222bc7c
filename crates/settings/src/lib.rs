//! One set of settings for every role, from a TOML file, the environment and flags.
//!
//! Settings that load are usable: an unknown key or an impossible value is refused by name.
//! No flag takes a secret, and no message or `Debug` output shows one.

mod external;
mod halt;
pub mod host;
mod layers;
pub mod logs;
pub mod memory;
pub mod pem;
mod spelling;
mod validate;

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytesize::ByteSize;
use rebundle_model::UserName;
pub use rebundle_model::connection::KeyPair;
use rebundle_model::connection::{Secret, StoreAccess};
use rebundle_model::digest::Comparing;
use rebundle_model::slot_link::SAMPLE_TIME;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

pub use self::external::{GlueCatalog, RestCatalog};
pub use self::halt::Halt;
pub use self::layers::Layers;
pub use self::spelling::check_environment;
pub use self::validate::base_url;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// `REBUNDLE_CLUSTER` already names a client's connection file, hence the longer key.
    #[serde(rename = "cluster_id")]
    pub cluster: Uuid,
    /// What a scheduler shows the catalog, and a worker the scheduler.
    pub token: Option<Secret>,
    #[serde(default = "any_loopback_port")]
    pub listen: SocketAddr,
    /// The URL at which others reach this node, if it does not follow from `listen`.
    pub advertise: Option<String>,
    /// Base URLs, standbys included.
    #[serde(default)]
    pub schedulers: Vec<String>,
    #[serde(default)]
    pub catalogs: Vec<String>,
    pub store: StoreAccess,
    /// Where state and tokens are kept, if not in `store`.
    pub state_store: Option<StoreAccess>,
    /// Lets workers' and analysts' keys reach the state, which saves a bucket and a key. It is off
    /// because they could then forge tokens and commits, so turn it on only where all are trusted
    /// as the operator is. See `journal/integrity.md`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub allow_shared_state: bool,
    /// Accepts one state that is older than the data bucket has seen, as after a restore. Each
    /// number works once, so it is safe to leave in a file. See `journal/restores.md`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub accept_older_state: u16,
    /// Where a catalog or scheduler notes how far the cluster has come, and which tokens are revoked.
    pub notes_dir: Option<PathBuf>,
    /// The keys to `store` that analysts receive.
    pub read_only_store: Option<KeyPair>,
    /// Gives direct analysts keys of their own, which end with their tokens. It is off because only
    /// the stand-in that `up` runs can check those, so only `up` turns it on. See `journal/access.md`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub store_knows_analysts: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub tls: Tls,
    #[serde(default, skip_serializing_if = "is_default")]
    pub log: Log,
    #[serde(default, skip_serializing_if = "is_default")]
    pub scheduler: Scheduler,
    #[serde(default, skip_serializing_if = "is_default")]
    pub catalog: Catalog,
    #[serde(default, skip_serializing_if = "is_default")]
    pub worker: Worker,
    #[serde(default, skip_serializing_if = "is_default")]
    pub python: Python,
}

fn any_loopback_port() -> SocketAddr {
    (Ipv4Addr::LOCALHOST, 0).into()
}

/// A saved file leaves defaults out, since some depend on the machine that reads it.
fn is_default<T: Default + PartialEq>(section: &T) -> bool {
    *section == T::default()
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tls {
    pub certificate: Option<PathBuf>,
    pub key: Option<PathBuf>,
    /// An authority to trust, beside the system's.
    pub ca_certificate: Option<PathBuf>,
    /// Lets tokens travel unencrypted beyond loopback.
    pub allow_plaintext: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Log {
    pub format: LogFormat,
    /// A level, or a filter such as `info,rebundle_scheduler=debug`.
    pub level: String,
}

impl Default for Log {
    fn default() -> Self {
        Self { format: LogFormat::Text, level: "info".into() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    Text,
    Json,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Scheduler {
    /// How long a silent worker keeps its tasks.
    #[serde(with = "humantime_serde")]
    pub lease: Duration,
    /// Without it, 16 runs are active, and up to 112 more that can share their scans.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_active: Option<u32>,
    pub max_queued: u32,
    /// Active and queued together. A refresh beside reruns needs as many again.
    pub max_runs_per_user: u32,
    /// How long a failed or cancelled run can be resumed.
    #[serde(with = "humantime_serde")]
    pub run_expiry: Duration,
    #[serde(with = "humantime_serde")]
    pub task_timeout: Duration,
    /// How long the check at a submit waits for its sample, whose rows are bounded too.
    #[serde(with = "humantime_serde")]
    pub sample_time: Duration,
    /// Whether runs over the same source read it together.
    pub share_scans: bool,
    /// How a rerun finds the bundles that it leaves unchanged.
    pub comparing: Comparing,
    /// Users' shares of the slots, where any other has 1.
    pub weights: BTreeMap<UserName, NonZeroU16>,
}

impl Default for Scheduler {
    fn default() -> Self {
        Self {
            lease: Duration::from_secs(10),
            max_active: None,
            max_queued: 384,
            max_runs_per_user: 256,
            run_expiry: Duration::from_hours(7 * 24),
            task_timeout: Duration::from_hours(2),
            sample_time: SAMPLE_TIME,
            share_scans: true,
            comparing: Comparing::default(),
            weights: BTreeMap::new(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Catalog {
    /// How long replaced versions stay readable.
    #[serde(with = "humantime_serde")]
    pub retention: Duration,
    #[serde(with = "humantime_serde")]
    pub gc_interval: Duration,
    /// Has workers record which events, contracts and selectors each imported file holds.
    pub filters: bool,
    /// Obeys `rebundle faults`.
    pub testing: bool,
    pub glue: Option<GlueCatalog>,
    pub rest: Option<RestCatalog>,
}

impl Default for Catalog {
    fn default() -> Self {
        Self {
            retention: Duration::from_hours(7 * 24),
            gc_interval: Duration::from_mins(10),
            filters: true,
            testing: false,
            glue: None,
            rest: None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Worker {
    pub slots: u32,
    #[serde(serialize_with = "exact_size")]
    pub slot_memory: ByteSize,
    /// The most that one slot's files may take in `scratch`.
    #[serde(serialize_with = "exact_size")]
    pub slot_scratch: ByteSize,
    /// Where slots spill. Nothing in it has to last.
    pub scratch: PathBuf,
    /// The most that the cache of sources takes there. It never takes over half of the room, and
    /// by default none of a RAM disk.
    #[serde(serialize_with = "exact_size_if_any", skip_serializing_if = "Option::is_none")]
    pub cache_size: Option<ByteSize>,
    /// Where it serves its probes and metrics, if anywhere.
    pub listen: Option<SocketAddr>,
}

/// `ByteSize` would round to one decimal.
fn exact_size<S: serde::Serializer>(size: &ByteSize, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_u64(size.as_u64())
}

fn exact_size_if_any<S: serde::Serializer>(
    size: &Option<ByteSize>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    size.map(|it| it.as_u64()).serialize(serializer)
}

fn default_slots(slot_memory: ByteSize) -> u32 {
    memory::worker_slots(memory::memory_limit(), slot_memory)
}

impl Default for Worker {
    fn default() -> Self {
        let slot_memory = ByteSize::mib(512);
        Self {
            slots: default_slots(slot_memory),
            slot_memory,
            slot_scratch: ByteSize::gib(64),
            scratch: host::scratch_dir(),
            cache_size: None,
            listen: None,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Python {
    pub interpreter: Option<PathBuf>,
    /// Where functions' dependencies are installed.
    pub cache: Option<PathBuf>,
    /// Runs Python functions even on a kernel that cannot confine them.
    pub allow_unsandboxed: bool,
}

impl Settings {
    /// Defaults for all that has one.
    pub fn new(cluster: Uuid, store: StoreAccess) -> Self {
        Self {
            cluster,
            token: None,
            listen: any_loopback_port(),
            advertise: None,
            schedulers: Vec::new(),
            catalogs: Vec::new(),
            store,
            state_store: None,
            allow_shared_state: false,
            accept_older_state: 0,
            notes_dir: None,
            read_only_store: None,
            store_knows_analysts: false,
            tls: Tls::default(),
            log: Log::default(),
            scheduler: Scheduler::default(),
            catalog: Catalog::default(),
            worker: Worker::default(),
            python: Python::default(),
        }
    }

    /// Reads one file, and ignores the environment.
    pub fn read(path: &Path) -> Result<Self, Halt> {
        Self::from_layers(&Layers::default().file(Some(path))?)
    }

    /// Writes a file that only its owner can read.
    pub fn save(&self, path: &Path) -> std::io::Result<()> {
        let text = toml::to_string(self).map_err(std::io::Error::other)?;
        host::write_private(path, text.as_bytes())
    }

    pub fn state_access(&self) -> &StoreAccess {
        self.state_store.as_ref().unwrap_or(&self.store)
    }

    fn from_layers(layers: &Layers) -> Result<Self, Halt> {
        let mut settings: Self = layers.extract()?;
        if !layers.sets("worker.slots") {
            settings.worker.slots = default_slots(settings.worker.slot_memory);
        }
        settings.validate()?;
        Ok(settings)
    }
}

/// The flags that every role takes.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct NodeArgs {
    /// The node's settings file, as `init` writes it
    #[arg(long, value_name = "FILE", env = "REBUNDLE_CONFIG")]
    pub config: Option<PathBuf>,
    /// The address to serve on, such as 127.0.0.1:7410. A worker serves only probes and metrics
    #[arg(long, value_name = "ADDRESS")]
    pub listen: Option<SocketAddr>,
    /// The URL at which other nodes reach this one
    #[arg(long, value_name = "URL")]
    pub advertise: Option<String>,
    /// Tasks that a worker runs at once [default: one per core, as memory allows]
    #[arg(long, value_name = "N")]
    pub slots: Option<u32>,
    /// Memory for each slot [default: 512MiB]
    #[arg(long, value_name = "SIZE")]
    pub slot_memory: Option<ByteSize>,
    /// How to write logs [default: text]
    #[arg(long, value_name = "FORMAT")]
    pub log_format: Option<LogFormat>,
}

impl NodeArgs {
    /// Flags override the environment, which overrides the file.
    pub fn load(&self) -> Result<Settings, Halt> {
        spelling::check_environment()?;
        let layers = Layers::default()
            .file(self.config.as_deref())?
            // Other `REBUNDLE_*` variables belong to the command line and to tests.
            .environment(|key| key.contains('.') || spelling::keys_in("").contains(&key))
            .flag("listen", self.listen)
            .flag("advertise", self.advertise.as_ref())
            .flag("worker.slots", self.slots)
            .flag("worker.slot_memory", self.slot_memory.map(|size| size.as_u64()))
            .flag("log.format", self.log_format);
        let mut settings = Settings::from_layers(&layers)?;
        let beside_the_file = || self.config.as_ref().map(|it| it.with_added_extension("notes"));
        settings.notes_dir = settings.notes_dir.or_else(beside_the_file);
        pem::trust_for_store(&settings.tls)?;
        Ok(settings)
    }
}
