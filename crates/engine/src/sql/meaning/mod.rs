//! Lets a run that an earlier release accepted go on only if its SQL still means the same.
//!
//! Some of its bundles may have been made already, and a run never mixes two meanings. 0.3.0 changed
//! much, so for earlier runs this lists the forms that it left alone. A later release that changes
//! some rows raises [`rebundle_model::plan::MEANING`], and adds their forms to [`changes`].

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::ops::ControlFlow::{self, Break, Continue};

use datafusion::arrow::datatypes::{DataType, SchemaRef};
use datafusion::sql::sqlparser::ast::{
    self, AccessExpr, BinaryOperator as Op, CastKind, Distinct, Expr, Function, FunctionArg,
    FunctionArgExpr, FunctionArguments, Ident, JoinConstraint, JoinOperator, OrderByKind, Query,
    Select, SelectFlavor, SelectItem, SetExpr, SetOperator, SetQuantifier, TableFactor, Value,
    Visit, Visitor, WindowType, visit_expressions,
};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::Parser;
use rebundle_model::job::OF_AN_EARLIER_RELEASE;
use rebundle_model::table::TablePin;
use rebundle_model::{Problem, plan};

use super::changes;

const OF_ANYTHING: [&str; 17] = [
    "count",
    "decode_event",
    "decode_call",
    "event_status",
    "call_status",
    "event_topic",
    "call_selector",
    "hex",
    "keccak256",
    "lower",
    "upper",
    "length",
    "octet_length",
    "concat",
    "row_number",
    "rank",
    "dense_rank",
];
const OF_INTEGERS: [&str; 7] = ["sum", "min", "max", "avg", "abs", "lag", "lead"];
const COUNTS: [&str; 6] = ["count", "length", "octet_length", "row_number", "rank", "dense_rank"];

pub fn require_unchanged(
    function: &plan::Function,
    meaning: u32,
    sources: &[SchemaRef],
) -> Result<(), Problem> {
    let Break(form) = find_changed(function, meaning, sources) else { return Ok(()) };
    let message =
        format!("{OF_AN_EARLIER_RELEASE}, and `{form:.80}` may give other rows in this one");
    Err(Problem::invalid(message).hint("run the function again on all of this run's blocks"))
}

/// The oldest meaning under which the function surely gives the rows that it gives now.
pub fn oldest(function: &plan::Function, sources: &[SchemaRef]) -> u32 {
    let is_unchanged = |meaning: &u32| find_changed(function, *meaning, sources).is_continue();
    // A long chain of operators is a deep tree, and dropping it recurses.
    let stack = function.text.len().min(2 << 20) * 128;
    stacker::maybe_grow(stack, 2 * stack, || (0..plan::MEANING).find(is_unchanged))
        .unwrap_or(plan::MEANING)
}

pub fn schemas(sources: &[TablePin]) -> Result<Vec<SchemaRef>, Problem> {
    sources.iter().map(|it| rebundle_columnar::scan_schema(&it.columns)).collect()
}

fn find_changed(
    function: &plan::Function,
    meaning: u32,
    sources: &[SchemaRef],
) -> ControlFlow<String> {
    let text = function.text.trim_start_matches('\u{feff}');
    // A comment once ran on past a lone CR.
    if meaning == 0
        && let Some(line) = text.split('\n').find(|line| line.trim_end().contains('\r'))
    {
        return Break(line.replace('\r', "\\r"));
    }
    let Ok(statements) = Parser::parse_sql(&GenericDialect, &text.replace('\r', "\n")) else {
        return Break(text.into());
    };
    let fields = || sources.iter().flat_map(|schema| schema.fields().iter());
    let named = |wanted: fn(&DataType) -> bool| -> BTreeSet<_> {
        fields().filter(|it| wanted(it.data_type())).map(|it| it.name().to_lowercase()).collect()
    };
    let mut names = Names::default();
    let _never_breaks = statements.visit(&mut names);
    let mut forms = Forms {
        tables: names.tables,
        has_maps: !named(has_map).is_empty(),
        integers: &named(DataType::is_integer) - &named(|it| !it.is_integer()),
        binaries: &named(DataType::is_binary) - &named(|it| !it.is_binary()),
        others: named(|it| !it.is_integer()),
        computed: BTreeSet::new(),
        has_doubles: !named(DataType::is_floating).is_empty(),
        has_abis: !function.abis.is_empty(),
        arguments: decoded_arguments(text),
    };
    forms.learn(&names.aliases);
    if meaning == 0 {
        statements.visit(&mut forms)?;
    }
    let exact = &named(|it| !it.is_floating() && !it.is_nested()) - &named(DataType::is_floating);
    let is_stored = |expr: &Expr, among: &BTreeSet<String>| {
        let is_among = |name| among.contains(&name) && !forms.computed.contains(&name);
        !names.renames && forms.column(expr).is_some_and(is_among)
    };
    let is_exact =
        |expr: &Expr| !names.renames && forms.is_integer(expr) || is_stored(expr, &exact);
    if meaning < 2 {
        changes::since_meaning_1(&statements, &is_exact)?;
    }
    let plain = &named(DataType::is_numeric) - &named(DataType::is_decimal);
    changes::since_meaning_2(&statements, &|expr| is_stored(expr, &plain))
}

fn has_map(ty: &DataType) -> bool {
    match ty {
        DataType::Struct(fields) => fields.iter().any(|it| has_map(it.data_type())),
        DataType::List(item) => has_map(item.data_type()),
        other => matches!(other, DataType::Map(..)),
    }
}

/// `uint256` or `int256`, for each argument in a signature that is always a number of that kind.
fn decoded_arguments(text: &str) -> BTreeMap<String, Option<&'static str>> {
    let mut kinds = BTreeMap::new();
    for argument in text.split('\'').skip(1).step_by(2).flat_map(|it| it.split([',', '(', ')'])) {
        let words: Vec<_> = argument.split_whitespace().collect();
        let [ty, .., name] = words[..] else { continue };
        let family = ty.trim_end_matches(|it: char| it.is_ascii_digit());
        let kind =
            ["uint256", "int256"].into_iter().find(|it| it.strip_suffix("256") == Some(family));
        let known = kinds.entry(name.to_lowercase().replace('_', "")).or_insert(kind);
        *known = known.filter(|_| *known == kind);
    }
    kinds
}

/// Those that a query gives, anywhere in it.
#[derive(Default)]
struct Names {
    aliases: Vec<(String, Expr)>,
    tables: BTreeSet<String>,
    /// Whether a column may also get its name in another way than by `AS`.
    renames: bool,
}

impl Visitor for Names {
    type Break = ();

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        self.renames |= names_columns(query) || matches!(*query.body, SetExpr::SetOperation { .. });
        Continue(())
    }

    fn pre_visit_table_factor(&mut self, table: &TableFactor) -> ControlFlow<()> {
        self.renames |= !is_plain_table(table);
        let name = match table {
            TableFactor::Table { alias: Some(alias), .. }
            | TableFactor::Derived { alias: Some(alias), .. } => Some(&alias.name),
            TableFactor::Table { name, .. } => name.0.last().and_then(|it| it.as_ident()),
            _ => None,
        };
        self.tables.extend(name.map(lower));
        Continue(())
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
        for item in &select.projection {
            if let SelectItem::ExprWithAlias { expr, alias } = item {
                self.aliases.push((lower(alias), expr.clone()));
            }
            self.renames |= replaces(item);
        }
        Continue(())
    }
}

/// A name counts as of one type only if it has that type wherever it is defined.
struct Forms {
    tables: BTreeSet<String>,
    has_maps: bool,
    integers: BTreeSet<String>,
    binaries: BTreeSet<String>,
    others: BTreeSet<String>,
    /// Aliases of anything but a column or a field of that name.
    computed: BTreeSet<String>,
    has_doubles: bool,
    has_abis: bool,
    arguments: BTreeMap<String, Option<&'static str>>,
}

impl Forms {
    fn learn(&mut self, aliases: &[(String, Expr)]) {
        for (name, expr) in aliases {
            if self.column(expr).as_ref() == Some(name) {
                continue;
            }
            self.binaries.remove(name);
            self.computed.extend((last_name(expr).as_ref() != Some(name)).then(|| name.clone()));
            if !self.others.contains(name) {
                self.integers.insert(name.clone());
            }
        }
        while let Some((name, _)) = aliases
            .iter()
            .find(|(name, expr)| self.integers.contains(name) && !self.is_integer(expr))
        {
            self.integers.remove(name);
        }
    }

    /// Not a field, which may have a column's name and another type.
    fn column(&self, expr: &Expr) -> Option<String> {
        match expr {
            Expr::CompoundIdentifier(parts) if parts.len() > 2 => None,
            Expr::CompoundIdentifier(parts) if !self.tables.contains(&lower(&parts[0])) => None,
            _ => last_name(expr),
        }
    }

    /// A map's key is now found in any spelling. In `l.tx.value`, `tx` was once a table if it could be.
    fn is_plain_path(&self, second: Option<&Ident>) -> bool {
        !self.has_maps && second.is_none_or(|name| !self.tables.contains(&lower(name)))
    }

    fn is_integer(&self, expr: &Expr) -> bool {
        match expr {
            Expr::Value(it) => {
                matches!(&it.value, Value::Number(digits, _) if digits.parse::<u64>().is_ok())
            }
            Expr::Nested(expr) | Expr::UnaryOp { expr, .. } => self.is_integer(expr),
            Expr::BinaryOp { left, op, right } => {
                matches!(op, Op::Plus | Op::Minus | Op::Multiply | Op::Divide | Op::Modulo)
                    && self.is_integer(left)
                    && self.is_integer(right)
            }
            Expr::Cast { expr, data_type, .. } => {
                is_integer_type(data_type) && self.is_integer(expr)
            }
            Expr::Case { conditions, else_result, .. } => {
                let mut results =
                    conditions.iter().map(|it| &it.result).chain(else_result.as_deref());
                results.all(|it| self.is_integer(it))
            }
            Expr::Function(call) => {
                let name = call.name.to_string().to_lowercase();
                COUNTS.contains(&&*name) || name != "avg" && self.is_of_integers(&name, call)
            }
            _ => self.column(expr).is_some_and(|name| self.integers.contains(&name)),
        }
    }

    fn is_of_integers(&self, name: &str, call: &Function) -> bool {
        OF_INTEGERS.contains(&name) && arguments(call).all(|it| self.is_integer(it))
    }

    /// A conversion of a binary column, or of a decoded number that has the function's sign.
    fn converts_word(&self, name: &str, call: &Function) -> bool {
        let mut arguments = arguments(call);
        let (Some(word), Some((from, to))) = (arguments.next(), name.split_once("to_")) else {
            return false;
        };
        let is_binary = self.column(word).is_some_and(|name| self.binaries.contains(&name));
        let field = last_name(word).filter(|name| {
            !self.has_abis && !self.computed.contains(name) && !self.others.contains(name)
        });
        let decoded = field.and_then(|name| *self.arguments.get(&name.replace('_', ""))?);
        let is_number = is_binary && from == "uint256_"
            || decoded.is_some() && decoded == from.strip_suffix('_');
        arguments.all(|scale| self.is_integer(scale))
            && (is_number && ["text", "double", "decimal"].contains(&to)
                || is_binary && name == "to_address")
    }

    /// Integers; or an address, a topic or a hash with its namesake, or with a constant that needs no
    /// fitting. Under any other name, an address now equals itself in a word.
    fn compare_alike(&self, left: &Expr, right: &Expr) -> bool {
        let is_whole = |name: &str, other: &Expr| {
            let Some(digits) = hex_digits(name) else { return false };
            let fits = |hex: &str| {
                let may_be_address = name.ends_with("hash") && hex.starts_with(&"0".repeat(24));
                hex.len() == digits && !may_be_address
            };
            match other {
                Expr::Value(it) => match &it.value {
                    Value::HexStringLiteral(hex) => fits(hex),
                    Value::SingleQuotedString(text) => text.strip_prefix("0x").is_some_and(fits),
                    _ => false,
                },
                Expr::Function(call) => {
                    digits == 64 && call.name.to_string().eq_ignore_ascii_case("event_topic")
                }
                _ => self.column(other).is_some_and(|other| other == name),
            }
        };
        let is_binary = |one, other| {
            self.column(one)
                .is_some_and(|name| self.binaries.contains(&name) && is_whole(&name, other))
        };
        self.is_integer(left) && self.is_integer(right)
            || is_binary(left, right)
            || is_binary(right, left)
    }

    fn is_listed(&self, expr: &Expr) -> bool {
        match expr {
            Expr::Identifier(_)
            | Expr::Nested(_)
            | Expr::UnaryOp { .. }
            | Expr::IsNull(_)
            | Expr::IsNotNull(_) => true,
            Expr::CompoundIdentifier(parts) => {
                self.column(expr).is_some()
                    || self.is_plain_path(parts.get(1).filter(|_| parts.len() > 2))
            }
            Expr::CompoundFieldAccess { access_chain, .. } => {
                self.is_plain_path(match access_chain.first() {
                    Some(AccessExpr::Dot(Expr::Identifier(second))) => Some(second),
                    _ => None,
                })
            }
            Expr::Value(it) => match &it.value {
                Value::Number(..) => self.is_integer(expr),
                // `contract.Event` once named the first contract's event of that name.
                Value::SingleQuotedString(text) => !(self.has_abis && text.contains('.')),
                _ => true,
            },
            Expr::BinaryOp { left, op, right } => match op {
                Op::And | Op::Or | Op::StringConcat => true,
                Op::Eq | Op::NotEq => self.compare_alike(left, right),
                _ => self.is_integer(left) && self.is_integer(right),
            },
            Expr::Between { expr, low, high, .. } => {
                [expr, low, high].iter().all(|it| self.is_integer(it))
            }
            Expr::InList { expr, list, .. } => list.iter().all(|it| self.compare_alike(expr, it)),
            Expr::Case { operand, .. } => operand.is_none() && self.is_integer(expr),
            Expr::Cast {
                kind: CastKind::Cast | CastKind::DoubleColon, expr, data_type, ..
            } => {
                let is_text = matches!(data_type, ast::DataType::Text | ast::DataType::Varchar(_));
                self.is_integer(expr) && (is_text || is_integer_type(data_type))
            }
            Expr::Function(call) => {
                let name = call.name.to_string().to_lowercase();
                let is_ordered_alike = match &call.over {
                    Some(WindowType::WindowSpec(window)) => {
                        window.order_by.iter().all(|it| self.is_integer(&it.expr))
                    }
                    Some(WindowType::NamedWindow(_)) => false,
                    None => true,
                };
                is_ordered_alike
                    && (OF_ANYTHING.contains(&&*name)
                        || self.is_of_integers(&name, call)
                        || self.converts_word(&name, call))
            }
            _ => false,
        }
    }

    fn is_plain(&self, body: &SetExpr) -> bool {
        match body {
            SetExpr::Select(_) | SetExpr::Query(_) => true,
            SetExpr::SetOperation {
                op: SetOperator::Union,
                set_quantifier: SetQuantifier::All,
                left,
                right,
            } => !self.has_doubles && self.is_plain(left) && self.is_plain(right),
            _ => false,
        }
    }

    fn is_plain_join(&self, join: &JoinOperator) -> bool {
        use JoinOperator::{FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
        let (Join(on) | Inner(on) | Left(on) | LeftOuter(on) | Right(on) | RightOuter(on)
        | FullOuter(on)) = join
        else {
            return false;
        };
        match on {
            JoinConstraint::On(_) => true,
            JoinConstraint::Using(names) => {
                names.iter().map(|it| it.to_string().to_lowercase()).all(|name| {
                    self.integers.contains(&name)
                        || self.binaries.contains(&name) && hex_digits(&name).is_some()
                })
            }
            JoinConstraint::Natural | JoinConstraint::None => false,
        }
    }
}

impl Visitor for Forms {
    type Break = String;

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<String> {
        // Inside an expression, a name was once an output's before an input's.
        if let Some(OrderByKind::Expressions(keys)) = query.order_by.as_ref().map(|it| &it.kind) {
            for key in keys.iter().filter(|key| last_name(&key.expr).is_none()) {
                visit_expressions(&key.expr, |part| {
                    require(last_name(part).is_none_or(|it| !self.computed.contains(&it)), key)
                })?;
            }
        }
        let is_whole = query.limit_clause.is_none() && query.fetch.is_none();
        require(
            is_whole
                && !names_columns(query)
                && query.pipe_operators.is_empty()
                && self.is_plain(&query.body),
            query,
        )
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<String> {
        for item in &select.projection {
            let is_plain = match item {
                // `1_000` was once 1, with the name `_000`.
                SelectItem::ExprWithAlias { alias, .. } => !alias.value.starts_with('_'),
                _ => !replaces(item),
            };
            require(is_plain, item)?;
        }
        for join in select.from.iter().flat_map(|table| &table.joins) {
            require(self.is_plain_join(&join.join_operator), join)?;
        }
        let picks_rows = matches!(select.distinct, Some(Distinct::On(_)));
        require(!picks_rows && select.flavor == SelectFlavor::Standard, select)
    }

    fn pre_visit_table_factor(&mut self, table: &TableFactor) -> ControlFlow<String> {
        require(is_plain_table(table), table)
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<String> {
        require(self.is_listed(expr), expr)
    }
}

pub(super) fn require(is_listed: bool, form: &impl Display) -> ControlFlow<String> {
    if is_listed { Continue(()) } else { Break(form.to_string()) }
}

fn names_columns(query: &Query) -> bool {
    query.with.iter().flat_map(|it| &it.cte_tables).any(|it| !it.alias.columns.is_empty())
}

fn is_plain_table(table: &TableFactor) -> bool {
    match table {
        TableFactor::Table { alias, args: None, .. }
        | TableFactor::Derived { alias, lateral: false, .. } => {
            alias.as_ref().is_none_or(|alias| alias.columns.is_empty())
        }
        _ => false,
    }
}

fn replaces(item: &SelectItem) -> bool {
    matches!(item, SelectItem::Wildcard(options) | SelectItem::QualifiedWildcard(_, options)
        if options.opt_replace.is_some())
}

fn last_name(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Identifier(name) => Some(lower(name)),
        Expr::CompoundIdentifier(parts) => parts.last().map(lower),
        _ => None,
    }
}

fn lower(name: &Ident) -> String {
    name.value.to_lowercase()
}

/// Of a binary column whose name has always said its width.
fn hex_digits(name: &str) -> Option<usize> {
    match name {
        "address" => Some(40),
        "topic0" | "topic1" | "topic2" | "topic3" => Some(64),
        _ => name.ends_with("hash").then_some(64),
    }
}

pub(super) fn arguments(call: &Function) -> impl Iterator<Item = &Expr> {
    let listed = match &call.args {
        FunctionArguments::List(list) => &list.args[..],
        FunctionArguments::None | FunctionArguments::Subquery(_) => &[],
    };
    listed.iter().filter_map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(expr),
        _ => None,
    })
}

fn is_integer_type(ty: &ast::DataType) -> bool {
    use ast::DataType::{BigInt, BigIntUnsigned, Int, Integer, SmallInt};
    matches!(ty, BigInt(_) | BigIntUnsigned(_) | Int(_) | Integer(_) | SmallInt(_))
}

#[cfg(test)]
mod tests;
