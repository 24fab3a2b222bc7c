//! Forks and second chains, as the recorded block hashes show them.

use std::cell::Cell;
use std::ops::Range;

use rebundle_catalog_core::censuses::{self, CensusId};
use rebundle_catalog_core::chains::{Check, Memo};
use rebundle_catalog_core::collect::OFFER_LIFE;
use rebundle_catalog_core::{Command, Edit, PagedImport, Records, Result, block_hashes, read};
use rebundle_model::api::tables::Import;
use rebundle_model::catalog_link::{Commit, JobAnswer, Open, OpenKind};
use rebundle_model::census::{Reads, Recount, Vouching};
use rebundle_model::chains::{BlockHashes, BundleChains, ChainCheck, ChainName, ChainQuestion};
use rebundle_model::digest::RowDigest;
use rebundle_model::job::{Manifest, Outcome};
use rebundle_model::layout::Digest;
use rebundle_model::schema::SourceColumn;
use rebundle_model::state::Record;
use rebundle_model::table::Listing;
use rebundle_model::{BlockSet, BundleId, BundleSet, Coverage, ProblemKind, list_ranges};

use crate::harness::{DATA_BUCKET, Harness, RETENTION, columns, id};

/// The fingerprint of each block.
type Chain = fn(u32) -> u32;
const MAIN: Chain = |block| block + 1;
const OTHER: Chain = |block| !block;
/// The whole of its third bundle is on another fork.
const REORGED: Chain = |block| if block < 2000 { MAIN(block) } else { block + 2 };

fn set(bundles: Range<u64>) -> BundleSet {
    bundles.map(BundleId).collect()
}

impl Harness {
    fn put_chain(&mut self, name: &str, bundles: Range<u64>, chain: Chain) {
        let (_, edit) = self.stage_chain(name, bundles, chain);
        self.edit(edit).unwrap();
    }

    /// Stores its censuses and hashes.
    fn stage_chain(&mut self, name: &str, bundles: Range<u64>, chain: Chain) -> (CensusId, Edit) {
        let (bundles, (request, new_table)) = (set(bundles), self.fresh());
        let blocks = BlockSet::from(&bundles);
        let coverage = Coverage::exactly(blocks.clone());
        let file = serde_json::json!({
            "bucket": "chain", "key": format!("{name}/{}", request.serial), "bytes": 1, "etag": "etag",
            "rows": 1, "blocks": blocks.hull(),
        });
        let import = Import {
            columns: vec![SourceColumn::new("block_number", "UInt32")],
            block_column: "block_number".into(),
            listing: Listing::new(&coverage, vec![serde_json::from_value(file).unwrap()]),
        };
        let previous = read::find_table(&self.state, &id(name)).unwrap();
        let vouching = Vouching { whole: blocks, ..Vouching::default() };
        let recount = Recount { vouching, rehashed: bundles.clone(), ..Recount::default() };
        let census = CensusId(request.serial);
        let (new, stamps) =
            censuses::plan(&self.state, previous.as_ref(), &coverage, recount, census).unwrap();
        let hashes = bundles.iter().map(|bundle| {
            let all = std::array::from_fn(|at| chain(bundle.first_block() as u32 + at as u32));
            (bundle, BundleChains([(ChainName::default(), BlockHashes::pack(&all))].into()))
        });
        let table = previous.map_or(new_table, |it| it.id);
        let hashes = block_hashes::batches(table, &stamps, hashes.collect());
        self.command(Command::BeginCensus(table, census)).unwrap();
        for batch in censuses::batches(table, new).into_iter().chain(hashes) {
            self.command(batch).unwrap();
        }
        let (mut import, data_bucket) =
            (Box::new(PagedImport::new(import).unwrap()), DATA_BUCKET.into());
        import.pending = Some(census);
        (census, Edit::Import { name: id(name), import, stamps, new_table, data_bucket })
    }

    fn question(&self, sources: &[&str], bundles: Range<u64>) -> ChainQuestion {
        let sources = sources.iter().map(|it| self.table(it)).map(|it| (it.id, it.version));
        let reads = Reads { sources: sources.collect(), bundles: set(bundles) };
        ChainQuestion {
            apart: None,
            whole: Vec::new(),
            reads,
            allow_other_chain: false,
            flow: None,
        }
    }

    fn check_chains(
        &self,
        sources: &[&str],
        into: &str,
        bundles: Range<u64>,
    ) -> Result<ChainCheck> {
        let target = read::find_table(&self.state, &id(into)).unwrap();
        Check::new(&self.state, &Memo::default())
            .submit(&self.question(sources, bundles), target.as_ref())
    }

    fn forks(&self, sources: &[&str], bundles: Range<u64>) -> Vec<String> {
        let forks = self.check_chains(sources, "new", bundles).unwrap().forks;
        forks.iter().map(|it| list_ranges(it.blocks.ranges())).collect()
    }

    #[track_caller]
    fn cleared(&mut self, sources: &[&str], into: &str, bundles: Range<u64>) -> Open {
        let checked = self.check_chains(sources, into, bundles.clone()).unwrap();
        assert_eq!(checked.forks, []);
        let run = format!("run-{}", self.fresh().0.serial);
        let mut open = self.submit(&run, into, bundles, columns(), sources);
        let OpenKind::Function { clearance, .. } = &mut open.kind else { panic!() };
        *clearance = Some(checked.clearance);
        open
    }

    #[track_caller]
    fn make_from(&mut self, sources: &[&str], into: &str, bundles: Range<u64>) {
        let open = self.cleared(sources, into, bundles.clone());
        self.try_open(&open).unwrap();
        for bundle in bundles {
            let job = format!("{}.{}.0", open.run, bundle * 1000);
            // Every run makes the same rows, so that none has to be compared.
            let digest = RowDigest::of_unordered(5, Digest(1));
            let manifest = Manifest::Digested { files: vec![self.upload(&job, 1, 5)], digest };
            let answer = self.commit(&Commit { job: id(&job), manifest });
            assert!(matches!(answer, JobAnswer::Recorded(Outcome::Committed { .. })), "{answer:?}");
        }
        self.close(&open.run.to_string());
    }

    #[track_caller]
    fn chain_refusal(&self, sources: &[&str], into: &str, bundles: Range<u64>) -> String {
        self.check_chains(sources, into, bundles).unwrap_err().message
    }
}

fn imported() -> Harness {
    let mut catalog = Harness::new();
    for (name, chain) in [("main", MAIN), ("reorged", REORGED), ("other", OTHER)] {
        catalog.put_chain(name, 0..3, chain);
    }
    catalog
}

#[test]
fn blocks_outside_a_run_and_outside_its_tables_show_that_two_forks_are_of_one_chain() {
    let mut catalog = imported();
    assert_eq!(catalog.forks(&["main", "reorged"], 0..2), [""; 0]);
    assert_eq!(catalog.forks(&["main", "reorged"], 2..3), ["2000:3000"]);
    catalog.make_from(&["main"], "tip", 2..3);
    assert_eq!(catalog.forks(&["tip", "reorged"], 2..3), ["2000:3000"]);
    assert_eq!(catalog.forks(&["tip", "other"], 2..3), [""; 0]);
    assert!(catalog.chain_refusal(&["reorged"], "tip", 2..3).contains("another fork"));
    catalog.put_chain("main", 0..3, REORGED);
    catalog.make_from(&["reorged"], "tip", 2..3);
}

#[test]
fn sparse_inputs_are_judged_by_the_few_blocks_that_they_share() {
    let mut catalog = Harness::new();
    catalog.put_chain("a", 0..3, |it| if [7, 8, 2500].contains(&it) { MAIN(it) } else { 0 });
    catalog.put_chain("b", 0..3, |it| if [7, 9, 2500].contains(&it) { REORGED(it) } else { 0 });
    catalog.put_chain("c", 0..3, |it| if [8, 1500].contains(&it) { OTHER(it) } else { 0 });
    catalog.put_chain("d", 0..3, |it| if it == 1500 { MAIN(it) } else { 0 });
    assert_eq!(catalog.forks(&["a", "b", "c", "d"], 0..3), ["2500:2501"]);
    catalog.make_from(&["a"], "t", 0..3);
    assert!(catalog.chain_refusal(&["c"], "t", 2..3).contains("blocks 2000:3000, and `c`"));
    catalog.make_from(&["d"], "t", 0..3);
}

#[test]
fn hashes_outlast_their_import_and_the_tables_between() {
    let mut catalog = imported();
    catalog.make_from(&["main"], "between", 0..3);
    catalog.make_from(&["between"], "t", 0..3);
    for name in ["main", "between"] {
        catalog.edit(Edit::Drop(id(name))).unwrap();
    }
    catalog.wait(RETENTION);
    catalog.collect();
    assert_eq!(catalog.forks(&["t", "reorged"], 0..3), ["2000:3000"]);
    assert_eq!(
        catalog.chain_refusal(&["other"], "t", 1..3),
        "`t` would lose the chain of `main` in blocks 1000:3000, and `other` is of \
         another chain: their block hashes differ"
    );
}

#[test]
fn an_import_may_become_another_fork_but_not_another_chain() {
    let mut catalog = imported();
    catalog.make_from(&["main"], "t", 0..3);
    catalog.put_chain("main", 0..3, REORGED);
    assert_eq!(catalog.check_chains(&["t", "main"], "t", 2..3).unwrap().forks.len(), 1);
    catalog.make_from(&["main"], "t", 2..3);
    catalog.put_chain("main", 0..3, OTHER);
    assert!(catalog.chain_refusal(&["main"], "t", 0..3).contains("another chain"));
}

#[test]
fn another_chain_may_fill_other_bundles_or_be_joined_by_an_update() {
    let mut catalog = imported();
    catalog.make_from(&["main"], "t", 0..3);
    catalog.make_from(&["t", "other"], "t", 0..3);
    assert!(catalog.chain_refusal(&["other"], "t", 0..3).contains("the chain of `main`"));
    assert!(catalog.chain_refusal(&["main"], "t", 0..3).contains("the chain of `other`"));

    catalog.make_from(&["main"], "u", 0..3);
    catalog.make_from(&["main"], "mixed", 0..2);
    catalog.make_from(&["other"], "mixed", 2..3);
    let ([mixed, t], memo) = (["mixed", "u"].map(|it| catalog.table(it)), Memo::default());
    let refusal = Check::new(&catalog.state, &memo).publish(&mixed, &t, false).unwrap_err();
    assert!(
        refusal.message.contains("blocks 2000:3000, and `mixed` (made from `other`)"),
        "{refusal}"
    );
}

#[test]
fn of_two_chains_that_are_checked_at_once_only_the_first_opens() {
    let mut catalog = imported();
    let [first, twin, second] =
        ["main", "main", "other"].map(|it| catalog.cleared(&[it], "t", 0..3));
    catalog.try_open(&first).unwrap();
    catalog.try_open(&twin).unwrap();
    assert_eq!(catalog.try_open(&second).unwrap_err().kind, ProblemKind::Outdated);
    assert!(catalog.chain_refusal(&["other"], "t", 0..3).contains("another chain"));

    [first, twin].iter().for_each(|open| catalog.close(&open.run.to_string()));
    catalog.make_from(&["other"], "t", 0..3);
}

#[test]
fn the_records_of_an_import_that_never_took_effect_are_collected() {
    let counts = |catalog: &Harness| {
        ["census/", "hashes/", "chains/", "pending/"]
            .map(|kind| catalog.state.records.keys().filter(|it| it.starts_with(kind)).count())
    };
    let mut catalog = Harness::new();
    let (kept, edit) = catalog.stage_chain("main", 0..3, MAIN);
    catalog.collect();
    catalog.edit(edit).unwrap();
    catalog.command(Command::AbandonCensus(kept)).unwrap();
    assert_eq!(counts(&catalog), [3, 3, 1, 0]);

    let (half_gone, first) = catalog.stage_chain("main", 0..350, REORGED);
    let (_, second) = catalog.stage_chain("other", 0..3, OTHER);
    catalog.command(Command::AbandonCensus(half_gone)).unwrap();
    assert!(catalog.edit(first).unwrap_err().message.contains("took too long"));
    catalog.wait(OFFER_LIFE);
    catalog.collect();
    assert_eq!(counts(&catalog), [3, 3, 1, 0]);
    assert!(catalog.edit(second).unwrap_err().message.contains("took too long"));
}

/// Counts the bundles whose hashes are read.
struct Counting<'a>(&'a dyn Records, Cell<usize>);

impl Records for Counting<'_> {
    fn get_many(&self, keys: &[String]) -> Result<Vec<Option<Vec<u8>>>> {
        self.1.update(|sum| sum + keys.iter().filter(|it| it.starts_with("hashes/")).count());
        self.0.get_many(keys)
    }

    fn scan(&self, range: Range<String>, limit: usize) -> Result<Vec<Record>> {
        self.0.scan(range, limit)
    }
}

#[test]
fn only_the_first_meeting_of_two_imports_reads_all_hashes_and_a_rerun_reads_none() {
    let mut catalog = Harness::new();
    catalog.put_chain("logs", 0..1000, MAIN);
    catalog.put_chain("txs", 0..1000, MAIN);
    let open = catalog.cleared(&["logs"], "t", 0..1000);
    catalog.try_open(&open).unwrap();
    let (records, memo) = (Counting(&catalog.state, Cell::default()), Memo::default());
    let reads = [&["logs"][..], &["txs"], &["logs", "txs"], &["txs", "logs"]].map(|sources| {
        let question = catalog.question(sources, 0..1000);
        Check::new(&records, &memo).submit(&question, Some(&catalog.table("t"))).unwrap();
        records.1.take()
    });
    assert_eq!(reads, [0, 2000, 0, 0]);
}

#[test]
fn of_two_submits_at_once_that_read_other_chains_whole_the_second_is_checked_again() {
    let mut catalog = imported();
    let [first, second] = ["reorged", "other"].map(|name| {
        let mut open = catalog.cleared(&["main"], "t", 0..2);
        let OpenKind::Function { whole, .. } = &mut open.kind else { panic!() };
        whole.push(catalog.table(name).pin());
        open
    });
    catalog.try_open(&first).unwrap();
    assert_eq!(catalog.try_open(&second).unwrap_err().kind, ProblemKind::Outdated);
}

#[test]
fn a_table_without_blocks_keeps_its_chain() {
    let mut catalog = imported();
    let mut open = catalog.submit("first", "top", 0..1, columns(), &[]);
    let OpenKind::Function { whole, block_column, .. } = &mut open.kind else { panic!() };
    (*whole, *block_column) = (vec![catalog.table("main").pin()], String::new());
    catalog.try_open(&open).unwrap();
    let check = |name| {
        let whole = catalog.question(&[name], 0..0).reads.sources;
        let question = ChainQuestion { whole, ..catalog.question(&[], 0..0) };
        Check::new(&catalog.state, &Memo::default()).submit(&question, Some(&catalog.table("top")))
    };
    check("main").unwrap();
    assert!(check("reorged").unwrap_err().message.contains("another fork"));
    assert!(check("other").unwrap_err().message.contains("another chain"));
}

#[test]
fn a_table_of_two_forks_is_not_read_whole_though_no_reorg_was_recorded_and_one_has_expired() {
    for (chain, is_mixed) in [(MAIN, false), (REORGED, true)] {
        let mut catalog = Harness::new();
        catalog.put_chain("logs", 0..4, MAIN);
        catalog.make_from(&["logs"], "t", 0..4);
        catalog.put_chain("logs", 0..4, chain);
        catalog.make_from(&["logs"], "t", 0..3);
        catalog.wait(RETENTION);
        catalog.collect();
        let (table, memo) = (catalog.table("t"), Memo::default());
        let whole = vec![(table.id, table.version)];
        let question = ChainQuestion { whole, ..catalog.question(&[], 0..4) };
        assert_eq!(Check::new(&catalog.state, &memo).submit(&question, None).is_err(), is_mixed);
    }
}
