//! The pipelines of a plan, lowered to run on dense columns of rows that the scan has already routed.
//!
//! Each becomes one input, which holds only the rows that pass its [`Pushdown`],
//! with bytes and text laid end to end. Decoding functions read those as they are, and give
//! fixed-width arrays to each other and to the writer. Any other expression stays DataFusion's, and
//! gets the views that it was planned for.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::error::Result;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Expr, cast};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rebundle_abi::dense;
use rebundle_columnar::dense_type;

use super::direct::Direct;
use super::pipeline::{Pipeline, Step, column, position};
use super::pushdown::{Pushdown, named};
use crate::Input;
use crate::batches::slices;
use crate::function::BATCH_ROWS;

/// Each route costs the scan a little for every page, whether or not it has rows there.
const MAX_BRANCHES: usize = 64;

#[derive(Default)]
pub struct Routed {
    /// For each input.
    pub sources: Vec<usize>,
    pub reads: Vec<SchemaRef>,
    pub pushdowns: Vec<Pushdown>,
    branches: Vec<Arc<Direct>>,
}

impl Routed {
    /// The input of a pipeline that `is_plain` has all rows, as views.
    pub fn compile(
        pipelines: Vec<Pipeline>,
        is_plain: impl Fn(&Pipeline) -> bool,
        session: &SessionState,
    ) -> Result<Self> {
        let (mut routed, are_many) = (Self::default(), pipelines.len() > MAX_BRANCHES);
        for pipeline in pipelines {
            let is_plain = are_many || is_plain(&pipeline);
            let pushdown =
                if is_plain { Pushdown::default() } else { Pushdown::of(&pipeline, session)? };
            let mut steps = pipeline.steps.into_iter();
            let first = steps.next().unwrap_or_else(|| Step::identity(&pipeline.scan));
            let first = without_tested(first, &pushdown.tests)?.narrowed()?;
            let dense = |field: &Field| field.clone().with_data_type(dense_type(field.data_type()));
            let read = first.input.fields().iter().map(|field| dense(field)).collect_vec();
            let read =
                if is_plain { Arc::clone(&first.input) } else { Arc::new(Schema::new(read)) };

            let mut direct = Direct::default();
            for step in std::iter::once(first).chain(steps) {
                for step in with_hex_read_once(step)? {
                    let input = Arc::clone(direct.output().unwrap_or(&read));
                    direct.push(&lower_step(step, &input)?, &input, session)?;
                }
            }
            routed.branches.push(Arc::new(direct.named_as(&pipeline.output)));
            routed.sources.push(pipeline.source);
            routed.pushdowns.push(pushdown);
            routed.reads.push(read);
        }
        Ok(routed)
    }

    /// The columns that an input's pipeline gives, with bytes and text in any layout.
    pub fn output(&self, input: usize) -> &SchemaRef {
        self.branches[input].output().expect("a branch has a first step")
    }

    /// What each pipeline makes of its input.
    pub fn run(&self, inputs: Vec<Input>) -> Vec<Input> {
        let run = |(branch, input): (&Arc<Direct>, Input)| {
            let (branch, cut) =
                (Arc::clone(branch), |it| stream::iter(slices(it, BATCH_ROWS)).map(Ok));
            Input::new(move || {
                Arc::clone(&branch).run(input.open().map_ok(cut).try_flatten().boxed())
            })
        };
        self.branches.iter().zip(inputs).map(run).collect()
    }
}

/// Leaves out of a first step what the scan has tested. It may then not need the column at all.
fn without_tested(mut step: Step, tests: &[Expr]) -> Result<Step> {
    let scan = Arc::clone(&step.input);
    step.conditions.retain(|it| !named(it.clone(), &scan).is_ok_and(|it| tests.contains(&it)));
    let field = |column: &_| scan.field(position(column));
    let assume = |expr| Ok(Transformed::yes(dense::assuming(expr, tests, field)));
    step.rewrite(|expr| expr.transform_up(assume).data())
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
    let takes_dense = matches!(expr, Expr::IsNull(_) | Expr::IsNotNull(_))
        || dense::takes_dense(&expr)
        || super::lookups::takes_dense(&expr);
    let operand = |operand| lower(operand, takes_dense, planned, actual).map(Transformed::yes);
    let expr = stacker::maybe_grow(64 << 10, 1 << 20, || expr.map_children(operand))?.data;
    Ok(match dense::fixed_width(&expr) {
        Some(fixed) if may_be_dense => fixed,
        Some(fixed) => cast(fixed, DataType::BinaryView),
        None => dense::text(&expr).filter(|_| may_be_dense).unwrap_or(expr),
    })
}
