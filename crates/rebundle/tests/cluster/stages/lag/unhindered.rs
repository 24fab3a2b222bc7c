//! A source that is ahead holds up no table that would keep its rows.

use super::*;

#[test]
fn rows_move_freely_beside_a_join_to_prices_that_are_ahead() {
    let cluster = with_totals("", &[]);
    cluster.import_numbers("quotes", 0..4);
    let prices = "select block_number / 1000 as day, avg(n) as price from quotes group by 1";
    run(&cluster, prices, "--into prices").exits(0);
    join_each(&cluster, &["a x join m on x.n = serial join prices on block_number / 1000 = day"]);
    cluster.import_numbers("quotes", 0..6);
    cluster.import_numbers("numbers", 0..4);
    cluster.ok("refresh t0");
    assert_eq!(cluster.numbers("t0"), numbers(0..4, |n| n)[15..]);
}

#[test]
fn a_total_that_ends_with_the_lagging_source_holds_no_join_up() {
    let joined = format!("select x.* from {BOTH}");
    let total = "select max(n) as wanted from joined group by k";
    let cluster = with_totals("", &[("joined", &joined), ("total", total)]);
    let joins = ["BOTH join total on x.n = wanted", "late x join total on x.n = wanted"];
    let tables = join_each(&cluster, &joins);
    cluster.import_numbers("numbers", 0..5);
    cluster.import_numbers("slow", 0..4);
    for table in &tables {
        cluster.ok(&format!("refresh {table}"));
        assert_eq!(cluster.numbers(table), numbers(0..4, |n| n)[15..]);
    }
}

#[test]
fn latest_rows_move_on_past_a_gap_that_their_table_was_made_with() {
    let cluster = with_numbers("", 4);
    cluster.import_numbers("late", [1, 3]);
    run(&cluster, LATEST, "--into latest").exits(0);
    let sql = "select block_number, latest.n from latest join late using (block_number)";
    run(&cluster, sql, "--into t --blocks 1k: --skip-gaps").exits(0);
    cluster.import_numbers("numbers", 0..6);
    cluster.import_numbers("late", [1, 3, 4, 5]);
    cluster.ok("refresh t");
    assert_eq!(cluster.numbers("t"), numbers(3..6, |n| n)[5..]);
}

#[test]
fn a_rolling_window_waits_for_a_lagging_source_only_if_it_would_lose_rows() {
    let cluster = with_totals("", &[]);
    let joins =
        [2000, 9000].map(|it| format!("late x join m on x.k = m.k and block_number > last - {it}"));
    join_each(&cluster, &joins.each_ref().map(String::as_str));
    let before = cluster.numbers("t0");
    cluster.import_numbers("numbers", 0..4);
    cluster.run("refresh t0").exits(1).says("moved to blocks 3000:4000");
    assert_eq!(cluster.numbers("t0"), before);
    cluster.ok("refresh t1");
    assert_eq!(cluster.numbers("t1"), numbers(0..3, |n| n));
}

#[test]
fn a_price_that_later_blocks_change_holds_up_no_function() {
    let prices = "select block_number / 9000 as day, avg(n) as price from a group by 1";
    let python = format!("--python {}", rebundle_testkit::python());
    let cluster = with_totals(&python, &[("prices", prices)]);
    let priced = "select block_number, n, price from late join prices on block_number / 9000 = day";
    cluster.write("f.py", format!("SOURCE = '{priced}'\ndef transform(batch):\n    return batch"));
    cluster.ok("run f.py --into python");
    run(&cluster, &format!("{priced} where price > 1"), "--into filtered").exits(0);
    cluster.import_numbers("numbers", 0..4);
    cluster.ok("refresh python filtered");
    for table in ["python", "filtered"] {
        let sql = format!("select count(*), min(price) from {table}");
        assert_eq!(sorted(&cluster, &sql), ["30,19.5"]);
    }
}
