//! Mends single functions that are wrong for some values of their arguments.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::utils::list_ndims;
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::functions_nested::expr_fn::{array_compact, array_remove, make_array};
use datafusion::functions_nested::range::gen_series_udf;
use datafusion::logical_expr::expr::{AggregateFunction, ScalarFunction, WindowFunction};
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::{Expr, ExprSchemable, WindowFunctionDefinition, when};
use itertools::Itertools;
use rebundle_abi::can_overflow;

use super::calls::{folded, is};
use super::extremes;
use super::lenient::can_fail;
use super::odd_values::Mend;
use super::wrapped::Around;
use crate::errors::refuse;

/// Runs after type coercion.
#[derive(Debug)]
pub struct EdgeCases;

impl FunctionRewrite for EdgeCases {
    fn name(&self) -> &str {
        "edge_cases"
    }

    fn rewrite(
        &self,
        expr: Expr,
        schema: &DFSchema,
        _: &ConfigOptions,
    ) -> Result<Transformed<Expr>> {
        let mended = match &expr {
            Expr::ScalarFunction(call) => scalar(call, schema)?,
            Expr::AggregateFunction(call) if let [value] = &call.params.args[..] => {
                let func = extremes::of_nested(&call.func, &value.get_type(schema)?);
                func.map(|func| Expr::AggregateFunction(AggregateFunction { func, ..call.clone() }))
            }
            Expr::WindowFunction(call) => {
                Some(window(call, schema)?).filter(|it| it != &**call).map(Expr::from)
            }
            _ => None,
        };
        Ok(mended.map_or(Transformed::no(expr), Transformed::yes))
    }
}

fn scalar(call: &ScalarFunction, schema: &DFSchema) -> Result<Option<Expr>> {
    let mended = |mend: Mend| mend.wrap(&call.func).call(call.args.clone());
    Ok(Some(match (call.name(), &call.args[..]) {
        // It would take the items that lie beneath a null list.
        ("flatten", [lists]) if list_ndims(&lists.get_type(schema)?) > 1 => {
            call.func.call(vec![array_compact(lists.clone())])
        }
        // It would end a whole step before `stop`.
        ("range", [_, stop, _]) if stop.get_type(schema)? == DataType::Date32 => {
            array_remove(gen_series_udf().call(call.args.clone()), stop.clone())
        }
        ("array_concat", lists)
            if let Ok(depths) = depths(lists, schema)
                && !depths.iter().all_equal() =>
        {
            // It would make a null list that is too shallow an item, unless its whole batch is null.
            let deepest = depths.iter().copied().max().unwrap_or(0);
            let deepened = lists.iter().zip(depths).map(|(list, depth)| match depth {
                _ if depth == 0 || depth == deepest || list.is_volatile() => Ok(list.clone()),
                _ => {
                    let deep = (depth..deepest).fold(list.clone(), |it, _| make_array(vec![it]));
                    when(list.clone().is_not_null(), deep).end()
                }
            });
            call.func.call(deepened.try_collect()?)
        }
        ("array_has_any", [_, _]) => mended(Mend::NullLists),
        ("array_length", [_, _]) => mended(Mend::Dimension),
        // Its simplifier would leave out each null, and then find too few arguments.
        ("concat_ws", [_, parts @ ..]) if parts.iter().all(|it| !it.any_column_refs()) => {
            mended(Mend::Unsimplified)
        }
        ("map", [_, _]) if call.args.iter().any(Expr::any_column_refs) => mended(Mend::Pairs),
        ("to_timestamp_seconds" | "to_timestamp_millis" | "to_timestamp_micros", [text, ..])
            if text.get_type(schema)?.is_string() =>
        {
            mended(Mend::Floor)
        }
        // It would take 20240101 for seconds or days, whatever the format says.
        (name, [value, _, ..])
            if (name.starts_with("to_timestamp") || matches!(name, "to_date" | "to_unixtime"))
                && value.get_type(schema)?.is_numeric() =>
        {
            return refuse(
                format!("`{name}` of a number with a format"),
                "cast the number to text",
            );
        }
        ("array_slice", [_, _, _, _]) => mended(Mend::Stride),
        ("array_sort", [_, order @ ..]) if order.iter().any(|it| it.as_literal().is_none()) => {
            mended(Mend::EachRow)
        }
        ("date_bin", [_, time, ..])
            if let DataType::Time32(_) | DataType::Time64(_) = time.get_type(schema)? =>
        {
            mended(Mend::Midnight)
        }
        ("split_part", [_, _, place])
            if !matches!(place.as_literal(), Some(ScalarValue::Int64(Some(0..)))) =>
        {
            mended(Mend::PartFromEnd)
        }
        ("trunc", [value, _]) if value.get_type(schema)?.is_floating() => mended(Mend::Places),
        _ => return Ok(None),
    }))
}

fn depths(lists: &[Expr], schema: &DFSchema) -> Result<Vec<u64>> {
    lists.iter().map(|it| Ok(list_ndims(&it.get_type(schema)?))).collect()
}

fn window(call: &WindowFunction, schema: &DFSchema) -> Result<WindowFunction> {
    let WindowFunction { mut fun, mut params } = call.clone();
    match (&mut fun, &params.args[..]) {
        (WindowFunctionDefinition::AggregateUDF(function), [value])
            if let Some(nested) = extremes::of_nested(function, &value.get_type(schema)?) =>
        {
            *function = nested;
        }
        // It would give the default for the row's own null.
        (fun, [_, by, ..])
            if matches!(fun.name(), "lag" | "lead") && folded(by).is_some_and(|it| is(&it, 0)) =>
        {
            params.null_treatment = None;
        }
        _ => {}
    }
    // Arguments would be computed for the rows that the filter leaves out too.
    if let Some(filter) = params.filter.as_deref().filter(|it| !it.is_volatile()) {
        for argument in params.args.iter_mut().filter(|it| can_fail(it, schema) || can_overflow(it))
        {
            *argument = when(filter.clone(), std::mem::take(argument)).end()?;
        }
    }
    Ok(WindowFunction { fun, params })
}
