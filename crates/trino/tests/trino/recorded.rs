//! Every query of `cases` gives what Trino gave. `scripts/record-trino` asks Trino again.

use std::fs;
use std::path::Path;

use serde_json::Value;

use crate::harness::rows;

/// Two machines' libraries may round a logarithm differently, or add doubles in another order.
fn is_near(a: &Value, b: &Value) -> bool {
    match (a, b) {
        (Value::Array(a), Value::Array(b)) => {
            a.len() == b.len() && a.iter().zip(b).all(|(a, b)| is_near(a, b))
        }
        _ if let (Some(a), Some(b)) = (a.as_f64(), b.as_f64()) => (a - b).abs() <= 1e-14 * a.abs(),
        _ => a == b,
    }
}

async fn replay(name: &str) {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/trino");
    let read = |path: String| fs::read_to_string(folder.join(path)).unwrap();
    let (cases, answers) =
        (read(format!("cases/{name}.sql")), read(format!("answers/{name}.jsonl")));
    let (mut with, mut wrong, mut lines) = (String::new(), Vec::new(), answers.lines());
    let digest = const_hex::encode(<sha2::Sha256 as sha2::Digest>::digest(cases));
    assert!(lines.next().unwrap().contains(&digest), "run `scripts/record-trino`");
    for line in lines {
        let record: Value = serde_json::from_str(line).unwrap();
        if let Some(tables) = record["with"].as_str() {
            with = tables.to_owned();
            continue;
        }
        let sql = record["sql"].as_str().unwrap();
        let (mut got, mut expected) =
            match (rows(&format!("{with} {sql}")).await, record["rows"].as_array()) {
                (Err(_), None) => continue,
                (Ok(got), Some(expected)) => (got, expected.clone()),
                (Ok(_), None) => {
                    wrong.push(format!("{sql}\n    must fail: {}", record["error"]));
                    continue;
                }
                (Err(error), Some(_)) => {
                    wrong.push(format!("{sql}\n    {error:?}"));
                    continue;
                }
            };
        if !sql.ends_with("-- ordered") {
            [&mut got, &mut expected]
                .into_iter()
                .for_each(|it| it.sort_by_cached_key(Value::to_string));
        }
        let agree = |a: &Value, b: &Value| a == b || sql.ends_with("-- near") && is_near(a, b);
        if got.len() != expected.len() {
            wrong.push(format!("{sql}\n    {} rows, and not {}", got.len(), expected.len()));
        } else if let Some((got, expected)) = got.iter().zip(&expected).find(|(a, b)| !agree(a, b))
        {
            wrong.push(format!("{sql}\n    {got}, and not {expected}"));
        }
    }
    assert!(wrong.is_empty(), "{} differ:\n{}", wrong.len(), wrong.join("\n"));
}

macro_rules! replays {
    ($($name:ident)*) => {$(
        #[tokio::test]
        async fn $name() {
            replay(stringify!($name)).await;
        }
    )*};
}

replays!(arrays casts json numbers queries text times);
