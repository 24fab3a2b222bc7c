//! From files' names and rows to the blocks that a source covers.
//!
//! A name gives a file's ends exactly. Rows do not: a block without any may be missing, or just have
//! no logs. They cover only an ordinary stretch inside one file. Any other is unsure, or is missing if
//! the rows nearby are too dense for it.

pub mod counting;
mod presence;
mod spacing;
pub mod vouching;

use std::sync::{Arc, Mutex, MutexGuard};

use itertools::Itertools;
use rebundle_columnar::Input;
use rebundle_model::census::RowCounts;
use rebundle_model::schema::SourceColumn;
use rebundle_model::{BUNDLE_BLOCKS, BlockRange, BlockSet, Coverage, Problem, ProblemKind};

pub(crate) use self::presence::Presence;
use self::spacing::{Spacing, length};
use crate::columns::{LOG_INDEX, first_of};
use crate::names::{self, MAX_BLOCKS, Named};
use crate::steps::scanning;
use crate::{File, blocks};

/// How many times longer than any other nearby a stretch without rows may be by chance.
const CHANCE: u64 = 4;
/// Rows cover a stretch of up to this many usual ones, and this many blocks more. With rows at
/// random, a longer one comes about once in a million steps.
const ORDINARY: (u64, u64) = (12, 8);
/// Of the stretches that are shorter than a bundle, only the longest are unsure. Runs record them.
const MAX_SHORT_DOUBTS: usize = 10_000;
/// The kept files that tell how dense the rows are around a small append, and how far around.
const NEIGHBOURS: (usize, u64) = (32, 2 * BUNDLE_BLOCKS);

/// What the new files of an import have shown so far. Its clones share that.
#[derive(Clone, Default)]
pub struct Survey(Arc<Mutex<Findings>>);

#[derive(Default)]
struct Findings {
    /// The ranges of names, and strays, which stand for their own blocks alone.
    exact: Vec<BlockRange>,
    /// The blocks that names such as `1_to_1000` [may include](Named::has_round_end).
    round_ends: Vec<u64>,
    /// The ranges of names that several parts share.
    shared: Vec<BlockRange>,
    /// Of all other files together, since a shard alone seems sparse.
    rows: Presence,
    /// From the lowest row of each such file to its highest.
    spans: Vec<BlockRange>,
    /// The same of kept files, whose rows count only for their spacing.
    neighbours: Vec<BlockRange>,
}

fn just(block: u64) -> BlockRange {
    BlockRange { start: block, end: block + 1 }
}

impl Survey {
    fn findings(&self) -> MutexGuard<'_, Findings> {
        self.0.lock().expect("no holder panics")
    }

    /// Adds a file, and gives the blocks from its lowest row to its highest. It is read, in these
    /// `columns`, unless the `bounds` of its statistics agree with its name, or its `counts` are known.
    pub async fn add(
        &self,
        name: &str,
        input: Input,
        (bounds, counts): (Option<BlockRange>, Option<&RowCounts>),
        columns: Vec<SourceColumn>,
        block_column: &str,
    ) -> Result<Option<BlockRange>, Problem> {
        let named = names::parse(name);
        if let Some((named, held)) = named.zip(bounds)
            && named.blocks.start <= held.start
            && held.end <= named.blocks.end
        {
            self.findings().claim(named, bounds);
            return Ok(bounds);
        }
        let presence = match counts {
            Some(counts) => Presence::of(counts)?,
            None => presence(input, columns, block_column, None).await?,
        };
        let bounds = presence.bounds();
        self.findings().add(presence, named)?;
        Ok(bounds)
    }

    /// Adds a file whose rows have these blocks.
    pub fn add_blocks(&self, name: &str, blocks: impl Iterator<Item = u64>) -> Result<(), Problem> {
        let mut presence = Presence::default();
        presence.add(blocks)?;
        self.findings().add(presence, names::parse(name))
    }

    /// What the files that were added cover, together with `kept`.
    pub fn infer(&self, kept: &Coverage, columns: &[SourceColumn]) -> Coverage {
        self.findings().infer(kept, first_of(columns, &LOG_INDEX).is_some())
    }

    /// For an empty file, whose name counts only once it is known to be of this dataset, or one that
    /// adds no rows since the source has them.
    pub fn add_empty(&self, named: Named) {
        self.findings().claim(named, None);
    }

    /// What the files cover, together with those that are `kept` and cover `before`.
    pub async fn coverage(
        &self,
        (kept, before): (&[File], &Coverage),
        columns: &[SourceColumn],
        block_column: &str,
    ) -> anyhow::Result<Coverage> {
        let named = kept.iter().filter_map(|it| names::parse(&it.name));
        let round_ends = named.filter(|it| it.has_round_end).map(|it| it.blocks.end);
        self.findings().round_ends.extend(round_ends);
        let (most, distance) = NEIGHBOURS;
        let hull = BlockSet::from(self.findings().spans.clone()).hull();
        if let Some(BlockRange { start, end }) = hull
            && !self.findings().spacing().can_judge()
        {
            let near = BlockRange { start: start.saturating_sub(distance), end: end + distance };
            let inputs = kept.iter().map(|file| file.input.clone());
            let inputs = inputs.filter(|input| input.file.blocks.overlaps(near)).take(most);
            let count = |input| {
                let (column, name) =
                    (blocks::column(columns, block_column), block_column.to_owned());
                async move {
                    match presence(input, column, &name, Some(near)).await {
                        Err(problem) if problem.kind == ProblemKind::Unavailable => Err(problem)?,
                        // A damaged neighbour shows nothing.
                        found => Ok(found.unwrap_or_default()),
                    }
                }
            };
            for presence in scanning(inputs.collect(), || (), count).await? {
                let mut findings = self.findings();
                findings.neighbours.extend(presence.bounds());
                findings.rows.merge(presence)?;
            }
        }
        Ok(self.infer(before, columns))
    }
}

async fn presence(
    input: Input,
    columns: Vec<SourceColumn>,
    block_column: &str,
    within: Option<BlockRange>,
) -> Result<Presence, Problem> {
    let mut presence = Presence::default();
    let add = |_: &_, blocks: &[i64]| presence.add(blocks.iter().map(|it| *it as u64));
    blocks::scan(input, columns, block_column, within, add).await?;
    Ok(presence)
}

impl Findings {
    /// One part cannot vouch for bundles beyond the blocks that it has `held`: another may be missing.
    fn claim(&mut self, named: Named, held: Option<BlockRange>) {
        let Named { blocks, has_round_end, is_part, .. } = named;
        self.round_ends.extend(has_round_end.then_some(blocks.end));
        if is_part && length(blocks) > BUNDLE_BLOCKS {
            self.shared.push(blocks);
            let within = BlockSet::from_iter(held).intersection(&BlockSet::from_iter([blocks]));
            self.exact.extend(within.ranges());
        } else {
            self.exact.push(blocks);
        }
    }

    fn add(&mut self, presence: Presence, named: Option<Named>) -> Result<(), Problem> {
        if presence.bounds().is_none() {
            return Ok(());
        }
        if let Some((named, strays)) =
            named.and_then(|it| Some((it, presence.strays_beside(it.blocks)?)))
        {
            self.exact.extend(strays.into_iter().map(just));
            self.claim(named, presence.bounds());
            return Ok(());
        }
        let (strays, body) = presence.split();
        self.exact.extend(strays.into_iter().map(just));
        self.spans.extend(body.map(just).coalesce(|a, b| match b.start - a.end <= MAX_BLOCKS {
            true => Ok(BlockRange { end: b.end, ..a }),
            false => Err((a, b)),
        }));
        self.rows.merge(presence)
    }

    /// The blocks between each block with rows and the next, where a file spans both.
    fn quiet(&self, spans: BlockSet) -> impl Iterator<Item = BlockRange> {
        let steps = self.rows.blocks().tuple_windows();
        let steps = steps.map(|(block, end)| BlockRange { start: block + 1, end });
        steps.filter(move |it| spans.overlaps(just(it.start)) && spans.overlaps(just(it.end - 1)))
    }

    fn spacing(&self) -> Spacing {
        Spacing::of(self.quiet(self.spans.iter().chain(&self.neighbours).copied().collect()))
    }

    /// Names, and the block that one such as `1_to_1000` leaves out before the next begins.
    fn exact(&self, others: &BlockSet) -> BlockSet {
        let exact = BlockSet::from(self.exact.clone()).union(others);
        let is_seam = |block: &u64| exact.contains(block - 1) && exact.contains(block + 1);
        exact.union(&BlockSet::of_blocks(self.round_ends.iter().copied().filter(is_seam)))
    }

    fn infer(&self, kept: &Coverage, are_logs: bool) -> Coverage {
        let (spans, spacing) = (BlockSet::from(self.spans.clone()), self.spacing());
        let is_long = |quiet: &BlockRange| length(*quiet) >= BUNDLE_BLOCKS;
        let is_odd =
            |it: &BlockRange| length(*it) > ORDINARY.0 * spacing.usual(it.start) + ORDINARY.1;
        let inside = || self.quiet(spans.clone()).filter(|quiet| length(*quiet) > ORDINARY.1);
        let short = inside().filter(|quiet| !is_long(quiet) && is_odd(quiet));
        let short = short.k_largest_by_key(MAX_SHORT_DOUBTS, |quiet| length(*quiet));
        let doubts = inside().filter(is_long).chain(short).collect();
        let known = self.exact(&spans.difference(&doubts).union(&kept.known));

        // A table with one row for each block has no quiet ones.
        let slack = if are_logs || self.rows.has_several_rows_a_block() { CHANCE } else { 0 };
        let has =
            |set: &BlockSet, block: Option<u64>| block.is_some_and(|it| set.overlaps(just(it)));
        let (mut unsure, mut unlikely) = (Vec::new(), Vec::new());
        for &quiet in known.widened().union(&spans).difference(&known).ranges() {
            let (BlockRange { start, end }, is_inside) = (quiet, spans.overlaps(quiet));
            let sides = [start.checked_sub(1), Some(end)];
            let [follows_rows, precedes_rows] = sides.map(|block| has(&spans, block));
            if !is_inside && !follows_rows && !precedes_rows {
                continue;
            }
            let is_between = sides.into_iter().all(|block| has(&known, block));
            let slack = if is_between { CHANCE } else { slack };
            let longest = spacing.longest_beside(quiet, is_inside);
            match longest.map(|longest| longest.saturating_mul(CHANCE).saturating_add(slack)) {
                Some(reach) if length(quiet) > reach && (is_long(&quiet) || !is_inside) => {
                    unlikely.push(quiet);
                    // The source may go on a little beyond its last row.
                    if !is_between {
                        unsure
                            .extend(follows_rows.then(|| BlockRange { start, end: start + reach }));
                        unsure
                            .extend(precedes_rows.then(|| BlockRange { start: end - reach, end }));
                    }
                }
                Some(_) | None => unsure.push(quiet),
            }
        }
        // Where such stretches are the rule, rows come in bursts, and no file is missing.
        let total = |blocks: &BlockSet| blocks.ranges().iter().copied().map(length).sum::<u64>();
        if total(&known.gaps().intersection(&unlikely.clone().into())) > total(&known) / 2 {
            unsure.append(&mut unlikely);
        }
        unsure.extend(&self.shared);
        Coverage::new(known.union(&unsure.into()).union(&kept.blocks), known)
    }
}

/// Makes known the short stretches that were so in a version of which no row has been lost.
pub(crate) fn carry(next: Coverage, previous: &Coverage) -> Coverage {
    let vouched = next.unsure().intersection(&previous.known);
    let short = vouched.ranges().iter().copied().filter(|it| length(*it) < BUNDLE_BLOCKS);
    Coverage { known: next.known.union(&short.collect()), ..next }
}

#[cfg(test)]
mod tests {
    use rebundle_model::list_ranges;

    use super::*;

    /// Its name, and the blocks of its rows as `start`, `end` and `step`.
    type File<'a> = (&'a str, &'a [(u64, u64, usize)]);

    fn infer(files: &[File], are_logs: bool) -> Coverage {
        let mut findings = Findings::default();
        for (name, rows) in files {
            let (mut presence, named) = (Presence::default(), names::parse(name));
            for &(start, end, step) in *rows {
                presence.add((start..end).step_by(step)).unwrap();
            }
            if let Some(named) = named.filter(|_| rows.is_empty()) {
                findings.claim(named, None);
            }
            findings.add(presence, named).unwrap();
        }
        findings.infer(&Coverage::default(), are_logs)
    }

    fn covered(files: &[File]) -> String {
        list_ranges(infer(files, false).blocks.ranges())
    }

    fn unsure(files: &[File]) -> String {
        list_ranges(infer(files, false).unsure().ranges())
    }

    #[test]
    fn a_hole_inside_a_file_is_missing_or_unsure() {
        assert_eq!(covered(&[("a", &[(0, 2000, 1), (4000, 6000, 1)])]), "0:2000, 4000:6000");
        let holes = [(0, 1100, 1), (1200, 1300, 1), (1400, 2000, 1)];
        assert_eq!(unsure(&[("a", &holes)]), "1100:1200, 1300:1400");
        assert_eq!(unsure(&[("a", &[(0, 5, 1), (995, 1000, 1)])]), "5:995");
        assert_eq!(unsure(&[("a", &[(0, 3000, 2999)])]), "1:2999");
    }

    #[test]
    fn rows_vouch_for_no_block_between_files() {
        assert_eq!(unsure(&[("a", &[(0, 1250, 1)]), ("b", &[(1253, 2000, 1)])]), "1250:1253");
        let shards = [("a", &[(0, 9000, 1200)][..]), ("b", &[(600, 9001, 1200)])];
        assert_eq!(unsure(&shards), "9001:10000");
    }

    #[test]
    fn the_first_and_last_blocks_of_logs_may_be_quiet() {
        let coverage = infer(&[("a", &[(501, 2499, 1)])], true);
        assert_eq!(list_ranges(coverage.unsure().ranges()), "497:501, 2499:2503");
    }

    #[test]
    fn names_give_ends_exactly() {
        let (a, b) = (("0_to_499.pq", &[(7, 8, 1)][..]), ("600_to_1249.pq", &[][..]));
        assert_eq!(covered(&[a, b]), "0:500, 600:1250");
        assert_eq!(covered(&[("1_to_1000.pq", &[]), ("1001_to_2000.pq", &[])]), "1:2000");
        assert_eq!(covered(&[("990_to_1000.pq", &[]), ("1001_to_1029.pq", &[])]), "990:1030");
        let lack_one = [("991_to_999.pq", &[][..]), ("1001_to_1029.pq", &[])];
        assert_eq!(covered(&lack_one), "991:1000, 1001:1030");
        assert_eq!(covered(&[("0_to_1000.pq", &[(1000, 1001, 1)])]), "0:1001");
    }

    #[test]
    fn a_part_vouches_for_no_bundle_beyond_its_rows() {
        let first = ("0_to_2999_part0.pq", &[(0, 1000, 1)][..]);
        let parts =
            [first, ("0_to_2999_part1.pq", &[(1000, 2000, 1)]), ("0_to_2999_part2.pq", &[])];
        assert_eq!((covered(&parts), unsure(&parts)), ("0:3000".into(), "2000:3000".into()));
    }

    #[test]
    fn dense_rows_show_a_missing_file_and_the_tip() {
        let files = [("a", &[(900, 1250, 1)][..]), ("c", &[(1500, 2100, 1)])];
        assert_eq!(covered(&files), "900:1250, 1500:2100");
        assert_eq!(covered(&[("a", &[(0, 1250, 1)]), ("b", &[(1253, 2000, 1)])]), "0:2000");
    }

    #[test]
    fn sparse_rows_show_no_hole() {
        assert_eq!(covered(&[("a", &[(30, 1400, 37)]), ("b", &[(1500, 2950, 41)])]), "0:3000");
        assert_eq!(
            covered(&[("a", &[(5, 6, 1), (2500, 2501, 1), (90_000, 90_001, 1)])]),
            "0:91000"
        );
        assert_eq!(covered(&[("a", &[(400, 200_000, 3500)])]), "0:200000");
        assert_eq!(
            covered(&[("a", &[(0, 100, 1), (5000, 5100, 1), (9900, 10_000, 1)])]),
            "0:10000"
        );
        let bursts =
            [("a", &[(0, 100, 1)][..]), ("b", &[(1200, 1300, 1)]), ("c", &[(2000, 2100, 1)])];
        assert_eq!(covered(&bursts), "0:3000");
    }

    #[test]
    fn a_stray_covers_only_its_own_block() {
        let rows = [(0, 1, 1), (17_000, 18_000, 1), (50_500, 50_501, 1), (90_000, 90_001, 1)];
        for name in ["a", "17000_to_17999.pq"] {
            assert_eq!(covered(&[(name, &rows)]), "0:1, 17000:18000, 50500:50501, 90000:90001");
        }
        assert_eq!(covered(&[("0_to_999.pq", &[(5, 6, 1), (7000, 7001, 1)])]), "0:1000, 7000:7001");
    }
}
