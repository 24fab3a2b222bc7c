//! The claims of runs whose `--blocks` were not recorded, as the harness's are not.

use rebundle_catalog_core::refresh;

use crate::harness::Harness;

#[test]
fn an_old_run_that_went_beyond_all_others_may_have_reached_the_end() {
    let mut catalog = Harness::new();
    catalog.import("logs", &[0, 1, 2, 3]).unwrap();
    catalog.derive("old", "logs", "t", 0..1);
    catalog.derive("new", "logs", "t", 2..3);
    let table = refresh::lineage(&catalog.state, Default::default()).unwrap().remove(0);
    let problem = table.blocked_by.unwrap();
    assert!(problem.message.contains("blocks 3000:4000 of `t` is unknown"), "{problem}");
}
