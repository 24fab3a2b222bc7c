//! Refuses two files whose names claim the same blocks. Two extractions of one range need not agree
//! on its rows, so comparing those is not enough.

use itertools::Itertools;
use rebundle_model::{BlockRange, Problem};
use rebundle_sources::copies::refusal;

use super::inspect::Inspected;

pub fn refuse_by_name(files: &[Inspected]) -> Result<(), Problem> {
    let claims = files
        .iter()
        .filter_map(|file| Some((file.named.filter(|named| named.sole)?.blocks, file)))
        .sorted_by_key(|(blocks, _)| *blocks);
    for ((first, a), (second, b)) in claims.tuple_windows() {
        // Names with exclusive ends meet in one block. The rows decide that case.
        if second.start + 1 < first.end {
            let both = BlockRange { start: second.start, end: first.end.min(second.end) };
            let files = [a, b].map(|file| (&*file.name, &file.schema));
            return Err(refusal(files, &format!("blocks {both}")));
        }
    }
    Ok(())
}
