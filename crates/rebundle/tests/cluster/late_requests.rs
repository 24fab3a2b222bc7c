//! A command's first try can reach the cluster after its second was answered.

use std::fmt::Debug;
use std::fs;
use std::time::Duration;

use rebundle_client::{Client, Error, Patience};
use rebundle_model::api::nodes::{Faults, Role};
use rebundle_model::api::users::User;
use rebundle_model::connection::Connection;
use rebundle_node::settings::KeyPair;
use rebundle_testkit::{Condition, Deployment, Layout, Proxy, Shell, USERS, eventually, numbers};
use reqwest::Method;
use serde_json::{Value, json};

use crate::http_api::request;
use crate::python::client::drive_run;

fn start() -> Deployment {
    let layout = Layout { schedulers: 1, catalogs: 1, workers: 1, ..Layout::default() };
    let cluster = Deployment::start(Shell::default(), layout, |settings| {
        (settings.scheduler.max_active, settings.scheduler.max_queued) = (Some(1), 0);
        let (access_key, secret_key) = ("reader".into(), "secret".to_owned().into());
        settings.read_only_store = Some(KeyPair { access_key, secret_key, ..KeyPair::default() });
    });
    cluster.write("f.sql", "select block_number, n from numbers");
    cluster
}

fn link_to(cluster: &Deployment, role: Role) -> &Proxy {
    let node = &cluster.active(role).name;
    &cluster.links.iter().find(|link| link.from == USERS && link.to == *node).unwrap().proxy
}

/// Holds up the next request to the catalog that starts like this.
fn strand<'a>(cluster: &'a Deployment, request: &'static str) -> &'a Proxy {
    let link = link_to(cluster, Role::Catalog);
    link.set(Condition::Strands(request, u64::MAX));
    link
}

fn deliver_the_first_try(link: &Proxy) {
    link.set(Condition::Healthy);
    eventually("it is answered", || (link.answered_too_late() == 1).then_some(()).ok_or("not yet"));
}

/// With the only place taken by the run `first`, until its worker is woken.
fn start_full() -> Deployment {
    let cluster = start();
    cluster.import_numbers("numbers", 0..2);
    cluster.node("worker-1").pause();
    cluster.ok("run f.sql --into t --id first --detach");
    cluster
}

fn make_room(cluster: &Deployment) {
    cluster.node("worker-1").wake();
    cluster.ok("wait first");
}

fn one_try(cluster: &Deployment) -> Client {
    let once = Patience { down: Duration::ZERO, takeover: Duration::ZERO };
    let schedulers = vec![link_to(cluster, Role::Scheduler).url()];
    let connection = Connection { schedulers, ..cluster.client().connection().clone() };
    Client::new(connection).unwrap().with_patience(once)
}

fn until_sent<T: Debug>(send: impl Fn() -> Result<T, Error>) {
    eventually("a try has been sent", || match send() {
        Err(Error::Unknown { .. }) => Ok(()),
        Err(error @ Error::Unreachable { .. }) => Err(error),
        other => panic!("{other:?}"),
    });
}

/// Submits a run that doubles `n`, and gives up after one try, which is held up.
fn lose_a_submit<'a>(cluster: &'a Deployment, run: &str, table: &str) -> &'a Proxy {
    let link = link_to(cluster, Role::Scheduler);
    link.strike_next(Condition::Strands("PUT ", u64::MAX));
    let function =
        json!({"language": "sql", "text": "select block_number, n * 2 as n from numbers"});
    let submit = json!({"function": {"function": function, "into": table}});
    let (run, submit) = (run.parse().unwrap(), serde_json::from_value(submit).unwrap());
    until_sent(|| cluster.block_on(one_try(cluster).submit(&run, &submit)));
    link
}

#[test]
fn a_refused_submit_never_runs_though_an_earlier_try_arrives_later() {
    let cluster = start_full();
    let link = link_to(&cluster, Role::Scheduler);
    link.set(Condition::Strands("PUT ", u64::MAX));
    cluster.run("run f.sql --into u --id second --detach").exits(3);
    make_room(&cluster);
    deliver_the_first_try(link);

    cluster.run("status second").exits(2);
    cluster.ok("run f.sql --into u --id second");
}

#[test]
fn a_submit_of_the_python_client_stays_refused_though_an_earlier_try_arrives_later() {
    let cluster = start();
    cluster.until_whole();
    let link = link_to(&cluster, Role::Scheduler);
    link.strike_next(Condition::Strands("PUT ", u64::MAX));
    let task = drive_run(&cluster, one_try(&cluster).connection(), "f.sql").output().unwrap();
    assert_eq!(task.status.code(), Some(2), "{task:?}");
    cluster.import_numbers("numbers", 0..2);
    deliver_the_first_try(link);

    cluster.run("status nightly").exits(2);
}

#[test]
fn a_refused_repeat_settles_a_submit_whose_outcome_was_unknown() {
    let cluster = start_full();
    let link = lose_a_submit(&cluster, "second", "u");
    cluster.run("run f.sql --into u --id second").exits(3);
    make_room(&cluster);
    deliver_the_first_try(link);

    cluster.run("status second").exits(2);
}

#[test]
fn a_submit_whose_outcome_is_unknown_says_how_to_settle_it() {
    let cluster = start();
    cluster.ok("user add ann --write u");
    let link = link_to(&cluster, Role::Scheduler);
    link.set(Condition::Strands("PUT ", 1));
    let direct: Connection =
        serde_json::from_slice(&fs::read(cluster.path("ann.json")).unwrap()).unwrap();
    cluster.write(
        "ann.json",
        json!(Connection { schedulers: vec![link.url()], ..direct }).to_string(),
    );
    let submit = cluster.spawn("run f.sql --into u --id r --cluster ann.json");
    eventually("a try is held up", || (link.spoiled() > 0).then_some(()).ok_or("not yet"));
    cluster.ok("user revoke ann");
    submit.finish().exits(4).says("repeat this command with `--id r`").says("rebundle cancel r");
}

#[test]
fn a_cancel_whose_outcome_was_unknown_spares_the_next_run_under_that_id() {
    let cluster = start_full();
    cluster.run("run f.sql --into u --id second").exits(3);
    let link = link_to(&cluster, Role::Scheduler);
    link.set(Condition::Strands("POST /api/v1/runs/second/cancel", u64::MAX));
    let (run, client) = ("second".parse().unwrap(), one_try(&cluster));
    until_sent(|| cluster.block_on(client.cancel(&run)));
    cluster.ok("cancel first");
    cluster.run("wait first").exits(1);
    cluster.ok("run f.sql --into u --id second --detach");
    deliver_the_first_try(link);

    cluster.node("worker-1").wake();
    cluster.ok("wait second");
}

#[test]
fn a_late_copy_of_a_submit_runs_nothing_again() {
    let cluster = start();
    cluster.import_numbers("numbers", 0..2);
    let link = link_to(&cluster, Role::Scheduler);
    link.set(Condition::Strands("PUT ", u64::MAX));
    cluster.ok("run f.sql --into t");
    cluster.ok("drop t");
    deliver_the_first_try(link);

    cluster.run("table t").exits(2);
}

#[test]
fn a_submit_that_exited_4_and_arrives_after_its_fix_is_superseded() {
    let cluster = start();
    cluster.import_numbers("numbers", 0..2);
    let link = lose_a_submit(&cluster, "buggy", "t");
    cluster.ok("run f.sql --into t");
    deliver_the_first_try(link);

    cluster.ok("wait buggy").says("2 superseded");
    assert_eq!(cluster.numbers("t"), numbers(0..2, |n| n));
}

#[test]
fn a_submit_that_exited_4_and_was_cancelled_never_runs() {
    let cluster = start();
    cluster.import_numbers("numbers", 0..2);
    let link = lose_a_submit(&cluster, "second", "u");
    assert!(cluster.ok("cancel second").stdout.contains("withdrawn"));
    deliver_the_first_try(link);

    cluster.run("status second").exits(2);
    cluster.run("table u").exits(2);
}

#[test]
fn a_late_copy_of_an_import_does_not_undo_a_newer_one() {
    let cluster = start();
    let link = strand(&cluster, "PUT ");
    cluster.import_numbers("numbers", 0..2);
    cluster.import_numbers("numbers", 0..3);
    deliver_the_first_try(link);

    cluster.ok("run f.sql --into t");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n));
}

#[test]
fn a_cancel_whose_first_try_arrives_after_a_resume_stops_nothing() {
    let cluster = start();
    cluster.import_numbers("numbers", 0..2);
    cluster.node("worker-1").pause();
    cluster.ok("run f.sql --into t --id r --detach");
    let link = link_to(&cluster, Role::Scheduler);
    link.set(Condition::Strands("POST /api/v1/runs/r/cancel", u64::MAX));
    cluster.ok("cancel r");
    cluster.ok("resume r");
    deliver_the_first_try(link);

    cluster.node("worker-1").wake();
    cluster.ok("wait r");
}

#[test]
fn a_late_copy_of_the_write_that_added_an_analyst_does_not_undo_her_revocation() {
    let cluster = start();
    let settings = rebundle_node::Settings::read(&cluster.node("catalog-1").config).unwrap();
    let write = format!("PUT /{}/state/{}/tokens/", settings.store.bucket, settings.cluster);
    let link = cluster.links.iter().find(|link| link.from == "catalog-1" && link.to == "store");
    let link = &link.unwrap().proxy;
    link.set(Condition::Strands(write.leak(), u64::MAX));
    // The catalog or the operator tries again.
    if cluster.run("user add ada").code != 0 {
        cluster.ok("user add ada");
    }
    cluster.ok("user revoke ada");
    deliver_the_first_try(link);

    assert_eq!(cluster.json::<Vec<User>>("user list"), []);
}

#[test]
fn a_late_copy_of_an_import_does_not_bring_back_a_dropped_source() {
    let cluster = start();
    let link = strand(&cluster, "PUT ");
    cluster.import_numbers("numbers", 0..2);
    cluster.ok("drop numbers");
    deliver_the_first_try(link);

    cluster.run("table numbers").exits(2);
}

#[test]
fn a_late_copy_of_an_import_does_not_replace_a_new_source_of_the_same_name() {
    let cluster = start();
    cluster.import_numbers("numbers", 0..1);
    let link = strand(&cluster, "PUT ");
    cluster.import_numbers("numbers", 0..2);
    cluster.ok("drop numbers");
    cluster.import_numbers("numbers", 0..3);
    deliver_the_first_try(link);

    cluster.ok("run f.sql --into t");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n));
}

#[test]
fn a_late_drop_spares_a_new_table_of_the_same_name() {
    let cluster = start();
    cluster.import_numbers("numbers", 0..2);
    cluster.ok("run f.sql --into t");
    let link = strand(&cluster, "DELETE ");
    cluster.run("drop t").exits(4);
    cluster.ok("drop t");
    cluster.ok("run f.sql --into t");
    deliver_the_first_try(link);

    assert_eq!(cluster.numbers("t"), numbers(0..2, |n| n));
}

#[test]
fn a_late_drop_spares_a_table_that_a_later_run_wrote() {
    let cluster = start();
    cluster.import_numbers("numbers", 0..2);
    cluster.ok("run f.sql --into t --blocks :1000");
    let link = strand(&cluster, "DELETE ");
    cluster.run("drop t").exits(4);
    cluster.ok("run f.sql --into t --blocks 1000:");
    deliver_the_first_try(link);

    assert_eq!(cluster.numbers("t"), numbers(0..2, |n| n));
}

#[test]
fn a_late_publish_does_not_swap_in_the_next_table_of_that_name() {
    let cluster = start();
    cluster.import_numbers("numbers", 0..2);
    cluster.ok("run f.sql --into draft");
    let link = strand(&cluster, "POST ");
    cluster.run("publish draft --as live").exits(4);
    cluster.ok("publish draft --as live");
    cluster.ok("run f.sql --into draft --blocks :1000");
    deliver_the_first_try(link);

    assert_eq!(cluster.numbers("live"), numbers(0..2, |n| n));
}

#[test]
fn a_late_publish_does_not_replace_a_table_that_was_published_since() {
    let cluster = start();
    cluster.import_numbers("numbers", 0..2);
    cluster.ok("run f.sql --into wrong --blocks :1000");
    cluster.ok("run f.sql --into right");
    let link = strand(&cluster, "POST ");
    cluster.run("publish wrong --as live").exits(4);
    cluster.ok("publish right --as live");
    deliver_the_first_try(link);

    assert_eq!(cluster.numbers("live"), numbers(0..2, |n| n));
}

#[test]
fn a_late_restore_does_not_go_one_step_further_back() {
    let cluster = start();
    cluster.import_numbers("numbers", 0..1);
    cluster.import_numbers("numbers", 0..2);
    cluster.import_numbers("numbers", 0..3);
    let link = strand(&cluster, "POST ");
    cluster.run("restore numbers").exits(4);
    cluster.ok("restore numbers");
    deliver_the_first_try(link);

    assert_eq!(cluster.numbers("numbers"), numbers(0..2, |n| n));
}

/// Holds up a rollback of `fix`, and a restore to `base`. Calling the result lets them arrive.
fn hold_undos(cluster: &Deployment) -> impl FnOnce() {
    let undos = [json!({"rollback": "fix"}), json!({"restore": {"table": "t", "to": "base"}})];
    let url = |path: String| format!("{}/api/v1/{path}", link_to(cluster, Role::Scheduler).url());
    let ask = move |method, path, body: &Value| {
        let token = cluster.client().connection().token.expose();
        let (answer, text) =
            cluster.block_on(request(method, &url(path), token, &body.to_string()));
        (answer.as_u16(), text)
    };
    let seqs = [0, 1].map(|i| ask(Method::POST, format!("reservations/late-{i}"), &Value::Null).1);
    move || {
        for (i, (undo, seq)) in undos.iter().zip(seqs).enumerate() {
            let (status, text) = ask(Method::PUT, format!("runs/late-{i}?seq={seq}"), undo);
            assert!(status == 409 && text.contains("since this one was sent"), "{text}");
        }
    }
}

#[test]
fn a_late_undo_does_not_take_a_run_that_was_undone_and_brought_back() {
    let cluster = start();
    cluster.import_numbers("numbers", 0..2);
    cluster.write("fix.sql", "select block_number, n * 2 as n from numbers");
    cluster.ok("run f.sql --into t --id base");
    cluster.ok("run fix.sql --into t --id fix");
    cluster.ok("run f.sql --into t --blocks 1000:");
    let deliver = hold_undos(&cluster);
    cluster.ok("rollback fix --id undo");
    cluster.ok("rollback undo");
    deliver();

    assert_eq!(cluster.json::<Value>("status fix")["undone"], Value::Null);
}

#[test]
fn a_late_undo_does_not_take_a_run_that_was_resumed_even_if_it_has_failed_again() {
    let cluster = start();
    cluster.import_numbers("numbers", 0..3);
    cluster
        .write("fix.sql", "select block_number, n / (block_number / 1000 - 2) as n from numbers");
    cluster.ok("run f.sql --into t --id base");
    cluster.run("run fix.sql --into t --id fix").exits(1).says("2 committed");
    let deliver = hold_undos(&cluster);
    cluster.ok("resume fix");
    cluster.run("wait fix").exits(1);
    deliver();

    cluster.ok("rollback fix");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n));
}

#[test]
fn a_late_revoke_spares_a_new_analyst_of_the_same_name() {
    let cluster = start();
    cluster.ok("user add ada --out old.json");
    let link = strand(&cluster, "DELETE ");
    cluster.run("user revoke ada").exits(4);
    cluster.ok("user revoke ada");
    cluster.ok("user add ada");
    deliver_the_first_try(link);

    assert_eq!(cluster.json::<Vec<User>>("user list").len(), 1);
}

#[test]
fn a_late_add_does_not_bring_back_a_revoked_analyst() {
    let cluster = start();
    let link = strand(&cluster, "POST ");
    cluster.run("user add ada").exits(4);
    cluster.ok("user add ada");
    cluster.ok("user revoke ada");
    deliver_the_first_try(link);

    assert_eq!(cluster.json::<Vec<User>>("user list"), []);
}

#[test]
fn faults_that_were_cleared_do_not_come_back() {
    let cluster = start();
    let link = strand(&cluster, "PUT ");
    cluster.ok("faults --drop-reply 1");
    cluster.ok("faults --clear");
    deliver_the_first_try(link);

    assert_eq!(cluster.json::<Faults>("faults"), Faults::NONE);
}
