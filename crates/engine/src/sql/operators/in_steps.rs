//! Computes an expression with [large values inside](crate::sql::growth) a few rows at a time, where
//! its operator makes its own batches: a join, a window, a sort or an aggregate.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::compute::concat;
use arrow::datatypes::{DataType, FieldRef, Schema, SchemaRef};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, ExprSchema};
use datafusion::error::Result;
use datafusion::execution::SessionState;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    ColumnarValue, Expr, LogicalPlan, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF,
    ScalarUDFImpl, Signature, Volatility,
};
use datafusion::physical_expr::{PhysicalExpr, create_physical_expr};
use itertools::Itertools;
use rebundle_columnar::unpinned;

use crate::batches::assemble;
use crate::sql::growth::{Growth, may_grow};

/// Takes an optimised plan, and gives the same rows and columns.
pub fn in_steps(plan: LogicalPlan, session: &SessionState) -> Result<LogicalPlan> {
    use LogicalPlan::{Aggregate, Join, Sort, Window};
    plan.transform_up_with_subqueries(|node| {
        if !matches!(node, Aggregate(_) | Join(_) | Sort(_) | Window(_)) {
            return Ok(Transformed::no(node));
        }
        let (schema, names) = (merge_schema(&node.inputs()), NamePreserver::new(&node));
        let wrap = |expr: Expr| match expr {
            Expr::Alias(_) | Expr::AggregateFunction(_) | Expr::WindowFunction(_) => {
                Ok(Transformed::no(expr))
            }
            _ => Ok(match Stepped::call(&expr, &schema, session)? {
                Some(call) => Transformed::new(call, true, TreeNodeRecursion::Jump),
                None => Transformed::new(expr, false, TreeNodeRecursion::Jump),
            }),
        };
        node.map_expressions(|expr| {
            let name = names.save(&expr);
            let wrapped = expr.transform_down(wrap)?;
            Ok(match wrapped.transformed {
                true => Transformed::yes(name.restore(wrapped.data)),
                false => Transformed::no(wrapped.data),
            })
        })
    })
    .data()
}

/// An expression as a function of its columns.
#[derive(Debug)]
struct Stepped {
    expr: Expr,
    input: SchemaRef,
    bound: Arc<dyn PhysicalExpr>,
    growth: Growth,
    signature: Signature,
}

impl Stepped {
    /// `None` if `expr` needs no steps, or more than its columns.
    fn call(expr: &Expr, schema: &DFSchema, session: &SessionState) -> Result<Option<Expr>> {
        let needs_plan =
            |it: &Expr| Ok(matches!(it, Expr::ScalarSubquery(_) | Expr::GroupingSet(_)));
        let columns = expr.column_refs().into_iter().sorted().collect_vec();
        if !may_grow(expr)? || columns.is_empty() || expr.exists(needs_plan)? {
            return Ok(None);
        }
        let fields = columns.iter().map(|column| {
            schema
                .field_from_column(column)
                .map(|field| (column.relation.clone(), Arc::clone(field)))
        });
        let input = DFSchema::new_with_metadata(fields.try_collect()?, schema.metadata().clone())?;
        let planning = PhysicalPlanningContext::default();
        let bound = create_physical_expr(expr, &input, session.execution_props(), &planning)?;
        let Some(growth) = Growth::of(&[Arc::clone(&bound)])? else { return Ok(None) };
        let volatility =
            if expr.is_volatile() { Volatility::Volatile } else { Volatility::Immutable };
        let (input, signature) = (Arc::clone(input.inner()), Signature::variadic_any(volatility));
        let function =
            ScalarUDF::from(Self { expr: expr.clone(), input, bound, growth, signature });
        Ok(Some(function.call(columns.into_iter().cloned().map(Expr::Column).collect())))
    }
}

impl PartialEq for Stepped {
    fn eq(&self, other: &Self) -> bool {
        self.expr == other.expr
    }
}

impl Eq for Stepped {}

impl Hash for Stepped {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.expr.hash(state);
    }
}

impl ScalarUDFImpl for Stepped {
    fn name(&self) -> &str {
        "in_steps"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        self.bound.data_type(&self.input)
    }

    fn return_field_from_args(&self, _: ReturnFieldArgs) -> Result<FieldRef> {
        self.bound.return_field(&self.input)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let columns = call.args.iter().map(|it| it.to_array(call.number_rows)).try_collect()?;
        let rows = assemble(&Arc::new(Schema::new(call.arg_fields)), columns, call.number_rows)?;
        let evaluate = |piece| -> Result<_> {
            Ok(unpinned(&self.bound.evaluate(&piece)?.into_array(piece.num_rows())?))
        };
        let values: Vec<_> = self.growth.pieces(&rows).into_iter().map(evaluate).try_collect()?;
        Ok(ColumnarValue::Array(concat(&values.iter().map(AsRef::as_ref).collect_vec())?))
    }
}
