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

#[test]
fn a_browser_shows_all_of_each_cards_text() {
    let cluster = with_numbers("", 1);
    std::fs::create_dir(cluster.path("p")).unwrap();
    let long = "uniswap_v3_ethereum_nonfungible_position_manager_evt_liquidity";
    let models = |columns: &str| {
        for name in ["a", long, "z"] {
            let sql = format!("select block_number, n{columns} from numbers");
            cluster.write(&format!("p/{name}.sql"), sql);
        }
    };
    models("");
    cluster.ok("apply p");
    models(&(0..12).map(|it| format!(", n as another_column_{it}")).collect::<String>());
    cluster.ok("apply p --stage pr --diff");
    let browser = signed_in(&cluster);
    browser.click("a[href='#/stages']");
    browser.click("a[href='#/stages/pr']");
    until_it_has(&browser, "#node-z", "+another_column_11");
    let clipped = "[...document.querySelectorAll('.node, .node .line')]
        .filter((it) => it.scrollWidth > it.clientWidth || it.scrollHeight > it.clientHeight)
        .map((it) => it.textContent)";
    assert_eq!(browser.evaluate(clipped), json!([]));
    let gaps = "[...document.querySelectorAll('.node.done')]
        .sort((a, b) => a.offsetTop - b.offsetTop)
        .map((it, at, all) => at == 0 || it.offsetTop > all[at - 1].offsetTop + all[at - 1].offsetHeight)";
    assert_eq!(browser.evaluate(gaps), json!([true, true, true]));
}
