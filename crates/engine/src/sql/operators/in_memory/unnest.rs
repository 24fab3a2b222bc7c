//! `unnest` for one step. Where each row has one item, as after a join to prices, nothing is copied.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, AsArray, ListArray, RecordBatch};
use arrow::datatypes::SchemaRef;
use datafusion::common::UnnestOptions;
use datafusion::error::Result;
use itertools::Itertools;
use rebundle_kernels::NULL;

use super::held::Held;
use super::{Node, Step};
use crate::batches::assemble;

/// Gives the columns of its input, with an item in the place of each list.
pub struct Unnest {
    /// Its first so many columns are the `lists`, which are opened side by side.
    pub input: Node,
    pub lists: usize,
    pub options: UnnestOptions,
}

impl Unnest {
    pub async fn run(&self, schema: &SchemaRef, step: &Step) -> Result<Held> {
        let rows = self.input.run(step).await?;
        let lists = rows.columns()[..self.lists].iter().map(|it| it.as_list::<i32>()).collect_vec();
        let length = |list: &ListArray, row| match list.is_valid(row) {
            true => items(list, row).len().max(self.options.expand_empty_as_null().into()),
            false => self.options.preserve_nulls().into(),
        };
        let longest = |row| lists.iter().map(|it| length(it, row)).fold(0, usize::max);
        let lengths = (0..rows.num_rows()).map(longest).collect_vec();
        let (count, memory) = (lengths.iter().sum::<usize>(), step.memory.new_empty());
        memory.try_grow(count * size_of::<[u32; 2]>())?;
        let gather = |batch: RecordBatch, place: &dyn Fn(&mut Vec<u32>)| {
            let mut places = Vec::with_capacity(count);
            place(&mut places);
            Held::gather(&batch, &places, &memory)
        };

        let mut parts = Vec::new();
        for (at, list) in lists.iter().enumerate() {
            let (values, alone) = (list.values(), Arc::new(schema.project(&[at])?));
            parts.push(gather(
                assemble(&alone, vec![Arc::clone(values)], values.len())?,
                &|places| {
                    for (row, length) in lengths.iter().enumerate() {
                        places
                            .extend(items(list, row).chain(std::iter::repeat(NULL)).take(*length));
                    }
                },
            )?);
        }
        let others = rows.project(&(self.lists..rows.num_columns()).collect_vec())?;
        parts.push(gather(others, &|places| {
            (0..).zip(&lengths).for_each(|(row, length)| places.resize(places.len() + length, row));
        })?);
        Held::beside(schema, parts)
    }
}

/// Their places among the list's values.
fn items(list: &ListArray, row: usize) -> Range<u32> {
    let offsets = list.value_offsets();
    if list.is_valid(row) { offsets[row] as u32..offsets[row + 1] as u32 } else { 0..0 }
}
