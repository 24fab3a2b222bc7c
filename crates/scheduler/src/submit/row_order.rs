//! A Python function gets a block's rows in the order of their files' names, so that has to be known.

use std::sync::Arc;

use rebundle_model::table::{Listing, TablePin};
use rebundle_model::{BundleId, BundleSet, Problem};

/// For a function that reads these `bundles` of its sources in that order.
pub fn refuse_unknown(
    (sources, listings): (&[TablePin], &[Arc<Listing>]),
    bundles: &BundleSet,
) -> Result<(), Problem> {
    for (TablePin { name, .. }, listing) in sources.iter().zip(listings) {
        let is_read = |block: &u64| bundles.contains(BundleId::of_block(*block));
        if let Some(block) = listing.unordered_blocks().find(is_read) {
            return Err(Problem::invalid(format!(
                "several files of `{name}` begin in block {block}, and the release that imported \
                 them did not record their order, so the function could get that block's rows shuffled"
            ))
            .hint(format!(
                "`rebundle import {name}` from the same files again, or give the function a `SOURCE` \
                 with an `ORDER BY`"
            )));
        }
    }
    Ok(())
}
