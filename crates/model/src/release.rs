//! Nodes and commands work only with others of their own release.
//!
//! Releases differ in what they check and in what SQL means, also where their messages look alike.

use crate::Problem;

pub const RELEASE: &str = env!("CARGO_PKG_VERSION");
/// Names the sender's release, in each request of a node or command, and both ways in a handshake.
pub const RELEASE_HEADER: &str = "rebundle-release";

/// `peer` has `named` its release. Those before 0.3.0 name none.
pub fn require_same(peer: &str, named: Option<&str>) -> Result<(), Problem> {
    if named == Some(RELEASE) {
        return Ok(());
    }
    let named = named.unwrap_or("0.2.0 or earlier");
    let message = format!("{peer} is of release {named:.40}, which cannot work with {RELEASE}");
    Err(Problem::conflict(message).hint("install one release on every node, and for every command"))
}
