//! Reads each row of a `UNION ALL` of bare hex and decimal text as its own arm would be read.
//!
//! Such a column counts as bare hex, where digits fail. So a node that reads it as a number is given one
//! more column, which says whether the row is known to come from an arm of decimal text.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, JoinType};
use datafusion::error::Result;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, LogicalPlan, Projection, Union, ident, lit, when};

use super::kind::Kind;
use super::scope::Relation;
use crate::arithmetic::Arithmetic;
use crate::bytes::is_text;
use crate::rewrite::call_of;

#[derive(Default)]
pub struct HexArms {
    /// Each with the place of its column of decimal text.
    arms: Vec<(Arc<LogicalPlan>, usize)>,
    flags: usize,
    /// Those of the node at hand, by their text. Calls that were equal must stay so.
    of_node: HashMap<Expr, String>,
}

impl HexArms {
    pub fn note(&mut self, union: &Union, inputs: &[Relation], united: &[Kind]) {
        for (arm, input) in union.inputs.iter().zip(inputs) {
            let lost = (0..united.len())
                .filter(|at| input.kinds[*at] == Kind::DecimalText && united[*at] == Kind::BareHex);
            self.arms.extend(lost.map(|at| (Arc::clone(arm), at)));
        }
    }

    /// Takes a node whose expressions are resolved.
    pub fn tell_apart(&mut self, mut node: LogicalPlan) -> Result<LogicalPlan> {
        use LogicalPlan::{Aggregate, Filter, Join, Sort, Window};
        let computes = matches!(
            node,
            Aggregate(_) | Filter(_) | Join(_) | LogicalPlan::Projection(_) | Sort(_) | Window(_)
        );
        if self.arms.is_empty() || !computes {
            return Ok(node);
        }
        let (names, output) = (NamePreserver::new(&node), Arc::clone(node.schema()));
        for side in 0..node.inputs().len() {
            let mut input = node.inputs()[side].clone();
            self.of_node.clear();
            let told = node.map_expressions(|expr| self.in_named(expr, &names, &mut input))?;
            node = if told.transformed { with_input(told.data, side, &input)? } else { told.data };
        }
        if node.schema().fields().len() == output.fields().len() {
            return Ok(node);
        }
        Ok(LogicalPlan::Projection(Projection::new_from_schema(Arc::new(node), output)))
    }

    fn in_named(
        &mut self,
        expr: Expr,
        names: &NamePreserver,
        input: &mut LogicalPlan,
    ) -> Result<Transformed<Expr>> {
        if let Expr::GroupingSet(_) = expr {
            return expr.map_children(|key| self.in_named(key, names, input));
        }
        let name = names.save(&expr);
        Ok(expr.transform_up(|it| self.in_call(it, input))?.update_data(|it| name.restore(it)))
    }

    fn in_call(&mut self, call: Expr, input: &mut LogicalPlan) -> Result<Transformed<Expr>> {
        if let Expr::ScalarFunction(_) = call
            && let Some((read, [text])) = call_of::<Arithmetic>(&call)
            && let Some(decimal) = read.of_decimal()
            && let Some(flag) = self.flag_of(text, input)?
        {
            let decimal = decimal.call(vec![text.clone()]);
            return when(column(input, &flag), decimal).otherwise(call).map(Transformed::yes);
        }
        Ok(Transformed::no(call))
    }

    /// Adds it to `input`, unless an earlier call of the node has.
    fn flag_of(&mut self, text: &Expr, input: &mut LogicalPlan) -> Result<Option<String>> {
        let flag = format!("__is_decimal_{}", self.flags);
        if !self.of_node.contains_key(text)
            && let Some(flagged) = self.flag_value(text, input, &flag)?
        {
            (*input, self.flags) = (flagged, self.flags + 1);
            self.of_node.insert(text.clone(), flag);
        }
        Ok(self.of_node.get(text).cloned())
    }

    fn flag_value(
        &self,
        value: &Expr,
        input: &LogicalPlan,
        flag: &str,
    ) -> Result<Option<LogicalPlan>> {
        let of_only = |mut values: Vec<&Expr>| {
            values.retain(|it| !is_constant(it));
            if let [only] = values[..] { self.flag_value(only, input, flag) } else { Ok(None) }
        };
        match value {
            Expr::Column(column) => self.flag(column, input, flag),
            Expr::Alias(it) => self.flag_value(&it.expr, input, flag),
            Expr::Cast(it) if is_text(it.field.data_type()) => {
                self.flag_value(&it.expr, input, flag)
            }
            Expr::Case(case) => {
                let results = case.when_then_expr.iter().map(|(_, result)| result);
                of_only(results.chain(&case.else_expr).map(|it| &**it).collect())
            }
            Expr::ScalarFunction(call) => of_only(call.args.iter().collect()),
            _ => Ok(None),
        }
    }

    /// `plan` with a column named `flag`, if the rows of `text` can be traced to such a union.
    fn flag(&self, text: &Column, plan: &LogicalPlan, flag: &str) -> Result<Option<LogicalPlan>> {
        use JoinType::{Full, Inner, Left, Right};
        use LogicalPlan::{Filter, Join, Limit, Sort, SubqueryAlias, Window};
        let Some(at) = plan.schema().maybe_index_of_column(text) else { return Ok(None) };
        if self.arms.iter().any(|(arm, place)| *place == at && **arm == *plan) {
            let columns = plan.schema().iter().map(Expr::from);
            return project(columns.chain([lit(true).alias(flag)]), plan).map(Some);
        }
        match plan {
            LogicalPlan::Projection(it) => {
                self.flag_value(&it.expr[at], &it.input, flag)?.map(|input| {
                    project(it.expr.iter().cloned().chain([column(&input, flag)]), &input)
                })
            }
            LogicalPlan::Union(union) => self.flag_arms(union, at, flag).transpose(),
            Join(it) if !matches!(it.join_type, Full | Inner | Left | Right) => None,
            SubqueryAlias(it) => self
                .flag(&it.input.schema().qualified_field(at).into(), &it.input, flag)?
                .map(|input| with_input(plan.clone(), 0, &input)),
            Filter(_) | Join(_) | Limit(_) | Sort(_) | Window(_) => {
                plan.inputs().into_iter().enumerate().find_map(|(side, input)| {
                    let input = self.flag(text, input, flag).transpose()?;
                    Some(input.and_then(|it| with_input(plan.clone(), side, &it)))
                })
            }
            _ => None,
        }
        .transpose()
    }

    fn flag_arms(&self, union: &Union, at: usize, flag: &str) -> Result<Option<LogicalPlan>> {
        let (mut arms, mut has_decimal) = (Vec::new(), false);
        for arm in &union.inputs {
            let flagged = self.flag(&arm.schema().qualified_field(at).into(), arm, flag)?;
            has_decimal |= flagged.is_some();
            let (value, rows) =
                flagged.as_ref().map_or((lit(false), &**arm), |it| (column(it, flag), it));
            let columns = arm.schema().iter().map(Expr::from).chain([value.alias(flag)]);
            arms.push(Arc::new(project(columns, rows)?));
        }
        if !has_decimal {
            return Ok(None);
        }
        let added =
            DFSchema::try_from(Schema::new(vec![Field::new(flag, DataType::Boolean, true)]))?;
        Ok(Some(LogicalPlan::Union(Union {
            inputs: arms,
            schema: Arc::new(union.schema.join(&added)?),
        })))
    }
}

fn is_constant(value: &Expr) -> bool {
    match value {
        Expr::Cast(it) => is_constant(&it.expr),
        _ => value.as_literal().is_some(),
    }
}

fn column(plan: &LogicalPlan, name: &str) -> Expr {
    plan.schema()
        .qualified_field_with_unqualified_name(name)
        .map_or_else(|_| ident(name), Expr::from)
}

fn project(exprs: impl Iterator<Item = Expr>, input: &LogicalPlan) -> Result<LogicalPlan> {
    Projection::try_new(exprs.collect(), Arc::new(input.clone())).map(LogicalPlan::Projection)
}

fn with_input(node: LogicalPlan, side: usize, input: &LogicalPlan) -> Result<LogicalPlan> {
    let mut sides = 0..;
    let replace =
        |old| Ok(Transformed::yes(if sides.next() == Some(side) { input.clone() } else { old }));
    node.map_children(replace)?.data.recompute_schema()
}
