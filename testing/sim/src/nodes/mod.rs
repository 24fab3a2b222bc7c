//! The three servers: each is the real state machine, and a model of the I/O around it.

pub mod catalog;
mod collector;
pub mod inspector;
mod refreshes;
pub mod scheduler;
mod slot;
mod submit;
pub mod worker;

use derive_more::From;
use rebundle_model::state::Ticket;

use crate::env::Env;
use crate::env::network::{Link, Message};
use crate::oracle::Verdict;

#[derive(Debug, From)]
pub enum Input {
    Alarm,
    Dial,
    Received(Link, Message),
    /// This end finds that the link is gone.
    Hangup(Link),
    Durable(Ticket),
    /// Its next renewal of the term will fail.
    Deposed,
    Exit,
    #[from]
    Catalog(catalog::Input),
    #[from]
    Scheduler(scheduler::Input),
    #[from]
    Worker(worker::Input),
}

pub enum Node {
    Catalog(Box<catalog::Server>),
    Scheduler(Box<scheduler::Server>),
    Worker(Box<worker::Server>),
}

impl Node {
    pub fn take(&mut self, env: &mut Env, input: Input) -> Verdict {
        match self {
            Self::Catalog(server) => server.take(env, input),
            Self::Scheduler(server) => server.take(env, input),
            Self::Worker(server) => server.take(env, input),
        }
    }
}
