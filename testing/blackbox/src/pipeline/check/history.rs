//! What a team's commands say that each table's imports and standing runs were, and when.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::pipeline::record::{Act, Call, Rows, Step, Table};
use crate::record::{DONE, Time, UNKNOWN};

pub type Span = Range<Time>;

/// What a command left: an import's rows, or a target's standing runs.
pub struct Version<'a> {
    pub call: &'a Call,
    pub rows: Rows,
    pub runs: Vec<Step>,
    /// The calls that made those runs.
    submits: Vec<&'a Call>,
    /// For a rollback, the submit of the run that it undid.
    undid: Option<&'a Call>,
}

pub struct History<'a> {
    pub calls: &'a [Call],
    versions: BTreeMap<Table, Vec<Version<'a>>>,
}

impl<'a> History<'a> {
    pub fn of(calls: &'a [Call]) -> Self {
        let mut all = BTreeMap::<_, Vec<Version<'_>>>::new();
        for call in calls.iter().filter(|call| call.code == DONE) {
            let versions = all.entry(call.table).or_default();
            let standing = versions.last().map(|it| (it.runs.clone(), it.submits.clone()));
            let (runs, submits) = standing.unwrap_or_default();
            let mut next = Version { call, rows: Vec::new(), runs, submits, undid: None };
            match &call.act {
                Act::Import(rows) => next.rows.clone_from(rows),
                Act::Run(step) => {
                    next.runs.push(*step);
                    next.submits.push(call);
                }
                Act::Rollback => next.undid = next.runs.pop().and(next.submits.pop()),
                _ => continue,
            }
            versions.push(next);
        }
        Self { calls, versions: all }
    }

    /// Those that may have been the present one at some time in the span, oldest first.
    pub fn versions(&self, table: Table, span: &Span) -> &[Version<'a>] {
        let all = self.versions.get(&table).map_or(&[][..], Vec::as_slice);
        let certain = all.partition_point(|it| it.call.end < span.start);
        &all[certain.saturating_sub(1)..all.partition_point(|it| it.call.begin < span.end)]
    }

    /// The commands that changed the table, or what it rests on, in the span.
    pub fn changes(&self, table: Table, span: &Span) -> impl Iterator<Item = &Version<'a>> {
        let upstream = self.versions.iter().filter(move |(it, _)| table.rests_on(**it));
        upstream.flat_map(|(_, versions)| versions).filter(|it| overlaps(it.call, span))
    }

    pub fn is_still(&self, table: Table, span: &Span) -> bool {
        self.changes(table, span).next().is_none()
    }

    /// Of the refreshes of the table that had exited 0 by then, the last to begin.
    pub fn last_refresh(&self, table: Table, time: Time) -> Option<&'a Call> {
        let counts = |call: &&Call| {
            matches!(&call.act, Act::Refresh { covers, .. } if covers.contains(&table))
                && call.code == DONE
                && call.end < time
        };
        self.calls.iter().filter(counts).max_by_key(|call| call.begin)
    }

    /// The time whose imports and runs a table may show to a call: from the start of the last
    /// refresh, or further back if an undo has put back older rows.
    pub fn span(&self, table: Table, call: &Call) -> Span {
        let floor = |time| self.last_refresh(table, time).map_or(0, |refresh| refresh.begin);
        let mut span = floor(call.begin)..call.end;
        loop {
            let undone = self.changes(table, &span).filter_map(|it| it.undid);
            match undone.map(|submit| floor(submit.begin)).min() {
                Some(earlier) if earlier < span.start => span.start = earlier,
                _ => return span,
            }
        }
    }

    /// How many runs, rollbacks and refreshes may have been at work in the span.
    pub fn writers(&self, span: &Span) -> usize {
        let writes = |act: &Act| matches!(act, Act::Run(_) | Act::Rollback | Act::Refresh { .. });
        self.calls.iter().filter(|call| writes(&call.act) && overlaps(call, span)).count()
    }

    pub fn is_undone(&self, table: Table, span: &Span) -> bool {
        self.changes(table, span).any(|it| it.undid.is_some())
    }
}

fn overlaps(call: &Call, span: &Span) -> bool {
    call.begin < span.end && (call.end >= span.start || call.code == UNKNOWN)
}
