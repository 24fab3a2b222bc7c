//! Finds the key by which a side can be cut into [periods](super::periods), and cuts it.

use std::cell::OnceCell;
use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanBufferBuilder, Int64Array, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{DataType, FieldRef, SchemaRef};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, DFSchema, JoinType, internal_datafusion_err};
use datafusion::error::Result;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use datafusion::physical_expr::PhysicalExpr;
use itertools::Itertools;
use rebundle_columnar::{ColumnPredicate, Prune};

use super::footprints::with_inputs;
use super::keys::{Times, ordinals};
use super::place;
use super::side::Shape;
use super::table::{Subset, WholeTable};
use crate::sql::casts::quicken;
use crate::sql::{Pushdown, prune};

/// A key of a side that rises with one column of its largest `table`.
#[derive(Clone)]
pub struct Reach {
    /// Its place among a probe's columns.
    pub key: usize,
    pub is_time: bool,
    pub table: WholeTable,
    /// The side's other scans.
    pub others: Vec<WholeTable>,
    expr: Expr,
    /// Has just that column.
    column: SchemaRef,
    of_column: Arc<dyn PhysicalExpr>,
    is_reversed: bool,
}

impl Reach {
    pub fn of(shape: &Shape, session: &SessionState) -> Result<Option<Self>> {
        let keys = match &shape.as_of {
            _ if shape.nulls_match => Vec::new(),
            // It could have no openings.
            Some(_) if shape.layout()?.is_none() => Vec::new(),
            Some((_, time)) => vec![(shape.keys.len(), time)],
            None => shape.keys.iter().enumerate().collect(),
        };
        let found = keys.into_iter().filter_map(|(key, expr)| {
            let origin = OnceCell::new();
            let mark = |key, column| origin.set((key, column)).ok().map(|()| Subset::default());
            let marked = WholeTable::all_in(&restrict(&shape.plan, expr.clone(), &mark)?);
            let (others, table): (Vec<_>, _) =
                marked.into_iter().partition(|it| it.subset.is_none());
            let (of_column, column) = origin.into_inner()?;
            Some(Self {
                key,
                is_time: shape.as_of.is_some()
                    || expr.get_type(shape.plan.schema()).ok()?.is_temporal(),
                table: WholeTable { subset: None, ..table.into_iter().next()? },
                others,
                expr: expr.clone(),
                of_column: session
                    .create_physical_expr(of_column.unalias(), &column)
                    .and_then(quicken)
                    .ok()?,
                column: Arc::clone(column.inner()),
                is_reversed: shape.looks_ahead(),
            })
        });
        Ok(found.min_by_key(|it| (it.other_rows(), !it.is_time)))
    }

    pub fn other_rows(&self) -> u64 {
        self.others.iter().map(WholeTable::rows).sum()
    }

    pub fn column(&self) -> &FieldRef {
        &self.column.fields()[0]
    }

    /// Of the rows with these `values` in that column.
    pub fn times(&self, values: ArrayRef) -> Result<Int64Array> {
        let values = RecordBatch::try_new(Arc::clone(&self.column), vec![values])?;
        ordinals(
            &self.of_column.evaluate(&values)?.into_array(values.num_rows())?,
            self.is_reversed,
        )
    }

    /// A value whose key cannot be computed passes. The side's own filters then drop it, or it fails there.
    fn may_be_at(&self, values: ArrayRef, wanted: Times) -> BooleanBuffer {
        let (mut passed, mut parts) = (BooleanBufferBuilder::new(values.len()), vec![values]);
        while let Some(part) = parts.pop() {
            match (self.times(Arc::clone(&part)), part.len() / 2) {
                (Ok(times), _) => {
                    let is_wanted = |at: usize| (wanted.0..=wanted.1).contains(&times.values()[at]);
                    passed.append_buffer(&BooleanBuffer::collect_bool(times.len(), is_wanted));
                }
                (Err(_), 0) => passed.append_n(part.len(), true),
                (Err(_), half) => {
                    parts.extend([part.slice(half, part.len() - half), part.slice(0, half)]);
                }
            }
        }
        passed.finish()
    }

    /// Its `shape` with only the rows of the `wanted` times, all of which are in these `files`.
    pub fn only(&self, shape: &Shape, wanted: Times, files: Arc<[usize]>) -> Result<Shape> {
        let reach = self.clone();
        let prune: Prune = Arc::new(move |group| {
            let bounds = prune::bounds(group, reach.column()).filter(|it| it.null_count() == 0);
            let times = bounds.and_then(|it| Times::of(&reach.times(it).ok()?));
            times.is_some_and(|it| !it.overlaps(wanted))
        });
        let reach = self.clone();
        let test = move |values| Ok(reach.may_be_at(values, wanted));
        let predicates = vec![ColumnPredicate::new(Arc::clone(self.column()), test)];
        let rows = Pushdown { predicates, prune: Some(prune), ..Pushdown::default() };
        let subset = Subset { files, rows };
        let plan = restrict(&shape.plan, self.expr.clone(), &|_, _| Some(subset.clone()));
        let plan =
            plan.ok_or_else(|| internal_datafusion_err!("that key has cut the side before"))?;
        Ok(Shape { plan, ..shape.clone() })
    }
}

/// `plan`, with a [`Subset`] in the scan that `key` comes from. None unless the rows with
/// one key are made from that scan's rows with that key alone.
fn restrict(
    plan: &LogicalPlan,
    key: Expr,
    subset: &dyn Fn(Expr, DFSchema) -> Option<Subset>,
) -> Option<LogicalPlan> {
    let column = key.column_refs().into_iter().exactly_one().ok()?.clone();
    let at = plan.schema().maybe_index_of_column(&column)?;
    let (table, field) = plan.schema().qualified_field(at);
    let (column, inputs) = (Column::from((table, field)), plan.inputs());
    let kept = |input: usize| {
        Some((input, place(inputs[input].schema(), &column).map(|_| Expr::Column(column.clone()))?))
    };
    let (input, origin) = match plan {
        LogicalPlan::TableScan(scan) => {
            let alone = vec![(table.cloned(), Arc::clone(field))];
            let alone = DFSchema::new_with_metadata(alone, HashMap::new()).ok()?;
            let subset = Some(subset(Some(key).filter(|it| rises(it, &alone))?, alone)?);
            return Some(WholeTable { subset, ..WholeTable::of(plan)? }.in_place_of(scan));
        }
        LogicalPlan::Projection(it) => (0, it.expr[at].clone().unalias()),
        LogicalPlan::SubqueryAlias(it) => (0, it.input.schema().qualified_field(at).into()),
        LogicalPlan::Filter(_) => kept(0)?,
        LogicalPlan::Aggregate(it) => (0, it.group_expr.get(at)?.clone().unalias()),
        LogicalPlan::Window(it) => {
            let is_by_it = |expr: &Expr| match expr.clone().unalias_nested().data {
                Expr::WindowFunction(call) => {
                    call.params.partition_by.contains(&column.clone().into())
                }
                _ => false,
            };
            kept(0).filter(|_| it.window_expr.iter().all(is_by_it))?
        }
        LogicalPlan::Join(it) => match it.join_type {
            JoinType::Inner => kept(0).or(kept(1))?,
            JoinType::Left | JoinType::LeftSemi | JoinType::LeftAnti => kept(0)?,
            _ => return None,
        },
        _ => return None,
    };
    if matches!(origin, Expr::GroupingSet(_)) {
        return None;
    }
    let beneath = key.transform_up(|it| match it {
        Expr::Column(_) => Ok(Transformed::yes(origin.clone())),
        other => Ok(Transformed::no(other)),
    });
    let mut all = inputs.iter().copied().cloned().collect_vec();
    all[input] = restrict(inputs[input], beneath.data().ok()?, subset)?;
    with_inputs(plan.clone(), all).ok()
}

/// Whether `key` never falls as its column rises, and is null if that is.
fn rises(key: &Expr, schema: &DFSchema) -> bool {
    let is_even = key.get_type(schema).is_ok_and(|ty| match ty {
        // Other zones put their clocks back.
        DataType::Timestamp(_, zone) => zone.is_none_or(|it| matches!(&*it, "UTC" | "+00:00")),
        other => other.is_integer() || other == DataType::Date32,
    });
    is_even
        && match key {
            Expr::Column(_) => true,
            Expr::Alias(it) => rises(&it.expr, schema),
            Expr::Cast(it) => rises(&it.expr, schema),
            Expr::ScalarFunction(call) if call.name() == "date_trunc" => {
                matches!(&call.args[..], [Expr::Literal(..), time] if rises(time, schema))
            }
            _ => false,
        }
}
