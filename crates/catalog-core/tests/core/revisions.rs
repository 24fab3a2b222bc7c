//! Edits that arrive after something else has happened to their tables.

use rebundle_catalog_core::{Command, Edit, PagedImport, read};
use rebundle_model::api::tables::Import;
use rebundle_model::schema::SourceColumn;
use rebundle_model::table::Listing;
use rebundle_model::{BundleId, TableId};
use uuid::Uuid;

use crate::harness::{DATA_BUCKET, Harness, RETENTION, columns, committed, id};

fn publish(table: &str, name: &str) -> Edit {
    Edit::Publish { table: id(table), name: id(name), allow_shrink: false }
}

fn import_of_nothing(name: &str) -> Edit {
    let import = Import {
        columns: vec![SourceColumn::new("block_number", "UInt32")],
        block_column: "block_number".into(),
        listing: Listing::whole([BundleId(0)].into_iter().collect(), Vec::new()),
    };
    let new_table = TableId(Uuid::from_u128(u128::MAX));
    Edit::Import {
        name: id(name),
        import: PagedImport::new(import).unwrap().into(),
        stamps: Default::default(),
        new_table,
        data_bucket: DATA_BUCKET.into(),
    }
}

#[track_caller]
fn is_too_late(catalog: &mut Harness, edit: Edit, seen: u64) {
    let before = (read::tables(&catalog.state), catalog.revision());
    let problem = catalog.command(Command::Edit(edit, seen)).unwrap_err();
    assert!(problem.message.ends_with("changed in the meantime"), "{problem}");
    assert_eq!((read::tables(&catalog.state), catalog.revision()), before);
}

#[test]
fn a_table_that_was_renamed_and_back_has_changed_though_its_id_and_version_have_not() {
    let mut catalog = Harness::new();
    catalog.write("fix", "a", 0..1, 5);
    let seen = catalog.revision();
    catalog.edit(publish("a", "b")).unwrap();
    catalog.edit(publish("b", "a")).unwrap();
    is_too_late(&mut catalog, publish("a", "b"), seen);
    is_too_late(&mut catalog, Edit::Drop(id("a")), seen);
}

#[test]
fn an_import_that_changed_nothing_is_not_undone_either() {
    let mut catalog = Harness::new();
    catalog.import("logs", &[0]).unwrap();
    let seen = catalog.revision();
    catalog.import("logs", &[0]).unwrap();
    is_too_late(&mut catalog, import_of_nothing("logs"), seen);
}

#[test]
fn a_name_remembers_its_drop_after_the_table_is_purged() {
    let mut catalog = Harness::new();
    catalog.import("logs", &[0]).unwrap();
    catalog.edit(Edit::Drop(id("logs"))).unwrap();
    catalog.wait(RETENTION);
    catalog.collect();
    catalog.restart();
    is_too_late(&mut catalog, import_of_nothing("logs"), 0);
}

#[test]
fn a_drop_that_was_sent_before_a_run_finished_spares_its_rows() {
    let mut catalog = Harness::new();
    catalog.open("resumed", "swaps", 0..1);
    let seen = catalog.revision();
    let commit = catalog.stage("resumed.0.0", 5);
    assert_eq!(catalog.commit(&commit), committed(5));
    is_too_late(&mut catalog, Edit::Drop(id("swaps")), seen);
}

#[test]
fn a_refused_repetition_settles_the_first_try_too() {
    let mut catalog = Harness::new();
    catalog.import("logs", &[0]).unwrap();
    let open = catalog.submit("reader", "swaps", 0..1, columns(), &["logs"]);
    catalog.try_open(&open).unwrap();
    let seen = catalog.revision();
    catalog.edit(Edit::Drop(id("logs"))).unwrap_err();
    catalog.close("reader");
    is_too_late(&mut catalog, Edit::Drop(id("logs")), seen);
}

#[test]
fn commits_and_other_tables_hold_up_no_edit_but_a_revision_from_the_future_does() {
    let mut catalog = Harness::new();
    catalog.write("new", "draft", 0..1, 5);
    catalog.open("busy", "live", 0..2);
    let seen = catalog.revision();
    let commit = catalog.stage("busy.0.0", 1);
    assert_eq!(catalog.commit(&commit), committed(1));
    catalog.write("other", "other", 0..1, 1);
    is_too_late(&mut catalog, publish("draft", "live"), u64::MAX);
    // The revision is good, so the run that is in the way is named.
    let problem = catalog.command(Command::Edit(publish("draft", "live"), seen)).unwrap_err();
    assert_eq!(problem.message, "run `busy` has not finished writing `live`");
}

#[test]
fn the_second_try_of_an_import_succeeds_and_holds_up_no_later_one() {
    let mut catalog = Harness::new();
    let import = Command::Edit(import_of_nothing("logs"), 0);
    let answer = catalog.command(import.clone()).unwrap();
    let seen = catalog.revision();
    assert_eq!((catalog.command(import), catalog.revision()), (Ok(answer), seen));
}
