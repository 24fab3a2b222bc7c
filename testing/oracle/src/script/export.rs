//! The files that an extractor makes of the chain, and what goes wrong on their way.

use std::ops::Range;

use itertools::Itertools;

use super::chain::{BUNDLE_BLOCKS, Chain, Dataset, NULL, PLACEHOLDER, Row, in_blocks};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Export {
    pub blocks: Range<u32>,
    pub layout: Layout,
    /// How many files it has, or each of its bundles or partitions if it is cut into those.
    pub files: u32,
    /// The value of a column that differs between extractions of the same rows.
    pub load: u8,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Layout {
    /// Each file's name gives its blocks.
    Ranges,
    /// Numbered parts, whose names give the blocks of their bundle.
    BundleParts,
    /// Cut between blocks, and named for days.
    Days,
    /// Numbered parts in order, cut between any two rows.
    Sorted(Tally),
    /// Numbered parts that each span all blocks.
    Shards(Tally),
    /// Shards to which each block's rows are dealt in turn, so that only the first has every block.
    Dealt,
    /// Shards whose names give all blocks, after a prefix that has their number for `#`.
    RangedShards(&'static str),
    /// Two folders that each have some rows of a block, in files whose names give their blocks.
    Partitions,
}

impl Layout {
    pub fn has_parts_that_name_blocks(self) -> bool {
        matches!(self, Self::BundleParts | Self::RangedShards(_) | Self::Partitions)
    }
}

/// What shows how many parts there are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tally {
    Uncounted,
    InNames,
    Manifest,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Counted back from the last file, and round again.
    LostFile(usize),
    /// It has only the file that [`Self::LostFile`] takes.
    OnlyFile(usize),
    /// No file has the rows of these blocks.
    Hole(Range<u32>),
    /// The rows of these blocks have no values.
    Nulls(Range<u32>),
    /// They have [`PLACEHOLDER`] in the place of their values.
    Placeholders(Range<u32>),
    /// A file of another extraction has the rows of these blocks again.
    Overlap(Range<u32>),
    /// It is of the fork with this number, which has other values, and rows in fewer blocks.
    Fork(u32),
}

#[derive(Clone, Debug)]
pub struct File {
    pub name: String,
    pub rows: Vec<Row>,
    pub load: u8,
    /// The blocks of which its name says that it has every row.
    pub named: Option<Range<u32>>,
}

pub struct Folder {
    pub files: Vec<File>,
    /// The names of all files that the extractor wrote, if it left a list of them.
    pub manifest: Option<Vec<String>>,
    pub lost: Option<File>,
}

impl Export {
    pub fn tally(&self) -> Tally {
        match self.layout {
            Layout::Sorted(tally) | Layout::Shards(tally) => tally,
            _ => Tally::Uncounted,
        }
    }

    pub fn folder(&self, chain: &Chain, dataset: Dataset) -> Folder {
        let mut rows = in_blocks(chain.rows(dataset), self.blocks.clone()).to_vec();
        if let Some(Flaw::Hole(hole)) = &self.flaw {
            rows.retain(|row| !hole.contains(&row.block));
        }
        if let Some(Flaw::Fork(fork)) = self.flaw {
            rows.retain(|row| !(row.block + fork).is_multiple_of(3));
            rows.iter_mut().for_each(|row| row.value += i64::from(fork) << 20);
        }
        if let Some(flaw @ (Flaw::Nulls(blocks) | Flaw::Placeholders(blocks))) = &self.flaw {
            let value = if matches!(flaw, Flaw::Nulls(_)) { NULL } else { PLACEHOLDER };
            rows.iter_mut().filter(|it| blocks.contains(&it.block)).for_each(|it| it.value = value);
        }
        let (mut files, mut lost) = (self.cut(dataset, &rows), None);
        let names = files.iter().map(|file| file.name.clone());
        let manifest = (self.tally() == Tally::Manifest).then(|| names.collect());
        match &self.flaw {
            Some(Flaw::LostFile(back)) if files.len() > 1 => {
                lost = Some(files.remove(files.len() - 1 - back % files.len()));
            }
            Some(Flaw::OnlyFile(back)) => {
                files = vec![files.remove(files.len() - 1 - back % files.len())];
            }
            Some(Flaw::Overlap(blocks)) => {
                let again = self.file("again".into(), in_blocks(&rows, blocks.clone()));
                files.push(File { load: self.load + (blocks.start % 2) as u8, ..again });
            }
            _ => {}
        }
        Folder { files, manifest, lost }
    }

    fn cut(&self, dataset: Dataset, rows: &[Row]) -> Vec<File> {
        let (Range { start, end }, count) = (self.blocks.clone(), self.files);
        let ranges = |cuts: Vec<u32>| cuts.into_iter().dedup().tuple_windows().map(|(a, b)| a..b);
        let even = ranges((0..=count).map(|cut| start + (end - start) * cut / count).collect());
        let name = |blocks: &Range<u32>| {
            format!("{dataset}__{:08}_to_{:08}", blocks.start, blocks.end - 1)
        };
        let numbered = |number: u32| match self.tally() {
            Tally::InNames => format!("part-{number:05}-of-{count:05}"),
            Tally::Uncounted | Tally::Manifest => format!("part-{number:05}"),
        };
        let part = |name: String, rows: &[Row], number: u32| {
            let cut = |number: u32| rows.len() * number as usize / count as usize;
            self.file(name, &rows[cut(number)..cut(number + 1)])
        };
        let share = |name: String, rows: &[Row], number: u32, shares: u32| {
            let hash = |row: &Row| match self.layout {
                Layout::Dealt => row.index,
                _ => (row.value as u32).wrapping_mul(0x9e37_79b9) >> 16,
            };
            let own = rows.iter().copied().filter(|row| hash(row) % shares == number);
            self.file(name, &own.collect_vec())
        };
        match self.layout {
            Layout::Ranges => even
                .map(|blocks| File {
                    named: Some(blocks.clone()),
                    ..self.file(name(&blocks), in_blocks(rows, blocks))
                })
                .collect(),
            Layout::BundleParts => {
                let bounds = (start..end).filter(|block| block.is_multiple_of(BUNDLE_BLOCKS));
                let bundles = ranges([start].into_iter().chain(bounds).chain([end]).collect());
                let of_bundle = |(blocks, number)| {
                    part(format!("{}_part{number}", name(&blocks)), in_blocks(rows, blocks), number)
                };
                bundles.cartesian_product(0..count).map(of_bundle).collect()
            }
            Layout::Days => (even.zip(1..))
                .map(|(blocks, day)| {
                    self.file(format!("2024-01-{day:02}"), in_blocks(rows, blocks))
                })
                .collect(),
            Layout::Sorted(_) => (0..count).map(|it| part(numbered(it), rows, it)).collect(),
            Layout::Shards(_) | Layout::Dealt => {
                (0..count).map(|it| share(numbered(it), rows, it, count)).collect()
            }
            Layout::RangedShards(prefix) => {
                let path = |it: u32| prefix.replace('#', &it.to_string()) + &name(&self.blocks);
                (0..count).map(|it| share(path(it), rows, it, count)).collect()
            }
            Layout::Partitions => ((0..2).zip(["a", "b"]).cartesian_product(even))
                .map(|((number, contract), blocks)| {
                    let path = format!("contract={contract}/{}", name(&blocks));
                    share(path, in_blocks(rows, blocks), number, 2)
                })
                .collect(),
        }
    }

    fn file(&self, stem: String, rows: &[Row]) -> File {
        File { name: stem + ".parquet", rows: rows.to_vec(), load: self.load, named: None }
    }
}
