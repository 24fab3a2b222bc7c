//! What a command does when a node stops.

use rebundle_model::api::nodes::Role;
use rebundle_testkit::Signal;

use crate::revocation::with_analysts;

#[test]
#[ignore = "known issue: a race that cannot be forced, since the catalog must stop during the read"]
fn an_analysts_read_goes_on_at_the_next_catalog() {
    let cluster = with_analysts("--catalogs 2");
    cluster.import_numbers("many", 0..2000);
    let export = cluster.spawn("export many out --cluster ann.json");
    rebundle_testkit::eventually("the export has begun", || cluster.path("out").metadata());
    cluster.signal(cluster.active(Role::Catalog), Signal::STOP);
    assert_eq!(export.finish().code, 0, "known issue: it keeps asking the stopped catalog");
}
