//! Plans decode no more than they use, and rewriting them changes no result.

use arrow::array::RecordBatch;
use datafusion::physical_plan::displayable;
use datafusion::prelude::SessionContext;

use crate::support::*;

async fn physical_plan(session: &SessionContext, sql: &str) -> Vec<String> {
    let plan = frame(session, sql).await.unwrap().create_physical_plan().await.unwrap();
    let text = displayable(plan.as_ref()).indent(false).to_string();
    text.lines().map(|line| line.trim().to_owned()).collect()
}

#[tokio::test]
async fn the_filter_is_one_match_below_fields_that_read_one_column_each() {
    let session = with_logs(&[transfer(1, 2, word(3))]);
    let decode = format!("decode_event({TRANSFER}, {LOG})");
    let direct = format!("SELECT {decode}['to'] AS t FROM logs WHERE {decode} IS NOT NULL");
    let layered = format!(
        "WITH a AS (SELECT log_index, {decode} AS e FROM logs),
              b AS (SELECT * FROM a WHERE e IS NOT NULL)
         SELECT e.to AS t FROM b WHERE log_index > 0"
    );
    for sql in [TRANSFERS, SWAPS, &direct, &layered] {
        let plan = physical_plan(&session, sql).await;
        let [projections @ .., filter, _scan] = plan.as_slice() else { panic!("{plan:#?}") };
        assert!(filter.starts_with("FilterExec") && filter.contains("matches["), "{plan:#?}");
        assert!(projections.iter().any(|line| line.contains("read[")), "{plan:#?}");
        assert!(plan.iter().all(|line| !line.contains("decode")), "{plan:#?}");
    }
}

#[tokio::test]
async fn rewriting_changes_no_result() {
    let logs = [
        transfer(1, 2, word(3)),
        transfer(1, 2, vec![]),
        (vec![], vec![]),
        transfer(4, 2, word(5)),
    ];
    let session = with_logs(&logs);
    let view =
        format!("SELECT log_index AS i, data, decode_event({TRANSFER}, {LOG}) AS e FROM logs");
    // The same rows with the struct stored, which leaves nothing to rewrite.
    session.register_batch("stored", query(&session, &view).await).unwrap();
    for select in [
        "SELECT * FROM d",
        "SELECT i, e.to, e IS NULL FROM d",
        "SELECT e, e.value FROM d WHERE e IS NOT NULL",
        "SELECT e.to FROM d WHERE e IS NULL",
        "SELECT e.value FROM d WHERE e IS NOT NULL OR i = 1",
        "SELECT e.to FROM d WHERE e.value IS NOT NULL",
        "SELECT t FROM (SELECT i, e.to AS t FROM d WHERE e IS NOT NULL) WHERE t IS NOT NULL",
        "SELECT x.topic0, x.f.to FROM (SELECT i AS topic0, e AS f FROM d) x WHERE topic0 <> 0",
        "SELECT e.to, count(*), sum(uint256_to_double(e.value)) FROM d WHERE e IS NOT NULL GROUP BY 1",
        "SELECT e.to, count(e) FROM d GROUP BY e.to HAVING count(*) > 1",
        "SELECT DISTINCT e.to FROM d",
        "SELECT e.value FROM d WHERE e IS NOT NULL AND e.from <> e.to AND 1 / uint256_to_decimal(e.value) >= 0",
        "SELECT i, lag(e.from) OVER (ORDER BY i) FROM d WHERE e IS NOT NULL",
        "SELECT e.from FROM (SELECT * FROM d ORDER BY i LIMIT 2) WHERE e IS NOT NULL",
        "SELECT i FROM d WHERE e IS NOT NULL ORDER BY e.value DESC LIMIT 1",
        "SELECT a.i, b.e.from, b.e IS NULL FROM d a LEFT JOIN d b ON a.i = b.i + 1",
        "SELECT a.i, b.i FROM d a JOIN d b ON a.e.to = b.e.to WHERE a.e IS NOT NULL",
        "SELECT l.log_index, m.t FROM logs l
         LEFT JOIN (SELECT i, e.to AS t FROM d WHERE e IS NOT NULL) m ON l.log_index = m.i",
        "SELECT e.to FROM (SELECT e FROM d UNION ALL SELECT e FROM d) WHERE e IS NOT NULL",
        "SELECT e.to FROM d WHERE EXISTS (SELECT 1 FROM logs WHERE log_index = d.i + 1)",
        "SELECT i FROM d WHERE i IN (SELECT i FROM d WHERE e IS NULL)",
        "SELECT i, (SELECT count(*) FROM d x WHERE x.i = d.i AND x.e IS NOT NULL) FROM d",
        "SELECT r = r, e.to FROM (SELECT random() AS r, e FROM d) WHERE e IS NOT NULL",
    ] {
        let sorted = async |source: &str| {
            let mut rows = rows(&session, &format!("WITH d AS ({source}) {select}")).await;
            rows.sort();
            rows
        };
        assert_eq!(sorted(&view).await, sorted("SELECT * FROM stored").await, "{select}");
    }
}

/// Knowing the words' types costs a decoder nothing unless it calculates with them.
#[tokio::test]
async fn the_dozen_plan_as_they_would_without_types() {
    let session = session();
    let logs = batch(&[]);
    let index = ("transaction_index", logs.column(0).clone());
    let names = logs.schema_ref().fields().iter().map(|field| field.name().as_str());
    let columns = names.zip(logs.columns().iter().cloned()).chain([index]);
    session.register_batch("logs", RecordBatch::try_from_iter(columns).unwrap()).unwrap();
    let files =
        std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../bench/dozen")).unwrap();
    let files = files.map(|file| std::fs::read_to_string(file.unwrap().path()).unwrap());
    let dozen: Vec<_> = files.chain([TRANSFERS.into(), SWAPS.into()]).collect();
    assert_eq!(dozen.len(), 12);
    for sql in dozen {
        let untyped = session.sql(&sql).await.unwrap().into_optimized_plan().unwrap();
        let typed = frame(&session, &sql).await.unwrap().into_optimized_plan().unwrap();
        assert_eq!(typed.display_indent().to_string(), untyped.display_indent().to_string());
    }
}

#[tokio::test]
async fn an_unsigned_word_is_compared_with_a_constant_as_plain_bytes() {
    let session = with_logs(&[transfer(1, 2, word(3))]);
    let test = |constant: &str| {
        format!("SELECT 1 FROM logs WHERE decode_event({TRANSFER}, {LOG})['value'] > {constant}")
    };
    let bytes = physical_plan(&session, &test(&format!("0x{:064x}", 1000))).await;
    for constant in ["1000", "1e3", "0x3e8"] {
        assert_eq!(physical_plan(&session, &test(constant)).await, bytes);
    }
    assert!(bytes.iter().all(|line| !line.contains("sort_key")), "{bytes:#?}");
}

#[tokio::test]
async fn a_decoded_field_may_be_rolled_up() {
    let session = with_logs(&[transfer(1, 2, word(3)), transfer(4, 2, word(5))]);
    let sender = format!("decode_event({TRANSFER}, {LOG})['from']");
    let sql = format!("SELECT {sender}, count(*) FROM logs GROUP BY ROLLUP ({sender})");
    assert_eq!(query(&session, &sql).await.num_rows(), 3);
}
