//! Runs analysts' Python in child processes that can reach nothing but their own input.
//!
//! No code that an analyst wrote or chose runs outside the sandbox: not the function, not a
//! package's build, and not a package's start-up hook.

mod children;
mod environment;
mod failure;
mod fitness;
mod home;
mod installation;
mod interpreter;
mod link;
mod marker;
mod metadata;
mod parked;
mod plain;
mod prints;
mod sandbox;
mod session;
mod shared;
mod starter;
mod template;
mod tripwire;
mod uv;

pub use children::Hold;
pub use environment::Host;
pub use failure::Failure;
pub use interpreter::Versions;
pub use parked::Parked;
pub use plain::{plain, plain_schema};
pub use session::{Columns, Description, Entry, Event, Print, Session, Terms};
pub use starter::Starter;
pub use uv::Packages;
