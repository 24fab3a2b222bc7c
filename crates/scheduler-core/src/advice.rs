//! What to do about a run that has failed or was cancelled.
//!
//! A command names only blocks that the catalog has just said no newer run has taken.

use itertools::Itertools;
use rebundle_model::api::advice::{Advice, RunAdvice};
use rebundle_model::api::runs::{BlockBounds, FunctionRun, RunState, RunStatus};
use rebundle_model::api::undo::Remains;
use rebundle_model::job::OF_AN_EARLIER_RELEASE;
use rebundle_model::plan::Language;
use rebundle_model::{BlockRange, BundleSet, TableName};

const RESUME: &str = "A resume goes on with the bundles that are not committed:";
const CLOSED: &str = "It was closed or has expired, so it cannot be resumed.";

pub fn for_diff() -> RunAdvice {
    only("It was a diff, so it has changed nothing. Run it again to compare every bundle.")
}

/// For one that has no [`Remains`]. `table` is the name that its table has now, if any.
pub fn without_remains(run: &RunStatus, table: Option<&TableName>) -> RunAdvice {
    let Some(table) = table else {
        return only("Nothing: its table has been dropped or replaced.");
    };
    let mut advice = only("A refresh started it, and the next refresh finishes its work.");
    if run.state == RunState::Failed {
        let text = format!(
            "If the function is at fault, every refresh fails until you run a fixed one into {table}."
        );
        advice.steps.insert(0, Advice::new(text));
    }
    advice
}

/// An undo and a repair have no `request`.
pub fn for_run(run: &RunStatus, remains: &Remains, request: Option<&FunctionRun>) -> RunAdvice {
    let table = &remains.table;
    let resume = || match run.resumable {
        true => Advice::to_run(RESUME, command("resume", run.run.as_str(), [])),
        false => Advice::new(CLOSED),
    };
    let steps = match request.filter(|_| !remains.is_repair) {
        Some(_) if let Some(stage) = &remains.stage => {
            let text = "It makes a model of a stage. Mend the model's file if that is at fault, \
                        and apply the project again:";
            let option = option("stage", stage.as_str());
            vec![Advice::to_run(text, command("apply", "PATH", [option]))]
        }
        Some(request) => Stopped { run, remains, request }.steps(resume()),
        None if remains.is_undone => vec![Advice::new("Nothing: it has been undone.")],
        None if remains.is_repair => {
            let text = format!(
                "`rebundle verify {table}` says what is still damaged, and what repairs it."
            );
            vec![resume(), Advice::new(text)]
        }
        None => {
            let text = format!(
                "`rebundle table {table}` says which blocks are left, and what mends them."
            );
            vec![resume(), Advice::new(text)]
        }
    };
    RunAdvice { steps, is_mended: remains.left.is_empty() && !run.restores }
}

fn only(text: &str) -> RunAdvice {
    RunAdvice { steps: vec![Advice::new(text)], is_mended: false }
}

struct Stopped<'a> {
    run: &'a RunStatus,
    remains: &'a Remains,
    request: &'a FunctionRun,
}

impl Stopped<'_> {
    fn steps(&self, resume: Advice) -> Vec<Advice> {
        let (run, Remains { table, own, left, is_undone, awaited, .. }) = (self.run, self.remains);
        let is_to_mend = run.state == RunState::Failed && !own.is_empty();
        let is_outdated = |it: &str| it.starts_with(OF_AN_EARLIER_RELEASE);
        if *is_undone && is_to_mend {
            vec![self.mended("To run a fixed function in its place:", own)]
        } else if *is_undone {
            vec![Advice::new("Nothing: it has been undone.")]
        } else if left.is_empty() {
            let taken = Advice::new(format!(
                "Nothing remains of its bundles: newer runs have taken over those that it left. \
                 `rebundle table {table}` says if they have left any."
            ));
            let later = Advice::new(
                "But blocks that its sources lacked may still get its function. If that is at \
                 fault, run a fixed one on all of the table.",
            );
            [taken]
                .into_iter()
                .chain((is_to_mend && !awaited.is_empty()).then_some(later))
                .collect()
        } else if let Some((before, after)) = run.rows_before.zip(run.rows_refused) {
            let text = format!(
                "It would have left {after} of the {before} rows in its blocks, so it has not changed \
                 {table}. Check the function's filters and signatures. If the loss is meant:"
            );
            vec![Advice::to_run(text, self.redo(left, true))]
        } else if run.errors.iter().any(|it| is_outdated(&it.failure.cause)) {
            let cause = "Its function may give other rows since the upgrade, so all of its blocks have to be made again";
            vec![match self.has_updated() {
                true => {
                    self.rollback(format!("{cause}. Roll it back first, and then look here again:"))
                }
                false => Advice::to_run(format!("{cause}:"), self.redo(own, false)),
            }]
        } else if run.state == RunState::Failed {
            let first = match resume.command {
                Some(command) => Advice::new(format!(
                    "Resume tries the same function on the same sources, as in `{command}`. That helps \
                     only if the cause lay elsewhere, as with the store, and has been put right."
                )),
                None => resume,
            };
            [vec![first], self.after_failure()].concat()
        } else if run.resumable {
            vec![resume]
        } else {
            let text = "To run its function on the blocks that remain:";
            vec![resume, Advice::to_run(text, self.redo(left, false))]
        }
    }

    fn after_failure(&self) -> Vec<Advice> {
        let Remains { table, own, left, moves_rows, awaited, .. } = self.remains;
        if self.has_updated() {
            return vec![self.rollback(format!(
                "It updates {table} in place, so a fixed function would change its committed bundles \
                 a second time. If the function is at fault, roll this run back, and then look here again:"
            ))];
        }
        // Only a run over all of a table takes over its later blocks, and rows that can move between
        // bundles are made from one input throughout.
        let least = if *moves_rows || !awaited.is_empty() { own } else { left };
        let mut steps =
            vec![self.mended("If the function is at fault, fix it, and run it:", least)];
        if least != own {
            steps.push(
                self.mended(
                    "If the fix also changes the committed bundles, use this instead:",
                    own,
                ),
            );
        }
        if self.run.counts.committed > 0 {
            steps.push(self.rollback("Or put the old rows back:".into()));
        }
        steps
    }

    fn has_updated(&self) -> bool {
        self.remains.is_update && self.run.counts.committed > 0
    }

    /// The options for these `bundles`, and for the blocks beside them that it asked for in vain.
    fn as_asked(&self, bundles: &BundleSet) -> Vec<String> {
        let awaited = &self.remains.awaited;
        let widened = bundles.ranges().iter().map(|&BlockRange { start, end }| {
            let before = awaited.iter().find(|it| it.end == Some(start));
            let after = awaited.iter().find(|it| it.start == Some(end));
            BlockBounds {
                start: before.map_or(Some(start), |it| it.start),
                end: after.map_or(Some(end), |it| it.end),
            }
        });
        self.blocks(widened)
    }

    /// A table without a block column is replaced whole.
    fn blocks(&self, all: impl Iterator<Item = BlockBounds>) -> Vec<String> {
        let text = |it: Option<u64>| it.map(|it| it.to_string()).unwrap_or_default();
        let each = all.map(|it| option("blocks", &format!("{}:{}", text(it.start), text(it.end))));
        each.filter(|_| !self.request.blocks.is_empty()).collect()
    }

    fn permissions(&self, allow_shrink: bool) -> impl Iterator<Item = String> {
        flags([
            ("evolve-schema", self.remains.adds_columns),
            ("allow-shrink", allow_shrink || self.request.allow_shrink),
            ("allow-other-chain", self.request.allow_other_chain),
        ])
    }

    fn rollback(&self, text: String) -> Advice {
        Advice::to_run(text, command("rollback", self.run.run.as_str(), []))
    }

    fn redo(&self, bundles: &BundleSet, allow_shrink: bool) -> String {
        let exact = |it: &BlockRange| BlockBounds { start: Some(it.start), end: Some(it.end) };
        let blocks = match self.remains.moves_rows {
            true => self.as_asked(&self.remains.own),
            false => self.blocks(bundles.ranges().iter().map(exact)),
        };
        let options = ["--spare-newer".to_owned()].into_iter().chain(blocks);
        command("redo", self.run.run.as_str(), options.chain(self.permissions(allow_shrink)))
    }

    /// A run of another function on these `bundles`, with the options that this one had.
    fn mended(&self, text: &str, bundles: &BundleSet) -> Advice {
        let (remains, request @ FunctionRun { function, .. }) = (self.remains, self.request);
        if !remains.has_its_sources {
            return Advice::new(
                "A table that it read has since been renamed, replaced or dropped, so choose the \
                 sources of a fixed function with care.",
            );
        }
        let table = |name: &str, it: &TableName| match function.namespace {
            Some(_) => option(name, &format!("{}.{}", it.namespace(), it.name())),
            None => option(name, &it.to_string()),
        };
        let mut options = vec![table("into", &remains.table)];
        let from = request.from.iter().filter(|_| function.language == Language::Python);
        options.extend(from.map(|it| table("from", it)));
        options.extend(function.namespace.iter().map(|it| option("namespace", it)));
        options.extend(
            (!function.dialect.is_default())
                .then(|| option("dialect", &function.dialect.to_string())),
        );
        options.extend(
            function.params.iter().map(|it| option("param", &format!("{}={}", it.0, it.1))),
        );
        options
            .extend((!function.abis.is_empty()).then(|| option("abis-of", self.run.run.as_str())));
        options.extend(flags([
            ("skip-gaps", remains.awaited.iter().any(|it| it.start.is_some() && it.end.is_some())),
            ("per-bundle", request.per_bundle),
            ("drop-checks", remains.drops_checks),
        ]));
        options.extend(self.permissions(false));
        options.extend(request.unique.iter().map(|it| option("unique", &it.join(","))));
        options.extend(request.check.iter().map(|it| option("check", it)));
        let timeout = request.task_timeout.map(|it| humantime::format_duration(it).to_string());
        options.extend(timeout.map(|it| option("task-timeout", &it.replace(' ', ""))));
        options.extend(self.as_asked(bundles));
        Advice::to_run(text, command("run", "FILE", options))
    }
}

/// An ID may begin with `-`.
pub(crate) fn command(
    verb: &str,
    subject: &str,
    options: impl IntoIterator<Item = String>,
) -> String {
    let (options, subject) = (options.into_iter().collect_vec(), subject.to_owned());
    let words = match subject.starts_with('-') {
        true => [options, vec!["--".into(), subject]],
        false => [vec![subject], options],
    };
    format!("rebundle {verb} {}", words.concat().join(" "))
}

fn flags<const N: usize>(all: [(&'static str, bool); N]) -> impl Iterator<Item = String> {
    all.into_iter().filter(|it| it.1).map(|it| format!("--{}", it.0))
}

fn option(name: &str, value: &str) -> String {
    let between = if value.starts_with('-') { '=' } else { ' ' };
    match value.chars().all(|it| it.is_ascii_alphanumeric() || "_.:-".contains(it)) {
        true => format!("--{name}{between}{value}"),
        false => format!("--{name}{between}'{}'", value.replace('\'', r"'\''")),
    }
}
