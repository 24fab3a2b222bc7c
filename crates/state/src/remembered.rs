//! How far earlier terms came, by the notes of every node of a role.
//!
//! A standby cannot read the state. So a node that starts shows its notes in the data bucket, as
//! empty objects, and whichever node is active or takes over holds the state against them.
//!
//! A note names the state's last *work*: any change but the records of a takeover and of workers. So a
//! term without work, as on the trial of a backup, notes only what it has inherited.

use std::collections::BTreeSet;

use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, Result};
use rebundle_model::api::nodes::Role;
use rebundle_model::state::{Change, WORKERS};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::notes::{Notes, names_in};

const NOTE: &str = "term.json";
/// Holds a [`Reached`], or null before the first work. Format 8 lacks it.
pub(crate) const LAST_WORK_KEY: &str = "anchor/last_work";

pub(crate) fn is_work(change: &Change) -> bool {
    !["anchor/", WORKERS].iter().any(|it| change.key.starts_with(it))
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Reached {
    pub term: Uuid,
    pub restores: u16,
    pub counted: u64,
}

impl Reached {
    /// It stands for all that the node noted before, which the state has been held against.
    pub async fn note(self, notes: &Notes) {
        notes.put(NOTE, [self]).await;
    }

    fn name(self) -> String {
        format!("{}_{}_{}", self.term, self.restores, self.counted)
    }

    fn parse(name: &str) -> Option<Self> {
        let [term, restores, counted] = *Vec::from_iter(name.split('_')) else { return None };
        Some(Self {
            term: term.parse().ok()?,
            restores: restores.parse().ok()?,
            counted: counted.parse().ok()?,
        })
    }
}

pub(crate) struct Remembered<'a> {
    pub store: &'a dyn ObjectStore,
    pub notes: &'a Notes,
    pub role: Role,
}

impl Remembered<'_> {
    pub async fn own(&self) -> Vec<Reached> {
        self.notes.get(NOTE).await
    }

    pub async fn show_own(&self) -> Result<()> {
        for reached in self.own().await {
            let _either = rebundle_s3::create(self.store, &self.path(reached), "".into()).await?;
        }
        Ok(())
    }

    pub async fn shown(&self) -> Result<BTreeSet<Reached>> {
        let names = names_in(self.store, &self.folder()).await?;
        Ok(names.iter().filter_map(|name| Reached::parse(name)).collect())
    }

    /// For those that the state has, or whose loss was accepted.
    pub async fn put_away(&self, shown: BTreeSet<Reached>) {
        for reached in shown {
            let _litter_at_worst = self.store.delete(&self.path(reached)).await;
        }
    }

    fn folder(&self) -> Path {
        format!("anchor/{}/notes", self.role).into()
    }

    fn path(&self, reached: Reached) -> Path {
        self.folder().join(reached.name())
    }
}
