//! docs/recipes.md, carried out as printed on mainnet data with the standard faults on.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use rebundle_testkit::{Cluster, Output, STANDARD_FAULTS, copy_folder, python};

const PAGE: &str = include_str!("../../../../docs/recipes.md");
/// The heading of the part before the first recipe.
const IMPORTS: &str = "# Recipes";

/// A cluster, and Ethereum's files under `chain/`.
struct Kitchen(Cluster);

impl Kitchen {
    fn new() -> Self {
        let real = std::env::var_os("REBUNDLE_REAL_DATA");
        let real =
            PathBuf::from(real.expect("REBUNDLE_REAL_DATA names a folder of real chain data"));
        let cluster = Cluster::start("");
        cluster.ok(STANDARD_FAULTS);
        copy_folder(&real.join("ethereum"), &cluster.path("chain"));
        Self(cluster)
    }

    /// Saves each file under a heading by the name in its first line, and runs each command, which
    /// must succeed. The data has only scattered bundles, so a `run` also gets `--skip-gaps`.
    fn follow(&self, heading: &str) -> Vec<Output> {
        let section = PAGE.split("\n## ").find(|section| section.starts_with(heading)).unwrap();
        let mut outputs = Vec::new();
        for block in section.split("```").skip(1).step_by(2) {
            match block.split_once('\n').unwrap() {
                ("sh", lines) => {
                    let lines = lines.lines().map(|line| line.split(" #").next().unwrap());
                    for command in lines.flat_map(|line| line.split("&&")) {
                        let words = command.trim().strip_prefix("rebundle ").unwrap();
                        let gaps = if words.starts_with("run ") { "--skip-gaps" } else { "" };
                        outputs.push(self.0.ok(&format!("{words} {gaps}")));
                    }
                }
                ("text", _) => {}
                (_, file) => self.0.write(file.split_whitespace().nth(1).unwrap(), file),
            }
        }
        outputs
    }

    /// With the views and macros of recipes.py.
    fn duckdb(&self, arguments: &[&str]) -> String {
        let mut command = Command::new(python());
        command.args(["-c", include_str!("recipes.py")]).args(arguments);
        let output = command.current_dir(self.0.path("")).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    /// Requires the table to hold just the rows of one query, and gives their number. Its times
    /// are compared as microseconds.
    #[must_use]
    fn holds(&self, table: &str, query: &str) -> u64 {
        let folder = self.0.export(table);
        self.duckdb(&["compare", folder.path().to_str().unwrap(), query]).trim().parse().unwrap()
    }
}

const TRANSFERS: &str = "
    SELECT l.block_number, log_index, b.timestamp::BIGINT * 1000000 AS block_time, from_address,
           l.address AS token, address(topic1), address(topic2), data AS amount
    FROM logs l JOIN blocks b USING (block_number) JOIN transactions USING (transaction_hash)
    WHERE topic0 = bytes('0xddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef')
      AND topic2 IS NOT NULL AND topic3 IS NULL AND octet_length(data) = 32";

#[test]
fn transfers_of_the_real_data_get_their_block_time_their_sender_and_their_dollars() {
    let kitchen = Kitchen::new();
    kitchen.follow(IMPORTS);
    kitchen.follow("Join blocks and transactions");
    assert_eq!(kitchen.holds("transfers", TRANSFERS), 470);

    kitchen.follow("Token amounts in dollars");
    let dollars = format!(
        "SELECT block_number, log_index, symbol, number(amount) / 10 ** decimals::INT * usd::DOUBLE
         FROM ({TRANSFERS}) t
         LEFT JOIN read_csv('tokens.csv', skip = 1, all_varchar = true) k ON bytes(k.address) = t.token
         ASOF LEFT JOIN read_csv('prices.csv', skip = 1, all_varchar = true) p
           ON bytes(p.token) = t.token AND block_time >= epoch_us((minute || ':00')::TIMESTAMP)"
    );
    assert_eq!(kitchen.holds("dollars", &dollars), 470);
    let priced = kitchen.0.ok("query 'select count(usd) > 100 as many from dollars' --csv");
    assert_eq!(priced.stdout, "many\ntrue\n");
}

#[test]
fn swaps_of_the_real_data_find_the_pools_that_other_bundles_made() {
    const CREATED: &str = "0x0d3648bd0f6ba80134a33ba9275ac585d9d315f0ad8355cddefde31afa28d0e9";
    const SWAP: &str = "0xd78ad95fa46c994b6551d0da85fc275fe613ce37657fb8d5e3d130840159d822";
    const FACTORY: &str = "0x5C69bEe701ef814a2B6a3EDD4B1652CB9cc5aA6f";
    let kitchen = Kitchen::new();
    // The data lacks the blocks that made its pools. So two in three get a made-up log.
    let creations = format!(
        "COPY (
            SELECT 10000000 + 100 * n AS block_number, n AS log_index, bytes('{FACTORY}') AS address,
                   bytes('{CREATED}') AS topic0, unhex(format('{{:064x}}', n)) AS topic1,
                   unhex(format('{{:064x}}', n + 1)) AS topic2, NULL::BLOB AS topic3,
                   unhex(lpad(hex(pool), 64, '0') || format('{{:064x}}', n)) AS data
            FROM (SELECT address AS pool, row_number() OVER (ORDER BY address)::INT AS n
                  FROM logs WHERE topic0 = bytes('{SWAP}') GROUP BY address)
            WHERE n % 3 > 0
        ) TO 'chain/logs/creations__10000000_to_10009999.parquet'"
    );
    kitchen.duckdb(&["run", &creations]);
    kitchen.follow(IMPORTS);
    kitchen.follow("A factory's pools");
    let swaps = format!(
        "SELECT s.block_number, s.log_index, s.address, address(c.topic1), address(c.topic2),
                word(s.data, 0), word(s.data, 1)
         FROM logs s JOIN logs c ON address(word(c.data, 0)) = s.address
         WHERE s.topic0 = bytes('{SWAP}') AND c.topic0 = bytes('{CREATED}')
           AND c.address = bytes('{FACTORY}')"
    );
    assert!(kitchen.holds("swaps", &swaps) > 40);
    kitchen.0.run("run swaps.sql --into wrong --skip-gaps").exits(2).says("--whole");
}

/// A kitchen with `transfers`, `payments` and `volume`.
fn with_models(kitchen: Kitchen) -> Kitchen {
    for heading in [IMPORTS, "Join blocks and transactions", "One model into another"] {
        kitchen.follow(heading);
    }
    kitchen
}

/// Checks `payments` and `volume`, and gives the first one's number of rows.
fn models_hold(kitchen: &Kitchen, condition: &str) -> u64 {
    let payments = format!(
        "SELECT block_number, log_index, token, sender, recipient, amount
         FROM ({TRANSFERS}) t (block_number, log_index, block_time, tx_from, token, sender, recipient, amount)
         WHERE sender <> recipient AND {condition}"
    );
    let volume = format!("SELECT block_number, token, count(*) FROM ({payments}) GROUP BY ALL");
    assert!(kitchen.holds("volume", &volume) > 10);
    assert_eq!(kitchen.0.ok("stale").stdout, "");
    kitchen.holds("payments", &payments)
}

#[test]
fn each_day_of_the_real_data_reaches_every_model_and_fills_the_bundle_of_the_day_before() {
    const TABLES: [&str; 3] = ["logs", "blocks", "transactions"];
    // The last bundle has rows in blocks 17,173,049 and 17,173,050.
    const DAYS: [(u64, u64); 2] = [(17_000_000, 17_173_049), (17_173_050, 17_173_999)];
    let kitchen = Kitchen::new();
    let path = |name: String| kitchen.0.path(name);
    for table in TABLES {
        for (first, last) in DAYS {
            fs::create_dir_all(path(format!("{first}/{table}"))).unwrap();
            let rows = format!("FROM {table} WHERE block_number BETWEEN {first} AND {last}");
            let file = format!("{first}/{table}/{first}_to_{last}.parquet");
            kitchen.duckdb(&["run", &format!("COPY ({rows}) TO '{file}'")]);
        }
        for bundle in ["17000000_to_17000999", "17173000_to_17173999"] {
            fs::remove_file(path(format!("chain/{table}/ethereum__{table}__{bundle}.parquet")))
                .unwrap();
        }
    }
    let kitchen = with_models(kitchen);
    let mut rows = models_hold(&kitchen, "true");
    for (first, last) in DAYS {
        copy_folder(&kitchen.0.path(first.to_string()), &kitchen.0.path("today"));
        for table in TABLES {
            let file = format!("{table}/{first}_to_{last}.parquet");
            let [from, to] = ["today", "chain"].map(|folder| kitchen.0.path(folder).join(&file));
            fs::copy(from, to).unwrap();
        }
        kitchen.follow("The daily job");
        let before = std::mem::replace(&mut rows, models_hold(&kitchen, "true"));
        assert!(rows > before);
    }
    assert_eq!(kitchen.holds("transfers", TRANSFERS), 470);
    kitchen.follow("The daily job").swap_remove(3).says("Nothing to refresh");
}

#[test]
fn a_fix_to_a_model_of_the_real_data_is_shown_before_it_lands_and_is_undone_downstream_too() {
    let kitchen = with_models(Kitchen::new());
    let before = models_hold(&kitchen, "true");
    let checked = kitchen.follow("Checking a fix");
    let removed = before - models_hold(&kitchen, "number(amount) > 0");
    let counts = format!("rows removed     {removed}\nrows added       0\n");
    assert!(removed > 0 && checked[1].stdout.contains(&counts), "{}", checked[1]);

    let undone = kitchen.follow("Undoing a fix");
    assert_eq!(undone[4].stdout, checked[1].stdout);
    assert_eq!(models_hold(&kitchen, "true"), before);
}
