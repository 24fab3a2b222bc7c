//! Proves of a function that the releases of formats 8 and 9 give it the same rows, and the same marks.
//!
//! Only SQL in the default dialect can pass, and only with calls that are listed here. Nothing in it may mind the
//! order of rows, pad digits or make a map. Nor may it choose among doubles, add them up, or reach an infinity
//! and come back.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use serde_json::Value;
use sqlparser::dialect::GenericDialect;
use sqlparser::tokenizer::{Token, Tokenizer};

/// The words that a parenthesis may follow without being a call.
const SYNTAX: &str = "all and as between by case decimal distinct else except exclude exists filter from having in \
    intersect join not numeric on or select then union using values varchar when where";
/// Their values depend on no order, and are no doubles unless their arguments are.
const CALLS: &str = "abs array_element array_length btrim call_selector call_status cardinality cast char_length \
    character_length coalesce concat concat_ws contains count count_if date_trunc decode_abi decode_call \
    decode_event ends_with event_status event_topic greatest hex int256_to_decimal int256_to_text keccak256 least \
    left length lower ltrim max min nullif octet_length regexp_replace replace reverse right rtrim split_part \
    starts_with strpos substr substring sum to_address to_int256 to_timestamp to_timestamp_seconds to_uint256 trim \
    try_cast uint256_to_decimal uint256_to_text unhex unnest upper";
const GIVING_DOUBLES: &str =
    "double float float4 float8 int256_to_double pow power real uint256_to_double";
const MINDING_ORDER: &str = "asof fetch limit offset over qualify recursive tablesample top within";
const UNSAFE_WITH_DOUBLES: &str = "case coalesce greatest least nullif sum";
const PADDING: &str = "format lpad repeat rpad";
/// A longer number may be read as a double.
const INTEGER_DIGITS: usize = 18;
const WORD_DIGITS: u32 = 64;

/// What the scheduler has kept of a run.
#[derive(Deserialize)]
pub struct Spec {
    pub function: Function,
    #[serde(default)]
    pub columns: Vec<Column>,
    #[serde(default)]
    sources: Vec<Pin>,
    #[serde(default)]
    whole: Vec<Pin>,
    #[serde(default)]
    columns_read: BTreeMap<String, BTreeSet<String>>,
    #[serde(default)]
    replay: Vec<Value>,
}

#[derive(Deserialize)]
pub struct Function {
    language: String,
    text: String,
    #[serde(default)]
    params: BTreeMap<String, String>,
    /// None for the default one.
    dialect: Option<String>,
}

#[derive(Deserialize)]
pub struct Column {
    pub name: String,
    #[serde(rename = "type")]
    ty: Value,
}

#[derive(Deserialize)]
struct Pin {
    id: String,
    /// An import's or a target's.
    columns: BTreeMap<String, Vec<Column>>,
}

impl Spec {
    /// None if it has another form, which proves nothing.
    pub fn of(stored: &Value) -> Option<Self> {
        Self::deserialize(stored).ok()
    }

    pub fn has_same_rows(&self) -> bool {
        let Some(tokens) = self.function.tokens() else { return false };
        let is_double = |it: &String| it.parse::<f64>().is_ok() && !is_integer(it);
        let has_doubles = self.reads_doubles()
            || self.function.params.values().any(is_double)
            || tokens.iter().any(may_give_a_double);
        self.function.dialect.is_none()
            && self.replay.is_empty()
            && !self.function.may_pad_digits()
            && !self.columns.iter().any(|it| it.ty.to_string().contains(r#"{"map":"#))
            && (0..tokens.len()).all(|at| is_unchanged(tokens.split_at(at), has_doubles))
    }

    fn reads_doubles(&self) -> bool {
        self.sources.iter().chain(&self.whole).any(|pin| {
            let read = self.columns_read.get(&pin.id);
            let columns = pin.columns.values().flatten();
            let read = columns.filter(|it| read.is_none_or(|read| read.contains(&it.name)));
            let mut types = read.map(|it| it.ty.to_string().to_lowercase());
            types.any(|it| it.contains("float") || it.contains("double"))
        })
    }
}

impl Function {
    /// Whether it is SQL that may put zeros before a number's digits, until they are as many as a word's.
    pub fn may_pad_digits(&self) -> bool {
        let is_zeros = |text: &str| !text.is_empty() && text.bytes().all(|it| it == b'0');
        let tokens = self.tokens().unwrap_or_default();
        (0..tokens.len()).any(|at| match &tokens[at..] {
            [name, Token::LParen, arguments @ ..]
                if is_among(name, "lpad rpad") && self.dialect.is_none() =>
            {
                padded_length(arguments).is_none_or(|it| it.is_multiple_of(WORD_DIGITS))
            }
            [name, Token::LParen, ..] => is_among(name, PADDING),
            [Token::SingleQuotedString(text), Token::StringConcat | Token::Comma, ..] => {
                is_zeros(text)
            }
            _ => false,
        })
    }

    /// None unless it is SQL.
    fn tokens(&self) -> Option<Vec<Token>> {
        let text = Some(&self.text).filter(|_| self.language == "sql")?;
        let mut tokens = Tokenizer::new(&GenericDialect, text).tokenize().ok()?;
        tokens.retain(|it| !matches!(it, Token::Whitespace(_)));
        Some(tokens)
    }
}

/// The second of the `arguments` that these tokens begin with, if it is a plain number.
fn padded_length(arguments: &[Token]) -> Option<u32> {
    use Token::{Comma, LBrace, LBracket, LParen, Number, RBrace, RBracket, RParen};
    let mut depth = 0;
    let comma = arguments.iter().position(|token| {
        match token {
            LParen | LBracket | LBrace => depth += 1,
            RParen | RBracket | RBrace => depth -= 1,
            _ => {}
        }
        depth == 0 && *token == Comma
    })?;
    match &arguments[comma + 1..] {
        [Number(digits, _), Comma | RParen, ..] => digits.parse().ok(),
        _ => None,
    }
}

/// Judges the first token of the `rest`.
fn is_unchanged((before, rest): (&[Token], &[Token]), has_doubles: bool) -> bool {
    let follows = |test: fn(&Token) -> bool| before.last().is_some_and(test);
    match rest {
        [Token::Div | Token::Mod, divisor @ ..] => !has_doubles || is_finite_above_zero(divisor),
        [first, second, ..] if is_among(first, "distinct") && is_among(second, "on") => false,
        [word, next @ ..] if is_among(word, MINDING_ORDER) => {
            let is_name = follows(|it| *it == Token::Period || is_among(it, "as"));
            is_name && next.first() != Some(&Token::LParen)
        }
        [word, ..] if has_doubles && is_among(word, UNSAFE_WITH_DOUBLES) => false,
        [word, Token::LParen, ..] if is_among(word, "pow power") => is_finite_above_zero(rest),
        // After `AS`, or after the call that makes a table, it is a type or names columns.
        [word @ Token::Word(_), Token::LParen, ..] => {
            follows(|it| *it == Token::RParen || is_among(it, "as"))
                || [SYNTAX, CALLS, GIVING_DOUBLES].iter().any(|it| is_among(word, it))
        }
        _ => true,
    }
}

/// Whether these tokens begin with such a number, or such a power of two numbers.
fn is_finite_above_zero(tokens: &[Token]) -> bool {
    use Token::{Comma, DoubleColon, LParen, Number, RParen};
    let number = |digits: &str| digits.parse().unwrap_or(f64::NAN);
    let (value, next) = match tokens {
        [Number(digits, _), next @ ..] => (number(digits), next),
        [name, LParen, Number(base, _), Comma, Number(exponent, _), RParen, next @ ..]
            if is_among(name, "pow power") =>
        {
            (number(base).powf(number(exponent)), next)
        }
        _ => return false,
    };
    value.is_normal() && next.first() != Some(&DoubleColon)
}

fn may_give_a_double(token: &Token) -> bool {
    match token {
        Token::Number(digits, _) => !is_integer(digits),
        Token::Div => true,
        word => is_among(word, GIVING_DOUBLES),
    }
}

fn is_integer(digits: &str) -> bool {
    digits.len() <= INTEGER_DIGITS && digits.parse::<i64>().is_ok()
}

fn is_among(token: &Token, words: &str) -> bool {
    let Token::Word(word) = token else { return false };
    words.split_whitespace().any(|it| word.value.eq_ignore_ascii_case(it))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn is_proven(sql: &str, change: impl FnOnce(&mut Value)) -> bool {
        let columns = json!([{ "name": "n", "type": "Int64" }, { "name": "f", "type": "Float64" }]);
        let mut spec = json!({
            "function": { "language": "sql", "text": sql },
            "sources": [{ "id": "t", "columns": { "imported": columns } }],
            "columns_read": { "t": ["n"] },
        });
        change(&mut spec);
        Spec::of(&spec).unwrap().has_same_rows()
    }

    #[test]
    fn decoders_joins_and_exact_totals_have_the_same_rows() {
        for sql in [
            include_str!("../../../../examples/erc20_transfers.sql"),
            include_str!("../../../../examples/uniswap_v3_swaps.sql"),
            "select uint256_to_double(e.value) / 1e18 as whole, e.offset from t -- limit 1",
            "select to_uint256(data) % power(2, 128) from t where n in (1, 2)",
            "select k, coalesce(sum(n), 0), count(*) from t left join u using (k) group by k",
            "select case when n > 0 then 'over' end, cast(n as decimal(38, 0)) from t",
            "select it from t cross join unnest(items) u(it)",
        ] {
            assert!(is_proven(sql, |_| {}), "{sql}");
        }
    }

    #[test]
    fn only_a_length_that_may_be_a_words_pads_digits() {
        let pads = |sql: &str, dialect: Option<&str>| {
            let function = json!({ "language": "sql", "text": sql, "dialect": dialect });
            Function::deserialize(function).unwrap().may_pad_digits()
        };
        for (call, may) in [
            ("lpad(month::text, 2, '0')", false),
            ("rpad(substr(x, 64, 64), 10)", false),
            ("lpad(substr(x, 2, 2), 64, '0')", true),
            ("lpad([a, 2, b][1], 128, '0')", true),
            ("lpad(x, 2 * 32, '0')", true),
            ("lpad(x, $length, '0')", true),
            ("lpad(lpad(x, 64, '0'), 65, '0')", true),
        ] {
            let sql = format!("select {call} from t");
            assert_eq!(pads(&sql, None), may, "{call}");
            assert!(pads(&sql, Some("trino")) && !is_proven(&sql, |_| {}), "{call}");
        }
    }

    #[test]
    fn all_else_may_have_others() {
        for sql in [
            "select to_uint256(coalesce(n, 0.0)) from t",
            "select to_uint256(case when a then n else cast(m as DOUBLE) end) from t",
            "select to_uint256(n + 1 / (1e0 / m)) from t",
            "select to_uint256(n + 1 / 0.0) from t",
            "select to_uint256(n + power(0.5, m)) from t",
            "select distinct on (k) k, label from t join u using (k)",
            "select string_agg(label, ',') from t join u using (k) group by k",
            "select sum(uint256_to_double(n)) from t",
            "select count(*) over (rows 1 preceding) from t",
            "select n from t limit 1",
            "select lpad(n::text, 64, '0') from t",
            "select '000' || n from t",
            "select \"any_value\"(n) from t",
            "select 'unclosed",
        ] {
            assert!(!is_proven(sql, |_| {}), "{sql}");
        }
        let sql = "select coalesce(n, $other) from t";
        assert!(is_proven(sql, |it| it["function"]["params"] = json!({ "other": "1" })));
        assert!(!is_proven(sql, |it| it["function"]["params"] = json!({ "other": "1.0" })));
        assert!(!is_proven(sql, |it| it["columns_read"]["t"] = json!(["n", "f"])));
        assert!(!is_proven(sql, |it| it["function"]["language"] = "python".into()));
        assert!(!is_proven(sql, |it| it["function"]["dialect"] = "trino".into()));
        assert!(
            !is_proven(sql, |it| it["columns"] = json!([{ "name": "m", "type": { "map": {} } }]))
        );
    }
}
