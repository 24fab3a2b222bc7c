use rebundle_catalog_core::{Answer, Command, Edit, Result, read, restore};
use rebundle_model::ProblemKind;
use rebundle_model::catalog_link::Open;

use crate::harness::{DATA_BUCKET, Harness, RETENTION, columns, id};

impl Harness {
    fn restoring(&self, name: &str) -> Edit {
        let other = restore::other_name(&self.state, &id(name)).unwrap();
        Edit::Restore { name: id(name), other, data_bucket: DATA_BUCKET.into() }
    }

    pub fn restore_name(&mut self, name: &str) -> Result<()> {
        self.edit(self.restoring(name)).map(drop)
    }

    fn move_name(&mut self, table: &str, name: &str) {
        self.edit(Edit::Publish { table: id(table), name: id(name), allow_shrink: true }).unwrap();
    }
}

#[test]
fn each_restore_goes_one_edit_further_back_and_what_comes_back_is_not_collected() {
    let mut catalog = Harness::new();
    catalog.write("full", "swaps", 0..2, 1);
    catalog.write("trial", "trial", 0..1, 2);
    catalog.move_name("trial", "swaps");
    catalog.edit(Edit::Drop(id("swaps"))).unwrap();

    let (late, seen) = (catalog.restoring("swaps"), catalog.revision());
    catalog.restore_name("swaps").unwrap();
    assert_eq!(catalog.command(Command::Edit(late, seen)).unwrap_err().kind, ProblemKind::Conflict);
    assert_eq!(catalog.rows("swaps"), [(0, 2)]);
    catalog.restore_name("swaps").unwrap();
    assert_eq!(catalog.restore_name("swaps").unwrap_err().kind, ProblemKind::NotFound);

    catalog.wait(RETENTION * 2);
    catalog.collect();
    assert_eq!(catalog.rows("swaps"), [(0, 1), (1, 1)]);
    assert_eq!(catalog.rows("trial"), [(0, 2)]);
}

#[test]
fn a_restore_takes_no_name_from_another_table() {
    let mut catalog = Harness::new();
    catalog.write("old", "swaps", 0..1, 1);
    catalog.edit(Edit::Drop(id("swaps"))).unwrap();
    catalog.write("new", "swaps", 0..1, 2);
    assert!(catalog.restore_name("swaps").unwrap_err().message.contains("another table has"));
    catalog.move_name("swaps", "aside");
    catalog.restore_name("swaps").unwrap();
    assert_eq!(catalog.rows("swaps"), [(0, 1)]);

    assert!(catalog.restore_name("aside").unwrap_err().message.contains("it is taken"));
    assert_eq!(catalog.rows("aside"), [(0, 2)]);
}

#[test]
fn what_has_expired_is_not_restored_and_nothing_moves() {
    let mut catalog = Harness::new();
    catalog.import("logs", &[0]).unwrap();
    catalog.import("logs", &[0, 1]).unwrap();
    catalog.write("old", "swaps", 0..1, 1);
    catalog.write("new", "next", 0..1, 2);
    catalog.move_name("next", "swaps");
    catalog.wait(RETENTION);
    catalog.expire();
    for name in ["logs", "swaps"] {
        assert!(catalog.restore_name(name).unwrap_err().message.ends_with("has expired"));
    }
    assert_eq!(catalog.rows("swaps"), [(0, 2)]);
}

#[test]
fn imports_are_undone_in_turn_and_what_was_made_from_them_is_current_again() {
    let mut catalog = Harness::new();
    catalog.import("logs", &[0, 1]).unwrap();
    catalog.derive("decode", "logs", "swaps", 0..2);
    for bundles in [&[0][..], &[5], &[5]] {
        catalog.import("logs", bundles).unwrap();
    }
    catalog.edit(Edit::Drop(id("logs"))).unwrap();
    catalog.import("logs", &[7]).unwrap();
    for (blocks, stale) in [("5000:6000", "0:2000"), ("0:1000", "1000:2000"), ("0:2000", "")] {
        catalog.restore_name("logs").unwrap();
        let covered = read::detail(&catalog.state, &id("logs")).unwrap().covered;
        assert_eq!(rebundle_model::list_ranges(covered.ranges()), blocks);
        assert_eq!(catalog.stale("swaps").concat().split(' ').next(), Some(stale));
    }
    assert!(catalog.restore_name("logs").unwrap_err().message.contains("no earlier import"));
}

#[test]
fn a_submit_that_was_sent_before_a_drop_publish_or_restore_does_not_undo_it() {
    let edits: [fn(&mut Harness); 4] = [
        |catalog| drop(catalog.edit(Edit::Drop(id("t"))).unwrap()),
        |catalog| catalog.move_name("other", "t"),
        |catalog| catalog.move_name("t", "other"),
        |catalog| catalog.restore_name("t").unwrap(),
    ];
    let send = |catalog: &mut Harness, run| {
        let reserve =
            Command::Reserve { run: id(run), user: id("ada"), on_arrival: false, key: None };
        let Ok(Answer::Reserved(seq)) = catalog.command(reserve) else { panic!("not reserved") };
        Open { seq: Some(seq), ..catalog.submit(run, "t", 0..1, columns(), &[]) }
    };
    for edit in edits {
        let mut catalog = Harness::new();
        catalog.write("first", "trial", 0..1, 1);
        catalog.move_name("trial", "t");
        catalog.write("second", "other", 0..1, 2);
        let late = send(&mut catalog, "late");
        edit(&mut catalog);
        catalog.restart();
        let refusal = catalog.try_open(&late).unwrap_err();
        assert!(refusal.message.contains("after this run was sent"), "{refusal}");
        let again = send(&mut catalog, "again");
        catalog.try_open(&again).unwrap();
    }
}
