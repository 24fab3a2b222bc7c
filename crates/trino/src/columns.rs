//! Reads values from columns of any layout, and writes them in the one that their type has.

use std::borrow::Borrow;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryViewArray, BinaryViewBuilder, BooleanArray, Decimal128Array,
    Float64Array, Int64Array, ListArray, MapArray, NullArray, StringViewArray, StringViewBuilder,
    StructArray,
};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, FieldRef, TimeUnit};
use datafusion::common::exec_err;
use datafusion::error::Result;

use crate::types::Type;
use crate::value::{Owned, Value};

pub struct Reader {
    nulls: Option<NullBuffer>,
    pub values: Values,
}

pub enum Values {
    Booleans(BooleanArray),
    Integers(Int64Array),
    Decimals(Decimal128Array),
    Doubles(Float64Array),
    Texts(StringViewArray),
    Bytes(BinaryViewArray),
    Lists(OffsetBuffer<i32>, Box<Reader>),
    Rows(Vec<Reader>),
}

pub fn cast(column: &dyn Array, to: &DataType) -> Result<ArrayRef> {
    Ok(cast_with_options(column, to, &CastOptions { safe: false, ..Default::default() })?)
}

/// A table may store a `BIGINT` as a decimal, at any depth. This makes it an integer again.
pub fn with_integers(column: ArrayRef, ty: &Type) -> Result<ArrayRef> {
    fn layout(stored: &DataType, ty: &Type) -> DataType {
        let field = |(field, ty): (&FieldRef, &Type)| {
            Arc::new(field.as_ref().clone().with_data_type(layout(field.data_type(), ty)))
        };
        match (stored, ty) {
            (DataType::Decimal128(..), Type::Integer(_)) => DataType::Int64,
            (DataType::List(item), Type::Array(ty)) => DataType::List(field((item, ty))),
            (DataType::Map(entries, is_sorted), _) => {
                DataType::Map(field((entries, ty)), *is_sorted)
            }
            (DataType::Struct(fields), Type::Row(_) | Type::Map(..)) => {
                DataType::Struct(fields.iter().zip(ty.parts()).map(field).collect())
            }
            _ => stored.clone(),
        }
    }
    match layout(column.data_type(), ty) {
        same if same == *column.data_type() => Ok(column),
        other => cast(&column, &other),
    }
}

impl Reader {
    pub fn new(column: &dyn Array) -> Result<Self> {
        let integers = |it: &dyn Array| -> Result<Int64Array> {
            Ok(cast(it, &DataType::Int64)?.as_primitive().clone())
        };
        let values = match column.data_type() {
            DataType::Null => Values::Rows(Vec::new()),
            DataType::Boolean => Values::Booleans(column.as_boolean().clone()),
            DataType::Decimal128(..) => Values::Decimals(column.as_primitive().clone()),
            DataType::Timestamp(unit, zone) => {
                if *unit == TimeUnit::Nanosecond
                    && integers(column)?.iter().flatten().any(|it| it % 1000 != 0)
                {
                    return exec_err!("a timestamp has over six digits after its seconds");
                }
                let micros = DataType::Timestamp(TimeUnit::Microsecond, zone.clone());
                Values::Integers(integers(&cast(column, &micros)?)?)
            }
            DataType::Date32 => Values::Integers(integers(column)?),
            ty if ty.is_integer() => Values::Integers(integers(column)?),
            ty if ty.is_floating() => {
                Values::Doubles(cast(column, &DataType::Float64)?.as_primitive().clone())
            }
            ty if ty.is_string() => {
                Values::Texts(cast(column, &DataType::Utf8View)?.as_string_view().clone())
            }
            ty if ty.is_binary() => {
                Values::Bytes(cast(column, &DataType::BinaryView)?.as_binary_view().clone())
            }
            DataType::List(_) => {
                let lists = column.as_list::<i32>();
                Values::Lists(lists.offsets().clone(), Box::new(Self::new(lists.values())?))
            }
            DataType::Map(..) => {
                let maps = column.as_map();
                Values::Lists(maps.offsets().clone(), Box::new(Self::new(maps.entries())?))
            }
            DataType::Struct(_) => {
                let fields = column.as_struct().columns().iter().map(|it| Self::new(it));
                Values::Rows(fields.collect::<Result<_>>()?)
            }
            ty => return exec_err!("the Trino dialect cannot read {ty}"),
        };
        Ok(Self { nulls: column.logical_nulls(), values })
    }

    #[inline(always)]
    pub fn get(&self, row: usize) -> Value<'_> {
        if self.nulls.as_ref().is_some_and(|it| it.is_null(row)) {
            return Value::Null;
        }
        match &self.values {
            Values::Booleans(it) => Value::Boolean(it.value(row)),
            Values::Integers(it) => Value::Integer(it.value(row)),
            Values::Decimals(it) => Value::Decimal(it.value(row)),
            Values::Doubles(it) => Value::Double(it.value(row)),
            Values::Texts(it) => Value::Text(it.value(row).into()),
            Values::Bytes(it) => Value::Bytes(it.value(row).into()),
            Values::Lists(offsets, items) => {
                items.list(offsets[row] as usize..offsets[row + 1] as usize)
            }
            Values::Rows(fields) => Self::row(fields, row),
        }
    }

    fn list(&self, places: Range<usize>) -> Owned {
        places.map(|at| self.get(at).owned()).collect()
    }

    fn row(fields: &[Self], row: usize) -> Owned {
        fields.iter().map(|it| it.get(row).owned()).collect()
    }
}

/// Each value is dropped before the next is made, unless they are nested.
pub fn write<'a>(
    values: impl ExactSizeIterator<Item = impl Borrow<Value<'a>>>,
    ty: &DataType,
) -> Result<ArrayRef> {
    Ok(match ty {
        DataType::Null => Arc::new(NullArray::new(values.count())),
        DataType::Boolean => {
            let booleans = values.map(|it| it.borrow().present().map(Value::boolean));
            Arc::new(booleans.collect::<BooleanArray>())
        }
        DataType::Decimal128(..) => {
            let decimals = values.map(|it| it.borrow().present().map(Value::decimal));
            Arc::new(decimals.collect::<Decimal128Array>().with_data_type(ty.clone()))
        }
        DataType::Float32 | DataType::Float64 => {
            let doubles = values.map(|it| it.borrow().present().map(Value::double));
            cast(&doubles.collect::<Float64Array>(), ty)?
        }
        DataType::Utf8View => {
            let mut texts = StringViewBuilder::with_capacity(values.len());
            values.for_each(|it| texts.append_option(it.borrow().present().map(Value::text)));
            Arc::new(texts.finish())
        }
        DataType::BinaryView => {
            let mut bytes = BinaryViewBuilder::with_capacity(values.len());
            values.for_each(|it| bytes.append_option(it.borrow().present().map(Value::bytes)));
            Arc::new(bytes.finish())
        }
        _ if ty.is_nested() => {
            write_nested(&values.map(|it| it.borrow().owned()).collect::<Vec<_>>(), ty)?
        }
        _ => {
            let integers = values.map(|it| it.borrow().present().map(Value::int));
            cast(&integers.collect::<Int64Array>(), ty)?
        }
    })
}

fn write_nested(values: &[Owned], ty: &DataType) -> Result<ArrayRef> {
    let each = || values.iter().map(|it| it.present());
    let nulls = || Some(each().map(|it| it.is_some()).collect::<NullBuffer>());
    let items = |ty: &DataType| -> Result<_> {
        let lists = each().map(|it| it.map_or(&[][..], Value::list));
        let items: Vec<&Value> = lists.clone().flatten().collect();
        Ok((OffsetBuffer::from_lengths(lists.map(<[_]>::len)), write(items.into_iter(), ty)?))
    };
    Ok(match ty {
        DataType::List(item) => {
            let (offsets, items) = items(item.data_type())?;
            Arc::new(ListArray::try_new(Arc::clone(item), offsets, items, nulls())?)
        }
        DataType::Map(entry, _) => {
            let (offsets, entries) = items(entry.data_type())?;
            let entries = entries.as_struct().clone();
            Arc::new(MapArray::try_new(Arc::clone(entry), offsets, entries, nulls(), false)?)
        }
        DataType::Struct(fields) => {
            let columns = fields.iter().enumerate().map(|(at, field)| {
                let parts = each().map(|it| it.map_or(const { &Value::Null }, |it| &it.list()[at]));
                write(parts, field.data_type())
            });
            Arc::new(StructArray::try_new(
                fields.clone(),
                columns.collect::<Result<_>>()?,
                nulls(),
            )?)
        }
        _ => return exec_err!("the Trino dialect cannot write {ty}"),
    })
}
