//! Which bundles a run covers. All of it is arithmetic on ranges, so a huge request is refused as
//! quickly as a small one.

use std::iter::zip;

use itertools::Itertools;
use rebundle_model::api::runs::{BlockBounds, FunctionRun, MAX_RUN_BUNDLES};
use rebundle_model::chains::Fork;
use rebundle_model::plan::Function;
use rebundle_model::schema::Columns;
use rebundle_model::stages::WHOLE_TABLE;
use rebundle_model::table::TablePin;
use rebundle_model::{
    BUNDLE_BLOCKS, BlockRange, BlockSet, BundleSet, Coverage, Problem, TableName, list_ranges,
};

#[derive(Debug)]
pub struct Chosen {
    /// Not empty.
    pub bundles: BundleSet,
    pub skipped_gaps: BundleSet,
}

impl Chosen {
    /// For an output with no block column.
    pub fn whole_table() -> Self {
        Self { bundles: [WHOLE_TABLE].into_iter().collect(), skipped_gaps: BundleSet::default() }
    }
}

/// What can be said of bounds without knowing the sources.
pub fn check_bounds(blocks: &[BlockBounds], skip_gaps: bool) -> Result<(), Problem> {
    let mut closed = Vec::new();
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
        closed.extend(start.zip(end).map(|(start, end)| BlockRange { start, end }));
    }
    if skip_gaps { Ok(()) } else { check_size(&BundleSet::covering(closed)) }
}

/// A table, and the blocks that it stands for.
pub type Covered<'a> = (&'a TableName, &'a Coverage);

/// Whether [`choose`] needs to know what the target covers.
pub fn needs_target(blocks: &[BlockBounds], sources: &[Covered]) -> bool {
    blocks.is_empty()
        || blocks.iter().any(|bounds| bounds.start.is_none() || bounds.end.is_none())
        || sources.iter().any(|(_, source)| !source.missing().is_empty())
        || extent(sources).is_ok_and(|it| ending_with(blocks, it).is_some())
}

/// If these `blocks` pass the end of the sources' `extent`, those that begin before it, with an open end.
fn ending_with(blocks: &[BlockBounds], extent: BlockRange) -> Option<Vec<BlockBounds>> {
    blocks.last()?.end.filter(|end| *end > extent.end)?;
    let mut left = blocks.iter().copied().filter(|it| it.widest().start < extent.end).collect_vec();
    left.last_mut()?.end = None;
    Some(left)
}

/// The bundles that [`choose`] needs to know the forks of.
pub fn wanted(request: &FunctionRun, sources: &[Covered]) -> Result<BundleSet, Problem> {
    Ok(reach(request, extent(sources)?)?.0.bundles())
}

/// The request's `blocks` have passed [`check_bounds`].
///
/// A bundle is a gap if a source lacks any of its blocks, unless the sources begin or end together
/// there. It is one even then if the target has those blocks. So is one with any of the catalog's
/// `forks`.
pub fn choose(
    request: &FunctionRun,
    sources: &[Covered],
    target: &Coverage,
    forks: &[Fork],
) -> Result<Chosen, Problem> {
    let extent = extent(sources)?;
    let (wanted, beyond) = reach(request, extent)?;

    // Each cause of gaps, with the blocks that it is about.
    let (mut causes, mut arms) = (Vec::new(), Vec::new());
    let mut past_the_ends = BlockSet::default();
    for (name, source) in sources {
        let lacking = wanted.difference(&source.blocks);
        let outside = source.missing().difference(&source.blocks.gaps()).intersection(&wanted);
        let others = sources.iter().map(|(_, other)| other.known.intersection(&outside));
        let apart = others.fold(BlockSet::default(), |all, blocks| all.union(&blocks));
        let together = outside.difference(&apart.widened());
        let gaps = lacking.difference(&together);
        let has_rows_there =
            sources.iter().find(|(_, other)| !other.known.intersection(&gaps).is_empty());
        let other_arm = has_rows_there.filter(|_| has_union(&request.function));
        arms.extend(other_arm.map(|(other, _)| union_hint(name, other)));
        causes.push((gap_refusal(name, &source.around(&gaps)), gaps));
        past_the_ends = past_the_ends.union(&together);
    }
    let shown = |gaps: &BlockSet| {
        sources.iter().fold(gaps.clone(), |all, (_, it)| all.union(&it.around(gaps)))
    };
    let lost = past_the_ends.intersection(&target.known);
    causes.push((fewer_blocks_refusal(&request.into, &shown(&lost)), lost));
    causes.extend(forks.iter().map(|it| (it.refusal(), it.blocks.clone())));
    let left = beyond.intersection(&target.blocks).difference(&wanted);
    causes.push((left_behind_refusal(&request.into, &shown(&left), extent), left));

    causes.retain(|(_, blocks)| !blocks.is_empty());
    let skipped = causes.iter().fold(BlockSet::default(), |all, (_, blocks)| all.union(blocks));
    let bundles = wanted.difference(&skipped.widened()).bundles();
    match causes.into_iter().next() {
        Some((refusal, blocks))
            if bundles.is_empty()
                && let Some(fork) = forks.iter().find(|it| it.blocks == blocks) =>
        {
            Err(refusal.hint(fork.way_on()))
        }
        Some((refusal, _)) if bundles.is_empty() || !request.skip_gaps => {
            let nothing =
                format!("that leaves no bundle to run; the input lies within blocks {extent}");
            let hint = arms.into_iter().next().or(bundles.is_empty().then_some(nothing));
            Err(Problem { hint: hint.or(refusal.hint), ..refusal })
        }
        Some(_) | None => {
            check_size(&bundles)?;
            Ok(Chosen { bundles, skipped_gaps: skipped.bundles() })
        }
    }
}

/// For a refusal of [`choose`]. A refresh has neither `--blocks` nor `--skip-gaps`.
pub fn advise_refresh(
    refusal: Problem,
    (pins, sources): (&[TablePin], &[Coverage]),
    (target, wanted): (&Coverage, &BundleSet),
    forks: &[Fork],
) -> Problem {
    // A retraction takes every later block too, so it is advised only from an import's end.
    let ended = zip(pins, sources).sorted_by_key(|it| it.1.blocks.end()).find(|(pin, it)| {
        matches!(pin.columns, Columns::Imported(_))
            && (it.blocks.end() < target.blocks.end()
                || it.blocks.widened().end() < BlockSet::from(wanted).end())
    });
    let fill = "import those blocks, or run the source's function over them";
    refusal.hint(match (forks, ended) {
        ([fork, ..], ..) => fork.way_on(),
        ([], Some((TablePin { name, .. }, source))) => {
            let end = source.known.end();
            format!(
                "{fill}. If the blocks of `{name}` from {end} on are gone for good, retract them: \
                 import an empty folder with `--from-block {end}`"
            )
        }
        ([], None) => fill.into(),
    })
}

/// The blocks that a request asks for, with its open bounds at the sources' ends, and without any.
fn reach(request: &FunctionRun, extent: BlockRange) -> Result<(BlockSet, BlockSet), Problem> {
    let all = [BlockBounds { start: None, end: None }];
    let (mut wanted, mut beyond) = (Vec::new(), Vec::new());
    // A reorg may have shortened the sources of a run that is redone.
    let redo = request.redo.as_ref().filter(|it| it.same_blocks);
    let shortened = redo.and_then(|_| ending_with(&request.blocks, extent));
    let blocks = shortened.as_ref().unwrap_or(&request.blocks);
    for &bounds in if blocks.is_empty() { &all[..] } else { blocks } {
        let BlockBounds { start, end } = bounds;
        let (first, last) = (start.unwrap_or(extent.start), end.unwrap_or(extent.end));
        if first >= last {
            return Err(outside(&show(bounds), extent));
        }
        wanted.push(BlockRange { start: first, end: last });
        beyond.push(BlockRange { start: start.unwrap_or(0), end: end.unwrap_or(u64::MAX) });
    }
    Ok((wanted.into(), beyond.into()))
}

/// From the first bundle that any source covers to the last.
fn extent(sources: &[Covered]) -> Result<BlockRange, Problem> {
    let of_source = |(name, source): &Covered| {
        source.blocks.hull().ok_or_else(|| {
            Problem::invalid(format!("source `{name}` holds no bundle"))
                .hint("import files into it, or wait for the run that writes it")
        })
    };
    let extents: BlockSet = sources.iter().map(of_source).try_collect()?;
    Ok(extents.widened().hull().expect("a run has a source"))
}

/// It only chooses the advice, so a word in a comment or a string does no harm.
fn has_union(function: &Function) -> bool {
    let mut words = function.text.split(|char: char| !char.is_alphanumeric() && char != '_');
    words.any(|word| word.eq_ignore_ascii_case("union") || word.starts_with("concat_tables"))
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

fn outside(shown: &str, extent: BlockRange) -> Problem {
    Problem::invalid(format!("blocks {shown} are outside the input"))
        .hint(format!("the input lies within blocks {extent}"))
}

fn gap_refusal(source: &TableName, gaps: &BlockSet) -> Problem {
    let shown = list_ranges(gaps.ranges());
    Problem::invalid(format!("source `{source}` has a gap: no file covers blocks {shown}")).hint(
        "import the missing files or finish the run that writes them, or pass `--skip-gaps` to leave those bundles of the target alone",
    )
}

/// Skipping a gap of `source` would also skip the rows that `other` has there.
fn union_hint(source: &TableName, other: &TableName) -> String {
    format!(
        "the union needs the rows that `{other}` has where `{source}` has a gap. Import both as one \
         source with `--append`, or run each arm over its own `--blocks`. If a source just has no \
         rows there, say so with `rebundle import --blocks`"
    )
}

fn fewer_blocks_refusal(target: &TableName, lost: &BlockSet) -> Problem {
    let shown = list_ranges(lost.ranges());
    Problem::invalid(format!(
        "the input has a gap: it lacks blocks {shown}, which `{target}` has in the same bundles"
    ))
    .hint("import those blocks too, or pass `--skip-gaps` to leave those bundles alone")
}

fn left_behind_refusal(target: &TableName, left: &BlockSet, extent: BlockRange) -> Problem {
    let shown = list_ranges(left.ranges());
    Problem::invalid(format!(
        "the input has a gap: it lacks blocks {shown}, so `{target}` would keep its old rows there"
    ))
    .hint(format!(
        "import those blocks too; or if that is meant, pass `--blocks {extent}` or `--skip-gaps`"
    ))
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

    fn bounds(ranges: &str) -> Vec<BlockBounds> {
        let bounds = |text: &str| {
            let (start, end) = text.split_once(':').unwrap();
            BlockBounds { start: start.parse().ok(), end: end.parse().ok() }
        };
        ranges.split_whitespace().map(bounds).collect()
    }

    /// Blocks after a `?` are unsure.
    fn coverage(text: &str) -> Coverage {
        let range = |it: BlockBounds| BlockRange { start: it.start.unwrap(), end: it.end.unwrap() };
        let set = |text: &str| bounds(text).into_iter().map(range).collect();
        let known: BlockSet = set(text.split('?').next().unwrap());
        Coverage::new(set(&text.replace('?', "")), known)
    }

    fn request(sql: &str, blocks: &str, skip_gaps: bool) -> FunctionRun {
        let function = serde_json::json!({ "language": "sql", "text": sql });
        let request = serde_json::json!({ "function": function, "into": "t" });
        FunctionRun {
            blocks: bounds(blocks),
            skip_gaps,
            ..serde_json::from_value(request).unwrap()
        }
    }

    fn choose_among(
        request: &FunctionRun,
        sources: &[&str],
        target: &str,
    ) -> Result<Chosen, Problem> {
        let names = ["logs", "blocks"].map(|name| name.parse().unwrap());
        let covered = sources.iter().map(|source| coverage(source)).collect_vec();
        check_bounds(&request.blocks, request.skip_gaps)?;
        let (target, sources) = (coverage(target), names.iter().zip(&covered).collect_vec());
        choose(request, &sources, &target, &[])
    }

    /// Over `logs`, which lacks 3000:5000, and `blocks`, which ends earlier.
    fn choose_from(blocks: &str, skip_gaps: bool) -> Result<Chosen, Problem> {
        choose_among(&request("", blocks, skip_gaps), &["1000:3000 5000:9000", "1000:8000"], "")
    }

    #[test]
    fn a_bundle_that_lacks_blocks_is_a_gap_unless_the_sources_end_there_and_the_target_too() {
        for (sources, target, skipped) in [
            (&["900:2100"][..], "", "none"),
            (&["900:2100", "900:2100"], "950:2050", "none"),
            (&["0:2100", "0:2090 ? 2090:3000"], "0:2000 ? 2000:3000", "none"),
            (&["0:1250 1500:3000"], "", "1000:2000"),
            (&["0:1500 2000:3000"], "", "1000:2000"),
            (&["0:2100", "0:2101"], "", "2000:3000"),
            (&["5:2000", "0:2000"], "", "0:1000"),
            (&["900:2100"], "0:3000", "0:1000, 2000:3000"),
            (&["0:2100"], "0:2101", "2000:3000"),
            (&["0:1200 1700:3000 ? 1200:1700"], "0:3000", "none"),
            (&["0:1200 1700:3000 ? 1200:1700"], "0:1200 1700:3000 ? 1200:1700", "none"),
            (&["0:2020 ? 2020:3000"], "0:3000", "none"),
            (&["1000:2000"], "0:2500 7000:8000", "0:1000, 2000:3000, 7000:8000"),
        ] {
            let chosen = choose_among(&request("", "", true), sources, target).unwrap();
            assert_eq!(list_ranges(chosen.skipped_gaps.ranges()), skipped, "{sources:?}");
            assert!(!chosen.bundles.intersects(&chosen.skipped_gaps));
            let strictly = choose_among(&request("", "", false), sources, target);
            assert_eq!(strictly.is_ok(), skipped == "none", "{sources:?}");
        }
    }

    #[test]
    fn only_an_open_bound_reaches_to_the_end_of_the_target() {
        let choose = |blocks| choose_among(&request("", blocks, false), &["1000:3000"], "0:5000");
        assert!(choose("1000:3000").is_ok());
        assert!(
            choose("2000:").unwrap_err().message.contains("blocks 3000:5000, so `t` would keep")
        );
    }

    #[test]
    fn skipping_is_not_advised_where_it_would_drop_an_arm_of_a_union() {
        let hint = |sql, sources: &[&str]| {
            choose_among(&request(sql, "", false), sources, "").unwrap_err().hint.unwrap()
        };
        let union = "select * from logs\nUNION ALL select * from blocks";
        assert!(hint(union, &["0:3000", "2000:5000"]).contains("rows that `blocks` has"));
        assert!(!hint(union, &["0:3000", "2000:5000"]).contains("--skip-gaps"));
        assert!(hint(union, &["0:3000", "3000:5000"]).contains("`--append`"));
        assert!(hint(union, &["0:1000 2000:3000"; 2]).contains("--skip-gaps"));
        assert!(
            hint("select union_id from logs, blocks", &["0:3000", "0:2000"])
                .contains("--skip-gaps")
        );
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
