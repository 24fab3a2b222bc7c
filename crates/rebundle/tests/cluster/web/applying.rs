//! The page draws an apply's and a stage's tables as a graph, and follows their progress.

use rebundle_model::api::apply::ApplyStatus;
use rebundle_testkit::{Browser, Cluster, eventually, numbers};
use serde_json::{Value, json};

use super::advice::advised;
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

/// `numbers` makes `a`, which makes `b`. None is applied yet.
fn with_two_models() -> Cluster {
    let cluster = with_numbers("", 2);
    std::fs::create_dir(cluster.path("p")).unwrap();
    cluster.write("p/a.sql", "select block_number, n * 2 as n from numbers");
    cluster.write("p/b.sql", "select block_number, n + 1 as n from a");
    cluster
}

fn go_to(browser: &Browser, place: &str) {
    browser.evaluate(&format!("location.hash = '#/{place}'"));
}

fn until_the_lines_are(browser: &Browser, wanted: &Value) {
    eventually("the lines are drawn", || {
        let lines = lines(browser);
        if lines == *wanted { Ok(()) } else { Err(lines) }
    });
}

#[test]
fn a_browser_draws_every_dependency_and_no_line_behind_a_card() {
    let cluster = with_two_models();
    cluster.ok("run double.sql --into plain");
    let join = "select block_number, plain.n from plain join numbers using (block_number)";
    cluster.write("p/c.sql", join);
    cluster.ok("apply p --id first");
    let browser = signed_in(&cluster);
    go_to(&browser, "refreshes/first");
    until_the_lines_are(
        &browser,
        &json!([
            "a reads numbers",
            "b reads a",
            "c reads numbers",
            "c reads plain",
            "plain reads numbers"
        ]),
    );
    let hidden = "[...document.querySelectorAll('#graph path')].filter((path) =>
        Array.from({ length: 99 }, (_, at) => path.getPointAtLength(path.getTotalLength() * (at + 1) / 100))
          .some(({ x, y }) => [...document.querySelectorAll('.node')].some((it) =>
            x > it.offsetLeft && x < it.offsetLeft + it.offsetWidth && y > it.offsetTop && y < it.offsetTop + it.offsetHeight))
        ).map((it) => it.textContent)";
    assert_eq!(browser.evaluate(hidden), json!([]));

    cluster.write("p/a.sql", "select block_number, n * 3 as n from numbers");
    cluster.ok("apply p --stage pr");
    go_to(&browser, "tables/pr.b");
    browser.until("document.querySelector('td[abbr=Inputs] a')?.hash == '#/tables/pr.a'");
    let publish: ApplyStatus = cluster.json("publish --stage pr");
    go_to(&browser, &format!("refreshes/{}", publish.run));
    until_the_lines_are(&browser, &json!(["a reads numbers", "b reads a"]));
    let restore: ApplyStatus = cluster.json("restore --stage pr");
    go_to(&browser, &format!("refreshes/{}", restore.run));
    browser.until_it_shows("Restores the stage");
    assert_eq!(browser.evaluate("document.body.innerText.includes('0 of 0')"), json!(false));
}

#[test]
fn a_browser_gives_the_way_on_for_a_failed_staged_model_and_shows_a_failed_publish() {
    let cluster = with_two_models();
    cluster.ok("apply p");
    let failing_at =
        |n| format!("select block_number, n + 0 / (block_number / 1000 - {n}) as n from a");
    cluster.write("p/a.sql", "select block_number, n * 3 as n from numbers");
    cluster.write("p/b.sql", failing_at(1));
    let failed: ApplyStatus = cluster.run("apply p --stage pr --json").exits(1).json();
    let browser = signed_in(&cluster);
    go_to(&browser, &format!("runs/{}", failed.tables[1].runs[0]));
    let commands = advised(&browser);
    assert_eq!(commands, ["apply PATH --stage pr"]);
    cluster.write("p/b.sql", failing_at(2));
    cluster.ok(&commands[0].replace("PATH", "p"));
    assert_eq!(cluster.numbers("pr.b"), numbers(0..2, |n| n * 3));

    cluster.import_numbers("numbers", 0..3);
    cluster.ok("refresh numbers --downstream");
    cluster.run("publish --stage pr").exits(1);
    go_to(&browser, "stages/pr");
    until_it_has(&browser, "#switch", "Divide by zero");
    browser.until("document.querySelector('dl .state.failed') != null");
}

#[test]
fn a_browser_keeps_the_focus_in_a_card_whose_apply_is_cancelled() {
    let cluster = with_two_models();
    let browser = signed_in(&cluster);
    cluster.with_workers_paused(|| {
        cluster.ok("apply p --id first --detach");
        go_to(&browser, "refreshes/first");
        until_it_has(&browser, "#node-a", "running");
        browser.evaluate("document.querySelector('#node-a a').focus()");
        cluster.ok("cancel first");
        until_it_has(&browser, "#node-a", "cancelled");
    });
    assert_eq!(browser.evaluate("document.activeElement.hash"), json!("#/tables/a"));
}

#[test]
fn a_browser_offers_no_refresh_of_a_total_whose_source_is_half_rewritten() {
    let cluster = with_two_models();
    cluster.write("p/total.sql", "select sum(n) as n from a");
    cluster.ok("apply p");
    cluster
        .write("f.sql", "select block_number, n + 0 / (block_number / 1000 - 1) as n from numbers");
    cluster.run("run f.sql --into a --id half").exits(1);
    let browser = signed_in(&cluster);
    go_to(&browser, "tables/total");
    until_it_has(&browser, "#advice", "is half rewritten");
    assert_eq!(browser.evaluate("document.querySelectorAll('#advice pre').length"), json!(0));
    cluster.ok("rollback half");
    cluster.ok("refresh total");
}
