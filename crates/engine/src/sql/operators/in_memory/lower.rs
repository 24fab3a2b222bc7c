//! Turns a plan into nodes. Each part of it is asked for expressions, and passes them down as far as
//! that pays: a field is then decoded in its scan, and a block's time is computed once a block.

use std::iter::zip;
use std::sync::Arc;

use arrow::compute::SortOptions;
use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DFSchema, JoinType, NullEquality};
use datafusion::error::Result;
use datafusion::execution::SessionState;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{self as logical, Expr, LogicalPlan};
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_planner::create_window_expr;
use itertools::Itertools;
use rebundle_abi::ORDER_GUARD;
use rebundle_kernels::keys::is_key;

use super::group::{Aggregate, Group};
use super::join::{Join, Side};
use super::stock::Stock;
use super::unnest::Unnest;
use super::wanted::{Wanted, is_field, numbered, planned_types, split};
use super::window::Window;
use super::{Kind, Map, Node};
use crate::sql::leaf::Routes;
use crate::sql::operators::window::Windows;
use crate::sql::pipeline::{
    Pipeline, Step, column, columns_used, is_cheap, positional, substitute,
};

pub struct Lowering<'a> {
    pub session: &'a SessionState,
    pub routes: &'a mut Routes,
}

impl Lowering<'_> {
    /// A node with a column for each of `exprs`, which name those of `plan` by position.
    pub fn node(&mut self, plan: &LogicalPlan, exprs: &[Expr]) -> Result<Node> {
        stacker::maybe_grow(256 << 10, 2 << 20, || {
            if let Some(pipelines) = Pipeline::branches(plan)? {
                let arms =
                    pipelines.into_iter().map(|it| self.leaf(it, plan, exprs)).try_collect()?;
                return union(arms);
            }
            let own = match plan {
                LogicalPlan::SubqueryAlias(it) => Some(self.node(&it.input, exprs)?),
                LogicalPlan::Projection(it) => Some(self.projection(it, exprs)?),
                LogicalPlan::Filter(it) => Some(self.filter(it, exprs)?),
                LogicalPlan::Union(it) => {
                    Some(union(it.inputs.iter().map(|arm| self.node(arm, exprs)).try_collect()?)?)
                }
                LogicalPlan::Join(it) => self.join(it, exprs)?,
                LogicalPlan::Aggregate(it) => self.group(it, exprs)?,
                LogicalPlan::Window(it) => self.window(it, exprs)?,
                LogicalPlan::Unnest(it) => self.unnest(it, exprs)?,
                LogicalPlan::Sort(it) => self.sort(it, exprs)?,
                _ => None,
            };
            own.map_or_else(|| self.stock(plan, exprs), Ok)
        })
    }

    fn leaf(&mut self, mut pipeline: Pipeline, plan: &LogicalPlan, exprs: &[Expr]) -> Result<Node> {
        let (input, planned) = (numbered(plan.schema().fields()), planned_types(plan, exprs)?);
        pipeline.steps.push(Step { input, conditions: Vec::new(), outputs: exprs.to_vec() });
        let leaf = self.routes.leaf(&pipeline, &planned, self.session)?;
        Ok(Node::new(numbered(leaf.dense().fields()), planned, Kind::Leaf(leaf)))
    }

    fn map(&self, input: Node, conditions: Vec<Expr>, outputs: Vec<Expr>) -> Result<Node> {
        if conditions.is_empty() && outputs == every_column(input.schema.fields().len()) {
            return Ok(input);
        }
        let map = Map::new(&input.planned, &input.schema, conditions, outputs, self.session)?;
        let (schema, planned) = (Arc::clone(&map.output), Arc::clone(&map.planned));
        Ok(Node::new(schema, planned, Kind::Map(input, map)))
    }

    fn projection(&mut self, plan: &logical::Projection, exprs: &[Expr]) -> Result<Node> {
        let below = positional(&plan.expr, plan.input.schema())?;
        let mut uses = Default::default();
        exprs.iter().for_each(|expr| expr.add_column_ref_counts(&mut uses));
        // Inlining these would compute them more than once.
        let is_costly = |at: &usize| !is_field(&below[*at]) && below[*at].as_literal().is_none();
        let shared = uses.iter().filter(|(_, count)| **count > 1);
        let shared = shared.flat_map(|(it, _)| columns_used([&Expr::Column((*it).clone())]));
        let shared = shared.filter(is_costly).collect_vec();
        let inline = |exprs: &[Expr]| -> Result<Vec<_>> {
            exprs.iter().map(|it| substitute(it.clone(), |at| below[at].clone())).collect()
        };
        if shared.is_empty() {
            return self.node(&plan.input, &inline(exprs)?);
        }
        let mut wanted = Wanted::default();
        let above = wanted.take(exprs, |part| {
            matches!(part, Expr::Column(_))
                || !columns_used([part]).iter().any(|it| shared.contains(it))
        })?;
        let input = self.node(&plan.input, &inline(&wanted.0)?)?;
        self.map(input, Vec::new(), above)
    }

    fn filter(&mut self, plan: &logical::Filter, exprs: &[Expr]) -> Result<Node> {
        let mut conditions = positional(split_conjunction(&plan.predicate), plan.input.schema())?;
        conditions.sort_by_key(|condition| !is_cheap(condition));
        let mut wanted = Wanted::default();
        let (conditions, outputs) =
            (wanted.take(&conditions, is_field)?, wanted.take(exprs, is_field)?);
        let input = self.node(&plan.input, &wanted.0)?;
        self.map(input, conditions, outputs)
    }

    fn join(&mut self, plan: &logical::Join, exprs: &[Expr]) -> Result<Option<Node>> {
        use JoinType::*;
        let is_turned = matches!(plan.join_type, Right | RightSemi | RightAnti);
        let kind = if is_turned { plan.join_type.swap() } else { plan.join_type };
        if !matches!(kind, Inner | Left | LeftSemi | LeftAnti)
            || plan.null_aware
            || plan.on.is_empty()
        {
            return Ok(None);
        }
        let inputs = [&*plan.left, &*plan.right];
        let keys = [
            positional(plan.on.iter().map(|it| &it.0), plan.left.schema())?,
            positional(plan.on.iter().map(|it| &it.1), plan.right.schema())?,
        ];
        if !are_keys(inputs[0], &keys[0])? {
            return Ok(None);
        }
        let both = plan.left.schema().join(plan.right.schema())?;
        let width = plan.left.schema().fields().len();
        let (probing, held) = if is_turned { (1, 0) } else { (0, 1) };
        // A semi or anti join gives only the columns of the side that probes.
        let shift = if is_turned && kind != Left { width } else { 0 };
        let exprs: Vec<_> =
            exprs.iter().map(|it| substitute(it.clone(), |at| column(at + shift))).try_collect()?;
        let sinks = |side, part: &Expr| {
            // Below an outer join, it would give null where it should be computed of null.
            is_field(part) || !(kind == Left && side == held || remembers(part))
        };
        let (own, above) = by_side(&exprs, width, probing, sinks)?;
        let condition = positional(&plan.filter, &both)?;
        let (tested, condition) = by_side(&condition, width, probing, |_, part| is_field(part))?;

        let mut side = |at: usize| self.side(inputs[at], &keys[at], &tested[at].0, &own[at].0);
        let sides = [side(probing)?, side(held)?];
        let layout =
            |at| common_layout(sides.iter().map(|it| it.node.schema.field(at).data_type()));
        let layouts = (0..plan.on.len()).map(layout).collect_vec();
        let laid_out = |it: Side| Result::<_>::Ok(Side { node: it.node.laid_out(&layouts)?, ..it });
        let [left, right] = sides.map(laid_out);
        let sides = [left?, right?];

        let tested = |schema: fn(&Node) -> &[FieldRef]| {
            numbered(sides.iter().flat_map(|it| it.tested.iter().map(|at| &schema(&it.node)[*at])))
        };
        let (actual, planned) = (tested(|it| it.schema.fields()), tested(|it| it.planned.fields()));
        let test = |_| Map::new(&planned, &actual, Vec::new(), condition, self.session);
        let condition = plan.filter.as_ref().map(test).transpose()?;
        let (schema, planned): (Vec<_>, Vec<_>) = sides.iter().flat_map(output_fields).unzip();
        let nulls_match = plan.null_equality == NullEquality::NullEqualsNull;
        let join = Join { sides, keys: plan.on.len(), kind, nulls_match, condition };
        let node = Node::new(numbered(&schema), numbered(&planned), Kind::Join(join));
        self.map(node, Vec::new(), above).map(Some)
    }

    fn side(
        &mut self,
        plan: &LogicalPlan,
        keys: &[Expr],
        tested: &[Expr],
        own: &[Expr],
    ) -> Result<Side> {
        // A join further down may have still fewer rows to compute them for.
        let (mut kept, passes_down) = (Wanted::default(), is_join(plan));
        let outputs = kept.take(own, |part| passes_down || is_field(part))?;
        // Keys may be given another layout, so no other use shares their columns.
        let mut rest = Wanted::default();
        let mut places = |exprs: &[Expr]| {
            exprs.iter().map(|it| keys.len() + rest.place(it.clone())).collect_vec()
        };
        let (tested, kept) = (places(tested), places(&kept.0));
        let node = self.node(plan, &[keys, &rest.0].concat())?;
        let [actual, planned] = [&node.schema, &node.planned]
            .map(|schema| numbered(kept.iter().map(|at| &schema.fields()[*at])));
        let computes = outputs != every_column(kept.len());
        let map = computes.then(|| Map::new(&planned, &actual, Vec::new(), outputs, self.session));
        Ok(Side { node, tested, kept, map: map.transpose()? })
    }

    fn group(&mut self, plan: &logical::Aggregate, exprs: &[Expr]) -> Result<Option<Node>> {
        let has_sets = plan.group_expr.iter().any(|it| matches!(it, Expr::GroupingSet(_)));
        let keys = positional(&plan.group_expr, plan.input.schema())?;
        if has_sets || keys.is_empty() || !are_keys(&plan.input, &keys)? {
            return Ok(None);
        }
        let mut arguments = Wanted::default();
        let calls = positional(&plan.aggr_expr, plan.input.schema())?;
        let calls = arguments.take(&calls, |part| !matches!(part, Expr::AggregateFunction(_)))?;
        let wanted = [&keys[..], &arguments.0].concat();
        let planned = planned_types(&plan.input, &wanted)?;
        let aggregate = |call| {
            Aggregate::new(substitute(call, |at| column(keys.len() + at))?, &planned, self.session)
        };
        let aggregates: Option<Vec<_>> = calls.into_iter().map(aggregate).try_collect()?;
        let Some(aggregates) = aggregates else { return Ok(None) };

        let input = self.node(&plan.input, &wanted)?.with_planned(keys.len()..wanted.len())?;
        let totals = aggregates.iter().map(Aggregate::field).collect_vec();
        let schema = numbered(input.schema.fields()[..keys.len()].iter().chain(&totals));
        let group = Kind::Group(Group { input, keys: keys.len(), aggregates });
        let node = Node::new(schema, numbered(plan.schema.fields()), group);
        self.map(node, Vec::new(), exprs.to_vec()).map(Some)
    }

    fn window(&mut self, plan: &logical::Window, exprs: &[Expr]) -> Result<Option<Node>> {
        let mut calls = positional(&plan.window_expr, plan.input.schema())?;
        let clauses = calls.iter_mut().map(|call| match call {
            Expr::WindowFunction(it) => {
                Some((std::mem::take(&mut it.params.partition_by), it.params.order_by.clone()))
            }
            _ => None,
        });
        let Ok(Some((keys, _))) = clauses.collect_vec().into_iter().all_equal_value() else {
            return Ok(None);
        };
        if keys.is_empty() || !are_keys(&plan.input, &keys)? {
            return Ok(None);
        }
        // The input has the functions' arguments, the keys, and then what only passes through.
        let (mut arguments, mut passing) = (Wanted::default(), Wanted::default());
        let calls = arguments.take(&calls, |part| !matches!(part, Expr::WindowFunction(_)))?;
        let partition = keys.into_iter().map(|key| arguments.0.len() + passing.place(key));
        let (partition, width) = (partition.collect(), plan.input.schema().fields().len());
        let (own, above) = by_side(exprs, width, 0, |side, part| match side {
            0 => is_field(part),
            _ => matches!(part, Expr::Column(_)),
        })?;
        let kept = own[0].0.iter().map(|it| arguments.0.len() + passing.place(it.clone()));
        let kept = kept.collect_vec();
        let wanted = [&arguments.0[..], &passing.0].concat();
        let input = self.node(&plan.input, &wanted)?.with_planned(0..arguments.0.len())?;

        let number = Arc::new(Field::new("", DataType::UInt32, false));
        let with_number =
            numbered(input.schema.fields()[..arguments.0.len()].iter().chain([&number]));
        let logical = DFSchema::try_from(Arc::clone(&with_number))?;
        let props = self.session.execution_props();
        let bind = |call| create_window_expr(call, &logical, props, &Default::default());
        let functions: Vec<_> = calls.iter().map(bind).try_collect()?;
        let added: Vec<_> = functions.iter().map(|it| it.field()).try_collect()?;
        let schema = numbered(input.schema.fields().iter().chain(&added));
        let planned = numbered(input.planned.fields().iter().chain(&plan.schema.fields()[width..]));
        let by_number = Arc::new(Column::new(&arguments.0.len().to_string(), arguments.0.len()));
        let keys = vec![PhysicalSortExpr::new(by_number, SortOptions::default())];
        let output = numbered(with_number.fields().iter().chain(&added));
        let functions = Windows { keys, functions, output };
        let window = Window { input, partition, numbered: with_number, functions };

        let results = own[1].0.iter().map(|it| wanted.len() + columns_used([it])[0]);
        let places = kept.into_iter().chain(results).collect_vec();
        let above =
            above.into_iter().map(|it| substitute(it, |at| column(places[at]))).try_collect()?;
        self.map(Node::new(schema, planned, Kind::Window(window)), Vec::new(), above).map(Some)
    }

    fn unnest(&mut self, plan: &logical::Unnest, exprs: &[Expr]) -> Result<Option<Node>> {
        let lists = plan.list_type_columns.iter().map(|it| it.0).collect_vec();
        let item = |(at, how): &(usize, logical::ColumnUnnestList)| match plan
            .input
            .schema()
            .field(*at)
            .data_type()
        {
            DataType::List(item) if how.depth == 1 => Some(Arc::clone(item)),
            _ => None,
        };
        let items: Option<Vec<_>> = plan.list_type_columns.iter().map(item).collect();
        let Some(items) = items.filter(|_| plan.struct_type_columns.is_empty()) else {
            return Ok(None);
        };
        // Each output is then a column of the input, or an item of one.
        let of_input = |it: &Expr| substitute(it.clone(), |at| column(plan.dependency_indices[at]));
        let exprs: Vec<_> = exprs.iter().map(of_input).try_collect()?;
        let mut wanted = Wanted(lists.iter().map(|at| column(*at)).collect());
        let above = wanted.take(&exprs, |part| {
            let is_item = || columns_used([part]).iter().any(|it| lists.contains(it));
            matches!(part, Expr::Column(_)) || is_field(part) && !is_item()
        })?;
        let input = self.node(&plan.input, &wanted.0)?;
        let [schema, planned] = [&input.schema, &input.planned]
            .map(|it| numbered(items.iter().chain(&it.fields()[lists.len()..])));
        let unnest = Unnest { input, lists: lists.len(), options: plan.options.clone() };
        self.map(Node::new(schema, planned, Kind::Unnest(unnest)), Vec::new(), above).map(Some)
    }

    fn sort(&mut self, plan: &logical::Sort, exprs: &[Expr]) -> Result<Option<Node>> {
        let keys = positional(plan.expr.iter().map(|it| &it.expr), plan.input.schema())?;
        if plan.fetch.is_some() || !are_keys(&plan.input, &keys)? {
            return Ok(None);
        }
        let mut wanted = Wanted::default();
        let by = |(key, it): (Expr, &logical::SortExpr)| {
            let at = wanted.place(key);
            let options = SortOptions::new(!it.asc, it.nulls_first);
            PhysicalSortExpr::new(Arc::new(Column::new(&at.to_string(), at)), options)
        };
        let order = zip(keys, &plan.expr).map(by).collect();
        let outputs = wanted.take(exprs, is_field)?;
        let input = self.node(&plan.input, &wanted.0)?;
        let (schema, planned) = (Arc::clone(&input.schema), Arc::clone(&input.planned));
        let node = Node::new(schema, planned, Kind::Sort(input, order));
        self.map(node, Vec::new(), outputs).map(Some)
    }

    fn stock(&mut self, plan: &LogicalPlan, exprs: &[Expr]) -> Result<Node> {
        let whole = |input: &LogicalPlan| {
            let width = input.schema().fields().len();
            self.node(input, &every_column(width))?.with_planned(0..width)
        };
        let inputs = plan.inputs().into_iter().map(whole).try_collect()?;
        let (stock, schema) =
            (Stock::new(plan, inputs, self.session)?, numbered(plan.schema().fields()));
        self.map(
            Node::new(Arc::clone(&schema), schema, Kind::Stock(stock)),
            Vec::new(),
            exprs.to_vec(),
        )
    }
}

fn union(mut arms: Vec<Node>) -> Result<Node> {
    if arms.len() == 1 {
        return Ok(arms.remove(0));
    }
    let layout = |at| common_layout(arms.iter().map(|arm| arm.schema.field(at).data_type()));
    let layouts = (0..arms[0].schema.fields().len()).map(layout).collect_vec();
    let arms: Vec<_> = arms.into_iter().map(|arm| arm.laid_out(&layouts)).try_collect()?;
    Ok(Node::new(Arc::clone(&arms[0].schema), Arc::clone(&arms[0].planned), Kind::Union(arms)))
}

pub fn every_column(width: usize) -> Vec<Expr> {
    (0..width).map(column).collect()
}

/// Splits `exprs` over two inputs side by side, of which the first has `width` columns.
///
/// Gives the parts that `sink` to each input, and what is left to compute from those: from the parts
/// of input `first`, and then the other's.
fn by_side(
    exprs: &[Expr],
    width: usize,
    first: usize,
    sink: impl Fn(usize, &Expr) -> bool,
) -> Result<([Wanted; 2], Vec<Expr>)> {
    let mut sides = [Wanted::default(), Wanted::default()];
    let above = split(exprs, |part| {
        let used = columns_used([part]);
        let side = used.iter().map(|at| usize::from(*at >= width)).all_equal_value().ok()?;
        let own = || substitute(part.clone(), |at| column(at - side * width)).ok();
        let place = sides[side].place(sink(side, part).then(own)??);
        Some(column(2 * place + side))
    })?;
    let before = |side| if side == first { 0 } else { sides[first].0.len() };
    let placed = above.into_iter().map(|it| substitute(it, |at| column(before(at % 2) + at / 2)));
    let above = placed.try_collect()?;
    Ok((sides, above))
}

/// Each as it is laid out, and as it was planned.
fn output_fields(side: &Side) -> Vec<(FieldRef, FieldRef)> {
    let (actual, planned, places) = match &side.map {
        Some(map) => (&map.output, &map.planned, (0..map.output.fields().len()).collect()),
        None => (&side.node.schema, &side.node.planned, side.kept.clone()),
    };
    let pick = |at: &usize| [actual, planned].map(|it| Arc::clone(&it.fields()[*at])).into();
    places.iter().map(pick).collect()
}

fn are_keys(plan: &LogicalPlan, exprs: &[Expr]) -> Result<bool> {
    Ok(planned_types(plan, exprs)?.fields().iter().all(|it| is_key(it.data_type())))
}

fn is_join(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Projection(_) => is_join(plan.inputs()[0]),
        other => matches!(other, LogicalPlan::Join(_)),
    }
}

/// Whether the rows that it has seen can fail later ones. It must see no row that a join drops.
fn remembers(expr: &Expr) -> bool {
    let is_guard =
        |it: &Expr| Ok(matches!(it, Expr::ScalarFunction(it) if it.name() == ORDER_GUARD));
    expr.exists(is_guard).unwrap_or(true)
}

fn common_layout<'a>(layouts: impl Iterator<Item = &'a DataType>) -> DataType {
    let layouts = layouts.collect_vec();
    match layouts[0] {
        first if zip(&layouts, &layouts[1..]).all(|(a, b)| a == b) => first.clone(),
        first if first.is_binary() => DataType::Binary,
        first if first.is_string() => DataType::Utf8,
        first => first.clone(),
    }
}
