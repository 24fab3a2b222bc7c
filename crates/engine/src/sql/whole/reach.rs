//! A side that is too large to index, such as prices by the minute. Each bundle indexes only the
//! rows that its own keys can reach, and skips the row groups whose times rule them out.
//!
//! The last price before some time may be any distance back. So an as-of join first asks a summary,
//! which has each key's last time in each period. The match is at that time, or in the row's own
//! period.

use std::cell::OnceCell;
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int64Array, RecordBatch};
use arrow::datatypes::{DataType, Int64Type, TimeUnit};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, DFSchema, JoinType, ScalarValue};
use datafusion::error::Result;
use datafusion::execution::SessionState;
use datafusion::functions_aggregate::min_max::{max, min};
use datafusion::logical_expr::{
    EmitTo, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Operator, ident, lit, try_cast,
    when,
};
use futures::TryStreamExt;
use itertools::Itertools;
use rebundle_columnar::{ColumnPredicate, Prune};

use super::cache::numbering;
use super::footprints::with_inputs;
use super::joins::{LookupJoin, filtered, project};
use super::spans::{Grains, GroupGrains, Spanned};
use super::table::WholeTable;
use super::{Sides, Unbound, place};
use crate::Call;
use crate::sql::{Pushdown, prune};

/// Times are wanted by the minute, and whole numbers and dates by so many.
const GRAIN: i64 = 60;
/// In grains. A longer one makes the summary smaller, and each bundle read more.
const PERIOD: i64 = 4 * 60;
/// A key with more values in one bundle does not narrow the side.
const MAX_LISTED: usize = 20_000;

/// The key of a join by which its largest table is cut down.
pub struct Reach {
    own: Expr,
    theirs: Expr,
    /// In the key's own unit.
    grain: i64,
    pub is_time: bool,
}

impl Reach {
    /// With the side, in which that table is marked as one that is cut down.
    pub fn of(join: &LookupJoin) -> Option<(Self, LogicalPlan)> {
        if join.nulls_match || join.is_null_aware || !join.has_steady_keys() {
            return None;
        }
        let pairs = match &join.as_of {
            Some((own, _, theirs)) => vec![(own.clone(), theirs.clone())],
            None => join.on.clone(),
        };
        let found = pairs.into_iter().filter_map(|(own, theirs)| {
            let ty = theirs.get_type(join.side.schema()).ok()?;
            let per_second = match ty {
                DataType::Timestamp(TimeUnit::Second, _) => 1,
                DataType::Timestamp(TimeUnit::Millisecond, _) => 1_000,
                DataType::Timestamp(TimeUnit::Microsecond, _) => 1_000_000,
                DataType::Timestamp(TimeUnit::Nanosecond, _) => 1_000_000_000,
                // Nothing says how long a period of these should be.
                _ if join.as_of.is_some() => return None,
                _ => 1,
            };
            let side = restrict(&join.side, theirs.clone(), &|_, _| Some(Pushdown::default()))?;
            let grain = if ty == DataType::Date32 { 1 } else { GRAIN * per_second };
            Some((Self { own, theirs, grain, is_time: ty.is_temporal() }, side))
        });
        found.min_by_key(|(reach, side)| (super::rows_read_whole(side), !reach.is_time))
    }

    /// For a row of an as-of join's probe, the time of its match among each period's last rows.
    pub async fn summary(&self, join: &LookupJoin, sides: &Sides) -> Result<Option<Expr>, Unbound> {
        let Some((own, op, _)) = join.as_of.clone() else { return Ok(None) };
        let (time, length) = (whole_number(self.theirs.clone()), self.grain * PERIOD);
        let floor = when(time.clone().lt(lit(0_i64)), lit(length - 1)).otherwise(lit(0_i64))?;
        let names = (0..join.on.len()).map(|at| format!("key {at}")).collect_vec();
        let keys = join.on.iter().zip(&names).map(|((_, key), name)| key.clone().alias(name));
        let groups = keys.chain([((time.clone() - floor) / lit(length)).alias("period")]);
        let last = if looks_back(op) { max(time) } else { min(time) }.alias("time");
        let mut summary = join.clone();
        summary.side = LogicalPlanBuilder::from(rebundle_sql::with_as_of_ties(join.side.clone())?)
            .aggregate(groups, [last])?
            .build()?;
        summary.on.iter_mut().zip(names).for_each(|((_, key), name)| *key = ident(name));
        summary.as_of = Some((whole_number(own), op, ident("time")));
        Ok(Some(summary.value_in(Column::new_unqualified("time"), sides).await?))
    }

    /// The table that is marked in this `side`.
    pub fn spanned(&self, side: &LogicalPlan, session: &SessionState) -> Result<Spanned> {
        let found = OnceCell::new();
        restrict(side, self.theirs.clone(), &|key, column| found.set((key, column)).ok().and(None));
        let (key, column) = found.into_inner().expect("that key has marked a table");
        let table = WholeTable::all_in(side).into_iter().find(|it| it.reach.is_some());
        let (_, of_group) = self.grains(key, &column, session)?;
        Ok(Spanned::new(self.theirs.clone(), table.expect("it is marked"), of_group))
    }

    pub fn is_of(&self, table: &Spanned) -> bool {
        self.theirs == table.key
    }

    /// The join's side, less rows that no row of this call can match, and the grains in which one could.
    pub async fn side(
        &self,
        join: &LookupJoin,
        summary: Option<Expr>,
        call: &Call,
        sides: &Sides,
    ) -> Result<(LogicalPlan, Option<Grains>), Unbound> {
        let listed = join.on.iter().filter(|(_, key)| *key != self.theirs).collect_vec();
        let times = [whole_number(self.own.clone())].into_iter().chain(summary).collect_vec();
        let columns = times.iter().chain(listed.iter().map(|(own, _)| own)).enumerate();
        let columns = columns.map(|(at, it)| it.clone().unalias().alias(format!("#{at}")));
        let mut batches = sides.run(project(join.probe.clone(), columns.collect())?, call).await?;

        let (mut grains, mut lists) = ([const { BTreeSet::new() }; 2], Vec::new());
        while let Some(batch) = batches.try_next().await.map_err(Unbound::Fault)? {
            let (times, keys) = batch.columns().split_at(times.len());
            for (grains, times) in grains.iter_mut().zip(times) {
                let times = times.as_primitive::<Int64Type>().iter().flatten();
                grains.extend(times.map(|it| it.div_euclid(self.grain)).dedup());
            }
            if lists.is_empty() {
                lists = keys.chunks(1).map(numbering).try_collect()?;
            }
            for (list, keys) in lists.iter_mut().zip(keys.chunks(1)) {
                if list.len() <= MAX_LISTED {
                    list.intern(keys, &mut Vec::new())?;
                }
            }
        }
        let [own, mut wanted] = grains;
        for grain in own {
            let start = grain - grain.rem_euclid(PERIOD);
            wanted.extend(match &join.as_of {
                None => grain..=grain,
                Some((_, op, _)) if looks_back(*op) => start..=grain,
                Some(_) => grain..=start + PERIOD - 1,
            });
        }
        let mut conditions = Vec::new();
        for (mut list, (_, key)) in lists.into_iter().zip(listed) {
            let values = list.emit(EmitTo::All)?.remove(0);
            if (1..=MAX_LISTED).contains(&values.len()) && !values.data_type().is_nested() {
                let items = (0..values.len()).map(|at| ScalarValue::try_from_array(&values, at));
                conditions.push(key.clone().in_list(items.map_ok(lit).try_collect()?, false));
            }
        }
        let reached = wanted.first().zip(wanted.last()).map(|(&first, &last)| match &join.as_of {
            None => Grains(first, last),
            Some((_, op, _)) if looks_back(*op) => Grains(i64::MIN, last),
            Some(_) => Grains(first, i64::MAX),
        });
        let wanted = Arc::new(wanted);
        let only =
            |key: Expr, column: DFSchema| self.only(&wanted, key, column, &sides.session).ok();
        let side = restrict(&join.side, self.theirs.clone(), &only);
        Ok((filtered(side.unwrap_or_else(|| join.side.clone()), conditions)?, reached))
    }

    /// Keeps the rows whose `key`, which rises with its one `column`, is in the `wanted` grains.
    fn only(
        &self,
        wanted: &Arc<BTreeSet<i64>>,
        key: Expr,
        column: DFSchema,
        session: &SessionState,
    ) -> Result<Pushdown> {
        let (grains, of_group) = self.grains(key, &column, session)?;
        let (field, among) = (column.field(0), Arc::clone(wanted));
        let prune: Prune = Arc::new(move |group| {
            let Grains(first, last) = of_group(group);
            last < i64::MAX && among.range(first..).next().is_none_or(|it| *it > last)
        });
        let wanted = Arc::clone(wanted);
        let test = move |values| {
            let grains = grains(values).map_err(|error| error.to_string())?;
            // A number too large to have a grain is kept.
            let is_wanted = grains.iter().map(|it| it.is_none_or(|it| wanted.contains(&it)));
            Ok(BooleanArray::from_iter(is_wanted).into_parts().0)
        };
        let predicates = vec![ColumnPredicate::new(Arc::clone(field), test)];
        Ok(Pushdown { predicates, prune: Some(prune), ..Pushdown::default() })
    }

    /// Those of `key`, for values of its `column` and for a row group.
    fn grains(
        &self,
        key: Expr,
        column: &DFSchema,
        session: &SessionState,
    ) -> Result<(impl Fn(ArrayRef) -> Result<Int64Array> + use<>, GroupGrains)> {
        let key = session.create_physical_expr(whole_number(key), column)?;
        let (schema, grain) = (Arc::clone(column.inner()), self.grain);
        let grains = move |values: ArrayRef| -> Result<_> {
            let values = RecordBatch::try_new(Arc::clone(&schema), vec![values])?;
            let keys = key.evaluate(&values)?.into_array(values.num_rows())?;
            Ok(keys.as_primitive::<Int64Type>().unary::<_, Int64Type>(|it| it.div_euclid(grain)))
        };
        let (field, of_bounds) = (Arc::clone(column.field(0)), grains.clone());
        let of_group: GroupGrains = Arc::new(move |group| {
            let bounds = prune::bounds(group, &field).and_then(|it| of_bounds(it).ok());
            bounds
                .filter(|it| it.null_count() == 0)
                .map_or(Grains::ALL, |it| Grains(it.value(0), it.value(1)))
        });
        Ok((grains, of_group))
    }
}

fn looks_back(op: Operator) -> bool {
    matches!(op, Operator::Gt | Operator::GtEq)
}

fn whole_number(key: Expr) -> Expr {
    try_cast(key.unalias(), DataType::Int64)
}

/// `plan`, with a [`WholeTable::reach`] in the scan that `key` comes from. None unless the rows with
/// one key are made from that scan's rows with that key alone.
fn restrict(
    plan: &LogicalPlan,
    key: Expr,
    reach: &dyn Fn(Expr, DFSchema) -> Option<Pushdown>,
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
            let reach = Some(reach(Some(key).filter(|it| rises(it, &alone))?, alone)?);
            return Some(WholeTable { reach, ..WholeTable::of(plan)? }.in_place_of(scan));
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
    all[input] = restrict(inputs[input], beneath.data().ok()?, reach)?;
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
