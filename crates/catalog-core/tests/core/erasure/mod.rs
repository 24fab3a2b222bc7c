//! New rows replace old ones only on a proof, or on the user's word. The tables here have two bundles,
//! with a real count of rows in each block.

mod costs;
mod declarations;
mod functions;
mod losses;
mod older_tables;
mod sources;
mod totals;
mod trials;
mod upgrades;

use std::ops::Range;

use rebundle_catalog_core::censuses::{self, CensusId};
use rebundle_catalog_core::{Edit, PagedImport, Result, erasure, read};
use rebundle_model::api::tables::Import;
use rebundle_model::catalog_link::{Commit, JobAnswer, OpenKind};
use rebundle_model::census::{
    BlockCounts, ForecastQuestion, Functions, Reads, Recount, RowCounts, Vouching,
};
use rebundle_model::chains::ChainChanges;
use rebundle_model::declarations::Declare;
use rebundle_model::digest::RowDigest;
use rebundle_model::job::{Manifest, Outcome};
use rebundle_model::layout::Digest;
use rebundle_model::schema::SourceColumn;
use rebundle_model::table::{Listing, SourceFile};
use rebundle_model::{BlockRange, BlockSet, BundleId, Coverage};

use self::functions::*;
use crate::harness::{DATA_BUCKET, Harness, RETENTION, columns, id};

const ALL: BlockRange = BlockRange { start: 0, end: 2000 };
const HOLE: Range<u64> = 1200..1400;
const SPARSE: Range<u64> = 1100..1900;

#[derive(Clone)]
struct Export {
    column: &'static str,
    rows: Vec<u64>,
    coverage: Coverage,
    vouching: Vouching,
}

/// This many rows in each block, and nothing that vouches for them.
fn export(rows: u64) -> Export {
    Export {
        column: "data",
        rows: vec![rows; 2000],
        coverage: Coverage::exactly(ALL.into()),
        vouching: Vouching::default(),
    }
}

impl Export {
    fn with(mut self, blocks: Range<u64>, rows: u64) -> Self {
        blocks.for_each(|block| self.rows[block as usize] = rows);
        self
    }

    fn unsure_of(mut self, blocks: Range<u64>) -> Self {
        self.coverage.known = self.coverage.known.difference(&BlockSet::of_blocks(blocks.clone()));
        self.with(blocks, 0)
    }

    fn until(mut self, end: u64) -> Self {
        self.coverage.blocks = BlockSet::of_blocks(0..end);
        self.unsure_of(end..ALL.end)
    }

    fn vouched(mut self) -> Self {
        self.vouching.whole = ALL.into();
        self
    }

    /// As cryo's files are.
    fn named(mut self) -> Self {
        self.vouching.named = self.coverage.known.clone();
        self
    }

    fn of(self, column: &'static str) -> Self {
        Self { column, ..self }
    }
}

fn logs() -> Export {
    export(8)
}

fn rare() -> Export {
    export(1).unsure_of(SPARSE)
}

fn counts(rows: &[u64]) -> BlockCounts {
    RowCounts::of((0..).zip(rows.iter().copied())).0.values().sum()
}

fn digest(function: Function, sources: &[&str]) -> String {
    format!("{} of {sources:?}", function.name)
}

/// As for the harness's runs, which have no clearance.
fn no_chains() -> ChainChanges {
    ChainChanges { is_allowed: true, ..ChainChanges::default() }
}

impl Harness {
    /// Makes it the whole of the import's next version, with one file a bundle.
    fn load(&mut self, name: &str, Export { column, rows, coverage, vouching }: Export) {
        let file = |bundle: BundleId| {
            let own = &rows[bundle.first_block() as usize..][..1000];
            let key = format!("{name}/{}-{}", bundle.0, counts(own));
            self.counts.insert(key.clone(), counts(own));
            let file = serde_json::json!({
                "bucket": "chain", "key": key, "bytes": 1, "etag": "etag",
                "rows": own.iter().sum::<u64>(), "blocks": bundle.blocks(),
            });
            serde_json::from_value::<SourceFile>(file).unwrap()
        };
        let import = Import {
            columns: vec![
                SourceColumn::new("block_number", "UInt32"),
                SourceColumn::new(column, "Int64"),
            ],
            block_column: "block_number".into(),
            listing: Listing::new(&coverage, ALL.bundles().map(file).collect()),
        };
        let (rows, afresh) = (RowCounts::of((0..).zip(rows)), ALL.bundles().collect());
        self.import_counted(name, import, Recount { rows, afresh, vouching, ..Recount::default() });
    }

    /// Gives how many censuses that has stored.
    fn import_counted(&mut self, name: &str, import: Import, recount: Recount) -> usize {
        let previous = read::find_table(&self.state, &id(name)).unwrap();
        let (request, new_table) = self.fresh();
        let (coverage, mark) = (import.listing.coverage(), CensusId(request.serial << 32));
        let mut import = Box::new(PagedImport::new(import).unwrap());
        import.retraction = recount.retracted.map(|blocks| {
            let bare = serde_json::json!({"blocks": blocks, "files": [], "vacated": []});
            serde_json::from_value(bare).unwrap()
        });
        let (new, stamps) =
            censuses::plan(&self.state, previous.as_ref(), &coverage, recount, mark).unwrap();
        let stored = new.len();
        for batch in censuses::batches(previous.map_or(new_table, |it| it.id), new) {
            self.command(batch).unwrap();
        }
        self.edit(Edit::Import {
            name: id(name),
            import,
            stamps,
            new_table,
            data_bucket: DATA_BUCKET.into(),
        })
        .unwrap();
        stored
    }

    /// The rows in each block of one bundle.
    fn rows_in(&self, table: &str, bundle: u64) -> Vec<u64> {
        let files = read::files(&self.state, &id(table)).unwrap().content.source_files("");
        let files = files.iter().filter(|it| it.blocks == BundleId(bundle).blocks());
        files.map(|it| &self.counts[&it.key]).sum::<BlockCounts>().unpack()
    }

    /// Opens a run, and stages what it makes of both bundles.
    fn begin(&mut self, function: Function, sources: &[&str], into: &str) -> [Commit; 2] {
        let run = format!("run-{}", self.fresh().0.serial);
        let mut open = self.submit(&run, into, 0..2, columns(), sources);
        open.digest = digest(function, sources);
        let OpenKind::Function { sources: pins, whole, .. } = &mut open.kind else { panic!() };
        whole.extend(pins.iter().filter(|_| function.reads_whole).cloned());
        self.try_open(&open).unwrap();
        [0, 1].map(|bundle| {
            let inputs: Vec<_> = sources.iter().map(|it| self.rows_in(it, bundle)).collect();
            let make = |at| {
                (function.rows)(
                    bundle * 1000 + at,
                    &Vec::from_iter(inputs.iter().map(|it| it[at as usize])),
                )
            };
            let (rows, job) =
                (Vec::from_iter((0..1000).map(make)), format!("{run}.{}.0", bundle * 1000));
            let digest =
                RowDigest::of_unordered(rows.iter().sum(), Digest(open.submit.serial.into()));
            let files =
                Vec::from_iter((digest.rows > 0).then(|| self.upload(&job, 1, digest.rows)));
            self.counts.extend(files.iter().map(|it| (it.key.clone(), counts(&rows))));
            self.with_held_values
                .extend(files.iter().map(|it| it.key.clone()).filter(|_| function.keeps_values));
            Commit { job: id(&job), manifest: Manifest::Digested { files, digest } }
        })
    }

    /// What a submit is told.
    fn forecast(
        &self,
        function: Function,
        sources: &[&str],
        into: &str,
    ) -> Result<erasure::Findings> {
        let Some(target) = read::find_table(&self.state, &id(into)).unwrap() else {
            return Ok(erasure::Findings::default());
        };
        let pins = Vec::from_iter(sources.iter().map(|it| self.table(it).pin()));
        let question = ForecastQuestion {
            reads: Reads {
                sources: pins.iter().map(|it| (it.id, it.version)).collect(),
                bundles: ALL.bundles().collect(),
            },
            whole: if function.reads_whole { pins } else { Vec::new() },
            flow: Default::default(),
            ends: Default::default(),
            functions: Functions::Own(digest(function, sources)),
            chains: no_chains(),
        };
        erasure::of_submit(&self.state, &question, &target)
    }

    #[track_caller]
    fn finish(&mut self, commits: &[Commit]) {
        for commit in commits {
            let answer = self.commit(commit);
            assert!(matches!(answer, JobAnswer::Recorded(Outcome::Committed { .. })), "{answer:?}");
        }
        self.close(&commits[0].job.run.to_string());
    }

    /// Freely, or by keeping every row.
    #[track_caller]
    fn accepts(&mut self, function: Function, sources: &[&str], into: &str) {
        self.forecast(function, sources, into).unwrap();
        let commits = self.begin(function, sources, into);
        self.finish(&commits);
    }

    /// It reads no old file.
    #[track_caller]
    fn frees(&mut self, function: Function, sources: &[&str], into: &str) {
        let (found, before) = (self.forecast(function, sources, into).unwrap(), self.comparisons);
        assert_eq!(found.unproven, None);
        self.accepts(function, sources, into);
        assert_eq!(self.comparisons, before);
    }

    /// The commit is refused, and the table keeps its rows. Gives the reason.
    #[track_caller]
    fn turns_away(&mut self, commit: &Commit, into: &str) -> String {
        let (before, answer) = (self.rows_in(into, 1), self.commit(commit));
        let JobAnswer::Recorded(Outcome::Conflicted { reason }) = answer else {
            panic!("{answer:?}")
        };
        assert_eq!(self.rows_in(into, 1), before);
        self.close(&commit.job.run.to_string());
        reason
    }

    /// The submit is refused or announces a comparison, and the second bundle's commit is turned away. Gives
    /// what the submit is told.
    #[track_caller]
    fn stops(&mut self, function: Function, sources: &[&str], into: &str) -> String {
        let told = match self.forecast(function, sources, into) {
            Ok(found) => {
                assert!(found.watched.contains(BundleId(1)), "it is free");
                let it = found.unproven.unwrap();
                format!("compared: {} / {}", it.cause, it.way_on)
            }
            Err(it) => format!("refused: {} / {}", it.message, it.hint.unwrap()),
        };
        let [_, second] = self.begin(function, sources, into);
        self.turns_away(&second, into);
        told
    }

    fn may_publish(&mut self, new: &str, old: &str) -> bool {
        let found =
            erasure::of_publish(&self.state, &self.table(new), &self.table(old), &no_chains());
        found.is_ok_and(|it| {
            it.comparisons
                .iter()
                .all(|it| it.publish_refusal(&id(new), &self.compare(&it.sides)).is_none())
        })
    }

    fn declare(&mut self, name: &str, request: Declare) -> Result<()> {
        self.edit(Edit::Declare(id(name), request)).map(drop)
    }

    /// Types each `rebundle declare` and `rebundle restore` that a submit was `told` of.
    #[track_caller]
    fn follow(&mut self, told: &str) {
        for command in told.split('`').filter_map(|it| it.strip_prefix("rebundle ")) {
            match Vec::from_iter(command.split(' '))[..] {
                ["declare", name, "--complete"] => self.declare_complete(name),
                ["declare", name, "--replaces", old] => {
                    self.declare(name, Declare { replaces: Some(id(old)), ..Declare::default() })
                        .unwrap();
                }
                ["restore", name] => self.undo_edit(name),
                _ => panic!("{command}"),
            }
        }
    }

    fn declare_complete(&mut self, name: &str) {
        self.declare(name, Declare { complete: true, ..Declare::default() }).unwrap();
    }

    fn undo_edit(&mut self, name: &str) {
        self.edit(Edit::Restore { name: id(name), other: None, data_bucket: DATA_BUCKET.into() })
            .unwrap();
    }

    fn outlast_retention(&mut self) {
        self.wait(RETENTION);
        self.collect();
    }
}

/// `joined` is `logs LEFT JOIN rare`, and `copy` was made from it. `whole` and `holey` are unused.
fn joined() -> Harness {
    let mut catalog = Harness::new();
    catalog.load("logs", logs());
    catalog.load("rare", rare());
    catalog.load("whole", export(9));
    catalog.load("holey", logs().unsure_of(HOLE));
    catalog.accepts(COPY, &["logs", "rare"], "joined");
    catalog.accepts(COPY, &["joined"], "copy");
    catalog
}
