//! Rows are not replaced by rows that were made from less input. The tables here have two bundles,
//! with a real count of rows in each block.

mod costs;
mod functions;
mod imports;
mod joins;
mod known_issues;
mod older_tables;
mod totals;
mod trials;
mod updates;
mod upgrades;

use std::ops::Range;

use rebundle_catalog_core::censuses::{self, CensusId};
use rebundle_catalog_core::{Edit, PagedImport, erasure, likeness, read};
use rebundle_model::api::tables::Import;
use rebundle_model::catalog_link::{Commit, JobAnswer, OpenKind};
use rebundle_model::census::{BlockCounts, Reads, Recount, RowCounts, ShortfallQuestion, Vouching};
use rebundle_model::digest::RowDigest;
use rebundle_model::inspection::Difference;
use rebundle_model::job::{Manifest, Outcome};
use rebundle_model::layout::Digest;
use rebundle_model::likeness::{Likeness, Measure};
use rebundle_model::schema::{Column, ColumnType, SourceColumn};
use rebundle_model::table::{Listing, SourceFile};
use rebundle_model::{BlockRange, BlockSet, BundleId, Coverage, list_ranges};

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

    fn of(self, column: &'static str) -> Self {
        Self { column, ..self }
    }

    fn with_manifest(mut self) -> Self {
        self.vouching.where_rows = ALL.into();
        self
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
        let joined = COLUMNS[1..].iter().map(|it| Column::new(*it, ColumnType::Long));
        let mut open =
            self.submit(&run, into, 0..2, columns().into_iter().chain(joined).collect(), sources);
        open.digest = function.digest.map_or(open.digest, Into::into);
        let OpenKind::Function { flow, .. } = &mut open.kind else { panic!() };
        *flow = Some(self.flow(function, sources).into());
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
    fn shortfalls(&self, function: Function, sources: &[&str], into: &str) -> Vec<String> {
        let found = self.findings(function, sources, into).shortfalls;
        found.iter().map(|it| it.message(&id(into))).collect()
    }

    fn findings(&self, function: Function, sources: &[&str], into: &str) -> erasure::Findings {
        let Some(target) = read::find_table(&self.state, &id(into)).unwrap() else {
            return erasure::Findings::default();
        };
        let flow = self.flow(function, sources);
        let sources: Vec<_> =
            sources.iter().map(|it| self.table(it)).map(|it| (it.id, it.version)).collect();
        let reads = Reads { sources, bundles: ALL.bundles().collect() };
        erasure::of_submit(
            &self.state,
            &ShortfallQuestion { reads, whole: Vec::new(), flow, columns_read: Default::default() },
            &target,
        )
        .unwrap()
    }

    #[track_caller]
    fn finish(&mut self, commits: &[Commit]) {
        for commit in commits {
            let answer = self.commit(commit);
            assert!(matches!(answer, JobAnswer::Recorded(Outcome::Committed { .. })), "{answer:?}");
        }
        self.close(&commits[0].job.run.to_string());
    }

    #[track_caller]
    fn accepts(&mut self, function: Function, sources: &[&str], into: &str) {
        assert_eq!(self.shortfalls(function, sources, into), [""; 0]);
        let commits = self.begin(function, sources, into);
        self.finish(&commits);
    }

    /// The commit is refused for these `blocks`, and the table keeps its rows. Gives the reason.
    #[track_caller]
    fn turns_away(&mut self, commit: &Commit, into: &str, blocks: &str) -> String {
        let (before, answer) = (self.rows_in(into, 1), self.commit(commit));
        let JobAnswer::Recorded(Outcome::Conflicted { reason }) = answer else {
            panic!("{answer:?}")
        };
        assert!(reason.contains(&format!("blocks {blocks}")), "{reason}");
        assert_eq!(self.rows_in(into, 1), before);
        self.close(&commit.job.run.to_string());
        reason
    }

    /// Both the submit and the second bundle's commit are. Gives what the submit is told.
    #[track_caller]
    fn stops(&mut self, function: Function, sources: &[&str], into: &str, blocks: &str) -> String {
        let [told] =
            <[_; 1]>::try_from(self.shortfalls(function, sources, into)).expect("one shortfall");
        let [_, second] = self.begin(function, sources, into);
        assert!(self.turns_away(&second, into, blocks).starts_with(&told), "{told}");
        told
    }

    /// Only its output shows that the second bundle would lose rows.
    #[track_caller]
    fn fails(&mut self, function: Function, sources: &[&str], into: &str, blocks: &str) {
        assert_eq!(self.shortfalls(function, sources, into), [""; 0]);
        let [_, second] = self.begin(function, sources, into);
        assert!(self.turns_away(&second, into, blocks).contains("would lose rows"));
    }

    /// Or values.
    #[track_caller]
    fn alters(&mut self, function: Function, sources: &[&str], into: &str, blocks: &str) {
        assert!(self.findings(function, sources, into).watched.contains(BundleId(1)));
        let [_, second] = self.begin(function, sources, into);
        assert!(self.turns_away(&second, into, blocks).contains("would get other values"));
    }

    /// By its input or by its output.
    #[track_caller]
    fn withstands(&mut self, function: Function, sources: &[&str], into: &str, blocks: &str) {
        match self.shortfalls(function, sources, into).is_empty() {
            true => self.alters(function, sources, into, blocks),
            false => _ = self.stops(function, sources, into, blocks),
        }
    }

    /// The blocks that stand in the way of a publish.
    fn unpublishable(&mut self, new: &str, old: &str) -> String {
        let find = |it: &Self| {
            erasure::of_publish(&it.state, &it.table(new), &it.table(old), false).unwrap()
        };
        // Here, exports with equal counts have the same values.
        for (question, subjects) in likeness::questions(&self.state, &find(self).moves).unwrap() {
            let equal = question.bundles.into_iter().filter(|it| it.1 != Measure::Rows);
            self.command(subjects.command(equal.map(|it| (it.0, Likeness::Wholly)).collect()))
                .unwrap();
        }
        let found = find(self);
        let compared = found.comparisons.iter().filter_map(|it| {
            let Difference::Found { fewer_rows, column, .. } = self.compare(&it.sides) else {
                panic!()
            };
            it.shortfall(&fewer_rows, column)
        });
        let all = found.shortfalls.into_iter().chain(compared);
        list_ranges(all.fold(BlockSet::default(), |all, it| all.union(&it.blocks)).ranges())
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
