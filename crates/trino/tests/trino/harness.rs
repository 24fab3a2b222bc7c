//! Answers a query that reads no table.

use std::collections::BTreeMap;

use arrow::array::{Array, AsArray};
use arrow::datatypes::{DataType, Float32Type, Float64Type};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::prelude::{DataFrame, SessionConfig};
use rebundle_model::plan::{Dialect, Function, Language};
use rebundle_model::{Problem, UnixMillis};
use rebundle_sql::{Select, problem};
use serde_json::{Value, json};

#[derive(Debug)]
pub enum Error {
    Refused(Problem),
    Failed(Problem),
}

pub async fn rows(sql: &str) -> Result<Vec<Value>, Error> {
    let function = Function { dialect: Dialect::Trino, ..Function::new(Language::Sql, sql) };
    let planning = async {
        let (select, config) =
            (Select::of(&function)?, SessionConfig::new().with_target_partitions(1));
        let session =
            select.session(config, &RuntimeEnv::default(), &BTreeMap::new(), UnixMillis(1500))?;
        let (plan, _) = select.plan(&session, &BTreeMap::new()).await?;
        Ok(DataFrame::new(session, plan))
    };
    let frame = planning.await.map_err(Error::Refused)?;
    let batches = frame.collect().await.map_err(|it| Error::Failed(problem(it)))?;
    let rows = batches.iter().flat_map(|batch| {
        (0..batch.num_rows()).map(|row| batch.columns().iter().map(|it| cell(it, row)).collect())
    });
    Ok(rows.collect())
}

/// As `testing/fuzz/generator/trino_server.py` writes Trino's.
fn cell(column: &dyn Array, row: usize) -> Value {
    let all = |items: &dyn Array| (0..items.len()).map(|at| cell(items, at)).collect::<Vec<_>>();
    // Reading a double may change its last digit, as it has the recorded one's.
    let read = |text: &str| serde_json::from_str(text).unwrap();
    let double = |it: f64| {
        if it.is_finite() {
            read(&json!(it).to_string())
        } else {
            json!(it.to_string().to_lowercase())
        }
    };
    match column.data_type() {
        _ if column.logical_nulls().is_some_and(|it| it.is_null(row)) => Value::Null,
        DataType::Float32 => double(column.as_primitive::<Float32Type>().value(row).into()),
        DataType::Float64 => double(column.as_primitive::<Float64Type>().value(row)),
        DataType::List(_) => all(&column.as_list::<i32>().value(row)).into(),
        DataType::Struct(_) => {
            column.as_struct().columns().iter().map(|it| cell(it, row)).collect()
        }
        DataType::Map(..) => {
            let mut entries = all(&column.as_map().value(row));
            entries.sort_by(|a, b| a[0].as_str().cmp(&b[0].as_str()));
            entries.into()
        }
        _ => {
            let time = Some("%Y-%m-%d %H:%M:%S%.6f");
            let options =
                FormatOptions::new().with_timestamp_format(time).with_timestamp_tz_format(time);
            ArrayFormatter::try_new(column, &options).unwrap().value(row).to_string().into()
        }
    }
}
