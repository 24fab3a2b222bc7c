//! What a refresh's run records: whose functions it applied, and to what.
//!
//! Such a run is a *remake*. It has a sequence number, which marks its rows as any run's does, and
//! orders nothing. Remakes are kept apart from a table's history, so that loading the history costs no
//! more after any number of them.

use rebundle_model::refresh::Premise;
use rebundle_model::{RunId, RunSeq, UnixMillis};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::state::records::Run;
use crate::state::writers::Recipe;

/// It outlasts its table, as a [`Writer`](crate::state::writers::Writer) does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Remake {
    pub run: RunId,
    /// What `now()` returned.
    pub at: UnixMillis,
    /// Users' runs, oldest first, each with what its function read this time.
    pub steps: Vec<(RunSeq, Recipe)>,
}

/// Says of some rows which remake made them, and so whose they are.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct Remade {
    pub by: RunSeq,
    /// Users' runs, newest first.
    pub recipe: Vec<RunSeq>,
    /// The newer runs that were at work on its table. They cede these rows' bundle.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub beside: Vec<RunSeq>,
}

impl Remade {
    pub(crate) fn is_beside(&self, run: &Run) -> bool {
        self.beside.contains(&run.opened.seq)
    }
}

/// What a remake's commits are held to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Terms {
    pub remade: Remade,
    pub premise: Premise,
}

/// For each recipe that a bundle has been made with, the last remake that did so. Oldest first.
/// One without a run says that a refresh has removed the rows of its recipe.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LastRemakes(pub Vec<(Option<RunId>, Remade)>);
