//! What all nodes share.
//!
//! A catalog or scheduler loads its [`Settings`], starts a [`Node`], waits to take over its
//! [`State`], recovers, and then serves until its term is over. A worker needs only the settings,
//! [`checks`] and a [`link::Dialer`].

mod fair;
mod fitness;
pub mod http;
pub mod init;
mod isolation;
pub mod link;
mod mirror;
mod node;
pub mod ports;
pub mod reads;
mod rounds;
mod tls;
mod turns;
pub mod users;
mod witness;

pub use fair::{FairPermit, FairSemaphore};
pub use http::{ApiError, ApiResult};
pub use isolation::StatePlace;
pub use link::Link;
pub use mirror::Mirror;
pub use node::Node;
pub use rebundle_settings::host::{
    allow_many_connections, die_with_parent, host_name, now, write_private,
};
pub use rebundle_settings::pem::authority;
pub use rebundle_settings::{self as settings, Halt, NodeArgs, Settings, logs};
pub use rebundle_state::{self as state, Ended, Snapshot, State, StateReader, checks, register};
pub use rounds::{Rounds, RoundsBy};
pub use turns::{Turn, Turns};
pub use users::Caller;
