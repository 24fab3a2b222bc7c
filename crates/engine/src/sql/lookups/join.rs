//! Restates a join to a lookup as projections and a filter, which hold no state between calls.
//!
//! A [`Probe`] adds a column with the number of the matching row, and a [`Fetch`] for each of the
//! lookup's columns reads it. Only keys that repeat need more: a list of numbers, unnested.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::datatypes::Field;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Column, DFSchema, DFSchemaRef, JoinType, NullEquality};
use datafusion::common::{NullHandling, UnnestOptions};
use datafusion::error::Result;
use datafusion::execution::SessionState;
use datafusion::logical_expr::builder::unnest_with_options;
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{
    Expr, ExprSchemable, Filter, LogicalPlan, Operator, Projection, lit,
};
use datafusion::physical_expr::create_physical_expr;
use itertools::Itertools;

use super::probe::{Choice, Fetch, MAX_MATCHES, Probe};
use super::side::{Side, is_side};
use crate::lookup::{Capitals, Keys, Lookup};

/// With no more rows to a key, a whole batch's matches are sure to fit.
const FEW_ROWS: usize = MAX_MATCHES / 16384;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Inner,
    /// A row without a match is kept.
    Outer,
    Semi,
    Anti,
    /// As [`Self::Anti`], but a null on either side may be a match.
    NotIn,
    Mark,
}

/// A join in which every row of the output stems from one row of [`Self::input`].
pub struct LookupJoin {
    pub input: Arc<LogicalPlan>,
    pub side: Side,
    kind: Kind,
    own_keys: Vec<Expr>,
    condition: Option<Expr>,
    nearest: Option<(Expr, Operator)>,
    output: Vec<(Column, Arc<Field>)>,
}

impl LookupJoin {
    /// None unless an index can answer it. `used` has the columns of its output that are read.
    pub fn of(plan: &LogicalPlan, used: Option<&HashSet<&Column>>) -> Option<Self> {
        use JoinType::*;
        let [left, right] = match plan {
            LogicalPlan::Join(join) => [&join.left, &join.right],
            LogicalPlan::AsOfJoin(join) => [&join.left, &join.right],
            _ => return None,
        };
        let on_right = is_side(right);
        let (input, side) = if on_right { (left, right) } else { (right, left) };
        let (kind, on, condition, nulls_match, nearest) = match plan {
            _ if !is_side(side) => return None,
            LogicalPlan::Join(join) => {
                let is_plain = join.on.len() == 1 && join.filter.is_none();
                let kind = match (join.join_type, on_right) {
                    (LeftAnti, true) if join.null_aware && is_plain => Kind::NotIn,
                    _ if join.null_aware => return None,
                    (Inner, _) => Kind::Inner,
                    (Left, true) | (Right, false) => Kind::Outer,
                    (LeftSemi, true) | (RightSemi, false) => Kind::Semi,
                    (LeftAnti, true) | (RightAnti, false) => Kind::Anti,
                    (LeftMark, true) | (RightMark, false) => Kind::Mark,
                    _ => return None,
                };
                let nulls_match = join.null_equality == NullEquality::NullEqualsNull;
                (kind, &join.on, join.filter.clone(), nulls_match && !join.null_aware, None)
            }
            LogicalPlan::AsOfJoin(join) if on_right => {
                (Kind::Outer, &join.on, None, false, Some(&join.match_condition))
            }
            _ => return None,
        };
        let (mut own_keys, mut their_keys): (Vec<_>, Vec<_>) = on.iter().cloned().unzip();
        if !on_right {
            (own_keys, their_keys) = (their_keys, own_keys);
        }
        let has_subquery = |expr: &Expr| {
            let found = expr.exists(|it| {
                Ok(matches!(it, Expr::ScalarSubquery(_) | Expr::InSubquery(_) | Expr::Exists(_)))
            });
            found.unwrap_or(true)
        };
        let their_order = nearest.map(|it| &it.right);
        let mut theirs = their_keys.iter().chain(their_order);
        if plan.expressions().iter().any(has_subquery) || theirs.any(Expr::is_volatile) {
            return None;
        }
        let encoding = |own: &[Expr], theirs: &[Expr], nulls_match| {
            let types = |exprs: &[Expr], plan: &LogicalPlan| -> Option<Vec<_>> {
                exprs.iter().map(|expr| expr.get_type(plan.schema()).ok()).collect()
            };
            let own = types(own, input)?;
            let theirs = types(theirs, side).filter(|theirs| *theirs == own)?;
            Keys::new(theirs, nulls_match, Capitals::Refused)
        };
        let keys = encoding(&own_keys, &their_keys, nulls_match)?;
        let order = match nearest {
            Some(it) => {
                let [own, theirs] = [&it.left, &it.right].map(std::slice::from_ref);
                Some((it.right.clone(), encoding(own, theirs, false)?))
            }
            None => None,
        };

        let output = plan.schema().iter().map(|it| (Column::from(it), Arc::clone(it.1)));
        let output = output.filter(|(column, _)| used.is_none_or(|used| used.contains(column)));
        let output = output.collect_vec();
        let shown = output.iter().map(|(column, _)| column);
        let shown = shown.filter(|_| matches!(kind, Kind::Inner | Kind::Outer));
        let read = shown.chain(condition.iter().flat_map(Expr::column_refs));
        let columns = read.filter_map(|column| place(side.schema(), column)).sorted().dedup();
        let (plan, columns) = (LogicalPlan::clone(side), columns.collect());
        Some(Self {
            input: Arc::clone(input),
            side: Side { plan, columns, keys: Some((their_keys, keys)), order },
            kind,
            own_keys,
            condition,
            nearest: nearest.map(|it| (it.left.clone(), it.op)),
            output,
        })
    }

    fn gives_all(&self, lookup: &Lookup) -> bool {
        matches!(self.kind, Kind::Inner | Kind::Outer)
            && self.nearest.is_none()
            && lookup.index().most_rows_per_key() > 1
    }

    /// False if rows are likely to have so many matches that only an operator can stream them.
    pub fn suits(&self, lookup: &Lookup) -> bool {
        !self.gives_all(lookup)
            || lookup.index().most_rows_per_key() <= FEW_ROWS
            || self.condition.is_some() && !self.own_keys.is_empty()
    }

    /// `input` stands for [`Self::input`]. No two joins of a plan may have one `number`.
    pub fn restate(
        self,
        input: LogicalPlan,
        lookup: &Arc<Lookup>,
        number: usize,
        session: &SessionState,
    ) -> Result<LogicalPlan> {
        let own = Arc::clone(input.schema());
        let is_own = |column: &Column| place(&own, column).is_some();
        let (row, gives_all) =
            (Column::from_name(format!("__match_{number}")), self.gives_all(lookup));
        let (choice, further) = self.choice(&own, session)?;
        let keys = Arc::clone(&self.side.keys.as_ref().expect("a join's side has keys").1);
        let probe = Probe { lookup: Arc::clone(lookup), keys, choice, gives_all };
        let probe = probe.call([self.own_keys.clone(), further].concat()).alias(&row.name);

        let mut plan = input;
        if self.kind == Kind::NotIn && lookup.rows > 0 {
            let is_known = self.own_keys[0].clone().is_not_null();
            plan = filter(plan, if lookup.index().has_null_key() { lit(false) } else { is_known })?;
        }
        let kept = self.output.iter().map(|(column, _)| column).filter(|column| is_own(column));
        plan = project(plan, kept.cloned().map(Expr::Column).chain([probe]).collect())?;
        let found = Expr::Column(row.clone());
        plan = match self.kind {
            Kind::Inner | Kind::Outer if gives_all => {
                let is_outer = self.kind == Kind::Outer;
                let null_handling =
                    if is_outer { NullHandling::Preserve } else { NullHandling::Drop };
                let options = UnnestOptions { null_handling, ..UnnestOptions::default() };
                unnest_with_options(plan, vec![row], options)?
            }
            Kind::Inner | Kind::Semi => filter(plan, found.clone().is_not_null())?,
            Kind::Anti | Kind::NotIn => filter(plan, found.clone().is_null())?,
            Kind::Outer | Kind::Mark => plan,
        };
        let output = |(column, field): &(Column, Arc<Field>)| {
            let value = match self.kept(column) {
                _ if is_own(column) => return Expr::Column(column.clone()),
                Some(at) if self.kind != Kind::Mark => {
                    let (lookup, field) = (Arc::clone(lookup), Arc::clone(field));
                    Fetch { lookup, column: at, field }.call(found.clone())
                }
                _ => found.clone().is_not_null(),
            };
            value.alias_qualified(column.relation.clone(), &column.name)
        };
        project(plan, self.output.iter().map(output).collect())
    }

    /// Where the lookup keeps a column of its side.
    fn kept(&self, column: &Column) -> Option<usize> {
        self.side.columns.binary_search(&place(self.side.plan.schema(), column)?).ok()
    }

    /// With the arguments that it needs after the keys.
    fn choice(&self, own: &DFSchemaRef, session: &SessionState) -> Result<(Choice, Vec<Expr>)> {
        if let (Some((value, op)), Some((_, order))) = (&self.nearest, &self.side.order) {
            return Ok((
                Choice::Nearest { op: *op, order: Arc::clone(order) },
                vec![value.clone()],
            ));
        }
        let Some(condition) = &self.condition else { return Ok((Choice::All, Vec::new())) };
        let (ours, theirs): (Vec<_>, Vec<_>) =
            condition.column_refs().into_iter().sorted().partition(|it| place(own, it).is_some());
        let field = |schema: &DFSchema, column: &Column| {
            let (table, field) = schema.qualified_field_from_column(column)?;
            Ok((table.cloned(), Arc::clone(field)))
        };
        let fields = ours.iter().map(|column| field(own, column));
        let fields = fields.chain(theirs.iter().map(|it| field(self.side.plan.schema(), it)));
        let input =
            DFSchema::new_with_metadata(fields.collect::<Result<_>>()?, own.metadata().clone())?;
        let planning = PhysicalPlanningContext::default();
        let choice = Choice::Passing {
            condition: create_physical_expr(
                condition,
                &input,
                session.execution_props(),
                &planning,
            )?,
            input: Arc::clone(input.inner()),
            theirs: theirs.iter().filter_map(|column| self.kept(column)).collect(),
        };
        Ok((choice, ours.into_iter().cloned().map(Expr::Column).collect()))
    }
}

/// Unlike DataFusion's own search, a name without a table finds no column that has one.
fn place(schema: &DFSchema, column: &Column) -> Option<usize> {
    schema.iter().position(|it| Column::from(it) == *column)
}

fn project(input: LogicalPlan, outputs: Vec<Expr>) -> Result<LogicalPlan> {
    Projection::try_new(outputs, Arc::new(input)).map(LogicalPlan::Projection)
}

fn filter(input: LogicalPlan, condition: Expr) -> Result<LogicalPlan> {
    Filter::try_new(condition, Arc::new(input)).map(LogicalPlan::Filter)
}
