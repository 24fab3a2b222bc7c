//! Times writers that take batches in turn, as those of a shared scan do. Run it on a quiet machine:
//! `cargo run --release --example write [COLUMNS...]`, with columns as in [`tables::Table`].

#[allow(dead_code, reason = "only its store is used")]
#[path = "../../tests/columnar/support.rs"]
mod support;
mod tables;

use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use rebundle_columnar::FileWriter;
use rebundle_model::schema::ColumnType;

use crate::support::{Watched, write_options};
use crate::tables::{BUNDLE_ROWS, DOZEN, TEXT};

const ROUNDS: usize = 21;
/// What each of twelve writers gets in a slot of 512 MiB.
const MEMORY: usize = 17 << 20;

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let alone = |columns: String| (columns.clone(), vec![(0.45, &*columns.leak())]);
    let mut sets: Vec<_> = std::env::args().skip(1).map(alone).collect();
    if sets.is_empty() {
        sets = vec![("dozen".into(), DOZEN.into()), ("text".into(), TEXT.into())];
    }
    for (name, set) in sets {
        let tables = set.into_iter().zip(0..).map(|(table, seed)| tables::batches(table, seed));
        let (tables, mut rounds): (Vec<_>, _) = (tables.collect(), Vec::new());
        for _ in 0..ROUNDS {
            rounds.push(write_bundle(&tables).await);
        }
        rounds.sort();
        let ((time, bytes), rows) = (rounds[ROUNDS / 2], BUNDLE_ROWS as f64);
        let (time, bytes) = (time.as_nanos() as f64 / rows, bytes as f64 / rows);
        println!("{name}: {time:.1} ns and {bytes:.2} bytes a source row");
    }
}

async fn write_bundle(tables: &[Vec<RecordBatch>]) -> (Duration, u64) {
    let (store, start) = (Arc::new(Watched::default()), Instant::now());
    let open = |(batches, index): (&Vec<RecordBatch>, usize)| {
        let mut options = write_options(&batches[0], MEMORY);
        for column in &mut options.columns {
            if let ColumnType::Fixed(_) = column.ty {
                column.ty = ColumnType::Binary;
            }
        }
        FileWriter::new(store.clone(), index.to_string(), &options).unwrap()
    };
    let mut writers: Vec<_> = tables.iter().zip(0..).map(open).collect();
    for step in 0..tables[0].len() {
        for (writer, batches) in writers.iter_mut().zip(tables) {
            writer.write(&batches[step]).await.unwrap();
        }
    }
    let mut bytes = 0;
    for writer in writers {
        bytes += writer.finish().await.unwrap().expect("every table has rows").bytes;
    }
    (start.elapsed(), bytes)
}
