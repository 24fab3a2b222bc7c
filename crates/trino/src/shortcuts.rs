//! Computes an operation on whole columns, where that is plain arithmetic.
//!
//! A shortcut may give up, and the rows are then computed one by one. So it words no failure, and need
//! not know the rare cases. Only an operation that is null for any null argument may have one.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, ArrowPrimitiveType, BooleanBufferBuilder, PrimitiveArray};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::{ArrowNativeType, Decimal128Type, Float64Type, Int64Type};

use crate::columns::{Reader, Values, cast};
use crate::expr::{Expr, Form, Node};
use crate::types::Type;
use crate::value::{Owned, Value};

pub type Shortcut = Arc<dyn Fn(&Call) -> Option<ArrayRef> + Send + Sync>;

#[derive(Clone, Copy)]
pub struct Call<'a> {
    pub operands: &'a [Operand<'a>],
    rows: usize,
    gives: &'a Type,
    /// Whether a row that fails is null.
    pub is_tried: bool,
}

pub enum Operand<'a> {
    Column(ArrayRef),
    Constant(&'a Owned),
}

/// Why a row has no value.
#[derive(PartialEq, Eq)]
pub enum Miss {
    /// Trino fails too.
    Fails,
    Unknown,
}

/// The value of `body` for each row, if all of its operations have a shortcut, and none gives up.
pub fn take(body: &Expr, inputs: &[ArrayRef], rows: usize, is_tried: bool) -> Option<ArrayRef> {
    match &body.node {
        // A failure passes upward as a null does.
        Node::Form(Form::Try, tried) => take(&tried[0], inputs, rows, true),
        Node::Call(operation, operands) => {
            let shortcut = operation.shortcut.as_ref()?;
            let operands = operands.iter().map(|it| match &it.node {
                Node::Constant(value) => Some(Operand::Constant(value)),
                Node::Input(at) => Some(Operand::Column(Arc::clone(&inputs[*at]))),
                _ => take(it, inputs, rows, is_tried).map(Operand::Column),
            });
            let operands = &operands.collect::<Option<Vec<_>>>()?;
            shortcut(&Call { operands, rows, gives: &body.ty, is_tried })
        }
        _ => None,
    }
}

/// What a column's numbers are computed as.
pub trait Number: ArrowNativeType {
    type Arrow: ArrowPrimitiveType<Native = Self>;

    fn of_value(value: &Value) -> Option<Self>;
    fn of_column(values: Values) -> Option<PrimitiveArray<Self::Arrow>>;
}

impl Number for i64 {
    type Arrow = Int64Type;

    fn of_value(value: &Value) -> Option<Self> {
        if let Value::Integer(it) = value { Some(*it) } else { None }
    }

    fn of_column(values: Values) -> Option<PrimitiveArray<Int64Type>> {
        if let Values::Integers(it) = values { Some(it) } else { None }
    }
}

/// The digits of a decimal or of an integer.
impl Number for i128 {
    type Arrow = Decimal128Type;

    fn of_value(value: &Value) -> Option<Self> {
        if let Value::Decimal(it) = value {
            Some(*it)
        } else {
            i64::of_value(value).map(Self::from)
        }
    }

    fn of_column(values: Values) -> Option<PrimitiveArray<Decimal128Type>> {
        match values {
            Values::Decimals(it) => Some(it),
            other => Some(i64::of_column(other)?.unary(Self::from)),
        }
    }
}

impl Number for f64 {
    type Arrow = Float64Type;

    fn of_value(value: &Value) -> Option<Self> {
        if let Value::Double(it) = value { Some(*it) } else { None }
    }

    fn of_column(values: Values) -> Option<PrimitiveArray<Float64Type>> {
        if let Values::Doubles(it) = values { Some(it) } else { None }
    }
}

/// For an operation of one argument.
pub fn map<A: Number, B: Number>(
    step: impl Fn(A) -> Result<B, Miss> + Send + Sync + 'static,
) -> Shortcut {
    Arc::new(move |call| {
        let column = call.read::<A>(&call.operands[0])?;
        let values = &column.values()[..call.rows];
        call.finish::<B>(call.each(column.nulls().cloned(), |row| step(values[row]))?)
    })
}

/// For one that combines its arguments from the left.
pub fn fold<A: Number>(step: impl Fn(A, A) -> Result<A, Miss> + Send + Sync + 'static) -> Shortcut {
    Arc::new(move |call| {
        let (first, rest) = call.operands.split_first()?;
        let mut left = call.read::<A>(first)?;
        for right in rest {
            let right = call.read::<A>(right)?;
            let (a, b) = (&left.values()[..call.rows], &right.values()[..call.rows]);
            let nulls = NullBuffer::union(left.nulls(), right.nulls());
            left = call.each(nulls, |row| step(a[row], b[row]))?;
        }
        call.finish::<A>(left)
    })
}

/// For an operation that is its own `TRY`.
pub fn tried(shortcut: Shortcut) -> Shortcut {
    Arc::new(move |call| shortcut(&Call { is_tried: true, ..*call }))
}

impl Call<'_> {
    fn read<A: Number>(&self, operand: &Operand) -> Option<PrimitiveArray<A::Arrow>> {
        match operand {
            Operand::Column(column) => A::of_column(Reader::new(column).ok()?.values),
            Operand::Constant(it) => Some(PrimitiveArray::from_value(A::of_value(it)?, self.rows)),
        }
    }

    /// Rows that are null are computed too, from whatever their columns hold there.
    fn each<B: Number>(
        &self,
        nulls: Option<NullBuffer>,
        value: impl Fn(usize) -> Result<B, Miss>,
    ) -> Option<PrimitiveArray<B::Arrow>> {
        let (mut values, mut passed) =
            (vec![B::default(); self.rows], BooleanBufferBuilder::new(0));
        passed.append_n(self.rows, true);
        for (row, place) in values.iter_mut().enumerate() {
            match value(row) {
                Ok(value) => *place = value,
                Err(Miss::Fails) if self.is_tried => passed.set_bit(row, false),
                Err(_) if nulls.as_ref().is_some_and(|it| it.is_null(row)) => {}
                Err(_) => return None,
            }
        }
        let failed = Some(NullBuffer::new(BooleanBuffer::from(passed)));
        let failed = failed.filter(|it| it.null_count() > 0);
        let nulls = NullBuffer::union(nulls.as_ref(), failed.as_ref());
        Some(PrimitiveArray::new(values.into(), nulls))
    }

    fn finish<B: Number>(&self, column: PrimitiveArray<B::Arrow>) -> Option<ArrayRef> {
        match self.gives {
            Type::Decimal(..) => Some(Arc::new(column.with_data_type(self.gives.arrow()))),
            other => cast(&column, &other.arrow()).ok(),
        }
    }
}
