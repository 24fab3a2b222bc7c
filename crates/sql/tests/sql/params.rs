//! A parameter is a value, wherever it stands.

use rebundle_model::plan::{Function, Language};
use rebundle_sql::Select;

use crate::harness::rows_of;

#[tokio::test]
async fn a_number_is_no_columns_position() {
    for (text, expected) in [
        ("SELECT gas FROM blocks ORDER BY $n, gas DESC LIMIT $n / $n", "300"),
        ("SELECT DISTINCT ON ($n) gas FROM blocks ORDER BY $n, gas DESC", "300"),
        ("SELECT count(*), $n - $n FROM blocks GROUP BY $n", "3|0"),
        ("SELECT c FROM (SELECT count(*) c, $n AS n FROM blocks GROUP BY $n ORDER BY $n)", "3"),
        ("SELECT count(*) FROM blocks GROUP BY ROLLUP ($n)", "3 3"),
        ("SELECT count(*) FROM txs GROUP BY ($n, tx)", "1 3"),
        ("SELECT first_value(gas ORDER BY $n, gas DESC) FROM blocks", "300"),
        ("SELECT rank() OVER (ORDER BY $n) FROM blocks", "1 1 1"),
    ] {
        for value in ["1", "8453"] {
            let params = [("n".into(), value.into())].into();
            let select =
                Select::of(&Function { params, ..Function::new(Language::Sql, text) }).unwrap();
            assert_eq!(rows_of(select, 1).await.as_deref(), Ok(expected), "{text}");
        }
    }
}
