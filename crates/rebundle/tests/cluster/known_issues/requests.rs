//! A proxy may repeat any request, at once or much later.

use rebundle_model::api::nodes::Role;
use rebundle_testkit::{Cluster, Signal};
use reqwest::Method;
use serde_json::{Value, json};

use crate::http_api::ask;
use crate::revocation::with_analysts;
use crate::with_numbers;

fn send(cluster: &Cluster, method: Method, path: &str) -> (u16, String) {
    let (status, body) = ask(cluster, method, &format!("/api/v1/{path}"), &Value::Null);
    (status.as_u16(), body)
}

fn submit(cluster: &Cluster, run: &str, seq: &str) -> u16 {
    let function = json!({"language": "sql", "text": "select block_number, n from numbers"});
    let body = json!({"function": {"function": function, "into": run}});
    ask(cluster, Method::PUT, &format!("/api/v1/runs/{run}?seq={seq}"), &body).0.as_u16()
}

fn with_one_place() -> Cluster {
    with_numbers("--workers 0 --max-active 1 --max-queued 0", 1)
}

fn stop(cluster: &Cluster, run: &str) {
    cluster.ok(&format!("cancel {run}"));
    cluster.run(&format!("wait {run}")).exits(1);
}

#[test]
#[should_panic(expected = "known issue")]
fn a_refused_submit_stays_refused_when_there_is_room() {
    let cluster = with_one_place();
    cluster.ok("run double.sql --into t --id busy --detach");
    let (_, seq) = send(&cluster, Method::POST, "reservations/new");
    assert_eq!(submit(&cluster, "new", &seq), 429);
    stop(&cluster, "busy");
    assert_ne!(submit(&cluster, "new", &seq), 200, "known issue: its copy is accepted");
}

#[test]
#[should_panic(expected = "known issue")]
fn a_refused_resume_stays_refused_when_there_is_room() {
    let cluster = with_one_place();
    cluster.ok("run double.sql --into t --id stopped --detach");
    stop(&cluster, "stopped");
    cluster.ok("run double.sql --into u --id busy --detach");
    let resume = || send(&cluster, Method::POST, "runs/stopped/resume?revision=1").0;
    assert_eq!(resume(), 429);
    stop(&cluster, "busy");
    assert_ne!(resume(), 200, "known issue: its copy resumes the run");
}

#[test]
#[should_panic(expected = "known issue")]
fn a_refused_close_does_not_act_once_the_run_has_failed() {
    let cluster = with_numbers("", 2);
    cluster.write("f.sql", "select block_number, 1 / (block_number - 1000) as n from numbers");
    cluster.ok("faults --drop-reply 1");
    cluster.ok("run f.sql --into t --id r --detach");
    let close = || send(&cluster, Method::POST, "runs/r/close?revision=0").0;
    assert_eq!(close(), 409);
    cluster.ok("faults --clear");
    cluster.run("wait r").exits(1);
    close();
    assert!(cluster.status("r").resumable, "known issue: its copy closes the run");
}

#[test]
#[should_panic(expected = "known issue")]
fn the_copy_of_a_drop_is_not_refused_for_what_the_first_did() {
    let cluster = with_numbers("--workers 0", 1);
    let (_, revision) = send(&cluster, Method::GET, "revisions/tables");
    let drop = || send(&cluster, Method::DELETE, &format!("tables/numbers?revision={revision}")).0;
    assert_eq!(drop(), 200);
    assert_eq!(drop(), 200, "known issue: its copy is told that nothing changed");
}

#[test]
#[should_panic(expected = "known issue")]
fn the_copy_of_a_withdrawal_spares_a_later_submit() {
    let cluster = with_numbers("--workers 0", 1);
    let cancel = || send(&cluster, Method::POST, "runs/r/cancel?revision=0").0;
    send(&cluster, Method::POST, "reservations/r");
    assert_eq!(cancel(), 200);
    let (_, later) = send(&cluster, Method::POST, "reservations/r");
    cancel();
    assert_eq!(submit(&cluster, "r", &later), 200, "known issue: the later submit is withdrawn");
}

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
