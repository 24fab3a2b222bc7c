//! Seeded histories of reorgs, which three sources take in their own ways and times, on a real cluster.
//!
//! No row may ever join two forks. Once every source has caught up, a refresh must succeed, and leave
//! each table the true chain's rows. It may first ask for imports, but only where a rule leaves a doubt.

mod chain;

use std::collections::BTreeSet;
use std::fmt::Write;
use std::ops::Range;
use std::path::Path;

use itertools::{Itertools, izip};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rebundle_testkit::{Cluster, Output, Shell, Signal};

use self::chain::{Chain, Dataset, Row, Source, TABLES};

const ROUNDS: usize = 5;
/// In one round. Each source may have to import again from each block that another began with.
const MAX_HINTS: usize = 6;
const REFRESH: &str = "refresh blocks logs pools --downstream";

/// The error is a broken promise.
type Verdict = Result<(), String>;

struct Game {
    cluster: Cluster,
    chance: ChaCha8Rng,
    chain: Chain,
    sources: [Source; 3],
    exports: usize,
    commands: String,
    /// A source without hashes has taken this round's reorg by `--replace`, which declares a correction.
    is_undeclared: bool,
    /// The blocks from which sources have taken this round's reorg. `None` is for any other way.
    starts: BTreeSet<Option<usize>>,
}

/// The error has the commands, up to the broken promise.
pub fn play(binary: &Path, seed: u64) -> Verdict {
    let mut chance = ChaCha8Rng::seed_from_u64(seed);
    let sources = [Dataset::Blocks, Dataset::Logs, Dataset::Pools].map(|dataset| Source {
        dataset,
        has_hashes: chance.random(),
        has_ranged_names: chance.random_bool(0.7),
    });
    let cluster =
        Cluster::start_in(Shell::with_binary(binary), "--workers 1 --slots 2 --lease 60s");
    let (chain, commands) = (Chain::default(), format!("seed {seed}: {sources:?}\n"));
    let mut game = Game {
        cluster,
        chance,
        chain,
        sources,
        exports: 0,
        commands,
        is_undeclared: false,
        starts: BTreeSet::new(),
    };
    let verdict = game.begin().and_then(|()| (0..ROUNDS).try_for_each(|_| game.round()));
    verdict.map_err(|it| format!("{}BROKEN: {it}", game.commands))
}

impl Game {
    fn begin(&mut self) -> Verdict {
        self.chain.grow(self.chance.random_range(1970..2020));
        for source in self.sources {
            self.import(source, 0..self.chain.tip(), "")?;
        }
        for (name, _, function) in TABLES {
            self.cluster.write(&format!("{name}.sql"), function);
            self.must(&format!("run {name}.sql --into {name}"))?;
        }
        Ok(())
    }

    fn round(&mut self) -> Verdict {
        let (tip, before) = (self.chain.tip(), self.chain.clone());
        self.starts.clear();
        let from = self.chance.random_bool(0.7).then(|| tip - self.distance().min(tip - 100));
        from.inspect(|it| self.chain.orphan_from(*it));
        let growth = self.distance();
        self.chain.grow(growth);
        writeln!(self.commands, "# from {tip} to {} blocks, forked at {from:?}", self.chain.tip())
            .unwrap();
        self.sources.shuffle(&mut self.chance);
        for source in self.sources {
            match from {
                Some(from) => self.take_reorg(source, from..tip)?,
                None => self.follow(source, tip)?,
            }
            self.interrupt()?;
        }
        self.is_undeclared = false;
        self.follow_hints(&before, from)?;
        for ((name, ..), found, right) in izip!(TABLES, self.read(), self.chain.tables()) {
            if let Some(pair) =
                found.iter().zip_longest(&right).find(|it| it.both().is_none_or(|(a, b)| a != b))
            {
                return Err(format!("`{name}` differs from the chain: {pair:?}"));
            }
        }
        Ok(())
    }

    /// Until a refresh succeeds. The chain was as `before` until a reorg `from` that block, if it had one.
    fn follow_hints(&mut self, before: &Chain, from: Option<usize>) -> Verdict {
        let (lacks_hashes, is_one_block) =
            (self.sources.iter().any(|it| !it.has_hashes), self.starts.len() == 1);
        let is_one_block = is_one_block && !self.starts.contains(&None);
        for _ in 0..MAX_HINTS {
            let output = self.run(REFRESH);
            if output.code == 0 {
                return Ok(());
            }
            let hinted = self.sources.into_iter().find_map(|source| {
                let command = format!("`rebundle import {} PATH --from-block ", source.dataset);
                let (block, _) = output.stderr.split_once(&command)?.1.split_once('`')?;
                Some((source, block.parse::<usize>().ok()?))
            });
            // Rows that are the same on both forks do not show which one they were extracted from.
            let may_be_in_doubt = |it: &(Source, usize)| {
                from.is_some_and(|from| {
                    let [old, new] = [before, &self.chain]
                        .map(|chain| chain.rows(it.0.dataset, from..before.tip().min(chain.tip())));
                    // Without a row on the new fork it has no hash of that. So if it came first, its files may as
                    // well be from before the reorg.
                    let is_unproved = it.0.dataset != self.sources[2].dataset
                        && self.chain.rows(it.0.dataset, from..self.chain.tip()).next().is_none();
                    (lacks_hashes || is_unproved) && (!is_one_block || old.eq(new))
                })
            };
            let Some((source, block)) = hinted.filter(may_be_in_doubt) else {
                return Err(format!("sound work is refused: {output}"));
            };
            self.import_from(source, block)?;
        }
        self.must(REFRESH)
    }

    fn distance(&mut self) -> usize {
        let most = *[3, 30, 30, 700].choose(&mut self.chance).unwrap();
        self.chance.random_range(1..=most)
    }

    /// For a source that ends at this `tip`, on the true chain.
    fn follow(&mut self, source: Source, tip: usize) -> Verdict {
        match self.chance.random_range(0..4) {
            0 => self.import(source, 0..self.chain.tip(), ""),
            1 => self.import_from(source, tip - 64),
            _ => self.import(source, tip..self.chain.tip(), "--append"),
        }
    }

    fn take_reorg(&mut self, source: Source, orphaned: Range<usize>) -> Verdict {
        let (from, tip) = (orphaned.start, self.chain.tip());
        match self.chance.random_range(0..7) {
            0 => return self.import_from(source, from - 64),
            1 => {
                // Without files, a second reorg from one block is the same command as a repeated job.
                let option = format!("--from-block {from} ");
                let consent = if self
                    .commands
                    .lines()
                    .any(|it| it.contains(&option) && it.contains(&source.dataset.to_string()))
                {
                    "--replace"
                } else {
                    ""
                };
                self.starts.insert(Some(from));
                self.import(source, 0..0, &(option + consent))?;
                self.interrupt()?;
                return self.import(source, from..tip, "--append");
            }
            // It shortens no table.
            2 if tip >= orphaned.end => {
                self.is_undeclared |= !source.has_hashes || source.dataset != Dataset::Blocks;
                self.starts.insert(None);
                return self.import(source, 0..tip, "--replace");
            }
            3 => {
                self.import_from(source, from)?;
                self.interrupt()?;
                self.must(&format!("restore {}", source.dataset))?;
                self.interrupt()?;
            }
            4 => {
                let too_late = self.chance.random_range(from..orphaned.end.min(tip));
                self.import_from(source, too_late)?;
                // A second retraction from one block is a second reorg.
                self.starts.insert(None);
            }
            _ => {}
        }
        self.import_from(source, from)?;
        if self.chance.random_bool(0.1) {
            self.expire()?;
        }
        Ok(())
    }

    /// A refresh may come at any time, and be blocked.
    fn interrupt(&mut self) -> Verdict {
        if self.chance.random_bool(0.6) {
            return Ok(());
        }
        self.run(REFRESH);
        let mut tables = izip!(TABLES, self.read()).filter(|_| !self.is_undeclared);
        tables.try_for_each(|((name, ..), rows)| match rows.iter().find(|it| it[1] != it[2]) {
            Some(row) => Err(format!("`{name}` joins two forks: {row:?}")),
            None => Ok(()),
        })
    }

    fn expire(&mut self) -> Verdict {
        for retention in ["0s", "7d"] {
            self.cluster.stop(Signal::TERM);
            self.cluster.up(&format!("--retention {retention}"));
            self.must("gc")?;
        }
        Ok(())
    }

    fn import_from(&mut self, source: Source, from: usize) -> Verdict {
        self.starts.insert(Some(from));
        self.import(source, from..self.chain.tip(), &format!("--from-block {from}"))
    }

    fn import(&mut self, source: Source, blocks: Range<usize>, options: &str) -> Verdict {
        self.exports += 1;
        // Digits could be taken for the number of a shard.
        let folder = "x".repeat(self.exports);
        self.chain.export(source, blocks.clone(), &self.cluster.path(&folder));
        let mut line = format!("import {} {folder} {options}", source.dataset);
        // A name that ends with a multiple of 1,000 claims that block only if it is its first, or has a row.
        let has_last =
            || self.chain.rows(source.dataset, blocks.end - 1..blocks.end).next().is_some();
        let is_named =
            source.has_ranged_names && (blocks.end % 1000 != 1 || blocks.len() == 1 || has_last());
        if !is_named && !blocks.is_empty() || options == "--replace" {
            write!(line, " --blocks {}:{}", blocks.start, blocks.end).unwrap();
        }
        self.must(&line)
    }

    fn run(&mut self, line: &str) -> Output {
        let output = self.cluster.run(line);
        writeln!(self.commands, "rebundle {line}  # exits {}", output.code).unwrap();
        output
    }

    fn must(&mut self, line: &str) -> Verdict {
        let output = self.run(line);
        if output.code == 0 { Ok(()) } else { Err(format!("sound work is refused: {output}")) }
    }

    fn read(&self) -> [Vec<Row>; TABLES.len()] {
        let each = TABLES.iter().enumerate();
        let mut each = each
            .map(|(at, (name, key, _))| format!("select {at} as t, {key} as k, a, b from {name}"));
        let output = self.cluster.ok(&format!("query --csv \"{}\"", each.join(" union all ")));
        let mut tables = TABLES.map(|_| Vec::new());
        for line in output.stdout.lines().skip(1) {
            let [at, row @ ..]: [i64; 4] =
                line.split(',').map(|it| it.parse().unwrap()).collect_array().unwrap();
            tables[at as usize].push(row);
        }
        tables.iter_mut().for_each(|it| it.sort_unstable());
        tables
    }
}
