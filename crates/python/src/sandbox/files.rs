//! The files that a function can open.
//!
//! Landlock's first version is enough. What later ones add (truncation, sockets, signals) is
//! asked for where it exists, and [`super::calls`] forbids it everywhere.

use std::ffi::CStr;
use std::io;
use std::path::{Path, PathBuf};

use landlock::{
    ABI, Access, AccessFs, AccessNet, CompatLevel, Compatible, PathBeneath, Ruleset, RulesetAttr,
    RulesetCreated, RulesetCreatedAttr, RulesetError, Scope, path_beneath_rules,
};
use rustix::fs::{Mode, OFlags};

const NEWEST: ABI = ABI::V6;

const SYSTEM: &[&str] = &[
    "/lib",
    "/lib64",
    "/usr/lib",
    "/usr/lib64",
    "/usr/local/lib",
    "/usr/share/zoneinfo",
    "/etc/ld.so.cache",
    "/dev/urandom",
    // Numerical libraries size themselves by these.
    "/proc/cpuinfo",
    "/proc/meminfo",
    "/sys/devices/system/cpu",
    "/sys/fs/cgroup",
];

/// They exist only once the process does, and its forks cannot read their own. Unless it is told
/// its memory and cores, DuckDB does not start without the first.
const OWN: &[&CStr] = &[c"/proc/self/cgroup", c"/proc/self/statm", c"/proc/self/maps"];

pub struct Rules(RulesetCreated);

pub fn probe() -> Result<(), String> {
    deny_all().map(drop).map_err(|_| "its kernel has no Landlock".to_owned())
}

fn deny_all() -> Result<RulesetCreated, RulesetError> {
    Ruleset::default()
        .set_compatibility(CompatLevel::HardRequirement)
        .handle_access(AccessFs::from_all(ABI::V1))?
        .set_compatibility(CompatLevel::BestEffort)
        .handle_access(AccessFs::from_all(NEWEST))?
        .handle_access(AccessNet::from_all(NEWEST))?
        .scope(Scope::from_all(NEWEST))?
        .create()
}

impl Rules {
    /// Paths that do not exist are left out.
    pub fn new(readable: &[PathBuf], writable: &Path) -> Result<Self, RulesetError> {
        let readable = SYSTEM.iter().map(Path::new).chain(readable.iter().map(PathBuf::as_path));
        let write = AccessFs::from_all(NEWEST) & !(AccessFs::MakeChar | AccessFs::MakeBlock);
        let rules = deny_all()?
            .add_rules(path_beneath_rules(readable, AccessFs::from_read(NEWEST)))?
            .add_rules(path_beneath_rules([writable, Path::new("/dev/null")], write))?;
        Ok(Self(rules))
    }

    /// Confines the calling thread, without allocating.
    pub fn enforce(self) -> io::Result<()> {
        let mut rules = self.0;
        for path in OWN {
            let Ok(file) = rustix::fs::open(*path, OFlags::PATH, Mode::empty()) else { continue };
            let rule = PathBeneath::new(&file, AccessFs::ReadFile);
            rules = rules.add_rule(rule).map_err(|_| io::Error::last_os_error())?;
            // A rule follows an inode, and /proc makes a new one unless the old one is held open.
            std::mem::forget(file);
        }
        rules.restrict_self().map(drop).map_err(|_| io::Error::last_os_error())
    }
}
