//! The page draws an apply's and a stage's tables as a graph, and follows their progress.

use rebundle_testkit::Browser;
use serde_json::{Value, json};

use super::refreshing::until_it_has;
use super::signed_in;
use crate::with_numbers;

fn lines(browser: &Browser) -> Value {
    browser.evaluate(
        "[...document.querySelectorAll('#graph path')].map((it) => it.textContent).sort()",
    )
}

#[test]
fn a_browser_follows_an_apply_and_a_stage_through_their_graphs() {
    let cluster = with_numbers("", 2);
    std::fs::create_dir(cluster.path("p")).unwrap();
    cluster.write("p/a.sql", "select block_number, n * 2 as n from numbers");
    cluster.write("p/b.sql", "select block_number, n + 0 / (n - 45) as n from a");
    cluster
        .write("p/c.sql", "select block_number, a.n + b.n as n from a join b using (block_number)");
    let browser = signed_in(&cluster);
    cluster.with_workers_paused(|| {
        cluster.ok("apply p --id first --detach");
        browser.click("a[href='#/refreshes']");
        browser.click("a[href='#/refreshes/first']");
        until_it_has(&browser, "#node-a", "running · new");
        until_it_has(&browser, "#node-a .progress", "0 of 2");
        until_it_has(&browser, "#node-c", "waiting");
    });
    until_it_has(&browser, "#node-c", "done · new\n2 bundles");
    let edges = json!(["a reads numbers", "b reads a", "c reads a", "c reads b"]);
    assert_eq!(lines(&browser), edges);
    let left =
        |name| browser.evaluate(&format!("document.getElementById('node-{name}').offsetLeft"));
    assert!(["numbers", "a", "b", "c"].map(|it| left(it).as_i64()).is_sorted_by(|a, b| a < b));

    cluster.write("p/a.sql", "select block_number, n * 3 as n from numbers");
    cluster.run("apply p --stage pr").exits(1);
    browser.click("a[href='#/stages']");
    browser.click("a[href='#/stages/pr']");
    until_it_has(&browser, "#blocked", "b.sql: run");
    until_it_has(&browser, "#node-c", "blocked");
    cluster.write("p/a.sql", "select block_number, n * 4 as n from numbers");
    cluster.ok("apply p --stage pr --diff");
    until_it_has(&browser, "#node-c", "+19 −19 rows");
    assert_eq!(lines(&browser), edges);
    browser.until("document.querySelector('#node-c a').hash == '#/tables/pr.c'");
    cluster.ok("publish --stage pr");
    until_it_has(&browser, ".title", "published");
    browser.click("#node-c a[href='#/tables/c']");
    until_it_has(&browser, ".title", "fresh");
}
