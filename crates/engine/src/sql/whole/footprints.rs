//! Decides which scans of bundled tables read all of the table, and not the job's own bundle.
//!
//! The output's block column is followed down the plan. At a join that no block or hash ties, the
//! side that it comes from stays in the bundle, and the other is read whole. This only proposes:
//! whatever comes out must still pass [`prove`].

use std::collections::BTreeSet;

use datafusion::common::JoinType::*;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::error::Result;
use datafusion::logical_expr::{Expr, LogicalPlan};
use itertools::Itertools;
use rebundle_sql::any_node;

use super::table::WholeTable;
use crate::sql::cross_bundle::{is_key, prove};
use crate::sql::table::SourceTable;

/// The columns of a node that the output's block follows from, or is tied to.
type Anchors = BTreeSet<usize>;

/// By their places among the sources, the tables that may be read whole.
pub struct Candidates(pub Vec<Option<WholeTable>>);

pub fn reads_a_bundle(plan: &LogicalPlan) -> bool {
    any_node(plan, |it| matches!(it, LogicalPlan::TableScan(it) if SourceTable::of(it).is_some()))
}

pub fn with_inputs(plan: LogicalPlan, inputs: Vec<LogicalPlan>) -> Result<LogicalPlan> {
    let mut inputs = inputs.into_iter();
    plan.map_children(|_| Ok(Transformed::yes(inputs.next().expect("there is one for each"))))
        .data()
}

impl Candidates {
    pub fn assign(&self, plan: LogicalPlan, anchors: &Anchors) -> Result<LogicalPlan> {
        if prove(&plan).is_ok() {
            return Ok(plan);
        }
        let plan = plan.map_subqueries(|it| self.whole(it).map(Transformed::yes)).data()?;
        let (kind, on) = match &plan {
            LogicalPlan::Join(join) => (join.join_type, &join.on),
            LogicalPlan::AsOfJoin(join) => (Left, &join.on),
            _ => {
                let each = plan.inputs().into_iter();
                let inputs = each.map(|it| self.assign(it.clone(), &beneath(&plan, it, anchors)));
                let inputs = inputs.try_collect()?;
                return with_inputs(plan, inputs);
            }
        };
        let sides = plan.inputs();
        let anchors = [0, 1].map(|side| beneath(&plan, sides[side], anchors));
        let leans_right = !reads_a_bundle(sides[0])
            || anchors[0].is_empty() && !anchors[1].is_empty() && reads_a_bundle(sides[1]);
        let own = match kind {
            Inner => usize::from(leans_right),
            Left | LeftSemi | LeftAnti | LeftMark | Full => 0,
            Right | RightSemi | RightAnti | RightMark => 1,
        };
        let (kept, other) = (self.assign(sides[own].clone(), &anchors[own])?, sides[1 - own]);
        let joined = |other| {
            let mut inputs = vec![kept.clone(), other];
            inputs.rotate_left(own);
            with_inputs(plan.clone(), inputs)
        };
        let pairs =
            on.iter().map(|(left, right)| if own == 0 { (left, right) } else { (right, left) });
        for (_, tie) in pairs.filter(|(ours, _)| is_key(&kept, ours)) {
            let tied = joined(self.assign(other.clone(), &places([tie], other))?)?;
            if prove(&tied).is_ok() {
                return Ok(tied);
            }
        }
        // A side whose rows the join keeps, or that the block comes from, cannot be read whole.
        let has_the_block = anchors[own].is_empty() && !anchors[1 - own].is_empty();
        let stays = kind == Full || has_the_block && kind != Inner || !reads_a_bundle(&kept);
        joined(if stays { other.clone() } else { self.whole(other.clone())? })
    }

    fn whole(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        plan.transform_up_with_subqueries(|node| {
            if let LogicalPlan::TableScan(scan) = &node
                && let Some(source) = SourceTable::of(scan)
                && let Some(table) = &self.0[source.index]
            {
                return Ok(Transformed::yes(table.clone().in_place_of(scan)));
            }
            Ok(Transformed::no(node))
        })
        .data()
    }
}

/// The columns of `input` that these columns of `plan` are computed from.
fn beneath(plan: &LogicalPlan, input: &LogicalPlan, anchors: &Anchors) -> Anchors {
    let each = anchors.iter().copied();
    match plan {
        LogicalPlan::Projection(it) => places(each.map(|at| &it.expr[at]), input),
        LogicalPlan::Aggregate(it) => {
            places(each.filter_map(|at| it.group_expr.iter().chain(&it.aggr_expr).nth(at)), input)
        }
        LogicalPlan::Unnest(it) => each.map(|at| it.dependency_indices[at]).collect(),
        LogicalPlan::Join(_) | LogicalPlan::AsOfJoin(_) => {
            let columns = each.map(|at| Expr::from(plan.schema().qualified_field(at)));
            places(&columns.collect_vec(), input)
        }
        _ => each.filter(|at| *at < input.schema().fields().len()).collect(),
    }
}

fn places<'a>(exprs: impl IntoIterator<Item = &'a Expr>, input: &LogicalPlan) -> Anchors {
    let columns = exprs.into_iter().flat_map(Expr::column_refs);
    columns.filter_map(|it| super::place(input.schema(), it)).collect()
}
