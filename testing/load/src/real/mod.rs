//! Benchmarks with real workers, whose every output row is checked against the generator's answers.

pub mod dozen;
pub mod fresh;
pub mod hot;
pub mod large_table;
pub mod lone_bundle;
pub mod lost_worker;
pub mod own_small_run;
pub mod reruns;
pub mod small_run;
pub mod swap_limit;

use rebundle_corvid::Decoder;

/// The decoder with a filter that keeps every row, and burns about `effort` microseconds of CPU on
/// each. `effort` is SQL, so it may depend on `block_number`.
fn costly(decoder: &Decoder, effort: &str) -> String {
    format!(
        "SELECT * FROM ({}\n) WHERE levenshtein(
             hex(transaction_hash), repeat('0123456789', CAST({effort} AS BIGINT))
         ) > 0",
        decoder.sql
    )
}

/// The same rows from a function that must see each bundle whole, and so is never split or shared.
fn unsplittable(sql: &str) -> String {
    format!("SELECT * FROM ({sql}\n) LIMIT 1000000000")
}
