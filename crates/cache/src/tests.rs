use std::cell::Cell;
use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::time::{Duration, SystemTime};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rebundle_model::BundleId;
use tempfile::TempDir;

use super::*;

const BYTES: u64 = (1 << 20) + 123;

/// A store with one object, and a worker's cache.
struct World {
    folder: TempDir,
    cache: Cache,
    keeper: Keeper,
    fetched: Cell<u64>,
}

fn object(key: &str, etag: &str) -> (SourceFile, Bytes) {
    let file = SourceFile {
        bucket: "lake".into(),
        key: key.into(),
        bytes: BYTES,
        rows: 1,
        footer_crc: Some(1),
        origin: Default::default(),
        etag: etag.into(),
        blocks: BundleId(0).blocks(),
    };
    let mut dice =
        StdRng::seed_from_u64(xxhash_rust::xxh3::xxh3_64(format!("{key}{etag}").as_bytes()));
    (file, (0..BYTES).map(|_| dice.random::<u8>()).collect())
}

impl World {
    fn new(limit: u64) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let mut keeper = Keeper::new(folder.path().into(), limit);
        keeper.sweep().unwrap();
        Self { cache: Cache::new(folder.path().into()), folder, keeper, fetched: Cell::new(0) }
    }

    /// Checks what one scan reads, and returns the bytes that it fetched.
    async fn scan(&self, (file, content): &(SourceFile, Bytes), range: Range<u64>) -> u64 {
        let of = |range: Range<u64>| content.slice(range.start as usize..range.end as usize);
        let fetch = async |range: Range<u64>| {
            self.fetched.set(self.fetched.get() + range.end - range.start);
            Ok::<_, ()>(of(range))
        };
        let read = self.cache.entry(file).unwrap().read(range.clone(), &fetch).await.unwrap();
        assert!(read == of(range.clone()), "{range:?}");
        self.cache.disk.finish();
        self.fetched.take()
    }

    fn path(&self, (file, _): &(SourceFile, Bytes)) -> PathBuf {
        Layout::of(file).path(self.folder.path())
    }

    fn disk_bytes(&self) -> u64 {
        let files = fs::read_dir(self.folder.path()).unwrap().map(Result::unwrap);
        let files = files.filter(|it| it.file_name() != room::FILE_NAME);
        files.map(|it| it.metadata().unwrap().blocks() * 512).sum()
    }
}

/// A busy machine must not pass for a slow disk. A paused clock stands still while this is held.
fn hold_the_clock() -> std::sync::mpsc::Sender<()> {
    let (held, released) = std::sync::mpsc::channel();
    tokio::task::spawn_blocking(move || released.recv());
    held
}

#[tokio::test(start_paused = true)]
async fn a_second_scan_fetches_one_byte_and_a_wider_one_only_what_is_new() {
    let (world, object, _clock) = (World::new(u64::MAX), object("a", "1"), hold_the_clock());
    assert_eq!(world.scan(&object, 5000..20_000).await, 4 * 4096);
    assert_eq!(world.scan(&object, 4096..20_480).await, 1);
    assert_eq!(world.scan(&object, 5000..BYTES).await, BYTES - 20_480);
    assert_eq!(world.scan(&object, BYTES - 1..BYTES).await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_source_that_has_changed_fails_though_all_of_it_is_kept() {
    let (world, object, _clock) = (World::new(u64::MAX), object("a", "1"), hold_the_clock());
    world.scan(&object, 0..BYTES).await;
    let entry = world.cache.entry(&object.0).unwrap();
    for _ in 0..2 {
        assert_eq!(entry.read(10..20, async |_| Err("changed")).await, Err("changed"));
    }
}

#[tokio::test(start_paused = true)]
async fn any_damage_to_the_disk_is_a_miss() {
    let (mut world, _clock) = (World::new(u64::MAX), hold_the_clock());
    let objects = [object("a", "1"), object("a", "2"), object("b", "1")];
    let mut dice = StdRng::seed_from_u64(7);
    let mut hits = 0;
    for _ in 0..1000 {
        let [object, other] = [(); 2].map(|()| &objects[dice.random_range(0..3)]);
        let (path, at) = (world.path(object), dice.random_range(0..BYTES + 6000));
        let file = File::options().write(true).open(&path);
        let _may_not_be_there = match dice.random_range(0..12) {
            0 => file.and_then(|it| it.write_all_at(&[dice.random()], at)),
            1 => file.and_then(|it| it.write_all_at(&[0; 9000], at)),
            2 => file.and_then(|it| it.set_len(at)),
            3 => fs::read(world.path(other)).and_then(|it| fs::write(&path, it)),
            4 => fs::remove_file(&path),
            5 => fs::write(world.folder.path().join(room::FILE_NAME), "damaged"),
            6 => fs::remove_file(world.folder.path().join(room::FILE_NAME)),
            _ => world.keeper.sweep().map(drop),
        };
        let start = dice.random_range(0..BYTES);
        hits +=
            u32::from(world.scan(object, start..dice.random_range(start..BYTES) + 1).await == 1);
    }
    assert!(hits > 100, "{hits}");
    fs::remove_dir_all(world.folder.path()).unwrap();
    assert_eq!(world.scan(&objects[0], 0..BYTES).await, BYTES);
}

#[tokio::test(start_paused = true)]
async fn a_history_that_outgrows_the_cache_keeps_its_part_until_that_is_idle() {
    const LIMIT: u64 = 9 * BYTES / 2;
    let (mut world, _clock) = (World::new(LIMIT), hold_the_clock());
    let history = Vec::from_iter((0..8).map(|it| object(&it.to_string(), "1")));
    let rerun = async |world: &mut World, objects: &[(SourceFile, Bytes)]| {
        let mut hits = 0;
        for object in objects {
            hits += u32::from(world.scan(object, 0..BYTES).await == 1);
            assert!(world.disk_bytes() <= LIMIT);
        }
        world.keeper = Keeper::new(world.folder.path().into(), LIMIT);
        world.keeper.sweep().unwrap();
        hits
    };
    for hits in [0, 4, 4] {
        assert_eq!(rerun(&mut world, &history).await, hits);
    }
    let an_hour_ago = SystemTime::now() - Duration::from_hours(1);
    for object in &history[..4] {
        File::open(world.path(object)).unwrap().set_modified(an_hour_ago).unwrap();
    }
    for hits in [0, 0, 1] {
        assert_eq!(rerun(&mut world, &history[4..5]).await, hits);
    }
    Keeper::new(world.folder.path().into(), 0).sweep().unwrap();
    assert_eq!(world.disk_bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn what_the_store_gave_wrongly_is_forgotten() {
    let (world, sound, _clock) = (World::new(u64::MAX), object("a", "1"), hold_the_clock());
    world.scan(&(sound.0.clone(), object("b", "1").1), 0..BYTES).await;
    forget(world.folder.path(), [&sound.0]);
    assert_eq!(world.scan(&sound, 0..BYTES).await, BYTES);
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_hangs_is_passed_over() {
    let (world, (file, content)) = (World::new(u64::MAX), object("a", "1"));
    let (_hangs, released) = std::sync::mpsc::channel::<()>();
    world.cache.disk.write(Bytes::new(), move |_| _ = released.recv());
    let (entry, began) = (world.cache.entry(&file).unwrap(), tokio::time::Instant::now());
    for _ in 0..100 {
        let read = entry.read(0..9, async |_| Ok::<_, ()>(content.slice(..9))).await;
        assert_eq!(read, Ok(content.slice(..9)));
    }
    assert!(began.elapsed() < Duration::from_secs(1));
}

#[test]
fn a_busy_disk_gets_what_a_scan_still_holds_and_keeps_little_else_alive() {
    let disk = Disk::default();
    let (busy, released) = std::sync::mpsc::channel::<()>();
    disk.write(Bytes::new(), move |_| _ = released.recv());
    let (written, firsts) = std::sync::mpsc::channel();
    let write = |first: u8, length: usize| {
        let written = written.clone();
        disk.write(vec![first; length].into(), move |it| written.send(it[0]).unwrap())
    };
    write(1, disk::MAX_HELD_BYTES);
    let _still_read = write(2, 1000);
    write(3, 1000);
    drop(busy);
    disk.finish();
    assert_eq!(Vec::from_iter(firsts.try_iter()), [1, 2]);
}

#[tokio::test(start_paused = true)]
async fn a_file_that_is_evicted_during_its_scan_is_let_go_and_takes_no_more_room() {
    let (world, object, _clock) = (World::new(64 << 20), object("a", "1"), hold_the_clock());
    let entry = world.cache.entry(&object.0).unwrap();
    let read = async |range: Range<u64>| {
        let fetch =
            async |it: Range<u64>| Ok::<_, ()>(object.1.slice(it.start as usize..it.end as usize));
        assert_eq!(entry.read(range.clone(), &fetch).await, fetch(range).await);
        world.cache.disk.finish();
        room::left(world.folder.path())
    };
    let left = read(0..4096).await;
    fs::remove_file(world.path(&object)).unwrap();
    assert_eq!(read(4096..BYTES).await, left);
    let open = fs::read_dir("/proc/self/fd").unwrap().flat_map(|it| fs::read_link(it?.path()));
    assert_eq!(open.filter(|it| it.starts_with(world.folder.path())).count(), 0);
}
