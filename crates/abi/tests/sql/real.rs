//! Real mainnet logs against other decoders' answers.

use std::fs;
use std::path::{Path, PathBuf};

use datafusion::prelude::ParquetReadOptions;

use crate::support::{TRANSFERS, rows, session};

pub fn real_data() -> PathBuf {
    let folder = std::env::var_os("REBUNDLE_REAL_DATA");
    folder.expect("REBUNDLE_REAL_DATA names a folder of real chain data").into()
}

/// Rows laid out as the expected files' are, without their last column.
async fn decoded(logs: &Path, transfers: &str) -> Vec<String> {
    let session = session();
    let options = ParquetReadOptions::default();
    session.register_parquet("logs", logs.to_str().unwrap(), options).await.unwrap();
    let sql = format!(
        "SELECT block_number, log_index, hex(transaction_hash), hex(token), hex(sender),
                hex(recipient), uint256_to_text(amount) FROM ({transfers})"
    );
    let mut rows = rows(&session, &sql).await;
    rows.sort();
    rows
}

fn expected(files: impl IntoIterator<Item = PathBuf>, topics: u8) -> Vec<String> {
    let text: String = files.into_iter().map(|file| fs::read_to_string(file).unwrap()).collect();
    let suffix = format!(",{topics}");
    let mut rows: Vec<_> =
        text.lines().filter_map(|l| l.strip_suffix(&suffix)).map(Into::into).collect();
    rows.sort();
    rows
}

#[tokio::test]
async fn real_data_gives_its_expected_erc20_transfers() {
    let real = real_data();
    for (chain, count) in [("ethereum", 472), ("base", 25), ("arbitrum", 10)] {
        let files = fs::read_dir(real.join(chain).join("expected_transfers")).unwrap();
        let expected = expected(files.map(|file| file.unwrap().path()), 3);
        assert_eq!(expected.len(), count);
        assert_eq!(decoded(&real.join(chain).join("logs/"), TRANSFERS).await, expected);
    }
}

#[tokio::test]
async fn an_original_file_of_real_data_gives_its_7800_transfers() {
    let real = real_data();
    let logs = real.join("original/ethereum__logs__blocks__18426253_to_18426303_example.parquet");
    let answers = real.join("original/computed_transfers_18426253_to_18426303.csv");
    let erc721 = TRANSFERS.replace("uint256 value", "uint256 indexed value");
    for (sql, topics, count) in [(TRANSFERS, 3, 7430), (&erc721, 4, 370)] {
        let expected = expected([answers.clone()], topics);
        assert_eq!(expected.len(), count);
        assert_eq!(decoded(&logs, sql).await, expected);
    }
}
