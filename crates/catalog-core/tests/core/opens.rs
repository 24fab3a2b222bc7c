use rebundle_catalog_core::records::TableKind;
use rebundle_catalog_core::{Edit, read};
use rebundle_model::ProblemKind;
use rebundle_model::catalog_link::{Call, Open, OpenKind, RequestBody};
use rebundle_model::schema::{Column, ColumnType};

use crate::harness::{Harness, RETENTION, column, columns, committed, id};

pub fn evolving(mut open: Open) -> Open {
    if let OpenKind::Function { evolve_schema, .. } = &mut open.kind {
        *evolve_schema = true;
    }
    open
}

fn with(extra: Column) -> Vec<Column> {
    [columns(), vec![extra]].concat()
}

#[test]
fn a_repeated_open_keeps_its_first_sequence_number() {
    let mut catalog = Harness::new();
    let open = catalog.submit("buggy", "swaps", 0..1, columns(), &[]);
    let first = catalog.try_open(&open).unwrap();
    let fixed = catalog.open("fixed", "swaps", 0..1);
    catalog.restart();
    assert_eq!(catalog.try_open(&open).unwrap(), first);
    assert!(first.seq < fixed.seq);

    let other = catalog.submit("buggy", "swaps", 0..1, columns(), &[]);
    assert_eq!(catalog.try_open(&other).unwrap_err().kind, ProblemKind::Conflict);
}

#[test]
fn a_late_copy_cannot_open_a_refused_run_but_a_new_submit_may_take_its_id() {
    let mut catalog = Harness::new();
    catalog.import("swaps", &[0]).unwrap();
    let refused = catalog.submit("fix", "swaps", 0..1, columns(), &[]);
    let problem = catalog.try_open(&refused).unwrap_err();
    assert!(problem.message.contains("is an imported source"));

    catalog.edit(Edit::Drop(id("swaps"))).unwrap();
    catalog.restart();
    assert_eq!(catalog.try_open(&refused), Err(problem.clone()));
    catalog.open("fix", "swaps", 0..1);
    assert_eq!(catalog.try_open(&refused), Err(problem));
}

#[test]
fn an_open_that_could_not_read_the_records_is_not_refused() {
    let mut catalog = Harness::new();
    let open = catalog.submit("fix", "swaps", 0..1, columns(), &[]);
    catalog.state.unreadable = true;
    catalog.send(RequestBody::Control(vec![Call::Open(Box::new(open.clone()))]));
    assert_eq!(catalog.replies, []);
    catalog.state.unreadable = false;
    assert!(catalog.try_open(&open).is_ok());
}

#[test]
fn a_refused_run_leaves_no_table_behind() {
    let mut catalog = Harness::new();
    let outputs = [
        (vec![column("amount", ColumnType::String)], "no block column"),
        (vec![column("block_number", ColumnType::String)], "is string"),
        (with(column("AMOUNT", ColumnType::Long)), "two columns named `amount`"),
    ];
    for (output, cause) in outputs {
        let open = catalog.submit("fix", "swaps", 0..1, output, &[]);
        let problem = catalog.try_open(&open).unwrap_err();
        assert!(problem.message.contains(cause) && problem.hint.is_some(), "{problem:?}");
    }
    assert_eq!(read::tables(&catalog.state).unwrap(), []);
}

#[test]
fn differing_columns_are_shown_and_refused_even_when_evolving() {
    let mut catalog = Harness::new();
    let open = catalog.submit("a", "swaps", 0..1, with(column("pool", ColumnType::Fixed(20))), &[]);
    catalog.try_open(&open).unwrap();
    let output = vec![
        column("block_number", ColumnType::Long),
        column("amount", ColumnType::Double),
        column("fee", ColumnType::Int),
    ];
    let open = evolving(catalog.submit("b", "swaps", 0..1, output, &[]));
    let problem = catalog.try_open(&open).unwrap_err();
    assert_eq!(
        problem.message,
        "the output's columns differ from those of `swaps`:
  ~ amount: string in the table, double in the output
  - pool: fixed[20] (missing from the output)
  + fee: int (not in the table)"
    );
    assert!(problem.hint.unwrap().contains("publish NEW --as swaps"));
    assert_eq!(catalog.table("swaps").version.0, 0);
}

#[test]
fn columns_are_added_on_request_with_new_field_ids_nested_ones_too() {
    let mut catalog = Harness::new();
    catalog.open("old", "swaps", 0..1);
    let hop = ColumnType::Struct(vec![column("pool", ColumnType::Binary)]);
    let mut output = with(column("path", ColumnType::List(Box::new(column("element", hop)))));
    output.reverse();
    let plain = catalog.submit("new", "swaps", 1..2, output.clone(), &[]);
    assert!(catalog.try_open(&plain).unwrap_err().hint.unwrap().contains("--evolve-schema"));

    let open = evolving(catalog.submit("new", "swaps", 1..2, output.clone(), &[]));
    let opened = catalog.try_open(&open).unwrap();
    let top: Vec<_> = opened.columns.iter().map(|it| (it.id, it.name.as_str())).collect();
    assert_eq!(top, [(1, "block_number"), (2, "amount"), (3, "path")]);
    let ColumnType::List(element) = &opened.columns[2].ty else { panic!() };
    let ColumnType::Struct(fields) = &element.ty else { panic!() };
    assert_eq!((element.id, fields[0].id), (4, 5));

    let commit = catalog.stage("new.1000.0", 5);
    assert_eq!(catalog.commit(&commit), committed(5));
    let again = catalog.submit("again", "swaps", 2..3, output, &[]);
    assert_eq!(catalog.try_open(&again).unwrap().columns, opened.columns);
    let TableKind::Target(target) = catalog.table("swaps").kind else { panic!() };
    assert_eq!(target.schemas.iter().map(|it| it.since.0).collect::<Vec<_>>(), [0, 1]);

    // The older run's files lack the new column, which reads as null.
    let commit = catalog.stage("old.0.0", 5);
    assert_eq!(catalog.commit(&commit), committed(5));
}

#[test]
fn an_unknown_source_gets_a_suggestion() {
    let mut catalog = Harness::new();
    catalog.import("logs", &[0]).unwrap();
    let describe = Call::Describe { sources: vec![id("log")], target: id("swaps"), redo: None };
    let problem = catalog.call(describe).unwrap_err();
    assert_eq!(problem.kind, ProblemKind::NotFound);
    assert_eq!(problem.hint.unwrap(), "did you mean `logs`?");
}

#[test]
fn a_source_version_that_expired_or_was_dropped_since_the_check_refuses_the_run() {
    let mut catalog = Harness::new();
    catalog.import("logs", &[0]).unwrap();
    let on_expired = catalog.submit("a", "swaps", 0..1, columns(), &["logs"]);
    catalog.import("logs", &[0, 1]).unwrap();
    let on_dropped = catalog.submit("b", "swaps", 0..1, columns(), &["logs"]);
    catalog.wait(RETENTION);
    catalog.expire();
    assert_eq!(catalog.try_open(&on_expired).unwrap_err().kind, ProblemKind::Outdated);
    catalog.edit(Edit::Drop(id("logs"))).unwrap();
    assert_eq!(catalog.try_open(&on_dropped).unwrap_err().kind, ProblemKind::Outdated);
}
