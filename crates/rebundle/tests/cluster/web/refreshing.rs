//! The page shows what tables are made from and what is stale, and follows a refresh.

use rebundle_model::api::nodes::Role;
use rebundle_testkit::{Browser, Cluster, Signal, numbers};

use super::signed_in;
use crate::with_numbers;

/// `numbers` makes `t`, which makes `u`, which makes `v`.
fn with_a_chain() -> Cluster {
    let cluster = with_numbers("", 2);
    cluster.ok("run double.sql --into t");
    for (from, into) in [("t", "u"), ("u", "v")] {
        cluster.write("f.sql", format!("select block_number, n + 0 / (n - 45) as n from {from}"));
        cluster.ok(&format!("run f.sql --into {into}"));
    }
    cluster
}

#[track_caller]
pub fn until_it_has(browser: &Browser, selector: &str, text: &str) {
    browser.until(&format!("document.querySelector({selector:?})?.innerText.includes({text:?})"));
}

#[test]
fn a_browser_shows_what_is_stale_through_other_tables_and_follows_the_refresh() {
    let cluster = with_a_chain();
    let browser = signed_in(&cluster);
    browser.click("a[href='#/tables']");
    until_it_has(&browser, "#table-v", "fresh\tu");
    cluster.write("fix.sql", "select block_number, n * 4 as n from numbers");
    cluster.ok("run fix.sql --into t");
    until_it_has(&browser, "#table-v", "2 stale bundles");
    until_it_has(&browser, "#table-t", "fresh\tnumbers");

    browser.click("a[href='#/tables/u']");
    browser.click("#readers a[href='#/tables/v']");
    until_it_has(&browser, "#sources", "u 2 stale bundles\nt fresh\nnumbers imported");
    until_it_has(&browser, "#stale", "0:2000");
    until_it_has(&browser, "#stale pre", "rebundle refresh v");
    cluster.with_workers_paused(|| {
        cluster.ok("refresh v --id daily --detach");
        browser.click("#stale a[href='#/refreshes/daily']");
        until_it_has(&browser, "#step-u", "running");
        until_it_has(&browser, "#step-v", "waiting");
    });
    until_it_has(&browser, ".title", "done");
    until_it_has(&browser, "#step-v", "fresh\t2\t0");
    assert_eq!(cluster.numbers("v"), numbers(0..2, |n| n * 4));
    browser.click("a[href='#/tables']");
    until_it_has(&browser, "#table-v", "fresh");

    cluster.signal(cluster.active(Role::Scheduler), Signal::KILL);
    browser.click("a[href='#/refreshes']");
    until_it_has(&browser, "#refresh-daily", "done\t3 of 3");
}

#[test]
fn a_browser_cancels_a_refresh_and_says_what_blocks_a_table() {
    let cluster = with_a_chain();
    cluster.ok("run triple.sql --into t");
    let browser = signed_in(&cluster);
    browser.click("a[href='#/refreshes']");
    cluster.with_workers_paused(|| {
        cluster.ok("refresh v --id first --detach");
        browser.click("a[href='#/refreshes/first']");
        browser.click("#control");
        browser.accept_dialog();
        until_it_has(&browser, ".title", "cancelled");
    });

    cluster.run("refresh v --id second").exits(1);
    browser.click("a[href='#/refreshes']");
    browser.click("a[href='#/refreshes/second']");
    until_it_has(&browser, "#blocked", "its source u is blocked");
    browser.click("#step-u td:last-child a");
    browser.until_it_shows("the next refresh finishes its work");
    browser.until_it_shows("run a fixed one into u");

    cluster.ok("drop t");
    browser.click("a[href='#/tables']");
    until_it_has(&browser, "#table-u", "blocked");
    browser.click("a[href='#/tables/u']");
    until_it_has(&browser, "#stale", "A refresh would stop here");
}

#[test]
fn a_browser_calls_no_half_rewritten_table_fresh() {
    let cluster = with_numbers("", 3);
    cluster.ok("run double.sql --into t");
    cluster.write("bug.sql", "select block_number, n + 0 / (n - 15) as n from numbers");
    cluster.run("run bug.sql --into t").exits(1);
    let browser = signed_in(&cluster);
    browser.click("a[href='#/tables']");
    until_it_has(&browser, "#table-t", "half rewritten");
}
