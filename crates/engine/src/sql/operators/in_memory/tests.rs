//! Each plan must run in memory, and give the rows that the operators that spill give.

use arrow::array::{BinaryViewArray, Int64Array, StringViewArray, UInt64Array};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::prelude::SessionConfig;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rebundle_model::UnixMillis;
use rebundle_model::plan::Splitting;
use rebundle_model::schema::Columns;
use rebundle_sql::{Select, Table};

use super::*;
use crate::sql::EvenPool;
use crate::sql::operators::Operators;
use crate::sql::table::SourceTable;

/// Few distinct values, so keys repeat and miss. All but `block_number` and `id` have nulls.
fn table(seed: u64, rows: u64) -> RecordBatch {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut draw = |most: u8| {
        (0..rows).map(|_| Some(random.random_range(0..=most)).filter(|it| *it < most)).collect_vec()
    };
    let hashes = draw(9).into_iter().map(|it| it.map(|byte| [byte; 32]));
    let names = draw(4).into_iter().map(|it| it.map(|length| "a long name ".repeat(length.into())));
    let columns: [(_, ArrayRef); 5] = [
        ("block_number", Arc::new(UInt64Array::from_iter_values((0..rows).map(|it| it * 5 % 7)))),
        ("id", Arc::new(Int64Array::from_iter_values(0..rows as i64))),
        ("n", Arc::new(Int64Array::from_iter(draw(5).into_iter().map(|it| it.map(i64::from))))),
        ("hash", Arc::new(BinaryViewArray::from_iter(hashes))),
        ("name", Arc::new(StringViewArray::from_iter(names))),
    ];
    RecordBatch::try_from_iter_with_nullable(columns.map(|(name, it)| (name, it, true))).unwrap()
}

async fn compile(sql: &str, memory: usize) -> Operators {
    let schema = table(0, 0).schema();
    let columns = rebundle_columnar::unify([("t", schema.as_ref())]).unwrap();
    let source = |(index, name): (usize, &str)| {
        let rows = Arc::new(SourceTable::new(index, Arc::clone(&schema), "block_number"));
        (name.parse().unwrap(), Table { rows, columns: Columns::Imported(columns.clone()) })
    };
    let tables = ["a", "b"].into_iter().enumerate().map(source).collect();
    let runtime = RuntimeEnvBuilder::new().with_memory_pool(Arc::new(EvenPool::new(memory)));
    let (select, config) =
        (Select::parse(sql).unwrap(), SessionConfig::new().with_target_partitions(1));
    let session =
        select.session(config, &runtime.build().unwrap(), &[].into(), UnixMillis(0)).unwrap();
    let plan = session.optimize(&select.plan(&session, &tables).await.unwrap().0).unwrap();
    Operators::compile(plan, &session, Splitting::Blocks, &mut Routes::after(2)).await.unwrap()
}

fn call(tables: &[RecordBatch; 2], frugal: bool) -> Call {
    let inputs = tables.iter().map(|it| Input::of(vec![it.clone()])).collect();
    Call::alone(inputs, tables.iter().map(|it| it.num_rows() as u64).collect(), frugal)
}

async fn in_memory(operators: &Operators, call: &Call) -> Result<Held> {
    operators
        .in_memory
        .as_ref()
        .expect("the plan was not lowered")
        .run(call, &operators.step_pool())
        .await
}

async fn executed(operators: &Operators, call: Call) -> Vec<RecordBatch> {
    operators.execute(call).await.unwrap().try_collect().await.unwrap()
}

fn shown(batches: &[RecordBatch]) -> Vec<String> {
    let options = FormatOptions::new().with_null("null");
    let rows = batches.iter().flat_map(|batch| {
        let columns =
            batch.columns().iter().map(|it| ArrayFormatter::try_new(it, &options).unwrap());
        let columns = columns.collect_vec();
        (0..batch.num_rows()).map(move |row| columns.iter().map(|it| it.value(row)).join("|"))
    });
    rows.sorted().collect()
}

const BY_BLOCK: &str = "a.block_number = b.block_number";

fn queries() -> Vec<String> {
    let mut queries = Vec::new();
    let keys = [
        "a.id = b.id",
        "a.hash = b.hash",
        "a.name = b.name AND a.n + 1 = b.n",
        "a.n IS NOT DISTINCT FROM b.n",
    ];
    for (key, test) in keys.into_iter().cartesian_product(["", "AND a.id % 3 < b.n"]) {
        let on = format!("{BY_BLOCK} AND {key} {test}");
        let outputs =
            "a.id, b.name, coalesce(b.n, -1) AS x, coalesce(a.n, 9) + b.id AS y, hex(b.hash) AS z";
        let joins = ["", "LEFT", "RIGHT", "FULL"]
            .map(|it| format!("SELECT {outputs} FROM a {it} JOIN b ON {on}"));
        let tests = ["", "NOT"]
            .map(|it| format!("SELECT a.* FROM a WHERE {it} EXISTS (SELECT 1 FROM b WHERE {on})"));
        queries.extend(joins.into_iter().chain(tests));
    }
    let others = [
        "SELECT a.id, b.n * 2 AS x, c.name FROM a JOIN b USING (block_number, hash)
         LEFT JOIN a c ON c.block_number = a.block_number AND c.id = b.n",
        "SELECT block_number, count(*) AS n FROM a JOIN b USING (block_number) GROUP BY 1",
        "SELECT block_number, hash, name, count(*) AS c, sum(n) AS s, min(name) AS m, avg(n) AS v,
                count(DISTINCT n) AS d, sum(DISTINCT n) FILTER (WHERE id % 2 = 0) AS e
         FROM (SELECT * FROM a UNION ALL SELECT * FROM b) GROUP BY 1, 2, 3 HAVING count(n) > 0",
        "SELECT block_number, max_by(name, id) AS x, min_by(hash, id) FILTER (WHERE n > 2) AS y,
                last_value(n ORDER BY id) AS z FROM a GROUP BY 1",
        "SELECT block_number, array_agg(n ORDER BY id DESC) AS l FROM a GROUP BY 1",
        "SELECT block_number, hash, min(n) AS a, max(-id) AS b, max(n) FILTER (WHERE id % 3 = 0) AS c,
                sum(id) AS d, sum(n::DECIMAL(38, 2)) AS e FROM a GROUP BY 1, 2",
        "SELECT DISTINCT block_number, hash FROM a",
        "SELECT DISTINCT ON (block_number, hash) * FROM a ORDER BY block_number, hash, id DESC",
        "SELECT id, lag(name, 1, 'none') OVER w AS l, sum(n) OVER w AS s, count(*) OVER (PARTITION BY block_number) AS c,
                rank() OVER (PARTITION BY block_number, name ORDER BY n DESC) AS r
         FROM a WINDOW w AS (PARTITION BY block_number, hash ORDER BY id)",
        "SELECT u.id, x, b.name FROM (SELECT block_number, id, unnest([n, id]) AS x FROM a) u
         JOIN b ON b.block_number = u.block_number AND b.id = x",
        "SELECT id, unnest(range(n)) AS x, unnest([name, 'last']) AS y FROM a",
        "SELECT id, hash, u.x, u.at FROM a CROSS JOIN unnest(range(n)) WITH ORDINALITY u(x, at)",
        "SELECT id, u.x FROM a LEFT JOIN unnest(range(n)) u(x) ON true",
        "SELECT s.id, u.x.k AS k, l FROM (SELECT id, [{'k': hash}, {'k': NULL}] AS l FROM a) s, unnest(l) u(x)",
        "SELECT id, rank() OVER (PARTITION BY block_number ORDER BY name DESC, n) AS r, hash FROM a",
        "SELECT a.id, v.label, b.n FROM a JOIN b USING (block_number, id)
         JOIN (VALUES (1, 'one'), (2, 'two')) v(n, label) ON v.n = a.n",
        "SELECT x + x AS y, x, name FROM (SELECT a.n * b.n AS x, b.name FROM a JOIN b USING (block_number, id))",
    ];
    queries.extend(others.map(String::from));
    queries
}

#[tokio::test]
async fn joins_groups_and_windows_give_the_rows_of_the_operators_that_spill() {
    for sql in queries() {
        let operators = compile(&sql, 64 << 20).await;
        let mut rows = 0;
        for (seed, [a, b]) in (0..).zip([[200, 40], [30, 300], [0, 5], [5, 0]]) {
            let tables = [table(seed, a), table(seed + 100, b)];
            let ours = in_memory(&operators, &call(&tables, false)).await;
            let ours = shown(&[ours.unwrap_or_else(|error| panic!("{sql}: {error}")).batch]);
            assert_eq!(ours, shown(&executed(&operators, call(&tables, true)).await), "{sql}");
            rows += ours.len();
        }
        assert!(rows > 0, "{sql}");
    }
}

#[tokio::test]
async fn a_row_that_a_join_drops_fails_nothing() {
    // Only `b`'s row 6 divides by zero, and the second join drops the rows that match it.
    let sql = "SELECT a.id, 60 % (b.id - 6) AS x FROM a JOIN b USING (block_number)
               JOIN (SELECT * FROM a WHERE id < 6) c ON c.block_number = a.block_number AND c.id = b.id";
    let (operators, tables) = (compile(sql, 64 << 20).await, [table(1, 70), table(2, 7)]);
    assert_eq!(shown(&executed(&operators, call(&tables, false)).await).len(), 60);
}

#[tokio::test]
async fn a_step_that_does_not_fit_is_left_to_the_operators_that_spill() {
    let sql = "SELECT block_number, count(*) AS n FROM a JOIN b USING (block_number) GROUP BY 1";
    let (operators, tables) = (compile(sql, 4 << 20).await, [table(1, 2100), table(2, 2100)]);
    assert!(in_memory(&operators, &call(&tables, false)).await.is_err());
    let wanted = (0..7).map(|block| format!("{block}|90000")).collect_vec();
    assert_eq!(shown(&executed(&operators, call(&tables, false)).await), wanted);
    assert_eq!(operators.session.runtime_env().memory_pool.reserved(), 0);
}

#[tokio::test]
async fn a_join_leaves_its_left_columns_in_place_and_runs_share_its_table() {
    let tables = [table(1, 50), table(2, 90)];
    let (call, mut tables_held) = (call(&tables, false), Vec::new());
    for output in ["b.name", "b.n + 1"] {
        let sql = format!("SELECT a.n, {output} AS x FROM a JOIN b USING (block_number, id)");
        let operators = compile(&sql, 64 << 20).await;
        let rows = in_memory(&operators, &call).await.unwrap();
        assert!(rows.column(0).to_data().ptr_eq(&tables[0]["n"].to_data()));
        drop(rows);
        tables_held.push(operators.session.runtime_env().memory_pool.reserved());
    }
    assert_eq!(tables_held, [90 * ROW_BYTES, 0]);
}

#[tokio::test]
async fn joins_by_other_conditions_share_no_table() {
    let tables = [table(1, 5000), table(2, 5000)];
    let shared = call(&tables, false);
    for least in 0..20 {
        let sql = format!(
            "SELECT a.id FROM a JOIN b ON {BY_BLOCK} AND a.id = b.id AND (a.n > 1) = (b.id > {least}00)"
        );
        let operators = compile(&sql, 64 << 20).await;
        let ours = shown(&[in_memory(&operators, &shared).await.unwrap().batch]);
        assert!(ours == shown(&executed(&operators, call(&tables, true)).await), "{sql}");
    }
}
