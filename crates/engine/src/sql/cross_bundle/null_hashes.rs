//! Fails a bundle in which a null or zero hash is all that ties a row to others.
//!
//! The rows without a transaction, such as block rewards, are one group in one query over the whole
//! table. A run would give a group for each bundle. Some extractors give such rows a hash of zeros.

use std::sync::Arc;

use arrow::array::{Array, AsArray};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use datafusion::common::exec_err;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::error::Result;
use datafusion::logical_expr::expr::Alias;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{
    Cast, ColumnarValue, Expr, ExprSchemable, Filter, Join, JoinType, LogicalPlan,
    ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use rebundle_abi::CANONICAL_HEX;
use rebundle_model::Problem;

use super::words::refusal;

/// Each row of one input of `node` must have one of `hashes`.
pub struct NeedsHash {
    pub node: LogicalPlan,
    pub input: usize,
    pub hashes: Vec<Expr>,
    /// Otherwise a null matches nothing, and so will do.
    pub nulls_count: bool,
}

/// One null in the list of a `NOT IN` changes the answer in every bundle, so no bundle can check that
/// alone. Takes a join that only hashes tie.
pub fn check_not_in(join: &Join, ties: &[&(Expr, Expr)]) -> Result<(), Problem> {
    // Later keys tie a correlated subquery to its row, and a null among those matches nothing.
    let values = &join.on[..join.null_aware_value_keys.clamp(1, join.on.len())];
    let is_safe = |tie: &&(Expr, Expr)| !values.contains(tie) || is_never_null(&tie.1, &join.right);
    if !join.null_aware || ties.iter().any(is_safe) {
        return Ok(());
    }
    Err(refusal(
        "the list of a NOT IN, or of an IN that is a value, may hold a null hash",
        "that null would count only in its own bundle",
        "add `WHERE <hash> IS NOT NULL` to the subquery, or write EXISTS or NOT EXISTS",
    ))
}

/// Whether a filter in `plan`, or a type, rules out that `value` of its rows is null.
fn is_never_null(value: &Expr, plan: &LogicalPlan) -> bool {
    let column = match value {
        _ if value.nullable(plan.schema()).is_ok_and(|it| !it) => return true,
        Expr::Alias(Alias { expr, .. }) | Expr::Cast(Cast { expr, .. }) => {
            return is_never_null(expr, plan);
        }
        Expr::ScalarFunction(call)
            if [CANONICAL_HEX, "hex", "lower", "upper"].contains(&call.name()) =>
        {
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
    match plan {
        LogicalPlan::Filter(filter) => {
            split_conjunction(&filter.predicate).contains(&&value.clone().is_not_null())
                || below(&filter.input)
        }
        LogicalPlan::Projection(select) => is_never_null(&select.expr[at], &select.input),
        LogicalPlan::Aggregate(groups) => {
            groups.group_expr.get(at).is_some_and(|key| is_never_null(key, &groups.input))
        }
        LogicalPlan::SubqueryAlias(alias) => below(&alias.input),
        LogicalPlan::Union(union) => union.inputs.iter().all(|input| below(input)),
        LogicalPlan::Join(join) if join.join_type == JoinType::Inner => [&join.left, &join.right]
            .iter()
            .any(|side| side.schema().has_column(column) && is_never_null(value, side)),
        _ => false,
    }
}

pub fn with_checks(plan: LogicalPlan, needs: &[NeedsHash]) -> Result<LogicalPlan> {
    if needs.is_empty() {
        return Ok(plan);
    }
    plan.transform_down(|node| {
        let needs: Vec<_> = needs.iter().filter(|need| need.node == node).collect();
        let mut at = 0..;
        node.map_children(|input| {
            let at = at.next();
            let mut needs = needs.iter().filter(|need| Some(need.input) == at);
            needs.try_fold(Transformed::no(input), |input, need| {
                // Being volatile keeps it above the filters and joins that drop such rows.
                let signature = Signature::variadic_any(Volatility::Volatile);
                let require = RequireHash { nulls_count: need.nulls_count, signature };
                let check = ScalarUDF::from(require).call(need.hashes.clone());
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
    nulls_count: bool,
    signature: Signature,
}

impl ScalarUDFImpl for RequireHash {
    fn name(&self) -> &str {
        "require_hash"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Boolean)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let (mut is_tied, mut has_null) = (vec![false; call.number_rows], false);
        for hashes in &call.args {
            let hashes = hashes.to_array(call.number_rows)?;
            let is_text = hashes.data_type().is_string();
            let is_zero = |hash: &[u8]| match is_text {
                true => hash.iter().all(|it| b"0x".contains(it)),
                false => hash.iter().all(|byte| *byte == 0),
            };
            let is_bytes = is_text || hashes.data_type().is_binary();
            let bytes = is_bytes.then(|| cast(&hashes, &DataType::BinaryView)).transpose()?;
            for (row, is_tied) in is_tied.iter_mut().enumerate() {
                *is_tied |= match hashes.is_valid(row) {
                    true => {
                        bytes.as_ref().is_none_or(|it| !is_zero(it.as_binary_view().value(row)))
                    }
                    false => !self.nulls_count,
                };
            }
            has_null |= self.nulls_count && hashes.null_count() > 0;
        }
        if is_tied.contains(&false) {
            let which = if has_null { "null" } else { "zero" };
            return exec_err!(
                "a {which} hash is all that ties a row to others, and other bundles may have such rows too\n\
                 hint: add the block column to the keys, or leave out the rows whose hash is {which}; \
                 pass `--per-bundle` if each bundle by itself is meant"
            );
        }
        Ok(ColumnarValue::Scalar(true.into()))
    }
}
