//! The order of a plan's output, derived from its root through the nodes that are known to keep one.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use arrow::array::UInt64Array;
use arrow::datatypes::DataType;
use datafusion::common::JoinType::{self, *};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::error::Result;
use datafusion::logical_expr::{
    ColumnarValue, Expr, Limit, LogicalPlan, Projection, ScalarFunctionArgs, ScalarUDF,
    ScalarUDFImpl, Signature, Sort, Volatility, ident,
};
use itertools::Itertools;

use super::whole::{is_probed, reads_a_bundle, with_inputs};

/// The function that numbers rows as they pass, and its column.
pub const ROW_PLACE: &str = "\0place";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    /// That of an `ORDER BY`.
    Asked,
    /// That of an `ORDER BY` beneath a lookup, which only [`with_one_order`] keeps.
    AskedBelow,
    /// Each row stems from one row of one source, so it can have that row's place in the files.
    OfFiles,
    Unknown,
}

impl Order {
    pub fn of(plan: &LogicalPlan) -> Self {
        use LogicalPlan::*;
        let only = |order, input| if Self::of(input) == order { order } else { Self::Unknown };
        match plan {
            Sort(_) => Self::Asked,
            TableScan(_) if reads_a_bundle(plan) => Self::OfFiles,
            Filter(_) | Projection(_) | SubqueryAlias(_) | Unnest(_) => Self::of(plan.inputs()[0]),
            Limit(it) => only(Self::Asked, &it.input),
            _ => match own_side(plan).map(|at| Self::of(plan.inputs()[at])) {
                Some(Self::Asked) => Self::AskedBelow,
                order => order.unwrap_or(Self::Unknown),
            },
        }
    }
}

/// For a join that looks up constants or whole tables for a bundle's rows, the side with those rows.
fn own_side(node: &LogicalPlan) -> Option<usize> {
    let kind: JoinType = match node {
        LogicalPlan::Join(join) => join.join_type,
        LogicalPlan::AsOfJoin(_) => Left,
        _ => return None,
    };
    match (node.inputs().into_iter().positions(reads_a_bundle).exactly_one().ok()?, kind) {
        (0, Inner | Left | LeftSemi | LeftAnti | LeftMark) => Some(0),
        (1, Inner | Right | RightSemi | RightAnti | RightMark) => Some(1),
        _ => None,
    }
}

/// For a `SOURCE`, whose output has this `order`. Makes that the same in any company.
pub fn with_one_order(plan: LogicalPlan, order: Order) -> Result<LogicalPlan> {
    let ends_in_lookups = matches!(order, Order::OfFiles | Order::AskedBelow);
    let plan = plan.transform_up(|node| match &node {
        LogicalPlan::Sort(sort) if !keeps_files_in_ties(sort) => {
            rebundle_sql::settle(node).map(Transformed::yes)
        }
        LogicalPlan::Sort(_) if !ends_in_lookups => in_order_of_input(node).map(Transformed::yes),
        _ => Ok(Transformed::no(node)),
    });
    if ends_in_lookups { in_order_of_input(plan.data()?) } else { plan.data() }
}

/// A sort without a limit is stable.
fn keeps_files_in_ties(sort: &Sort) -> bool {
    sort.fetch.is_none() && Order::of(&sort.input) == Order::OfFiles
}

/// Makes each lookup keep the order of the bundle's rows that it is given. A probe keeps it
/// anyway. Any other join has its rows numbered before it, and sorted after.
fn in_order_of_input(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up(|node| {
        let Some(own) = own_side(&node) else { return Ok(Transformed::no(node)) };
        if is_probed(&node)? {
            return Ok(Transformed::no(node));
        }
        let (output, mut sides) =
            (node.schema().clone(), node.inputs().into_iter().cloned().collect_vec());
        let place = ScalarUDF::from(Place(Signature::nullary(Volatility::Volatile)));
        let columns = sides[own].schema().iter().map(Expr::from);
        let columns = columns.chain([place.call(Vec::new()).alias(ROW_PLACE)]).collect();
        sides[own] = LogicalPlan::Projection(Projection::try_new(
            columns,
            with_its_sort(sides[own].clone().into()),
        )?);
        let input = Arc::new(with_inputs(node, sides)?.recompute_schema()?);
        let sort = Sort { expr: vec![ident(ROW_PLACE).sort(true, false)], input, fetch: None };
        let sorted = with_its_sort(Arc::new(rebundle_sql::settle(LogicalPlan::Sort(sort))?));
        Ok(Transformed::yes(LogicalPlan::Projection(Projection::new_from_schema(sorted, output))))
    })
    .data()
}

/// DataFusion does not know that an `unnest` keeps order, and drops a sort below one.
pub fn keep_unnested_sorts(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up(|mut node| match &mut node {
        LogicalPlan::Unnest(it) => {
            it.input = with_its_sort(Arc::clone(&it.input));
            Ok(Transformed::yes(node))
        }
        _ => Ok(Transformed::no(node)),
    })
    .data()
}

/// DataFusion leaves a sort below a limit, even one that takes all rows.
fn with_its_sort(input: Arc<LogicalPlan>) -> Arc<LogicalPlan> {
    match Order::of(&input) {
        Order::Asked => Arc::new(LogicalPlan::Limit(Limit { skip: None, fetch: None, input })),
        _ => input,
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Place(Signature);

impl ScalarUDFImpl for Place {
    fn name(&self) -> &str {
        ROW_PLACE
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::UInt64)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        let rows = call.number_rows as u64;
        let first = NEXT.fetch_add(rows, Relaxed);
        Ok(ColumnarValue::Array(Arc::new(UInt64Array::from_iter_values(first..first + rows))))
    }
}
