//! Shows a query's 256-bit numbers as numbers.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, RecordBatch, make_array};
use arrow::datatypes::{DataType, FieldRef, Schema};
use datafusion::error::Result;

use super::kind::Kind;
use super::stored::OutputKinds;
use crate::bytes::is_bytes;
use crate::numbers::digits;

impl OutputKinds {
    /// `batch` with the text of each number's digits in place of its word, at any depth.
    pub fn with_digits(&self, batch: &RecordBatch) -> Result<RecordBatch> {
        let Kind::Struct(kinds) = &self.0 else { unreachable!("a query gives columns") };
        let columns = kinds.iter().zip(batch.columns()).map(|((_, kind), it)| show(kind, it));
        let columns = columns.collect::<Result<Vec<_>>>()?;
        let fields = batch.schema_ref().fields().iter().zip(&columns);
        let fields: Vec<_> = fields.map(|(field, column)| holding(field, column)).collect();
        Ok(RecordBatch::try_new(Arc::new(Schema::new(fields)), columns)?)
    }
}

fn holding(field: &FieldRef, values: &ArrayRef) -> FieldRef {
    let field = field.as_ref().clone().with_nullable(true);
    Arc::new(field.with_data_type(values.data_type().clone()))
}

fn show(kind: &Kind, values: &ArrayRef) -> Result<ArrayRef> {
    let data = values.to_data();
    let child = |at: usize, kind: &Kind| show(kind, &make_array(data.child_data()[at].clone()));
    let (ty, children) = match values.data_type() {
        ty if is_bytes(ty)
            && let Some(signed) = kind.sign() =>
        {
            return digits(values, signed);
        }
        DataType::Struct(fields) => {
            let each = fields.iter().enumerate().map(|(at, it)| child(at, &kind.field(it.name())));
            let children = each.collect::<Result<Vec<_>>>()?;
            let fields = fields.iter().zip(&children).map(|(field, it)| holding(field, it));
            (DataType::Struct(fields.collect()), children)
        }
        DataType::List(item) => {
            let items = child(0, kind)?;
            (DataType::List(holding(item, &items)), vec![items])
        }
        _ => return Ok(Arc::clone(values)),
    };
    let children = children.iter().map(Array::to_data).collect();
    Ok(make_array(data.into_builder().data_type(ty).child_data(children).build()?))
}
