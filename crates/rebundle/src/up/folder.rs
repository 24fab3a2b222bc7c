//! A local cluster's folder. One `up` at a time holds it, and only its owner can read what is in it.
//!
//! | Path | Holds |
//! |---|---|
//! | `cluster.json` | the operator's connection file |
//! | `up.json` | what brings the same cluster back: its identity, keys, ports and options |
//! | `*.lock` | nothing: their locks say who holds the folder |
//! | `store/` | tables and state |
//! | `nodes/`, `logs/`, `scratch/` | each node's settings, log and spill files |

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::ErrorKind;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::Context;
use rebundle_model::Problem;
use rebundle_model::connection::{Connection, Secret, is_loopback};
use rebundle_node::init::Cluster;
use rebundle_node::users::rotation::Holder;
use serde::{Deserialize, Serialize};

use super::options::Options;
use crate::global::CONNECTION_FILE;
use crate::output::note;

const LOCK_FILE: &str = "up.lock";
/// Held once no connection file of an earlier `up` is left.
const CURRENT_FILE: &str = "current.lock";
/// Held by whoever changes [`SAVED_FILE`].
const SAVING_FILE: &str = "saving.lock";
const SAVED_FILE: &str = "up.json";
/// Time for the nodes of an `up` that was just killed to follow it.
const LOCK_PATIENCE: Duration = Duration::from_secs(3);

#[derive(Clone, Serialize, Deserialize)]
pub struct Saved {
    pub store: rebundle_store::Config,
    /// None until the first start has set the store up.
    pub cluster: Option<Cluster>,
    /// By node name.
    pub ports: BTreeMap<String, u16>,
    pub options: Options,
    /// Those of the folder that this one was copied from, which its connection files name.
    #[serde(default)]
    pub originals_ports: BTreeSet<u16>,
    /// What `ports` was when this folder was taken for a copy. `--moved` brings them back.
    #[serde(default)]
    former_ports: BTreeMap<String, u16>,
    /// Of the folder in which this was last used.
    #[serde(default)]
    identity: Option<Identity>,
}

/// What a folder keeps when it is renamed, and its copy lacks. A device's number can change at boot.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Identity {
    inode: u64,
    born: Option<SystemTime>,
}

pub struct Folder {
    root: PathBuf,
    /// Every node inherits it, so the folder is free only when the last of them has gone.
    pub lock: File,
    current: File,
}

impl Folder {
    pub async fn hold(path: &Path) -> anyhow::Result<Self> {
        let unusable = |error| Problem::invalid(format!("cannot use {}: {error}", path.display()));
        create_private_dir(path).map_err(unusable)?;
        let root = path.canonicalize().map_err(unusable)?;
        let lock = open_lock(&root.join(LOCK_FILE)).map_err(unusable)?;
        let current = open_lock(&root.join(CURRENT_FILE)).map_err(unusable)?;
        let deadline = Instant::now() + LOCK_PATIENCE;
        loop {
            match lock.try_lock() {
                Ok(()) => return Ok(Self { root, lock, current }),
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

    /// Fails once the folder has been moved or deleted: its paths may now be another cluster's.
    pub fn is_in_place(&self) -> Result<(), Problem> {
        if self.is_at(&self.root) {
            return Ok(());
        }
        let message = format!("{} was moved or deleted, so its cluster stops", self.root.display());
        Err(Problem::conflict(message).hint("if it was moved, run `up` with its new `--dir`"))
    }

    fn is_at(&self, path: &Path) -> bool {
        let identity = |it: fs::Metadata| (it.dev(), it.ino());
        let found = fs::metadata(path.join(LOCK_FILE)).map(identity);
        found.is_ok_and(|found| self.lock.metadata().is_ok_and(|own| identity(own) == found))
    }

    pub fn connection_file(&self) -> PathBuf {
        self.root.join(CONNECTION_FILE)
    }

    /// `name` in the folder `within`, which is created.
    pub fn path(&self, within: &str, name: &str) -> anyhow::Result<PathBuf> {
        self.is_in_place()?;
        let within = self.root.join(within);
        create_private_dir(&within)
            .with_context(|| format!("cannot create {}", within.display()))?;
        Ok(within.join(name))
    }

    /// Removes the old connection file too, whose presence says that the cluster is ready.
    pub fn load(&self, was_moved: bool) -> anyhow::Result<Saved> {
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
        let own = fs::metadata(&self.root)?;
        let identity = Identity { inode: own.ino(), born: own.created().ok() };
        let is_renamed = saved.identity.replace(identity) == Some(identity);
        let last_root = saved.store.dir.parent().unwrap_or(&self.root);
        let is_another = !is_renamed && !self.is_at(last_root);
        if was_moved && is_another {
            saved.former_ports.clear();
        } else if was_moved {
            saved.originals_ports.retain(|port| !saved.former_ports.values().any(|it| it == port));
            saved.ports.append(&mut saved.former_ports);
        } else if is_another {
            note(format_args!(
                "This is a copy of {}, so it gets ports of its own. Analysts' files still name that \
                 one's. If that folder is gone for good, `up --moved` takes its ports.",
                last_root.display()
            ));
            saved.former_ports = std::mem::take(&mut saved.ports);
            saved.originals_ports.extend(saved.former_ports.values());
        }
        if !saved.originals_ports.is_empty() {
            self.remove_settings()?;
        }
        // The folder may have been moved.
        saved.store.dir = store;
        // A folder of stored format 1 has one key for both buckets.
        saved.store.ensure_private_key();
        if self.connection_file().exists() {
            fs::remove_file(self.connection_file())?;
        }
        self.current.lock()?;
        Ok(saved)
    }

    /// In a copy, those that are not written again would go on naming the original's store.
    fn remove_settings(&self) -> anyhow::Result<()> {
        for entry in fs::read_dir(self.path("nodes", "")?)? {
            let file = entry?.path();
            let name = file.file_name().unwrap_or_default().to_string_lossy();
            let node = name.strip_suffix(".toml").and_then(|it| it.split_once('-'));
            if let Some(("catalog" | "scheduler" | "worker", number)) = node
                && number.parse::<u32>().is_ok()
            {
                fs::remove_file(&file)?;
            }
        }
        Ok(())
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
            originals_ports: BTreeSet::new(),
            former_ports: BTreeMap::new(),
            identity: None,
        })
    }

    pub fn remember_token(&self, holder: Holder, token: &Secret) -> anyhow::Result<()> {
        save_token(&self.root, holder, token)
    }

    /// Keeps the tokens that the file has: `token new` may have replaced one since it was loaded.
    pub fn save(&self, saved: &Saved) -> anyhow::Result<()> {
        self.is_in_place()?;
        edit_saved(&self.root, |earlier| {
            let mut saved = saved.clone();
            if let (Some(ours), Some(stored)) =
                (&mut saved.cluster, earlier.and_then(|it| it.cluster))
            {
                ours.operator_token = stored.operator_token;
                ours.scheduler_token = stored.scheduler_token;
                ours.worker_token = stored.worker_token;
            }
            Some(saved)
        })
    }
}

fn edit_saved(
    root: &Path,
    edit: impl FnOnce(Option<Saved>) -> Option<Saved>,
) -> anyhow::Result<()> {
    let turn = open_lock(&root.join(SAVING_FILE))?;
    turn.lock()?;
    let path = root.join(SAVED_FILE);
    let earlier = match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        bytes => Some(serde_json::from_slice(&bytes?)?),
    };
    edit(earlier)
        .map_or(Ok(()), |saved| write_private(&path, &serde_json::to_string_pretty(&saved)?))
}

fn open_lock(path: &Path) -> std::io::Result<File> {
    File::options().append(true).create(true).mode(0o600).open(path)
}

fn is_held(lock: &Path) -> bool {
    File::open(lock)
        .is_ok_and(|lock| matches!(lock.try_lock_shared(), Err(TryLockError::WouldBlock)))
}

/// Whether an `up` holds the folder that `file` is in.
pub fn is_running_beside(file: &Path) -> bool {
    is_held(&file.with_file_name(LOCK_FILE))
}

/// The local cluster's folder, if `file` is the connection file or a node's settings in one.
fn folder_of(file: &Path) -> Option<PathBuf> {
    let file = file.canonicalize().ok()?;
    let parent = file.parent()?;
    let root = match file.ends_with(CONNECTION_FILE) {
        true => parent,
        false => parent.parent().filter(|_| parent.ends_with("nodes"))?,
    };
    root.join(SAVED_FILE).exists().then(|| root.to_owned())
}

/// The folder, if `file` is left from an `up` that is not running there now. Its ports and tokens
/// may then be those of another cluster: the one that the folder was copied from, or to.
pub fn left_behind(file: &Path) -> Option<PathBuf> {
    folder_of(file).filter(|root| !is_held(&root.join(CURRENT_FILE)))
}

/// The folder, if `file` is another connection file in one, and names a local cluster other than the
/// one that runs there. It may have been copied with the folder, and would then reach the original.
pub fn leads_elsewhere(file: &Path, connection: &Connection) -> Option<PathBuf> {
    let file = file.canonicalize().ok()?;
    let root = file.ancestors().find(|it| it.join(SAVED_FILE).is_file())?;
    let is_local = |url: &String| url.parse().is_ok_and(|url| is_loopback(&url));
    let own =
        fs::read(root.join(CONNECTION_FILE)).ok().filter(|_| is_held(&root.join(CURRENT_FILE)));
    let own = own.and_then(|own| serde_json::from_slice::<Connection>(&own).ok());
    let is_own =
        own.is_some_and(|own| connection.catalogs.iter().any(|it| own.catalogs.contains(it)));
    (connection.catalogs.iter().all(is_local) && !is_own).then(|| root.to_owned())
}

/// If `config` is a node's file in a local cluster's folder, the next `up` there will use `token`.
/// It could not start with the old one, once that is revoked.
pub fn remember_token(config: &Path, holder: Holder, token: &Secret) -> anyhow::Result<()> {
    folder_of(config).map_or(Ok(()), |root| save_token(&root, holder, token))
}

fn save_token(root: &Path, holder: Holder, token: &Secret) -> anyhow::Result<()> {
    edit_saved(root, |mut saved| {
        *saved.as_mut()?.cluster.as_mut()?.token_mut(holder) = token.clone();
        saved
    })
}

pub fn write_private(path: &Path, text: &str) -> anyhow::Result<()> {
    rebundle_node::write_private(path, text.as_bytes())
        .with_context(|| format!("cannot write {}", path.display()))
}

fn create_private_dir(path: &Path) -> std::io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_token_that_is_made_while_up_starts_is_kept() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::hold(dir.path()).await.unwrap();
        let mut saved = folder.load(false).unwrap();
        let cluster = serde_json::json!({
            "id": "00000000-0000-0000-0000-000000000001",
            "store": saved.store.access(),
            "operator_token": "old", "scheduler_token": "old", "worker_token": "old",
        });
        saved.cluster = Some(serde_json::from_value(cluster).unwrap());
        folder.save(&saved).unwrap();
        let config = folder.path("nodes", "catalog-1.toml").unwrap();
        fs::write(&config, "").unwrap();

        remember_token(&config, Holder::Worker, &"new".to_owned().into()).unwrap();
        folder.save(&saved).unwrap();
        assert_eq!(folder.load(false).unwrap().cluster.unwrap().worker_token.expose(), "new");
    }
}
