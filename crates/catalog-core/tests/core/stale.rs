use rebundle_catalog_core::stale::Survey;
use rebundle_catalog_core::{Command, outline, refresh};
use rebundle_model::api::stale::Stale;

use crate::harness::{Harness, RETENTION, id};

impl Harness {
    /// With how many records that took.
    fn survey(&self, table: &str) -> (Vec<Stale>, usize) {
        let table = self.table(table);
        self.state.records_read.set(0);
        let stale = Survey::new(&self.state, Vec::new()).stale(&table).unwrap();
        (stale, self.state.records_read.get())
    }

    fn store_outline(&mut self, table: &str) {
        let outline = outline::of(&self.state, &self.table(table)).unwrap();
        self.command(Command::StoreOutline(outline)).unwrap();
    }
}

#[test]
fn with_stored_outlines_the_answer_is_the_same_and_reads_no_record_for_each_bundle() {
    let mut catalog = Harness::new();
    catalog.write("first", "swaps", 0..300, 1);
    catalog.derive("sum", "swaps", "volume", 0..290);
    assert!(outline::is_due(&catalog.state, &catalog.table("swaps")).unwrap());
    ["swaps", "volume"].into_iter().for_each(|table| catalog.store_outline(table));
    assert!(!outline::is_due(&catalog.state, &catalog.table("swaps")).unwrap());
    assert!(catalog.survey("volume").1 < 20);

    // Bundles change, appear and vanish after the outlines were stored.
    catalog.write("fix", "swaps", 7..9, 2);
    catalog.write("more", "swaps", 300..302, 1);
    catalog.write("undone", "swaps", 288..304, 3);
    catalog.roll_back("undone");
    let (patched, read) = catalog.survey("volume");
    assert!(read < 80, "{read}");
    let shown: Vec<_> = patched.iter().map(|it| format!("{} {:?}", it.blocks, it.cause)).collect();
    assert_eq!(shown, ["7000:9000 InputChanged", "290000:302000 Missing"]);

    // The swaps since have expired, so `swaps` is read whole.
    catalog.wait(RETENTION);
    catalog.collect();
    let (scanned, read) = catalog.survey("volume");
    assert!(read > 300 && scanned == patched);
}

#[test]
fn every_table_comes_once_and_after_those_that_it_reads() {
    let mut catalog = Harness::new();
    catalog.import("logs", &[0]).unwrap();
    catalog.import("other", &[0]).unwrap();
    for (from, into) in [("logs", "c"), ("c", "b"), ("b", "a"), ("other", "apart")] {
        catalog.derive(into, from, into, 0..1);
    }
    let open = catalog.submit("join", "aa", 0..1, crate::harness::columns(), &["logs", "a"]);
    catalog.try_open(&open).unwrap();
    let order = |catalog: &Harness, from: &str| -> Vec<String> {
        let tables = refresh::downstream(&catalog.state, &id(from)).unwrap();
        tables.iter().map(|(table, _)| table.to_string()).collect()
    };
    assert_eq!(order(&catalog, "logs"), ["logs", "c", "b", "a", "aa"]);
    catalog.derive("cycle", "a", "c", 0..1);
    assert_eq!(order(&catalog, "b"), ["b", "a", "aa", "c"]);
}
