//! From the blocks that each file stands for to those that the source covers.
//!
//! A name gives a file's ends exactly. Rows do not, since the blocks beyond them may just have no
//! logs. Such blocks are taken to be missing only if the rows nearby are too dense for that.

use std::collections::HashMap;

use rebundle_model::{BUNDLE_BLOCKS, BlockRange, BlockSet, Coverage};

use super::names::Named;

/// Fewer steps from one block with rows to the next say nothing about how far apart they can be.
const STEPS_NEEDED: u64 = 32;
/// How many times longer than any seen a stretch without rows may be by chance.
const CHANCE: u64 = 4;

/// How far apart the blocks with rows are.
#[derive(Clone, Copy, Debug, Default)]
pub struct Spacing {
    pub steps: u64,
    /// The most blocks in a row without rows.
    pub longest: u64,
}

impl Spacing {
    pub fn and(self, other: Self) -> Self {
        Self { steps: self.steps + other.steps, longest: self.longest.max(other.longest) }
    }
}

/// Blocks that a file stands for.
#[derive(Clone, Copy, Debug)]
pub struct Claim {
    blocks: BlockRange,
    ends: Ends,
}

#[derive(Clone, Copy, Debug)]
enum Ends {
    Exact,
    /// A name whose end may have been meant inclusively, as in `1_to_1000`.
    Round,
    /// Its first and last rows.
    Rows(Spacing),
}

impl Claim {
    pub fn exactly(blocks: BlockRange) -> Self {
        Self { blocks, ends: Ends::Exact }
    }

    pub fn named(Named { blocks, .. }: Named) -> Self {
        let is_round = blocks.end.is_multiple_of(BUNDLE_BLOCKS) && blocks.start % 10 == 1;
        Self { blocks, ends: if is_round { Ends::Round } else { Ends::Exact } }
    }

    pub fn inferred((blocks, spacing): (BlockRange, Spacing)) -> Self {
        Self { blocks, ends: Ends::Rows(spacing) }
    }
}

/// What `claims` cover, together with the files that are `kept`.
pub fn infer(claims: &[Claim], kept: &Coverage) -> Coverage {
    let claimed = claims.iter().map(|claim| claim.blocks).collect::<BlockSet>().union(&kept.known);
    let has = |start| claimed.overlaps(BlockRange { start, end: start + 1 });
    let (mut known, mut unsure) = (Vec::new(), Vec::new());
    // No stretch without rows ends where another starts, so a block can stand for either end.
    let (mut beside, mut overall) = (HashMap::<u64, Spacing>::new(), Spacing::default());
    for &Claim { blocks: BlockRange { start, end }, ends } in claims {
        match ends {
            Ends::Rows(spacing) => {
                overall = overall.and(spacing);
                for edge in [start, end] {
                    beside.entry(edge).and_modify(|it| *it = it.and(spacing)).or_insert(spacing);
                }
            }
            Ends::Round if has(end + 1) => known.push(BlockRange { start: end, end: end + 1 }),
            Ends::Round | Ends::Exact => {}
        }
    }

    let (mut unlikely, hull) = (Vec::new(), claimed.hull());
    for &quiet in claimed.widened().difference(&claimed).ranges() {
        let BlockRange { start, end } = quiet;
        let (before, after) = (beside.get(&start), beside.get(&end));
        let Some(nearby) = before.into_iter().chain(after).copied().reduce(Spacing::and) else {
            continue;
        };
        let spacing = [nearby, overall].into_iter().find(|it| it.steps >= STEPS_NEEDED);
        let Some(reach) = spacing.map(|spacing| spacing.longest.saturating_mul(CHANCE)) else {
            unsure.push(quiet);
            continue;
        };
        let is_between_files = start > 0 && has(start - 1) && has(end);
        if is_between_files && end - start <= reach.saturating_add(CHANCE) {
            known.push(quiet);
        } else if end - start <= reach {
            unsure.push(quiet);
        } else {
            unlikely.push(quiet);
            // The source may go on a little beyond its last row.
            if !is_between_files {
                unsure.extend(before.map(|_| BlockRange { start, end: start + reach }));
                unsure.extend(after.map(|_| BlockRange { start: end - reach, end }));
            }
        }
    }
    // Where such stretches are the rule, rows come in bursts, and no file is missing.
    let blocks = |range: &BlockRange| range.end - range.start;
    let inside = unlikely.iter().filter(|quiet| hull.is_some_and(|hull| hull.overlaps(**quiet)));
    if inside.map(blocks).sum::<u64>() > claimed.ranges().iter().map(blocks).sum::<u64>() / 2 {
        unsure.append(&mut unlikely);
    }
    let known = claimed.union(&known.into());
    Coverage { blocks: known.union(&unsure.into()).union(&kept.blocks), known }
}

#[cfg(test)]
mod tests {
    use rebundle_model::list_ranges;

    use super::super::census::Census;
    use super::super::names;
    use super::*;

    /// Its name, and the blocks of its rows as `start`, `end` and `step`.
    type File<'a> = (&'a str, &'a [(i64, i64, usize)]);

    fn covered(files: &[File]) -> String {
        let claims = files.iter().flat_map(|(name, rows)| {
            let mut census = Census::default();
            for &(start, end, step) in *rows {
                census.add(&Vec::from_iter((start..end).step_by(step))).unwrap();
            }
            census.claims(names::parse(name)).0
        });
        list_ranges(infer(&Vec::from_iter(claims), &Coverage::default()).blocks.ranges())
    }

    #[test]
    fn names_give_ends_exactly() {
        let (a, b) = (("0_to_499.pq", &[(7, 8, 1)][..]), ("600_to_1249.pq", &[][..]));
        assert_eq!(covered(&[a, b]), "0:500, 600:1250");
        assert_eq!(covered(&[("1_to_1000.pq", &[]), ("1001_to_2000.pq", &[])]), "1:2000");
        assert_eq!(covered(&[("0_to_1000.pq", &[(1000, 1001, 1)])]), "0:1001");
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
