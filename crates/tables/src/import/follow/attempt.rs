//! One way for a follower to import its next files.

use std::fmt;

use rebundle_model::chains::Fingerprint;

use super::extract::Extract;
use super::source::Source;

#[derive(Clone, Default)]
pub struct Attempt {
    /// With none and no block, it only ends the source's doubts.
    pub files: Vec<Extract>,
    pub from_block: Option<u64>,
}

impl fmt::Debug for Attempt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}", self.identity())
    }
}

impl Attempt {
    pub fn identity(&self) -> (Vec<String>, Option<u64>) {
        (self.files.iter().map(|it| it.name.clone()).collect(), self.from_block)
    }

    /// Whether it takes a hash from the source, and keeps a later one. The new fork's later files may then have been
    /// appended to the old, so that their hashes cover nothing.
    pub fn mends_a_mix(&self, source: &Source) -> bool {
        let from = self.from_block.unwrap_or(u64::MAX);
        let own = source.files.iter().flat_map(|it| it.hashes_from(from));
        own.filter(|it| !self.has(*it)).min().is_some_and(|(lost, _)| {
            self.files.iter().flat_map(|it| it.hashes_from(lost)).any(|it| source.has(it))
        })
    }

    fn has(&self, (block, hash): (u64, Fingerprint)) -> bool {
        self.files.iter().any(|it| it.read.blocks.get(&block) == Some(&hash))
    }
}
