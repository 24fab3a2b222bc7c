//! The SQL of the tables that `decode` makes of an ABI. Its columns have Dune's names, and its sources cryo's.

use itertools::Itertools;
use rebundle_abi::{Listed, Outputs};
use rebundle_model::schema::PARTITION_FIELD;

/// The column with a transaction's hash.
pub const HASH: &str = "transaction_hash";

/// Each table is written as SQL names it.
pub struct Sources {
    pub logs: String,
    pub traces: Option<String>,
    pub transactions: Option<String>,
    /// The column in which those have their own hashes.
    pub transactions_hash: &'static str,
    pub blocks: Option<String>,
    /// In hex, with `0x`.
    pub addresses: Vec<String>,
    /// A table, and its column of further addresses.
    pub children_of: Option<(String, String)>,
}

/// Each model's name and text. Overloads get a suffix, so that no name depends on the order of the items.
pub fn models(contract: &str, items: &[Listed], sources: &Sources) -> Vec<(String, String)> {
    let items = items.iter().filter(|it| it.is_event || sources.traces.is_some()).collect_vec();
    let plain = |it: &Listed| format!("{}_{}_{}", as_name(contract), prefix(it), as_name(&it.name));
    let by_selector = |it: &Listed| format!("{}_{}", plain(it), const_hex::encode(it.selector));
    // ERC-20's and ERC-721's `Transfer` have one selector, and differ in what is indexed.
    let by_layout =
        |it: &Listed| format!("{}_{:08x}", by_selector(it), super::checksum(&it.layout));
    let names: [&dyn Fn(&Listed) -> String; 2] = [&plain, &by_selector];
    let each = items.iter().map(|item| {
        let is_own = |name: &&&dyn Fn(&Listed) -> String| {
            items.iter().filter(|it| name(it) == name(item)).count() == 1
        };
        (
            names.iter().find(is_own).map_or_else(|| by_layout(item), |name| name(item)),
            sql(item, sources),
        )
    });
    each.collect()
}

fn prefix(item: &Listed) -> &'static str {
    if item.is_event { "evt" } else { "call" }
}

fn as_name(text: &str) -> String {
    text.to_ascii_lowercase().replace(|it: char| !it.is_ascii_alphanumeric(), "_")
}

pub fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

fn sql(item: &Listed, sources: &Sources) -> String {
    let (kind, text) = (prefix(item), |it: &str| format!("'{}'", it.replace('\'', "''")));
    let (from, address, mut decoded) = match &sources.traces {
        Some(traces) if !item.is_event => (
            traces,
            "action_to",
            format!("decode_call({}, action_input) AS e", text(&item.signature)),
        ),
        _ => {
            let call = format!(
                "decode_event({}, topic0, topic1, topic2, topic3, data) AS e",
                text(&item.signature)
            );
            (&sources.logs, "address", call)
        }
    };
    let mut columns = vec![(format!("to_address(s.{address})"), "contract_address".to_owned())];
    let mut add =
        |value: &str, name: &str| columns.push((value.to_owned(), format!("{kind}_{name}")));
    let (hash, mut joins) = (&hash_in("s", HASH), String::new());
    if item.is_event {
        add(hash, "tx_hash");
        add("s.log_index", "index");
    } else {
        add(&format!("{} IS NULL AND u.frame IS NULL", error_in("s.error")), "success");
        joins += &undone_calls(from, &text(&item.signature));
        add(hash, "tx_hash");
        add("s.trace_address", "trace_address");
    }
    add("s.block_number", "block_number");
    if let Some(blocks) = &sources.blocks {
        add("to_timestamp_seconds(b.timestamp)", "block_time");
        joins += &format!("\nLEFT JOIN {blocks} b ON b.block_number = s.block_number");
    }
    if let Some(transactions) = &sources.transactions {
        add("to_address(t.from_address)", "tx_from");
        add("to_address(t.to_address)", "tx_to");
        // Some nodes number transactions otherwise in their logs than in their blocks.
        joins += &format!(
            "\nLEFT JOIN {transactions} t ON t.block_number = s.block_number AND {} = {hash}",
            hash_in("t", sources.transactions_hash)
        );
    }
    let mut arguments =
        item.fields.iter().map(|it| (format!("e[{}]", text(it)), it.clone())).collect_vec();
    if let Some(Outputs { types, fields, .. }) = &item.outputs {
        decoded += &format!(
            ",\n        decode_abi({}, CASE WHEN {} IS NULL THEN result_output END) AS o",
            text(types),
            error_in("error")
        );
        for (place, field) in fields.iter().enumerate() {
            let name =
                if *field == format!("arg{place}") { place.to_string() } else { field.clone() };
            arguments.push((format!("o[{}]", text(field)), format!("output_{name}")));
        }
    }
    for (place, (value, mut name)) in arguments.into_iter().enumerate() {
        while name == PARTITION_FIELD || columns.iter().any(|it| it.1 == name) {
            name = format!("{name}_{place}");
        }
        columns.push((value, name));
    }

    let listed = (!sources.addresses.is_empty())
        .then(|| format!("to_address(s.{address}) IN ({})", sources.addresses.join(", ")));
    let children = sources.children_of.iter().map(|(table, column)| {
        format!("to_address(s.{address}) IN (SELECT to_address({}) FROM {table})", quoted(column))
    });
    let wanted = match listed.into_iter().chain(children).collect_vec() {
        all if all.is_empty() => String::new(),
        all => format!("\n  AND ({})", all.join(" OR ")),
    };
    let listed = listed_columns(&columns);
    format!(
        "-- rebundle: --dialect default --block-column {kind}_block_number\nSELECT\n{listed}\nFROM (\n    SELECT *, {decoded}\n    FROM {from}\n) s{joins}\nWHERE e IS NOT NULL{wanted}\n"
    )
}

/// Bytes, whether the table has those or hex text.
fn hash_in(table: &str, column: &str) -> String {
    format!("unhex(hex({table}.{column}))")
}

/// Null if there is none, which a column without nulls spells as empty text.
fn error_in(column: &str) -> String {
    format!("nullif({column}, '')")
}

/// A trace's address in any spelling, such as `0_12` or `[0, 12]`, as `.0.12.`. A transaction's own is `.`.
fn frame_in(table: &str) -> String {
    format!(
        "regexp_replace(concat('.', CAST({table}.trace_address AS TEXT), '.'), '[^0-9]+', '.', 'g')"
    )
}

/// Joins as `u` the calls that a caller's revert has undone. A trace has an error only in the frame that failed.
fn undone_calls(traces: &str, signature: &str) -> String {
    // Each address is spelt before the join, since one transaction may have millions of pairs.
    let (hash, frame, error) = (hash_in("s", HASH), frame_in("s"), error_in("s.error"));
    let frames = format!(
        "SELECT s.block_number, {hash} AS hash,
            {frame} AS frame
        FROM {traces} s"
    );
    format!(
        "
LEFT JOIN (
    SELECT DISTINCT c.block_number, c.hash, c.frame
    FROM (
        {frames} WHERE decode_call({signature}, s.action_input) IS NOT NULL
    ) c JOIN (
        {frames} WHERE {error} IS NOT NULL
    ) f ON f.block_number = c.block_number AND f.hash = c.hash AND starts_with(c.frame, f.frame)
) u ON u.block_number = s.block_number AND u.hash = {hash}
    AND u.frame = {frame}"
    )
}

fn listed_columns(columns: &[(String, String)]) -> String {
    columns.iter().map(|(value, name)| format!("    {value} AS {}", quoted(name))).join(",\n")
}
