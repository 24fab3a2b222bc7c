//! pyarrow, DuckDB and Polars read our file and write their own, which we read in turn.

use std::process::Command;
use std::sync::Arc;

use arrow::datatypes::DataType;
use rebundle_columnar::{Error, conform, target_schema};

use crate::random::Random;
use crate::size::changing_table;
use crate::support::{Watched, import, own_file, read_all, write_options};

#[tokio::test]
async fn other_tools_read_our_files_and_we_read_theirs() {
    let python = std::env::var("REBUNDLE_TEST_PYTHON")
        .expect("set REBUNDLE_TEST_PYTHON to a Python with pyarrow, duckdb and polars");
    let (dir, mut tables) = (tempfile::tempdir().unwrap(), Vec::new());
    let batches = [1, 600, 5000, 20_000, 70_000].into_iter().zip(0..).map(|(rows, seed)| {
        let (mut random, mut types) = (Random::new(seed), Random::flat_types());
        types.push(DataType::new_list(DataType::Binary, true));
        types.extend((0..4).map(|_| random.ty(1)));
        random.batch(&types, rows)
    });
    for (seed, batch) in batches.chain([changing_table()]).enumerate() {
        let options = write_options(&batch, 24 << 20);
        let file = own_file(std::slice::from_ref(&batch), &options).await;
        std::fs::write(dir.path().join(format!("{seed}.parquet")), file).unwrap();
        tables.push(conform(&batch, &target_schema(&options.columns)).unwrap());
    }
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/columnar/rewrite.py");
    assert!(Command::new(python).arg(script).arg(dir.path()).status().unwrap().success());

    let scan = async |file: Vec<u8>| {
        let (input, options) = import(Arc::new(Watched::default()), "file", file.into()).await;
        read_all(vec![input], options).await
    };
    let file = |name: &str| std::fs::read(dir.path().join(name)).unwrap();
    for (seed, expected) in tables.iter().enumerate() {
        for tool in ["pyarrow", "pyarrow-v2", "duckdb", "duckdb-v2", "polars"] {
            let read = scan(file(&format!("{seed}.{tool}"))).await.expect(tool);
            let read = conform(&read, expected.schema_ref()).unwrap();
            for field in expected.schema_ref().fields() {
                assert!(
                    read[field.name()] == expected[field.name()].clone(),
                    "{seed}.{tool}: {field}"
                );
            }
        }
    }

    let mut damaged = file("4.pyarrow");
    damaged[2000] ^= 1;
    let error = scan(damaged).await.unwrap_err();
    assert!(
        matches!(error, Error::Corrupt { .. }) && error.to_string().contains("checksum"),
        "{error}"
    );
}
