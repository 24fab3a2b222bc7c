//! The true size of arrays, at any depth.
//!
//! An array's own size is no guide: a few views may pin a whole page, or all repeat one huge value.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, GenericByteViewArray, GenericListArray, MapArray, OffsetSizeTrait,
    StructArray, make_array,
};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{ByteViewType, DataType};

/// A view holds a value of up to this many bytes itself.
const INLINE_BYTES: usize = 12;

/// What the bytes of a text or binary view are counted for.
#[derive(Clone, Copy)]
pub enum Scale {
    /// A tight copy in memory.
    Memory,
    /// A copy that shares them with the original.
    Shared,
    /// A file, before encoding.
    File,
}

/// The bytes of these rows of `columns`.
pub fn weight(columns: &[ArrayRef], rows: Range<usize>, scale: Scale) -> usize {
    columns.iter().map(|column| weigh(column, rows.clone(), scale)).sum()
}

/// How many of the first `rows` weigh at most `limit` bytes, or else one row. Also their weight.
pub fn light_rows(
    columns: &[ArrayRef],
    mut rows: Range<usize>,
    limit: usize,
    scale: Scale,
) -> (usize, usize) {
    loop {
        let bytes = weight(columns, rows.clone(), scale);
        if bytes <= limit || rows.len() <= 1 {
            return (rows.len(), bytes);
        }
        rows.end = rows.start + rows.len() / 2;
    }
}

fn weigh(array: &dyn Array, rows: Range<usize>, scale: Scale) -> usize {
    fn within<O: OffsetSizeTrait>(offsets: &[O], rows: &Range<usize>) -> Range<usize> {
        offsets[rows.start].as_usize()..offsets[rows.end].as_usize()
    }
    let viewed = |views: &[u128]| -> usize {
        let lengths = views[rows.clone()].iter().map(|view| *view as u32 as usize);
        match scale {
            Scale::Memory => {
                16 * rows.len() + lengths.filter(|it| *it > INLINE_BYTES).sum::<usize>()
            }
            Scale::Shared => 16 * rows.len(),
            Scale::File => 4 * rows.len() + lengths.sum::<usize>(),
        }
    };
    let items = |values: &dyn Array, items| rows.len() + weigh(values, items, scale);
    match array.data_type() {
        DataType::Binary => {
            4 * rows.len() + within(array.as_binary::<i32>().offsets(), &rows).len()
        }
        DataType::Utf8 => 4 * rows.len() + within(array.as_string::<i32>().offsets(), &rows).len(),
        DataType::BinaryView => viewed(array.as_binary_view().views()),
        DataType::Utf8View => viewed(array.as_string_view().views()),
        DataType::FixedSizeBinary(width) => rows.len() * *width as usize,
        DataType::List(_) => {
            let list = array.as_list::<i32>();
            items(list.values(), within(list.offsets(), &rows))
        }
        DataType::LargeList(_) => {
            let list = array.as_list::<i64>();
            items(list.values(), within(list.offsets(), &rows))
        }
        DataType::FixedSizeList(_, size) => {
            let (values, size) = (array.as_fixed_size_list().values(), *size as usize);
            items(values, rows.start * size..rows.end * size)
        }
        DataType::Map(..) => {
            items(array.as_map().entries(), within(array.as_map().offsets(), &rows))
        }
        DataType::Struct(_) => weight(array.as_struct().columns(), rows, scale),
        DataType::LargeBinary | DataType::LargeUtf8 => {
            array.slice(rows.start, rows.len()).to_data().get_slice_memory_size().unwrap_or(0)
        }
        other => rows.len() * other.primitive_width().unwrap_or(1),
    }
}

/// Copies the views that pin more than they show, so that the array can be kept, counted or spilled.
pub fn unpinned(array: &ArrayRef) -> ArrayRef {
    tight(array).unwrap_or_else(|| Arc::clone(array))
}

/// `None` if it pins nothing more.
fn tight(array: &dyn Array) -> Option<ArrayRef> {
    match array.data_type() {
        DataType::BinaryView => tight_views(array.as_binary_view()),
        DataType::Utf8View => tight_views(array.as_string_view()),
        DataType::List(_) => tight_list(array.as_list::<i32>()),
        DataType::LargeList(_) => tight_list(array.as_list::<i64>()),
        DataType::Map(field, is_sorted) => {
            let map = array.as_map();
            let (offsets, entries) = tight_items(map.offsets(), map.entries())?;
            let (entries, nulls) = (entries.as_struct().clone(), map.nulls().cloned());
            Some(Arc::new(MapArray::new(Arc::clone(field), offsets, entries, nulls, *is_sorted)))
        }
        DataType::FixedSizeList(..) => {
            let values = tight(array.as_fixed_size_list().values())?;
            let data = array.to_data().into_builder().child_data(vec![values.to_data()]);
            Some(make_array(data.build().expect("only the buffers of its values have changed")))
        }
        DataType::Struct(fields) => {
            let old = array.as_struct().columns();
            let new: Vec<_> = old.iter().map(unpinned).collect();
            let is_same = old.iter().zip(&new).all(|(old, new)| Arc::ptr_eq(old, new));
            let nulls = array.nulls().cloned();
            (!is_same).then(|| Arc::new(StructArray::new(fields.clone(), new, nulls)) as _)
        }
        _ => None,
    }
}

fn tight_views<T: ByteViewType + ?Sized>(views: &GenericByteViewArray<T>) -> Option<ArrayRef> {
    let pinned: usize = views.data_buffers().iter().map(|it| it.capacity().max(it.len())).sum();
    (pinned > views.total_buffer_bytes_used()).then(|| Arc::new(views.gc()) as _)
}

fn tight_list<O: OffsetSizeTrait>(list: &GenericListArray<O>) -> Option<ArrayRef> {
    let (offsets, values) = tight_items(list.offsets(), list.values())?;
    let (field, _, _, nulls) = list.clone().into_parts();
    Some(Arc::new(GenericListArray::new(field, offsets, values, nulls)))
}

/// A slice of a list still has the items of all rows.
fn tight_items<O: OffsetSizeTrait>(
    offsets: &OffsetBuffer<O>,
    items: &dyn Array,
) -> Option<(OffsetBuffer<O>, ArrayRef)> {
    let (start, end) = (offsets[0].as_usize(), offsets[offsets.len() - 1].as_usize());
    let items = tight(&items.slice(start, end - start))?;
    Some((OffsetBuffer::from_lengths(offsets.lengths()), items))
}
