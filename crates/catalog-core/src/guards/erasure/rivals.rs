//! Where an import may have taken another's place, by the [roles](Role) that they had and would have.
//!
//! A function may change what it makes of the same imports, so there is no rivalry unless one is gone,
//! is read by a further path, or is moved by an update. What the function computes plays no part: a
//! rivalry only says what has to be compared.

use std::collections::BTreeSet;

use itertools::{Itertools, iproduct};
use rebundle_model::TableId;

use crate::state::roles::{Cast, Role, Share};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rivalry {
    pub old: TableId,
    pub new: TableId,
    pub stake: Stake,
    /// The old one has no part in that any more.
    pub is_ousted: bool,
}

/// What the target would lose if the new import were short.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Stake {
    Rows,
    /// As in a [`Survival`](rebundle_model::inspection::Survival).
    Values {
        column: String,
        heirs: Vec<String>,
        is_exact: bool,
    },
}

pub struct Casts<'a> {
    pub before: &'a Cast,
    pub now: &'a Cast,
    /// The new rows are made from the held ones, or from the very rows that those were.
    pub builds_on_held: bool,
    /// Whether two imports have columns as two exports of one dataset would.
    pub are_alike: &'a dyn Fn(TableId, TableId) -> bool,
}

/// The rows, or a held column and one that the new rows have in its place.
type Place<'a> = Option<[&'a String; 2]>;

impl Casts<'_> {
    pub fn rivalries(&self) -> Vec<Rivalry> {
        let Self { before, now, .. } = *self;
        if before == now || before.keys().chain(now.keys()).all_equal() {
            return Vec::new();
        }
        let [had, has] = [before, now]
            .map(|it| BTreeSet::from_iter(it.values().flat_map(|it| it.columns.keys())));
        let mut found = self.in_place(None, &[]);
        // A column that is no longer written does not count, unless it may have been renamed.
        for &column in &had {
            let heirs = match has.contains(column) {
                true => vec![column.clone()],
                false => has.difference(&had).map(|it| it.to_string()).collect(),
            };
            found.extend(heirs.iter().flat_map(|it| self.in_place(Some([column, it]), &heirs)));
        }
        found
    }

    fn in_place(&self, place: Place, heirs: &[String]) -> Vec<Rivalry> {
        let (before, now, nothing) = (self.before, self.now, Role::default());
        let change = |import: &TableId| {
            let [was, is] = [before, now].map(|it| it.get(import).unwrap_or(&nothing));
            let (had, has) = place.map_or((was.rows, is.rows), |[old, new]| {
                (was.columns.get(old).copied(), is.columns.get(new).copied())
            });
            Change { import: *import, was, is, had, has }
        };
        let [olds, news] = [before, now].map(|it| it.keys().map(change).collect_vec());
        let has_newcomer = news.iter().any(Change::is_newcomer);
        let has_added = news.iter().any(Change::is_added);
        let (is_column, is_renamed) = (place.is_some(), place.is_some_and(|[old, new]| old != new));
        let rivalry = |(old, new): (&Change, &Change)| {
            let is_rival = if old.is_gone() {
                let fills_in = new.has.is_some() || !has_newcomer;
                // One that has chosen the rows may have chosen any of their values.
                let had_a_part = gives(old.had) || gives(old.was.rows) && !is_renamed;
                let is_peer = old.had.is_some() && new.has.is_some() && !gives(new.has);
                (had_a_part && fills_in || is_peer || old.had.is_some() && new.is_newcomer())
                    && (!is_renamed || new.has.is_some() && (new.is_added() || new.had.is_some()))
            } else if new.is_added() {
                new.gains_on(old) && (!is_column || old.may_give_way())
            } else {
                let came_later = new.was.steps < old.was.steps;
                let is_suspect = || came_later && (self.are_alike)(old.import, new.import);
                (self.builds_on_held || has_added && came_later)
                    && is_column
                    && new.is_moved_in()
                    && has_values(old.had)
                    && (!has_values(old.has) || is_suspect())
            };
            if !is_rival || old.import == new.import {
                return None;
            }
            // As by an upsert in two steps, which first deletes and then inserts.
            let is_exact = old.had.is_some_and(|it| it.is_thinned) && new.is_newcomer();
            let stake = place.map_or(Stake::Rows, |[column, _]| Stake::Values {
                column: column.clone(),
                heirs: heirs.into(),
                is_exact: is_exact && !old.is_gone(),
            });
            let is_ousted = old.had.is_some()
                && old.has.is_none()
                && (old.is_gone() || !is_renamed)
                && (is_column || new.is_newcomer());
            Some(Rivalry { old: old.import, new: new.import, stake, is_ousted })
        };
        iproduct!(&olds, &news).filter_map(rivalry).collect()
    }
}

/// Of one import's role, and of its share in one place.
struct Change<'a> {
    import: TableId,
    was: &'a Role,
    is: &'a Role,
    had: Option<Share>,
    has: Option<Share>,
}

fn gives(share: Option<Share>) -> bool {
    share.is_some_and(|it| it.paths > 0)
}

fn has_values(share: Option<Share>) -> bool {
    share.is_some_and(|it| it.has_values)
}

impl Change<'_> {
    fn is_added(&self) -> bool {
        self.is.paths > self.was.paths
    }

    fn is_gone(&self) -> bool {
        self.is.paths == 0
    }

    fn enters(&self) -> bool {
        let weight = |share: Option<Share>| share.map(|it| (it.paths > 0, it.has_values));
        weight(self.has) > weight(self.had)
    }

    fn is_newcomer(&self) -> bool {
        self.is_added() && self.enters()
    }

    /// By a further run, as when an update puts one column in the place of another.
    fn is_moved_in(&self) -> bool {
        self.is.steps > self.was.steps && self.enters() && has_values(self.has)
    }

    /// In a column. One that a rerun reads for it as before does not, whatever is read beside it.
    fn may_give_way(&self) -> bool {
        self.had.zip(self.has).is_none_or(|(had, has)| {
            has.paths < had.paths
                || had.has_values && !has.has_values
                || has.exposures > had.exposures
        })
    }

    /// One that only repeats rows takes nothing from one that still gives values.
    fn gains_on(&self, old: &Self) -> bool {
        let paths = |share: Option<Share>| i128::from(share.map_or(0, |it| it.paths));
        let gain = |it: &Self| paths(it.has) - paths(it.had);
        self.has.is_some()
            && old.had.is_some()
            && (gives(self.has) || !gives(old.has))
            && (old.has.is_none() || self.enters() || gain(self) > gain(old))
    }
}
