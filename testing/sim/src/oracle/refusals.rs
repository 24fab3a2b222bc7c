//! A refused request changes no table or schema, even when a copy of it arrives later.
//!
//! Chance seldom brings a copy at the one moment when it could act. So the newest refusals are tried
//! again whenever their cause may have gone, on a catalog whose writes are thrown away.

use std::collections::BTreeSet;

use rebundle_catalog_core::records::{Table, TableKind};
use rebundle_catalog_core::{Action, Catalog, Config, Event};
use rebundle_model::state::Change;
use rebundle_model::time::Now;
use rebundle_model::{Problem, ProblemKind, TableId};

use super::{Oracle, Promise, Verdict, ensure};
use crate::env::state::Records;

const REFUSALS_KEPT: usize = 6;
/// How the keys begin that make up tables and their runs.
const TABLES: [&str; 4] = ["table/", "name/", "in/", "run/"];

impl Oracle {
    /// For an edit or an open, as its answer leaves.
    pub fn request_refused(&mut self, request: Event, problem: &Problem) {
        if problem.kind != ProblemKind::Unavailable && !self.refused.contains(&request) {
            self.refused.push_front(request);
            self.refused.truncate(REFUSALS_KEPT);
        }
    }

    pub(super) fn check_late_copies(&self, all: &Records) -> Verdict {
        for copy in &self.refused {
            let mut catalog = Catalog::recover(Config::default(), all).expect("it can be read");
            for action in catalog.step(Now::default(), all, copy.clone()) {
                let Action::Persist(_, changes) = action else { continue };
                let is_of_a_table = |it: &&Change| TABLES.iter().any(|key| it.key.starts_with(key));
                let key = changes.iter().find(is_of_a_table).map(|it| &it.key);
                ensure!(key.is_none(), Promise::Refusals, "a copy of {copy:?} would write {key:?}");
            }
        }
        Ok(())
    }

    /// A target is made, or gets columns or field IDs, only in a write that has work of an accepted
    /// run on it.
    pub(super) fn check_columns_have_a_run(
        old: Option<&Table>,
        new: &Table,
        written: &BTreeSet<TableId>,
    ) -> Verdict {
        let is_changed = old.is_none_or(|old| old.kind != new.kind);
        ensure!(
            !is_changed || matches!(new.kind, TableKind::Imported(_)) || written.contains(&new.id),
            Promise::Refusals,
            "no accepted run has made {new:?} of {old:?}"
        );
        Ok(())
    }
}
