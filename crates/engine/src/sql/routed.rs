//! A row-wise plan, lowered to run on dense columns of rows that the scan has already routed.
//!
//! Each scan of the plan becomes one input, which holds only the rows that pass its [`Pushdown`],
//! with bytes and text laid end to end. Decoding functions read those as they are, and give
//! fixed-width arrays to each other and to the writer. Any other expression stays DataFusion's, and
//! gets the views that it was planned for.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::error::Result;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Expr, LogicalPlan, cast};
use futures::{StreamExt, stream};
use itertools::Itertools;
use rebundle_abi::dense;
use rebundle_columnar::dense_type;

use super::direct::Direct;
use super::pipeline::{Pipeline, Step, column, position};
use super::pushdown::{Pushdown, named};
use crate::{Batches, Call, Function, Route};

/// Each route costs the scan a little for every page, whether or not it has rows there.
const MAX_BRANCHES: usize = 64;

pub struct Routed {
    routes: Vec<Route>,
    branches: Vec<Arc<Direct>>,
}

impl Routed {
    /// `None` unless the plan is only filters, projections and `UNION ALL`.
    pub fn compile(plan: &LogicalPlan, session: &SessionState) -> Result<Option<Self>> {
        let Some(pipelines) = Pipeline::branches(plan)?.filter(|all| all.len() <= MAX_BRANCHES)
        else {
            return Ok(None);
        };
        let mut routed = Self { routes: Vec::new(), branches: Vec::new() };
        for pipeline in pipelines {
            let pushdown = Pushdown::of(&pipeline, session)?;
            let mut steps = pipeline.steps.into_iter();
            let first = steps.next().unwrap_or_else(|| Step::identity(&pipeline.scan));
            let first = without_tested(first, &pushdown.tests)?.narrowed()?;
            let dense = |field: &Field| field.clone().with_data_type(dense_type(field.data_type()));
            let read = first.input.fields().iter().map(|field| dense(field)).collect_vec();
            let read = Arc::new(Schema::new(read));

            let mut direct = Direct::default();
            for step in std::iter::once(first).chain(steps) {
                for step in with_hex_read_once(trusting_matches(step)?)? {
                    let input = Arc::clone(direct.output().unwrap_or(&read));
                    direct.push(&lower_step(step, &input)?, &input, session)?;
                }
            }
            routed.branches.push(Arc::new(direct.named_as(plan.schema().inner())));
            routed.routes.push(Route { source: 0, schema: read, pushdown });
        }
        Ok(Some(routed))
    }
}

impl Function for Routed {
    fn routes(&self) -> &[Route] {
        &self.routes
    }

    fn call(self: Arc<Self>, call: Call) -> Batches {
        let branches = self.branches.clone().into_iter().zip(call.inputs);
        stream::iter(branches).flat_map(|(branch, input)| branch.run(input.open())).boxed()
    }
}

/// Leaves out of a first step what the scan has tested. It may then not need the column at all.
fn without_tested(mut step: Step, tests: &[Expr]) -> Result<Step> {
    let scan = Arc::clone(&step.input);
    step.conditions.retain(|it| !named(it.clone(), &scan).is_ok_and(|it| tests.contains(&it)));
    let assume = |expr: Expr| {
        let Some(Expr::Column(topic0)) = dense::topic0_argument(&expr) else {
            return Ok(Transformed::no(expr));
        };
        let test = dense::addressed(&expr, scan.field(position(topic0)));
        Ok(match test.is_some_and(|test| tests.contains(&test)) {
            true => Transformed::yes(dense::with_own_topic0(expr)),
            false => Transformed::no(expr),
        })
    };
    step.rewrite(|expr| expr.transform_up(assume).data())
}

/// A condition sees only rows that passed those before it, so its fields need not match them again.
fn trusting_matches(step: Step) -> Result<Step> {
    let mut known = Vec::new();
    let mut conditions = step.conditions.len();
    step.rewrite(|expr| {
        let trust = |expr| Ok(Transformed::yes(dense::trusting(expr, &known)));
        let expr = expr.transform_up(trust).data()?;
        if let Some(left) = conditions.checked_sub(1) {
            conditions = left;
            known.push(expr.clone());
        }
        Ok(expr)
    })
}

/// Every match and every field would parse the hex text that it decodes. So a step before them does.
fn with_hex_read_once(step: Step) -> Result<Vec<Step>> {
    let (mut parse, mut texts) = (Step::identity(&step.input), Vec::new());
    let (input, width) = (Arc::clone(&step.input), step.input.fields().len());
    let mut hoist = |mut expr: Expr| {
        for argument in dense::decoded_arguments(&mut expr) {
            if let Expr::Column(text) = argument
                && let at = position(text)
                && input.field(at).data_type().is_string()
            {
                if !texts.contains(&at) {
                    texts.push(at);
                }
                *argument = column(width + texts.iter().take_while(|it| **it != at).count());
            }
        }
        Ok(Transformed::yes(expr))
    };
    let mut step = step.rewrite(|expr| expr.transform_up(&mut hoist).data())?;
    if texts.is_empty() {
        return Ok(vec![step]);
    }
    parse.outputs.extend(texts.iter().map(|at| dense::parse_hex(column(*at))));
    let parsed = texts.iter().map(|_| Arc::new(Field::new("", dense::PARSED_HEX, true)));
    step.input = Arc::new(Schema::new(input.fields().iter().cloned().chain(parsed).collect_vec()));
    Ok(vec![parse, step])
}

/// Fits a step to an input that has these types in place of the ones it was planned for.
fn lower_step(step: Step, actual: &Schema) -> Result<Step> {
    let planned = Arc::clone(&step.input);
    step.rewrite(|expr| lower(expr, true, &planned, actual))
}

/// With `may_be_dense`, whatever reads the expression takes bytes and text in any layout.
fn lower(expr: Expr, may_be_dense: bool, planned: &Schema, actual: &Schema) -> Result<Expr> {
    if let Expr::Column(column) = &expr {
        let [planned, actual] = [planned, actual].map(|it| it.field(position(column)).data_type());
        return Ok(if may_be_dense || planned == actual {
            expr
        } else {
            cast(expr, planned.clone())
        });
    }
    let is_dense_bytes = |operand: &Expr| match operand {
        Expr::Column(column) => {
            let ty = actual.field(position(column)).data_type();
            matches!(ty, DataType::Binary | DataType::FixedSizeBinary(_))
        }
        other => dense::fixed_width(other).is_some(),
    };
    let expr = dense::equality(&expr, is_dense_bytes).unwrap_or(expr);
    let takes_dense =
        matches!(expr, Expr::IsNull(_) | Expr::IsNotNull(_)) || dense::takes_dense(&expr);
    let operand = |operand| lower(operand, takes_dense, planned, actual).map(Transformed::yes);
    let expr = stacker::maybe_grow(64 << 10, 1 << 20, || expr.map_children(operand))?.data;
    Ok(match dense::fixed_width(&expr) {
        Some(fixed) if may_be_dense => fixed,
        Some(fixed) => cast(fixed, DataType::BinaryView),
        None => dense::text(&expr).filter(|_| may_be_dense).unwrap_or(expr),
    })
}
