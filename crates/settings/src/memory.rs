//! How much memory this process and its children may use together.

use std::fs;
use std::path::Path;

use bytesize::ByteSize;

/// What the machine has, or the lowest limit of this process's cgroup and those above it.
pub fn memory_limit() -> ByteSize {
    let info = rustix::system::sysinfo();
    let installed = info.totalram * u64::from(info.mem_unit);
    let memberships = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limit = cgroup_limit(Path::new("/sys/fs/cgroup"), &memberships);
    ByteSize(limit.map_or(installed, |limit| limit.min(installed)))
}

/// One for each core that this process may use, as far as `memory` goes, and at least one.
pub fn slots_within(memory: u64, slot_memory: ByteSize) -> u32 {
    let cores = std::thread::available_parallelism().map_or(1, usize::from) as u64;
    (memory / slot_memory.as_u64().max(1)).clamp(1, cores) as u32
}

/// For the worker's own process.
const WORKER_MEMORY: ByteSize = ByteSize::mib(256);

/// How many processes with a slot's memory fit beside a worker.
fn processes_within(memory: ByteSize, slot_memory: ByteSize) -> u64 {
    memory.as_u64().saturating_sub(WORKER_MEMORY.as_u64()) / slot_memory.as_u64().max(1)
}

/// Leaves room for two inspections to every four slots, and two at least. Kubernetes kills a whole
/// container that outgrows its limit.
pub fn worker_slots(memory: ByteSize, slot_memory: ByteSize) -> u32 {
    let processes = processes_within(memory, slot_memory);
    let slots = (processes * 2 / 3).min(processes.saturating_sub(2));
    slots_within(slots * slot_memory.as_u64(), slot_memory)
}

/// How many inspections fit beside the slots: so many for runs, and as many again for others.
pub fn inspections_of_a_kind(memory: ByteSize, slots: u32, slot_memory: ByteSize) -> usize {
    (processes_within(memory, slot_memory).saturating_sub(slots.into()) / 2).max(1) as usize
}

/// A container may see only its own cgroup, at the root, while `memberships` has the host's path.
fn cgroup_limit(root: &Path, memberships: &str) -> Option<u64> {
    let lowest = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let file = match controllers {
            "" => "memory.max",
            "memory" => "memory.limit_in_bytes",
            _ => return None,
        };
        let read = |group| fs::read_to_string(root.join(controllers).join(group).join(file)).ok();
        // One without a limit says `max`.
        Path::new(group).ancestors().filter_map(|it| read(it)?.trim().parse().ok()).min()
    };
    memberships.lines().filter_map(lowest).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn limit(memberships: &str, files: &[(&str, &str)]) -> Option<u64> {
        let root = tempfile::tempdir().unwrap();
        for (path, text) in files {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, format!("{text}\n")).unwrap();
        }
        cgroup_limit(root.path(), memberships)
    }

    #[test]
    fn a_workers_slots_and_inspections_fit_its_memory_together() {
        let slot = ByteSize::mib(512);
        for memory in (4..=64).map(|halves| ByteSize::mib(512 * halves)) {
            let slots = worker_slots(memory, slot);
            let processes =
                u64::from(slots) + 2 * inspections_of_a_kind(memory, slots, slot) as u64;
            assert!(WORKER_MEMORY + slot * processes <= memory, "{processes} in {memory}");
        }
    }

    #[test]
    fn the_lowest_limit_above_the_process_counts_in_either_version_of_cgroups() {
        assert_eq!(limit("0::/\n", &[("memory.max", "7")]), Some(7));
        assert_eq!(limit("0::/\n", &[("memory.max", "max")]), None);
        let unit = [("a/memory.max", "5"), ("a/b:c/memory.max", "max"), ("z/memory.max", "1")];
        assert_eq!(limit("0::/a/b:c\n", &unit), Some(5));
        let first_version = [("memory/memory.limit_in_bytes", "9")];
        assert_eq!(limit("5:cpu:/\n4:memory:/docker/1f\n0::/\n", &first_version), Some(9));
        assert_eq!(limit("", &[]), None);
    }
}
