//! Each function gives a row the same value whether its arguments are constants or columns.

use arrow::datatypes::{DataType, Field, IntervalUnit, TimeUnit};
use datafusion::logical_expr::type_coercion::functions::fields_with_udf;
use datafusion::logical_expr::{ScalarUDF, Volatility};
use itertools::{Itertools, repeat_n};
use rebundle_sql::Select;

use crate::harness::{rows, session};

const MOST_ARGUMENTS: usize = 4;
/// Of the lists of types that a function takes, for each number of arguments.
const MOST_SIGNATURES: usize = 3;
const ROWS: usize = 6;

/// Texts are in sets, since most functions that take a word know only a few.
const TEXTS: [&str; 7] = [
    "'a,b,A';'a';',';'';NULL::TEXT",
    "'day';'month';'hour'",
    "'ASC';'DESC';'NULLS FIRST';'NULLS LAST'",
    "'2024-02-03';'%Y-%m-%d';'%Y-%d-%m'",
    "'md5';'sha256';'hex';'base64'",
    "'Ii';'i';'g'",
    "'UTC';'Asia/Tokyo'",
];

fn samples() -> [(DataType, &'static str); 9] {
    let list = |item| DataType::new_list(item, true);
    [
        (DataType::Int64, "2;1;3;0;-1;NULL::BIGINT"),
        (DataType::Utf8, TEXTS[0]),
        (DataType::Float64, "2.125;0.5;-7.0;NULL::DOUBLE"),
        (list(DataType::Int64), "[2, 1, 2];[3, NULL, 1];[]::BIGINT[];NULL::BIGINT[];[1, 5, 0]"),
        (list(list(DataType::Int64)), "[[2], [1, 3]];[NULL, [1]];[]::BIGINT[][];NULL::BIGINT[][]"),
        (list(DataType::Utf8), "['a', ','];[NULL, 'b'];['']"),
        (
            DataType::Timestamp(TimeUnit::Nanosecond, None),
            "TIMESTAMP '2024-02-28 01:02:03';TIMESTAMP '2024-03-02 00:00:00';NULL::TIMESTAMP",
        ),
        (DataType::Date32, "DATE '2024-02-27';DATE '2024-03-02';NULL::DATE"),
        (DataType::Interval(IntervalUnit::MonthDayNano), "INTERVAL '1 day';INTERVAL '2 days'"),
    ]
}

/// For each way to call `function`, the samples of each argument. Those that need no cast go first.
fn signatures(function: &ScalarUDF) -> Vec<Vec<&'static str>> {
    let samples = samples();
    let with = |count| {
        let taken = repeat_n(&samples, count).multi_cartesian_product().filter_map(|arguments| {
            let given =
                arguments.iter().map(|it| Field::new("", it.0.clone(), true).into()).collect_vec();
            let taken = fields_with_udf(&given, function).ok()?;
            let is_cast =
                |(a, b): (&DataType, &DataType)| a != b && !(a.is_string() && b.is_string());
            let casts =
                given.iter().zip(&taken).filter(|(a, b)| is_cast((a.data_type(), b.data_type())));
            Some((casts.count(), arguments.iter().map(|it| it.1).collect_vec()))
        });
        taken.min_set_by_key(|it| it.0).into_iter().take(MOST_SIGNATURES).map(|it| it.1)
    };
    let reworded = |(all, texts): (Vec<&'static str>, &'static str)| {
        all.into_iter().map(|it| if it == TEXTS[0] { texts } else { it }).collect_vec()
    };
    // It takes any text for a zone, but its result could not be shown.
    let texts =
        TEXTS.into_iter().filter(|it| function.name() != "from_unixtime" || it.contains("UTC"));
    let all = (1..=MOST_ARGUMENTS).flat_map(with).cartesian_product(texts);
    all.filter(|(all, texts)| all.len() > 1 || *texts == TEXTS[0]).map(reworded).unique().collect()
}

/// `None` if it takes no such columns, or too few of these values.
async fn agrees(name: &str, samples: &[&str]) -> Option<Result<(), String>> {
    let all = samples.iter().map(|it| it.split(';')).multi_cartesian_product().collect_vec();
    let (mut table, mut expected) = (Vec::new(), Vec::new());
    // A prime stride changes every argument from row to row.
    for row in (0..all.len().min(2 * ROWS)).map(|at| all[at * 263 % all.len()].join(", ")) {
        if table.len() < ROWS
            && let Ok(value) = rows(&format!("SELECT {}, {name}({row})", table.len())).await
        {
            table.push(format!("({}, {row})", table.len()));
            expected.push(value);
        }
    }
    let columns = (0..samples.len()).map(|at| format!("c{at}")).join(", ");
    let sql =
        format!("SELECT n, {name}({columns}) FROM (VALUES {}) v(n, {columns})", table.join(", "));
    let (got, expected) = (rows(&sql).await.ok()?, expected.join(" "));
    Some(
        (got == expected)
            .then_some(())
            .ok_or(format!("{sql}\n  got      {got}\n  expected {expected}")),
    )
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn columns_give_what_their_rows_give_as_constants() {
    let session = session(&Select::parse("SELECT 1").unwrap()).unwrap();
    let functions = session.scalar_functions().values().unique_by(|it| it.name()).filter(|it| {
        it.signature().volatility != Volatility::Volatile && it.name() != "arrow_typeof"
    });
    let calls =
        functions.flat_map(|it| signatures(it).into_iter().map(|all| (it.name().to_owned(), all)));
    let tasks = calls.map(|(name, all)| tokio::spawn(async move { agrees(&name, &all).await }));
    let outcomes = futures::future::join_all(tasks).await.into_iter();
    let outcomes =
        outcomes.filter_map(|it| it.unwrap_or_else(|panic| Some(Err(panic.to_string()))));
    let (right, wrong): (Vec<_>, Vec<_>) = outcomes.partition_result();
    assert!(wrong.is_empty() && right.len() > 400, "{} agree\n{}", right.len(), wrong.join("\n"));
}
