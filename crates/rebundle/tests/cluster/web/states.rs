//! The page and `table` give a table the same state, and offer a refresh only where one can succeed.

use rebundle_testkit::{Browser, Cluster, eventually, numbers};

use super::advice::advised;
use super::refreshing::until_it_has;
use super::signed_in;
use crate::with_numbers;

/// `numbers` makes `a`, which makes `b`.
fn with_two_levels() -> (Cluster, Browser) {
    let cluster = with_numbers("", 2);
    cluster.ok("run double.sql --into a");
    cluster.write("b.sql", "select block_number, n + 0 / (n - 45) as n from a where n < 1000");
    cluster.ok("run b.sql --into b");
    let browser = signed_in(&cluster);
    browser.click("a[href='#/tables']");
    browser.click("a[href='#/tables/b']");
    until_it_has(&browser, ".title", "fresh");
    (cluster, browser)
}

#[track_caller]
fn is_blocked(cluster: &Cluster, browser: &Browser, cause: &str) {
    until_it_has(browser, ".title", "blocked");
    until_it_has(browser, "#advice", cause);
    assert!(browser.evaluate("document.querySelector('#advice pre')").is_null());
    let shown = cluster.ok("table b").stdout.replace('`', "");
    assert!(shown.split_once("It is blocked:").is_some_and(|it| it.1.contains(cause)), "{shown}");
}

#[test]
fn a_browser_calls_a_table_blocked_whose_source_is() {
    let (cluster, browser) = with_two_levels();
    cluster.ok("drop numbers");
    is_blocked(&cluster, &browser, "its source a is blocked");
    cluster.ok("restore numbers");
    cluster.import_numbers("numbers", [3]);
    cluster.run("refresh b").exits(1);
    is_blocked(&cluster, &browser, "its source a is blocked");
    until_it_has(&browser, "#sources", "a blocked");

    cluster.import_numbers("numbers", [2]);
    assert_eq!(advised(&browser), ["refresh b"]);
    cluster.ok("refresh b");
    assert_eq!(cluster.numbers("b"), numbers(0..4, |n| n * 2));
    until_it_has(&browser, ".title", "fresh");
}

#[test]
fn a_browser_offers_no_refresh_that_has_just_failed_on_the_same_input() {
    let (cluster, browser) = with_two_levels();
    for (n, cause) in [("n * 3", "Divide by zero"), ("n + 1000", "--allow-shrink")] {
        cluster.write("a.sql", format!("select block_number, {n} as n from numbers"));
        cluster.ok("run a.sql --into a");
        until_it_has(&browser, "#advice pre", "rebundle refresh b");
        cluster.run("refresh b").exits(1);
        is_blocked(&cluster, &browser, cause);
    }
    cluster.write("a.sql", "select block_number, n * 4 as n from numbers");
    cluster.ok("run a.sql --into a");
    until_it_has(&browser, "#advice", "changes since its last refresh stopped");
    cluster.ok(&advised(&browser)[0]);
    assert_eq!(cluster.numbers("b"), numbers(0..2, |n| n * 4));
}

#[test]
fn a_browser_offers_a_refresh_only_to_one_who_may_write_its_stale_sources_and_stops_when_revoked() {
    let (cluster, browser) = with_two_levels();
    cluster.ok("user add ann --write b --out ann.json");
    browser.open("about:blank");
    browser.open(&format!("{}/tables/b", cluster.ok("web --cluster ann.json").stdout.trim()));
    cluster.import_numbers("numbers", [2]);
    until_it_has(&browser, "#advice", "Somebody who may write a can refresh it");
    cluster.ok("refresh a");
    cluster.ok(&format!("{} --cluster ann.json", advised(&browser)[0]));

    cluster.ok("user revoke ann");
    browser.until_it_shows("Sign in");
    // Without a session it asks nothing.
    assert_eq!(browser.evaluate("localStorage.length"), 0);
}

#[test]
fn a_browser_tells_half_rewritten_blocks_from_stale_ones_and_leads_to_their_run() {
    let (cluster, browser) = with_two_levels();
    cluster.write("bug.sql", "select block_number, n + 1 + 0 / (n - 30) as n from a");
    cluster.run("run bug.sql --into b --id r").exits(1);
    until_it_has(&browser, "#half-rewritten", "1000:2000\tr");
    assert!(browser.evaluate("document.querySelector('#stale-blocks')").is_null());
    let status = cluster.ok(&advised(&browser)[0]).stdout;
    assert!(status.contains("rebundle run FILE --into b"), "{status}");
}

#[test]
fn a_browser_names_types_blocks_and_refreshes_as_the_commands_do_and_fits_a_phone() {
    let (cluster, browser) = with_two_levels();
    cluster.write("total.sql", "select sum(n) as n from a");
    cluster.ok("run total.sql --into total");
    cluster.import_numbers("numbers", [2]);
    cluster.ok("refresh a --id daily");
    browser.evaluate("location.hash = '#/tables/total'");
    until_it_has(&browser, "#stale-blocks", "all rows");
    browser.evaluate("location.hash = '#/tables/numbers'");
    let shown = cluster.ok("table numbers").stdout;
    let line = shown.lines().find(|it| it.starts_with("block_number")).unwrap();
    browser.until_it_shows(&Vec::from_iter(line.split_whitespace()).join("\t"));
    browser.evaluate("location.hash = '#/runs/daily'");
    until_it_has(&browser, "#step-a", "fresh");

    browser.act_as_a_phone();
    browser.click("a[href='#/cluster']");
    browser.until_it_shows("Workers: 2");
    let widest = "Math.max(...[...document.querySelectorAll('td, nav a')].map((it) => it.getBoundingClientRect().right))";
    eventually("all fits", || {
        Some(browser.evaluate(widest)).filter(|it| it.as_f64() <= Some(390.0)).ok_or(())
    });
}

/// Six that still waited would take all of the browser's connections.
#[test]
fn a_view_that_is_left_gives_up_its_slow_questions() {
    let (_cluster, browser) = with_two_levels();
    browser.evaluate(
        "void (window.slow = [], window.send = fetch, window.fetch = (url, options) => \
         url.endsWith('/a/stale') ? new Promise(() => slow.push(options.signal)) : send(url, options))",
    );
    browser.click("a[href='#/tables/a']");
    browser.until("slow.length > 0");
    browser.click("a[href='#/tables/b']");
    browser.until("slow.every(it => it.reason?.name == 'AbortError')");
    browser.until("document.querySelector('h1').innerText == 'b'");
    until_it_has(&browser, ".title", "fresh");
}
