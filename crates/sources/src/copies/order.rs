//! Shows in one pass that a file repeats no row, if it has them in order. Most files do, and any other is compared.

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use itertools::{Itertools, izip};
use rebundle_model::Problem;
use rebundle_model::schema::SourceColumn;

use super::keys::trace_of;
use super::{hashes, index_of};
use crate::columns::{self, is_whole};

/// Of one transaction. It bounds the memory.
const MAX_CALLS: usize = 1 << 20;

/// Rows that rise by block and index repeat none. Nor do the calls of one index, if their addresses differ.
pub(crate) struct Order {
    index: Option<String>,
    trace: Option<String>,
    last: (i64, i64),
    /// The hashes of the addresses that the `last` block and index have had.
    calls: Vec<u64>,
    is_proof: bool,
}

impl Order {
    pub fn of(columns: &[SourceColumn]) -> Result<Self, Problem> {
        let (index, trace) = (index_of(columns), trace_of(columns).map(|it| it.name));
        let is_proof =
            columns::schema(index.as_slice())?.fields().iter().all(|it| is_whole(it.data_type()));
        Ok(Self { index: index.map(|it| it.name), trace, last: (-1, -1), calls: vec![], is_proof })
    }

    /// Those that it must be shown.
    pub fn columns(&self) -> impl Iterator<Item = &String> {
        self.index.iter().chain(&self.trace)
    }

    pub fn add(&mut self, batch: &RecordBatch, blocks: &[i64]) {
        self.is_proof = self.is_proof && self.follow(batch, blocks).is_some();
    }

    pub fn shows_no_copies(mut self) -> bool {
        self.is_proof && self.end_calls().is_some()
    }

    /// None unless the rows keep the order.
    fn follow(&mut self, batch: &RecordBatch, blocks: &[i64]) -> Option<()> {
        let Some(index) = &self.index else { return Some(()) };
        let indexes = cast(&batch[index], &DataType::Int64).ok();
        let indexes = indexes.filter(|it| it.null_count() == batch[index].logical_null_count())?;
        let calls = hashes(batch, self.trace.as_slice()).ok()?;
        for (&block, index, call) in izip!(blocks, indexes.as_primitive::<Int64Type>(), calls) {
            // A row without an index, such as a block's reward, is no copy of any in its file.
            let Some(index) = index else { continue };
            if index < 0 || (block, index) < self.last || self.calls.len() > MAX_CALLS {
                return None;
            } else if (block, index) > self.last {
                self.end_calls()?;
                self.last = (block, index);
            }
            self.calls.push(call);
        }
        Some(())
    }

    /// None if two are alike.
    fn end_calls(&mut self) -> Option<()> {
        self.calls.sort_unstable();
        self.calls.drain(..).tuple_windows().all(|(a, b)| a != b).then_some(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, Int64Array, StringViewArray};

    use super::*;

    /// Each row comes in a batch of its own.
    fn shows_no_copies(rows: &[(i64, Option<i64>, &str)]) -> bool {
        let batch = |(_, index, address): &(i64, Option<i64>, &str)| {
            let index: ArrayRef = Arc::new(Int64Array::from(vec![*index]));
            let address: ArrayRef = Arc::new(StringViewArray::from(vec![*address]));
            RecordBatch::try_from_iter([("transaction_index", index), ("trace_address", address)])
                .unwrap()
        };
        let columns = rebundle_columnar::unify([("", &*batch(&rows[0]).schema())]).unwrap();
        let mut order = Order::of(&columns).unwrap();
        rows.iter().for_each(|row| order.add(&batch(row), &[row.0]));
        order.shows_no_copies()
    }

    #[test]
    fn traces_have_no_copies_if_each_transactions_calls_are_together_and_differ() {
        let (a, b) = (Some(0), Some(1));
        let calls = [(1, a, ""), (1, a, "1"), (1, a, "0_1"), (1, b, ""), (1, None, ""), (2, a, "")];
        assert!(shows_no_copies(&calls));
        for (at, copy) in
            [(3, (1, a, "[0, 1]")), (4, (1, a, "1")), (6, (2, a, "")), (6, (1, b, ""))]
        {
            let mut rows = calls.to_vec();
            rows.insert(at, copy);
            assert!(!shows_no_copies(&rows), "{copy:?}");
        }
    }
}
