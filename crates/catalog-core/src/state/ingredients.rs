//! All that decides a run's rows, through any tables, but for how far each import's chain has got.

use std::collections::BTreeMap;

use rebundle_model::BundleSet;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use xxhash_rust::xxh3::xxh3_64;

use crate::state::ancestry::unite;

/// From the hash of each function, lookup and import to the bundles that it went into.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Ingredients(BTreeMap<u64, BundleSet>);

impl Ingredients {
    pub(crate) fn add(&mut self, name: &str, bundles: &BundleSet) {
        unite(&mut self.0, xxh3_64(name.as_bytes()), bundles);
    }

    pub(crate) fn inherit(&mut self, other: &Self, bundles: &BundleSet) {
        for (hash, its) in &other.0 {
            unite(&mut self.0, *hash, &its.intersection(bundles));
        }
    }

    /// Where each of `other`'s begins matters too. Appends and retractions move only their ends.
    pub(crate) fn inherit_whole(&mut self, other: &Self, bundles: &BundleSet) {
        for (hash, its) in &other.0 {
            let starts = Vec::from_iter(its.ranges().iter().map(|it| it.start));
            self.add(&format!("{hash} from {starts:?}"), bundles);
        }
    }

    /// Those of `bundles` that have the same in both.
    pub(crate) fn shared_with(&self, other: &Self, bundles: &BundleSet) -> BundleSet {
        let (mut same, none) = (bundles.clone(), BundleSet::default());
        for (a, b) in [(self, other), (other, self)] {
            for (hash, its) in &a.0 {
                same = same.difference(&its.difference(b.0.get(hash).unwrap_or(&none)));
            }
        }
        same
    }
}
