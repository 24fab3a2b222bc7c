//! Which bundles a run covers. All of it is arithmetic on ranges, so a huge request is refused as
//! quickly as a small one.

use std::ops::Range;

use itertools::Itertools;
use rangemap::RangeSet;
use rebundle_model::api::runs::{BlockBounds, MAX_RUN_BUNDLES};
use rebundle_model::{BUNDLE_BLOCKS, BlockRange, BundleSet, Problem, TableName, list_ranges};

#[derive(Debug)]
pub struct Chosen {
    /// Not empty.
    pub bundles: BundleSet,
    pub skipped_gaps: BundleSet,
}

/// What can be said of bounds without knowing the sources.
pub fn check_bounds(blocks: &[BlockBounds], skip_gaps: bool) -> Result<(), Problem> {
    let mut closed = RangeSet::new();
    for &bounds in blocks {
        let BlockBounds { start, end } = bounds;
        if end.is_some_and(|end| end <= start.unwrap_or(0)) {
            return Err(Problem::invalid(format!("blocks {} hold no block", show(bounds))).hint(
                "the end is exclusive and must be above the start, as in `--blocks 1000:2000`",
            ));
        }
        for (verb, bound) in [("start", start), ("end", end)] {
            if let Some(block) = bound.filter(|block| !block.is_multiple_of(BUNDLE_BLOCKS)) {
                let (shown, bundle) = (show(bounds), block / BUNDLE_BLOCKS);
                let hint =
                    format!("bundles hold 1,000 blocks; try `--blocks {}`", show(widen(bounds)));
                return Err(Problem::invalid(format!(
                    "blocks {shown} {verb} inside bundle {bundle}"
                ))
                .hint(hint));
            }
        }
        closed.extend(start.zip(end).map(|(start, end)| start..end));
    }
    if skip_gaps { Ok(()) } else { check_size(&bundle_set(&closed)) }
}

/// `blocks` have passed [`check_bounds`]. Each source comes with the bundles that it covers.
pub fn choose(
    blocks: &[BlockBounds],
    skip_gaps: bool,
    sources: &[(&TableName, &BundleSet)],
) -> Result<Chosen, Problem> {
    let extent = extent(sources)?;
    let all = [BlockBounds { start: None, end: None }];
    let mut wanted = RangeSet::new();
    for &bounds in if blocks.is_empty() { &all } else { blocks } {
        let range = bounds.start.unwrap_or(extent.start)..bounds.end.unwrap_or(extent.end);
        if range.is_empty() {
            return Err(outside(&show(bounds), &extent));
        }
        wanted.insert(range);
    }

    let (mut kept, mut skipped) = (wanted.clone(), RangeSet::new());
    let mut first_refusal = None;
    for (name, covered) in sources {
        let covered: RangeSet<u64> = covered.ranges().iter().map(|r| r.start..r.end).collect();
        let gaps: Vec<_> = wanted.iter().flat_map(|range| covered.gaps(range)).collect();
        if !gaps.is_empty() {
            first_refusal.get_or_insert_with(|| gap_refusal(name, &gaps));
        }
        for gap in gaps {
            kept.remove(gap.clone());
            skipped.insert(gap);
        }
    }
    match first_refusal {
        Some(refusal) if kept.is_empty() => Err(refusal.hint(format!(
            "that leaves no bundle to run; the input lies within blocks {}:{}",
            extent.start, extent.end
        ))),
        Some(refusal) if !skip_gaps => Err(refusal),
        Some(_) | None => {
            let bundles = bundle_set(&kept);
            check_size(&bundles)?;
            Ok(Chosen { bundles, skipped_gaps: bundle_set(&skipped) })
        }
    }
}

/// From the first block that any source covers to the last.
fn extent(sources: &[(&TableName, &BundleSet)]) -> Result<Range<u64>, Problem> {
    let of_source = |(name, covered): &(&TableName, &BundleSet)| match covered.ranges() {
        [] => Err(Problem::invalid(format!("source `{name}` holds no bundle"))
            .hint("import files into it, or wait for the run that writes it")),
        ranges @ [first, ..] => Ok(first.start..ranges[ranges.len() - 1].end),
    };
    let extents: Vec<_> = sources.iter().map(of_source).try_collect()?;
    let hull = extents.into_iter().reduce(|a, b| a.start.min(b.start)..a.end.max(b.end));
    Ok(hull.expect("a run has a source"))
}

fn check_size(bundles: &BundleSet) -> Result<(), Problem> {
    if bundles.len() > MAX_RUN_BUNDLES {
        return Err(Problem::invalid(format!(
            "the run has {} bundles, and the limit is {MAX_RUN_BUNDLES}",
            bundles.len()
        ))
        .hint("split it into several runs with `--blocks`"));
    }
    Ok(())
}

fn outside(shown: &str, extent: &Range<u64>) -> Problem {
    Problem::invalid(format!("blocks {shown} are outside the input"))
        .hint(format!("the input lies within blocks {}:{}", extent.start, extent.end))
}

fn gap_refusal(source: &TableName, gaps: &[Range<u64>]) -> Problem {
    let shown = list_ranges(bundle_set(&gaps.iter().cloned().collect()).ranges());
    Problem::invalid(format!("source `{source}` has a gap: no file covers blocks {shown}")).hint(
        "import the missing files or finish the run that writes them, or pass `--skip-gaps` to leave those bundles of the target alone",
    )
}

fn bundle_set(ranges: &RangeSet<u64>) -> BundleSet {
    BundleSet::covering(
        ranges.iter().map(|range| BlockRange { start: range.start, end: range.end }),
    )
}

fn widen(BlockBounds { start, end }: BlockBounds) -> BlockBounds {
    BlockBounds {
        start: start.map(|start| start - start % BUNDLE_BLOCKS),
        end: end.and_then(|end| end.checked_next_multiple_of(BUNDLE_BLOCKS)),
    }
}

fn show(BlockBounds { start, end }: BlockBounds) -> String {
    format!("{}:{}", start.iter().join(""), end.iter().join(""))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn set(ranges: &[(u64, u64)]) -> BundleSet {
        BundleSet::covering(ranges.iter().map(|&(start, end)| BlockRange { start, end }))
    }

    /// Over `logs`, which lacks 3000:5000, and `blocks`, which ends earlier.
    fn choose_from(blocks: &str, skip_gaps: bool) -> Result<Chosen, Problem> {
        let bounds = |text: &str| {
            let (start, end) = text.split_once(':').unwrap();
            BlockBounds { start: start.parse().ok(), end: end.parse().ok() }
        };
        let blocks: Vec<_> = blocks.split_whitespace().map(bounds).collect();
        let names = ["logs", "blocks"].map(|name| name.parse().unwrap());
        let covered = [set(&[(1000, 3000), (5000, 9000)]), set(&[(1000, 8000)])];
        check_bounds(&blocks, skip_gaps)?;
        choose(&blocks, skip_gaps, &names.iter().zip(&covered).collect_vec())
    }

    fn refusal(blocks: &str, skip_gaps: bool) -> String {
        let problem = choose_from(blocks, skip_gaps).unwrap_err();
        format!("{problem} / {}", problem.hint.as_ref().unwrap())
    }

    #[test]
    fn open_bounds_are_the_sources_own_and_ranges_may_overlap() {
        let chosen = choose_from(":2000 5000:7000 6000:8000", false).unwrap();
        assert_eq!(chosen.bundles, set(&[(1000, 2000), (5000, 8000)]));
    }

    #[test]
    fn a_bundle_that_any_source_lacks_is_a_gap() {
        assert!(refusal("", false).contains("`logs` has a gap: no file covers blocks 3000:5000"));
        assert!(
            refusal("5000:", false).contains("`blocks` has a gap: no file covers blocks 8000:9000")
        );
        assert!(refusal("", false).contains("--skip-gaps"));
        let chosen = choose_from("", true).unwrap();
        assert_eq!(chosen.bundles, set(&[(1000, 3000), (5000, 8000)]));
        assert_eq!(chosen.skipped_gaps, set(&[(3000, 5000), (8000, 9000)]));
    }

    #[test]
    fn bounds_inside_a_bundle_get_the_nearest_that_hold_them() {
        assert_eq!(
            refusal("1500:9000", false),
            "blocks 1500:9000 start inside bundle 1 / bundles hold 1,000 blocks; try `--blocks 1000:9000`"
        );
        assert!(refusal(":2999", false).ends_with("`--blocks :3000`"));
        assert!(refusal(&format!("0:{}", u64::MAX), false).ends_with("`--blocks 0:`"));
    }

    #[test]
    fn a_run_of_nothing_is_refused() {
        assert!(refusal("2000:2000", false).contains("hold no block"));
        assert!(refusal(":0", false).contains("hold no block"));
        assert!(refusal("9000:", false).contains("outside the input"));
        assert!(refusal("3000:4000", true).contains("no bundle to run"));
    }

    #[test]
    fn the_limit_counts_the_bundles_that_would_run() {
        let huge = "0:9000000000000000000";
        assert!(refusal(huge, false).contains("the limit is 1000000"));
        assert_eq!(choose_from(huge, true).unwrap().bundles.len(), 5);
    }
}
