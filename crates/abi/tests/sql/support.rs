//! A session with a `logs` table, and results as text.

use std::collections::BTreeMap;
use std::sync::Arc;

use alloy_primitives::{U256, keccak256};
use arrow::array::{ArrayRef, BinaryViewArray, RecordBatch, UInt32Array};
use arrow::compute::concat_batches;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use datafusion::error::DataFusionError;
use datafusion::prelude::{DataFrame, SessionConfig, SessionContext};
use datafusion::sql::parser::{DFParserBuilder, Statement};
use datafusion::sql::sqlparser::ast::visit_expressions_mut;

pub const TRANSFERS: &str = include_str!("../../../../examples/erc20_transfers.sql");
pub const SWAPS: &str = include_str!("../../../../examples/uniswap_v3_swaps.sql");
pub const TRANSFER: &str = "'Transfer(address indexed from, address indexed to, uint256 value)'";
pub const LOG: &str = "topic0, topic1, topic2, topic3, data";

/// Topics and data.
pub type Log = (Vec<Vec<u8>>, Vec<u8>);

pub fn word(value: u128) -> Vec<u8> {
    U256::from(value).to_be_bytes_vec()
}

pub fn topic(signature: &str) -> Vec<u8> {
    keccak256(signature).to_vec()
}

pub fn transfer(from: u128, to: u128, data: Vec<u8>) -> Log {
    (vec![topic("Transfer(address,address,uint256)"), word(from), word(to)], data)
}

pub fn session() -> SessionContext {
    session_with_abis(&BTreeMap::new())
}

pub fn session_with_abis(abis: &BTreeMap<String, String>) -> SessionContext {
    // The dialect leaves those rules out too.
    let config = SessionConfig::new()
        .with_target_partitions(1)
        .set_bool("datafusion.optimizer.enable_leaf_expression_pushdown", false);
    let session = SessionContext::new_with_config(config);
    rebundle_abi::register(&session, abis).unwrap();
    session
}

pub fn batch(logs: &[Log]) -> RecordBatch {
    let numbers: ArrayRef = Arc::new(UInt32Array::from_iter_values(0..logs.len() as u32));
    let bytes = |value: &dyn Fn(&Log) -> Option<Vec<u8>>| -> ArrayRef {
        Arc::new(logs.iter().map(value).collect::<BinaryViewArray>())
    };
    let topic = |index: usize| bytes(&|log| log.0.get(index).cloned());
    RecordBatch::try_from_iter([
        ("block_number", numbers.clone()),
        ("log_index", numbers),
        ("transaction_hash", bytes(&|_| Some(vec![0x11; 32]))),
        ("address", bytes(&|_| Some(vec![0x22; 20]))),
        ("topic0", topic(0)),
        ("topic1", topic(1)),
        ("topic2", topic(2)),
        ("topic3", topic(3)),
        ("data", bytes(&|log| Some(log.1.clone()))),
    ])
    .unwrap()
}

pub fn with_logs(logs: &[Log]) -> SessionContext {
    let session = session();
    session.register_batch("logs", batch(logs)).unwrap();
    session
}

pub async fn frame(session: &SessionContext, sql: &str) -> Result<DataFrame, DataFusionError> {
    let mut parser = DFParserBuilder::new(rebundle_abi::tokenize(sql)?).build()?;
    let mut statement = parser.parse_statement()?;
    if let Statement::Statement(query) = &mut statement {
        let _ = visit_expressions_mut(query, rebundle_abi::keep_wide_numbers);
    }
    let state = session.state();
    let (plan, _) = rebundle_abi::plan(&state, statement, Default::default(), Ok).await?;
    Ok(DataFrame::new(state, plan))
}

pub async fn query(session: &SessionContext, sql: &str) -> RecordBatch {
    let frame = frame(session, sql).await.unwrap_or_else(|error| panic!("{sql}: {error}"));
    let planned = frame.schema().inner().clone();
    let batches = frame.collect().await.unwrap_or_else(|error| panic!("{sql}: {error}"));
    let schema = batches.first().map_or(planned, RecordBatch::schema);
    let batch = concat_batches(&schema, &batches).unwrap();
    batch.columns().iter().for_each(|column| column.to_data().validate_full().unwrap());
    batch
}

/// Each row, with commas between its values. Binary is shown as bare hex.
pub async fn rows(session: &SessionContext, sql: &str) -> Vec<String> {
    let batch = query(session, sql).await;
    let options = FormatOptions::new().with_null("null");
    let columns = batch.columns().iter().map(|c| ArrayFormatter::try_new(c, &options).unwrap());
    let columns: Vec<_> = columns.collect();
    let row = |row| columns.iter().map(|c| c.value(row).to_string()).collect::<Vec<_>>().join(",");
    (0..batch.num_rows()).map(row).collect()
}

/// The rows, with spaces between them, or the error.
pub async fn outcome(session: &SessionContext, sql: &str) -> String {
    match async { frame(session, sql).await?.collect().await }.await {
        Ok(_) => rows(session, sql).await.join(" "),
        Err(error) => error.to_string(),
    }
}

/// A session whose table `t` has `values` in its column `data`.
pub fn with_data(values: &[Vec<u8>]) -> SessionContext {
    let column: ArrayRef = Arc::new(BinaryViewArray::from_iter_values(values));
    let session = session();
    session.register_batch("t", RecordBatch::try_from_iter([("data", column)]).unwrap()).unwrap();
    session
}

/// The cause and hint with which planning refuses `sql`.
pub async fn refusal(session: &SessionContext, sql: &str) -> String {
    let planned = async { frame(session, sql).await?.into_optimized_plan() };
    let error = planned.await.err().unwrap_or_else(|| panic!("accepted: {sql}"));
    let DataFusionError::External(problem) = error.find_root() else { panic!("{sql}: {error}") };
    let problem = problem.downcast_ref::<rebundle_model::Problem>().unwrap();
    format!("{problem}; {}", problem.hint.as_ref().unwrap())
}
