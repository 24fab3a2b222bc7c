//! The rows that a dry run shows are rows that the run gives, or it says that they may not be.

use rebundle_model::slot_link::Checked;

use crate::data::{Shape, logs};
use crate::harness::{Table, World, sql};
use crate::transforms::python;

/// Many more rows than a sample has. Those of `late` are all in the bundle's last blocks.
fn tables(world: &World) -> [Table; 2] {
    let all = Shape { rows: 100_000, sorted: false, ..Shape::default() };
    let late = Shape { seed: 2, rows: 50, blocks: 1990..2000, ..Shape::default() };
    [world.table("logs", &[logs(&all)], 30_000), world.table("late", &[logs(&late)], 50)]
}

fn shown(checked: &Checked) -> Vec<String> {
    let cells = |row: &Vec<Option<String>>| row.iter().flatten().cloned().collect::<Vec<_>>();
    checked.preview.iter().map(|row| cells(row).join("|")).collect()
}

#[test]
fn a_preview_has_rows_of_the_run_and_says_where_it_was_cut() {
    let world = World::new();
    let [logs, late] = tables(&world);
    let (one, both) = (vec![logs.clone()], vec![late, logs]);
    let join = "FROM late JOIN logs ON late.block_number = logs.block_number";
    let count = "group_by('block_number').aggregate([('id', 'count')])";
    let (cut, whole) = ("was cut to blocks 1000:", "all rows of blocks 1000:2000");
    let cases = [
        (sql("SELECT block_number, count(*) AS n FROM logs GROUP BY 1"), &one, cut),
        (sql("SELECT block_number, id FROM logs WHERE block_number = 1999"), &one, whole),
        (sql(&format!("SELECT late.block_number, count(*) AS n {join} GROUP BY 1")), &both, whole),
        (python(&format!("def transform(batch): return pa.table(batch).{count}")), &one, cut),
        (
            python(&format!(
                "def transform_bundle(late, logs):
    keys = late.read_all().select(['block_number'])
    return logs.read_all().join(keys, 'block_number', join_type='left semi').{count}"
            )),
            &both,
            whole,
        ),
    ];
    let mut slot = world.slot();
    for (function, tables, note) in cases {
        let checked = slot.check_function(function.clone(), tables, None, 5).unwrap();
        let run = slot.submit_function(function, tables);
        let rows = world.rows(&slot.complete(&run, run.all()).results);
        let shown = shown(&checked);
        assert!(shown.len() == 5 && shown.iter().all(|row| rows.contains(row)), "{checked:?}");
        assert!(checked.explain.contains(note), "{}", checked.explain);
    }
}

#[test]
fn a_function_that_is_too_slow_for_a_whole_bundle_is_said_to_have_seen_less() {
    let world = World::new();
    let code = "def transform_bundle(logs):
    rows = len(logs.read_all())
    time.sleep(100 if rows > 50_000 else 0)
    return pa.table({'block_number': [1000], 'n': [rows]})";
    let mut slot = world.slot();
    slot.sample_time = rebundle_model::slot_link::SAMPLE_TIME;
    let checked = slot.check_function(python(code), &tables(&world)[..1], None, 5).unwrap();
    assert_eq!(checked.preview.len(), 1);
    assert!(checked.explain.contains("the run's values may differ"), "{}", checked.explain);
}
