//! A pruning beside other work.

use rebundle_catalog_core::{Edit, Result, plan_declaration};
use rebundle_model::declarations::Declare;

use crate::harness::{Harness, columns, committed, id};

fn plan(catalog: &Harness) -> Result<Edit> {
    let request = Declare { keep_from: Some(1000), ..Declare::default() };
    plan_declaration(&catalog.state, id("logs"), request)
}

#[test]
fn a_pruning_waits_for_an_undo_even_if_that_opens_after_its_plan() {
    let mut catalog = Harness::new();
    catalog.import("logs", &[0, 1]).unwrap();
    for run in ["first", "fix"] {
        let open = catalog.submit(run, "swaps", 0..2, columns(), &["logs"]);
        catalog.try_open(&open).unwrap();
        for block in [0, 1000] {
            let commit = catalog.stage(&format!("{run}.{block}.0"), 10);
            assert_eq!(catalog.commit(&commit), committed(10));
        }
        catalog.close(run);
    }
    let planned = plan(&catalog).unwrap();
    catalog.open_rollback("undo", "fix").unwrap();
    for refusal in [plan(&catalog).unwrap_err(), catalog.edit(planned).unwrap_err()] {
        assert_eq!(refusal.message, "run `undo` has not finished undoing rows of `swaps`");
    }
    for job in ["undo.0.0", "undo.1000.0"] {
        assert_eq!(catalog.restore(job), committed(10));
    }
    catalog.edit(plan(&catalog).unwrap()).unwrap();
    assert_eq!(catalog.table("logs").totals.files, 1);
}
