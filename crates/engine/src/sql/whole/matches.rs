//! The rows of a side that each of some probes has matched.

use std::iter::zip;
use std::ops::Range;

use arrow::array::{ArrayRef, new_empty_array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::concat;
use arrow::datatypes::Fields;
use datafusion::error::Result;
use itertools::Itertools;
use rebundle_abi::dense::cast_layout;
use rebundle_kernels::{NULL, take};

pub struct Matches {
    /// Where each probe's begin in `rows`, and then where the last one's end.
    pub starts: Vec<u32>,
    /// Places among the `values`.
    pub rows: Vec<u32>,
    /// In any layout.
    values: Vec<ArrayRef>,
}

impl Matches {
    /// None so far, with room for so many `probes`.
    pub fn among(values: Vec<ArrayRef>, probes: usize) -> Self {
        let mut starts = Vec::with_capacity(probes + 1);
        starts.push(0);
        Self { starts, rows: Vec::with_capacity(probes), values }
    }

    /// Those of the next probe.
    #[inline(always)]
    pub fn push(&mut self, rows: Range<usize>) {
        self.rows.extend(rows.start as u32..rows.end as u32);
        self.starts.push(self.rows.len() as u32);
    }

    /// Each probe's places in `rows`.
    pub fn each(&self) -> impl Iterator<Item = Range<usize>> {
        self.starts.windows(2).map(|it| it[0] as usize..it[1] as usize)
    }

    /// Null for each probe that has none.
    pub fn nulls(&self) -> NullBuffer {
        let has_any = |at: usize| self.starts[at] < self.starts[at + 1];
        BooleanBuffer::collect_bool(self.starts.len() - 1, has_any).into()
    }

    /// The values of every match, as these `fields`.
    pub fn all(&self, fields: &Fields) -> Result<Vec<ArrayRef>> {
        self.gather(&self.rows, fields)
    }

    /// Those of each probe's first, or nulls.
    pub fn firsts(&self, fields: &Fields) -> Result<Vec<ArrayRef>> {
        let first = |it: Range<usize>| if it.is_empty() { NULL } else { self.rows[it.start] };
        self.gather(&self.each().map(first).collect_vec(), fields)
    }

    fn gather(&self, rows: &[u32], fields: &Fields) -> Result<Vec<ArrayRef>> {
        let values = take(&self.values, rows)?;
        zip(values, fields).map(|(it, field)| cast_layout(&it, field.data_type())).collect()
    }

    /// Keeps those whose places in `rows` have `passed`.
    pub fn retain(&mut self, passed: &BooleanBuffer) {
        let (mut start, mut kept) = (0, 0);
        for end in &mut self.starts[1..] {
            kept += (start..*end).filter(|at| passed.value(*at as usize)).count() as u32;
            (start, *end) = (*end, kept);
        }
        self.rows = passed.set_indices().map(|at| self.rows[at]).collect();
    }

    /// With a copy of just its own values, so that it keeps no others in memory.
    pub fn detached(self, fields: &Fields) -> Result<Self> {
        Ok(Self { values: self.all(fields)?, rows: (0..self.rows.len() as u32).collect(), ..self })
    }

    /// Of so many `probes`. Each of the [detached](Self::detached) `parts` comes with the places of its own.
    pub fn merge(probes: usize, parts: &[(Vec<u32>, Self)], fields: &Fields) -> Result<Self> {
        let (mut found, mut before) = (vec![0..0; probes], 0);
        for (places, part) in parts {
            for (place, own) in zip(places, part.each()).filter(|it| !it.1.is_empty()) {
                found[*place as usize] = before + own.start..before + own.end;
            }
            before += part.rows.len();
        }
        let column = |(at, field): (usize, &arrow::datatypes::FieldRef)| match parts {
            [] => Ok(new_empty_array(field.data_type())),
            _ => concat(&parts.iter().map(|it| &*it.1.values[at]).collect_vec()),
        };
        let mut all = Self::among(fields.iter().enumerate().map(column).try_collect()?, probes);
        found.into_iter().for_each(|it| all.push(it));
        Ok(all)
    }
}
