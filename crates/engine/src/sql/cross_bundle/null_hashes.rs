//! Fails a bundle in which a null hash is all that ties a row to others.
//!
//! The rows without a transaction, such as block rewards, are one group in one query over the whole
//! table. A run would give a group for each bundle.

use std::sync::Arc;

use arrow::array::Array;
use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, NullEquality, exec_err};
use datafusion::error::Result;
use datafusion::logical_expr::expr::Alias;
use datafusion::logical_expr::{
    BinaryExpr, Cast, ColumnarValue, Expr, ExprSchemable, Filter, Join, JoinType, LogicalPlan,
    Operator, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use rebundle_abi::CANONICAL_HEX;
use rebundle_sql::any_node;

/// The function that checks. It is true or fails, though it calls itself volatile.
pub const REQUIRE_HASH: &str = "require_hash";
const RESPELLING: [&str; 4] = [CANONICAL_HEX, "hex", "lower", "upper"];

/// A place where only hashes keep a node's rows within one bundle.
pub struct NeedsHash {
    pub node: LogicalPlan,
    /// For each input. Each of its rows must have one of them.
    pub hashes: Vec<Vec<Expr>>,
    /// Otherwise a null matches nothing, and so will do.
    pub nulls_count: bool,
    pub list_may_have_null: bool,
    pub is_in_recursion: bool,
    /// Hashes that differ in their tables may be equal here.
    pub is_respelt: bool,
    /// Whether the rows that it ties are of one block, given that no hash lies in two.
    pub is_of_one_block: bool,
}

/// One null in the list of a `NOT IN` changes the answer in every bundle, so no bundle can check that
/// alone. Takes a join that only hashes tie, and in which a null counts.
pub fn list_may_have_null(join: &Join, ties: &[&(Expr, Expr)]) -> bool {
    // Later keys tie a correlated subquery to its row, and a null among those matches nothing.
    let values = &join.on[..join.null_aware_value_keys.clamp(1, join.on.len())];
    let is_safe = |tie: &&(Expr, Expr)| !values.contains(tie) || is_never_null(&tie.1, &join.right);
    join.null_aware && !ties.iter().any(is_safe)
}

/// Whether a filter in `plan`, or a type, rules out that `value` of its rows is null.
fn is_never_null(value: &Expr, plan: &LogicalPlan) -> bool {
    let column = match value {
        _ if value.nullable(plan.schema()).is_ok_and(|it| !it) => return true,
        Expr::Alias(Alias { expr, .. }) | Expr::Cast(Cast { expr, .. }) => {
            return is_never_null(expr, plan);
        }
        Expr::ScalarFunction(call) if RESPELLING.contains(&call.name()) => {
            // `hex` of text that is not hex is null.
            let is_text = call.args[0].get_type(plan.schema()).is_ok_and(|ty| ty.is_string());
            return !(call.name() == "hex" && is_text) && is_never_null(&call.args[0], plan);
        }
        Expr::Column(column) => column,
        _ => return false,
    };
    let Some(at) = plan.schema().maybe_index_of_column(column) else { return false };
    let below =
        |input: &LogicalPlan| is_never_null(&input.schema().qualified_field(at).into(), input);
    let beside =
        |input: &LogicalPlan| input.schema().has_column(column) && is_never_null(value, input);
    match plan {
        LogicalPlan::Filter(filter) => {
            rules_out_null(&filter.predicate, value) || below(&filter.input)
        }
        LogicalPlan::Projection(select) => is_never_null(&select.expr[at], &select.input),
        LogicalPlan::Aggregate(groups) => {
            rebundle_sql::key_at(groups, at).is_some_and(|key| is_never_null(key, &groups.input))
        }
        LogicalPlan::SubqueryAlias(alias) => below(&alias.input),
        LogicalPlan::Union(union) => union.inputs.iter().all(|input| below(input)),
        LogicalPlan::Window(_) | LogicalPlan::Sort(_) => beside(plan.inputs()[0]),
        LogicalPlan::Unnest(unnest) => {
            let from = unnest.input.schema().qualified_field(unnest.dependency_indices[at]);
            !from.1.data_type().is_nested() && is_never_null(&from.into(), &unnest.input)
        }
        LogicalPlan::Join(join) => {
            use JoinType::*;
            let is_key =
                |(left, right): &(Expr, Expr)| follows(left, value) || follows(right, value);
            let is_matched = join.null_equality == NullEquality::NullEqualsNothing
                && join.on.iter().any(is_key)
                || join.filter.as_ref().is_some_and(|filter| rules_out_null(filter, value));
            matches!(join.join_type, Inner | LeftSemi | RightSemi) && is_matched
                || !matches!(join.join_type, Right | Full) && beside(&join.left)
                || !matches!(join.join_type, Left | Full) && beside(&join.right)
        }
        _ => false,
    }
}

/// Whether `condition` cannot be true where `column` is null.
fn rules_out_null(condition: &Expr, column: &Expr) -> bool {
    use Operator::*;
    match condition {
        Expr::IsNotNull(tested) => follows(tested, column),
        Expr::InList(list) => !list.list.is_empty() && follows(&list.expr, column),
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => match op {
            And => rules_out_null(left, column) || rules_out_null(right, column),
            Or => rules_out_null(left, column) && rules_out_null(right, column),
            Eq | NotEq | Lt | LtEq | Gt | GtEq => follows(left, column) || follows(right, column),
            _ => false,
        },
        _ => false,
    }
}

/// Whether `expr` is null wherever `column` is.
fn follows(expr: &Expr, column: &Expr) -> bool {
    match expr {
        Expr::Alias(Alias { expr, .. }) | Expr::Cast(Cast { expr, .. }) => follows(expr, column),
        Expr::ScalarFunction(call) if RESPELLING.contains(&call.name()) => {
            follows(&call.args[0], column)
        }
        _ => expr == column,
    }
}

/// Whether all of `plan` asks only if `mark`, the answer of an `IN`, is true. Null is then as false.
/// A `plan` that outputs it may be part of a query that asks more.
pub fn is_only_tested(mark: &Column, plan: &LogicalPlan) -> bool {
    !plan.schema().has_column(mark)
        && !any_node(plan, |node| {
            let is_filter = matches!(node, LogicalPlan::Filter(_));
            let is_passed_on = |it: &Expr| {
                matches!(node, LogicalPlan::Projection(_)) && it.try_as_col() == Some(mark)
            };
            node.expressions().iter().any(|it| !is_passed_on(it) && shows_null(it, mark, is_filter))
        })
}

/// Whether `expr` may tell a null `mark` from a false one. With `is_test`, only its truth counts.
fn shows_null(expr: &Expr, mark: &Column, is_test: bool) -> bool {
    let shows = |expr: &Expr, is_test| shows_null(expr, mark, is_test);
    match expr {
        Expr::Column(column) => column == mark && !is_test,
        Expr::Alias(alias) => shows(&alias.expr, is_test),
        Expr::IsTrue(tested) | Expr::IsNotTrue(tested) => shows(tested, true),
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::And | Operator::Or, right }) => {
            shows(left, is_test) || shows(right, is_test)
        }
        Expr::Case(case) if case.expr.is_none() => {
            case.when_then_expr.iter().any(|(when, then)| shows(when, true) || shows(then, is_test))
                || case.else_expr.as_ref().is_some_and(|other| shows(other, is_test))
        }
        _ => {
            let stop_if_shown = |part: &Expr| match shows(part, false) {
                true => Ok(TreeNodeRecursion::Stop),
                false => Ok(TreeNodeRecursion::Continue),
            };
            !matches!(expr.apply_children(stop_if_shown), Ok(TreeNodeRecursion::Continue))
        }
    }
}

pub fn with_checks(plan: LogicalPlan, needs: &[NeedsHash]) -> Result<LogicalPlan> {
    if needs.is_empty() {
        return Ok(plan);
    }
    plan.transform_down(|node| {
        let needs: Vec<_> = needs.iter().filter(|it| it.nulls_count && it.node == node).collect();
        let mut at = 0..;
        node.map_children(|input| {
            let at = at.next().expect("the range has no end");
            needs.iter().try_fold(Transformed::no(input), |input, need| {
                // Being volatile keeps it above the filters and joins that drop such rows.
                let signature = Signature::variadic_any(Volatility::Volatile);
                let check =
                    ScalarUDF::from(RequireHash { signature }).call(need.hashes[at].clone());
                Ok(Transformed::yes(LogicalPlan::Filter(Filter::try_new(
                    check,
                    Arc::new(input.data),
                )?)))
            })
        })
    })
    .data()
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct RequireHash {
    signature: Signature,
}

impl ScalarUDFImpl for RequireHash {
    fn name(&self) -> &str {
        REQUIRE_HASH
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Boolean)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let hashes = ColumnarValue::values_to_arrays(&call.args)?;
        let is_untied = |row| hashes.iter().all(|hashes| hashes.is_null(row));
        if call.number_rows > 0 && (0..hashes[0].len()).any(is_untied) {
            return exec_err!(
                "a null hash is all that ties a row to others, and other bundles may have such rows too\n\
                 hint: add the block column to the keys, or leave out the rows whose hash is null; \
                 pass `--per-bundle` if each bundle by itself is meant"
            );
        }
        Ok(ColumnarValue::Scalar(true.into()))
    }
}

/// Whether a row may fail the plan even if it gives no output.
pub fn has_checks(plan: &LogicalPlan) -> bool {
    let is_check =
        |it: &Expr| Ok(matches!(it, Expr::ScalarFunction(it) if it.name() == REQUIRE_HASH));
    any_node(plan, |node| node.expressions().iter().any(|it| it.exists(is_check).unwrap_or(true)))
}
