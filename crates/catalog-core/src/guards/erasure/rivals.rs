//! Which import would take another's place in a column, by the [roles](Role) that they have now and
//! would have then. Counts play no part here.

use itertools::iproduct;
use rebundle_model::TableId;

use crate::state::roles::{Cast, Role, Share};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rivalry {
    pub old: TableId,
    pub new: TableId,
    /// The old one stood beside another in that column, as a shard does. Otherwise any export with its
    /// counts may stand for it.
    pub has_peer: bool,
    /// The new one is read once more or by a further run. Otherwise the old one is merely left out.
    pub is_active: bool,
}

#[derive(Default)]
pub struct Changes {
    pub rivalries: Vec<Rivalry>,
    /// The imports that have had no part in which rows there are.
    pub were_only_joined: Vec<TableId>,
    /// Those that have had none in any column, and so can only have filtered the rows.
    pub fed_nothing: Vec<TableId>,
    /// Those that would have no part in which rows there are. However short they are, the target loses no row by them.
    pub are_only_joined: Vec<TableId>,
}

impl Changes {
    /// Whether this import would come into another's column.
    pub fn is_rival(&self, import: TableId) -> bool {
        self.rivalries.iter().any(|it| it.new == import && it.is_active)
    }

    pub fn between(before: &Cast, now: &Cast) -> Self {
        let [were_only_joined, are_only_joined] = [before, now]
            .map(|it| it.iter().filter(|it| !it.1.shapes_rows).map(|it| *it.0).collect());
        let fed_nothing =
            before.iter().filter(|it| it.1.columns.is_empty()).map(|it| *it.0).collect();
        Self { rivalries: rivalries(before, now), fed_nothing, were_only_joined, are_only_joined }
    }
}

fn rivalries(before: &Cast, now: &Cast) -> Vec<Rivalry> {
    if before == now {
        return Vec::new();
    }
    let nothing = Role::default();
    let change = |import| Change {
        was: before.get(import).unwrap_or(&nothing),
        is: now.get(import).unwrap_or(&nothing),
    };
    let feeds = |cast: &Cast, column: &str| cast.values().any(|it| it.columns.contains_key(column));
    let pairs = iproduct!(before.keys(), now.keys()).filter(|(old, new)| old != new);
    let found = pairs.filter_map(|(old_id, new_id)| {
        let (old, new) = (change(old_id), change(new_id));
        let may_rename = |column: &str| {
            (new.is_added() || new.was.columns.contains_key(column))
                && !feeds(now, column)
                && new.is.columns.keys().any(|it| !feeds(before, it))
        };
        let taken = old.was.columns.iter().filter(|(column, share)| {
            // A rerun may leave out an import that gave none of the values, unless it leaves its peer.
            let is_left_out = old.is_gone() && (!share.is_faint || new.was_faint_in(column));
            let is_at_stake = new.is_added() || new.is_moved_into(column) || is_left_out;
            is_at_stake && old.gives_way(column) && (new.feeds(column) || may_rename(column))
                || new.enters(column) && new.is_added() && old.is_refilled(column)
        });
        let has_peer = |(column, share): (&String, &Share)| {
            before.values().filter(|it| it.columns.get(column) == Some(share)).count() > 1
        };
        let is_active = new.is_added() || !old.is_gone();
        Some(Rivalry {
            is_active,
            old: *old_id,
            new: *new_id,
            has_peer: taken.map(has_peer).max()?,
        })
    });
    found.collect()
}

/// Of one import's role. A function may always change what it makes of the very same sources, so there
/// is no rivalry unless one import [is added](Self::is_added), [moved](Self::is_moved_into) or gone.
struct Change<'a> {
    was: &'a Role,
    is: &'a Role,
}

impl Change<'_> {
    fn is_added(&self) -> bool {
        self.is.paths > self.was.paths
    }

    fn is_gone(&self) -> bool {
        self.is.paths == 0
    }

    fn feeds(&self, column: &str) -> bool {
        self.is
            .columns
            .get(column)
            .is_some_and(|it| !it.is_faint || self.is_added() || self.was_faint_in(column))
    }

    fn was_faint_in(&self, column: &str) -> bool {
        self.was.columns.get(column).is_some_and(|it| it.is_faint)
    }

    fn enters(&self, column: &str) -> bool {
        let has_values = |it: &Role| it.columns.get(column).is_some_and(|it| !it.is_faint);
        has_values(self.is) && !has_values(self.was)
    }

    /// By a further run, as when an update puts one column in the place of another.
    fn is_moved_into(&self, column: &str) -> bool {
        self.is.steps > self.was.steps
            && self.enters(column)
            && !self.is.columns[column].is_presumed
    }

    /// Whether it has less of a part in this `column` than it had. One that is read afresh for it has not.
    fn gives_way(&self, column: &str) -> bool {
        let Self { was, is } = self;
        let had = was.columns[column];
        is.columns.get(column).is_none_or(|has| {
            has.is_faint && !had.is_faint
                || is.paths < was.paths
                || is.paths == was.paths && has.overridden > had.overridden
        })
    }

    /// As by an upsert in two steps, which first deletes and then inserts.
    fn is_refilled(&self, column: &str) -> bool {
        self.is.columns.get(column).is_some_and(|it| it.is_refilled)
    }
}
