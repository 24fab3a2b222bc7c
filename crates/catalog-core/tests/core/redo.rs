use std::ops::Range;

use rebundle_catalog_core::{Answer, Command, Result, fates, read, redo};
use rebundle_model::api::runs::Redo;
use rebundle_model::catalog_link::{Call, CallAnswer, Open, OpenKind};
use rebundle_model::schema::ColumnType;
use serde_json::Value;

use crate::harness::{Harness, RETENTION, column, columns, committed, id, superseded};
use crate::lineage::NONE;
use crate::marks::decoded;
use crate::rollback::assert_conflict;

pub fn of(run: &str) -> Redo {
    Redo::of(id(run))
}

pub struct Redone {
    redo: Redo,
    is_repair: bool,
}

impl From<Redo> for Redone {
    fn from(redo: Redo) -> Self {
        Self { redo, is_repair: false }
    }
}

/// A repair as formats 3 to 5 stored it: a redo in its table's history.
pub fn old_repair(run: &str) -> Redone {
    Redone { redo: of(run), is_repair: true }
}

impl Harness {
    pub fn open_redo(
        &mut self,
        run: &str,
        how: impl Into<Redone>,
        tables: [&str; 2],
        bundles: Range<u64>,
    ) -> Result<()> {
        let Redone { redo, is_repair } = how.into();
        let open = self.submit_redo(run, redo, tables, bundles)?;
        self.try_open(&open)?;
        if is_repair {
            self.store_as_repair(run);
        }
        Ok(())
    }

    /// For a redo that has just been opened.
    pub fn store_as_repair(&mut self, run: &str) {
        let opened = read::run(&self.state, &id(run)).unwrap().opened;
        let version = read::table_with_id(&self.state, opened.table).unwrap().unwrap().version;
        let mut edit = |key: String, change: &dyn Fn(&mut Value)| {
            let stored = self.state.records.get_mut(&key).unwrap();
            let mut record = serde_json::from_slice(stored).unwrap();
            change(&mut record);
            *stored = serde_json::to_vec(&record).unwrap();
        };
        let writer = format!("writer/{}/{:020}", opened.table, opened.seq.0);
        edit(writer, &|it| it["act"]["function"]["is_repair"] = true.into());
        edit(format!("progress/{run}"), &|it| it["repairs"] = version.0.into());
    }

    /// The column `fee` may be missing from its output.
    pub fn submit_redo(
        &mut self,
        run: &str,
        how: Redo,
        [from, into]: [&str; 2],
        bundles: Range<u64>,
    ) -> Result<Open> {
        let (sources, target) = (vec![id(from)], id(into));

        let described = self.call(Call::Describe { sources, target, redo: Some(how.clone()) })?;
        let CallAnswer::Described { sources: pins, .. } = described else { panic!() };
        let digest = read::run(&self.state, &how.run).unwrap().digest;
        let mut open = Open { digest, ..self.submit(run, into, bundles, columns(), &[]) };
        let OpenKind::Function { sources, redo, left_null, .. } = &mut open.kind else { panic!() };
        (*sources, *redo, *left_null) = (pins, Some(how), vec!["fee".into()]);
        Ok(open)
    }

    /// Carries a redo into `swaps` through.
    pub fn redo(
        &mut self,
        run: &str,
        how: impl Into<Redone>,
        from: &str,
        bundles: Range<u64>,
    ) -> Result<()> {
        self.open_redo(run, how, [from, "swaps"], bundles.clone())?;
        bundles.for_each(|bundle| assert_eq!(self.land(run, bundle), committed(7)));
        self.close(run);
        Ok(())
    }

    /// A run from `logs` that has its place in the order, and has yet to be opened.
    fn send_slowly(&mut self, run: &str, into: &str, bundles: Range<u64>) -> Open {
        let reserve =
            Command::Reserve { run: id(run), user: id("ada"), on_arrival: false, key: None };
        let Ok(Answer::Reserved(seq)) = self.command(reserve) else { panic!() };
        Open { seq: Some(seq), ..self.submit(run, into, bundles, columns(), &["logs"]) }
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
    catalog.repair_reads("again", "swaps", 0, "decode");
}

#[test]
fn a_redo_takes_no_newer_runs_place_unasked() {
    let mut catalog = decoded();
    catalog.open("idle", "swaps", 2..3);
    catalog.refuses(of("bug"), "logs", 2..3, "`idle` has yet to write blocks 2000:3000");
    catalog.close("idle");
    catalog.stop("fix", "logs");
    catalog.refuses(of("bug"), "logs", 2..3, "`fix` has yet to write");
    catalog.redo("rest", of("fix"), "logs", 2..3).unwrap();
    catalog.refuses(Redo { spare_newer: true, ..of("bug") }, "logs", 0..3, "rows of newer runs");
    catalog.redo("meant", of("bug"), "logs", 0..3).unwrap();
    assert_eq!(catalog.stale("swaps"), NONE);
}

#[test]
fn a_repair_is_rolled_back_with_its_run_and_comes_back_with_it() {
    let mut catalog = decoded();
    catalog.write("bad", "swaps", 0..3, 2);
    catalog.bucket.retain(|key, _| !key.contains("/bad.2000."));
    catalog.redo("mend", old_repair("bad"), "logs", 2..3).unwrap();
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
    catalog.redo("mend", old_repair("bug"), "logs", 0..1).unwrap();
    catalog.open_redo("mend-more", old_repair("bug"), ["logs", "swaps"], 1..2).unwrap();
    let fix = catalog.submit("fix", "swaps", 0..2, columns(), &["logs"]);
    catalog.try_open(&Open { seq: Some(seq), ..fix }).unwrap();
    assert_conflict(&catalog.land("fix", 0), "lack this run's change");

    let together = ["mend-more.1000.0", "fix.1000.0"].map(|job| catalog.stage(job, 7));
    catalog.send_jobs(&together, &[]);
    let answers = catalog.job_answers();
    assert_eq!(answers[0], committed(7));
    assert_conflict(&answers[1], "lack this run's change");
}

#[test]
fn a_fix_that_arrives_after_a_redo_of_older_rows_is_not_superseded_by_it() {
    let mut catalog = decoded();
    let sent = ["fix", "beside", "alike"].map(|run| {
        let bundles = if run == "beside" { 2..3 } else { 0..3 };
        catalog.send_slowly(run, "swaps", bundles)
    });
    catalog.open_redo("again", of("bug"), ["logs", "swaps"], 0..2).unwrap();
    let [fix, beside, alike] = sent;
    let problem = catalog.try_open(&fix).unwrap_err();
    assert!(problem.message.contains("`again` has redone the older run `bug`"), "{problem}");
    catalog.try_open(&beside).unwrap();
    catalog.try_open(&Open { digest: "digest of bug".into(), ..alike }).unwrap();
}

#[test]
fn a_fix_that_arrives_after_a_redo_into_another_table_is_not_superseded_by_it() {
    for is_new in [true, false] {
        let mut catalog = decoded();
        if !is_new {
            catalog.derive("old", "logs", "next", 0..3);
        }
        let [fix, beside, alike] = ["fix", "beside", "alike"].map(|run| {
            let bundles = if run == "beside" { 2..3 } else { 0..3 };
            catalog.send_slowly(run, "next", bundles)
        });
        catalog.open_redo("again", of("bug"), ["logs", "next"], 0..2).unwrap();
        let problem = catalog.try_open(&fix).unwrap_err();
        assert!(problem.message.contains("`again` has redone the older run `bug`"), "{problem}");
        catalog.try_open(&beside).unwrap();
        catalog.try_open(&Open { digest: "digest of bug".into(), ..alike }).unwrap();
    }

    let mut catalog = decoded();
    let older = catalog.send_slowly("older", "next", 0..3);
    catalog.derive("newer", "logs", "swaps", 0..3);
    catalog.open_redo("again", of("newer"), ["logs", "next"], 0..3).unwrap();
    catalog.try_open(&older).unwrap();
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
    catalog.redo("mend", old_repair("bug"), "logs", 0..1).unwrap();
    assert_eq!(catalog.roll_back("undo-fix"), [committed(2)]);
    assert_eq!(catalog.stale("swaps"), NONE);
}

#[test]
fn an_undo_goes_back_to_the_repairs_of_updated_rows() {
    let mut catalog = decoded();
    catalog.derive("add", "swaps", "swaps", 0..1);
    catalog.redo("first", old_repair("bug"), "logs", 0..1).unwrap();
    catalog.redo("second", old_repair("add"), "swaps", 0..1).unwrap();
    catalog.write("bad", "swaps", 0..1, 2);
    for (undone, maker) in [("bad", "second"), ("add", "first")] {
        catalog.roll_back(undone);
        assert_eq!(read::detail(&catalog.state, &id("swaps")).unwrap().written[0].run, id(maker));
    }
    catalog.derive("scale", "swaps", "swaps", 1..2);
    catalog.redo("third", old_repair("bug"), "logs", 1..2).unwrap();
    assert!(catalog.open_like("mended", "scale", "swaps", 1..2));
    assert_eq!(catalog.land("mended", 1), committed(7));
    catalog.write("worse", "swaps", 1..2, 2);
    assert_eq!(catalog.roll_back("worse"), [committed(7)]);
}

#[test]
fn a_restore_keeps_the_repairs_of_the_rows_that_it_goes_back_to() {
    let mut catalog = decoded();
    catalog.bucket.retain(|key, _| !key.contains("/bug.2000."));
    catalog.redo("mend", old_repair("bug"), "logs", 2..3).unwrap();
    let problem = catalog.undo("idle", OpenKind::Restore(id("bug"))).unwrap_err();
    assert!(problem.message.contains("no later run has changed it"), "{problem}");
    catalog.write("bad", "swaps", 0..3, 2);
    catalog.redo("mend-bad", old_repair("bad"), "logs", 0..1).unwrap();
    assert_eq!(catalog.undo("back", OpenKind::Restore(id("bug"))).unwrap(), vec![committed(7); 3]);
    let written = read::detail(&catalog.state, &id("swaps")).unwrap().written;
    assert!(written.iter().map(|it| it.run.as_str()).eq(["bug", "mend"]));
    assert_eq!((catalog.rows("swaps").len(), catalog.stale("swaps").len()), (3, 0));
}

/// `copy` has made `swaps` from the table that had that name.
fn converted() -> Harness {
    let mut catalog = decoded();
    catalog.derive("copy", "swaps", "next", 0..3);
    catalog.publish("next", "swaps").unwrap();
    catalog
}

#[test]
fn a_copy_is_repaired_from_the_original_that_it_has_replaced() {
    let mut catalog = converted();
    catalog.repair_reads("copy", "swaps", 1, "bug");
    catalog.wait(RETENTION);
    catalog.collect();
    assert_eq!(catalog.read_by_repair("copy", "swaps", 0), None);
}

#[test]
fn a_run_is_not_rolled_back_from_under_a_redo_of_format_2() {
    let mut catalog = decoded();
    catalog.derive("bad", "logs", "swaps", 0..3);
    catalog.redo("one", of("bad"), "logs", 1..2).unwrap();
    catalog.redo("two", of("bad"), "logs", 1..3).unwrap();
    catalog.derive("fix", "logs", "swaps", 1..2);
    catalog.as_in_format(2);
    let problem = catalog.open_rollback("undo", "bad").unwrap_err();
    assert!(problem.message.contains("blocks 2000:3000: run `two` has made"), "{problem}");
    catalog.roll_back("two");
    catalog.roll_back("bad");
    assert_eq!(catalog.stale("swaps"), NONE);
}

#[test]
fn a_redo_into_another_table_spares_newer_runs_too() {
    let mut catalog = converted();
    catalog.refuses(Redo { spare_newer: true, ..of("bug") }, "logs", 0..3, "rows of newer runs");
    catalog.open_over("fix", "logs", "swaps", 0..1).unwrap();
    catalog.refuses(of("bug"), "logs", 0..3, "`fix` has yet to write");
    catalog.redo("meant", of("bug"), "logs", 1..3).unwrap();
}

#[test]
fn no_redo_reads_its_own_change_through_another_table() {
    let refuses = |catalog: &mut Harness, run: &str| {
        let problem = catalog.open_redo("no", of(run), ["swaps", "stage"], 0..3).unwrap_err();
        assert!(problem.message.contains("twice"), "{problem}");
    };
    for into in ["next", "swaps"] {
        let mut catalog = decoded();
        catalog.derive("change", "swaps", "stage", 0..3);
        catalog.derive("copy", "stage", into, 0..3);
        if into == "next" {
            catalog.publish("next", "swaps").unwrap();
            catalog.repair_reads("change", "stage", 0, "bug");
        }
        refuses(&mut catalog, "change");
    }
    let mut catalog = decoded();
    catalog.derive("add", "swaps", "swaps", 0..3);
    refuses(&mut catalog, "add");
    catalog.roll_back("add");
    catalog.open_redo("once", of("add"), ["swaps", "stage"], 0..3).unwrap();
}

#[test]
fn a_rollback_that_a_repair_has_passed_is_not_done_there() {
    let mut catalog = decoded();
    catalog.write("bad", "swaps", 0..1, 2);
    catalog.open_rollback("undo", "bad").unwrap();
    catalog.redo("mend", old_repair("bad"), "logs", 0..1).unwrap();
    assert_conflict(&catalog.restore("undo.0.0"), "repeat the command");
    assert_eq!(catalog.roll_back("bad"), [committed(7)]);
    assert_eq!(read::detail(&catalog.state, &id("swaps")).unwrap().written[0].run, id("bug"));
}

#[test]
fn a_stopped_update_is_not_repeated_over_its_repair() {
    let mut catalog = decoded();
    catalog.stop("add", "swaps");
    catalog.redo("first", old_repair("bug"), "logs", 0..2).unwrap();
    catalog.redo("second", old_repair("add"), "swaps", 0..2).unwrap();
    for like in ["add", "mended"] {
        assert!(!catalog.open_like("twice", like, "swaps", 0..3), "{like}");
    }
    assert!(catalog.open_like("rest", "add", "swaps", 2..3));
}

#[test]
fn a_restore_to_a_column_that_has_another_type_now_is_refused_until_that_has_gone() {
    let mut catalog = decoded();
    catalog.write_with("first", 0..3, &[column("fee", ColumnType::Int)]);
    catalog.roll_back("first");
    catalog.write_with("second", 0..3, &[column("fee", ColumnType::Double)]);
    let problem = catalog.undo("no", OpenKind::Restore(id("first"))).unwrap_err();
    assert!(problem.message.contains("another type"), "{problem}");
    catalog.roll_back("second");
    assert_eq!(
        catalog.undo("back", OpenKind::Restore(id("first"))).unwrap(),
        vec![committed(7); 3]
    );
}

#[test]
fn a_repair_spares_a_fix_that_was_sent_before_it_and_accepted_after() {
    let mut catalog = decoded();
    let reserve =
        Command::Reserve { run: id("fix"), user: id("ada"), on_arrival: false, key: None };
    let Ok(Answer::Reserved(seq)) = catalog.command(reserve) else { panic!() };
    catalog.open_redo("mend", old_repair("bug"), ["logs", "swaps"], 0..2).unwrap();
    let fix = catalog.submit("fix", "swaps", 0..1, columns(), &["logs"]);
    catalog.try_open(&Open { seq: Some(seq), ..fix }).unwrap();
    assert_eq!(catalog.land("fix", 0), committed(7));
    assert_conflict(&catalog.land("mend", 0), "`fix` has written these rows");
    assert_eq!(catalog.land("mend", 1), committed(7));
    assert_eq!(catalog.stale("swaps"), NONE);
}

#[test]
fn a_bundle_that_was_left_half_repaired_is_marked_until_its_update_is_redone() {
    let mut catalog = decoded();
    catalog.derive("add", "swaps", "swaps", 0..3);
    catalog.redo("first", old_repair("bug"), "logs", 1..2).unwrap();
    assert_eq!(
        catalog.stale("swaps"),
        ["1000:2000 run `add` has not replaced the older rows there"]
    );
    let hint = catalog.open_over("other", "swaps", "swaps", 0..3).unwrap_err().hint.unwrap();
    assert!(hint.contains("`rebundle redo add --blocks 1000:2000`"), "{hint}");
    assert!(!catalog.open_like("daily", "add", "swaps", 0..3));
    catalog.redo("second", of("add"), "swaps", 1..2).unwrap();
    assert_eq!(catalog.stale("swaps"), NONE);
    catalog.derive("later", "swaps", "swaps", 0..3);
}

#[test]
fn an_update_that_its_twin_has_crossed_is_not_asked_for_again() {
    for [winner, loser] in [["first", "second"], ["second", "first"]] {
        let mut catalog = decoded();
        assert!(["first", "second"].iter().all(|it| catalog.open_like(it, "add", "swaps", 0..1)));
        assert_eq!(catalog.land(winner, 0), committed(7));
        assert_conflict(&catalog.land(loser, 0), "has applied the same function here");
    }
}

#[test]
fn an_undo_asks_for_no_redo_that_would_read_the_rows_to_undo_or_go_with_them() {
    for from in ["swaps", "logs"] {
        let mut catalog = decoded();
        catalog.open_over("good", from, "swaps", 0..2).unwrap();
        catalog.derive("bad", "logs", "swaps", 0..1);
        assert_eq!([0, 1].map(|it| catalog.land("good", it)), [superseded("bad"), committed(7)]);
        let problem = match from {
            "swaps" => catalog.open_rollback("no", "bad").map(drop),
            _ => catalog.undo("no", OpenKind::Restore(id("good"))).map(drop),
        };
        let hint = problem.unwrap_err().hint.unwrap();
        assert!(hint.contains("`rebundle rollback good`, then roll back each run"), "{hint}");
        catalog.roll_back("good");
        catalog.roll_back("bad");
        catalog.redo("again", of("good"), from, 0..2).unwrap();
    }
}

#[test]
fn a_repair_keeps_the_mark_of_rows_that_a_rollback_has_left() {
    let mut catalog = decoded();
    catalog.derive("bad", "logs", "swaps", 0..2);
    catalog.open_redo("again", of("bad"), ["logs", "swaps"], 1..2).unwrap();
    catalog.open_rollback("undo", "bad").unwrap();
    assert_eq!([catalog.restore("undo.0.0"), catalog.land("again", 1)], [7, 7].map(committed));
    let marked = catalog.stale("swaps");
    assert_eq!(marked, ["1000:2000 run `undo` has not undone the rows of `bad` there"]);
    catalog.redo("mend", old_repair("again"), "logs", 1..2).unwrap();
    assert_eq!(catalog.stale("swaps"), marked);
}

#[test]
fn an_update_is_not_rolled_back_from_under_its_repair_by_an_earlier_release() {
    let mut catalog = decoded();
    catalog.derive("add", "swaps", "swaps", 0..3);
    catalog.redo("first", of("bug"), "logs", 1..2).unwrap();
    catalog.redo("second", of("add"), "swaps", 1..2).unwrap();
    catalog.as_in_format(1);
    let problem = catalog.open_rollback("undo", "add").unwrap_err();
    assert!(problem.message.contains("run `second` has made the rows to undo again"), "{problem}");
}

#[test]
fn the_update_that_follows_a_repair_has_not_taken_its_blocks() {
    let mut catalog = decoded();
    catalog.derive("add", "swaps", "swaps", 0..3);
    catalog.open_redo("first", old_repair("bug"), ["logs", "swaps"], 1..2).unwrap();
    let remains = fates::remains(&catalog.state, &id("first")).unwrap().unwrap();
    assert_eq!(remains.left.as_options(), "--blocks 1000:2000");
}

#[test]
fn an_older_twin_leaves_no_mark() {
    let mut catalog = decoded();
    assert!(["part", "whole"].iter().all(|it| catalog.open_like(it, "add", "swaps", 0..2)));
    assert_eq!([catalog.land("part", 0), catalog.land("whole", 1)], [7, 7].map(committed));
    assert_eq!(catalog.stale("swaps"), NONE);
}

#[test]
fn an_older_twin_that_had_begun_elsewhere_leaves_no_mark() {
    let mut catalog = decoded();
    assert!(catalog.open_like("whole", "add", "swaps", 0..3));
    assert_eq!(catalog.land("whole", 0), committed(7));
    assert!(catalog.open_like("rest", "add", "swaps", 1..3));
    assert_eq!([catalog.land("whole", 1), catalog.land("rest", 2)], [7, 7].map(committed));
    assert_conflict(&catalog.land("rest", 1), "has applied the same function here");
    assert!(fates::remains(&catalog.state, &id("rest")).unwrap().unwrap().left.is_empty());
    assert_eq!(catalog.stale("swaps"), NONE);
}

#[test]
fn a_second_update_under_format_2_is_no_redo() {
    let mut catalog = decoded();
    catalog.derive("add", "swaps", "swaps", 0..3);
    catalog.redo("again", of("bug"), "logs", 0..2).unwrap();
    catalog.redo("second", of("add"), "swaps", 0..2).unwrap();
    catalog.as_in_format(2);
    catalog.roll_back("add");
    assert_eq!(catalog.stale("swaps"), NONE);
}

#[test]
fn the_way_on_from_a_half_repaired_bundle_names_the_columns_that_were_added_since() {
    let mut catalog = decoded();
    catalog.derive("add", "swaps", "swaps", 0..3);
    catalog.write_with("wider", 2..3, &[column("fee", ColumnType::Int)]);
    catalog.redo("first", old_repair("bug"), "logs", 1..2).unwrap();
    let output = [columns(), vec![column("fee", ColumnType::Int)]].concat();
    let other = catalog.submit("other", "swaps", 0..3, output, &["swaps"]);
    let hint = catalog.try_open(&other).unwrap_err().hint.unwrap();
    assert!(hint.ends_with("--null-if-missing fee`"), "{hint}");
}
