//! Gives a `WITH` the same rows wherever it is read.
//!
//! DataFusion computes it anew for each use, with only the columns that this use needs. A run may
//! even compute one use by the bundle, and another over the whole table. So before the copies part,
//! each choice among ties is made to follow from the rows' values, and doubles are [added
//! exactly](super::float_sums).

use std::collections::HashSet;
use std::sync::Arc;

use arrow::row::{RowConverter, SortField};
use datafusion::common::DFSchema;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::error::Result;
use datafusion::functions_aggregate::first_last::first_value_udaf;
use datafusion::functions_window::nth_value::last_value_udwf;
use datafusion::functions_window::row_number::{row_number, row_number_udwf};
use datafusion::logical_expr::expr::{AggregateFunction, NullTreatment, WindowFunction};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{
    AsOfJoin, Distinct, Expr, ExprFunctionExt, Filter, LogicalPlan, Projection, Sort, SortExpr,
    SubqueryAlias, Window, WindowFrame, WindowFrameBound, WindowFrameUnits,
    WindowFunctionDefinition, ident, lit,
};
use itertools::Itertools;

use super::numbered_frames::numbered;
use super::places::{always_has_one_order, has_one_order, places, with_places};
use super::subqueries::assumes_order;
use super::{LISTING, call_orders, distinct_orders, estimates, float_sums};
use crate::any_node;

/// The aggregates that give the value of one of their rows, by its place.
pub const PICKING: [&str; 4] = ["any_value", "first_value", "last_value", "nth_value"];
/// The window functions that give all peers one value, whatever their frame.
pub const RANKING: [&str; 4] = ["cume_dist", "dense_rank", "percent_rank", "rank"];
/// A column of an as-of join's right side.
const PLACE: &str = "place among rows of one time";

/// Takes a plan that has not been analysed.
pub fn settle_repeats(plan: LogicalPlan) -> Result<LogicalPlan> {
    // Two uses may differ already, in the names of columns that were added to their subqueries.
    let identity = |it: &SubqueryAlias| (it.alias.clone(), it.schema.field_names());
    let (mut seen, mut repeated) = (HashSet::new(), HashSet::new());
    plan.apply_with_subqueries(|node| {
        if let LogicalPlan::SubqueryAlias(it) = node
            && !seen.insert(identity(it))
        {
            repeated.insert(identity(it));
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    if repeated.is_empty() {
        return Ok(plan);
    }
    let used = used_names(&plan);
    plan.transform_down_with_subqueries(|node| {
        if !matches!(&node, LogicalPlan::SubqueryAlias(it) if repeated.contains(&identity(it))) {
            return Ok(Transformed::no(node));
        }
        let is_used = |name: &str| used.contains(name);
        let each = |node| match node {
            LogicalPlan::AsOfJoin(join) => settle_as_of(join, &is_used).map(Transformed::yes),
            node => settle_by(node, &is_used).map(Transformed::yes),
        };
        let node = node.transform_up_with_subqueries(each).data()?;
        Ok(Transformed::new(node, true, TreeNodeRecursion::Jump))
    })
    .data()
}

/// At least the names of the columns that matter to `plan`. No other needs to be read to break a tie.
fn used_names(plan: &LogicalPlan) -> HashSet<String> {
    let mut used = plan.schema().columns();
    any_node(plan, |node| {
        use LogicalPlan::{Projection, RecursiveQuery, Subquery, Union};
        if let LogicalPlan::Distinct(Distinct::All(_))
        | RecursiveQuery(_)
        | Subquery(_)
        | Union(_) = node
        {
            used.extend(node.inputs().iter().flat_map(|it| it.schema().columns()));
        }
        let is_passed_on = |it: &&Expr| matches!((node, it), (Projection(_), Expr::Column(_)));
        for expr in node.expressions().iter().filter(|it| !is_passed_on(it)) {
            used.extend(expr.column_refs().into_iter().cloned());
        }
        if let Subquery(it) = node {
            used.extend(it.outer_ref_columns.iter().filter_map(|it| match it {
                Expr::OuterReferenceColumn(_, column) => Some(column.clone()),
                _ => None,
            }));
        }
        false
    });
    used.into_iter().map(|it| it.name).collect()
}

/// Leaves its right side one row for each key and time.
fn settle_as_of(mut join: AsOfJoin, is_used: &dyn Fn(&str) -> bool) -> Result<LogicalPlan> {
    let keys = join.on.iter().map(|(_, right)| right).chain([&join.match_condition.right]);
    let place = row_number().partition_by(keys.unique().cloned().collect());
    let time = join.match_condition.right.clone().sort(true, false);
    let place = place.order_by(vec![time]).build()?.alias(PLACE);
    let numbered = LogicalPlan::Window(Window::try_new(vec![place], Arc::clone(&join.right))?);
    let first =
        Filter::try_new(ident(PLACE).eq(lit(1_u64)), Arc::new(settle_by(numbered, is_used)?))?;
    let (first, output) = (Arc::new(LogicalPlan::Filter(first)), Arc::clone(join.right.schema()));
    join.right = Arc::new(LogicalPlan::Projection(Projection::new_from_schema(first, output)));
    Ok(LogicalPlan::AsOfJoin(join))
}

/// Such a right `side` with all of its rows again, for whatever needs only its keys and times.
pub fn with_as_of_ties(side: LogicalPlan) -> Result<LogicalPlan> {
    match side {
        LogicalPlan::Window(it)
            if it.window_expr.iter().all(|it| it.qualified_name().1 == PLACE) =>
        {
            let columns = it.input.schema().iter().map(Expr::from).chain([lit(1_u64).alias(PLACE)]);
            Projection::try_new(columns.collect(), it.input).map(LogicalPlan::Projection)
        }
        LogicalPlan::Filter(_) | LogicalPlan::Projection(_) => {
            side.map_children(|it| with_as_of_ties(it).map(Transformed::yes)).data()
        }
        other => Ok(other),
    }
}

/// Makes the rows of one node depend on which rows its input has, and not on their order.
pub fn settle(node: LogicalPlan) -> Result<LogicalPlan> {
    settle_by(node, &|_| true)
}

/// Has a call that names no order keep that of unnested items, however its input is sorted.
pub fn keep_places(node: LogicalPlan) -> Result<LogicalPlan> {
    if node.expressions().iter().any(assumes_order)
        && let Some(input) = with_places(node.inputs()[0])?
    {
        return break_ties_over(node, &input, &|_| false);
    }
    Ok(node)
}

fn settle_by(node: LogicalPlan, is_used: &dyn Fn(&str) -> bool) -> Result<LogicalPlan> {
    let [input] = node.inputs()[..] else { return Ok(node) };
    let by_values = break_ties(node.clone(), is_used)?;
    if by_values == node || reads_in_order(&node) {
        return Ok(by_values);
    }
    let Some(input) = with_places(input)? else { return Ok(by_values) };
    break_ties_over(node, &input, is_used)
}

fn reads_in_order(node: &LogicalPlan) -> bool {
    match node {
        LogicalPlan::Limit(it) => always_has_one_order(&it.input),
        _ => has_one_order(node.inputs()[0]),
    }
}

/// Takes the node's input with more columns.
fn break_ties_over(
    node: LogicalPlan,
    input: &LogicalPlan,
    is_used: &dyn Fn(&str) -> bool,
) -> Result<LogicalPlan> {
    let output = Arc::clone(node.schema());
    let node = node.map_children(|_| Ok(Transformed::yes(input.clone())))?.data;
    let settled = Arc::new(break_ties(node.recompute_schema()?, is_used)?);
    Ok(LogicalPlan::Projection(Projection::new_from_schema(settled, output)))
}

fn break_ties(mut node: LogicalPlan, is_used: &dyn Fn(&str) -> bool) -> Result<LogicalPlan> {
    let input = node.inputs()[0];
    let (schema, is_in_order) = (Arc::clone(input.schema()), reads_in_order(&node));
    let columns = schema.iter().filter(|(_, it)| {
        is_used(it.name())
            && RowConverter::supports_fields(&[SortField::new(it.data_type().clone())])
    });
    let mut ties = Ties {
        places: places(input),
        columns: columns.map(Expr::from).collect(),
        is_in_order,
        shared: Vec::new(),
    };
    match &mut node {
        LogicalPlan::Sort(sort) => ties.break_in(&mut sort.expr),
        LogicalPlan::Limit(limit) if !distinct_orders::is_sorted(&limit.input) => {
            // Only the limit may end a recursion, and no join can be made of a sort in `EXISTS`.
            let stays = |it: &LogicalPlan| {
                matches!(it, LogicalPlan::RecursiveQuery(_)) || it.contains_outer_reference()
            };
            let (mut expr, input) = (Vec::new(), Arc::clone(&limit.input));
            ties.break_in(&mut expr);
            if !expr.is_empty() && !has(&input, &stays) {
                limit.input = Arc::new(LogicalPlan::Sort(Sort { expr, input, fetch: None }));
            }
        }
        LogicalPlan::Distinct(Distinct::On(on)) if on.sort_expr.is_some() || !is_in_order => {
            let keys = on.on_expr.iter().map(|it| it.clone().sort(true, false));
            ties.break_in(on.sort_expr.get_or_insert_with(|| keys.collect()));
        }
        LogicalPlan::Aggregate(aggregate) => {
            // One order for all, so that calls which tie alike still pick one row.
            let picking = aggregate.aggr_expr.iter().filter(|it| {
                matches!(Expr::clone(it).unalias(), Expr::AggregateFunction(call) if picks(&call))
            });
            let picked: HashSet<_> = picking.flat_map(Expr::column_refs).collect();
            ties.columns.retain(|it| it.try_as_col().is_some_and(|it| picked.contains(it)));
            let mut shared = call_orders::longest(&aggregate.aggr_expr);
            ties.break_in(&mut shared);
            ties.shared = shared;
            aggregate.aggr_expr.iter_mut().for_each(|it| ties.settle_call(it, &schema));
        }
        LogicalPlan::Window(window) => {
            let (mut input, output) =
                (LogicalPlan::clone(&window.input), Arc::clone(&window.schema));
            for call in &mut window.window_expr {
                ties.settle_call(call, &schema);
                input = ties.settle_peers(call, input)?;
            }
            let node = windows(&window.window_expr, input)?;
            if node.schema().fields().len() == output.fields().len() {
                return Ok(node);
            }
            return Ok(LogicalPlan::Projection(Projection::new_from_schema(
                Arc::new(node),
                output,
            )));
        }
        _ => {}
    }
    Ok(node)
}

/// The calls of one node must have one order.
pub fn windows(calls: &[Expr], input: LogicalPlan) -> Result<LogicalPlan> {
    let order = |call: &Expr| match call.clone().unalias() {
        Expr::WindowFunction(call) => Some((call.params.partition_by, call.params.order_by)),
        _ => None,
    };
    calls.chunk_by(|a, b| order(a) == order(b)).try_fold(input, |input, calls| {
        Window::try_new(calls.to_vec(), Arc::new(input)).map(LogicalPlan::Window)
    })
}

/// Looks in no subquery, not even a lateral one.
fn has(plan: &LogicalPlan, test: &dyn Fn(&LogicalPlan) -> bool) -> bool {
    !matches!(plan, LogicalPlan::Subquery(_))
        && (test(plan) || plan.inputs().into_iter().any(|it| has(it, test)))
}

fn picks(call: &AggregateFunction) -> bool {
    PICKING.iter().chain(&LISTING).contains(&call.func.name())
}

/// Has `named` go by its rows' numbers in this `order`, and gives the call that makes those.
fn number_frame(
    named: &mut Expr,
    call: &WindowFunction,
    order: &[SortExpr],
    input: &DFSchema,
) -> Option<Expr> {
    // A run may settle a plan again.
    if call.params.args.len() > if call.fun.name() == "array_agg" { 1 } else { 2 } {
        return None;
    }
    let name = format!("number of the row in {}", named.schema_name());
    let numbered = numbered(call, ident(&name), input)?;
    *named = NamePreserver::new_for_projection().save(named).restore(numbered.into());
    let mut number = WindowFunction::new(row_number_udwf(), Vec::new());
    number.params.partition_by.clone_from(&call.params.partition_by);
    (number.params.order_by, number.params.window_frame) =
        (order.to_vec(), WindowFrame::new(Some(true)));
    Some(Expr::from(number).alias(name))
}

/// How one node breaks its ties.
struct Ties {
    places: Vec<Expr>,
    columns: Vec<Expr>,
    /// Then whatever names no order takes that of its input.
    is_in_order: bool,
    /// The order of a group's input.
    shared: Vec<SortExpr>,
}

impl Ties {
    fn break_in(&self, order: &mut Vec<SortExpr>) {
        if order.is_empty() && self.is_in_order {
            return;
        }
        for column in self.places.iter().chain(&self.columns) {
            if !order.iter().any(|key| key.expr == *column) {
                order.push(column.clone().sort(true, false));
            }
        }
    }

    fn settle_call(&self, named: &mut Expr, input: &DFSchema) {
        let name = NamePreserver::new_for_projection().save(named);
        let mut call = std::mem::take(named).unalias();
        match &mut call {
            Expr::AggregateFunction(call) if picks(call) => self.settle_pick(call),
            Expr::AggregateFunction(call) => {
                estimates::make_steady(&mut call.func);
                float_sums::make_exact(&mut call.func, &mut call.params.args, input);
            }
            Expr::WindowFunction(call) => self.settle_window(call, input),
            _ => {}
        }
        *named = name.restore(call);
    }

    /// A frame of whole groups of peers takes no more keys. So another window gives all peers one
    /// value: before a call that picks at an end of its frame, or after one that runs row by row.
    /// For any other frame, it numbers the rows.
    fn settle_peers(&self, named: &mut Expr, input: LogicalPlan) -> Result<LogicalPlan> {
        let Expr::WindowFunction(mut call) = named.clone().unalias() else { return Ok(input) };
        let mut order = call.params.order_by.clone();
        self.break_in(&mut order);
        let (keys, ties) = order.split_at(call.params.order_by.len());
        let mut among_peers = call.clone();
        let (params, keys) = (&mut among_peers.params, keys.iter().map(|it| &it.expr));
        params.partition_by = params.partition_by.iter().chain(keys).unique().cloned().collect();
        (params.order_by, params.window_frame) = (ties.to_vec(), WindowFrame::new(None));
        let WindowFrame { start_bound: start, end_bound: end, .. } = &call.params.window_frame;
        let is_running = start.is_unbounded() && *end == WindowFrameBound::CurrentRow;
        let is_listed = !is_running && !ties.is_empty() || call.params.distinct;
        if is_listed && let Some(number) = number_frame(named, &call, &order, input.schema()) {
            return Window::try_new(vec![number], Arc::new(input)).map(LogicalPlan::Window);
        }
        let (first, mut second) = match call.fun.name() {
            _ if ties.is_empty() => return Ok(input),
            "first_value" | "last_value" => (among_peers, call),
            name if is_running && PICKING.iter().chain(&LISTING).contains(&name) => {
                call.params.order_by = order;
                call.params.window_frame = WindowFrame::new(Some(true));
                among_peers.fun = last_value_udwf().into();
                let params = &mut among_peers.params;
                (params.filter, params.null_treatment, params.distinct) = (None, None, false);
                (call, among_peers)
            }
            _ => return Ok(input),
        };
        let name = format!("before {}", named.schema_name());
        second.params.args = vec![ident(&name)];
        *named =
            NamePreserver::new_for_projection().save(named).restore(Expr::WindowFunction(second));
        let first = Expr::WindowFunction(first).alias(name);
        Window::try_new(vec![first], Arc::new(input)).map(LogicalPlan::Window)
    }

    fn settle_pick(&self, call: &mut AggregateFunction) {
        if call_orders::follow(call, &self.shared) {
            return;
        }
        let AggregateFunction { func, params } = call;
        if func.name() == "any_value" {
            (*func, params.null_treatment) = (first_value_udaf(), Some(NullTreatment::IgnoreNulls));
        }
        if !params.distinct {
            self.break_in(&mut params.order_by);
        } else if params.order_by.is_empty() {
            params.order_by.push(params.args[0].clone().sort(true, false));
        }
    }

    fn settle_window(&self, WindowFunction { fun, params }: &mut WindowFunction, input: &DFSchema) {
        let WindowFrame { units, start_bound: start, end_bound: end, .. } = &params.window_frame;
        let is_whole = start.is_unbounded() && end.is_unbounded();
        // More keys would tell peers apart, so they may be added only where peers do not count.
        let counts_rows = match fun.name() {
            name if RANKING.contains(&name) => false,
            "lag" | "lead" | "ntile" | "row_number" => {
                params.window_frame = WindowFrame::new(Some(true));
                true
            }
            name if is_whole => PICKING.iter().chain(&LISTING).contains(&name),
            _ if *units == WindowFrameUnits::Rows => true,
            "first_value" => {
                start.is_unbounded()
                    && *end == WindowFrameBound::CurrentRow
                    && params.null_treatment != Some(NullTreatment::IgnoreNulls)
            }
            _ => false,
        };
        if counts_rows {
            // It is the same frame to this call, and `RANGE` takes no list or struct as a key.
            if params.window_frame.units != WindowFrameUnits::Rows {
                params.window_frame = WindowFrame::new((!is_whole).then_some(true));
            }
            self.break_in(&mut params.order_by);
        }
        if let WindowFunctionDefinition::AggregateUDF(function) = fun {
            estimates::make_steady(function);
            float_sums::make_exact(function, &mut params.args, input);
        }
    }
}
