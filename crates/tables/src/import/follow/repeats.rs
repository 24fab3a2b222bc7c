//! Which blocks an exporter has written twice. Files without rows of them are the same on every fork, so this is
//! all that shows them to have been extracted after a reorg.

use std::collections::BTreeMap;
use std::time::SystemTime;

use itertools::Itertools;
use rebundle_model::{BlockRange, BlockSet};
use rebundle_sources::series::{Label, Series};

use super::orphans::File;

/// The files that a follower has seen near its source's end, though they may be gone or overwritten, and
/// where each ends.
#[derive(Default)]
pub struct Sightings(BTreeMap<Sighting, u64>);

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Sighting {
    series: Series,
    shard: String,
    start: u64,
    written: Option<SystemTime>,
}

impl Sightings {
    /// Forgets those that end before the `horizon`.
    pub fn add(&mut self, files: &[File], horizon: u64) {
        for File { extract, written, .. } in files {
            let Label { series, shard, .. } = extract.label.clone();
            let sighting = Sighting { series, shard, start: extract.span.start, written: *written };
            // The next file may show that its name leaves out its last block.
            self.0.insert(sighting, extract.reach());
        }
        self.0.retain(|_, end| horizon < *end);
    }

    pub fn repeated(&self) -> BlockSet {
        let mut repeated = Vec::new();
        for (_, own) in &self.0.iter().chunk_by(|(it, _)| (&it.series, &it.shard)) {
            let mut reach = 0;
            for (&Sighting { start, .. }, &end) in own {
                repeated.extend((start < reach).then(|| BlockRange { start, end: end.min(reach) }));
                reach = reach.max(end);
            }
        }
        repeated.into()
    }
}
