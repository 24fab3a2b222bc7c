use std::ops::Range;

use rebundle_catalog_core::{Answer, Command, Result, read, redo};
use rebundle_model::api::runs::Redo;
use rebundle_model::catalog_link::{Call, CallAnswer, Open, OpenKind};
use rebundle_model::schema::ColumnType;

use crate::harness::{Harness, column, columns, committed, id};
use crate::lineage::NONE;
use crate::marks::decoded;
use crate::rollback::assert_conflict;

fn of(run: &str) -> Redo {
    Redo::of(id(run))
}

fn repair(run: &str, holder: &str) -> Redo {
    Redo { repair: Some(id(holder)), ..of(run) }
}

impl Harness {
    /// Carries a redo into `swaps` through. The column `fee` may be missing from its output.
    fn redo(&mut self, run: &str, how: Redo, from: &str, bundles: Range<u64>) -> Result<()> {
        let (sources, target) = (vec![id(from)], id("swaps"));
        let described = self.call(Call::Describe { sources, target, redo: Some(how.clone()) })?;
        let CallAnswer::Described { sources: pins, .. } = described else { panic!() };
        let digest = read::run(&self.state, &how.run).unwrap().digest;
        let mut open =
            Open { digest, ..self.submit(run, "swaps", bundles.clone(), columns(), &[]) };
        let OpenKind::Function { sources, redo, left_null, .. } = &mut open.kind else { panic!() };
        (*sources, *redo, *left_null) = (pins, Some(how), vec!["fee".into()]);
        self.try_open(&open)?;
        bundles.for_each(|bundle| assert_eq!(self.land(run, bundle), committed(7)));
        self.close(run);
        Ok(())
    }

    #[track_caller]
    fn refuses(&mut self, how: Redo, from: &str, bundles: Range<u64>, cause: &str) {
        let problem = self.redo("refused", how, from, bundles).unwrap_err();
        assert!(problem.message.contains(cause), "{problem}");
    }
}

#[test]
fn an_update_is_redone_only_where_its_change_is_not_in_the_rows() {
    let mut catalog = decoded();
    catalog.derive("add", "swaps", "swaps", 0..3);
    catalog.roll_back("add");
    catalog.redo("again", of("add"), "swaps", 0..2).unwrap();
    catalog.derive("other", "swaps", "swaps", 0..3);
    catalog.refuses(of("add"), "swaps", 0..3, "blocks 0:2000 twice");
    catalog.redo("rest", of("again"), "swaps", 2..3).unwrap();

    catalog.derive("copy", "swaps", "next", 0..3);
    catalog.publish("next", "swaps").unwrap();
    catalog.refuses(of("add"), "swaps", 0..3, "may have its change already");
    catalog.refuses(of("copy"), "swaps", 0..3, "apply its function twice");
}

#[test]
fn a_redo_finds_its_tables_under_the_names_that_they_have_now() {
    let mut catalog = decoded();
    catalog.derive("decode", "logs", "draft", 0..3);
    catalog.derive("sum", "draft", "next", 0..3);
    catalog.publish("draft", "decoded").unwrap();
    catalog.publish("next", "swaps").unwrap();
    assert_eq!(redo::target(&catalog.state, &id("sum")), Ok(id("swaps")));
    assert!(redo::target(&catalog.state, &id("bug")).is_err());
    catalog.refuses(Redo { same_table: true, ..of("bug") }, "logs", 0..3, "no longer the table");
    catalog.redo("again", of("sum"), "draft", 0..3).unwrap();

    catalog.write("unrelated", "draft", 0..3, 1);
    catalog.refuses(of("again"), "draft", 0..3, "is `decoded` now");
    catalog.redo("mend", repair("again", "again"), "draft", 0..1).unwrap();
    let sources = read::run(&catalog.state, &id("mend")).unwrap().sources;
    assert_eq!(sources, [catalog.table("decoded").id]);
}

#[test]
fn a_redo_takes_no_newer_runs_place_unasked() {
    let mut catalog = decoded();
    catalog.open("idle", "swaps", 2..3);
    catalog.refuses(of("bug"), "logs", 2..3, "`idle` has yet to write blocks 2000:3000");
    catalog.close("idle");
    catalog.stop("fix", "logs");
    catalog.refuses(repair("bug", "bug"), "logs", 2..3, "`fix` has yet to write");
    catalog.redo("rest", of("fix"), "logs", 2..3).unwrap();
    catalog.refuses(repair("bug", "bug"), "logs", 2..3, "not as run `bug` left them");
    catalog.refuses(Redo { spare_newer: true, ..of("bug") }, "logs", 0..3, "rows of newer runs");
    catalog.redo("meant", of("bug"), "logs", 0..3).unwrap();
    assert_eq!(catalog.stale("swaps"), NONE);
}

#[test]
fn a_repair_is_rolled_back_with_its_run_and_comes_back_with_it() {
    let mut catalog = decoded();
    catalog.write("bad", "swaps", 0..3, 2);
    catalog.bucket.retain(|key, _| !key.contains("/bad.2000."));
    catalog.redo("mend", repair("bad", "bad"), "logs", 2..3).unwrap();
    catalog.roll_back("bad");
    let written = read::detail(&catalog.state, &id("swaps")).unwrap().written;
    assert!(written.iter().all(|it| it.run == id("bug")));
    assert_eq!(catalog.roll_back("undo-bad"), [committed(2), committed(2), committed(7)]);
}

#[test]
fn a_run_that_arrives_after_a_repair_of_older_rows_is_not_done_there() {
    let mut catalog = decoded();
    let reserve =
        Command::Reserve { run: id("fix"), user: id("ada"), on_arrival: false, key: None };
    let Ok(Answer::Reserved(seq)) = catalog.command(reserve) else { panic!() };
    catalog.redo("mend", repair("bug", "bug"), "logs", 0..1).unwrap();
    let fix = catalog.submit("fix", "swaps", 0..1, columns(), &["logs"]);
    catalog.try_open(&Open { seq: Some(seq), ..fix }).unwrap();
    assert_conflict(&catalog.land("fix", 0), "lack this run's change");
}

#[test]
fn a_run_is_not_rolled_back_from_under_its_redo() {
    let mut catalog = decoded();
    catalog.derive("bad", "logs", "swaps", 0..3);
    catalog.redo("again", of("bad"), "logs", 2..3).unwrap();
    let problem = catalog.open_rollback("undo", "bad").unwrap_err();
    assert!(problem.hint.unwrap().contains("`rebundle rollback again`"));
    catalog.roll_back("again");
    catalog.roll_back("bad");
    catalog.redo("meant", of("bad"), "logs", 0..3).unwrap();
    assert_eq!(catalog.stale("swaps"), NONE);
}

#[test]
fn a_repair_owes_its_rows_every_update_that_they_had_or_were_to_get() {
    let mut catalog = decoded();
    catalog.derive("add", "swaps", "swaps", 0..3);
    catalog.open_over("slow", "swaps", "swaps", 1..2).unwrap();
    let written = read::detail(&catalog.state, &id("swaps")).unwrap().written;
    assert_eq!(written[0].beneath, [id("bug")]);
    catalog.refuses(repair("add", "bug"), "swaps", 1..2, "not as run `bug` left them");
    catalog.redo("first", repair("bug", "add"), "logs", 1..2).unwrap();
    assert_eq!(
        catalog.stale("swaps"),
        ["1000:2000 run `add` has not replaced the older rows there"]
    );
    assert_conflict(&catalog.land("slow", 1), "lack this run's change");
    catalog.redo("second", repair("add", "bug"), "swaps", 1..2).unwrap();
    assert_eq!(catalog.stale("swaps"), NONE);
}

#[test]
fn a_column_is_left_null_only_where_the_rows_lack_it() {
    let mut catalog = decoded();
    catalog.write_with("wider", 1..3, &[column("fee", ColumnType::Int)]);
    catalog.refuses(of("bug"), "logs", 0..3, "blocks 1000:3000 of `swaps` have the column `fee`");
    catalog.redo("once", of("bug"), "logs", 0..1).unwrap();
    catalog.redo("twice", of("bug"), "logs", 0..1).unwrap();
}

#[test]
fn a_fix_that_is_brought_back_replaces_a_later_repair_of_older_rows() {
    let mut catalog = decoded();
    catalog.write("fix", "swaps", 0..1, 2);
    catalog.roll_back("fix");
    catalog.redo("mend", repair("bug", "bug"), "logs", 0..1).unwrap();
    assert_eq!(catalog.roll_back("undo-fix"), [committed(2)]);
    assert_eq!(catalog.stale("swaps"), NONE);
}

#[test]
fn an_undo_goes_back_to_the_repairs_of_updated_rows() {
    let mut catalog = decoded();
    catalog.derive("add", "swaps", "swaps", 0..1);
    catalog.redo("first", repair("bug", "add"), "logs", 0..1).unwrap();
    catalog.redo("second", repair("add", "bug"), "swaps", 0..1).unwrap();
    catalog.write("bad", "swaps", 0..1, 2);
    for (undone, maker) in [("bad", "second"), ("add", "first")] {
        catalog.roll_back(undone);
        assert_eq!(read::detail(&catalog.state, &id("swaps")).unwrap().written[0].run, id(maker));
    }
    catalog.derive("scale", "swaps", "swaps", 1..2);
    catalog.redo("third", repair("bug", "scale"), "logs", 1..2).unwrap();
    catalog.derive("mended", "swaps", "swaps", 1..2);
    catalog.write("worse", "swaps", 1..2, 2);
    assert_eq!(catalog.roll_back("worse"), [committed(7)]);
}
