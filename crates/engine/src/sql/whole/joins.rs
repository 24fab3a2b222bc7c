//! Turns a join with a side that is read whole into probes of that side.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use arrow::datatypes::Field;
use arrow::row::{RowConverter, SortField};
use datafusion::common::JoinType::{self, *};
use datafusion::common::{Column, DFSchema, DFSchemaRef, NullEquality, ScalarValue, UnnestOptions};
use datafusion::error::Result;
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    Expr, ExprSchemable, Filter, Join, LogicalPlan, LogicalPlanBuilder, Operator, Projection,
    ident, lit, when,
};
use datafusion::physical_expr::create_physical_expr;
use itertools::Itertools;
use rebundle_sql::canonical_keys;

use super::footprints::reads_a_bundle;
use super::probe::{self, Condition};
use super::shared::has_subquery;
use super::side::{Shape, Side};
use super::{Sides, Unbound, is_side, place};

/// No name that SQL gives a column.
const MATCH: &str = "\0match";

/// A join whose left input probes its right.
#[derive(Clone)]
pub struct LookupJoin {
    probe: LogicalPlan,
    side: LogicalPlan,
    /// Inner, or one that keeps only the left's rows.
    kind: JoinType,
    /// The probe's key, and the side's.
    on: Vec<(Expr, Expr)>,
    nulls_match: bool,
    /// The first key is the value of an `IN`, whose answer may be null.
    is_null_aware: bool,
    as_of: Option<(Expr, Operator, Expr)>,
    filter: Option<Expr>,
    schema: DFSchemaRef,
}

impl LookupJoin {
    pub fn of(plan: &LogicalPlan) -> Result<Option<Self>> {
        let mut join = match canonical_keys(plan.clone())?.data {
            LogicalPlan::Join(join) if !join.null_aware || is_plain_in(&join) => Self {
                probe: Arc::unwrap_or_clone(join.left),
                side: Arc::unwrap_or_clone(join.right),
                kind: join.join_type,
                on: join.on,
                nulls_match: join.null_equality == NullEquality::NullEqualsNull,
                is_null_aware: join.null_aware,
                as_of: None,
                filter: join.filter,
                schema: join.schema,
            },
            LogicalPlan::AsOfJoin(join) => Self {
                probe: Arc::unwrap_or_clone(join.left),
                side: Arc::unwrap_or_clone(join.right),
                kind: Left,
                on: join.on,
                nulls_match: false,
                is_null_aware: false,
                as_of: Some(*join.match_condition).map(|it| (it.left, it.op, it.right)),
                filter: None,
                schema: join.schema,
            },
            _ => return Ok(None),
        };
        if is_side(&join.probe) && join.as_of.is_none() && !join.is_null_aware {
            std::mem::swap(&mut join.probe, &mut join.side);
            join.on.iter_mut().for_each(|(left, right)| std::mem::swap(left, right));
            join.kind = join.kind.swap();
        }
        let types = join.side.schema().fields().iter().map(|it| it.data_type().clone());
        let suits = matches!(join.kind, Inner | Left | LeftSemi | LeftAnti | LeftMark)
            && is_side(&join.side)
            && reads_a_bundle(&join.probe)
            && !has_subquery(plan)
            && RowConverter::supports_fields(&types.map(SortField::new).collect_vec());
        Ok(suits.then_some(join))
    }

    /// A plan with the join's rows. Of its columns, it has at least those that are `wanted`.
    pub async fn bind(
        &self,
        wanted: Option<&HashSet<Column>>,
        sides: &Sides,
    ) -> Result<LogicalPlan, Unbound> {
        let mut output = self.schema.columns();
        if let Some(wanted) = wanted {
            let places = wanted.iter().map(|it| self.schema.index_of_column(it));
            let places: BTreeSet<_> = places.try_collect()?;
            output = places.into_iter().map(|at| output[at].clone()).collect();
        }
        let own = output.iter().filter(|it| place(self.probe.schema(), it).is_some());
        let values = output.iter().filter(|it| place(self.side.schema(), it).is_some());
        let gives_values = matches!(self.kind, Inner | Left);
        let values = values.filter(|_| gives_values).cloned().collect_vec();

        let (found, is_list) = match self.kind {
            Inner | Left => self.matches(Some(&values), sides).await?,
            _ if self.is_null_aware => (self.is_in(sides).await?, false),
            _ => (self.exists(sides).await?, false),
        };
        let columns = own.cloned().map(Expr::Column).chain([found.alias(MATCH)]).collect();
        let mut plan = project(self.probe.clone(), columns)?;
        if is_list {
            let options = UnnestOptions::new().with_preserve_nulls(self.kind == Left);
            let lists = LogicalPlanBuilder::from(plan);
            plan = lists
                .unnest_column_with_options(Column::new_unqualified(MATCH), options)?
                .build()?;
        }
        let kept = match self.kind {
            Inner if !is_list => Some(ident(MATCH).is_not_null()),
            LeftSemi => Some(ident(MATCH)),
            LeftAnti => Some(!ident(MATCH)),
            _ => None,
        };
        let plan = filtered(plan, kept)?;
        let column = |it: &Column| {
            let named = |expr: Expr| expr.alias_qualified(it.relation.clone(), &it.name);
            if let Some(at) = values.iter().position(|value| value == it) {
                let field = self.schema.field(place(&self.schema, it).expect("it is its column"));
                named(probe::value(ident(MATCH), at, Field::clone(field)))
            } else if place(self.probe.schema(), it).is_some() {
                Expr::Column(it.clone())
            } else {
                named(ident(MATCH))
            }
        };
        Ok(project(plan, output.iter().map(column).collect())?)
    }

    async fn exists(&self, sides: &Sides) -> Result<Expr, Unbound> {
        Ok(self.matches(None, sides).await?.0.is_not_null())
    }

    /// True with a match. Otherwise null, if the value or an item of its list is.
    async fn is_in(&self, sides: &Sides) -> Result<Expr, Unbound> {
        let (value, item) = self.on[0].clone();
        let list = Self { on: self.on[1..].to_vec(), ..self.clone() };
        let nulls = Self { side: filtered(self.side.clone(), [item.is_null()])?, ..list.clone() };
        let is_unknown =
            nulls.exists(sides).await?.or(value.is_null().and(list.exists(sides).await?));
        let mut answer = when(self.exists(sides).await?, lit(true));
        Ok(answer.when(is_unknown, lit(ScalarValue::Boolean(None))).otherwise(lit(false))?)
    }

    /// A call of [`probe::matches`], and whether it gives a list. Without `values`, it only tells
    /// whether there are any.
    async fn matches(
        &self,
        values: Option<&[Column]>,
        sides: &Sides,
    ) -> Result<(Expr, bool), Unbound> {
        // With a time last, the entries that one bundle can match lie together.
        let is_time =
            |it: &(_, Expr)| it.1.get_type(self.side.schema()).is_ok_and(|it| it.is_temporal());
        let (mut own, mut keys): (Vec<_>, Vec<_>) =
            self.on.iter().cloned().sorted_by_key(is_time).unzip();
        let not_null = keys.iter().filter(|_| !self.nulls_match);
        let not_null = not_null.chain(self.as_of.iter().map(|it| &it.2));
        let plan = filtered(self.side.clone(), not_null.cloned().map(Expr::is_not_null))?;
        if keys.is_empty() {
            (own, keys) = (vec![lit(0_u8)], vec![lit(0_u8)]);
        }
        own.extend(self.as_of.iter().map(|it| it.0.clone()));

        let tested = self.filter.iter().flat_map(Expr::column_refs).cloned().sorted();
        let (theirs, ours): (Vec<_>, _) = tested.partition(|it| self.side.schema().has_column(it));
        let columns =
            values.unwrap_or_default().iter().cloned().chain(theirs).unique().collect_vec();
        let shape = Shape {
            plan,
            keys,
            nulls_match: self.nulls_match,
            as_of: self.as_of.clone().map(|(_, op, time)| (op, time)),
            values: match &columns[..] {
                [] => vec![lit(true)],
                all => all.iter().cloned().map(Expr::Column).collect(),
            },
            is_distinct: self.as_of.is_some() || values.is_none() && self.filter.is_none(),
        };
        let side = Arc::new(Side::build(&shape, sides).await?);
        let all = values.is_some() && !side.is_unique();
        if let Some(witness) = &sides.witness {
            witness.add_side(&side);
            // The planner drops a probe that has one match at most, if nothing reads that.
            witness.fix(&all);
            // The planner may make such a probe once, outside any call.
            if !own.iter().any(Expr::any_column_refs) {
                witness.fix(&side.digest_of_all()?);
            }
        }
        let condition =
            self.filter.as_ref().map(|it| self.condition(it, ours, &columns, &side, sides));
        Ok((probe::matches(&side, own, condition.transpose()?, all), all))
    }

    fn condition(
        &self,
        filter: &Expr,
        ours: Vec<Column>,
        theirs: &[Column],
        side: &Side,
        sides: &Sides,
    ) -> Result<Condition> {
        let field = |plan: &LogicalPlan, column| {
            let (table, field) = plan.schema().qualified_field_from_column(column)?;
            Ok((table.cloned(), Arc::clone(field)))
        };
        let fields = ours.iter().map(|it| field(&self.probe, it));
        let fields = fields.chain(theirs.iter().map(|it| field(&self.side, it)));
        let mut fields: Vec<_> = fields.collect::<Result<_>>()?;
        fields.extend(side.fields[theirs.len()..].iter().map(|it| (None, Arc::clone(it))));
        let input = DFSchema::new_with_metadata(fields, HashMap::new())?;
        let (props, planning) =
            (sides.session.execution_props(), PhysicalPlanningContext::default());
        Ok(Condition {
            columns: ours.into_iter().map(Expr::Column).collect(),
            test: create_physical_expr(filter, &input, props, &planning)?,
            input: Arc::clone(input.inner()),
        })
    }
}

fn is_plain_in(join: &Join) -> bool {
    join.null_aware_value_keys <= 1
        && join.null_equality == NullEquality::NullEqualsNothing
        && join.on.first().is_some_and(|(value, _)| !value.is_volatile())
}

fn project(plan: LogicalPlan, columns: Vec<Expr>) -> Result<LogicalPlan> {
    Ok(LogicalPlan::Projection(Projection::try_new(columns, Arc::new(plan))?))
}

fn filtered(plan: LogicalPlan, all: impl IntoIterator<Item = Expr>) -> Result<LogicalPlan> {
    let Some(condition) = conjunction(all) else { return Ok(plan) };
    Ok(LogicalPlan::Filter(Filter::try_new(condition, Arc::new(plan))?))
}
