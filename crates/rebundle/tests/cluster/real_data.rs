//! Real logs decode to what other projects' decoders made of them.

use std::fs;
use std::path::{Path, PathBuf};

use alloy_primitives::U256;
use rebundle_testkit::{Cluster, STANDARD_FAULTS};

pub const COLUMNS: [&str; 7] =
    ["block_number", "log_index", "transaction_hash", "token", "sender", "recipient", "amount"];

pub fn folder() -> PathBuf {
    let real = std::env::var_os("REBUNDLE_REAL_DATA");
    real.expect("REBUNDLE_REAL_DATA names a folder of real chain data").into()
}

/// The ERC-20 rows of a folder of CSV files, with every hash, address and amount in bare hex.
pub fn expected_transfers(folder: &Path) -> Vec<Vec<String>> {
    let mut rows = Vec::new();
    for file in fs::read_dir(folder).unwrap() {
        for record in csv::Reader::from_path(file.unwrap().path()).unwrap().records() {
            let mut row: Vec<_> =
                record.unwrap().iter().map(|cell| cell.replace("0x", "")).collect();
            let topics = row.pop().unwrap();
            if topics == "3" {
                row[6] = format!("{:064x}", row[6].parse::<U256>().unwrap());
                rows.push(row);
            }
        }
    }
    rows.sort_unstable();
    rows
}

#[test]
fn real_logs_decode_to_exactly_the_expected_transfers_under_the_standard_faults() {
    let real = folder();
    let cluster = Cluster::start("");
    cluster.ok(STANDARD_FAULTS);
    cluster.write("transfers.sql", include_str!("../../../../examples/erc20_transfers.sql"));
    for (chain, transfers) in [("ethereum", 472), ("base", 25), ("arbitrum", 10)] {
        cluster.ok(&format!("import logs '{}' --replace", real.join(chain).join("logs").display()));
        cluster.ok(&format!("run transfers.sql --into {chain}.transfers --skip-gaps"));
        let rows = cluster.rows(&format!("{chain}.transfers"), &COLUMNS);
        assert_eq!(rows.len(), transfers, "{chain}");
        assert_eq!(rows, expected_transfers(&real.join(chain).join("expected_transfers")));
    }
}
