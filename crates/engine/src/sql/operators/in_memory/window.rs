//! Window functions for one step. Partitions keep the order in which they first come, so rows that
//! are together and in order already are not moved.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use arrow::datatypes::SchemaRef;
use datafusion::error::Result;
use datafusion::physical_expr::PhysicalSortExpr;
use itertools::Itertools;

use super::held::Held;
use super::{Node, Step, encode_order};
use crate::batches::assemble;
use crate::sql::operators::sort::order;
use crate::sql::operators::window::Windows;

pub struct Window {
    pub input: Node,
    /// The places of the partition's keys among the input's columns.
    pub partition: Vec<usize>,
    /// The input's columns, and then the number of each row's partition.
    pub numbered: SchemaRef,
    /// By that number, and then as the functions ask.
    pub order: Vec<PhysicalSortExpr>,
    pub functions: Windows,
}

impl Window {
    pub async fn run(&self, schema: &SchemaRef, step: &Step) -> Result<Held> {
        let rows = self.input.run(step).await?;
        if rows.num_rows() == 0 {
            return Held::new(RecordBatch::new_empty(Arc::clone(schema)), &step.memory);
        }
        let table = step.number(rows.project(&self.partition)?.columns())?;
        let numbers: ArrayRef = Arc::new(UInt32Array::from(table.keys.numbers.clone()));
        let columns = rows.columns().iter().cloned().chain([numbers]).collect_vec();
        let numbered = assemble(&self.numbered, columns, rows.num_rows())?;
        let (keys, (_, together)) =
            (encode_order(&self.order, &numbered)?, table.keys.rows_by_key());
        // A chain's rows mostly come in the order that a window asks for.
        let is_sorted = together.is_sorted_by_key(|row| keys.row(*row as usize));
        let order = if is_sorted { together } else { order(&keys) };
        drop(keys);
        let sorted = Held::gather(&numbered, &order, &step.memory)?;
        drop((rows, numbered, table));
        Held::new(
            self.functions.compute(vec![sorted.batch.clone()], Some(&step.memory))?,
            &step.memory,
        )
    }
}
