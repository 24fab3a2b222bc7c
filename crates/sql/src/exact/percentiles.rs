//! `percentile_cont`, without DataFusion's cut of the weight between two values to millionths.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::compute::kernels::cast_utils::parse_decimal;
use arrow::compute::{cast, sort};
use arrow::datatypes::{
    DECIMAL256_MAX_PRECISION, DataType, Decimal128Type, Decimal256Type, Field, FieldRef,
    Float64Type, Schema, i256,
};
use datafusion::common::ScalarValue;
use datafusion::error::Result;
use datafusion::functions_aggregate::array_agg::array_agg_udaf;
use datafusion::functions_aggregate::percentile_cont::PercentileCont;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::format_state_name;
use datafusion::logical_expr::{Accumulator, AggregateUDFImpl, Signature};

/// The fraction is taken as it was written, to this many places.
const PLACES: i8 = 18;
const ONE: i128 = 10_i128.pow(PLACES as u32);

#[derive(Debug, Default, PartialEq, Eq, Hash)]
pub struct ExactPercentile(PercentileCont);

impl AggregateUDFImpl for ExactPercentile {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn aliases(&self) -> &[String] {
        self.0.aliases()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        self.0.return_type(arguments)
    }

    fn supports_within_group_clause(&self) -> bool {
        true
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let item = Field::new_list_field(args.input_fields[0].data_type().clone(), true);
        Ok(vec![Field::new_list(format_state_name(args.name, "values"), item, true).into()])
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        // It refuses a fraction that is no constant from 0 to 1.
        self.0.accumulator(args.clone())?;
        let no_rows = RecordBatch::new_empty(Arc::new(Schema::empty()));
        let fraction = args.exprs[1].evaluate(&no_rows)?.into_array(1)?;
        let fraction = cast(&fraction, &DataType::Float64)?.as_primitive::<Float64Type>().value(0);
        let fraction = parse_decimal::<Decimal128Type>(&fraction.to_string(), 38, PLACES)?;
        let is_descending = args.order_bys.first().is_some_and(|it| it.options.descending);
        Ok(Box::new(Percentile {
            fraction: if is_descending { ONE - fraction } else { fraction },
            ty: args.expr_fields[0].data_type().clone(),
            values: array_agg_udaf().accumulator(AccumulatorArgs {
                exprs: &args.exprs[..1],
                expr_fields: &args.expr_fields[..1],
                order_bys: &[],
                ..args
            })?,
        }))
    }
}

#[derive(Debug)]
struct Percentile {
    /// Out of [`ONE`].
    fraction: i128,
    ty: DataType,
    /// Lists them.
    values: Box<dyn Accumulator>,
}

impl Accumulator for Percentile {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        self.values.update_batch(&arguments[..1])
    }

    fn supports_retract_batch(&self) -> bool {
        self.values.supports_retract_batch()
    }

    fn retract_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        self.values.retract_batch(&arguments[..1])
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.values.state()
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.values.merge_batch(states)
    }

    fn size(&self) -> usize {
        size_of_val(self) + self.values.size()
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let values = self.values.evaluate()?.to_array()?.as_list::<i32>().value(0);
        let nulls = values.logical_null_count();
        let Some(last) = (values.len() - nulls).checked_sub(1) else {
            return ScalarValue::try_from(&self.ty);
        };
        let (sorted, place) = (sort(&values, None)?, self.fraction * last as i128);
        // The nulls come first.
        let (below, weight) = (nulls + (place / ONE) as usize, place % ONE);
        match weight {
            0 => ScalarValue::try_from_array(&sorted, below),
            _ => between(&sorted.slice(below, 2), weight)?.cast_to(&self.ty),
        }
    }
}

/// `weight` out of [`ONE`] of the way from the first to the second. A decimal keeps its places,
/// and is cut toward zero.
fn between(pair: &dyn Array, weight: i128) -> Result<ScalarValue> {
    use DataType::{Decimal32, Decimal64, Decimal128, Decimal256};
    let (Decimal32(_, scale) | Decimal64(_, scale) | Decimal128(_, scale) | Decimal256(_, scale)) =
        *pair.data_type()
    else {
        let pair = cast(pair, &DataType::Float64)?;
        let [low, high] = [0, 1].map(|at| pair.as_primitive::<Float64Type>().value(at));
        let weight = weight as f64 / ONE as f64;
        return Ok(ScalarValue::from(match high - low {
            gap if gap.is_finite() => low + gap * weight,
            _ => low * (1.0 - weight) + high * weight,
        }));
    };
    let pair = cast(pair, &Decimal256(DECIMAL256_MAX_PRECISION, scale))?;
    let [low, high] = [0, 1].map(|at| pair.as_primitive::<Decimal256Type>().value(at));
    let (gap, weight, one) = (high - low, i256::from_i128(weight), i256::from_i128(ONE));
    let rest = gap % one * weight;
    let below = low + gap / one * weight + rest / one;
    let value = below + i256::from(i8::from(below.is_negative() && rest % one != i256::ZERO));
    Ok(ScalarValue::Decimal256(Some(value), DECIMAL256_MAX_PRECISION, scale))
}
