//! Makes columns of the order that rows have by their origin: a list's items, or constants as they are
//! written. [Ties](super::repeats) are broken by those before any value.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::iter::successors;
use std::sync::Arc;

use arrow::array::{AsArray, ListArray};
use arrow::datatypes::{DataType, UInt64Type};
use arrow::row::{RowConverter, SortField};
use datafusion::common::Column;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::datasource::source_as_provider;
use datafusion::error::Result;
use datafusion::functions_table::generate_series::GenerateSeriesTable;
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::{
    ColumnarValue, Expr, LogicalPlan, LogicalPlanBuilder, Projection, ScalarFunctionArgs,
    ScalarUDF, ScalarUDFImpl, Signature, Union, Volatility, ident, lit,
};
use itertools::Itertools;

use super::subqueries::is_keyless;

const PLACE: &str = "__place_";

/// Whether its rows are sorted, or are written out in the query.
pub fn has_one_order(plan: &LogicalPlan) -> bool {
    use LogicalPlan::*;
    match plan {
        Sort(_) | Values(_) | EmptyRelation(_) => true,
        TableScan(it) => {
            source_as_provider(&it.source).is_ok_and(|it| it.is::<GenerateSeriesTable>())
        }
        // A window sorts by its keys, but only in a use that needs its value.
        Window(it) if !is_keyless(&it.window_expr) => false,
        Filter(_) | Limit(_) | Projection(_) | SubqueryAlias(_) | Unnest(_) | Window(_) => {
            has_one_order(plan.inputs()[0])
        }
        _ => false,
    }
}

/// Whether they have that order also where a use drops a window. A run sorts the input of any window
/// that follows no sort.
pub fn always_has_one_order(plan: &LogicalPlan) -> bool {
    use LogicalPlan::{Sort, Unnest, Window};
    let below = successors(Some(plan), |it| match it {
        Sort(_) => None,
        _ => it.inputs().first().copied(),
    });
    let mut under_window = below.skip_while(|it| !matches!(it, Window(_)));
    let is_origin = |it: &LogicalPlan| matches!(it, Unnest(_)) || it.inputs().is_empty();
    has_one_order(plan) && !under_window.any(is_origin)
}

/// The columns that [`with_places`] has added to `plan`.
pub fn places(plan: &LogicalPlan) -> Vec<Expr> {
    plan.schema().iter().filter(|(_, it)| it.name().starts_with(PLACE)).map(Expr::from).collect()
}

/// None if its rows have no such origin.
pub fn with_places(plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    use LogicalPlan::{Filter, SubqueryAlias, Unnest, Window};
    if !places(plan).is_empty() {
        return Ok(Some(plan.clone()));
    }
    match plan {
        LogicalPlan::Projection(it) => with_places(&it.input)?
            .map(|input| project([it.expr.clone(), places(&input)].concat(), input)),
        Filter(_) | SubqueryAlias(_) | Window(_) => with_places(plan.inputs()[0])?.map(|input| {
            plan.clone()
                .map_children(|_| Ok(Transformed::yes(input.clone())))?
                .data
                .recompute_schema()
        }),
        Unnest(it) => {
            let given = it.input.schema();
            let is_list = |at: usize| matches!(given.field(at).data_type(), DataType::List(_));
            let list = it.list_type_columns.iter().find(|(at, it)| it.depth == 1 && is_list(*at));
            list.map(|(at, _)| {
                let input =
                    with_places(&it.input)?.unwrap_or_else(|| LogicalPlan::clone(&it.input));
                let name = format!("{PLACE}{}", places(&input).len());
                let function =
                    ScalarUDF::from(ItemPlaces(Signature::any(1, Volatility::Immutable)));
                let added = function.call(vec![given.qualified_field(*at).into()]).alias(&name);
                let input = project(columns(&input).chain([added]).collect(), input)?;
                let lists =
                    it.exec_columns.iter().cloned().chain([Column::from_name(name)]).collect();
                LogicalPlanBuilder::from(input)
                    .unnest_columns_with_options(lists, it.options.clone())?
                    .build()
            })
        }
        LogicalPlan::Union(_) if arms(plan).into_iter().all(has_one_order) => Some(numbered(plan)),
        _ => None,
    }
    .transpose()
}

fn arms(plan: &LogicalPlan) -> Vec<&LogicalPlan> {
    match plan {
        LogicalPlan::Union(_) => plan.inputs().into_iter().flat_map(arms).collect(),
        _ => vec![plan],
    }
}

fn numbered(union: &LogicalPlan) -> Result<LogicalPlan> {
    let [of_arm, in_arm] = [0, 1].map(|at| format!("{PLACE}{at}"));
    let arms = arms(union).into_iter().zip(0_u64..).map(|(arm, at)| {
        let rows = LogicalPlanBuilder::from(arm.clone()).window([row_number().alias(&in_arm)])?;
        let all = columns(arm).chain([lit(at).alias(&of_arm), ident(&in_arm)]);
        project(all.collect(), rows.build()?).map(Arc::new)
    });
    let all = LogicalPlan::Union(Union::try_new_with_loose_types(arms.try_collect()?)?);
    let named = columns(&all).zip(union.schema().iter());
    let named = named.map(|(it, (table, field))| it.alias_qualified(table.cloned(), field.name()));
    project(named.chain(places(&all)).collect(), all)
}

fn columns(plan: &LogicalPlan) -> impl Iterator<Item = Expr> {
    plan.schema().iter().map(Expr::from)
}

fn project(exprs: Vec<Expr>, input: LogicalPlan) -> Result<LogicalPlan> {
    Projection::try_new(exprs, Arc::new(input)).map(LogicalPlan::Projection)
}

/// Rising numbers for a list's items. They begin at a hash of the list, which keeps two lists apart.
#[derive(Debug, PartialEq, Eq, Hash)]
struct ItemPlaces(Signature);

impl ScalarUDFImpl for ItemPlaces {
    fn name(&self) -> &str {
        "item_places"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::new_list(DataType::UInt64, true))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let lists = [call.args[0].to_array(call.number_rows)?];
        let converter = RowConverter::new(vec![SortField::new(lists[0].data_type().clone())])?;
        let rows = converter.convert_columns(&lists)?;
        let places = lists[0].as_list::<i32>().iter().zip(&rows).map(|(list, row)| {
            let first = BuildHasherDefault::<DefaultHasher>::new().hash_one(row) >> 1;
            Some((first..first + list?.len() as u64).map(Some))
        });
        let places = ListArray::from_iter_primitive::<UInt64Type, _, _>(places);
        Ok(ColumnarValue::Array(Arc::new(places)))
    }
}
