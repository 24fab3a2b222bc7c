//! Which notes hold for the data bucket that a node is started on.
//!
//! A copy of the buckets at another address may be a move, a restore or a trial, and looks the same
//! in each. So it is held to all that the node knows, and gets a folder of its own for what follows.
//! The node also signs it, with an empty object that later copies carry along. A bucket whose last
//! signature is for its own address has not been filled from any later place, and is held only to
//! its own folder. So a trial leaves the original alone.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use rebundle_model::api::nodes::Role;
use serde_json::Value;
use sha2::{Digest, Sha256};
use uuid::Uuid;

use crate::{Settings, write_private};

const SIGNER_FILE: &str = "signer";

/// One node's folders for one cluster.
pub(super) struct Places {
    home: PathBuf,
    /// Keeps this node's signatures apart from those of nodes with other notes.
    signer: Uuid,
    address: u64,
    /// Format 3 kept a folder beside `home` for each pair of buckets' names.
    format_3: Option<PathBuf>,
}

impl Places {
    pub fn open(root: &Path, settings: &Settings, role: Role) -> io::Result<Self> {
        let name = format!("{role}_{}", settings.cluster);
        let home = root.join(&name);
        create_private_dir(&home)?;
        let (data, state) = (&settings.store, settings.state_access());
        let address = Sha256::digest(format!("{} {}", data.endpoint, data.bucket));
        let address = u64::from_be_bytes(*address.first_chunk().expect("it has 32 bytes"));
        let namesake = root.join(format!("{name}_{}_{}", data.bucket, state.bucket));
        let format_3 = match namesake.exists() {
            true => Some(namesake),
            false if last_used(&home, "")?.is_none() => last_used(root, &format!("{name}_"))?,
            false => None,
        };
        Ok(Self { signer: signer(&home.join(SIGNER_FILE))?, home, address, format_3 })
    }

    /// Where this node signs a data bucket.
    pub fn signs(&self) -> object_store::path::Path {
        format!("anchor/places/{}", self.signer).into()
    }

    /// The signature and the folder for the bucket, which has been `signed` so far.
    pub fn enter(&self, signed: &BTreeSet<String>) -> io::Result<(String, File)> {
        let last = signed.iter().filter_map(|name| Place::parse(name)).max();
        let here =
            Place { moves: last.map_or(0, |it| it.moves_to(self.address)), address: self.address };
        let mut sources = vec![self.home.join(last.unwrap_or(here).name())];
        if last != Some(here) {
            sources.extend(last_used(&self.home, "")?);
        }
        // At each start, since the cluster may have gone back to that release for a time.
        sources.extend(self.format_3.clone());

        let path = self.home.join(here.name());
        // What only it has is of an earlier copy at this address.
        let (had, notes) = (joined(std::slice::from_ref(&path)), joined(&sources));
        create_private_dir(&path)?;
        for name in BTreeSet::from_iter(had.keys().chain(notes.keys())) {
            if had.get(name) != notes.get(name) {
                let list = Vec::from_iter(notes.get(name).into_iter().flatten().cloned()).join(",");
                write_private(&path.join(name), format!("[{list}]").as_bytes())?;
            }
        }
        let folder = File::open(path)?;
        folder.set_modified(SystemTime::now())?;
        Ok((here.name(), folder))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    /// How many places the bucket's contents have been in before.
    moves: u32,
    address: u64,
}

impl Place {
    fn parse(name: &str) -> Option<Self> {
        let (moves, address) = name.split_once('-')?;
        Some(Self { moves: moves.parse().ok()?, address: address.parse().ok()? })
    }

    fn name(self) -> String {
        format!("{}-{}", self.moves, self.address)
    }

    fn moves_to(self, address: u64) -> u32 {
        self.moves.saturating_add((address != self.address).into())
    }
}

fn signer(file: &Path) -> io::Result<Uuid> {
    if let Some(known) = fs::read_to_string(file).ok().and_then(|it| it.parse().ok()) {
        return Ok(known);
    }
    let new = Uuid::new_v4();
    write_private(file, new.to_string().as_bytes()).map(|()| new)
}

/// Of the folders in `parent` whose names have the `prefix`.
fn last_used(parent: &Path, prefix: &str) -> io::Result<Option<PathBuf>> {
    let folders = fs::read_dir(parent)?.flatten().filter_map(|entry| {
        let found = entry.metadata().ok().filter(fs::Metadata::is_dir)?;
        entry
            .file_name()
            .to_str()?
            .starts_with(prefix)
            .then_some((found.modified().ok()?, entry.path()))
    });
    Ok(folders.max().map(|(_, path)| path))
}

/// Each note in the `folders` that can be read, as JSON, by the name of its file.
fn joined(folders: &[PathBuf]) -> BTreeMap<String, BTreeSet<String>> {
    let mut joined = BTreeMap::<_, BTreeSet<_>>::new();
    for file in folders.iter().flat_map(fs::read_dir).flatten().flatten() {
        let name = file.file_name().to_string_lossy().into_owned();
        // Such a file is still being written, by a node that shares the notes.
        if name.starts_with('.') {
            continue;
        }
        let notes = match fs::read(file.path()).ok().and_then(|it| serde_json::from_slice(&it).ok())
        {
            Some(Value::Array(notes)) => notes,
            // Format 3 kept its one term without a list.
            other => Vec::from_iter(other),
        };
        joined.entry(name).or_default().extend(notes.iter().map(Value::to_string));
    }
    joined
}

fn create_private_dir(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}
