//! Rows wait wherever a stored rank or `lead` chooses them, under any name.

use super::*;

#[test]
fn any_test_of_a_stored_rank_or_lead_waits_for_a_lagging_source() {
    let cluster = with_totals("", &[("ranked", RANKED)]);
    let tests = [
        "until is null or until > 9000",
        "until is null or until > block_number + 9000",
        "coalesce(until, 9999) > 9000",
        "coalesce(until, 9999) - block_number > 5000",
        "place in (0, 1)",
        "place in (-3, -2, -1, 0, 1)",
        "place = 1 or x.n < 0",
        "2 > place",
        "is_last::int > 0",
    ];
    let joins = tests.map(|it| format!("ranked x join late using (block_number) where {it}"));
    wait_for_the_lag(&cluster, &join_each(&cluster, &joins.each_ref().map(String::as_str)));
}

#[test]
fn a_rank_is_followed_through_a_table_with_blocks_that_renames_it() {
    let tables = [
        ("ranked", RANKED),
        (
            "renamed",
            "select block_number, n, place as p, until as u, place > 1 as is_old from ranked",
        ),
        ("marked", "select late.*, last from late left join m on late.k = m.k"),
        (
            "aged",
            "select block_number, n, last as tip, last - block_number as age,
             block_number >= last as is_new from marked",
        ),
    ];
    let cluster = with_totals("", &tables);
    let joins = [
        "renamed x join late using (block_number) where p = 1",
        "renamed x join late using (block_number) where u is null",
        "renamed x join late using (block_number) where not is_old",
        "aged x where block_number = tip",
        "aged x where age = 0",
        "aged x where age < 1",
        "aged x where is_new",
    ];
    wait_for_the_lag(&cluster, &join_each(&cluster, &joins));
}

#[test]
fn a_lead_with_a_low_default_waits_for_a_lagging_source() {
    let lows =
        "select *, lead(block_number, 1, -1) over w as till, coalesce(lead(n) over w, -1) as next
        from a window w as (partition by k order by block_number)";
    let cluster = with_totals("", &[("ranked", RANKED), ("lows", lows)]);
    let joins = [
        "lows x join late using (block_number) where till < 0",
        "lows x join late using (block_number) where next < 0",
        "ranked x join late using (block_number) where coalesce(until, -1) < 0",
    ];
    wait_for_the_lag(&cluster, &join_each(&cluster, &joins));
}

#[test]
fn a_stored_rank_that_python_filters_waits_for_a_lagging_source() {
    let python = format!("--python {}", rebundle_testkit::python());
    let cluster = with_totals(&python, &[("ranked", RANKED)]);
    let function = "import pyarrow.compute as pc
def transform(batch):
    return batch.filter(pc.equal(batch['place'], 1)).select(['block_number', 'n'])";
    cluster.write("f.py", function);
    cluster.ok("run f.py --from ranked --into kept");
    wait_for_the_lag(&cluster, &join_each(&cluster, &["kept x join late using (block_number)"]));
}

fn waits_for_a_rank_as_p(rename: impl Fn(&Cluster)) {
    let python = format!("--python {}", rebundle_testkit::python());
    let cluster = with_totals(&python, &[("ranked", RANKED)]);
    rename(&cluster);
    let join = "renamed x join late using (block_number) where p = 1";
    wait_for_the_lag(&cluster, &join_each(&cluster, &[join]));
}

#[test]
fn a_rank_is_followed_through_python_that_renames_it() {
    waits_for_a_rank_as_p(|cluster| {
        let function = "def transform(batch):
    return batch.select(['block_number', 'n', 'place']).rename_columns(['block_number', 'n', 'p'])";
        cluster.write("f.py", function);
        cluster.ok("run f.py --from ranked --into renamed");
    });
}

#[test]
fn a_rank_is_followed_through_a_replayed_update_that_renames_it() {
    waits_for_a_rank_as_p(|cluster| {
        for rest in ["0 as p from ranked", "place::bigint as p from renamed"] {
            let sql = format!("select block_number, n, place, {rest}");
            run(cluster, &sql, "--into renamed").exits(0);
        }
        for ranked in [&RANKED.replace(" as place", " + 1 as place"), RANKED] {
            run(cluster, ranked, "--into ranked").exits(0);
            cluster.ok("refresh renamed");
        }
    });
}

#[test]
fn a_rank_is_followed_through_a_total_of_each_block_that_renames_it() {
    let sql = "select block_number, n, min(place) as p from ranked group by 1, 2";
    waits_for_a_rank_as_p(|cluster| _ = run(cluster, sql, "--into renamed").exits(0));
}
