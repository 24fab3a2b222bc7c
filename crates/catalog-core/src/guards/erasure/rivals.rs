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

pub fn find(before: &Cast, now: &Cast) -> Vec<Rivalry> {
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
        let lost = was.columns.keys().filter(|it| gives_way(was, now.get(&old), it));
        let taken = lost.filter(|it| role.columns.contains_key(*it) || may_rename(it));
        let has_peer = |column: &String| {
            let times = was.columns.get(column);
            before.values().filter(|it| it.columns.get(column) == times).count() > 1
        };
        Some(Rivalry { old, new, has_peer: taken.map(has_peer).max()? })
    });
    found.collect()
}

/// Whether an import has less of a part in this `column` than it had. One that is read afresh for it
/// has not.
fn gives_way(was: &Role, now: Option<&Role>, column: &str) -> bool {
    now.and_then(|it| Some((it.paths, it.columns.get(column)?))).is_none_or(|(paths, times)| {
        paths < was.paths || paths == was.paths && *times > was.columns[column]
    })
}
