//! Once retention has passed, the store holds the current files of targets and of uploaded sources.
//! It holds no other data file, and nothing at all of a table that was dropped or replaced.

use rebundle_model::layout::{self, Place};

use crate::record::Inventory;

impl Inventory {
    pub(crate) fn flaw(&self) -> Option<String> {
        if self.tables.values().any(|name| name == "refused") {
            return Some("a refused run left its table behind".into());
        }
        if let Some(key) = self.needed.difference(&self.stored).next() {
            return Some(format!("{key} is lost"));
        }
        let describes_a_table = |key: &str| match layout::place(key) {
            Some((table, Place::Listing(_) | Place::Other)) => self.tables.contains_key(&table),
            Some((_, Place::Job(_))) | None => false,
        };
        let garbage = self.stored.difference(&self.needed).find(|key| !describes_a_table(key));
        garbage.map(|key| format!("{key} is never collected"))
    }
}
