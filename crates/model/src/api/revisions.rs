//! What keeps a request that was held up in the network from undoing a later one.
//!
//! A change carries `?revision=N`, as its sender read it beforehand, and is refused if what it
//! would change has been changed since. A run's revision is in its status. Any other is the answer
//! to `GET /api/v1/revisions/{collection}`: see [`Collection`].

use std::fmt::Display;

use serde::{Deserialize, Serialize};
use utoipa::IntoParams;

use crate::Problem;

/// Each restore of the state moves revisions up by this, so that none is given out twice. It is
/// more than a cluster ever uses, and every era's numbers still fit in a double.
pub const ERA: u64 = 100_000_000_000;

#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct RevisionQuery {
    /// As it was read beforehand. The request is refused if its subject has been changed since.
    pub revision: u64,
}

/// One revision serves all the names in each of these, even names that nothing has yet.
#[derive(Clone, Copy, Debug, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum Collection {
    Tables,
    Users,
    Faults,
}

/// How the refusal of an edit with an old revision ends.
pub const CHANGED_MEANWHILE: &str = "changed in the meantime";

impl Collection {
    /// The request that reads its revision.
    pub fn source(self) -> String {
        format!("GET /api/v1/revisions/{self}")
    }

    pub fn changed_meanwhile(self, subject: impl Display) -> Problem {
        Problem::conflict(format!("{subject} {CHANGED_MEANWHILE}")).hint(format!(
            "look again, and repeat this if you still want it; over HTTP, with the `revision` that \
             `{}` shows now",
            self.source()
        ))
    }
}
