//! Starts one function's processes, each as a fork of the furthest [`Template`] that it can have.
//!
//! | Template | Has run | Serves |
//! |---|---|---|
//! | The interpreter | The imports of pyarrow | Every function with the same packages |
//! | The imports | The imports that a file begins with | Every file that begins with the same |
//! | The file | The function's file | One run |
//!
//! Each is a fork of the one above, so a dozen functions share most of their pages. The first two
//! never get a function's text. A process that is unfit to be a template goes on by itself.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use rebundle_model::Problem;

use crate::children::Stage;
use crate::entropy::Watch;
use crate::environment::Environment;
use crate::fitness::let_threads_rest;
use crate::link::kind;
use crate::template::Template;
use crate::{Description, Failure, Hold, Print, Session, Terms, Versions};

/// What these take from the kernel as they are imported only seeds hash tables, or generators that
/// a fork reseeds. C++'s `random_device` is not excused: DuckDB before 2.0 seeds its SQL with it.
const HARMLESS_DRAWS: [&str; 7] =
    ["duckdb", "eth_abi", "eth_utils", "numpy", "pandas", "polars", "pyarrow"];

/// The templates that functions with the same packages share.
pub struct Common {
    pub environment: Arc<Environment>,
    interpreter: Template,
    imports: Mutex<HashMap<Vec<String>, Arc<Template>>>,
    /// Lists of imports whose last one no template may hold.
    unfit: Mutex<HashSet<Vec<String>>>,
}

impl Common {
    pub fn new(environment: Environment) -> Self {
        let (interpreter, imports, unfit) = Default::default();
        Self { environment: Arc::new(environment), interpreter, imports, unfit }
    }

    pub fn has_templates(&self) -> bool {
        self.interpreter.is_alive() || self.imports.lock().values().any(|it| it.is_alive())
    }

    /// With false if the start-up hooks have left what forks would repeat or lose.
    async fn interpreter(&self, hold: &Hold, print: Print<'_>) -> Result<(Session, bool), Failure> {
        if let Some(fork) = self.interpreter.fork(hold, print).await {
            return Ok((fork, true));
        }
        let start = async {
            let mut session = Session::start(&self.environment, hold)?;
            let watch = Watch::start(&mut session, print).await?;
            let is_sound =
                session.ask(kind::START, &(), print).await? && watch.saw_nothing(&session);
            session.ask::<()>(kind::START, &(), print).await?;
            if is_sound {
                session = self.interpreter.make(session, Stage::Interpreter, hold, print).await?;
            }
            Ok((session, is_sound))
        };
        // None of the function's code has run yet.
        start.await.map_err(|failure| Failure { is_nodes: true, ..failure })
    }

    /// Likewise, for the hooks and these imports. It stops before one that is known to be unfit.
    async fn importing(
        &self,
        modules: &[String],
        hold: &Hold,
        print: Print<'_>,
    ) -> Result<(Session, bool), Failure> {
        let unfit = (0..modules.len()).find(|at| self.unfit.lock().contains(&modules[..=*at]));
        let modules = &modules[..unfit.unwrap_or(modules.len())];
        if modules.is_empty() {
            return self.interpreter(hold, print).await;
        }
        let template = {
            let mut all = self.imports.lock();
            all.retain(|_, template| template.is_alive());
            Arc::clone(all.entry(modules.to_vec()).or_default())
        };
        if let Some(fork) = template.fork(hold, print).await {
            return Ok((fork, true));
        }
        let mut session = match self.interpreter(hold, print).await? {
            (session, true) => session,
            alone => return Ok(alone),
        };
        for (at, module) in modules.iter().enumerate() {
            let may_draw = module.split('.').next().is_some_and(|it| HARMLESS_DRAWS.contains(&it));
            let is_clean = if may_draw { Watch::saw_no_random_device } else { Watch::saw_nothing };
            // Or a draw by the last import's thread would be taken for this one's.
            let_threads_rest(session.child.process()).await;
            let watch = Watch::start(&mut session, print).await?;
            if !(session.ask(kind::IMPORT, &[module], print).await? && is_clean(&watch, &session)) {
                self.unfit.lock().insert(modules[..=at].to_vec());
                return Ok((session, false));
            }
        }
        Ok((template.make(session, Stage::Imports, hold, print).await?, true))
    }
}

pub struct Starter {
    common: Arc<Common>,
    text: String,
    hold: Hold,
    modules: OnceLock<Vec<String>>,
    file: Template,
    /// What the file defined in that template.
    description: Mutex<Option<Description>>,
}

impl Starter {
    pub(crate) fn new(common: Arc<Common>, text: &str) -> Self {
        let (hold, modules, file, description) = Default::default();
        Self { common, text: text.to_owned(), hold, modules, file, description }
    }

    /// A process that has run the function's file, and no call. The terms are the same each time.
    pub async fn start(
        &self,
        terms: &Terms,
        print: Print<'_>,
    ) -> Result<(Session, Description), Failure> {
        let known = self.description.lock().clone();
        let started = match self.file.fork(&self.hold, print).await.zip(known) {
            Some(started) => Ok(started),
            None => self.load(terms, print).await,
        };
        // Asked last, since the file's imports may have missed what was deleted meanwhile.
        if !self.common.environment.is_intact() {
            return Err(Failure::of_node("files of the function's packages have been deleted"));
        }
        let (mut session, description) = started?;
        session.share_memory(print).await?;
        Ok((session, description))
    }

    async fn load(
        &self,
        terms: &Terms,
        print: Print<'_>,
    ) -> Result<(Session, Description), Failure> {
        let modules = self.modules(print).await?;
        let (mut session, is_repeatable) =
            self.common.importing(modules, &self.hold, print).await?;
        let watch = Watch::start(&mut session, print).await?;
        let description = session.load(&self.text, terms, print).await?;
        // Otherwise every fork would have the same random numbers.
        if is_repeatable && description.is_repeatable && watch.saw_nothing(&session) {
            *self.description.lock() = Some(description.clone());
            session = self.file.make(session, Stage::File, &self.hold, print).await?;
        }
        Ok((session, description))
    }

    /// Those that the file begins by importing. A process of its own reads the text.
    async fn modules(&self, print: Print<'_>) -> Result<&[String], Failure> {
        if self.modules.get().is_none() && self.common.environment.can_fork() {
            let (mut reader, _) = self.common.interpreter(&self.hold, print).await?;
            let _ = self.modules.set(reader.ask(kind::MODULES, &self.text, print).await?);
        }
        Ok(self.modules.get().map_or(&[], Vec::as_slice))
    }

    /// Calls `give_back` if memory that the slot has freed would count towards the function's.
    pub fn trim_slot(&self, give_back: impl FnOnce()) {
        // A file that is yet to be run may need any amount, and a large one loses its template.
        self.common.environment.children.trim_slot(!self.file.is_alive(), give_back);
    }

    /// Keeps the function's processes from being evicted, but not its templates.
    pub fn hold(&self) -> Hold {
        self.hold.clone()
    }

    /// What a prepared interpreter has of the packages that the function asks for. It is an error
    /// if the function rules one of those versions out.
    pub fn versions(&self) -> Result<Versions, Problem> {
        self.common.environment.versions_for(&self.text)
    }

    /// Such as `Python 3.12, sandboxed`.
    pub fn describe(&self) -> String {
        self.common.environment.describe()
    }
}
