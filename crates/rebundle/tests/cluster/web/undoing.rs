//! The page tells how far an undo has come, and offers only the buttons that would work.

use rebundle_model::api::runs::RunState;
use rebundle_testkit::Browser;

use super::signed_in;
use crate::with_numbers;

const NO_BUTTON: &str = "document.querySelector('button#control') == null";

#[test]
fn a_browser_calls_a_run_undone_only_once_its_rollback_has_ended() {
    let cluster = with_numbers("", 40);
    cluster.ok("run double.sql --into t --id r");
    let browser = signed_in(&cluster);
    cluster.ok("faults --jobs-per-minute 2");
    cluster.ok("rollback r --id undo --detach");
    browser.until("document.querySelector('#run-r .state')?.innerText == 'rolling back'");
    browser.click("a[href='#/runs/r']");
    browser.until_it_shows("Being undone: run undo has put back");
    assert!(cluster.ok("status r").stdout.contains("has begun to roll it back"));
    browser.click("#undone a[href='#/runs/undo']");
    browser.until_it_shows("too late to cancel");
    browser.until(NO_BUTTON);

    cluster.ok("faults --clear");
    cluster.until("undo", "it is done", |status| status.state == RunState::Done);
    browser.click("a[href='#/runs']");
    browser.until("document.querySelector('#run-r .state')?.innerText == 'undone'");
    assert_eq!(browser.evaluate("document.querySelector('#run-r .bar span').className"), "undone");
}

#[test]
fn a_browser_offers_no_resume_of_a_mended_run() {
    let cluster = with_numbers("", 2);
    cluster.write("bug.sql", "select block_number, n + 0 / (n - 15) as n from numbers");
    cluster.run("run bug.sql --into t --id r").exits(1);
    let browser = signed_in(&cluster);
    browser.click("a[href='#/runs/r']");
    browser.until("document.querySelector('#control')?.innerText == 'Resume'");
    cluster.ok("run double.sql --into t --blocks 1000:2000");
    browser.until_it_shows("Nothing remains");
    assert_eq!(browser.evaluate(NO_BUTTON), true);
}

#[test]
fn a_browser_offers_cancel_only_to_the_owner_and_the_operator() {
    let cluster = with_numbers("--workers 0", 1);
    cluster.ok("user add ann --write '*' --out ann.json");
    cluster.ok("user add bob --write '*' --out bob.json");
    cluster.ok("run double.sql --into t --id r --detach --cluster ann.json");
    let browser = Browser::start();
    for (user, may) in [("bob", false), ("ann", true), ("operator", true)] {
        let web = if user == "operator" { "web" } else { &format!("web --cluster {user}.json") };
        browser.open("about:blank");
        browser.open(&format!("{}/runs/r", cluster.ok(web).stdout.trim()));
        browser.until_it_shows("1 pending");
        assert_eq!(browser.evaluate(NO_BUTTON), !may, "{user}");
    }
}
