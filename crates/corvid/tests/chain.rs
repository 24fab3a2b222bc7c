//! The generator against its own answers, with the real decoders in between.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use datafusion::prelude::{ParquetReadOptions, SessionContext};
use rebundle_corvid::{Chain, DOZEN, Digests, ERC20_TRANSFERS, HotAt, digest_dir};
use tempfile::{TempDir, tempdir};

fn small() -> Chain {
    Chain { bundles: 4, first_block: 17_000, mean_rows: 5_000, ..Chain::default() }
}

async fn written(chain: &Chain) -> (TempDir, SessionContext) {
    let (dir, session) = (tempdir().unwrap(), SessionContext::new());
    chain.write(&dir).unwrap();
    rebundle_abi::register(&session, &BTreeMap::new()).unwrap();
    for table in fs::read_dir(&dir).unwrap().map(Result::unwrap) {
        let (name, folder) = (table.file_name(), format!("{}/", table.path().display()));
        let options = ParquetReadOptions::default();
        session.register_parquet(name.to_str().unwrap(), folder, options).await.unwrap();
    }
    (dir, session)
}

async fn digests(session: &SessionContext, sql: &str) -> Digests {
    let out = tempdir().unwrap();
    let frame = session.sql(sql).await.unwrap();
    frame.write_parquet(&format!("{}/", out.path().display()), <_>::default(), None).await.unwrap();
    digest_dir(&out).unwrap()
}

async fn count(session: &SessionContext, from: &str) -> i64 {
    let frame = session.sql(&format!("SELECT count(*) FROM {from}")).await.unwrap();
    frame.collect().await.unwrap()[0].column(0).as_primitive::<Int64Type>().value(0)
}

#[tokio::test]
async fn the_dozen_give_the_expected_rows_in_every_layout() {
    let awkward = Chain { hex: true, unsorted: true, row_group_rows: 700, seed: 2, ..small() };
    for chain in [small(), awkward] {
        let (_dir, session) = written(&chain).await;
        let logs = count(&session, "logs").await as f64;
        for (index, decoder) in DOZEN.iter().enumerate() {
            let expected = chain.expected(decoder);
            assert_eq!(digests(&session, decoder.sql).await, expected, "{}", decoder.name);
            let share = expected.values().map(|digest| digest.rows).sum::<u64>() as f64 / logs;
            let wanted = if index < 3 { 0.42..0.47 } else { 0.04..0.06 };
            assert!(wanted.contains(&share), "{} keeps {share} of the logs", decoder.name);
        }
    }
}

#[tokio::test]
async fn digests_notice_every_kind_of_wrong_answer() {
    let (_dir, session) = written(&small()).await;
    let (sql, expected) = (ERC20_TRANSFERS.sql, small().expected(&ERC20_TRANSFERS));
    let agree = |found: &Digests| {
        found.len() == expected.len()
            && found.values().zip(expected.values()).all(|(a, b)| a.equals_but_for_rounding(b))
    };
    for wrong in [
        format!("{sql} AND log_index <> 3"),
        format!("{sql} UNION ALL {sql} AND log_index = 3"),
        sql.replace("transfer.from", "transfer.to"),
        sql.replace("AS token", "AS contract"),
        sql.replace(") AS amount_f64", ") * 1.0000001 AS amount_f64"),
        sql.replace("    log_index,", "    log_index + 1 AS log_index,"),
    ] {
        assert!(!agree(&digests(&session, &wrong).await), "{wrong}");
    }
    let rounded =
        digests(&session, &sql.replace(") AS amount_f64", ") / 3 * 3 AS amount_f64")).await;
    assert!(agree(&rounded) && rounded != expected);
}

#[tokio::test]
async fn transactions_and_blocks_join_to_the_logs() {
    let (_dir, session) = written(&Chain { transactions: true, blocks: true, ..small() }).await;
    let joined = "logs JOIN transactions USING (block_number, transaction_index, transaction_hash)
                  JOIN blocks ON blocks.block_number = logs.block_number";
    let logs = count(&session, "logs").await;
    assert_eq!(count(&session, joined).await, logs);
    assert_eq!(count(&session, "(SELECT DISTINCT block_number, log_index FROM logs)").await, logs);
    assert_eq!(count(&session, "blocks").await, 4_000);
    let calls = "transactions WHERE decode_call('transfer(address,uint256)', input) IS NOT NULL";
    assert!(count(&session, calls).await > logs / 10);
}

#[tokio::test]
async fn hot_bundles_are_where_they_were_asked_for() {
    for (hot_at, first_block) in [(HotAt::First, 17_000), (HotAt::Last, 20_000)] {
        let (_dir, session) = written(&Chain { hot: 1, hot_at, mean_rows: 100, ..small() }).await;
        let hot = format!("logs WHERE block_number BETWEEN {first_block} AND {first_block} + 999");
        assert_eq!(count(&session, &hot).await, 4_000);
    }
}

#[test]
fn a_seed_fixes_every_byte() {
    let file = |seed| {
        let dir = tempdir().unwrap();
        Chain { seed, ..small() }.write(&dir).unwrap();
        fs::read(dir.path().join("logs/corvid__logs__00018000_to_00018999.parquet")).unwrap()
    };
    assert!(file(1) == file(1) && file(1) != file(2));
}

#[test]
fn impossible_chains_are_refused_before_anything_is_written() {
    let dir = tempdir().unwrap();
    for chain in [
        Chain { first_block: 1_500, ..small() },
        Chain { bundles: u64::MAX, ..small() },
        Chain { hot: 5, ..small() },
        Chain { hot_share: Some(1.5), ..small() },
        Chain { row_group_rows: 0, ..small() },
    ] {
        assert!(chain.write(&dir).unwrap_err().is::<rebundle_model::Problem>());
    }
    assert!(!Path::exists(&dir.path().join("logs")));
}

#[test]
fn an_earlier_chain_is_replaced_whole_or_left_alone() {
    let dir = tempdir().unwrap();
    let first = Chain { bundles: 3, blocks: true, ..small() };
    first.write(&dir).unwrap();
    let file = || fs::read(dir.path().join("logs/corvid__logs__00018000_to_00018999.parquet"));
    let before = file().unwrap();

    let second = Chain { seed: 99, ..first };
    for (chain, leftover) in [
        (Chain { bundles: 2, ..second.clone() }, "logs/corvid__logs__00019000"),
        (Chain { blocks: false, ..second.clone() }, "blocks/corvid__blocks__00017000"),
    ] {
        let refusal = chain.write(&dir).unwrap_err().to_string();
        assert!(refusal.contains(leftover) && file().unwrap() == before, "{refusal}");
    }
    second.write(&dir).unwrap();
    assert!(file().unwrap() != before);
}
