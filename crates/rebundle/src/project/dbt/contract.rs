//! An enforced contract. dbt refuses SQL whose types are others, whatever their sizes. It then inserts the rows by
//! name into a table with the contract's columns, which orders and rounds them. None of that is in the compiled SQL.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use itertools::Itertools;
use rebundle_model::api::apply::TypeFamily;
use rebundle_model::api::runs::FunctionRun;
use rebundle_model::plan::Dialect;
use rebundle_model::{DEFAULT_BLOCK_COLUMN, Problem};
use regex::Regex;

use super::manifest::{Column, Node};
use super::relations::{PASSED_OVER, QUOTED};
use crate::project::decoding::quoted;

const MAX_DECIMAL_DIGITS: u32 = 38;
const MICROSECOND_DIGITS: u32 = 6;

/// It asks for nothing unless it is enforced.
#[derive(Default)]
pub struct Contract {
    /// Of the columns whose types have one.
    pub families: BTreeMap<String, TypeFamily>,
    /// What is selected from the model's SQL. A view keeps the columns of that.
    items: Vec<String>,
}

impl Contract {
    pub fn of(node: &Node, run: &FunctionRun, bare_decimal: Option<&str>) -> Result<Self, Problem> {
        let dialect = run.function.dialect;
        let block_column = run.block_column.as_deref().unwrap_or(DEFAULT_BLOCK_COLUMN);
        let mut contract = Self::default();
        if !node.config.contract.as_ref().is_some_and(|it| it.enforced) {
            return Ok(contract);
        } else if node.columns.is_empty() {
            return Err(Problem::invalid("its contract is enforced, and has no columns")
                .hint("list them in its YAML, or take `contract` out"));
        }
        let is_view = node.config.materialized.as_deref().is_some_and(|it| it.ends_with("view"));
        for column in node.columns.values() {
            let name = name_in(node.compiled_code.as_deref().unwrap_or_default(), column, dialect);
            let declared = column.data_type.as_deref().unwrap_or_default().trim().to_lowercase();
            let declared = match &*declared {
                // Some warehouses have no other integers than decimals, which no block column here is.
                it if name == block_column && is_decimal(it) => "bigint",
                "decimal" | "numeric" | "number" => bare_decimal.unwrap_or(&declared),
                _ => &declared,
            };
            contract.families.extend(family(declared).map(|it| (name.clone(), it)));
            if is_view {
                continue;
            }
            let column = quoted(&name);
            contract.items.push(match rounding(&name, declared, dialect)? {
                Some(ty) => format!("CAST({column} AS {ty}) AS {column}"),
                None => column,
            });
        }
        Ok(contract)
    }

    /// The lines of the `sql` keep their numbers.
    pub fn around(&self, sql: String) -> String {
        match &self.items[..] {
            [] => sql,
            items => format!("SELECT {} FROM ({sql}\n) AS contracted", items.iter().join(", ")),
        }
    }
}

/// What the `sql` calls a column. To a warehouse its case may not matter, even in quotes.
fn name_in(sql: &str, Column { name, quote, .. }: &Column, dialect: Dialect) -> String {
    const QUOTES: [char; 2] = ['"', '`'];
    static NAME: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(&format!(r"(?s){PASSED_OVER}|({QUOTED})|(\w+)")).expect("it is valid")
    });
    let bare = name.trim_matches(QUOTES);
    if dialect == Dialect::Trino {
        return bare.to_lowercase();
    }
    let names = NAME.captures_iter(sql).filter_map(|it| match it.get(1) {
        Some(in_quotes) => Some(in_quotes.as_str().trim_matches(QUOTES).to_owned()),
        None => Some(it.get(2)?.as_str().to_lowercase()),
    });
    let spellings = names.filter(|it| it.eq_ignore_ascii_case(bare));
    // With several spellings, or none as under `*`, only the contract's own quotes tell.
    match spellings.unique().exactly_one() {
        Ok(only) => only,
        Err(_) if *quote == Some(true) || bare != name => bare.to_owned(),
        Err(_) => bare.to_lowercase(),
    }
}

fn is_decimal(declared: &str) -> bool {
    matches!(declared.split(['(', ' ']).next(), Some("decimal" | "numeric" | "number"))
}

/// None for a nested type or a warehouse's own. Nor has a decimal one, since it is cast, or is a 256-bit number here.
fn family(declared: &str) -> Option<TypeFamily> {
    let is_list = declared.ends_with(']') || declared.ends_with(" array");
    let word = declared.split(['(', ' ']).next().filter(|_| !is_list)?;
    Some(match word {
        "tinyint" | "smallint" | "int" | "integer" | "bigint" | "long" | "int2" | "int4"
        | "int8" | "int64" | "utinyint" | "usmallint" | "uinteger" | "ubigint" => {
            TypeFamily::Integer
        }
        "real" | "float" | "double" | "float4" | "float8" | "float64" => TypeFamily::Float,
        "boolean" | "bool" => TypeFamily::Boolean,
        "varchar" | "text" | "string" | "char" | "character" | "varbinary" | "binary" | "bytea"
        | "blob" | "bytes" => TypeFamily::String,
        _ if word.starts_with("timestamp") || word.starts_with("date") => TypeFamily::Time,
        _ => None?,
    })
}

/// The type to cast to, if the `declared` one, or a part of it, may keep fewer digits than the SQL gives.
fn rounding(column: &str, declared: &str, dialect: Dialect) -> Result<Option<String>, Problem> {
    static SIZED: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"\b(?:decimal|numeric|number|(time\w*|datetime)) *\( *(\d+) *(?:, *(\d+) *)?\)")
            .expect("it is valid")
    });
    let mut rounds = false;
    for size in SIZED.captures_iter(declared) {
        let number = |at| size.get(at).map_or(0, |it| it.as_str().parse().unwrap_or(u32::MAX));
        let (is_time, digits, places) = (size.get(1).is_some(), number(2), number(3));
        // Only Trino's dialect casts a time as its warehouse does.
        let (may_round, can_cast) = match is_time {
            true => (digits < MICROSECOND_DIGITS, dialect == Dialect::Trino),
            false => (digits <= MAX_DECIMAL_DIGITS || places > 0, digits <= MAX_DECIMAL_DIGITS),
        };
        if may_round && !can_cast {
            return Err(Problem::invalid(format!(
                "its contract makes `{column}` a `{declared}`, to which nothing is rounded here"
            ))
            .hint("give the column a decimal of up to 38 digits, or a time without a size, and round it in the SQL"));
        }
        rounds |= may_round;
    }
    Ok(rounds.then(|| match declared.strip_prefix("number") {
        Some(size) => format!("decimal{size}"),
        None => declared.to_owned(),
    }))
}
