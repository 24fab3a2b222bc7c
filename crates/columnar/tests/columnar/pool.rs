//! Scans and writers that share one pool, on a distant store. Time is virtual.

use std::time::Duration;

use futures::future::try_join_all;
use rebundle_columnar::{FileWriter, Io, Limits, Scan, ScanOptions};
use tokio::time::Instant;

use crate::heap::peak;
use crate::reader::{hashes, import_hashes};
use crate::support::{Watched, write_options};

const MIB: usize = 1 << 20;
const LATENCY: Duration = Duration::from_millis(100);

fn pool(total: usize, read_ahead: usize) -> Io {
    let io = Io::default();
    io.set_limits(Limits { total, read_ahead });
    io
}

/// Writes these rows to each of `files`, in turn. Returns how long the writers waited.
async fn write(
    io: &Io,
    latency: Duration,
    files: usize,
    rows: &arrow::array::RecordBatch,
) -> Duration {
    let (store, options) = (Watched::with_latency(latency), write_options(rows, 12 * MIB));
    let open = |at: usize| FileWriter::new(store.clone(), at.to_string(), &options).unwrap();
    let mut writers: Vec<_> = (0..files).map(|at| open(at).with_io(io.clone())).collect();
    let began = Instant::now();
    for start in (0..rows.num_rows()).step_by(10_000) {
        for writer in &mut writers {
            writer.write(&rows.slice(start, 10_000)).await.unwrap();
        }
    }
    let waited = began.elapsed();
    let stored = try_join_all(writers.into_iter().map(FileWriter::finish)).await.unwrap();
    assert!(stored.iter().flatten().all(|file| file.rows as usize == rows.num_rows()));
    waited
}

#[tokio::test(start_paused = true)]
async fn a_writer_does_not_wait_for_requests_while_there_is_memory() {
    assert_eq!(write(&pool(200 * MIB, 0), LATENCY, 1, &hashes(900_000)).await, Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn twelve_writers_stay_within_their_pool() {
    let rows = hashes(1_000_000);
    for latency in [LATENCY, Duration::from_secs(20)] {
        let (_, heap) = peak(write(&pool(192 * MIB, 0), latency, 12, &rows)).await;
        assert!(heap < 200 * MIB, "{heap}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_scan_borrows_to_hide_latency_but_not_on_a_slow_line_or_a_near_store() {
    let read = async |latency, read_ahead| {
        let (input, options) =
            import_hashes(&Watched::with_latency(latency), 4_000_000, 50_000).await;
        let io = pool(100 * MIB, read_ahead);
        let options = ScanOptions { memory: 16 * MIB, io, read_ahead, ..options };
        peak(async {
            let (mut scan, began) = (Scan::start(vec![input], options), Instant::now());
            while scan.next().await.unwrap().is_some() {}
            began.elapsed()
        })
        .await
    };
    let ((alone, _), (borrowing, heap)) = (read(LATENCY, 0).await, read(LATENCY, 32 * MIB).await);
    assert!(borrowing < alone / 3 && heap < 48 * MIB, "{alone:?}, then {borrowing:?} in {heap}");
    println!("{alone:?}, then {borrowing:?}");
    for latency in [Duration::from_secs(5), Duration::from_millis(1)] {
        let (_, heap) = read(latency, 32 * MIB).await;
        assert!(heap < 16 * MIB, "{heap}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_scan_borrows_for_row_groups_that_its_own_share_would_read_in_windows() {
    let read = async |read_ahead| {
        let (input, options) =
            import_hashes(&Watched::with_latency(LATENCY), 4_000_000, 250_000).await;
        let io = pool(100 * MIB, read_ahead);
        let options = ScanOptions { memory: 20 * MIB, io, read_ahead, ..options };
        peak(async {
            let (mut scan, began) = (Scan::start(vec![input], options), Instant::now());
            while scan.next().await.unwrap().is_some() {}
            began.elapsed()
        })
        .await
    };
    let ((alone, _), (borrowing, heap)) = (read(0).await, read(64 * MIB).await);
    println!("{alone:?}, then {borrowing:?} in {heap}");
    assert!(borrowing < alone / 2 && heap < 84 * MIB, "{alone:?}, then {borrowing:?} in {heap}");
}
