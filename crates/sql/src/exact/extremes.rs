//! `min` and `max` of nested values, in the order of a sort.
//!
//! DataFusion cannot compare two lists whose items are nested too, and then keeps the first. Here it
//! compares their encodings as rows.

use std::slice;
use std::sync::Arc;

use arrow::array::{ArrayRef, LargeBinaryArray};
use arrow::compute::SortOptions;
use arrow::datatypes::DataType;
use arrow::row::{RowConverter, SortField};
use datafusion::common::ScalarValue;
use datafusion::error::Result;
use datafusion::functions_aggregate::min_max::{
    MaxAccumulator, MinAccumulator, SlidingMaxAccumulator, SlidingMinAccumulator,
};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, Signature, Volatility,
};

const ENCODED: DataType = DataType::LargeBinary;

/// What stands in for `function` over values of this type, if it needs that.
pub fn of_nested(function: &AggregateUDF, ty: &DataType) -> Option<Arc<AggregateUDF>> {
    let (is_max, signature) = (function.name() == "max", Signature::any(1, Volatility::Immutable));
    let applies = ty.is_nested() && (is_max || function.name() == "min");
    applies.then(|| Arc::new(Extreme { is_max, signature }.into()))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Extreme {
    is_max: bool,
    signature: Signature,
}

impl AggregateUDFImpl for Extreme {
    fn name(&self) -> &str {
        if self.is_max { "max" } else { "min" }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        Ok(arguments[0].clone())
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        match self.is_max {
            true => encoding(MaxAccumulator::try_new(&ENCODED)?, &call),
            false => encoding(MinAccumulator::try_new(&ENCODED)?, &call),
        }
    }

    fn create_sliding_accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        match self.is_max {
            true => encoding(SlidingMaxAccumulator::try_new(&ENCODED)?, &call),
            false => encoding(SlidingMinAccumulator::try_new(&ENCODED)?, &call),
        }
    }
}

fn encoding(
    inner: impl Accumulator + 'static,
    call: &AccumulatorArgs,
) -> Result<Box<dyn Accumulator>> {
    let null = ScalarValue::try_from(call.return_type())?;
    let order = SortField::new_with_options(null.data_type(), SortOptions::new(false, false));
    Ok(Box::new(Encoding { inner, null, converter: RowConverter::new(vec![order])? }))
}

#[derive(Debug)]
struct Encoding<A> {
    inner: A,
    null: ScalarValue,
    converter: RowConverter,
}

impl<A> Encoding<A> {
    fn encode(&self, values: &ArrayRef) -> Result<[ArrayRef; 1]> {
        let rows = self.converter.convert_columns(slice::from_ref(values))?;
        let rows = rows.iter().enumerate().map(|(at, row)| values.is_valid(at).then_some(row));
        Ok([Arc::new(rows.collect::<LargeBinaryArray>())])
    }
}

impl<A: Accumulator> Accumulator for Encoding<A> {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.inner.update_batch(&self.encode(&values[0])?)
    }

    fn supports_retract_batch(&self) -> bool {
        self.inner.supports_retract_batch()
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.inner.retract_batch(&self.encode(&values[0])?)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let ScalarValue::LargeBinary(Some(row)) = self.inner.evaluate()? else {
            return Ok(self.null.clone());
        };
        let columns = self.converter.convert_rows([self.converter.parser().parse(&row)])?;
        ScalarValue::try_from_array(&columns[0], 0)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![self.evaluate()?])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.update_batch(states)
    }

    fn size(&self) -> usize {
        self.inner.size() + self.null.size() + self.converter.size()
    }
}
