//! Blocks that no file stands for, in bundles that count as covered all the same.
//!
//! A missing file shows as a gap only if it took a whole bundle with it. Where files are smaller than
//! bundles or cross them, a run would write the bundle without that file's rows.

use rangemap::RangeSet;
use rebundle_model::{BlockRange, BundleSet};

use super::inspect::Inspected;

pub fn find(files: &[Inspected], covered: &BundleSet) -> Vec<BlockRange> {
    let mut claimed = RangeSet::new();
    for file in files {
        let Some(blocks) = file.covers else { continue };
        if file.named.is_some() {
            claimed.insert(blocks.start..blocks.end);
        } else {
            // Rows cannot tell a missing block from one without logs.
            claimed
                .extend(BundleSet::covering([blocks]).ranges().iter().map(|it| it.start..it.end));
        }
    }
    let mut holes = Vec::new();
    for BlockRange { start, end } in covered.ranges().iter().copied() {
        holes.extend(
            claimed.gaps(&(start..end)).map(|it| BlockRange { start: it.start, end: it.end }),
        );
    }
    holes
}
