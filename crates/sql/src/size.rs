//! Refuses a query that would take far longer to plan than to read, or would overflow the stack.
//!
//! The planner copies a `WITH` query for each use of it, and some operands for each test of them.
//! So a query is measured as if all that were written out, in one pass over its text.

use std::ops::ControlFlow;
use std::panic::resume_unwind;
use std::{ptr, thread};

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::error::DataFusionError;
use datafusion::logical_expr::{self, Projection};
use datafusion::sql::sqlparser::ast::BinaryOperator::{And, Gt, GtEq, Lt, LtEq, Or};
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, Query, Select, SetExpr, Statement, TableFactor, Value, VisitorMut,
};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use rebundle_model::Problem;

use crate::borrowed::PICKING_BY;
use crate::visit::change;

const MAX_TOKENS: usize = 1_000_000;
/// Planning grows with the cube of it: 250 additions in a row take two seconds.
const MAX_DEPTH: usize = 256;
const MAX_TERMS: u64 = 250_000;
const MAX_SELECTS: u64 = 2000;
/// A longer chain of `AND` or of `OR` is regrouped, and then has no depth to speak of.
const LONGEST_CHAIN: usize = 64;
/// The parser makes a chain of operators in a loop, but dropping it takes a frame for each.
const STACK_BYTES_PER_TOKEN: usize = 512;
/// Any stack has room for these.
const FEW_TOKENS: usize = 500;

/// Runs `parse` with stack enough to drop whatever tree it makes.
pub fn parsing<T: Send>(
    tokens: Vec<TokenWithSpan>,
    parse: impl FnOnce(Vec<TokenWithSpan>) -> Result<T, Problem> + Send,
) -> Result<T, Problem> {
    let (mut count, mut subscripts) = (0, 0);
    for TokenWithSpan { token, .. } in &tokens {
        match token {
            Token::Whitespace(_) => continue,
            Token::LBracket => subscripts += 1,
            Token::RBracket | Token::Number(..) => {}
            _ => subscripts = 0,
        }
        // A type such as `INT[][]` is as deep as an expression, and no visitor sees into it.
        if subscripts > MAX_DEPTH {
            return Err(too_deep());
        }
        count += 1;
    }
    if count > MAX_TOKENS {
        let message = format!("the SQL has {count} words and signs, and the limit is {MAX_TOKENS}");
        return Err(Problem::invalid(message).hint(LONG_LIST_HINT));
    }
    if count <= FEW_TOKENS {
        return parse(tokens);
    }
    let roomy = thread::Builder::new().stack_size((8 << 20) + count * STACK_BYTES_PER_TOKEN);
    thread::scope(|scope| {
        let parser = roomy.spawn_scoped(scope, || parse(tokens));
        let parser =
            parser.map_err(|error| Problem::unavailable(format!("cannot parse: {error}")))?;
        parser.join().unwrap_or_else(|panic| resume_unwind(panic))
    })
}

/// Also regroups long chains of `AND` and `OR`, which keeps the order of their terms.
pub fn check(query: &mut Statement) -> Result<(), Problem> {
    change(query, &mut Measure::default()).break_value().map_or(Ok(()), Err)
}

/// A condition that moves below `projection` has each column replaced by what that is made of. So
/// it doubles at each of many `SELECT v * v AS v`, which the text does not show.
pub fn check_inlining(
    conditions: &[&logical_expr::Expr],
    projection: &Projection,
) -> Result<(), DataFusionError> {
    let mut terms = 0;
    for (column, uses) in conditions.iter().flat_map(|it| it.column_refs_counts()) {
        let Some(place) = projection.schema.maybe_index_of_column(column) else { continue };
        projection.expr[place].apply(|_| {
            terms += uses as u64;
            Ok(TreeNodeRecursion::Continue)
        })?;
    }
    if terms <= MAX_TERMS {
        return Ok(());
    }
    let message = format!("a condition has over {MAX_TERMS} terms, with its columns written out");
    let hint = "write those columns into a table with one run, and filter it with another";
    Err(DataFusionError::External(Box::new(Problem::invalid(message).hint(hint))))
}

#[derive(Clone, Copy, Default)]
struct Size {
    terms: u64,
    selects: u64,
}

/// An expression that is being visited.
struct Open {
    depth: usize,
    terms_before: u64,
    first_operand: Option<u64>,
    last_operand: u64,
}

/// A query that is being visited.
struct Scope {
    before: Size,
    /// Its `WITH` queries, to know each when it is visited.
    declared: Vec<(*const Query, String)>,
    measured: Vec<(String, Size)>,
}

#[derive(Default)]
struct Measure {
    size: Size,
    open: Vec<Open>,
    scopes: Vec<Scope>,
}

impl Measure {
    fn add(&mut self, terms: u64, selects: u64) -> ControlFlow<Problem> {
        self.size = Size { terms: self.size.terms + terms, selects: self.size.selects + selects };
        let (what, hint) = if self.size.selects > MAX_SELECTS {
            let what =
                format!("{MAX_SELECTS} SELECTs and joins, counting a WITH query at each use");
            (what, "write a part that is used many times into a table, with a run of its own")
        } else if self.size.terms > MAX_TERMS {
            let what = format!(
                "{MAX_TERMS} terms, counting a WITH query at each use and what `coalesce` tests twice"
            );
            (what, "write `coalesce(a, b, c)` without nesting, and import a long list as a table")
        } else {
            return ControlFlow::Continue(());
        };
        ControlFlow::Break(Problem::invalid(format!("the SQL has over {what}")).hint(hint))
    }
}

impl VisitorMut for Measure {
    type Break = Problem;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Problem> {
        let ctes = query.with.iter().flat_map(|with| &with.cte_tables);
        let declared: Vec<_> =
            ctes.map(|cte| (ptr::from_ref(&*cte.query), cte.alias.name.value.clone())).collect();
        self.scopes.push(Scope { before: self.size, declared, measured: Vec::new() });
        let mut selects = query.pipe_operators.len() as u64;
        // Each `SELECT` counts itself, but a chain of `VALUES` is as deep.
        let mut body = &*query.body;
        while let SetExpr::SetOperation { left, right, .. } = body {
            selects += u64::from(matches!(**right, SetExpr::Values(_) | SetExpr::Query(_)));
            body = left;
        }
        self.add(0, selects)
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Problem> {
        let before = self.scopes.pop().expect("it was entered").before;
        let Some(outer) = self.scopes.last_mut() else { return ControlFlow::Continue(()) };
        match outer.declared.get(outer.measured.len()) {
            Some((next, name)) if ptr::eq(*next, query) => {
                let terms = self.size.terms - before.terms;
                let selects = self.size.selects - before.selects;
                outer.measured.push((name.clone(), Size { terms, selects }));
                // It counts where it is used, and as one here.
                self.size = before;
                self.add(0, 1)
            }
            _ => ControlFlow::Continue(()),
        }
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Problem> {
        let tables: usize = select.from.iter().map(|from| 1 + from.joins.len()).sum();
        self.add(0, tables.max(1) as u64)
    }

    fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Problem> {
        match table {
            TableFactor::Table { name, .. } => {
                let name = name.0.last().and_then(|part| part.as_ident());
                let mut visible = self.scopes.iter().flat_map(|scope| &scope.measured).rev();
                let used = name.and_then(|name| {
                    visible.find(|(declared, _)| declared.eq_ignore_ascii_case(&name.value))
                });
                let Size { terms, selects } = used.map(|(_, size)| *size).unwrap_or_default();
                self.add(terms, selects)
            }
            TableFactor::NestedJoin { table_with_joins, .. } => {
                self.add(0, table_with_joins.joins.len() as u64)
            }
            _ => ControlFlow::Continue(()),
        }
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Problem> {
        regroup(expr);
        let levels = match expr {
            Expr::CompoundFieldAccess { access_chain, .. } => access_chain.len(),
            Expr::CompoundIdentifier(names) => names.len(),
            _ => 1,
        };
        let depth = self.open.last().map_or(0, |outer| outer.depth) + levels;
        if depth > MAX_DEPTH {
            return ControlFlow::Break(too_deep());
        }
        let terms_before = self.size.terms;
        self.open.push(Open { depth, terms_before, first_operand: None, last_operand: 0 });
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Problem> {
        let open = self.open.pop().expect("it was entered");
        let (first, all) = (open.first_operand.unwrap_or(0), self.size.terms - open.terms_before);
        let own = 1 + copied(expr, first, all - open.last_operand, all);
        if let Some(outer) = self.open.last_mut() {
            outer.last_operand = all + own;
            outer.first_operand.get_or_insert(all + own);
        }
        self.add(own, 0)
    }
}

/// How many more terms planning makes of `expr`'s operands, given the terms of those.
fn copied(expr: &Expr, first: u64, but_last: u64, all: u64) -> u64 {
    const SEARCHING: [&str; 5] = ["contains", "ends_with", "instr", "starts_with", "strpos"];
    match expr {
        Expr::Function(call) => {
            let name = call.name.0.last().and_then(|part| part.as_ident());
            let is = |known: &str| name.is_some_and(|name| name.value.eq_ignore_ascii_case(known));
            // These look in their first argument for another spelling of their second.
            let picks = |name: &str| {
                let name = name.to_lowercase().replace("list_", "array_");
                name == "nullif" || rebundle_abi::PICKING.contains(&name.as_str())
            };
            match ["coalesce", "ifnull", "nvl"].into_iter().any(is) {
                true => but_last,
                false if name.is_some_and(|name| picks(&name.value)) => first,
                // These also test their key for null.
                false if PICKING_BY.into_iter().any(is) => all - first,
                // These see whether what they look for is hex.
                false if SEARCHING.into_iter().any(is) => all - first,
                false => 0,
            }
        }
        Expr::Like { .. } => all - first,
        Expr::Position { .. } => first,
        Expr::Between { expr, .. } if is_tuple(expr) => 3 * all,
        Expr::Between { .. } => first,
        Expr::InList { expr, list, .. } if list.len() <= 3 || is_tuple(expr) => {
            first * list.len().saturating_sub(1) as u64
        }
        Expr::Case { operand: Some(operand), conditions, .. } if is_tuple(operand) => {
            first * conditions.len() as u64
        }
        Expr::BinaryOp { left, op: Lt | LtEq | Gt | GtEq, .. } if is_tuple(left) => all,
        Expr::AnyOp { right, .. } | Expr::AllOp { right, .. } => match &**right {
            Expr::Subquery(_) => 0,
            Expr::Array(_) => 2 * first,
            _ => 3 * all,
        },
        _ => 0,
    }
}

fn regroup(expr: &mut Expr) {
    let Expr::BinaryOp { op: op @ (And | Or), .. } = expr else { return };
    let op = op.clone();
    if std::iter::successors(Some(&*expr), |it| left_of(it, &op)).nth(LONGEST_CHAIN).is_none() {
        return;
    }
    let mut terms = Vec::new();
    let mut rest = std::mem::replace(expr, Expr::value(Value::Null));
    loop {
        match rest {
            Expr::BinaryOp { left, op: next, right } if next == op => {
                terms.push(*right);
                rest = *left;
            }
            first => break terms.push(first),
        }
    }
    terms.reverse();
    *expr = by_halves(terms, &op);
}

/// Joins `terms` with `op`, so that a long list makes no deep tree.
pub fn by_halves(mut terms: Vec<Expr>, op: &BinaryOperator) -> Expr {
    if terms.len() == 1 {
        return terms.remove(0);
    }
    let right = by_halves(terms.split_off(terms.len() / 2), op).into();
    Expr::BinaryOp { left: by_halves(terms, op).into(), op: op.clone(), right }
}

pub fn tuple_items(expr: &Expr) -> Option<&[Expr]> {
    match expr {
        Expr::Tuple(items) if !items.is_empty() => Some(items),
        Expr::Nested(inner) => tuple_items(inner),
        _ => None,
    }
}

pub fn is_tuple(expr: &Expr) -> bool {
    tuple_items(expr).is_some()
}

fn left_of<'a>(expr: &'a Expr, chain: &BinaryOperator) -> Option<&'a Expr> {
    match expr {
        Expr::BinaryOp { left, op, .. } if op == chain => Some(left),
        _ => None,
    }
}

const LONG_LIST_HINT: &str = "import a long list as a table, and join to it";

fn too_deep() -> Problem {
    Problem::invalid(format!("an expression is over {MAX_DEPTH} operators deep"))
        .hint("group a long chain with brackets, as in `(a + b) + (c + d)`")
}
