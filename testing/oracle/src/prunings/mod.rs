//! Seeded histories of a daily job that prunes, with fixes, updates, undos and drops between and across its days.
//!
//! A refresh must leave every bundle, frozen or not, the rows of its functions on the whole chain. It may be blocked
//! only if the table or a fix came back after a pruning. A pruning that follows a refresh must pass.

mod model;

use std::fmt::Write;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rebundle_catalog_core::Sabotaged;
use rebundle_model::api::refresh::RefreshRequest;
use rebundle_model::api::runs::RunState;

use self::model::{Command, Model};
use crate::drivers::{Driver, End, InProcess};
use crate::refreshes::Played;
use crate::script::chain::{BLOCKS, BUNDLE_BLOCKS, BUNDLES, Chain, Density};
use crate::script::declarations::{Declaration, Word};
use crate::script::export::{Export, Flaw, Layout};
use crate::script::function::{Function, Shape};
use crate::script::{Import, Mode, Name, RunNo, RunOptions, Step};

const TABLE: Name = Name::S;
const MOVES: usize = 14;
const ROUNDS: usize = 8;

struct Game<'a> {
    product: InProcess<'a>,
    rng: ChaCha8Rng,
    model: Model,
    played: &'a mut Played,
    runs: usize,
    /// Of both imports.
    end: u32,
    /// How many bundles have been pruned from `logs`.
    pruned: usize,
    /// That is all that a restore of `logs` would undo.
    can_thaw: bool,
    /// The table or a fix was away during a pruning.
    has_missed_one: bool,
    is_blocked: bool,
}

pub fn play(seed: u64) -> Played {
    let chain = Chain::new(seed, [Density { max_step: 30, max_rows: 2, is_keyed: true }; 2]);
    Played::of(|played| {
        let (model, runs, end, pruned, can_thaw, has_missed_one, is_blocked) = Default::default();
        let mut game = Game {
            product: InProcess::start(Sabotaged::default(), &chain),
            rng: ChaCha8Rng::seed_from_u64(seed),
            model,
            played,
            runs,
            end,
            pruned,
            can_thaw,
            has_missed_one,
            is_blocked,
        };
        let end = game.pick(&[1000, 1250, 2000]);
        game.import(0..end, Mode::Plain, None);
        game.fix();
        for _ in 0..MOVES {
            game.next_move();
            if game.is_blocked {
                return;
            }
        }
        game.refresh();
    })
}

impl Game<'_> {
    fn next_move(&mut self) {
        match self.rng.random_range(0..16) {
            0 => self.append(),
            1 => self.reorg(),
            2 => drop(self.prune()),
            3..6 => self.day(),
            6..8 => self.fix(),
            8..10 => self.update(),
            10..12 => self.rollback(),
            12 => self.thaw(),
            13 => self.drop_for_a_while(),
            _ => self.fix_for_a_while(),
        }
    }

    fn day(&mut self) {
        self.append();
        if self.refresh() {
            assert_ne!(self.prune(), Some(false), "the daily pruning was refused");
        }
    }

    fn append(&mut self) {
        let end = (self.end + self.pick(&[250, 750, 1250])).min(BLOCKS);
        if end > self.end {
            self.import(self.end..end, Mode::Append, None);
        }
    }

    fn reorg(&mut self) {
        let start = (self.end - self.pick(&[20, 500, 750])).max(self.pruned as u32 * BUNDLE_BLOCKS);
        let fork = self.id().0 as u32;
        self.import(start..self.end, Mode::Retract, Some(Flaw::Fork(fork)));
    }

    fn import(&mut self, blocks: std::ops::Range<u32>, mode: Mode, flaw: Option<Flaw>) {
        (self.end, self.can_thaw) = (blocks.end, false);
        let files = (blocks.len() as u32 / 500).max(1);
        let export = Export { blocks, layout: Layout::Ranges, files, load: 0, flaw };
        for name in [Name::Logs, Name::Txs] {
            let (export, declares_blocks, allow_missing_shards) = (export.clone(), true, false);
            let import = Import { name, export, mode, declares_blocks, allow_missing_shards };
            assert!(self.perform(&Step::Import(import)), "a sound import was refused");
            let (now, known) = (&self.product.read()[&name], self.model.imports.entry(name));
            let known = known.or_default();
            known.truncate(self.pruned);
            known.extend(now[self.pruned..].iter().flatten().map(|it| it.to_vec()));
        }
    }

    /// Whether it has passed, if there is more to prune.
    fn prune(&mut self) -> Option<bool> {
        let last = ((self.end - 1) / BUNDLE_BLOCKS) as usize;
        if last <= self.pruned || self.model.thawed_after.is_some() {
            return None;
        }
        let bundles = self.rng.random_range(self.pruned + 1..=last);
        let word = Word::KeepFrom(bundles as u32 * BUNDLE_BLOCKS);
        let has_passed = self.perform(&Step::Declare(Declaration { import: Name::Logs, word }));
        if has_passed {
            (self.can_thaw, self.pruned) = (self.pruned == 0, bundles);
        }
        self.count(!has_passed, "a pruning refused");
        Some(has_passed)
    }

    fn thaw(&mut self) {
        if self.can_thaw {
            assert!(self.perform(&Step::Restore(Name::Logs)), "the pruning was not undone");
            (self.can_thaw, self.pruned, self.has_missed_one) = (false, 0, false);
            self.model.thawed_after = Some(self.model.commands.len());
            self.count(true, "a pruning undone");
        }
    }

    fn fix(&mut self) {
        let (id, step, command) = self.draw_fix();
        if self.perform(&step) {
            self.model.commands.push((id, command));
            self.count(self.pruned > 0, "a fix that spares bundles");
        }
    }

    fn draw_fix(&mut self) -> (RunNo, Step, Command) {
        let shape = self.pick(&[Shape::Copy, Shape::Filter(3), Shape::Union, Shape::LeftJoin]);
        let (id, sources) = (self.id(), [Name::Logs, Name::Txs][..shape.sources()].to_vec());
        let function = Function { shape, sources, plus: id.0 as i64 };
        let options = RunOptions { allow_shrink: true, ..RunOptions::default() };
        let step = Step::Run { id, function: function.clone(), into: TABLE, options };
        (id, step, Command::Fix { function, spared: self.pruned, missed: 0..0 })
    }

    /// The daily job goes on while it is at work, or stopped.
    fn fix_for_a_while(&mut self) {
        let ((id, step, mut command), end) = (self.draw_fix(), self.end);
        // A resume fails in a bundle that has grown since.
        let is_stopped = end.is_multiple_of(BUNDLE_BLOCKS) && self.rng.random();
        if !self.refresh() || self.product.begin_held(&step).is_none() {
            return;
        }
        self.log(format!("{step} --detach"));
        if is_stopped {
            self.log(format!("cancel {id}"));
            self.product.end_held(true);
        } else if self.rng.random() {
            self.log("# it does a task");
            self.product.let_held_work();
        }
        for _ in 0..self.rng.random_range(1..3) {
            self.append();
            self.refresh_unjudged();
            let has_passed = self.prune() == Some(true);
            self.has_missed_one |= has_passed && is_stopped;
            self.count(has_passed && !is_stopped, "a pruning beside a fix");
        }
        let is_done = match is_stopped {
            true => self.perform(&Step::Resume(id)),
            false => self.product.end_held(false).end == End::Done,
        };
        self.log(format!("wait {id}"));
        assert!(is_done, "the fix has failed");
        if let (Command::Fix { missed, .. }, true) = (&mut command, is_stopped) {
            *missed = (end / BUNDLE_BLOCKS) as usize..self.pruned;
        }
        self.model.commands.push((id, command));
    }

    /// Of frozen bundles, or of all.
    fn update(&mut self) {
        if !self.refresh() {
            return;
        }
        let (id, is_partial) = (self.id(), self.pruned > 0 && self.rng.random_ratio(2, 3));
        let bundles = is_partial.then(|| 0..self.rng.random_range(1..=self.pruned));
        let function =
            Function { shape: Shape::Copy, sources: vec![TABLE], plus: 100 * id.0 as i64 };
        let options = RunOptions { bundles: bundles.clone(), ..RunOptions::default() };
        let step = Step::Run { id, function: function.clone(), into: TABLE, options };
        assert!(self.perform(&step), "an update of a fresh table was refused");
        let bundles = bundles.unwrap_or(0..BUNDLES);
        self.model.commands.push((id, Command::Update { function, bundles }));
        self.count(is_partial, "an update of frozen bundles");
    }

    /// Of the last command, which may be a rollback itself.
    fn rollback(&mut self) {
        let [_, .., (of, _)] = self.model.commands[..] else { return };
        let id = self.id();
        let is_done = self.perform(&Step::Rollback { id, of });
        self.model.commands.extend(is_done.then_some((id, Command::Rollback(of))));
        self.count(is_done && self.pruned > 0, "an undo after a pruning");
    }

    fn drop_for_a_while(&mut self) {
        assert!(self.perform(&Step::Drop(TABLE)));
        if self.rng.random() {
            self.append();
        }
        self.has_missed_one |= self.prune() == Some(true);
        assert!(self.perform(&Step::Restore(TABLE)));
        self.refresh();
    }

    /// Gives its state, and what blocks the table. An update of frozen bundles that reaches the end of the table's
    /// last run may have been meant for later ones too. It was not, so the user chooses the other run.
    fn refresh_unjudged(&mut self) -> (RunState, Option<String>) {
        let (state, cause) = self.refresh_using(None);
        let is_patch =
            |it: &Command| matches!(it, Command::Update { bundles, .. } if bundles.end < BUNDLES);
        let patches = self.model.commands.iter().filter(|it| is_patch(&it.1));
        let claimed = cause.as_ref().and_then(|cause| {
            patches.map(|it| format!("the later run `{}`", it.0)).find(|it| cause.contains(it))?;
            cause.split_once("is unknown: run `")?.1.split('`').next()
        });
        match claimed {
            Some(run) => self.refresh_using(Some(run)),
            None => (state, cause),
        }
    }

    fn refresh_using(&mut self, run: Option<&str>) -> (RunState, Option<String>) {
        self.log(run.map_or("refresh".into(), |it| format!("refresh --using {it}")));
        let using = run.map(|it| it.parse().unwrap());
        let tables = vec![TABLE.to_string().parse().unwrap()];
        let request = RefreshRequest { tables, using, ..RefreshRequest::default() };
        let mut refresh = self.product.begin_refresh(request).unwrap();
        for _ in 0..ROUNDS {
            if !refresh.is_over() {
                self.product.round(&mut refresh, None);
            }
        }
        let status = refresh.status();
        let cause = status.progress.tables.iter().find_map(|it| it.blocked_by.as_ref());
        (status.state, cause.map(|it| it.message.clone()))
    }

    /// Whether it is done.
    fn refresh(&mut self) -> bool {
        let (state, cause) = self.refresh_unjudged();
        self.count(cause.is_some(), "a table blocked");
        if let Some(cause) = cause {
            let has_cause = self.has_missed_one && cause.contains("pruned");
            assert!(has_cause, "it is blocked for nothing: {cause}");
            self.is_blocked = true;
            return false;
        }
        assert_eq!(state, RunState::Done);
        for (bundle, rows) in self.product.read()[&TABLE].iter().enumerate() {
            let is_right = rows.as_deref() == Some(&self.model.rows(bundle));
            assert!(is_right, "bundle {bundle} lacks its functions' rows after a refresh");
        }
        true
    }

    /// Whether it is done.
    fn perform(&mut self, step: &Step) -> bool {
        self.log(step);
        let outcome = self.product.perform(step);
        if outcome.end != End::Done {
            self.log(format!("    {}: {}", outcome.end, outcome.said));
        }
        assert!(matches!(outcome.end, End::Done | End::Refused), "it has ended half way");
        outcome.end == End::Done
    }

    fn id(&mut self) -> RunNo {
        self.runs += 1;
        RunNo(self.runs)
    }

    fn pick<T: Copy>(&mut self, among: &[T]) -> T {
        *among.choose(&mut self.rng).unwrap()
    }

    fn log(&mut self, line: impl std::fmt::Display) {
        writeln!(self.played.commands, "{line}").unwrap();
    }

    fn count(&mut self, has_happened: bool, scene: &'static str) {
        *self.played.scenes.entry(scene).or_default() += u64::from(has_happened);
    }
}
