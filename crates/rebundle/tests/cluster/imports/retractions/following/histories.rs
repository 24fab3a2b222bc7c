//! Seeded histories of an exporter, whose followed source must have the true chain's rows.
//!
//! `REBUNDLE_FOLLOW_SEEDS=7,24:2000` plays others than the first few.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryArray, RecordBatch};
use arrow::datatypes::Int64Type;
use itertools::Itertools;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use rebundle_tables::{Follower, ImportOptions};
use rebundle_testkit::Cluster;

use super::exporter::{Folder, Log, batch, hash, named, rows};

const STEPS: usize = 8;
const ONCE_FAILED: &[u64] = &[
    24, 36, 66, 69, 70, 92, 96, 104, 124, 127, 138, 139, 163, 179, 243, 258, 264, 390, 406, 423,
    460, 469, 482, 489, 530, 538, 620,
];
/// Shortly before a bundle's end.
const FIRST_BLOCK: i64 = 950;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Names {
    Ranges,
    /// As Substreams's, which leave out their last block.
    ExclusiveRanges,
    /// Ranges, in a folder for each load.
    Loads,
    None,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Lanes {
    Together,
    Partitions,
    Shards,
}

/// What the exporter does about a reorg's old files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Orphans {
    Overwrites,
    Deletes,
    Leaves,
}

#[derive(Clone, Copy, Debug)]
struct Habits {
    names: Names,
    lanes: Lanes,
    orphans: Orphans,
    /// The share of blocks that have logs.
    density: f64,
    longest_file: i64,
    is_in_the_store: bool,
    has_parents: bool,
    /// Each file begins with the last block of the one before.
    overlaps: bool,
    /// A load's files land in any order.
    is_parallel: bool,
    has_whole_seconds: bool,
}

impl Habits {
    fn draw(rng: &mut ChaCha8Rng) -> Self {
        let names = *[Names::Ranges, Names::ExclusiveRanges, Names::Loads, Names::None]
            .choose(rng)
            .unwrap();
        let lanes = *[Lanes::Together, Lanes::Together, Lanes::Partitions, Lanes::Shards]
            .choose(rng)
            .unwrap();
        let orphans =
            *[Orphans::Overwrites, Orphans::Deletes, Orphans::Leaves].choose(rng).unwrap();
        // Only a name can show that a block has lost its logs.
        let may_be_sparse = names != Names::None;
        let density = if may_be_sparse { *[1.0, 0.9, 0.15].choose(rng).unwrap() } else { 1.0 };
        let is_in_the_store = rng.random_bool(0.3);
        let is_plain = lanes == Lanes::Together && density == 1.0;
        let overlaps = is_plain && rng.random_bool(0.3) && names != Names::ExclusiveRanges;
        Self {
            names,
            lanes,
            orphans,
            density,
            longest_file: *[1, 10, 30, 30].choose(rng).unwrap(),
            is_in_the_store,
            has_parents: is_plain && rng.random_bool(0.3),
            overlaps,
            // An append cannot fill a hole with a file that also repeats the blocks after it.
            is_parallel: rng.random_bool(0.4) && !overlaps,
            has_whole_seconds: !is_in_the_store && rng.random_bool(0.2),
        }
    }
}

#[derive(Clone)]
struct Written {
    name: String,
    blocks: Range<i64>,
    /// None for both.
    lane: Option<i64>,
    batch: RecordBatch,
    /// That of its last block.
    fork: i64,
}

impl Written {
    /// Its block and fork.
    fn first_row_from(&self, block: i64) -> Option<(i64, i64)> {
        let [blocks, numbers] =
            ["block_number", "n"].map(|it| self.batch[it].as_primitive::<Int64Type>().values());
        blocks.iter().zip(numbers).find(|it| block <= *it.0).map(|(block, n)| (*block, n / 10))
    }
}

struct History<'a> {
    cluster: &'a Cluster,
    seed: u64,
    rng: ChaCha8Rng,
    habits: Habits,
    folder: Folder<'a>,
    followers: [Follower; 2],
    /// The fork of each block from the first on.
    chain: Vec<i64>,
    /// The chain before the last reorg, and that one's block.
    former: Option<(Vec<i64>, i64)>,
    /// The fork of the blocks to come.
    fork: i64,
    loads: i64,
    files: BTreeMap<String, Written>,
    /// Those that were left beside the new ones when the chain last went back.
    superseded: Vec<String>,
    /// Since the source was last right, something has happened that times and hashes may not decide.
    may_wait: bool,
    waits: usize,
    story: Vec<String>,
}

fn follower(folder: &Folder) -> Follower {
    let options = ImportOptions { location: folder.location(), ..ImportOptions::default() };
    Follower::new(folder.name.parse().unwrap(), options)
}

impl<'a> History<'a> {
    fn new(cluster: &'a Cluster, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let habits = Habits::draw(&mut rng);
        let folder = Folder::new(cluster, &format!("logs_{seed}"), habits.is_in_the_store);
        let followers = [(); 2].map(|()| follower(&folder));
        let (chain, former, files) = Default::default();
        let (story, may_wait) = (vec![format!("{habits:?}")], false);
        Self {
            cluster,
            seed,
            rng,
            habits,
            folder,
            followers,
            chain,
            former,
            // The histories that share a cluster are of different chains.
            fork: seed as i64 * 1000,
            loads: 0,
            files,
            superseded: Vec::new(),
            may_wait,
            waits: 0,
            story,
        }
    }

    fn end(&self) -> i64 {
        FIRST_BLOCK + self.chain.len() as i64
    }

    fn fork_at(&self, block: i64) -> Option<i64> {
        self.chain.get(usize::try_from(block - FIRST_BLOCK).ok()?).copied()
    }

    fn logs(&self, blocks: Range<i64>, lane: Option<i64>) -> Vec<Log> {
        let of_block = |block: i64| {
            let fork = self.fork_at(block).unwrap();
            let mut rng =
                ChaCha8Rng::seed_from_u64(self.seed << 32 ^ (block << 8 ^ (fork % 1000)) as u64);
            let lanes: &[i64] = match rng.random_bool(self.habits.density) || block == FIRST_BLOCK {
                true => [&[0][..], &[1], &[0, 1]].choose(&mut rng).unwrap(),
                false => &[],
            };
            lanes.iter().map(move |&lane| Log { block, fork, lane })
        };
        blocks.flat_map(of_block).filter(|it| lane.is_none_or(|lane| lane == it.lane)).collect()
    }

    fn extract(&self, name: String, blocks: Range<i64>, lane: Option<i64>) -> Written {
        let logs = self.logs(blocks.clone(), lane);
        let parents =
            logs.iter().map(|it| hash(it.block - 1, self.fork_at(it.block - 1).unwrap_or(0)));
        let parents = ("parent_hash", Arc::new(BinaryArray::from_iter_values(parents)) as ArrayRef);
        let batch = batch(&logs, Vec::from_iter(self.habits.has_parents.then_some(parents)));
        Written { name, fork: self.fork_at(blocks.end - 1).unwrap(), blocks, lane, batch }
    }

    /// New files of the blocks from this one on.
    fn load(&mut self, mut start: i64) -> Vec<Written> {
        let (Habits { names, lanes, longest_file, overlaps, .. }, mut files) =
            (self.habits, Vec::new());
        self.loads += 1;
        let longest = if self.end() - start > 500 { 1500 } else { longest_file };
        while start < self.end() {
            let end = (start + self.rng.random_range((longest + 1) / 2..=longest)).min(self.end());
            let blocks = (start - i64::from(overlaps)).max(FIRST_BLOCK)..end;
            let name = match names {
                Names::Ranges => named(blocks.clone()),
                Names::ExclusiveRanges => format!("{:010}-{end:010}.parquet", blocks.start),
                Names::Loads => format!("run-{}/{}", self.loads, named(blocks.clone())),
                Names::None => format!("export_{}_{start}/logs.parquet", self.loads),
            };
            for lane in if lanes == Lanes::Together { vec![None] } else { vec![Some(0), Some(1)] } {
                let name = match (lanes, lane) {
                    (Lanes::Partitions, Some(lane)) => {
                        format!("contract={}/{name}", ["a", "b"][lane as usize])
                    }
                    (Lanes::Shards, Some(lane)) => {
                        name.replace(".parquet", &format!("_part{lane}.parquet"))
                    }
                    _ => name.clone(),
                };
                files.push(self.extract(name, blocks.clone(), lane));
            }
            start = end;
        }
        files
    }

    fn write(&mut self, file: Written) {
        if self.habits.has_whole_seconds && self.rng.random_bool(0.5) {
            self.folder.second = self.folder.second.saturating_sub(1);
        }
        self.folder.write(&file.name, &file.batch);
        let logs = file.batch.num_rows();
        self.story.push(format!(
            "writes {} of fork {}, {logs} logs, at {}",
            file.name, file.fork, self.folder.second
        ));
        self.superseded.retain(|it| *it != file.name);
        self.files.insert(file.name.clone(), file);
    }

    fn delete(&mut self, name: &str) {
        self.story.push(format!("deletes {name}"));
        self.folder.delete(name);
        self.files.remove(name);
    }

    fn land(&mut self, mut files: Vec<Written>) -> Result<(), String> {
        if self.habits.is_parallel {
            files.shuffle(&mut self.rng);
        }
        for file in files {
            self.write(file);
            if self.rng.random_bool(0.25) {
                self.look()?;
            }
        }
        Ok(())
    }

    fn grow(&mut self, blocks: i64) {
        self.chain.extend((0..blocks).map(|_| self.fork));
    }

    fn advance(&mut self, blocks: i64) -> Result<(), String> {
        let end = self.end();
        self.grow(blocks);
        let files = self.load(end);
        self.land(files)
    }

    /// The chain has changed from that block on, and the old one had that `end`.
    fn extract_again(&mut self, from: i64, end: i64) -> Result<(), String> {
        self.story.push(format!("the chain is on fork {} from block {from}", self.fork));
        let old = self.files.values().filter(|it| it.blocks.end > from).cloned();
        let old = old.sorted_by_key(|it| it.blocks.start).collect_vec();
        let files = match self.habits.orphans {
            Orphans::Overwrites => {
                let again = old.into_iter().map(|it| self.extract(it.name, it.blocks, it.lane));
                [again.collect(), self.load(end)].concat()
            }
            Orphans::Deletes => {
                old.iter().for_each(|it| self.delete(&it.name));
                let start = old.iter().map(|it| it.blocks.start + i64::from(self.habits.overlaps));
                self.load(start.fold(from, i64::min))
            }
            Orphans::Leaves => {
                let margin = self.rng.random_range(0..3);
                self.load((from - margin).max(FIRST_BLOCK))
            }
        };
        self.may_wait |= self.habits.is_parallel || self.habits.has_whole_seconds;
        self.land(files)
    }

    fn reorg(&mut self) -> Result<(), String> {
        let (end, longest) = (self.end(), self.habits.longest_file);
        let from = (end - self.rng.random_range(1..=2 * longest + 1)).max(FIRST_BLOCK + 1);
        self.former = Some((self.chain.clone(), from));
        self.chain.truncate((from - FIRST_BLOCK) as usize);
        self.fork = self.seed as i64 * 1000 + self.loads + 1;
        let more = self.rng.random_range(0..=longest);
        self.grow(end - from + more);
        self.extract_again(from, end)
    }

    fn come_back(&mut self) -> Result<(), String> {
        // Beside the other fork's files, and after later ones or in the same second, that is just a late copy.
        let Habits { orphans, is_parallel, has_whole_seconds, .. } = self.habits;
        let shows = orphans != Orphans::Leaves || !(is_parallel || has_whole_seconds);
        let Some((chain, from)) = self.former.take().filter(|_| shows) else {
            return self.reorg();
        };
        let end = self.end();
        (self.fork, self.chain, self.may_wait) = (*chain.last().unwrap(), chain, true);
        self.grow(end - self.end() + 1);
        let old = self.files.values().filter(|it| it.blocks.end > from).map(|it| it.name.clone());
        self.superseded = old.filter(|_| orphans == Orphans::Leaves).collect();
        self.extract_again(from, end)?;
        // The operator imports shards as a folder, and so cannot take half of a file that a second reorg has cut.
        if orphans != Orphans::Leaves || self.habits.lanes == Lanes::Together {
            return Ok(());
        }
        self.check()
    }

    fn is_current(&self, file: &Written) -> bool {
        self.fork_at(file.blocks.end - 1) == Some(file.fork)
    }

    fn has_orphans(&self, file: &Written) -> bool {
        let mut rows = file.blocks.clone().filter_map(|it| file.first_row_from(it));
        rows.any(|(block, fork)| self.fork_at(block) != Some(fork))
    }

    /// With the source right, these change nothing.
    fn disturb(&mut self) {
        let file = self.files.values().choose(&mut self.rng).unwrap().clone();
        match self.rng.random_range(0..3) {
            0 if self.is_current(&file) => self.write(file),
            1 if !self.habits.is_in_the_store && file.blocks.end + 100 < self.end() => {
                let old = self.files.values().filter(|it| it.blocks.start <= file.blocks.start);
                old.map(|it| it.name.clone()).collect_vec().iter().for_each(|it| self.delete(it));
            }
            _ => {
                self.story.push("the followers restart".into());
                self.followers = [(); 2].map(|()| follower(&self.folder));
            }
        }
    }

    /// Until one of the followers has nothing more to do. Gives its remarks.
    fn look(&mut self) -> Result<Vec<String>, String> {
        let (which, mut failure) = (usize::from(self.rng.random_bool(0.2)), None);
        for _ in 0..100 {
            match self.cluster.block_on(self.followers[which].look(self.cluster.client(), &())) {
                Ok(look) => {
                    let imported = look.imported.map(|it| (it.table.rows, it.retracted));
                    self.story.push(format!("  follower {which}: {imported:?} {:?}", look.remarks));
                    if !look.has_more {
                        return Ok(look.remarks.into_iter().collect());
                    }
                }
                Err(error) if failure.replace(format!("{error:#}")).is_some() => {
                    return Err(format!("the follower exits: {error:#}"));
                }
                Err(_) => {}
            }
        }
        Err("the follower never rests".into())
    }

    fn difference(&self) -> Option<String> {
        let query =
            format!("query --csv 'select block_number, n from {} order by 1, 2'", self.folder.name);
        let read = self.cluster.run(&query);
        if read.code != 0 {
            return Some(read.stderr);
        }
        let row =
            |line: &str| line.split(',').map(|it| it.parse().unwrap()).collect_tuple().unwrap();
        let found: Vec<(i64, i64)> = read.stdout.lines().skip(1).map(row).collect();
        let expected = rows(&self.logs(FIRST_BLOCK..self.end(), None));
        let [lacks, has] = [(&expected, &found), (&found, &expected)].map(|(a, b)| {
            a.iter().filter(|it| b.binary_search(it).is_err()).take(12).collect_vec()
        });
        (found != expected).then(|| format!("the source lacks {lacks:?}, and wrongly has {has:?}"))
    }

    /// The source is right, or the follower waits with cause, and goes on once the operator has done as it says.
    fn check(&mut self) -> Result<(), String> {
        for _ in 0..8 {
            let remarks = self.look()?;
            let is_asked_for = |remark: &String| {
                remark.contains("write it again")
                    && self.named_in(remark).any(|it| self.is_current(it))
            };
            let is_waiting = remarks.iter().any(|it| it.starts_with("Waiting") || is_asked_for(it));
            let wrong = self.difference();
            match wrong {
                None if !is_waiting => {
                    self.may_wait = false;
                    return Ok(());
                }
                wrong if !(is_waiting && self.may_wait) => {
                    return Err(wrong.unwrap_or("the follower waits".into()));
                }
                _ => self.heed(&remarks)?,
            }
        }
        Err("the follower still waits".into())
    }

    fn named_in(&self, remark: &str) -> impl Iterator<Item = &Written> {
        self.files
            .values()
            .filter(move |it| remark.contains(&format!("{}/{}", self.folder.name, it.name)))
    }

    fn heed(&mut self, remarks: &[String]) -> Result<(), String> {
        self.waits += 1;
        self.story.push("the operator steps in".into());
        let mut later_than = None;
        for remark in remarks {
            for file in self.named_in(remark).cloned().collect_vec() {
                let command = remark.split('`').find_map(|it| it.strip_prefix("rebundle "));
                let back_from = command.filter(|_| remark.contains("gone back"));
                let back_from = back_from.and_then(|it| it.rsplit(' ').nth(1)?.parse().ok());
                let first = back_from.and_then(|it| file.first_row_from(it));
                let is_back = first.is_some_and(|(block, fork)| self.fork_at(block) == Some(fork));
                let is_alone = command.is_some_and(|it| it.contains(".parquet"));
                match (self.is_current(&file) || is_back && is_alone, command) {
                    (false, _) if remark.to_lowercase().contains("move") => self.delete(&file.name),
                    (true, Some(command)) if command.contains("--from-block") => {
                        // All shards are imported together, and the hint is to leave out the orphans.
                        let is_left_out = |it: &&Written| match back_from {
                            Some(from) => {
                                let is_earlier =
                                    self.superseded.contains(&it.name) || !self.is_current(it);
                                self.has_orphans(it)
                                    || is_earlier && it.first_row_from(from).is_some()
                            }
                            None => !self.is_current(it),
                        };
                        let orphans = self.files.values().filter(|_| !is_alone).filter(is_left_out);
                        orphans
                            .map(|it| it.name.clone())
                            .collect_vec()
                            .iter()
                            .for_each(|it| self.delete(it));
                        self.story.push(format!("runs {command}"));
                        let done = self.cluster.run(command);
                        return (done.code == 0).then_some(()).ok_or(done.stderr);
                    }
                    (true, None) if remark.contains("again") => {
                        later_than = later_than.into_iter().chain([file.blocks.start]).min();
                    }
                    _ => {}
                }
            }
        }
        let later =
            self.files.values().filter(|it| later_than.is_some_and(|from| from <= it.blocks.start));
        let later =
            later.filter(|it| self.is_current(it)).cloned().sorted_by_key(|it| it.blocks.start);
        for file in later {
            self.folder.second += 1;
            self.write(file);
        }
        Ok(())
    }

    fn play(&mut self) -> Result<(), String> {
        self.advance(2 * self.habits.longest_file + 1)?;
        self.check()?;
        for step in 1..=STEPS {
            let blocks = self.rng.random_range(1..=2 * self.habits.longest_file);
            match self.rng.random_range(0..20) {
                0..7 => self.advance(blocks)?,
                7..17 => self.reorg()?,
                17..19 => self.come_back()?,
                _ => {
                    self.check()?;
                    self.former = None;
                    self.advance(1100)?;
                    self.advance(2 * self.habits.longest_file + 2)?;
                }
            }
            if step == STEPS || self.rng.random_bool(0.7) {
                self.check()?;
                self.disturb();
            }
        }
        self.check()
    }
}

#[test]
fn a_followed_source_has_the_true_chain_whatever_its_exporter_does() {
    let range = |text: String| {
        let each =
            text.split(',').map(|it| it.split(':').map(|it| it.parse().unwrap()).collect_vec());
        each.flat_map(|it: Vec<u64>| it[0]..*it.get(1).unwrap_or(&(it[0] + 1))).collect()
    };
    let usual = (0..24).chain(ONCE_FAILED.iter().copied()).collect();
    let seeds: Vec<u64> = std::env::var("REBUNDLE_FOLLOW_SEEDS").map_or(usual, range);
    let failures = failures(&seeds);
    assert!(failures.is_empty(), "seeds {failures:?} fail");
}

/// Their exporters write partitions or shards in order, and the follower waits at a reorg.
#[test]
fn known_issue_a_follower_waits_for_some_sound_exporters() {
    let seeds = [217, 289, 512, 712, 715];
    assert_eq!(failures(&seeds), seeds);
}

/// Prints the story of each.
fn failures(seeds: &[u64]) -> Vec<u64> {
    let (mut failures, mut waits) = (Vec::new(), 0);
    for seeds in seeds.chunks(50) {
        let cluster = Cluster::start("");
        let play = |&seed: &u64| {
            let mut history = History::new(&cluster, seed);
            let failure = history.play().err().map(|cause| {
                let story = history.story.join("\n").replace(&history.folder.location(), "");
                eprintln!("seed {seed}: {cause}\n{story}\n");
                seed
            });
            (failure, history.waits)
        };
        for (failure, own) in seeds.par_iter().map(play).collect::<Vec<_>>() {
            failures.extend(failure);
            waits += own;
        }
    }
    eprintln!("the operator stepped in {waits} times");
    failures
}
