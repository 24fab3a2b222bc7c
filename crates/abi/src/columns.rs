//! Builds Arrow columns from encodings that are known to fit. Only bytes of a fixed width are
//! ever copied.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, BinaryViewArray, BooleanArray, ByteView, FixedSizeBinaryArray, Int32Array,
    Int64Array, ListArray, StringViewArray, StructArray, make_view,
};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::datatypes::{DataType, Field};

use crate::fit::{Word, items, locate, word};
use crate::rows::Rows;
use crate::types::{ADDRESS, Scalar, Type, WORD, fields};

/// Where a value starts: in which row of the source, and at which byte of that row.
#[derive(Clone, Copy)]
pub struct Place {
    pub row: usize,
    pub at: usize,
}

/// The column of the member whose head is `offset` bytes into each of `tuples`.
pub fn member(
    ty: &Type,
    offset: usize,
    source: &BinaryViewArray,
    tuples: &[Option<Place>],
) -> ArrayRef {
    let places = tuples.iter().map(|tuple| head(ty, offset, source, (*tuple)?));
    column(ty, source, &places.collect::<Vec<_>>())
}

fn head(ty: &Type, offset: usize, source: &BinaryViewArray, base: Place) -> Option<Place> {
    Some(Place { at: locate(ty, source.value(base.row), base.at, offset)?, ..base })
}

fn column(ty: &Type, source: &BinaryViewArray, places: &[Option<Place>]) -> ArrayRef {
    let rows = Rows::new(places.iter().map(Option::is_some).collect());
    let place = |index: usize| places[index];
    // Where the items at a place start, and how many they are.
    let contents = |len, index| {
        let Place { row, at } = place(index)?;
        let (at, count) = items(len, source.value(row), at)?;
        Some((Place { row, at }, count))
    };
    match ty {
        Type::Scalar(scalar) => scalars(*scalar, source, &rows, place),
        Type::Bytes => Arc::new(slices(source, &rows, |index| contents(None, index))),
        Type::String => Arc::new(text(slices(source, &rows, |index| contents(None, index)))),
        Type::Array { item, len } => {
            let (stride, mut all) = (item.head_bytes(), Vec::new());
            let offsets = OffsetBuffer::from_lengths((0..places.len()).map(|index| {
                let Some((start, count)) = contents(*len, index) else { return 0 };
                all.extend((0..count).map(|index| head(item, index * stride, source, start)));
                count
            }));
            let field = Arc::new(Field::new_list_field(item.data_type(), true));
            Arc::new(ListArray::new(field, offsets, column(item, source, &all), rows.nulls()))
        }
        Type::Tuple(members) => {
            let columns = members.iter().map(|m| member(&m.ty, m.offset, source, places));
            Arc::new(StructArray::new(fields(members), columns.collect(), rows.nulls()))
        }
    }
}

/// The word at the `place` of each of `rows`. One that is out of bounds gives zero or nothing.
pub fn scalars(
    scalar: Scalar,
    source: &BinaryViewArray,
    rows: &Rows,
    place: impl Fn(usize) -> Option<Place>,
) -> ArrayRef {
    if scalar.data_type() == DataType::BinaryView {
        let (skip, len) = scalar.bytes_in_word();
        let range = |index| place(index).map(|p| (Place { at: p.at + skip, ..p }, len));
        return Arc::new(slices(source, rows, range));
    }
    let words =
        rows.map(&[][..], |index| place(index).and_then(|p| source.value(p.row).get(p.at..)));
    dense(scalar, words.into_iter(), 0, rows.nulls())
}

/// The word `at` bytes into each value, as the scalar's [`Scalar::dense_type`]. One that is out of
/// bounds gives zero.
pub fn dense<'a>(
    scalar: Scalar,
    values: impl ExactSizeIterator<Item = &'a [u8]>,
    at: usize,
    nulls: Option<NullBuffer>,
) -> ArrayRef {
    fn last<const N: usize>(word: &Word) -> [u8; N] {
        *word.last_chunk().expect("no part is longer than its word")
    }
    let words = values.map(|value| word(value, at).unwrap_or(&[0; WORD]));
    let bytes = match scalar.dense_type() {
        DataType::Boolean => {
            let flags: Vec<_> = words.map(|word| word[WORD - 1] == 1).collect();
            return Arc::new(BooleanArray::new(flags.into(), nulls));
        }
        DataType::Int32 => {
            return Arc::new(Int32Array::new(
                words.map(last).map(i32::from_be_bytes).collect(),
                nulls,
            ));
        }
        DataType::Int64 => {
            return Arc::new(Int64Array::new(
                words.map(last).map(i64::from_be_bytes).collect(),
                nulls,
            ));
        }
        _ if scalar == Scalar::Address => {
            words.map(last::<ADDRESS>).collect::<Vec<_>>().into_flattened()
        }
        _ => match scalar.bytes_in_word() {
            (_, WORD) => words.copied().collect::<Vec<_>>().into_flattened(),
            (_, len) => words.flat_map(|word| &word[..len]).copied().collect(),
        },
    };
    Arc::new(FixedSizeBinaryArray::new(scalar.bytes_in_word().1 as i32, bytes.into(), nulls))
}

/// A view of each row's `range`, a place and a length. Equal ranges of equal views are equal.
#[expect(unsafe_code, reason = "validating the views would read every value a second time")]
fn slices(
    source: &BinaryViewArray,
    rows: &Rows,
    range: impl Fn(usize) -> Option<(Place, usize)>,
) -> BinaryViewArray {
    let views = rows.map(0, |index| {
        let (Place { row, at }, len) = range(index)?;
        let whole = ByteView::from(source.views()[row]);
        if at == 0 && len == whole.length as usize {
            return Some(whole.as_u128());
        }
        let bytes = source.value(row).get(at..at + len)?;
        Some(match bytes.first_chunk() {
            Some(prefix) if len > 12 => {
                let (prefix, offset) = (u32::from_le_bytes(*prefix), whole.offset + at as u32);
                ByteView { length: len as u32, prefix, offset, ..whole }.as_u128()
            }
            _ => make_view(bytes, 0, 0),
        })
    });
    let buffers = source.data_buffers().clone();
    // SAFETY: each view is inline, or lies within a value of `source` and names that value's
    // buffer. `rows` gives as many views as null bits.
    unsafe { BinaryViewArray::new_unchecked(views.into(), buffers, rows.nulls()) }
}

/// Invalid UTF-8 would make a Parquet file unreadable, so it is replaced.
fn text(bytes: BinaryViewArray) -> StringViewArray {
    let replaced = || bytes.iter().map(|value| value.map(String::from_utf8_lossy)).collect();
    bytes.clone().to_string_view().unwrap_or_else(|_| replaced())
}
