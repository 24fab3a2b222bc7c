//! The page does not look healthy when the cluster is not.

use rebundle_model::api::nodes::Role;
use rebundle_model::api::runs::RunState;
use rebundle_testkit::{Signal, eventually};
use serde_json::Value;

use super::advice::advised;
use super::signed_in;
use crate::with_numbers;

#[test]
fn a_browser_names_frozen_catalogs_and_a_frozen_standby() {
    let cluster = with_numbers("--schedulers 2 --catalogs 2", 2);
    let standby = cluster.node(Role::Scheduler, |node| !node.active);
    cluster.node(Role::Catalog, |node| !node.active);
    let (catalogs, browser) = (cluster.nodes(Role::Catalog), signed_in(&cluster));
    browser.click("a[href='#/cluster']");
    browser.until("document.body.innerText.split('\\tstandby').length == 3");
    browser.until("document.querySelector('#health').hidden");

    cluster.with_workers_paused(|| {
        cluster.ok("run double.sql --into t --id r --detach");
        catalogs.iter().chain([&standby]).for_each(|node| cluster.signal(node.pid, Signal::STOP));
    });
    browser.until_it_shows("No catalog is active");
    browser.until_it_shows("1 scheduler of 2 does not answer");
    browser.until("document.body.innerText.split('\\tdoes not answer').length == 4");
    browser.click("a[href='#/runs']");
    browser.until_it_shows("stalled");
    browser.until_it_shows("no catalog is active");

    catalogs.iter().chain([&standby]).for_each(|node| cluster.signal(node.pid, Signal::CONT));
    browser.until_it_shows("done");
    browser.until("document.querySelector('#health').hidden");
}

#[test]
fn a_browser_blames_a_frozen_store_on_the_store() {
    let cluster = with_numbers("", 1);
    cluster.ok("user add ann --write '*' --out ann.json");
    let (operators, analysts) = (signed_in(&cluster), rebundle_testkit::Browser::start());
    analysts.open(cluster.ok("web --cluster ann.json").stdout.trim());
    operators.click("a[href='#/cluster']");
    operators.until_it_shows("store\tactive");
    analysts.until_it_shows("No runs yet");

    let store = cluster.active(Role::Store);
    cluster.signal(store, Signal::STOP);
    operators.until_it_shows("The store does not answer");
    operators.until_it_shows("store\tdoes not answer");
    // Without the store, nobody can tell whether an analyst has been revoked.
    analysts.until_it_shows("cannot reach the store");
    cluster.signal(store, Signal::CONT);
}

#[test]
fn a_browser_names_a_catalog_that_limits_swaps() {
    let cluster = with_numbers("", 150);
    cluster.ok("faults --jobs-per-minute 60");
    cluster.ok("run double.sql --into t --id r --detach");
    let browser = signed_in(&cluster);
    browser.click("a[href='#/cluster']");
    browser.until("/limited by the catalog, at about \\d+ bundles/.test(document.body.innerText)");
}

#[test]
fn a_browser_sees_the_longest_unresolved_wait_rise_before_it_settles() {
    let cluster = with_numbers("", 1);
    cluster.ok("faults --drop-reply 1");
    cluster.ok("run double.sql --into t --id r --detach");
    let browser = signed_in(&cluster);
    browser.click("a[href='#/runs/r']");
    browser.until("document.body.innerText.match(/Longest unresolved\\s+([\\d.]+)s/)?.[1] > 4");
    assert_eq!(cluster.status("r").counts.unresolved, 1);
}

#[test]
fn a_browser_calls_a_run_without_workers_stalled() {
    let cluster = with_numbers("--workers 1 --lease 2s", 2);
    let browser = signed_in(&cluster);
    cluster.with_workers_paused(|| {
        cluster.ok("run double.sql --into t --id r --detach");
        browser.until_it_shows("stalled");
        browser.until_it_shows("no worker is connected");
        browser.until("!document.body.innerText.includes(' left')");
    });
    browser.until_it_shows("done");
    browser.until("document.querySelector('#health').hidden");
}

#[test]
fn a_browser_that_reloads_after_a_takeover_shows_the_same_run() {
    let cluster = with_numbers("--schedulers 2", 2);
    cluster.ok("run double.sql --into t --id r");
    let browser = signed_in(&cluster);
    browser.click("a[href='#/runs/r']");
    browser.until_it_shows("2 committed");
    let old = cluster.node(Role::Scheduler, |node| node.active);
    cluster.signal(old.pid, Signal::STOP);
    let new = cluster.node(Role::Scheduler, |node| node.active && node.pid != old.pid);
    cluster.signal(old.pid, Signal::KILL);
    cluster.node(Role::Scheduler, |node| node.url == old.url && node.pid != old.pid);

    // A restarted node serves the page once its stores have passed their checks.
    browser.until("fetch('/').then((answer) => answer.ok, () => false)");
    browser.reload();
    browser.until(&format!("location.href == '{}/#/runs/r'", new.url.unwrap()));
    browser.until_it_shows("2 committed");
}

#[test]
fn a_browser_says_that_a_cancel_with_no_reply_may_have_worked() {
    let cluster = with_numbers("", 2);
    let browser = signed_in(&cluster);
    cluster.with_workers_paused(|| {
        cluster.ok("run double.sql --into t --id r --detach");
        browser.click("a[href='#/runs/r']");
        browser.evaluate(
            "void (window.fetch = ((real) => async (url, options) => {
                const answer = await real(url, options);
                if (options.method == 'POST') throw new TypeError('cut');
                return answer;
            })(fetch))",
        );
        browser.click("#control");
        browser.accept_dialog();
        browser.until_it_shows("It is not known whether the cancel of r took effect");
        browser.until_it_shows("Resume");
        assert_eq!(cluster.status("r").state, RunState::Cancelled);
    });
}

#[test]
fn a_browser_and_nodes_name_a_worker_for_as_long_as_it_is_silent() {
    // Under the longer lease, the link to the worker closes first.
    for lease in ["3s", "10s"] {
        let cluster = with_numbers(&format!("--lease {lease}"), 1);
        let (browser, worker) = (signed_in(&cluster), cluster.node(Role::Worker, |it| it.active));
        cluster.signal(worker.pid, Signal::STOP);
        // An idle worker counts as silent only once its lease has ended.
        cluster.node(Role::Worker, |it| it.pid == worker.pid && it.silent);
        let nodes = cluster.ok("nodes").stdout;
        let line = nodes.lines().find(|it| it.contains(&format!(" {} ", worker.pid)));
        assert!(line.is_some_and(|it| it.contains(" silent ")), "{nodes}");
        browser.until_it_shows(&format!("does not answer: {} on {}.", worker.pid, worker.host));
        browser.click("a[href='#/cluster']");
        browser.until_it_shows(&format!("{}\tdoes not answer", worker.pid));

        cluster.signal(worker.pid, if lease == "3s" { Signal::CONT } else { Signal::KILL });
        browser.until_it_shows("Workers: 2");
        browser.until("document.querySelector('#health').hidden");
    }
}

#[test]
fn an_undone_run_looks_undone_in_runs_and_in_a_browser_that_has_lost_the_catalog() {
    let cluster = with_numbers("", 2);
    cluster.write("bug.sql", "select block_number, n + 0 / (n - 15) as n from numbers");
    cluster.ok("run double.sql --into t --id kept");
    cluster.ok("run triple.sql --into t --id done");
    cluster.run("run bug.sql --into t --id failed").exits(1);
    cluster.ok("restore t --to kept --id undo");
    eventually("the command lists them as undone", || {
        let (list, status) = (cluster.ok("runs").stdout, cluster.json::<Value>("status done"));
        let states: Vec<_> = list.lines().filter_map(|it| it.split_whitespace().nth(1)).collect();
        let is_right = states == ["STATE", "done", "undone", "undone", "done"]
            && status["undone"]["reason"] == "run `undo` has rolled it back";
        is_right.then_some(()).ok_or((list.clone(), status))
    });
    let browser = signed_in(&cluster);
    let states = "[...document.querySelectorAll('td:nth-child(2) .state')].map(it => it.innerText)";
    browser.until(&format!("{states}.join() == 'done,undone,undone,done'"));
    browser.click("a[href='#/runs/failed']");
    assert!(advised(&browser).iter().all(|it| !it.contains("rollback")));

    let catalog = cluster.active(Role::Catalog);
    cluster.signal(catalog, Signal::STOP);
    browser.until_it_shows("nor what is safe to do");
    browser.until_it_shows("Undone: ");
    assert!(browser.evaluate("document.querySelector('#advice pre')").is_null());
    browser.evaluate("location.hash = '#/runs/failed/0'");
    browser.until_it_shows("Replaced by\nnot known");
    assert_eq!(cluster.json::<Value>("status done")["undone_unknown"], true);
    cluster.signal(catalog, Signal::CONT);
}

#[test]
fn a_browser_does_not_advise_a_standby_when_the_catalog_is_at_fault() {
    let cluster = with_numbers("--schedulers 2", 1);
    let browser = signed_in(&cluster);
    browser.click("a[href='#/cluster']");
    browser.until_it_shows("scheduler\tstandby");
    let catalog = cluster.active(Role::Catalog);
    cluster.signal(catalog, Signal::STOP);
    browser.click("a[href='#/tables']");
    let trouble = "document.querySelector('#trouble').innerText";
    browser
        .until(&format!("/no catalog is active/.test({trouble}) && !/takeover/.test({trouble})"));
    cluster.signal(catalog, Signal::CONT);
}

#[test]
fn a_browser_marks_a_run_whose_only_bundle_is_on_a_frozen_worker() {
    let cluster = with_numbers("--workers 1 --slots 1 --lease 10m", 1);
    let browser = signed_in(&cluster);
    let worker = cluster.active(Role::Worker);
    cluster.signal(crate::workers::only_slot_of(worker), Signal::STOP);
    cluster.ok("run double.sql --into t --id r --detach");
    cluster.until("r", "it is leased", |status| status.counts.running > 0);
    cluster.signal(worker, Signal::STOP);
    browser.until("/1 on a silent worker/.test(document.querySelector('#run-r')?.innerText)");
    browser.click("a[href='#/runs/r']");
    browser.until("/1 on a silent worker/.test(document.querySelector('.title')?.innerText)");
}

#[test]
fn a_browser_offers_a_successor_without_waiting_for_its_view_to_time_out() {
    let cluster = with_numbers("--schedulers 2", 1);
    let browser = signed_in(&cluster);
    browser.click("a[href='#/cluster']");
    browser.until_it_shows("scheduler\tstandby");
    browser.click("a[href='#/runs']");
    browser.until_it_shows("No runs yet");
    browser.evaluate(
        "void (window.fetch = ((real) => (url, options) => real(url, options).catch((error) => {
            if (url.includes('/runs')) window.wasOffered ??= !!document.querySelector('#trouble a');
            throw error;
        }))(fetch))",
    );
    cluster.signal(cluster.active(Role::Scheduler), Signal::STOP);
    browser.until("window.wasOffered != null");
    assert_eq!(browser.evaluate("wasOffered"), true);
}
