//! The counts of `run --diff`, against the rows that were read just before it.

use std::collections::{BTreeMap, BTreeSet};

use super::history::History;
use super::{at, reads};
use crate::check::{Found, require};
use crate::pipeline::record::{Act, Call, Row, Table};
use crate::record::DONE;

pub fn check(history: &History<'_>, call: &Call, found: &mut Found) {
    let known = |table: &Table| -> Option<&[Row]> {
        if table.inputs().is_empty() {
            let [version] = history.versions(*table, &(call.begin..call.end)) else { return None };
            return Some(&version.rows);
        }
        let (read, rows) =
            reads(history).filter(|(it, _)| it.table == *table && it.end < call.begin).last()?;
        (history.writers(&(read.begin..call.end)) == 0).then_some(rows)
    };
    if let Act::Diff(step, counts) = call.act
        && call.code == DONE
        && let Some(old) = known(&call.table)
        && let Some(inputs) = call.table.inputs().iter().map(known).collect::<Option<Vec<_>>>()
    {
        let mut gains = BTreeMap::<Row, i64>::new();
        call.table
            .make(&[step], &inputs)
            .into_iter()
            .for_each(|row| *gains.entry(row).or_default() += 1);
        old.iter().for_each(|row| *gains.entry(*row).or_default() -= 1);
        gains.retain(|_, gain| *gain != 0);
        let total = |sign: i64| gains.values().map(|gain| (gain * sign).max(0) as u64).sum();
        let changed = BTreeSet::from_iter(gains.keys().map(Row::bundle)).len();
        let due = [total(1), total(-1), changed as u64];
        require!(found, Checks, counts == due, "{} counted {counts:?}, and not {due:?}", at(call));
    }
}
