//! Follows each name that one client imports to, drops, publishes to and restores in turn.

use std::collections::BTreeSet;

use super::sources::{Rows, rows_of};
use super::{Found, History, at, require};
use crate::record::{Answer, Call, Change, DONE, INVALID, Mode, Request, Time, UNKNOWN, draft};

/// The rows under a name, and under its draft's.
type State = [Option<Rows>; 2];

#[derive(Default)]
struct Story {
    now: State,
    /// What each change replaced, and the earliest that it can have done so.
    past: Vec<(State, Time)>,
    /// What a change whose answer was lost may make of it at any time.
    perhaps: Option<State>,
}

pub(super) fn check(history: &History<'_>, found: &mut Found) {
    let names = history.record.calls.iter().filter_map(|call| match &call.request {
        Request::Change { name, .. } => Some(name),
        _ => None,
    });
    for name in names.collect::<BTreeSet<_>>() {
        let (mut story, names) = (Story::default(), [name.clone(), draft(name)]);
        let index = |table: &String| names.iter().position(|it| it == table);
        for call in &history.record.calls {
            let rows = || match &call.answer {
                Answer::Rows { bundles, .. } => Some(bundles.clone()),
                _ => None,
            };
            match &call.request {
                // The reads have judged what a target holds to begin with.
                Request::Export(table) => {
                    index(table).into_iter().for_each(|it| story.now[it] = rows())
                }
                Request::Look(table) if call.code != UNKNOWN => {
                    let Some(index) = index(table) else { continue };
                    let fits =
                        story.perhaps.iter().chain([&story.now]).any(|it| it[index] == rows());
                    // A late change can take a table away while it is being read.
                    let fits = fits || story.perhaps.is_some() && call.said.contains(".parquet");
                    require!(
                        found,
                        Versions,
                        fits,
                        "{} of {table}: {:?} {}",
                        at(call),
                        rows(),
                        call.said
                    );
                }
                Request::Change { name: it, change } if it == name => {
                    let fits = story.follow(call, change, history.record.retention);
                    let (code, said) = (call.code, &call.said);
                    require!(
                        found,
                        Versions,
                        fits,
                        "{}: {change:?} of {name} exited {code} {said}",
                        at(call)
                    );
                }
                _ => {}
            }
        }
    }
}

impl Story {
    /// Whether the exit code is the right one.
    fn follow(&mut self, call: &Call, change: &Change, retention: Time) -> bool {
        let next = self.after(change);
        match (call.code, next) {
            (UNKNOWN, next) => self.perhaps = next,
            (DONE, Some(next)) => {
                let before = std::mem::replace(&mut self.now, next);
                match change {
                    Change::Restore => drop(self.past.pop()),
                    _ => self.past.push((before, call.begin)),
                }
            }
            (INVALID, Some(_)) => {
                let has_expired =
                    self.past.last().is_some_and(|(_, at)| call.end - at >= retention);
                return matches!(change, Change::Restore) && has_expired;
            }
            (code, _) => return code == INVALID,
        }
        true
    }

    /// None if the change must be refused.
    fn after(&self, change: &Change) -> Option<State> {
        let [now, draft] = self.now.clone();
        match change {
            Change::Import { letters, mode } => {
                let (mut old, new) = (now.unwrap_or_default(), rows_of(letters));
                let rows = match mode {
                    Mode::Plain if old.iter().any(|(at, rows)| new.get(at) != Some(rows)) => {
                        return None;
                    }
                    Mode::Plain | Mode::Replace => new,
                    Mode::Append => {
                        old.extend(new);
                        old
                    }
                };
                Some([Some(rows), draft])
            }
            Change::Publish => draft.map(|rows| [Some(rows), None]),
            Change::Drop => now.map(|_| [None, draft]),
            Change::Restore => self.past.last().map(|(state, _)| state.clone()),
        }
    }
}
