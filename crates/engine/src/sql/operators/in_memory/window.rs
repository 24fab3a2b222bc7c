//! Window functions for one step. Only their arguments are put in order, and the rows stay where they are.

use std::iter::zip;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use arrow::datatypes::SchemaRef;
use datafusion::error::Result;
use itertools::Itertools;

use super::held::{Held, is_identity};
use super::{Node, Step, encode_order};
use crate::batches::assemble;
use crate::sql::operators::sort::order_within;
use crate::sql::operators::window::Windows;

/// Gives the columns of its input, and then one for each function.
pub struct Window {
    /// Its first columns are the functions' arguments.
    pub input: Node,
    /// The places of the partition's keys among the input's columns.
    pub partition: Vec<usize>,
    /// Those arguments, and then the number of each row's partition.
    pub numbered: SchemaRef,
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
        let width = self.numbered.fields().len();
        let columns = rows.columns()[..width - 1].iter().cloned().chain([numbers]).collect_vec();
        let numbered = assemble(&self.numbered, columns, rows.num_rows())?;
        let by_key = table.keys.rows_by_key();
        let order = match self.functions.functions[0].order_by() {
            [] => by_key.rows,
            order => {
                let partitions = (0..table.keys.firsts.len() as u32).map(|it| by_key.places(it));
                order_within(&encode_order(order, &numbered)?, &by_key.rows, partitions)
            }
        };
        let sorted = Held::gather(&numbered, &order, &step.memory)?;
        drop((numbered, table));
        let all = self.functions.compute(vec![sorted.batch.clone()], Some(&step.memory))?;
        let results = all.project(&(width..all.num_columns()).collect_vec())?;
        let mut results = Held::new(results, &step.memory)?;
        if !is_identity(&order) {
            let mut places = vec![0; order.len()];
            zip(order, 0..).for_each(|(row, place)| places[row as usize] = place);
            results = Held::gather(&results, &places, &step.memory)?;
        }
        Held::beside(schema, [rows, results])
    }
}
