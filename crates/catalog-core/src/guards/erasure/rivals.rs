//! Which import would take another's place in a column, by the [roles](Role) that they have now and
//! would have then. Counts play no part here.

use itertools::iproduct;
use rebundle_model::TableId;

use crate::state::roles::{Cast, Role};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rivalry {
    pub old: TableId,
    pub new: TableId,
    /// The old one stood beside another in that column, as a shard does. Otherwise any export with its
    /// counts may stand for it.
    pub has_peer: bool,
}

#[derive(Default)]
pub struct Changes {
    pub rivalries: Vec<Rivalry>,
    /// The imports that have had no part in which rows there are.
    pub were_only_joined: Vec<TableId>,
    /// Those that would have none. However short they are, the target loses no row by them.
    pub are_only_joined: Vec<TableId>,
}

impl Changes {
    pub fn between(before: &Cast, now: &Cast) -> Self {
        let [were_only_joined, are_only_joined] = [before, now]
            .map(|it| it.iter().filter(|it| !it.1.shapes_rows).map(|it| *it.0).collect());
        Self { rivalries: rivalries(before, now), were_only_joined, are_only_joined }
    }
}

fn rivalries(before: &Cast, now: &Cast) -> Vec<Rivalry> {
    if before == now {
        return Vec::new();
    }
    let feeds = |cast: &Cast, column: &str| cast.values().any(|it| it.columns.contains_key(column));
    let pairs = iproduct!(before, now).filter(|((old, _), (new, _))| old != new);
    let found = pairs.filter_map(|((&old, was), (&new, role))| {
        let former = before.get(&new);
        let is_added = role.paths > former.map_or(0, |it| it.paths);
        // A function may always change what it makes of the very same inputs.
        if !is_added && now.contains_key(&old) {
            return None;
        }
        let may_rename = |column: &String| {
            (is_added || former.is_some_and(|it| it.columns.contains_key(column)))
                && !feeds(now, column)
                && role.columns.keys().any(|it| !feeds(before, it))
        };
        // A table's totals may be made again after it has given up what an update had joined to it.
        let fed = was.columns.iter().filter(|(_, share)| is_added || !share.is_by_repeats);
        let lost = fed.map(|it| it.0).filter(|it| gives_way(was, now.get(&old), it));
        let taken = lost.filter(|it| role.columns.contains_key(*it) || may_rename(it));
        let has_peer = |column: &String| {
            let share = was.columns.get(column);
            before.values().filter(|it| it.columns.get(column) == share).count() > 1
        };
        Some(Rivalry { old, new, has_peer: taken.map(has_peer).max()? })
    });
    found.collect()
}

/// Whether an import has less of a part in this `column` than it had. One that is read afresh for it
/// has not.
fn gives_way(was: &Role, now: Option<&Role>, column: &str) -> bool {
    now.and_then(|it| Some((it.paths, it.columns.get(column)?))).is_none_or(|(paths, share)| {
        paths < was.paths || paths == was.paths && share.overridden > was.columns[column].overridden
    })
}
