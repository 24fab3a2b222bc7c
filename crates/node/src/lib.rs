//! What all nodes share.
//!
//! A catalog or scheduler loads its [`Settings`], starts a [`Node`], waits to take over its
//! [`State`], recovers, and then serves until its term is over. A worker needs only the settings,
//! [`checks`] and a [`link::Dialer`].

pub mod checks;
mod fair;
mod halt;
mod host;
pub mod http;
pub mod init;
mod isolation;
pub mod link;
pub mod logs;
mod mirror;
mod node;
mod notes;
pub mod ports;
pub mod register;
pub mod settings;
pub mod state;
mod tls;
mod turns;
pub mod users;
mod witness;

pub use fair::{FairPermit, FairSemaphore};
pub use halt::Halt;
pub use host::{allow_many_connections, die_with_parent, host_name, now, write_private};
pub use http::{ApiError, ApiResult};
pub use link::Link;
pub use mirror::Mirror;
pub use node::Node;
pub use settings::{NodeArgs, Settings};
pub use state::{Ended, Snapshot, State, StateReader};
pub use tls::authority;
pub use turns::Turns;
pub use users::Caller;
