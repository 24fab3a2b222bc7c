//! Which files that overlap go into one import. Shards must, and two copies of some rows must not. Only the
//! import can tell them apart, so a follower tries one choice after another.

use itertools::Itertools;

use super::extract::Extract;

#[derive(Clone, Copy)]
pub enum Overlaps {
    All,
    OfShards,
    None,
}

impl Overlaps {
    fn allow(self, a: &Extract, b: &Extract) -> bool {
        let blocks = |it: &Extract| {
            let (start, end) =
                (a.span.start.max(b.span.start), a.current().end.min(b.current().end));
            it.hashes_from(start).map(|it| it.0).take_while(|it| *it < end).collect_vec()
        };
        let are_shares = a.label.is_share && b.label.is_share && a.label.series != b.label.series;
        !a.overlaps(b)
            || match self {
                Self::All => true,
                Self::OfShards => are_shares || a.span == b.span || blocks(a) != blocks(b),
                Self::None => false,
            }
    }

    /// Of `files` in the order of their blocks. None comes after the blocks that only one which is left out has.
    pub fn choose(self, files: &[&Extract]) -> Vec<Extract> {
        let (mut chosen, mut reach, mut left_out) = (Vec::<Extract>::new(), 0, 0);
        for &file in files {
            let start = file.span.start;
            if reach <= start && reach < left_out {
                break;
            } else if reach <= start || chosen.iter().all(|it| self.allow(it, file)) {
                reach = reach.max(file.current().end);
                chosen.push(file.clone());
            } else {
                left_out = left_out.max(file.current().end);
            }
        }
        chosen
    }
}
