//! The tables that a function reads whole, and the refusals of those that are not whole.

use std::iter::zip;
use std::sync::Arc;

use rebundle_model::plan::Language;
use rebundle_model::slot_link::Footprints;
use rebundle_model::stages::make_whole_table;
use rebundle_model::table::{Listing, TablePin, WholeInput};
use rebundle_model::{BlockSet, BundleSet, Problem, TableId, list_ranges};
use rebundle_scheduler_core::Described;

/// Leaves as `described`'s sources those that are read by the bundle. Without `footprints`, only
/// lookups are read whole.
pub fn divide(
    described: &mut Described,
    footprints: Option<Footprints>,
    language: Language,
) -> Result<(), Problem> {
    let Described { sources, whole, target, .. } = described;
    let is_whole = |pin: &&TablePin| {
        pin.is_lookup() || footprints.as_ref().is_some_and(|it| it.whole.contains(&pin.name))
    };
    *whole = sources.iter().filter(is_whole).cloned().collect();
    sources.retain(|pin| {
        !pin.is_lookup() && footprints.as_ref().is_none_or(|it| it.own.contains(&pin.name))
    });
    let Some(TablePin { name, .. }) = whole.first() else { return Ok(()) };
    if language == Language::Python {
        return Err(Problem::invalid(format!("`{name}` is a lookup, which only SQL can read"))
            .hint("join it in a `SOURCE` query, whose rows the function then gets"));
    } else if sources.is_empty() && footprints.is_none_or(|it| !make_whole_table(&it.stages)) {
        return Err(Problem::invalid(format!(
            "the function reads `{name}` whole, and no table that would give its rows a block"
        ))
        .hint("join it to a table that has blocks; `rebundle query` reads it alone"));
    }
    match target.as_ref().filter(|target| whole.iter().any(|it| it.id == target.id)) {
        Some(TablePin { name, .. }) => Err(Problem::invalid(format!(
            "the function reads `{name}` whole, and overwrites it. Once some bundles were \
             rewritten, no redo or repair could read what it did"
        ))
        .hint(format!("write another table, and then `rebundle publish` that as `{name}`"))),
        None => Ok(()),
    }
}

/// Refuses a table that has a hole, or ends before what the `sources` have of the `bundles` to write.
/// A whole table has none, and needs all that they have. Those of `other_chains` are not compared.
pub fn input(
    pin: &TablePin,
    listing: &Listing,
    sources: (&[TablePin], &[Arc<Listing>]),
    other_chains: &[([TableId; 2], u64)],
    bundles: &BundleSet,
) -> Result<WholeInput, Problem> {
    let (name, blocks, written) = (&pin.name, listing.coverage().blocks, BlockSet::from(bundles));
    let end_of = |blocks: &BlockSet| blocks.hull().map_or(0, |it| it.end);
    let ends = zip(sources.0, sources.1).map(|(source, listing)| {
        let shared = other_chains.iter().find(|it| it.0 == [pin.id, source.id]);
        let end = match listing.coverage().known {
            known if bundles.is_empty() => end_of(&known),
            known => end_of(&known.intersection(&written)),
        };
        shared.map_or(end, |it| end.min(it.1))
    });
    let (end, needed) = (end_of(&blocks), ends.max().unwrap_or(0));
    if !blocks.gaps().is_empty() {
        return Err(Problem::invalid(format!(
            "the function reads `{name}` whole, and that has a gap: it lacks blocks {}, whose rows \
             any bundle may need",
            list_ranges(listing.coverage().around(&blocks.gaps()).ranges())
        ))
        .hint("import the missing files, or run its function over those `--blocks`"));
    } else if end < needed && !pin.is_lookup() && bundles.is_empty() {
        return Err(Problem::invalid(format!(
            "the function reads `{name}` whole, and that ends at block {end}, while another of its \
             sources goes on to {needed}"
        ))
        .hint(format!(
            "bring `{name}` up to date first. Or join them into a table with blocks and total that; \
             or total each by itself, and combine those tables"
        )));
    } else if end < needed && !pin.is_lookup() {
        let covered = end - end % rebundle_model::BUNDLE_BLOCKS;
        return Err(Problem::invalid(format!(
            "the function reads `{name}` whole, and that ends at block {end}, while the blocks to \
             write go on to {needed}"
        ))
        .hint(format!("bring `{name}` up to date first, or pass `--blocks :{covered}`")));
    }
    Ok(WholeInput { pin: pin.clone(), files: listing.files.clone() })
}
