//! Turns DataFusion's planning errors into a cause, a position and a hint.

use std::fmt::Display;
use std::ops::ControlFlow;
use std::sync::LazyLock;

use datafusion::common::SchemaError;
use datafusion::error::DataFusionError;
use datafusion::sql::sqlparser::parser::ParserError;
use itertools::Itertools;
use rebundle_model::Problem;
use regex::{Captures, Regex};

const MAX_LISTED_COLUMNS: usize = 40;

pub const MANUAL_HINT: &str =
    "the dialect is DataFusion's: https://datafusion.apache.org/user-guide/sql/";
const RANGE_HINT: &str = "cast it to a type that holds it, or leave its row out";
pub const FILES_HINT: &str = "SQL reads tables by name, as `name` or `namespace.name`; \
                              `rebundle import` makes a table of Parquet files";

pub fn unsupported(what: impl Display, hint: &str) -> Problem {
    Problem::invalid(format!("not supported: {what}")).hint(hint)
}

/// For a visit of a query's text.
pub fn refuse_if(present: bool, what: impl Display, hint: &str) -> ControlFlow<Problem> {
    if present { ControlFlow::Break(unsupported(what, hint)) } else { ControlFlow::Continue(()) }
}

pub fn only_select(message: impl Into<String>) -> Problem {
    Problem::invalid(message).hint("write exactly one SELECT; `--into` names a run's target")
}

pub fn problem(error: DataFusionError) -> Problem {
    // DataFusion may collect several. The first is the one to fix first.
    let error = error.iter().next().unwrap_or(&error);
    let diagnostic = error.diagnostic();
    let mut problem = match error.find_root() {
        DataFusionError::SQL(error, _) => return syntax(error),
        DataFusionError::SchemaError(error, _) => column(error),
        DataFusionError::External(inner) if let Some(problem) = inner.downcast_ref::<Problem>() => {
            problem.clone()
        }
        DataFusionError::NotImplemented(cause)
            if ["OuterReferenceColumn", "ScalarSubquery(", "undecorrelated Subquery"]
                .iter()
                .any(|it| cause.contains(it)) =>
        {
            unsupported(
                "a subquery that uses its outer row in this way",
                "tie it to that row only with `=` in its WHERE, or write a join or a window; \
                 `unnest` of a column goes in the same FROM as its table",
            )
        }
        DataFusionError::NotImplemented(cause) if cause.contains("<subquery>") => unsupported(
            "`IN (SELECT ...)` or `EXISTS` in this place",
            "make it a column of an inner SELECT, and use that column here",
        ),
        DataFusionError::NotImplemented(cause)
            if cause.starts_with("Unsupported CAST from Decimal") && cause.ends_with("Boolean") =>
        {
            unsupported("a cast of a decimal to a boolean", "write `x <> 0`")
        }
        // It would advise a cast to text, which fails for most bytes.
        root if root.message().contains("Binary types are not automatically coerced") => {
            let name = root.message().split('\'').nth(1).unwrap_or_default().to_owned();
            Problem::invalid(format!("`{name:.80}` does not take binary")).hint(
                "`hex(x)` gives its text, and a cast such as `x::DOUBLE` a decoded number's value",
            )
        }
        DataFusionError::Plan(cause) if cause.contains("subquery can only be used in") => {
            unsupported(
                "a subquery in this place",
                "make it a column of an inner SELECT, and use that column here",
            )
        }
        // It would speak of the planner's insides, and ask for a report to DataFusion.
        root if (matches!(root, DataFusionError::Internal(_))
            || root.message().starts_with("Plan: ["))
            && !root.message().contains("coerce") =>
        {
            unsupported(
                "this query, for which no plan was found",
                "move a subquery or a long expression into a WITH, or write it as a join",
            )
        }
        root => {
            let message = with_sql_types(&root.message());
            let (cause, rest) = message.split_once('\n').unwrap_or((&message, ""));
            // The rest of that line repeats, for each signature, what the hint lists.
            let cause = cause.split_once(", errors: ").map_or(cause, |(cause, _)| cause);
            let help = diagnostic.and_then(|d| d.helps.first()).map(|help| help.message.as_str());
            let hint = match (rest.trim(), help) {
                ("", Some(help)) => help,
                ("", None) if message.contains("is out of range for") => RANGE_HINT,
                ("", None) => MANUAL_HINT,
                (rest, _) => rest.trim_start_matches("hint: "),
            };
            match root {
                DataFusionError::NotImplemented(_) => unsupported(cause, hint),
                _ => Problem::invalid(cause.trim_end_matches('.')).hint(hint),
            }
        }
    };
    if let Some(span) = diagnostic.and_then(|diagnostic| diagnostic.span) {
        problem.message += &format!(" at line {}, column {}", span.start.line, span.start.column);
    }
    problem
}

/// Names Arrow's types as a cast would.
pub fn with_sql_types(message: &str) -> String {
    static TYPE: LazyLock<Regex> = LazyLock::new(|| {
        let names = r"(?:Large)?(?:Utf8|Binary)(?:View)?|U?Int\d+|Float\d+|Decimal\d+|Date32";
        Regex::new(&format!(r"'[^' (]*'|\b(?:{names})\b|\bFixedSizeBinary\(\d+\)"))
            .expect("a valid pattern")
    });
    let rename = |found: &Captures| {
        let (name, sign) = match found[0].strip_prefix("UInt") {
            Some(bits) => (format!("Int{bits}"), " UNSIGNED"),
            None => (found[0].to_owned(), ""),
        };
        let name = match name.as_str() {
            quoted if quoted.starts_with('\'') => quoted,
            "Int8" => "TINYINT",
            "Int16" => "SMALLINT",
            "Int32" => "INT",
            "Int64" => "BIGINT",
            "Float32" => "FLOAT",
            "Float64" => "DOUBLE",
            "Date32" => "DATE",
            text if text.contains("Utf8") => "VARCHAR",
            bytes if bytes.contains("Binary") => "BYTEA",
            decimal if decimal.starts_with("Decimal") => "DECIMAL",
            other => other,
        };
        format!("{name}{sign}")
    };
    TYPE.replace_all(message, rename).into_owned()
}

fn syntax(error: &ParserError) -> Problem {
    match error {
        ParserError::TokenizerError(text) | ParserError::ParserError(text) => {
            let text = text.replace("at Line: ", "at line ").replace(", Column: ", ", column ");
            let found = text.split_once("found: ").and_then(|(_, found)| found.chars().next());
            let hint = match found {
                Some(odd) if !odd.is_ascii() && !odd.is_alphanumeric() => format!(
                    "U+{:04X} is not SQL, and may have come with pasted text: type that part again",
                    u32::from(odd)
                ),
                Some('-' | '0'..='9') => "a name that has a `-` or starts with a digit goes in \
                                          double quotes; or look for a missing comma"
                    .to_owned(),
                _ => "look just before that place for a missing comma, bracket or quote".to_owned(),
            };
            Problem::invalid(format!("syntax error: {text}")).hint(hint)
        }
        ParserError::RecursionLimitExceeded => Problem::invalid("the SQL is nested too deeply")
            .hint("name the inner queries with WITH"),
    }
}

fn column(error: &SchemaError) -> Problem {
    match error {
        SchemaError::FieldNotFound { field, valid_fields } => {
            let names = || valid_fields.iter().map(|column| column.name.as_str()).unique();
            let problem = Problem::invalid(format!("there is no column `{}`", field.flat_name()));
            let other_case =
                |name: &&str| *name != field.name && name.eq_ignore_ascii_case(&field.name);
            match names().find(other_case) {
                Some(name) => problem.hint(format!("write \"{name}\" in double quotes")),
                None => problem
                    .hint(format!(
                        "the columns are {}",
                        names().take(MAX_LISTED_COLUMNS).join(", ")
                    ))
                    .suggest(&field.name, names().filter(|name| *name != field.name)),
            }
        }
        SchemaError::AmbiguousReference { field } => Problem::invalid(format!(
            "more than one column is named `{}`",
            field.name
        ))
        .hint(format!(
            "say which, as in `<table>.{}`, or rename one with AS; beside `unnest` or a computed \
             sort key, an output may need a name that no input has",
            field.name
        )),
        // A call is named after its text, in which one subquery looks like another.
        SchemaError::DuplicateUnqualifiedField { name } if name.contains('(') => unsupported(
            "two aggregates or windows that differ only inside a subquery or a cast",
            "make their arguments columns of an inner SELECT, and use those columns here",
        ),
        SchemaError::DuplicateQualifiedField { name, .. }
        | SchemaError::DuplicateUnqualifiedField { name } => duplicate(name),
    }
}

pub fn duplicate(name: &str) -> Problem {
    Problem::invalid(format!("there are two columns named `{name}`"))
        .hint("rename one with AS, or give each table an alias")
}

/// For a step of planning.
pub fn refuse<T>(what: impl Display, hint: &str) -> Result<T, DataFusionError> {
    Err(DataFusionError::External(Box::new(unsupported(what, hint))))
}
