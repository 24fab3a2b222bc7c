//! Tells the overlap of two exports without a key from rows that are equal by chance.

use std::collections::BTreeSet;

use rebundle_model::BlockRange;

/// So many distinct rows in a row are not all in two shards by chance.
const COPIED_ROWS: usize = 32;

/// Two files, and a block of which they hold the same rows.
pub type Example = (u32, u32, u64);

/// Successive blocks whose every row is there twice. Its methods fail if that is no chance.
#[derive(Default)]
pub struct Stretch {
    first: Option<Example>,
    last: u64,
    rows: usize,
    /// Those of the files that have its rows.
    bounds: BTreeSet<BlockRange>,
}

impl Stretch {
    /// Adds a block with so many distinct `rows`.
    pub fn add(
        &mut self,
        example: Example,
        rows: usize,
        bounds: impl Iterator<Item = BlockRange>,
    ) -> Result<(), Example> {
        let first = *self.first.get_or_insert(example);
        (self.last, self.rows) = (example.2, self.rows + rows);
        self.bounds.extend(bounds);
        if self.rows >= COPIED_ROWS { Err(first) } else { Ok(()) }
    }

    /// However short it is, it is a seam if some of its files end in it and all the others begin.
    /// The shards of one export go on past their equal rows, or all begin or end together.
    pub fn end(&mut self) -> Result<(), Example> {
        let Self { first: Some(first), last, bounds, .. } = std::mem::take(self) else {
            return Ok(());
        };
        let sides = || bounds.iter().map(|it| (it.start < first.2, last + 1 < it.end));
        let has = |side| sides().any(|it| it == side);
        let is_seam = has((true, false)) && has((false, true)) && !has((true, true));
        if is_seam { Err(first) } else { Ok(()) }
    }
}
