//! The page says what a run did and what to do next, on a phone and by keyboard too.

use rebundle_testkit::{numbers, python};

use super::advice::advised;
use super::signed_in;
use crate::with_numbers;

const TAB: &str = "\u{e004}";
const ENTER: &str = "\u{e007}";
const END: &str = "\u{e010}";
const LEFT: &str = "\u{e012}";

#[test]
fn a_browser_gives_the_command_that_mends_a_failed_run() {
    let cluster = with_numbers("", 80);
    let bug = "select block_number, n * 2 / (block_number / 1000 % 2) as n from numbers";
    cluster.write("bug.sql", bug);
    cluster.run("run bug.sql --into t --id r").exits(1);
    let browser = signed_in(&cluster);
    browser.click("a[href='#/runs/r']");
    browser.until_it_shows("Resume tries the same function");
    let failed = cluster.status("r").errors.remove(0).bundles;
    assert!(failed.ranges().len() > 20, "{failed:?}");
    let last = failed.ranges().last().unwrap().start;
    browser.click("#errors summary");
    browser.click(&format!("#errors a[href='#/runs/r/{last}']"));
    browser.until_it_shows(&format!("r.{last}.0"));
    browser.until("document.querySelector('#errors details').open");

    cluster.ok("close r");
    browser.until_it_shows("It was closed or has expired, so it cannot be resumed");
    cluster.ok(&advised(&browser)[0].replace("FILE", "double.sql"));
    assert_eq!(cluster.numbers("t"), numbers(0..80, |n| n * 2));
}

#[test]
fn a_browser_shows_rows_before_and_after_a_refusal_to_shrink_and_a_rollback() {
    let cluster = with_numbers("", 2);
    cluster.write("few.sql", "select block_number, n from numbers where n = 0");
    cluster.ok("run double.sql --into t --id first");
    cluster.ok("run double.sql --into t --id same");
    cluster.run("run few.sql --into t --id few").exits(1);
    let browser = signed_in(&cluster);
    browser.until_it_shows("0 rows before, 20 after");
    browser.click("a[href='#/runs/same']");
    browser.until_it_shows("2 bundles kept the old files");
    browser.click("a[href='#/runs']");
    browser.click("a[href='#/runs/few']");
    browser.until_it_shows("It would have left 1 of the 20 rows");
    cluster.ok(&format!("{} --id meant", advised(&browser)[0]));
    cluster.ok("rollback meant");

    browser.click("a[href='#/runs']");
    browser.until_it_shows("20 rows before, 1 after");
    browser.until_it_shows("puts earlier rows back: undoes meant");
    browser.click("a[href='#/runs/meant']");
    browser.until_it_shows("Undone: ");
    browser.click("a[href='#/tables/t']");
    browser.until_it_shows("put back by");
}

#[test]
fn a_browser_shows_skipped_and_partial_bundles() {
    let cluster = with_numbers("", 1);
    cluster.import_numbers("holed", [0, 2]);
    cluster.write("f.sql", "select block_number, n from holed");
    cluster.ok("run f.sql --into t --id r --skip-gaps");
    std::fs::create_dir(cluster.path("tip")).unwrap();
    let rows = rebundle_testkit::read_parquet(&cluster.path("numbers"))[0].slice(0, 5);
    rebundle_testkit::write_parquet(&cluster.path("tip/0_to_499.parquet"), &rows);
    cluster.ok("import tip tip");
    let browser = signed_in(&cluster);
    browser.click("a[href='#/runs/r']");
    browser.until_it_shows("1 bundle with gaps");
    browser.click("a[href='#/tables']");
    browser.click("a[href='#/tables/tip']");
    browser.until_it_shows("Has only blocks\n0\t0:500");
}

#[test]
fn on_a_phone_a_tap_opens_a_bundle_and_a_swipe_does_not() {
    let cluster = with_numbers("", 60);
    cluster.ok("run double.sql --into t --id r");
    let browser = signed_in(&cluster);
    browser.act_as_a_phone();
    browser.click("a[href='#/runs/r']");
    browser.until_it_shows("60 committed");
    browser.touch("canvas", (60, 10), 0);
    browser.until_it_shows("r.2000.0");
    browser.touch("canvas", (110, 85), 70);
    assert_eq!(browser.evaluate("location.hash"), "#/runs/r/2000");
}

#[test]
fn the_keyboard_opens_any_bundle_and_keeps_its_focus() {
    let cluster = with_numbers("", 4);
    cluster.ok("run double.sql --into t --id r");
    let browser = signed_in(&cluster);
    let tab_to = |selector: &str| {
        browser.until(&format!("document.querySelector({selector:?}) != null"));
        let is_there =
            || browser.evaluate(&format!("document.activeElement.matches({selector:?})"));
        assert!((0..20).any(|_| {
            browser.press(TAB);
            is_there() == true
        }));
    };
    tab_to("a[href='#/runs/r']");
    cluster.ok("run triple.sql --into u --id newer");
    browser.until_it_shows("newer");
    browser.press(ENTER);
    tab_to("canvas");
    browser.press(END);
    browser.until_it_shows("r.3000.0");
    browser.press(LEFT);
    browser.until_it_shows("r.2000.0");
    browser.press(&format!("{TAB}1,234{ENTER}"));
    browser.until_it_shows("r.1000.0");
    browser.press(&format!("x{ENTER}"));
    browser.until_it_shows("\"1,234x\" is not a block number");
    browser.until_it_shows("4 committed");
}

#[test]
fn the_list_fits_the_screen_and_its_rows_keep_their_height() {
    const NAME: &str = "uniswap_v3_swaps_with_prices_and_fees_by_pool_v2";
    let cluster = with_numbers("", 2);
    cluster.ok("run double.sql --into t --id plain");
    cluster.ok("faults --drop-reply 1");
    cluster.ok(&format!("run double.sql --into {NAME} --id {NAME} --detach"));
    let browser = signed_in(&cluster);
    browser.until_it_shows("2 unresolved waiting for the catalog");
    let check = || {
        browser.until(
            "[...document.querySelectorAll('td:last-child .line')].every((line) =>
                line.getBoundingClientRect().right <= innerWidth
                && line.scrollWidth <= line.clientWidth && line.scrollHeight <= line.clientHeight)",
        );
        let heights =
            "new Set([...document.querySelectorAll('tbody tr')].map((r) => r.offsetHeight))";
        assert_eq!(browser.evaluate(&format!("{heights}.size")), 1);
    };
    check();
    browser.act_as_a_phone();
    browser.until("innerWidth == 390");
    check();
}

#[test]
fn a_bad_link_says_so_and_signs_nobody_out() {
    let cluster = with_numbers("", 1);
    let (browser, link) = (signed_in(&cluster), cluster.ok("web").stdout);
    browser.until_it_shows("operator · Sign out");
    browser.open(&link[..link.len() - 20]);
    browser.until_it_shows("This link does not work");
    browser.click("a[href='#/tables']");
    browser.until_it_shows("numbers");
    browser.click("#user a");
    browser.until_it_shows("Sign in");
    assert_eq!(browser.evaluate("localStorage.length"), 0);
}

#[test]
fn a_click_inside_a_ring_picks_the_ringed_bundle_among_42_000() {
    let cluster = with_numbers("", 1);
    let browser = signed_in(&cluster);
    browser.until_it_shows("No runs yet");
    browser.evaluate(
        "import('/web/map.js').then(({ bundleMap }) => document.body.append(bundleMap(
            [[0, 10, 'committed'], [10, 11, 'failed'], [11, 42000, 'committed']].map(
                ([start, end, state]) => ({ blocks: { start: start * 1000, end: end * 1000 }, state })),
            undefined, (block) => { window.chosen = block; })))",
    );
    // Cells are 3 pixels wide, so the failed one spans 30 to 33.
    browser.click_at("canvas", 35, 5);
    assert_eq!(browser.evaluate("chosen"), 10_000);
    browser.click_at("canvas", 61, 2);
    assert_eq!(browser.evaluate("chosen"), 20_000);
}

#[test]
fn a_browser_shows_bundles_that_are_held_back() {
    let cluster = with_numbers(&format!("--python {}", python()), 2);
    cluster.ok("run double.sql --into t");
    let function = "import time\ndef transform(batch):\n    \
                    if batch['block_number'][0].as_py() >= 1000: time.sleep(600)\n    \
                    return batch.slice(0, 0)\n";
    cluster.write("f.py", function);
    cluster.ok("run f.py --from numbers --into t --id r --detach");
    let browser = signed_in(&cluster);
    browser.until_it_shows("1 held back");
    browser.click("a[href='#/runs/r']");
    browser.until_it_shows("1 bundle until it is known to keep the old rows");
}

#[test]
fn a_browser_shows_stale_blocks() {
    let cluster = with_numbers("", 2);
    cluster.write("g.sql", "select block_number, n from t");
    cluster.ok("run double.sql --into t");
    cluster.ok("run g.sql --into u");
    cluster.ok("run triple.sql --into t --blocks 1000:2000");
    let browser = signed_in(&cluster);
    browser.click("a[href='#/tables/u']");
    browser.until_it_shows("Because\n1000:2000\t");
}

#[test]
fn a_browser_follows_a_runs_table_to_its_new_name() {
    let cluster = with_numbers("", 1);
    cluster.ok("run double.sql --into t --id old");
    cluster.ok("run triple.sql --into next --id new");
    cluster.ok("publish next --as t");
    let browser = signed_in(&cluster);
    browser.until("document.querySelector('#run-old .state')?.innerText == 'undone'");
    assert_eq!(browser.evaluate("document.querySelectorAll('#run-old a').length"), 1);
    browser.click("a[href='#/runs/new']");
    browser.click("dd a[href='#/tables/t']");
    browser.until_it_shows("0:1000\t1\tnew");
}

#[test]
fn a_browser_shows_neither_backticks_nor_colour_codes() {
    let cluster = with_numbers(&format!("--python {}", python()), 1);
    let browser = signed_in(&cluster);
    browser.until_it_shows("No runs yet. rebundle run starts one.");
    let function =
        "def transform(batch):\n    print('\\x1b[1;31mred\\x1b[0m!')\n    return batch\n";
    cluster.write("f.py", function);
    cluster.ok("run f.py --from numbers --into t --id r");
    cluster.ok("rollback r --id undo");
    browser.click("a[href='#/runs/r']");
    browser.until_it_shows("r.0.0  red!");
    browser.until_it_shows("Undone: run undo has rolled it back");
}

#[test]
fn a_browser_says_that_a_cancel_came_too_late() {
    let cluster = with_numbers("", 1);
    let browser = signed_in(&cluster);
    cluster.with_workers_paused(|| {
        cluster.ok("run double.sql --into t --id r --detach");
        browser.click("a[href='#/runs/r']");
        browser.click("#control");
    });
    cluster.ok("wait r");
    browser.accept_dialog();
    browser.until_it_shows("The cancel came too late: r was done already.");
}

#[test]
fn a_click_on_a_failed_range_brings_its_bundle_into_view() {
    let cluster = with_numbers("", 2);
    cluster.write("bug.sql", "select block_number, n + 0 / (n - 15) as n from numbers");
    cluster.run("run bug.sql --into t --id r").exits(1);
    let browser = signed_in(&cluster);
    browser.act_as_a_phone();
    browser.click("a[href='#/runs/r']");
    browser.click("#errors a");
    browser.until_it_shows("r.1000.0");
    browser
        .until("document.querySelector('#bundle').getBoundingClientRect().bottom <= innerHeight");
}

#[test]
fn large_counts_and_long_names_hide_nothing_on_any_screen() {
    let cluster = with_numbers("", 1);
    cluster.ok("run double.sql --into uniswap_v3_swaps_with_prices_and_fees_by_pool_v2");
    let browser = signed_in(&cluster);
    browser.evaluate(
        "void (window.fetch = ((real) => async (url, options) => {
            const answer = await real(url, options);
            if (!url.includes('/runs?')) return answer;
            const large = (run) => ({ ...run, rows: 4123456789, rows_before: 4123456788 });
            return Response.json((await answer.json()).map(large));
        })(fetch))",
    );
    browser.until_it_shows("4,123,456,789 after");
    let counts_fit = "((line) => line.scrollWidth <= line.clientWidth
        && line.scrollHeight <= line.clientHeight)(document.querySelector('td:nth-child(3) .line + .line'))";
    assert_eq!(browser.evaluate(counts_fit), true);
    browser.act_as_a_phone();
    browser.until(&format!("innerWidth == 390 && {counts_fit}"));
    browser.click("a[href='#/tables']");
    browser.until_it_shows("imported");
    let cells = "[...document.querySelectorAll('td')]";
    browser.until(&format!("{cells}.every((cell) => cell.getBoundingClientRect().right <= 390)"));
}

#[test]
fn a_browser_shows_the_rate_of_a_run_that_has_every_slot() {
    let cluster = with_numbers(&format!("--workers 1 --slots 1 --python {}", python()), 200);
    cluster.write(
        "f.py",
        "import time\ndef transform(batch):\n    time.sleep(0.05)\n    return batch\n",
    );
    cluster.ok("run f.py --from numbers --into t --id r --detach");
    let browser = signed_in(&cluster);
    browser.until_it_shows("bundles/s");
    assert!(cluster.status("r").counts.pending > 0);
}
