//! Which rows of a stretch of a row group each lane takes. A lane is the routes that have the same
//! predicates.

use std::ops::Range;

use arrow::array::BooleanBufferBuilder;
use arrow::buffer::BooleanBuffer;
use rebundle_kernels::set_places;

/// Rows are numbered within the row group.
#[derive(Default)]
pub(super) struct Selection {
    pub rows: Range<usize>,
    /// For each lane, a bit for each of `rows`.
    masks: Vec<BooleanBuffer>,
    /// The same as selection vectors, counted from the start of `rows`.
    vectors: Vec<Vec<u32>>,
    any: Option<BooleanBuffer>,
}

impl Selection {
    pub fn new(rows: Range<usize>, masks: Vec<BooleanBuffer>) -> Self {
        let vectors = masks.iter().map(set_places).collect();
        let any = masks.iter().cloned().reduce(|any, mask| &any | &mask);
        Self { rows, masks, vectors, any }
    }

    /// The end of the longest stretch from `start` in which the routes take `count` distinct rows.
    pub fn end_after(&self, start: usize, count: usize) -> usize {
        let rest = |any| extent(&self.slice(any, start..self.rows.end), count);
        self.any.as_ref().map_or(self.rows.end, |any| start + rest(any))
    }

    pub fn mask(&self, lane: usize, rows: Range<usize>) -> BooleanBuffer {
        self.slice(&self.masks[lane], rows)
    }

    /// Those of `rows` that any of `lanes` takes.
    pub fn union(&self, lanes: impl Iterator<Item = usize>, rows: &Range<usize>) -> BooleanBuffer {
        let masks = lanes.map(|lane| self.mask(lane, rows.clone()));
        masks.reduce(|a, b| &a | &b).unwrap_or_else(|| BooleanBuffer::new_unset(rows.len()))
    }

    /// Those of `rows` that a lane takes, counted from the first of them.
    pub fn within(
        &self,
        lane: usize,
        rows: Range<usize>,
    ) -> impl ExactSizeIterator<Item = u32> + Clone {
        let [start, end] = [rows.start, rows.end].map(|row| (row - self.rows.start) as u32);
        let vector = &self.vectors[lane];
        let [from, to] = [start, end].map(|bound| vector.partition_point(|row| *row < bound));
        vector[from..to].iter().map(move |row| row - start)
    }

    fn slice(&self, mask: &BooleanBuffer, rows: Range<usize>) -> BooleanBuffer {
        mask.slice(rows.start - self.rows.start, rows.len())
    }
}

/// The length of the longest start of `bits` that has at most `count` of them set.
pub(super) fn extent(bits: &BooleanBuffer, count: usize) -> usize {
    let mut left = count;
    for (word, start) in bits.bit_chunks().iter_padded().zip((0..).step_by(64)) {
        match left.checked_sub(word.count_ones() as usize) {
            Some(rest) => left = rest,
            None => return bits.find_nth_set_bit_position(start, left + 1) - 1,
        }
    }
    bits.len()
}

/// Of `len` bits, sets those of `places` that are `chosen`.
pub(super) fn from_places(places: &[u32], chosen: &BooleanBuffer, len: usize) -> BooleanBuffer {
    if places.len() == len {
        return chosen.clone();
    }
    let mut bits = BooleanBufferBuilder::new(len);
    bits.append_n(len, false);
    chosen.set_indices().for_each(|at| bits.set_bit(places[at] as usize, true));
    bits.build()
}
