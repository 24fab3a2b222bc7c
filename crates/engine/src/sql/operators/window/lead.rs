//! `lead ... IGNORE NULLS` over a long partition, which it reads ahead of the output by itself.
//!
//! DataFusion's holds all rows, and looks through the later ones for each row that has no value to find.

use std::collections::VecDeque;

use arrow::array::{ArrayRef, RecordBatch, UInt64Array};
use arrow::compute::{concat, filter, is_not_null, take};
use datafusion::error::Result;
use datafusion::physical_plan::windows::WindowExpr;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rebundle_columnar::unpinned;

use super::kernels::{offset, standard};
use crate::sql::operators::bounded::Rows;

pub struct Lead {
    ahead: Rows,
    /// The values there that are not null, without those that no row will get any more.
    found: VecDeque<ArrayRef>,
    /// The place among them of the one that a row gets, unless it has a value itself.
    next: usize,
}

impl Lead {
    /// `None` for any other function.
    pub fn new(function: &dyn WindowExpr) -> Option<Self> {
        let call = standard(function)
            .filter(|it| matches!(it.fun().name(), "lag" | "lead") && it.ignore_nulls())?;
        let next = usize::try_from(offset(call)?).ok()?.checked_sub(1)?;
        Some(Self { ahead: stream::empty().boxed(), found: VecDeque::new(), next })
    }

    pub fn read_from(&mut self, partition: Rows) {
        self.ahead = partition.fuse().boxed();
    }

    /// For the partition's next `rows`.
    pub async fn values(
        &mut self,
        function: &dyn WindowExpr,
        rows: &RecordBatch,
    ) -> Result<ArrayRef> {
        let has_value = is_not_null(&function.evaluate_args(rows)?[0])?;
        let count = self.find(function, has_value.true_count()).await?;
        // A row that is alone has no neighbour.
        let default = function.evaluate(&rows.slice(0, 1))?;
        let all = concat(&self.found.iter().chain([&default]).map(AsRef::as_ref).collect_vec())?;
        let picks = has_value.values().iter().map(|has_value| {
            self.next += usize::from(has_value);
            self.next.min(count) as u64
        });
        Ok(unpinned(&take(&all, &UInt64Array::from_iter_values(picks), None)?))
    }

    /// Reads on until it has the next value and so many `more`, if there are as many. Says how many it holds.
    async fn find(&mut self, function: &dyn WindowExpr, more: usize) -> Result<usize> {
        let mut count: usize = self.found.iter().map(|it| it.len()).sum();
        loop {
            while let Some(passed) = self.found.pop_front_if(|it| it.len() <= self.next) {
                (self.next, count) = (self.next - passed.len(), count - passed.len());
            }
            if count > self.next + more {
                return Ok(count);
            }
            let Some(rows) = self.ahead.try_next().await? else { return Ok(count) };
            let values = function.evaluate_args(&rows)?.swap_remove(0);
            let found = filter(&values, &is_not_null(&values)?)?;
            count += found.len();
            self.found.push_back(unpinned(&found));
        }
    }
}
