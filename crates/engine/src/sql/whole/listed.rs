//! The contracts that a join takes from a table that is read whole, as from a factory's pairs.
//!
//! A bundle whose filters have none of them gives no rows. They never become a route's test: rows that it
//! dropped would not be [looked for](super::Witness), and a refresh could spare them when a pair is added.

use arrow::datatypes::FieldRef;
use datafusion::common::{JoinType, NullEquality, ScalarValue};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Expr, Join, LogicalPlan, LogicalPlanBuilder, lit};
use futures::TryStreamExt;
use itertools::Itertools;
use rebundle_columnar::OneOf;
use rebundle_sql::any_node;

use super::{Whole, is_side, place, rows_read_whole};
use crate::sql::needs::Needs;
use crate::sql::one_of;
use crate::sql::table::SourceTable;

/// Each slot reads a side once more for its keys.
const MAX_ROWS: u64 = 1 << 20;
/// With more, some are in every bundle.
const MAX_KEYS: usize = 1 << 15;

pub struct Listed {
    /// Of the `lists`, in the place of inputs.
    needs: Needs,
    /// Each with the place of the source whose rows it is joined to.
    pub lists: Vec<(usize, OneOf)>,
}

impl Listed {
    /// False only if the function gives no rows, given whether a source may hold any of some values.
    pub fn may_give_rows(&self, may_hold: impl Fn(usize, &OneOf) -> bool) -> bool {
        self.needs.are_met(&|at| may_hold(self.lists[at].0, &self.lists[at].1))
    }
}

impl Whole {
    /// Of a plan that still has its joins. One whose keys cannot be had says nothing.
    pub async fn listed(&self, plan: &LogicalPlan, session: &SessionState) -> Option<Listed> {
        let mut joins = Vec::new();
        any_node(plan, |node| {
            if let LogicalPlan::Join(join) = node {
                joins.extend(must_match(join).map(|it| (node.clone(), it)));
            }
            false
        });
        let (mut lists, mut places) = (Vec::new(), Vec::new());
        for (node, Key { own, columns, side, its }) in joins {
            let Some(keys) = self.keys(side, its, session).await else { continue };
            let list = |(at, field): &(usize, _)| Some((*at, one_of::among(&own, &keys, field)?));
            if let Some(found) = columns.iter().map(list).collect::<Option<Vec<_>>>() {
                places.push((node, lists.len()..lists.len() + found.len()));
                lists.extend(found);
            }
        }
        let more = |node: &LogicalPlan| {
            let its = places.iter().filter(|it| it.0 == *node);
            its.map(|it| Needs::Any(it.1.clone().map(Needs::Rows).collect())).collect()
        };
        (!lists.is_empty()).then(|| Listed { needs: Needs::with(plan, &more), lists })
    }

    async fn keys(
        &self,
        side: LogicalPlan,
        key: Expr,
        session: &SessionState,
    ) -> Option<Vec<Expr>> {
        let side = LogicalPlanBuilder::from(side).filter(key.clone().is_not_null()).ok()?;
        let side = side.project([key.alias("key")]).ok()?.build().ok()?;
        let (mut batches, mut keys) =
            (self.sides(session).run_alone(side, false).await.ok()?, Vec::new());
        while let Some(batch) = batches.try_next().await.ok()? {
            (keys.len() + batch.num_rows() <= MAX_KEYS).then_some(())?;
            for row in 0..batch.num_rows() {
                keys.push(lit(ScalarValue::try_from_array(batch.column(0), row).ok()?));
            }
        }
        Some(keys)
    }
}

/// One that each row of a join has on both sides.
struct Key {
    own: Expr,
    /// Those of the sources that `own` is computed from.
    columns: Vec<(usize, FieldRef)>,
    side: LogicalPlan,
    its: Expr,
}

fn must_match(join: &Join) -> impl Iterator<Item = Key> {
    let must = matches!(join.join_type, JoinType::Inner | JoinType::LeftSemi | JoinType::RightSemi)
        && join.null_equality == NullEquality::NullEqualsNothing;
    let both = join.on.iter().filter(move |_| must).flat_map(|(left, right)| {
        [(&join.left, left, &join.right, right), (&join.right, right, &join.left, left)]
    });
    both.filter_map(|(probe, own, side, its)| {
        (is_side(side) && is_plain(side) && rows_read_whole(side) <= MAX_ROWS).then_some(())?;
        let column = own.column_refs().into_iter().exactly_one().ok()?;
        let columns = origins(probe, place(probe.schema(), column)?)?;
        let is_filtered = |it: &(_, FieldRef)| one_of::among(own, &[], &it.1).is_some();
        let (own, side, its) = (own.clone(), LogicalPlan::clone(side), its.clone());
        columns.iter().all(is_filtered).then_some(Key { own, columns, side, its })
    })
}

/// Whether it has the same rows each time that it is run, in whatever order it reads.
fn is_plain(side: &LogicalPlan) -> bool {
    use LogicalPlan::*;
    !any_node(side, |node| match node {
        TableScan(scan) => scan.fetch.is_some(),
        Projection(_) | Filter(_) | SubqueryAlias(_) | Union(_) | Join(_) => false,
        Aggregate(it) => !it.aggr_expr.is_empty(),
        _ => true,
    })
}

/// The sources' columns that every value of this one, but null, is a copy of.
fn origins(plan: &LogicalPlan, at: usize) -> Option<Vec<(usize, FieldRef)>> {
    let copy = |expr: &Expr, input: &LogicalPlan| {
        origins(input, place(input.schema(), expr.clone().unalias().try_as_col()?)?)
    };
    stacker::maybe_grow(64 << 10, 1 << 20, || match plan {
        LogicalPlan::TableScan(scan) => {
            Some(vec![(SourceTable::of(scan)?.index, plan.schema().fields()[at].clone())])
        }
        LogicalPlan::Projection(it) => copy(&it.expr[at], &it.input),
        LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
            let each = plan.inputs().into_iter().map(|it| origins(it, at));
            Some(each.collect::<Option<Vec<_>>>()?.concat())
        }
        LogicalPlan::Join(join) if matches!(join.join_type, JoinType::Inner | JoinType::Left) => {
            match at.checked_sub(join.left.schema().fields().len()) {
                None => origins(&join.left, at),
                Some(at) => origins(&join.right, at),
            }
        }
        _ => None,
    })
}
