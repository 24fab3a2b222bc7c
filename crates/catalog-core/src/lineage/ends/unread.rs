//! Keeps the blocks that an arm of a union did not read out of a run's provenance.

use crate::Result;
use crate::lineage::run_input::RunInput;
use crate::lineage::sets::blocks_from;
use crate::state::provenance::{Imports, Provenance, Voids};

/// Of a `run` with that input. An import is unread where none of its sources gives it.
pub(crate) fn record(
    RunInput { sources, bundles, ends, .. }: &RunInput,
    run: &mut Provenance,
) -> Result<()> {
    if ends.spans.is_empty() && (run.unread.is_empty() || sources.len() < 2) {
        return Ok(());
    }
    let (mut read, mut imports, mut unread) =
        (Voids::default(), Imports::default(), Voids::default());
    for source in sources {
        let behind = source.provenance(bundles)?;
        let span = ends.spans.get(&source.id()).map_or(blocks_from(0), |it| (*it).into());
        behind.states().for_each(|it| read.add(it.0, &behind.blocks_of(it.0).intersection(&span)));
    }
    for (import, name, dataset, stamps) in run.read.iter() {
        imports.add(import, name, dataset, stamps.within(&read.of([&import]).bundles()));
    }
    for (import, its) in run.states().map(|it| (it.0, read.of([&it.0]))) {
        unread.add(import, &its.widened().difference(&its));
    }
    (run.read, run.unread) = (imports, unread);
    Ok(())
}
