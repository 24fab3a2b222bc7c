//! What a submit asks about the ends of its sources, and what it makes of the answer.

use std::borrow::Cow;
use std::sync::Arc;

use itertools::Itertools;
use rebundle_model::api::runs::{BlockBounds, FunctionRun};
use rebundle_model::ends::{Arms, Ends, EndsQuestion};
use rebundle_model::table::{Listing, TablePin};
use rebundle_model::{BlockRange, BundleSet, Coverage, Problem, TableName};

use crate::bundles::Covered;
use crate::refresh::PreparedPass;

/// For a function with these `arms`, which reads `sources` by the bundle and other tables `whole`.
pub fn question(
    (request, pass): (&FunctionRun, Option<&PreparedPass>),
    target: Option<&TablePin>,
    (sources, whole): (&[TablePin], &[TablePin]),
    arms: Arms,
) -> EndsQuestion {
    let versions = |pins: &[TablePin]| {
        pins.iter().filter(|it| !it.is_lookup()).map(|it| (it.id, it.version)).collect()
    };
    let all = request.blocks.is_empty().then_some(BlockRange { start: 0, end: u64::MAX });
    let planned = pass.map(PreparedPass::planned_ends);
    EndsQuestion {
        into: Some(request.into.clone()),
        target: target.filter(|it| !it.is_lookup()).map(|it| it.id),
        sources: versions(sources),
        whole: versions(whole),
        arms: planned.map_or(arms, |it| it.0.clone()),
        asked: BundleSet::covering(request.blocks.iter().map(|it| it.widest()).chain(all)),
        planned: planned.map(|it| it.1.clone()),
    }
}

/// The request by which a run's bundles are chosen: without the blocks that it is to leave, as they were pruned.
pub fn without_pruned<'a>(
    request: &'a FunctionRun,
    ends: &Ends,
) -> Result<Cow<'a, FunctionRun>, Problem> {
    let Some(from) = ends.pruned_until.filter(|_| !request.blocks.is_empty()) else {
        return Ok(Cow::Borrowed(request));
    };
    let left = request.blocks.iter().filter(|it| it.widest().end > from);
    let blocks =
        left.map(|it| BlockBounds { start: it.start.map(|it| it.max(from)), ..*it }).collect_vec();
    if blocks.is_empty() {
        return Err(Problem::invalid(format!("a source's blocks before {from} have been pruned"))
            .hint(format!(
                "the table keeps its rows there; pass `--blocks {from}:` for the others"
            )));
    }
    Ok(Cow::Owned(FunctionRun { blocks, ..request.clone() }))
}

/// Adds to the `refusal` of a union's gap how to give these `imports` their chains.
pub fn advise_chains(refusal: Problem, imports: &[TableName]) -> Problem {
    if imports.is_empty() {
        return refusal;
    }
    let commands =
        imports.iter().map(|it| format!("`rebundle declare {it} --chain ID`")).join(", ");
    let advice = format!("If the union's arms are of different chains, say which: {commands}");
    let hint = refusal.hint.iter().chain([&advice]).join(". ");
    refusal.hint(hint)
}

/// The blocks that a run's sources stand for.
pub struct Reach<'a> {
    pins: &'a [TablePin],
    /// Before any is ended with another. An arm of a union of chains counts as empty outside its span.
    pub entire: Vec<Coverage>,
    read: Vec<Coverage>,
    /// What the others lack once they are ended with it is the shortest one's gap, so that comes first.
    order: Vec<usize>,
}

impl<'a> Reach<'a> {
    /// Also cuts the `listings` of these `pins` to what is read of them. Stages read all.
    pub fn new(
        (pins, listings): (&'a [TablePin], &mut [Arc<Listing>]),
        ends: &Ends,
        (is_refresh, has_stages): (bool, bool),
    ) -> Self {
        let coverages = |listings: &[Arc<Listing>], ends: &Ends| {
            let both = pins.iter().zip_eq(listings);
            both.map(|(pin, it)| ends.coverage(pin.id, &it.coverage())).collect_vec()
        };
        let entire = coverages(listings, &Ends { until: None, ..ends.clone() });
        let mut order = (0..pins.len()).collect_vec();
        if is_refresh && !has_stages || ends.until.is_some() {
            order.sort_by_key(|it| entire[*it].blocks.end());
        }
        match has_stages {
            true => Listing::extend_to(listings, ends.kept_until),
            false => ends.cut(pins.iter().map(|it| it.id), listings, is_refresh),
        }
        Self { pins, entire, read: coverages(listings, ends), order }
    }

    pub fn sources(&self) -> Vec<Covered<'_>> {
        self.order.iter().map(|it| (&self.pins[*it].name, &self.read[*it])).collect()
    }
}
