//! Sums of decimals, and the least and greatest integers, for each group.
//!
//! DataFusion's accumulators also set a bit for each row, to know which groups are null.

use std::iter::zip;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, ArrowNativeTypeOp, ArrowPrimitiveType, AsArray, BooleanBufferBuilder,
    PrimitiveArray, downcast_integer_array,
};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::{DataType, Decimal128Type, Decimal256Type};
use datafusion::functions_aggregate::min_max::{Max, Min};
use datafusion::functions_aggregate::sum::Sum;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use rebundle_kernels::keys::KeyTable;
use rebundle_kernels::set_places;

pub struct Totals<'a> {
    pub function: &'a AggregateFunctionExpr,
    pub groups: &'a KeyTable,
    pub counted: Option<&'a BooleanBuffer>,
}

impl Totals<'_> {
    /// What the function's own accumulator would give, or else None.
    pub fn of(&self, values: &ArrayRef) -> Option<ArrayRef> {
        let function = self.function.fun().inner();
        if function.is::<Sum>() {
            return match values.data_type() {
                DataType::Decimal128(..) => {
                    Some(self.sums(values.as_primitive::<Decimal128Type>()))
                }
                DataType::Decimal256(..) => {
                    Some(self.sums(values.as_primitive::<Decimal256Type>()))
                }
                _ => None,
            };
        }
        let is_max = function.is::<Max>();
        downcast_integer_array! {
            values => (is_max || function.is::<Min>()).then(|| self.extremes(values, is_max)),
            _ => None,
        }
    }

    /// The plan has widened them, so that none wraps around.
    fn sums<T: ArrowPrimitiveType>(&self, values: &PrimitiveArray<T>) -> ArrayRef {
        self.fold(values, T::Native::ZERO, T::Native::add_wrapping)
    }

    fn extremes<T: ArrowPrimitiveType<Native: Ord>>(
        &self,
        values: &PrimitiveArray<T>,
        is_max: bool,
    ) -> ArrayRef {
        match is_max {
            true => self.fold(values, T::Native::MIN_TOTAL_ORDER, Ord::max),
            false => self.fold(values, T::Native::MAX_TOTAL_ORDER, Ord::min),
        }
    }

    fn fold<T: ArrowPrimitiveType>(
        &self,
        values: &PrimitiveArray<T>,
        empty: T::Native,
        add: impl Fn(T::Native, T::Native) -> T::Native,
    ) -> ArrayRef {
        let (numbers, mut totals) = (&self.groups.numbers, vec![empty; self.groups.firsts.len()]);
        let mut add =
            |group: u32, value| totals[group as usize] = add(totals[group as usize], value);
        let counted = self.counted.cloned().map(NullBuffer::new);
        let counted = NullBuffer::union(counted.as_ref(), values.nulls());
        let nulls = match counted.filter(|it| it.null_count() > 0) {
            None => {
                zip(numbers, values.values()).for_each(|(group, value)| add(*group, *value));
                None
            }
            Some(counted) => {
                let mut seen = BooleanBufferBuilder::new(self.groups.firsts.len());
                seen.append_n(self.groups.firsts.len(), false);
                for row in set_places(counted.inner()).into_iter().map(|it| it as usize) {
                    add(numbers[row], values.values()[row]);
                    seen.set_bit(numbers[row] as usize, true);
                }
                Some(seen.finish().into())
            }
        };
        let ty = self.function.field().data_type().clone();
        Arc::new(PrimitiveArray::<T>::new(totals.into(), nulls).with_data_type(ty))
    }
}
