//! Starts one function's processes, each as a fork of the furthest [`Template`] that it can have.
//!
//! | Template | Has run | Serves |
//! |---|---|---|
//! | The interpreter | The imports of pyarrow | Every function with the same packages |
//! | The imports | The well-known libraries that a file begins by importing | Every file with the same |
//!
//! No template gets a function's text, or imports any other package. Nothing could show that such
//! code has not asked the clock or the processor for a seed, so each task runs it for itself.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use rebundle_model::Problem;
use sha2::{Digest, Sha256};

use crate::children::{Stage, anonymous_bytes};
use crate::environment::Environment;
use crate::link::kind;
use crate::template::Template;
use crate::tripwire::Tripwire;
use crate::{Description, Failure, Hold, Print, Session, Terms, Versions};

/// A file whose loading takes less than this needs no room made for it.
const SMALL_LOAD_BYTES: u64 = 32 << 20;
const REMEMBERED_FILES: usize = 64;

/// The templates that functions with the same packages share.
pub struct Common {
    pub environment: Arc<Environment>,
    interpreter: Template,
    imports: Mutex<HashMap<Vec<String>, Arc<Template>>>,
    /// The libraries that a file begins by importing, by the digest of its text.
    modules: Mutex<HashMap<[u8; 32], Vec<String>>>,
    /// Lists of imports whose last one no template may hold.
    unfit: Mutex<HashSet<Vec<String>>>,
    /// The start-up hooks leave what forks would repeat or lose, as random numbers.
    has_unfit_hooks: AtomicBool,
}

impl Common {
    pub fn new(environment: Environment) -> Self {
        let (interpreter, imports, modules, unfit, has_unfit_hooks) = Default::default();
        let environment = Arc::new(environment);
        Self { environment, interpreter, imports, modules, unfit, has_unfit_hooks }
    }

    pub fn has_templates(&self) -> bool {
        self.interpreter.is_alive() || self.imports.lock().values().any(|it| it.is_alive())
    }

    async fn interpreter(&self, hold: &Hold, print: Print<'_>) -> Result<Session, Failure> {
        if let Some(fork) = self.interpreter.fork(hold, print).await {
            return Ok(fork);
        }
        let start = async {
            let mut session = Session::start(&self.environment, hold)?;
            session.answer::<()>(print).await?;
            let draws = session.draws();
            let is_sound = session.ask(kind::START, &(), print).await? && session.draws() == draws;
            self.has_unfit_hooks.fetch_or(!is_sound, Relaxed);
            session.ask::<()>(kind::START, &(), print).await?;
            match self.can_fork() {
                true => self.interpreter.make(session, Stage::Interpreter, hold, print).await,
                false => Ok(session),
            }
        };
        // None of the function's code has run yet.
        start.await.map_err(|failure| Failure { is_nodes: true, ..failure })
    }

    fn remember(&self, digest: [u8; 32], modules: Vec<String>) {
        let mut all = self.modules.lock();
        if all.len() == REMEMBERED_FILES {
            all.clear();
        }
        all.insert(digest, modules);
    }

    fn can_fork(&self) -> bool {
        self.environment.can_fork() && !self.has_unfit_hooks.load(Relaxed)
    }

    /// It stops before an import that is known to be unfit.
    async fn importing(
        &self,
        modules: &[String],
        hold: &Hold,
        print: Print<'_>,
    ) -> Result<Session, Failure> {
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
            return Ok(fork);
        }
        let mut session = self.interpreter(hold, print).await?;
        if !self.can_fork() {
            return Ok(session);
        }
        let tripwire = Tripwire::set(&mut session, print).await?;
        for (at, module) in modules.iter().enumerate() {
            let is_sound: bool = session.ask(kind::IMPORT, &[module], print).await?;
            if !is_sound || !tripwire.is_intact(&session) {
                self.unfit.lock().insert(modules[..=at].to_vec());
                return Ok(session);
            }
        }
        template.make(session, Stage::Imports, hold, print).await
    }
}

pub struct Starter {
    common: Arc<Common>,
    text: String,
    hold: Hold,
    /// The file was last loaded within [`SMALL_LOAD_BYTES`].
    is_small: AtomicBool,
}

impl Starter {
    pub(crate) fn new(common: Arc<Common>, text: &str) -> Self {
        let (hold, is_small) = (common.environment.children.new_hold(), Default::default());
        Self { common, text: text.to_owned(), hold, is_small }
    }

    /// A process that has run the function's file, and no call.
    pub async fn start(
        &self,
        terms: &Terms,
        print: Print<'_>,
    ) -> Result<(Session, Description), Failure> {
        let started = self.load(terms, print).await;
        // Asked last, since the file's imports may have missed what was changed meanwhile.
        if !self.common.environment.is_intact() {
            return Err(Failure::of_node(
                "files of the function's packages have been deleted or replaced",
            ));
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
        let mut session = self.with_imports(print).await?;
        let small = anonymous_bytes(session.child.process()) + SMALL_LOAD_BYTES;
        let description = session.load(&self.text, terms, print).await?;
        let is_small = anonymous_bytes(session.child.process()) < small;
        self.is_small.store(is_small, Relaxed);
        if !is_small {
            // Or whether it fits would depend on when the watcher last looked.
            self.common.environment.children.make_room(0);
        }
        Ok((session, description))
    }

    /// A process that has the libraries which the file begins by importing.
    async fn with_imports(&self, print: Print<'_>) -> Result<Session, Failure> {
        let (common, digest) = (&self.common, Sha256::digest(&self.text).into());
        let known = common.modules.lock().get(&digest).cloned();
        if let Some(modules) = known {
            return common.importing(&modules, &self.hold, print).await;
        }
        // It has had the text, so no template is made of it.
        let mut reader = common.interpreter(&self.hold, print).await?;
        let modules: Vec<String> = reader.ask(kind::MODULES, &self.text, print).await?;
        common.remember(digest, modules.clone());
        if modules.is_empty() || !common.can_fork() {
            return Ok(reader);
        }
        drop(reader);
        common.importing(&modules, &self.hold, print).await
    }

    /// Calls `give_back` if memory that the slot has freed would count towards the function's.
    pub fn trim_slot(&self, give_back: impl FnOnce()) {
        // A file that is yet to be run may need any amount.
        self.common.environment.children.trim_slot(!self.is_small.load(Relaxed), give_back);
    }

    /// Keeps the function's processes from being evicted, but not its templates.
    pub fn hold(&self) -> Hold {
        self.hold.clone()
    }

    /// What a prepared interpreter has of the packages that the function asks for. It is an error
    /// if the function rules one of those versions out.
    pub fn versions(&self) -> Result<Versions, Problem> {
        self.common.environment.versions_for(&self.text).map(|[_, all]| all)
    }

    /// Those of them that the function lists.
    pub fn listed_versions(&self) -> Result<Versions, Problem> {
        self.common.environment.versions_for(&self.text).map(|[listed, _]| listed)
    }

    /// Such as `Python 3.12, sandboxed`.
    pub fn describe(&self) -> String {
        self.common.environment.describe()
    }
}
