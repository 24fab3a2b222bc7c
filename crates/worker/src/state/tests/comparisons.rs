use rebundle_model::comparison::{Comparison, ComparisonId, Difference, Sides};
use rebundle_model::schema::Columns;
use rebundle_model::table::{TablePin, TableVersion};

use super::*;

impl Rig {
    fn compare(&mut self) -> Vec<String> {
        let table = TablePin {
            name: "t".parse().unwrap(),
            id: TableId(Uuid::nil()),
            version: TableVersion(1),
            columns: Columns::Target(Vec::new()),
            block_column: "block_number".into(),
        };
        self.hear(ToWorker::Compare(Box::new(Comparison {
            id: ComparisonId(Uuid::nil()),
            tables: [table.clone(), table],
            sides: Sides { bundle: BundleId(0), files: Default::default() },
            samples: [0; 2],
        })))
    }

    fn compared(&mut self) -> Vec<String> {
        self.step(Event::FromSlot(0, FromSlot::Compared(Ok(Difference::default()))))
    }
}

#[test]
fn a_comparison_has_a_slot_to_itself_and_takes_turns_with_tasks() {
    let mut rig = Rig::new(1);
    rig.lease(1, &["a"]);
    let waiting = [rig.compare(), rig.compare(), rig.lease(2, &["a"]), rig.lease(3, &["a"])];
    assert!(waiting.concat().is_empty());
    assert_eq!(rig.end(0, attempt(1, "a"), Ending::Finished), ["a1 Finished", "slot 0 compares"]);
    assert_eq!(rig.compared(), ["compared: ok", "slot 0 runs 2 0..100"]);
    assert_eq!(rig.end(0, attempt(2, "a"), Ending::Finished), ["a2 Finished", "slot 0 compares"]);
}

#[test]
fn a_comparison_that_kills_its_slot_is_answered_and_no_upload_is_blamed() {
    let mut rig = Rig::new(1);
    rig.lease(1, &["a"]);
    rig.step(Event::FromSlot(0, FromSlot::Report(Report::Uploading { task: task(1) })));
    assert_eq!(rig.compare(), ["slot 0 compares"]);
    assert_eq!(rig.step(Event::SlotDied(0, crash())), ["compared: crash", "a1 Released"]);
}
