//! Shell scripts play the slot.

use std::fs;
use std::process::Stdio;
use std::time::Duration;

use rebundle_model::connection::StoreAccess;
use rebundle_model::slot_link::{FromSlot, ToSlot};
use rebundle_model::worker_link::{Ending, Failure};
use rebundle_settings::Settings;
use tempfile::TempDir;
use tokio::io::AsyncReadExt;
use tokio::process::Command;

use crate::neighbours::Neighbours;
use crate::supervise::excuse;
use crate::watchdog::{Disk, Usage, file_bytes, lacks_inodes, scratch_headroom};
use crate::{Exit, ExitCause, Launcher, Slot};

const MEMORY: u64 = 64 << 20;
const SCRATCH: u64 = 16 << 20;
const ANSWER: &str = r#"echo '{"Sources":{"Ok":[]}}'"#;

fn launcher(root: &TempDir) -> Launcher {
    let store = StoreAccess {
        endpoint: "http://127.0.0.1:1".into(),
        access_key: "access".into(),
        secret_key: "secret".to_owned().into(),
        region: "local".into(),
        bucket: "rebundle".into(),
        ..StoreAccess::default()
    };
    let mut settings = Settings::new(uuid::Uuid::nil(), store);
    settings.worker.slot_memory = bytesize::ByteSize(MEMORY);
    settings.worker.slot_scratch = bytesize::ByteSize(SCRATCH);
    settings.worker.scratch = root.path().into();
    Launcher::from_settings(&settings).unwrap()
}

fn start(root: &TempDir, script: &str) -> Slot {
    let mut command = Command::new("sh");
    command.arg("-c").arg(script);
    launcher(root).start_as(command).unwrap()
}

async fn exit_of(script: &str) -> Exit {
    start(&TempDir::new().unwrap(), script).next().await.unwrap_err()
}

#[tokio::test]
async fn messages_sent_before_a_crash_arrive_before_its_cause() {
    let root = TempDir::new().unwrap();
    let script = format!(
        "read setup; read drain; {ANSWER}; seq 9999 >&2; printf '{{\"Rep'; ulimit -c 0; kill -SEGV $$"
    );
    let mut slot = start(&root, &script);
    slot.control().send(ToSlot::Drain);
    assert!(matches!(slot.next().await, Ok(FromSlot::Sources(Ok(_)))));
    let failure = slot.next().await.unwrap_err().failure().unwrap();
    assert!(failure.cause.contains("segmentation fault"), "{failure:?}");
    let detail = failure.detail.unwrap();
    assert!(detail.ends_with("9998\n9999") && detail.len() <= 4096);
}

#[tokio::test]
async fn a_grandchild_counts_towards_the_memory_limit() {
    // `tail` keeps all of a line that never ends.
    let exit =
        exit_of("sh -c 'head -c 1000000000 /dev/zero | tail -n 1 >/dev/null'; sleep 60").await;
    assert_eq!(exit.cause, ExitCause::OutOfMemory { limit: MEMORY });
    assert!(exit.failure().unwrap().cause.contains("64.0 MiB"));
}

#[tokio::test]
async fn nested_nameless_and_empty_files_count_towards_the_scratch_limit() {
    for files in [
        "mkdir -p a/b; head -c 20000000 /dev/urandom >a/b/c",
        "exec 3>gone; rm gone; head -c 20000000 /dev/urandom >&3",
        "touch $(seq 1000)",
    ] {
        let exit = exit_of(&format!("{files}; sleep 60")).await;
        assert_eq!(exit.cause, ExitCause::OutOfScratch { limit: SCRATCH }, "{files}");
        assert!(exit.failure().unwrap().cause.contains("16.0 MiB of scratch space"));
    }
}

/// What a process is charged on each disk, if it has written 50 MB elsewhere and maps a small deleted file.
async fn charged_for_a_mapping<const N: usize>(disks: [Disk; N]) -> [u64; N] {
    let root = TempDir::new().unwrap();
    let folder = fs::canonicalize(root.path()).unwrap();
    // A program's file is mapped while it runs.
    let script = "cp /bin/sh sh; exec ./sh -c 'rm sh; head -c 50000000 /dev/zero >/dev/null; echo; read end'";
    let mut command = Command::new("sh");
    command.args(["-c", script]).current_dir(&folder).kill_on_drop(true);
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    child.stdout.as_mut().unwrap().read_u8().await.unwrap();
    let pid = child.id().unwrap().cast_signed();
    disks.map(|disk| file_bytes(pid, &folder, disk))
}

#[tokio::test]
async fn a_file_that_only_a_mapping_holds_counts_for_no_more_than_its_disk_holds() {
    let disks = [(100 << 20, 99 << 20), (100 << 20, 0), (u64::MAX, u64::MAX)];
    let [empty, full, unknown] =
        charged_for_a_mapping(disks.map(|(size, free)| Disk { size, free })).await;
    assert_eq!(empty, 1 << 20);
    assert!(full >= 50_000_000 && unknown >= 50_000_000);
}

#[test]
fn a_slot_gets_half_of_a_small_disk_and_an_empty_one_is_never_to_blame() {
    assert_eq!(headroom_in_mib(10, 90, 100), Ok(40));
    assert_eq!(headroom_in_mib(51, 49, 100), Err(ExitCause::DiskNearlyFull));
    assert_eq!(headroom_in_mib(0, 0, 100), Ok(0));
}

fn headroom_in_mib(used: u64, free: u64, size: u64) -> Result<u64, ExitCause> {
    let disk = Disk { size: size << 20, free: free << 20 };
    let seen = Usage { used: used << 20, disk, neighbours: Neighbours::default() };
    scratch_headroom(seen, 64 << 30).map(|bytes| bytes >> 20)
}

/// On a disk of 1,000 MiB that holds nothing else.
fn beside(used: u64, all: u64, largest_slot: u64) -> Usage {
    let disk = Disk { size: 1000 << 20, free: (1000 - used - all) << 20 };
    let neighbours = Neighbours { all: all << 20, largest_slot: largest_slot << 20 };
    Usage { used: used << 20, disk, neighbours }
}

#[test]
fn a_slot_is_blamed_only_for_what_it_could_not_take_alone_and_gives_way_to_a_larger_one() {
    let cause = |seen| scratch_headroom(seen, u64::MAX).err();
    assert_eq!(cause(beside(150, 750, 200)), Some(ExitCause::DiskCrowded));
    assert_eq!(cause(beside(200, 700, 150)), None);
    assert_eq!(cause(beside(400, 300, 0)), None, "a cache shrinks by itself");
    assert_eq!(cause(beside(510, 300, 200)), Some(ExitCause::DiskNearlyFull));
    let exit = Exit { cause: ExitCause::DiskCrowded, stderr: String::new() };
    assert!(exit.failure().is_none() && exit.unfitness().is_some());

    assert!(beside(0, 850, 200).is_crowded_out());
    assert!(!beside(0, 700, 200).is_crowded_out());
}

const ROOMY: Disk = Disk { size: u64::MAX, free: u64::MAX };

#[tokio::test]
async fn a_neighbours_nameless_files_and_a_cache_are_counted() {
    let root = TempDir::new().unwrap();
    let script = format!("exec 3>a; rm a; head -c 4194304 /dev/urandom >&3; {ANSWER}; sleep 600");
    let mut slot = start(&root, &script);
    slot.next().await.unwrap();
    let [own, cache] = [(); 2].map(|()| crate::Scratch::create(root.path()).unwrap());
    fs::write(own.path().join("spill"), vec![1; 16 << 20]).unwrap();
    fs::write(cache.path().join("source"), vec![1; 8 << 20]).unwrap();
    fs::write(root.path().join("log"), vec![1; 1 << 20]).unwrap();
    let found = Neighbours::of(&fs::canonicalize(own.path()).unwrap(), ROOMY);
    assert_eq!((found.all >> 20, found.largest_slot >> 20), (12, 4));
}

#[test]
fn an_evicted_file_of_the_cache_is_not_its_readers() {
    let root = TempDir::new().unwrap();
    let [own, cache] = [(); 2].map(|()| crate::Scratch::create(root.path()).unwrap());
    let nameless = |folder: &crate::Scratch, mib: usize| {
        let mut file = tempfile::tempfile_in(folder.path()).unwrap();
        std::io::Write::write_all(&mut file, &vec![1; mib << 20]).unwrap();
        file
    };
    let mut reader = std::process::Command::new("sleep");
    let mut reader =
        reader.arg("600").stdin(nameless(&cache, 8)).stdout(nameless(&own, 2)).spawn().unwrap();
    let bytes =
        file_bytes(reader.id().cast_signed(), &fs::canonicalize(own.path()).unwrap(), ROOMY);
    reader.kill().and_then(|()| reader.wait()).unwrap();
    assert_eq!(bytes >> 20, 2);
}

#[test]
fn a_full_disk_is_the_fault_of_whoever_filled_it() {
    for (used, free, size, is_own) in [
        (1, 0, 64, false),
        (100, 50, 1_000_000, false),
        (64, 0, 64, true),
        (6, 4, 100, true),
        (2000, 0, 1_000_000, true),
    ] {
        let cause = headroom_in_mib(used, free, size).unwrap_err();
        let exit = Exit { cause, stderr: String::new() };
        assert_eq!((exit.failure().is_some(), exit.unfitness().is_none()), (is_own, is_own));
    }
}

#[test]
fn a_disk_with_few_inodes_left_is_full() {
    for (all, left, is_full) in
        [(1000, 49, true), (1000, 50, false), (1 << 30, 10_000, false), (0, 0, false)]
    {
        assert_eq!(lacks_inodes(all, left), is_full, "{left} of {all}");
    }
}

#[tokio::test]
async fn a_failure_is_excused_in_any_words_but_only_if_others_filled_the_disk() {
    for error in ["[Errno 28] No space left on device", "database or disk is full", "0 written"] {
        for is_full in [true, false] {
            let failed = Ending::Failed(Failure { cause: error.into(), detail: None });
            let mut ending = failed.clone();
            excuse(&mut ending, async { is_full }).await;
            match ending {
                Ending::Unfit(why) => assert!(is_full && why.detail.unwrap().contains(error)),
                kept => assert!(!is_full && kept == failed, "{error}"),
            }
        }
    }
}

#[tokio::test]
async fn the_environment_is_not_inherited() {
    assert!(std::env::var_os("CARGO_MANIFEST_DIR").is_some());
    let exit = exit_of("echo \"${CARGO_MANIFEST_DIR:-unset}\" >&2; exit 3").await;
    assert_eq!(exit, Exit { cause: ExitCause::Code(3), stderr: "unset".into() });
}

#[tokio::test]
async fn output_that_is_no_message_ends_the_slot() {
    assert!(matches!(exit_of("echo hello; sleep 60").await.cause, ExitCause::Garbled(_)));
}

#[tokio::test]
async fn killing_leaves_no_descendant_and_no_scratch_and_blames_nobody() {
    let root = TempDir::new().unwrap();
    let mut slot = start(&root, &format!("touch spill; sleep 600 & echo $! >&2; {ANSWER}; wait"));
    slot.next().await.unwrap();
    slot.control().kill();
    let exit = slot.next().await.unwrap_err();
    assert_eq!(exit.failure(), None);
    assert_eq!(fs::read_dir(root.path()).unwrap().count(), 0);
    let grandchild = exit.stderr.parse().unwrap();
    let gone = async {
        while procfs::process::Process::new(grandchild).is_ok_and(|process| process.is_alive()) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), gone).await.unwrap();
}

#[tokio::test]
async fn only_abandoned_scratch_folders_are_swept() {
    let root = TempDir::new().unwrap();
    let _living = start(&root, "sleep 600");
    for name in ["rebundle-slot-abandoned", "other"] {
        fs::create_dir(root.path().join(name)).unwrap();
    }
    launcher(&root);
    assert!(!root.path().join("rebundle-slot-abandoned").exists());
    assert_eq!(fs::read_dir(root.path()).unwrap().count(), 2);
}
