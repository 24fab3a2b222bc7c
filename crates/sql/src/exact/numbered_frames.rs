//! Lists and `nth_value` over a frame whose rows are ordered by their numbers.
//!
//! A `RANGE` or `GROUPS` frame takes no keys that would break its [ties](super::repeats), so its peers
//! arrive in any order. And a `DISTINCT` list comes in the order of a hash table.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, FieldRef, Int64Type, UInt64Type};
use arrow::row::{OwnedRow, RowConverter, SortField};
use datafusion::common::{DFSchema, ScalarValue, internal_err};
use datafusion::error::Result;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::type_coercion::functions::fields_with_udf;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, Expr, ExprSchemable, Signature, Volatility,
    WindowFunctionDefinition,
};
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};
use itertools::Itertools;

use super::LISTING;

/// `call` with each row's `number` as its last argument. None for any other function.
pub fn numbered(call: &WindowFunction, number: Expr, input: &DFSchema) -> Option<WindowFunction> {
    let list = match (&call.fun, &call.params.args[..]) {
        (WindowFunctionDefinition::AggregateUDF(it), _) if LISTING.contains(&it.name()) => {
            Some(Arc::clone(it))
        }
        (function, [_, n]) if function.name() == "nth_value" && !n.any_column_refs() => None,
        _ => return None,
    };
    let value = SortField::new(call.params.args.first()?.get_type(input).ok()?);
    let (mut call, signature) = (call.clone(), Signature::user_defined(Volatility::Immutable));
    call.fun = Arc::new(AggregateUDF::from(Numbered { list, signature })).into();
    call.params.args.push(number);
    RowConverter::supports_fields(&[value]).then_some(call)
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Numbered {
    /// None for `nth_value`.
    list: Option<Arc<AggregateUDF>>,
    signature: Signature,
}

fn without_number<T>(arguments: &[T]) -> &[T] {
    &arguments[..arguments.len() - 1]
}

impl AggregateUDFImpl for Numbered {
    fn name(&self) -> &str {
        self.list.as_ref().map_or("nth_value", |it| it.name())
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn coerce_types(&self, arguments: &[DataType]) -> Result<Vec<DataType>> {
        let Some(list) = &self.list else {
            return Ok(vec![arguments[0].clone(), DataType::Int64, DataType::UInt64]);
        };
        let own = without_number(arguments).iter().map(|it| Field::new("", it.clone(), true));
        let own = fields_with_udf(&own.map(Arc::new).collect_vec(), &**list)?;
        Ok(own.iter().map(|it| it.data_type().clone()).chain([DataType::UInt64]).collect())
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        match &self.list {
            Some(list) => list.return_type(without_number(arguments)),
            None => Ok(arguments[0].clone()),
        }
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let list = self.list.as_ref().map(|list| {
            AggregateExprBuilder::new(Arc::clone(list), without_number(call.exprs).to_vec())
                .schema(Arc::new(call.schema.clone()))
                .alias(call.name)
                .build()
        });
        let fields = without_number(call.expr_fields).to_vec();
        let types = fields.iter().map(|it| SortField::new(it.data_type().clone()));
        Ok(Box::new(Frame {
            list: list.transpose()?,
            is_distinct: call.is_distinct,
            ignores_nulls: call.ignore_nulls,
            converter: RowConverter::new(types.collect())?,
            fields,
            rows: BTreeMap::new(),
            n: 0,
        }))
    }
}

#[derive(Debug)]
struct Frame {
    list: Option<AggregateFunctionExpr>,
    is_distinct: bool,
    ignores_nulls: bool,
    converter: RowConverter,
    fields: Vec<FieldRef>,
    /// The other arguments, by their row's number.
    rows: BTreeMap<u64, OwnedRow>,
    /// Of `nth_value`. A negative one counts from the end.
    n: i64,
}

fn numbers(arguments: &[ArrayRef]) -> &[u64] {
    arguments[arguments.len() - 1].as_primitive::<UInt64Type>().values()
}

impl Frame {
    fn columns(&self, rows: &[&OwnedRow]) -> Result<Vec<ArrayRef>> {
        let columns = self.converter.convert_rows(rows.iter().map(|it| it.row()))?;
        Ok(columns
            .iter()
            .zip(&self.fields)
            .map(|(it, to)| cast(it, to.data_type()))
            .try_collect()?)
    }

    fn nth(&self) -> Option<&OwnedRow> {
        let passed = (self.n.unsigned_abs() as usize).checked_sub(1)?;
        if self.n < 0 {
            self.rows.values().nth_back(passed)
        } else {
            self.rows.values().nth(passed)
        }
    }
}

impl Accumulator for Frame {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        let ignored = arguments[0].logical_nulls().filter(|_| self.ignores_nulls);
        let rows = self.converter.convert_columns(without_number(arguments))?;
        for (at, number) in numbers(arguments).iter().enumerate() {
            if ignored.as_ref().is_none_or(|it| it.is_valid(at)) {
                self.rows.insert(*number, rows.row(at).owned());
            }
        }
        if self.list.is_none() {
            let mut given = arguments[1].as_primitive::<Int64Type>().iter().flatten();
            self.n = given.next().unwrap_or(self.n);
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn retract_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        numbers(arguments).iter().for_each(|number| drop(self.rows.remove(number)));
        Ok(())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let Some(list) = &self.list else {
            return match self.nth() {
                Some(row) => ScalarValue::try_from_array(&self.columns(&[row])?[0], 0),
                None => ScalarValue::try_from(self.fields[0].data_type()),
            };
        };
        let (mut rows, mut list) = (self.rows.values().collect_vec(), list.create_accumulator()?);
        if self.is_distinct {
            rows.sort_unstable();
            rows.dedup();
        }
        list.update_batch(&self.columns(&rows)?)?;
        list.evaluate()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        internal_err!("frames are never merged")
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        self.state().map(drop)
    }

    fn size(&self) -> usize {
        let entry = |it: &OwnedRow| 2 * size_of::<(u64, OwnedRow)>() + it.as_ref().len();
        size_of_val(self) + self.rows.values().map(entry).sum::<usize>()
    }
}
