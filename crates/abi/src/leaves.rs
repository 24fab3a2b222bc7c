//! Writes values as digits before a cast to a number, also inside lists, structs and maps.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, make_array, new_empty_array};
use arrow::datatypes::{DataType, FieldRef};
use datafusion::error::Result;
use datafusion::logical_expr::{ColumnarValue, Expr, Volatility, create_udf};

#[derive(Clone, Copy)]
pub struct Leaves {
    pub name: &'static str,
    /// Whether a plain value needs it on its way from the first type to the second.
    pub applies: fn(&DataType, &DataType) -> bool,
    pub convert: fn(&ArrayRef) -> Result<ArrayRef>,
}

impl Leaves {
    /// Readies `value`, of type `from`, for its cast to `to`. Whether any part of it needed that.
    pub fn before_cast(self, value: &mut Expr, from: &DataType, to: &DataType) -> Result<bool> {
        if !self.reaches(from, to) {
            return Ok(false);
        }
        let (name, to) = (format!("{}[{to}]", self.name), to.clone());
        let ty = self.in_array(&new_empty_array(from), &to)?.data_type().clone();
        let convert = Arc::new(move |arguments: &[ColumnarValue]| {
            Ok(self.in_array(&ColumnarValue::values_to_arrays(arguments)?[0], &to)?.into())
        });
        let function = create_udf(&name, vec![from.clone()], ty, Volatility::Immutable, convert);
        *value = function.call(vec![std::mem::take(value)]);
        Ok(true)
    }

    /// Whether any part of a value needs it.
    pub fn reaches(self, from: &DataType, to: &DataType) -> bool {
        (self.applies)(from, to)
            || parts(from, to).any(|(part, to)| self.reaches(part.data_type(), to))
    }

    fn in_array(self, values: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
        let from = values.data_type();
        if (self.applies)(from, to) {
            return (self.convert)(values);
        }
        if !self.reaches(from, to) {
            return Ok(Arc::clone(values));
        }
        let (data, mut fields, mut children) = (values.to_data(), Vec::new(), Vec::new());
        for ((field, to), child) in parts(from, to).zip(data.child_data()) {
            let child = self.in_array(&make_array(child.clone()), to)?;
            fields.push(Arc::new(field.as_ref().clone().with_data_type(child.data_type().clone())));
            children.push(child.to_data());
        }
        let ty = match from {
            DataType::Struct(_) => DataType::Struct(fields.into()),
            DataType::Map(_, is_sorted) => DataType::Map(fields.remove(0), *is_sorted),
            DataType::FixedSizeList(_, len) => DataType::FixedSizeList(fields.remove(0), *len),
            DataType::LargeList(_) => DataType::LargeList(fields.remove(0)),
            _ => DataType::List(fields.remove(0)),
        };
        Ok(make_array(data.into_builder().data_type(ty).child_data(children).build()?))
    }
}

/// Each field of `from`, and the type that a cast to `to` gives it.
fn parts<'a>(
    from: &'a DataType,
    to: &'a DataType,
) -> impl Iterator<Item = (&'a FieldRef, &'a DataType)> {
    fields(from).iter().enumerate().map(move |(at, field)| {
        let named = fields(to).iter().find(|it| it.name() == field.name());
        (field, named.or(fields(to).get(at)).unwrap_or(field).data_type())
    })
}

fn fields(ty: &DataType) -> &[FieldRef] {
    use DataType::{FixedSizeList, LargeList, List, Map, Struct};
    match ty {
        Struct(fields) => fields,
        List(one) | LargeList(one) | FixedSizeList(one, _) | Map(one, _) => {
            std::slice::from_ref(one)
        }
        _ => &[],
    }
}
