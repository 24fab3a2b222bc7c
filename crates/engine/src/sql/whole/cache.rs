//! The decoded rows of the keys that have been looked for, misses included. Most of a chain's rows
//! have one of a few keys, so most probes are one search of a hash table.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, UInt64Array, new_empty_array};
use arrow::compute::{concat, interleave, take_arrays};
use arrow::datatypes::{Field, Schema};
use datafusion::error::Result;
use datafusion::physical_plan::aggregates::group_values::{GroupValues, new_group_values};
use datafusion::physical_plan::aggregates::order::GroupClustering;
use itertools::{Itertools, izip};
use rebundle_columnar::unpinned;

use super::indexed::Indexed;

pub struct Cache {
    keys: Box<dyn GroupValues>,
    /// By a key's number: its rows, which count through `old` and then `recent`.
    found: Vec<Range<usize>>,
    /// Likewise, the first round of the side's sought keys that has yet to note it.
    due: Vec<u32>,
    /// Two sets of columns, so that adding a few rows does not copy all.
    old: Vec<ArrayRef>,
    recent: Vec<ArrayRef>,
}

/// Gives each distinct row of such `columns` a number, from zero up.
fn numbering(columns: &[ArrayRef]) -> Result<Box<dyn GroupValues>> {
    let fields = columns.iter().map(|it| Field::new("", it.data_type().clone(), true));
    new_group_values(Arc::new(Schema::new(fields.collect_vec())), &GroupClustering::None)
}

impl Cache {
    pub fn new(side: &Indexed, keys: &[ArrayRef]) -> Result<Self> {
        let old = side.fields.iter().map(|it| new_empty_array(it.data_type())).collect_vec();
        Ok(Self {
            keys: numbering(keys)?,
            found: Vec::new(),
            due: Vec::new(),
            recent: old.clone(),
            old,
        })
    }

    pub fn bytes(&self) -> usize {
        let rows = self.old.iter().chain(&self.recent).map(|it| it.get_array_memory_size());
        self.keys.size()
            + self.found.capacity() * size_of::<(Range<usize>, u32)>()
            + rows.sum::<usize>()
    }

    /// For each row of `keys`, the numbers of the rows that match it.
    pub fn find(&mut self, side: &Indexed, keys: &[ArrayRef]) -> Result<Vec<Range<usize>>> {
        let (mut numbers, known) = (Vec::new(), self.found.len());
        self.keys.intern(keys, &mut numbers)?;
        if self.keys.len() > known {
            let mut examples = vec![0; self.keys.len() - known];
            for (row, number) in (0..).zip(&numbers).filter(|(_, it)| **it >= known) {
                examples[number - known] = row;
            }
            self.add(side, &take_arrays(keys, &UInt64Array::from(examples), None)?)?;
        }
        self.note(side, keys, &numbers)?;
        Ok(numbers.into_iter().map(|number| self.found[number].clone()).collect())
    }

    fn note(&mut self, side: &Indexed, keys: &[ArrayRef], numbers: &[usize]) -> Result<()> {
        let sought = side.sought.as_ref().map(|it| it.lock());
        let Some(mut sought) = sought.filter(|it| !it.is_full()) else { return Ok(()) };
        self.due.resize(self.found.len(), 0);
        let (next, mut examples) = (sought.round + 1, Vec::new());
        for (row, number) in (0..).zip(numbers) {
            if self.due[*number] < next {
                self.due[*number] = next;
                examples.push(row);
            }
        }
        if examples.is_empty() {
            return Ok(());
        }
        side.note(&take_arrays(keys, &UInt64Array::from(examples), None)?, &mut sought)
    }

    fn add(&mut self, side: &Indexed, keys: &[ArrayRef]) -> Result<()> {
        let (found, rows) = side.search(keys)?;
        let held = self.old[0].len() + self.recent[0].len();
        self.found.extend(found.into_iter().map(|it| held + it.start..held + it.end));
        let is_due = self.recent[0].len() + rows[0].len() > self.old[0].len() / 16;
        for (old, recent, new) in izip!(&mut self.old, &mut self.recent, rows) {
            if is_due {
                *old = concat(&[&**old, &**recent, &*new])?;
                *recent = new_empty_array(old.data_type());
            } else if !new.is_empty() {
                *recent = concat(&[&**recent, &*new])?;
            }
        }
        Ok(())
    }

    /// The columns of the rows with these numbers.
    pub fn gather(&self, rows: impl Iterator<Item = usize>) -> Result<Vec<ArrayRef>> {
        let in_old = self.old[0].len();
        let places =
            rows.map(|it| it.checked_sub(in_old).map_or((0, it), |at| (1, at))).collect_vec();
        let column = |(old, recent): (&ArrayRef, &ArrayRef)| {
            Ok(unpinned(&interleave(&[&**old, &**recent], &places)?))
        };
        self.old.iter().zip(&self.recent).map(column).collect()
    }
}
