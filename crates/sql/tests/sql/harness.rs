//! Answers a query over a few small tables.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use datafusion::catalog::MemTable;
use datafusion::execution::SessionState;
use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::prelude::{DataFrame, SessionConfig, SessionContext};
use itertools::Itertools;
use rebundle_model::schema::Columns;
use rebundle_model::{Problem, UnixMillis};
use rebundle_sql::{Select, Table, problem};

const TABLES: [(&str, &str); 5] = [
    ("staging.blocks", "(VALUES (7, 1)) v(block_number, gas)"),
    ("blocks", "(VALUES (7, 100), (8, 200), (9, 300)) v(block_number, gas)"),
    (
        "txs",
        "(VALUES (7, 0, 1, 2), (7, 1, 2, 1), (8, 0, 1, 3), (9, 0, 3, 3)) \
         v(block_number, tx, sender, target)",
    ),
    (
        "events",
        "(VALUES (7, 0, 1, 10), (7, 0, 2, 11), (7, 1, 2, 10), (8, 0, 1, 10), (8, 0, 3, 12)) \
         v(block_number, tx, address, pool)",
    ),
    (
        "calls",
        "(VALUES (7, 0, 2, 10), (7, 1, 2, 11), (8, 0, 1, 11), (9, 0, 3, 12), (9, 0, 1, 10)) \
         v(block_number, tx, address, pool)",
    ),
];

pub fn session(select: &Select) -> Result<SessionState, Problem> {
    let config = SessionConfig::new().with_target_partitions(1);
    select.session(config, &RuntimeEnv::default(), &BTreeMap::new(), UnixMillis(0))
}

/// The rows in sorted order, as `1|a 2|b`, or `error: ` and the cause.
pub async fn answer(sql: &str) -> String {
    rows(sql).await.unwrap_or_else(|problem| format!("error: {}", problem.message))
}

pub async fn rows(sql: &str) -> Result<String, Problem> {
    rows_of(Select::parse(sql)?, 1).await
}

/// With several `partitions`, joins are planned as those of large tables are.
pub async fn rows_of(select: Select, partitions: usize) -> Result<String, Problem> {
    let mut tables = BTreeMap::new();
    for (name, values) in TABLES {
        let frame = SessionContext::new().sql(&format!("SELECT * FROM {values}")).await.unwrap();
        let batches = frame.collect().await.unwrap();
        let table = MemTable::try_new(batches[0].schema(), vec![batches]).unwrap();
        let columns = Columns::Imported(Vec::new());
        tables.insert(name.parse().unwrap(), Table { rows: Arc::new(table), columns });
    }
    let mut session = session(&select)?;
    if partitions > 1 {
        let options = session.config_mut().options_mut();
        options.execution.target_partitions = partitions;
        options.optimizer.hash_join_single_partition_threshold = 0;
        options.optimizer.hash_join_single_partition_threshold_rows = 0;
    }
    let (plan, _) = select.plan(&session, &tables).await?;
    let batches = DataFrame::new(session, plan).collect().await.map_err(problem)?;
    Ok(batches.iter().flat_map(text_rows).sorted().join(" "))
}

fn text_rows(batch: &RecordBatch) -> Vec<String> {
    let options = FormatOptions::new().with_null("null");
    let columns = batch.columns().iter().map(|it| ArrayFormatter::try_new(it, &options).unwrap());
    let columns = columns.collect_vec();
    (0..batch.num_rows()).map(|row| columns.iter().map(|it| it.value(row)).join("|")).collect()
}

/// Reports every query that differs. An expected error need only be the start of the real one.
pub async fn expect(cases: &[(&str, &str)]) {
    let mut wrong = Vec::new();
    for (sql, expected) in cases {
        let got = answer(sql).await;
        if !agrees(&got, expected) {
            wrong.push(format!("{sql}\n  got      {got}\n  expected {expected}"));
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

pub fn agrees(got: &str, expected: &str) -> bool {
    got == expected || expected.starts_with("error: ") && got.starts_with(expected)
}
