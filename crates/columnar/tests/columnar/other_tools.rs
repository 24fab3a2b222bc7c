//! pyarrow, DuckDB and Polars read our file and write their own, which we read in turn.

use std::process::Command;
use std::sync::Arc;

use arrow::datatypes::DataType;
use rebundle_columnar::{Error, conform, target_schema, to_text};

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

#[tokio::test]
async fn an_int96_timestamp_is_read_exactly_or_refused() {
    let python = std::env::var("REBUNDLE_TEST_PYTHON").unwrap();
    let read = async |year: u32, options: &str| {
        let script = format!(
            "import datetime, sys, pyarrow as pa, pyarrow.parquet as pq
table = pa.table({{'at': [[None, datetime.datetime({year}, 1, 2)]]}})
pq.write_table(table, sys.stdout.buffer, use_deprecated_int96_timestamps=True, {options})"
        );
        let file = Command::new(&python).args(["-c", &script]).output().unwrap().stdout;
        let (input, options) = import(Arc::new(Watched::default()), "file", file.into()).await;
        let rows = read_all(vec![input], options).await?;
        Ok::<_, Error>(to_text(&rows["at"]).unwrap().value(0).to_owned())
    };
    for options in ["store_schema=False", "store_schema=False, use_dictionary=False"] {
        assert_eq!(read(2262, options).await.unwrap(), "[null, 2262-01-02T00:00:00]");
        for year in [1, 9999] {
            let error = read(year, options).await.unwrap_err();
            assert!(error.to_string().contains("outside the years 1677 to 2262"), "{error}");
        }
    }
    // The stored schema says that they are microseconds.
    assert_eq!(read(9999, "").await.unwrap(), "[null, 9999-01-02T00:00:00]");
}
