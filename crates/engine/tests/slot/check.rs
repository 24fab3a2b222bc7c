//! The check at submit refuses what is wrong for all input, and nothing else.

use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use rebundle_model::ProblemKind;
use rebundle_model::plan::{Function, Language};
use rebundle_model::schema::{Column, ColumnType};
use rebundle_testkit::Condition;

use crate::control::ENDLESS;
use crate::data::{Shape, logs};
use crate::harness::{World, sql};

#[test]
fn refusals_name_the_cause_and_give_a_hint() {
    let world = World::new();
    let logs = world.table("logs", &[logs(&Shape::default())], 500);
    let mut slot = world.slot();
    let cases = [
        ("SELECT block_number,\nFROM logs WHERE (n", "syntax error", "missing comma"),
        ("SELECT block_number\nFROM logs WHERE n n", "at line 2, column 19", "missing comma"),
        ("-- nothing\n", "the SQL is empty", "one SELECT"),
        ("SELECT * FROM logs; SELECT * FROM logs", "2 statements", "one SELECT"),
        ("DROP TABLE logs", "`DROP` is not allowed", "one SELECT"),
        ("INSERT INTO logs SELECT * FROM logs", "`INSERT` is not allowed", "one SELECT"),
        ("COPY logs TO 'out.csv'", "`COPY` is not allowed", "one SELECT"),
        ("SET datafusion.execution.batch_size = 1", "`SET` is not allowed", "one SELECT"),
        ("EXPLAIN ANALYZE SELECT * FROM logs", "`EXPLAIN` is not allowed", "one SELECT"),
        ("CREATE EXTERNAL TABLE t STORED AS CSV LOCATION 'in.csv'", "`CREATE`", "one SELECT"),
        ("SELECT * INTO copy FROM logs", "writes a table", "one SELECT"),
        ("SELECT * FROM 'data/in.parquet'", "not a table name", "rebundle import"),
        ("SELECT * FROM read_parquet('in.parquet')", "no table function `read_parquet`", "import"),
        ("SELECT * FROM logs TABLESAMPLE (10 PERCENT)", "TABLESAMPLE", "random()"),
        ("SELECT * FROM logs AS l PREWHERE n = 1", "PREWHERE", "in WHERE"),
        ("SELECT 1 AS block_number", "reads no table", "FROM"),
        ("SELECT * FROM traces", "no table `traces`", "rebundle tables"),
        (
            "SELECT block_number,\n  knid FROM logs",
            "no column `knid` at line 2, column 3",
            "`kind`",
        ),
        ("SELECT block_number, zzz FROM logs", "no column `zzz`", "block_number, id, kind"),
        ("SELECT id FROM logs a, logs b", "more than one column is named `id`", "<table>.id"),
        ("SELECT block_number, lenght(kind) AS l FROM logs", "lenght", "length"),
        ("SELECT id FROM logs", "no block column `block_number`", "return `block_number`"),
        ("SELECT kind AS block_number FROM logs", "block column", "integer"),
        ("SELECT block_number, n + 1 FROM logs", "output column 2 has no name", "AS"),
        ("SELECT a.block_number, a.n, b.n FROM logs a, logs b", "two columns named `n`", "AS"),
        ("SELECT block_number, n, id AS n FROM logs", "named `n`", "AS"),
        ("SELECT block_number, CAST(n AS DECIMAL(60, 0)) AS d FROM logs", "`d`", ""),
        ("SELECT block_number, INTERVAL '1 day' AS i FROM logs", "`i`", ""),
        ("SELECT block_number, decode_abi('uint7', data) AS d FROM logs", "uint7", ""),
    ];
    let mut wrong = Vec::new();
    for (text, cause, hint) in cases {
        let problem = slot.check(text, &[&logs], None, 5).err();
        let names_it = problem.as_ref().is_some_and(|problem| {
            problem.message.contains(cause)
                && problem.hint.as_ref().is_some_and(|h| h.contains(hint))
        });
        if !names_it {
            wrong.push(format!("{text}: {problem:?}"));
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[test]
fn a_file_as_an_editor_saves_it_checks_like_a_clean_one_and_nothing_is_written() {
    let world = World::new();
    let logs = world.table("eth.logs", &[logs(&Shape { width: 200, ..Shape::default() })], 500);
    let mut slot = world.slot();
    let mut check = |text| slot.check(text, &[&logs], None, 3).unwrap().0;
    let clean = check("SELECT block_number, id, now() AS at FROM eth.logs");
    let saved = check(
        "\u{feff}-- a; comment\r\nSELECT block_number, id, /* ; */ now() AS at\r\n\
         FROM Eth.\"Logs\";\r\n-- end",
    );
    assert_eq!((&saved.columns, &saved.preview), (&clean.columns, &clean.preview));
    assert_eq!(clean.preview.len(), 3);
    assert_eq!(clean.preview[2][1].as_deref(), Some("2"));
    assert!(clean.preview[0][2].as_ref().unwrap().starts_with("2023-11-14T22:13:20"));
    assert!(clean.read_share > 0.0 && clean.read_share < 0.2, "{}", clean.read_share);

    let objects: Vec<_> = world.runtime.block_on(world.store.list(None).try_collect()).unwrap();
    assert_eq!(objects.len(), 1);
}

#[test]
fn output_takes_the_targets_types_where_nothing_is_lost() {
    let world = World::new();
    let logs = world.table("logs", &[logs(&Shape::default())], 500);
    let mut slot = world.slot();
    let column = |id, name: &str, ty| Column { id, ..Column::new(name, ty) };
    let target =
        vec![column(1, "block_number", ColumnType::Long), column(2, "x", ColumnType::Long)];
    let mut check = |text| slot.check(text, &[&logs], Some(target.clone()), 0);

    let (checked, _) = check("SELECT block_number, CAST(n AS INT) AS x FROM logs").unwrap();
    assert_eq!(checked.columns[1].ty, ColumnType::Long);
    let problem = check("SELECT block_number, kind AS x FROM logs").err().unwrap();
    assert!(problem.message.contains("`x`") && problem.hint.is_some(), "{problem:?}");
}

#[test]
fn a_sample_that_is_empty_fails_or_never_ends_refuses_nothing() {
    let world = World::new();
    let logs = world.table("logs", &[logs(&Shape::default())], 500);
    let mut slot = world.slot();
    let mut check = |text| slot.check(text, &[&logs], None, 5).unwrap().0;

    assert!(check("SELECT block_number FROM logs WHERE n > 99").preview.is_empty());
    let failing = check("SELECT block_number, CAST(kind AS INT) AS k FROM logs");
    assert!(failing.explain.contains("The sample failed"), "{}", failing.explain);
    slot.sample_time = rebundle_model::slot_link::SAMPLE_TIME;
    let endless = slot.check(ENDLESS, &[&logs], None, 5).unwrap().0;
    assert!(endless.explain.contains("cut short"), "{}", endless.explain);
}

/// Its columns are known, so only the comparison of its cuts needs a sample.
fn first_row_in_python() -> Function {
    let text = "COLUMNS = ['block_number']
SCHEMA = [('block_number', 'int64')]
def transform(batch): return batch[:1]";
    Function { language: Language::Python, ..sql(text) }
}

#[test]
fn a_sample_that_was_collected_is_outdated_in_either_language() {
    let world = World::new();
    let logs = [world.table("logs", &[logs(&Shape::default())], 500)];
    world.runtime.block_on(world.store.delete(&logs[0].files[0].key.as_str().into())).unwrap();
    for function in [sql("SELECT block_number FROM logs"), first_row_in_python()] {
        let problem = world.slot().check_function(function, &logs, None, 5).unwrap_err();
        assert_eq!(problem.kind, ProblemKind::Outdated, "{problem}");
    }
}

#[test]
fn a_transform_is_not_accepted_untried_while_the_store_is_out_of_reach() {
    let world = World::new();
    let logs = [world.table("logs", &[logs(&Shape::default())], 500)];
    let (access, _link) = world.access_over(Condition::Cut);
    let mut slot = world.slot_with(access, 512 << 20, rebundle_engine::CHECKPOINT_INTERVAL);
    let problem = slot.check_function(first_row_in_python(), &logs, None, 0).unwrap_err();
    assert_eq!(problem.kind, ProblemKind::Unavailable, "{problem}");
}

#[test]
fn a_call_that_fails_on_any_rows_is_refused_at_submit() {
    let world = World::new();
    let logs = world.table("logs", &[logs(&Shape { rows: 20, ..Shape::default() })], 500);
    let mut slot = world.slot();
    let accepted: Vec<_> = [
        "string_agg(kind, kind)",
        "nth_value(id, id ORDER BY id)",
        "max(date_trunc(kind, to_timestamp(id)))",
        "max(date_trunc('dya', to_timestamp(id)))",
        "max(date_bin(INTERVAL '1 day', to_timestamp(id), to_timestamp(id)))",
        "max(encode(kind, kind))",
        "max(to_timestamp(id > 0))",
        "max(to_timestamp_millis(unhex(kind)))",
        "max(to_date(kind, id))",
        "max(to_timestamp(id, '%Y%m%d'))",
        "max(to_timestamp_seconds(20240101, '%Y%m%d'))",
        "max(to_date(id, '%Y%m%d'))",
        "max(to_unixtime(id, '%Y%m%d'))",
        "max(to_time(id))",
        "max(to_unixtime(id::DECIMAL(9, 2)))",
        "max(-to_timestamp(id))",
        "max(to_timestamp(0) + (id * INTERVAL '1 day' + id::DOUBLE))",
        "max(hex(digest(kind, kind)))",
        "max(regexp_match(kind, '(a)?' || '(b)')[1])",
        "string_agg(max(kind), ',') OVER (PARTITION BY block_number ORDER BY max(id) ROWS 1 PRECEDING)",
    ]
    .into_iter()
    .filter(|call| {
        let sql = format!("SELECT block_number, {call} AS x FROM logs GROUP BY block_number");
        slot.check(&sql, &[&logs], None, 0).is_ok()
    })
    .collect();
    assert!(accepted.is_empty(), "{accepted:#?}");
}
