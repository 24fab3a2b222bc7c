//! The files that pass between stages.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arrow::array::{ArrayRef, AsArray, RecordBatch, UInt64Array};
use arrow::datatypes::UInt64Type;
use futures::TryStreamExt;
use object_store::memory::InMemory;
use rebundle_columnar::{Io, PartialWriter, read_partials};
use rebundle_model::BlockRange;

const ROWS: u64 = 1_000_000;
const WANTED: BlockRange = BlockRange { start: 301, end: 342 };

fn place(row: u64) -> u64 {
    row * 7919 % 1000
}

/// How many reads it takes to get the wanted rows. Those of each place must be in their order.
async fn reads(merges: bool) -> u64 {
    let (store, scratch) = (Arc::new(InMemory::new()), tempfile::tempdir().unwrap());
    let io = Io::on(tokio::runtime::Handle::current());
    let batch = |start: u64| {
        let rows: ArrayRef = Arc::new(UInt64Array::from_iter_values(start..start + 10_000));
        RecordBatch::try_from_iter([("row", rows)]).unwrap()
    };
    let mut writer =
        PartialWriter::new(store.clone(), "partial", &batch(0).schema(), 1 << 20, io.clone())
            .unwrap();
    if merges {
        writer = writer.merging_in(scratch.path());
    }
    for start in (0..ROWS).step_by(10_000) {
        let places = Vec::from_iter((start..start + 10_000).map(place));
        writer.write(&batch(start), &places).await.unwrap();
    }
    let (file, reads) = (writer.finish().await.unwrap().unwrap(), Arc::new(AtomicU64::new(0)));
    let counter = Arc::clone(&reads);
    let count = move |_| _ = counter.fetch_add(1, Ordering::Relaxed);
    let found: Vec<_> =
        read_partials(store, vec![file], WANTED, io, count).try_collect().await.unwrap();
    let found = found.iter().flat_map(|it| it.column(0).as_primitive::<UInt64Type>().values());
    let due = (0..ROWS).filter(|it| (WANTED.start..WANTED.end).contains(&place(*it)));
    let [mut found, mut due] = [Vec::from_iter(found.copied()), Vec::from_iter(due)];
    [&mut found, &mut due].into_iter().for_each(|rows| rows.sort_by_key(|it| place(*it)));
    assert!(found == due);
    reads.load(Ordering::Relaxed)
}

#[tokio::test]
async fn merged_runs_are_read_with_few_requests_and_keep_their_order() {
    assert_eq!([reads(false).await, reads(true).await], [20, 2]);
}
