//! The rules for replacing a bundle and for keeping an import's rows, sentence by sentence.
//!
//! Each case says how its last step ends. The judge sees every step, and compares every row.

use rayon::prelude::*;
use rebundle_catalog_core::Sabotaged;

use super::builder::{DENSE, SHARDS};
use super::declarations::{Declaration, Heeds, Word};
use super::export::Flaw::{Hole, LostFile, Nulls, Placeholders};
use super::export::Layout::{self, Ranges};
use super::function::Shape::{BlockTotals, Copy, Enrich, Filter, Join, Union};
use super::{Mode, Name, RunNo, Script, Step};
use crate::drivers::End;
use crate::{Product, play};

use Name::{Logs, Logs2, S, T, Txs, U};

enum Ends {
    Done,
    /// With these words.
    Refused(&'static str),
    /// Likewise, once workers have compared, and before any commit.
    Failed(&'static str),
    /// So, and it is done once the declarations that it prints are typed.
    UntilDeclared(End, &'static str),
}

use Ends::{Done, Failed, Refused, UntilDeclared};

fn check(cases: Vec<(&str, Script, Ends)>) {
    let product = &Product::InProcess(Sabotaged(None));
    let fault = |(name, script, ends): (&str, Script, Ends)| {
        let ends_so = |heeds, end, words: &str| {
            let history = play(product, Script { heeds, ..script.clone() });
            let mut outcomes = history.commands.iter().filter_map(|it| it.1.as_ref());
            let last = outcomes.next_back()?;
            let is_right = history.violation.is_none()
                && (last.end, last.said.contains(words)) == (end, true)
                && (end == End::Done || last.committed.is_empty())
                && (heeds != Heeds::Never || outcomes.all(|it| it.end == End::Done));
            (!is_right).then(|| format!("{name}: not {end} with {words:?}\n{history}"))
        };
        match ends {
            Done => ends_so(Heeds::Never, End::Done, ""),
            Refused(words) => ends_so(Heeds::Never, End::Refused, words),
            Failed(words) => ends_so(Heeds::Never, End::Failed, words),
            UntilDeclared(end, words) => {
                ends_so(Heeds::Never, end, words).or_else(|| ends_so(Heeds::IfTrue, End::Done, ""))
            }
        }
    };
    let faults: Vec<_> = cases.into_par_iter().filter_map(fault).collect();
    assert!(faults.is_empty(), "{}", faults.join("\n"));
}

impl Script {
    /// Of two datasets with columns of their own.
    fn both(layout: Layout) -> Self {
        let mut script = Self::of([DENSE; 2]).import(Logs, layout, None).import(Txs, layout, None);
        script.chain.has_alike_datasets = false;
        script
    }

    fn declare(self, import: Name, word: Word) -> Self {
        self.then(Step::Declare(Declaration { import, word }))
    }

    fn publish(self, table: Name, name: Name, allow_shrink: bool) -> Self {
        self.then(Step::Publish { table, name, allow_shrink })
    }
}

#[test]
fn a_replacement_is_free_in_three_cases() {
    let joined = |layout| Script::both(layout).run(Join, &[Logs, Txs], T);
    let derived = |layout| {
        (Script::both(layout).run(BlockTotals, &[Txs], S).run(Filter(2), &[Txs], U)).run(
            Join,
            &[Logs, S],
            T,
        )
    };
    let edit = || UntilDeclared(End::Refused, "`rebundle declare logs --complete`");
    let declared = || derived(SHARDS).declare(Logs, Word::Complete).declare(Txs, Word::Complete);
    check(vec![
        (
            "an unchanged function follows a correction",
            joined(SHARDS).import(Logs, SHARDS, Some(LostFile(0))).run(Join, &[Logs, Txs], T),
            Done,
        ),
        (
            "an edit on one import",
            Script::both(SHARDS).run(Copy, &[Logs], T).run(Filter(2), &[Logs], T),
            Done,
        ),
        ("a join is swapped on named files", derived(Ranges).run(Join, &[Logs, U], T), Done),
        ("a join is dropped on named files", derived(Ranges).run(Filter(2), &[Logs], T), Done),
        (
            "a join is added on named files",
            Script::both(Ranges).run(Copy, &[Logs], T).run(Join, &[Logs, Txs], T),
            Done,
        ),
        ("a join is swapped on shards", derived(SHARDS).run(Join, &[Logs, U], T), edit()),
        ("an update is an edit", joined(SHARDS).run(Filter(2), &[T], T), edit()),
        (
            "a join is added on shards",
            Script::both(SHARDS).run(Copy, &[Logs], T).run(Join, &[Logs, Txs], T),
            UntilDeclared(End::Failed, "`rebundle declare txs --complete`"),
        ),
        (
            "a declaration lasts through a new version",
            declared().import(Logs, Layout::Days, None).run(Join, &[Logs, U], T),
            Done,
        ),
        (
            "a restore undoes it",
            declared().then(Step::Restore(Logs)).run(Join, &[Logs, U], T),
            edit(),
        ),
        (
            "an import is not complete through a table from before it gained rows",
            (Script::both(Ranges).import(Txs, Ranges, Some(Hole(1200..1400))).run(Copy, &[Txs], S))
                .import(Txs, Ranges, None)
                .run(Enrich, &[Logs, S], T)
                .run(Join, &[Logs, S], T),
            Refused("`rebundle refresh s`"),
        ),
    ]);
}

#[test]
fn any_other_replacement_keeps_every_row() {
    let copied = || Script::both(SHARDS).run(Copy, &[Logs], T);
    let short = || copied().import(Logs2, SHARDS, Some(LostFile(0)));
    let under_its_name = || {
        (copied().then(Step::Drop(Logs)).import(Logs, SHARDS, Some(LostFile(0))))
            .with(|it| it.mode = Mode::Plain)
    };
    let second = || Failed("`rebundle declare logs2 --replaces logs`");
    let fewer = || Failed("`logs2` may be a second export of `logs`, with fewer rows");
    let namesake = || Failed("`logs` may be a second export of an earlier `logs`, with fewer rows");
    check(vec![
        ("an equal export", copied().import(Logs2, Ranges, None).run(Copy, &[Logs2], T), Done),
        ("a new arm", copied().run(Union, &[Logs, Txs], T), Done),
        ("a short export", short().run(Copy, &[Logs2], T), fewer()),
        (
            "that is declared complete",
            short().declare(Logs2, Word::Complete).run(Copy, &[Logs2], T),
            fewer(),
        ),
        (
            "that is declared to be the old one",
            short().declare(Logs2, Word::Replaces(Logs)).run(Copy, &[Logs2], T),
            Done,
        ),
        (
            "an export with placeholders",
            copied().import(Logs2, Ranges, Some(Placeholders(1200..1208))).run(Copy, &[Logs2], T),
            second(),
        ),
        (
            "an edit that moves to a whole export",
            copied().import(Logs2, Ranges, None).run(Filter(2), &[Logs2], T),
            UntilDeclared(End::Failed, "`rebundle declare logs2 --replaces logs`"),
        ),
        (
            "a dropped name with --blocks",
            under_its_name().with(|it| it.declares_blocks = true).run(Copy, &[Logs], T),
            namesake(),
        ),
        (
            "a dropped name with --complete",
            under_its_name().declare(Logs, Word::Complete).run(Copy, &[Logs], T),
            namesake(),
        ),
        (
            "a source is rolled back and refilled",
            (Script::both(SHARDS).run(Copy, &[Logs], S).run(Copy, &[S], T))
                .then(Step::Rollback { id: RunNo(4), of: RunNo(2) })
                .import(Logs2, SHARDS, Some(LostFile(0)))
                .run(Copy, &[Logs2], S)
                .run(Copy, &[S], T),
            fewer(),
        ),
        (
            "a table below a move takes a fix",
            (copied().run(Copy, &[T], U).import(Logs2, SHARDS, None).run(Copy, &[Logs2], T)).run(
                Filter(2),
                &[T],
                U,
            ),
            Done,
        ),
        (
            "a derived source has fewer rows",
            (Script::both(SHARDS).import(Logs, SHARDS, Some(LostFile(0))).run(Copy, &[Logs], S))
                .import(Logs, SHARDS, None)
                .run(Copy, &[Logs], T)
                .run(Copy, &[S], T),
            Refused("`rebundle refresh s`"),
        ),
        (
            "unless the import gave them up",
            (copied().import(Logs, SHARDS, Some(LostFile(0))).run(Copy, &[Logs], S)).run(
                Copy,
                &[S],
                T,
            ),
            Done,
        ),
        (
            "a publish from a short export",
            short().run(Copy, &[Logs2], S).publish(S, T, false),
            Refused("`logs2` may be a second export of `logs`, with fewer rows"),
        ),
        ("with --allow-shrink", short().run(Copy, &[Logs2], S).publish(S, T, true), Done),
        (
            "a publish compares an edit",
            (Script::both(SHARDS).run(Enrich, &[Logs, Txs], T).run(Union, &[Logs, Txs], S))
                .publish(S, T, false),
            Done,
        ),
    ]);
}

#[test]
fn equal_counts_do_not_show_that_a_stale_table_has_its_imports_rows() {
    let spoilt = || Some(Placeholders(2200..2208));
    let copied = |name| Script::both(Ranges).import(name, Ranges, spoilt()).run(Copy, &[name], S);
    let replaced = |name| copied(name).import(name, Ranges, None);
    let retracted = || replaced(Logs).with(|it| it.mode = Mode::FromBlock(2100));
    let appended = |script: Script, flaw| {
        (script.import(Logs, Ranges, flaw))
            .with(|it| (it.mode, it.export.blocks) = (Mode::Append, 2100..3000))
    };
    let short =
        || Script::both(Ranges).import(Logs, Ranges, None).with(|it| it.export.blocks.end = 2100);
    let restored = appended(short(), spoilt()).run(Copy, &[Logs], S).then(Step::Restore(Logs));
    let moved = |script: Script| script.run(Copy, &[Logs], T).run(Copy, &[S], T);
    let stale = || Refused("`rebundle refresh s`");
    check(vec![
        ("after --replace", moved(replaced(Logs)), stale()),
        ("after --from-block", moved(retracted()), stale()),
        ("after a restore", moved(appended(restored, None)), stale()),
        (
            "of an import that is declared to replace another",
            (replaced(Logs2).run(Copy, &[Logs], T).declare(Logs2, Word::Replaces(Logs))).run(
                Copy,
                &[S],
                T,
            ),
            stale(),
        ),
        (
            "it is not complete there",
            replaced(Logs).run(Enrich, &[Txs, S], T).run(Join, &[Txs, S], T),
            stale(),
        ),
        (
            "the same rows in other files change nothing",
            moved(
                (Script::both(Ranges).run(Copy, &[Logs], S).import(Logs, SHARDS, None))
                    .with(|it| it.mode = Mode::Plain),
            ),
            Done,
        ),
    ]);
}

#[test]
fn an_edit_does_not_give_a_stale_source_the_place_of_its_import() {
    let united = || {
        (Script::both(SHARDS).import(Logs, SHARDS, Some(LostFile(0))).run(Copy, &[Logs], S))
            .import(Logs, SHARDS, None)
            .run(Union, &[S, Logs], T)
    };
    check(vec![
        ("an edit", united().run(Join, &[S, Logs], T), Refused("`rebundle refresh s`")),
        ("a repeat", united().run(Union, &[S, Logs], T), Done),
    ]);
}

#[test]
fn a_declaration_says_nothing_of_earlier_files_that_a_stopped_run_has_read() {
    let stopped = |flaw| {
        (Script::both(SHARDS).run(Copy, &[Logs], T).import(Logs2, SHARDS, flaw))
            .run(Filter(2), &[Logs2], T)
            .stopped()
    };
    let resumed =
        |script: Script| script.declare(Logs2, Word::Replaces(Logs)).then(Step::Resume(RunNo(4)));
    let mended = stopped(Some(LostFile(0))).import(Logs2, SHARDS, None);
    let verdicts = [stopped(None), mended].map(|it| {
        let history = play(&Product::InProcess(Sabotaged(None)), resumed(it));
        assert!(history.violation.is_none(), "{history}");
        let last = history.commands.last().and_then(|it| it.1.clone()).expect("it has ended");
        (last.end, last.committed.len(), last.said.contains("has changed since this run read it"))
    });
    assert_eq!(verdicts, [(End::Done, 3, false), (End::Failed, 0, true)]);
}

#[test]
fn an_import_keeps_its_rows() {
    let again =
        |flaw| Script::both(Ranges).import(Logs, SHARDS, flaw).with(|it| it.mode = Mode::Plain);
    let first = |layout| {
        Script::of([DENSE; 2]).import(Logs, layout, None).with(|it| it.export.blocks = 0..2000)
    };
    let appended = |layout, flaw| {
        (first(layout).import(Logs, layout, flaw))
            .with(|it| (it.mode, it.export.blocks) = (Mode::Append, 1900..3000))
    };
    let retracted = |flaw| appended(Ranges, flaw).with(|it| it.mode = Mode::FromBlock(1950));
    check(vec![
        ("the same rows in other files", again(None), Done),
        ("a lost shard", again(Some(LostFile(0))), Refused("`--replace`")),
        ("placeholders", again(Some(Placeholders(1200..1208))), Refused("`--replace`")),
        ("nulls", again(Some(Nulls(1200..1208))), Refused("`--replace`")),
        (
            "with --replace",
            again(Some(Placeholders(1200..1208))).with(|it| it.mode = Mode::Replace),
            Done,
        ),
        (
            "other stamps",
            again(None).with(|it| it.export.load = 1),
            UntilDeclared(End::Refused, "`rebundle declare logs --stamps node`"),
        ),
        (
            "stamps excuse no other column",
            (Script::both(Ranges).declare(Logs, Word::Stamps("node".into())))
                .import(Logs, SHARDS, Some(Placeholders(1200..1208)))
                .with(|it| (it.mode, it.export.load) = (Mode::Plain, 1)),
            Refused("`--replace`"),
        ),
        ("an overlap is taken once", appended(SHARDS, None), Done),
        (
            "an overlap that differs",
            appended(Ranges, Some(Placeholders(1990..1998))),
            Refused("--from-block"),
        ),
        (
            "names still vouch after an overlap",
            (appended(Ranges, None).import(Txs, Ranges, None).run(Enrich, &[Logs, Txs], T)).run(
                Join,
                &[Logs, Txs],
                T,
            ),
            Done,
        ),
        ("--from-block excuses later blocks", retracted(Some(Placeholders(1960..1968))), Done),
        ("and no earlier ones", retracted(Some(Placeholders(1920..1928))), Refused("--from-block")),
    ]);
}
