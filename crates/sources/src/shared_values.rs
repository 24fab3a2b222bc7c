//! Without block hashes, two datasets show two forks where one lacks values that it has always had of the other's.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::zip;

use arrow::array::RecordBatch;
use itertools::Itertools;
use rebundle_columnar::Input;
use rebundle_model::Problem;
use rebundle_model::connection::StoreAccess;
use rebundle_model::inspection::{Excerpt, MatchValues};

use crate::stores::{inputs, unless_unreadable};
use crate::{blocks, value_hashes};

const VALUES_PER_SAMPLE: usize = 64;
/// In fewer blocks with values of their own, two columns may agree by chance.
const MIN_AGREEING_BLOCKS: usize = 20;
/// On either side, where no reorg is known.
const MIN_LACKING_VALUES: usize = 3;

/// The lowest hashes of a column's values in one block.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Sample(BTreeSet<u64>);

/// By the column's place, and the block.
type Samples = BTreeMap<(usize, u64), Sample>;

/// None too if a file cannot be read.
pub async fn first_mismatch(
    access: &StoreAccess,
    MatchValues { sides, from, is_unprompted }: MatchValues,
) -> anyhow::Result<Option<u64>> {
    let mut both = [Samples::new(), Samples::new()];
    for (side, all) in zip(&sides, &mut both) {
        for input in inputs(access, side.files.clone())? {
            let Some(found) = unless_unreadable(access, &input, || samples(side, &input)).await?
            else {
                return Ok(None);
            };
            for (place, Sample(hashes)) in found {
                let sample = all.entry(place).or_default();
                hashes.into_iter().for_each(|it| sample.add(it));
            }
        }
    }
    let pairs =
        both[0].iter().filter_map(|(at, own)| Some((at.0, (at.1, [own, both[1].get(at)?]))));
    let blocks = sides[0].blocks.hull().map_or(0, |it| it.end - it.start);
    let of_column = |(column, pairs): (usize, Vec<_>)| {
        let first = of_column(&pairs, from)?;
        let is_dense =
            |side: &Samples| side.range((column, 0)..(column + 1, 0)).count() as u64 * 2 > blocks;
        let later = &pairs[pairs.partition_point(|it| it.0 < first)..];
        (!is_unprompted || both.iter().any(is_dense) && is_lasting(later)).then_some(first)
    };
    Ok(pairs.into_group_map().into_iter().filter_map(of_column).min())
}

fn of_column(blocks: &[(u64, [&Sample; 2])], from: u64) -> Option<u64> {
    let (earlier, later) = blocks.split_at(blocks.partition_point(|it| it.0 < from));
    let holds = |side: usize, pair: [&Sample; 2]| pair[side].may_be_among(pair[1 - side]);
    let is_shared = |&side: &usize| {
        let distinct = earlier.iter().map(|it| it.1[side]).unique().count();
        distinct >= MIN_AGREEING_BLOCKS.max(earlier.len() / 2)
            && earlier.iter().all(|it| holds(side, it.1))
    };
    // One side alone may lack some, as for a transaction without logs.
    let first = later.iter().find(|it| (0..2).all(|side| !holds(side, it.1)));
    first.filter(|_| (0..2).any(|side| is_shared(&side))).map(|it| it.0)
}

/// Two filtered exports may differ in a block by chance. Two forks do so in all, and in more than a value or two.
fn is_lasting(blocks: &[(u64, [&Sample; 2])]) -> bool {
    let lacking = |[a, b]: [&Sample; 2]| a.lacking_in(b).count().min(b.lacking_in(a).count());
    let each = blocks.iter().map(|it| lacking(it.1)).collect_vec();
    !each.contains(&0) && each.iter().sum::<usize>() >= MIN_LACKING_VALUES
}

async fn samples(side: &Excerpt, input: &Input) -> Result<Samples, Problem> {
    let mut all = Samples::new();
    let add = |batch: &RecordBatch, blocks: &[i64]| {
        for (place, column) in
            side.columns.iter().filter(|it| it.name != side.block_column).enumerate()
        {
            let hashes = value_hashes::of(&batch[&column.name])
                .map_err(|error| Problem::invalid(error.to_string()))?;
            let values = zip(blocks, hashes).filter_map(|it| Some((*it.0 as u64, it.1?)));
            for (block, hash) in values.filter(|it| side.blocks.contains(it.0)) {
                all.entry((place, block)).or_default().add(hash);
            }
        }
        Ok(())
    };
    blocks::scan(input.clone(), side.columns.clone(), &side.block_column, side.blocks.hull(), add)
        .await?;
    Ok(all)
}

impl Sample {
    fn add(&mut self, hash: u64) {
        if self.reaches(hash) && self.0.insert(hash) && self.0.len() > VALUES_PER_SAMPLE {
            self.0.pop_last();
        }
    }

    /// Whether it would have this hash, if its block had.
    fn reaches(&self, hash: u64) -> bool {
        self.0.len() < VALUES_PER_SAMPLE || self.0.last() >= Some(&hash)
    }

    fn may_be_among(&self, other: &Self) -> bool {
        self.lacking_in(other).next().is_none()
    }

    fn lacking_in(&self, other: &Self) -> impl Iterator<Item = &u64> {
        self.0.iter().filter(|it| !other.0.contains(it) && other.reaches(**it))
    }
}
