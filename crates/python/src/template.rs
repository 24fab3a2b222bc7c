//! A template is a frozen process that has seen no rows. Each fork of it starts where it stands.
//!
//! It runs only to fork, and is inspected after each fork, before that gets anything. The slot
//! believes nothing that it says: the kernel holds its fork, and tells which process is new.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::children::{Child, Hold, Stage};
use crate::fitness;
use crate::home::{Home, Turn};
use crate::link::kind;
use crate::sandbox::Gate;
use crate::{Failure, Print, Session};

/// The place of one template, which may be empty.
#[derive(Default)]
pub struct Template(Mutex<Option<Frozen>>);

struct Frozen {
    session: Session,
    home: Arc<Home>,
    stage: Stage,
}

impl Template {
    pub fn is_alive(&self) -> bool {
        self.0.lock().as_ref().is_some_and(|frozen| !frozen.session.child.has_ended())
    }

    /// Keeps the process as the template and gives its first fork, or gives itself if it is unfit.
    pub async fn make(
        &self,
        mut session: Session,
        stage: Stage,
        hold: &Hold,
        print: Print<'_>,
    ) -> Result<Session, Failure> {
        let Some(home) = session.home().filter(|home| home.gate.is_some()).cloned() else {
            return Ok(session);
        };
        if stage == Stage::Imports {
            fitness::let_threads_rest(session.child.process()).await;
        }
        let is_kept = session.child.freeze()
            && is_fit(&session, &home)
            && session.prints.close_to_others().is_ok();
        if !is_kept {
            session.child.resume();
            return Ok(session);
        }
        let turn = session.turn.take().expect("it has a home");
        self.fork_of(Frozen { session, home, stage }, turn, hold, print).await
    }

    /// None if there is no template to be had.
    pub async fn fork(&self, hold: &Hold, print: Print<'_>) -> Option<Session> {
        // Taken out, so that it ends if this is abandoned halfway.
        let frozen = self.0.lock().take()?;
        let turn = frozen.home.turn()?;
        self.fork_of(frozen, turn, hold, print).await.ok()
    }

    async fn fork_of(
        &self,
        mut frozen: Frozen,
        turn: Turn,
        hold: &Hold,
        print: Print<'_>,
    ) -> Result<Session, Failure> {
        let Frozen { session, home, .. } = &mut frozen;
        session.child.protect();
        let gate = home.gate.as_ref().expect("only a process with a gate becomes a template");
        let mut permit = Permit::new(Arc::clone(gate), Arc::clone(&session.child), hold);
        session.child.resume();
        let asked = session.ask::<()>(kind::FORK, &(), print).await;
        let child = permit.close();
        asked?;
        let child = child.ok_or_else(|| Failure::new("the function's process did not fork"))?;
        let mut fork = session.introduce(child, turn)?;
        // A package's hook may have run in it since it was last inspected.
        let kept = is_fit(session, home).then_some(frozen);
        let kept = kept.inspect(|it| it.session.child.keep_as(it.stage));
        // Until then the fork's link may lie in the template's socket, and spoil its next request.
        fork.first_answer(print).await?;
        *self.0.lock() = kept;
        Ok(fork)
    }
}

fn is_fit(session: &Session, home: &Home) -> bool {
    fitness::is_fit(session.child.id(), &session.given, home.path()).unwrap_or(false)
}

/// Lets a frozen template fork once. However that ends, the fork is found.
struct Permit<'a> {
    gate: Arc<Gate>,
    /// None once it is closed.
    template: Option<Arc<Child>>,
    earlier: BTreeSet<(u32, u64)>,
    hold: &'a Hold,
}

impl<'a> Permit<'a> {
    fn new(gate: Arc<Gate>, template: Arc<Child>, hold: &'a Hold) -> Self {
        let earlier = template.forks();
        gate.permit_fork(template.id());
        Self { gate, template: Some(template), earlier, hold }
    }

    /// Freezes the template.
    fn close(&mut self) -> Option<Arc<Child>> {
        let template = self.template.take()?;
        let is_frozen = template.freeze();
        if !self.gate.withdraw_permit() {
            return None;
        }
        let new = template.forks().difference(&self.earlier).next().map(|(pid, _)| *pid);
        match new.map(|pid| template.adopt(pid, self.hold)) {
            Some(Ok(child)) => Some(child),
            None if is_frozen && !template.has_ended() => None,
            // A process may be loose, where it would see the files of every later task. The worker
            // ends all that a slot leaves behind.
            Some(Err(_)) | None => {
                eprintln!("a function's process ended as it forked, so its slot must too");
                std::process::exit(1)
            }
        }
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        self.close();
    }
}
