//! The shape of a local cluster: what was asked for now, else last time, else what suits the machine.

use std::ffi::OsString;
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use clap::value_parser;
use rebundle_node::Settings;
use rebundle_node::settings::memory::{memory_limit, slots_within};
use serde::{Deserialize, Serialize, Serializer};

const DEFAULT_SLOT_MEMORY: ByteSize = ByteSize::mib(512);

#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize)]
#[serde(default)]
pub struct Options {
    /// Worker processes [default: 2]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(..=1024))]
    workers: Option<u32>,
    /// Tasks that each worker runs at once [default: one for each core in all, as memory allows]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=1024))]
    slots: Option<u32>,
    /// The memory of one slot, child processes included [default: 512MiB]
    #[arg(long, value_name = "SIZE")]
    #[serde(serialize_with = "exact_size")]
    slot_memory: Option<ByteSize>,
    /// Schedulers: one active, the rest standbys [default: 1]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=16))]
    schedulers: Option<u32>,
    /// Catalogs: one active, the rest standbys [default: 1]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=16))]
    catalogs: Option<u32>,
    /// How long a silent node keeps its work before another may try [default: 10s]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    #[serde(with = "humantime_serde")]
    lease: Option<Duration>,
    /// Runs that work at once [default: 16, and 112 more that share their scans]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    max_active: Option<u32>,
    /// Runs that may wait for their turn. More are refused
    #[arg(long, value_name = "N")]
    max_queued: Option<u32>,
    /// How long replaced versions of a table are kept [default: 7d]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    #[serde(with = "humantime_serde")]
    retention: Option<Duration>,
    /// The interpreter for Python functions
    #[arg(long, value_name = "EXE", value_parser = interpreter)]
    python: Option<PathBuf>,
}

/// An absolute path, with links left alone: a virtual environment's `python` is one.
fn interpreter(name: &str) -> anyhow::Result<PathBuf> {
    Ok(std::path::absolute(which::which(name)?)?)
}

/// `ByteSize` would round to one decimal.
#[allow(clippy::ref_option)]
fn exact_size<S: Serializer>(size: &Option<ByteSize>, serializer: S) -> Result<S::Ok, S::Error> {
    size.map(|size| size.as_u64()).serialize(serializer)
}

impl Options {
    /// The variables that these flags override. Nodes get the flags in a file, which ranks lower.
    pub fn overridden_variables(&self) -> Vec<OsString> {
        let flags = [
            ("REBUNDLE_WORKER__SLOTS", self.slots.is_some()),
            ("REBUNDLE_WORKER__SLOT_MEMORY", self.slot_memory.is_some()),
            ("REBUNDLE_SCHEDULER__LEASE", self.lease.is_some()),
            ("REBUNDLE_SCHEDULER__MAX_ACTIVE", self.max_active.is_some()),
            ("REBUNDLE_SCHEDULER__MAX_QUEUED", self.max_queued.is_some()),
            ("REBUNDLE_CATALOG__RETENTION", self.retention.is_some()),
            ("REBUNDLE_PYTHON__INTERPRETER", self.python.is_some()),
        ];
        let names = std::env::vars_os().map(|(name, _)| name);
        names
            .filter(|name| flags.iter().any(|(it, given)| *given && name.eq_ignore_ascii_case(it)))
            .collect()
    }

    pub fn or(self, earlier: Self) -> Self {
        Self {
            workers: self.workers.or(earlier.workers),
            slots: self.slots.or(earlier.slots),
            slot_memory: self.slot_memory.or(earlier.slot_memory),
            schedulers: self.schedulers.or(earlier.schedulers),
            catalogs: self.catalogs.or(earlier.catalogs),
            lease: self.lease.or(earlier.lease),
            max_active: self.max_active.or(earlier.max_active),
            max_queued: self.max_queued.or(earlier.max_queued),
            retention: self.retention.or(earlier.retention),
            python: self.python.or(earlier.python),
        }
    }

    pub fn schedulers(&self) -> u32 {
        self.schedulers.unwrap_or(1)
    }

    pub fn catalogs(&self) -> u32 {
        self.catalogs.unwrap_or(1)
    }

    pub fn workers(&self) -> u32 {
        self.workers.unwrap_or_else(|| self.slots_that_fit().min(2))
    }

    pub fn slots(&self) -> u32 {
        self.slots.unwrap_or_else(|| (self.slots_that_fit() / self.workers().max(1)).max(1))
    }

    fn slot_memory(&self) -> ByteSize {
        self.slot_memory.unwrap_or(DEFAULT_SLOT_MEMORY)
    }

    /// One for each core, within half of the memory: the other nodes and the user need the rest.
    fn slots_that_fit(&self) -> u32 {
        slots_within(memory_limit().as_u64() / 2, self.slot_memory())
    }

    pub fn apply(&self, settings: &mut Settings) {
        let Settings { scheduler, catalog, worker, python, .. } = settings;
        scheduler.lease = self.lease.unwrap_or(scheduler.lease);
        scheduler.max_active = self.max_active.or(scheduler.max_active);
        scheduler.max_queued = self.max_queued.unwrap_or(scheduler.max_queued);
        catalog.retention = self.retention.unwrap_or(catalog.retention);
        catalog.testing = true;
        worker.slots = self.slots();
        worker.slot_memory = self.slot_memory();
        // The store is on the same disk.
        worker.cache_size = Some(ByteSize(0));
        python.interpreter.clone_from(&self.python);
    }
}
