//! A local cluster's folder. One `up` at a time holds it, and only its owner can read what is in it.
//!
//! | Path | Holds |
//! |---|---|
//! | `cluster.json` | the operator's connection file |
//! | `up.json` | what brings the same cluster back: its identity, keys, ports and options |
//! | `store/` | tables and state |
//! | `nodes/`, `logs/`, `scratch/` | each node's settings, log and spill files |

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::ErrorKind;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Context;
use rebundle_model::Problem;
use rebundle_model::connection::Secret;
use rebundle_node::init::Cluster;
use rebundle_node::users::rotation::Holder;
use serde::{Deserialize, Serialize};

use super::options::Options;
use crate::global::CONNECTION_FILE;

const LOCK_FILE: &str = "up.lock";
const SAVED_FILE: &str = "up.json";
/// Time for the nodes of an `up` that was just killed to follow it.
const LOCK_PATIENCE: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
pub struct Saved {
    pub store: rebundle_store::Config,
    /// None until the first start has set the store up.
    pub cluster: Option<Cluster>,
    /// By node name.
    pub ports: BTreeMap<String, u16>,
    pub options: Options,
}

pub struct Folder {
    root: PathBuf,
    /// Every node inherits it, so the folder is free only when the last of them has gone.
    pub lock: File,
}

impl Folder {
    pub async fn hold(path: &Path) -> anyhow::Result<Self> {
        let unusable = |error| Problem::invalid(format!("cannot use {}: {error}", path.display()));
        create_private_dir(path).map_err(unusable)?;
        let root = path.canonicalize().map_err(unusable)?;
        let mut options = File::options();
        let lock = options.append(true).create(true).mode(0o600).open(root.join(LOCK_FILE));
        let lock = lock.map_err(unusable)?;
        let deadline = Instant::now() + LOCK_PATIENCE;
        loop {
            match lock.try_lock() {
                Ok(()) => return Ok(Self { root, lock }),
                Err(TryLockError::Error(error)) => return Err(unusable(error).into()),
                Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                    tokio::time::sleep(Duration::from_millis(20)).await;
                }
                Err(TryLockError::WouldBlock) => {
                    let path = path.display();
                    return Err(Problem::conflict(format!("a cluster is already up in {path}"))
                        .hint(format!("use it with `--cluster {path}`, or choose another `--dir`"))
                        .into());
                }
            }
        }
    }

    pub fn connection_file(&self) -> PathBuf {
        self.root.join(CONNECTION_FILE)
    }

    /// `name` in the folder `within`, which is created.
    pub fn path(&self, within: &str, name: &str) -> anyhow::Result<PathBuf> {
        let within = self.root.join(within);
        create_private_dir(&within)
            .with_context(|| format!("cannot create {}", within.display()))?;
        Ok(within.join(name))
    }

    /// Removes the old connection file too, whose presence says that the cluster is ready.
    pub fn load(&self) -> anyhow::Result<Saved> {
        let (path, store) = (self.root.join(SAVED_FILE), self.root.join("store"));
        let mut saved: Saved = match fs::read(&path) {
            Ok(bytes) => serde_json::from_slice(&bytes).map_err(|error| {
                Problem::invalid(format!("{} is damaged: {error}", path.display()))
            })?,
            Err(error) if error.kind() == ErrorKind::NotFound => self.first_start(&store)?,
            Err(error) => return Err(error).context(format!("cannot read {}", path.display())),
        };
        if saved.cluster.is_none() && store.exists() {
            // A first start was cut short. No token ever left it, so the store holds nobody's data.
            fs::remove_dir_all(&store)?;
        }
        // The folder may have been moved.
        saved.store.dir = store;
        // A folder of stored format 1 has one key for both buckets.
        saved.store.ensure_private_key();
        if self.connection_file().exists() {
            fs::remove_file(self.connection_file())?;
        }
        Ok(saved)
    }

    fn first_start(&self, store: &Path) -> Result<Saved, Problem> {
        if let Some(foreign) = [store, &self.connection_file()].iter().find(|path| path.exists()) {
            let message =
                format!("{} exists, but {SAVED_FILE} beside it does not", foreign.display());
            return Err(Problem::conflict(message).hint(format!(
                "choose an empty `--dir`, or restore {SAVED_FILE}, which holds the keys"
            )));
        }
        Ok(Saved {
            store: rebundle_store::Config::generate(store),
            cluster: None,
            ports: BTreeMap::new(),
            options: Options::default(),
        })
    }

    pub fn save(&self, saved: &Saved) -> anyhow::Result<()> {
        write_private(&self.root.join(SAVED_FILE), &serde_json::to_string_pretty(saved)?)
    }
}

/// Whether an `up` holds the folder that `file` is in.
pub fn is_running_beside(file: &Path) -> bool {
    File::open(file.with_file_name(LOCK_FILE))
        .is_ok_and(|lock| matches!(lock.try_lock_shared(), Err(TryLockError::WouldBlock)))
}

/// If `config` is a node's file in a local cluster's folder, the next `up` there will use `token`.
/// It could not start with the old one, once that is revoked.
pub fn remember_token(config: &Path, holder: Holder, token: &Secret) -> anyhow::Result<()> {
    let config = config.canonicalize()?;
    let nodes = config.parent().filter(|folder| folder.ends_with("nodes"));
    let path = nodes.map(|nodes| nodes.with_file_name(SAVED_FILE));
    let Some(path) = path.filter(|path| path.exists()) else { return Ok(()) };
    let mut saved: Saved = serde_json::from_slice(&fs::read(&path)?)?;
    let Some(cluster) = &mut saved.cluster else { return Ok(()) };
    *match holder {
        Holder::Operator => &mut cluster.operator_token,
        Holder::Scheduler => &mut cluster.scheduler_token,
        Holder::Worker => &mut cluster.worker_token,
    } = token.clone();
    write_private(&path, &serde_json::to_string_pretty(&saved)?)
}

pub fn write_private(path: &Path, text: &str) -> anyhow::Result<()> {
    rebundle_node::write_private(path, text.as_bytes())
        .with_context(|| format!("cannot write {}", path.display()))
}

fn create_private_dir(path: &Path) -> std::io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}
