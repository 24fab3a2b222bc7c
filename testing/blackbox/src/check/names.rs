//! What a name may have meant, and when.

use std::collections::BTreeMap;

use super::History;
use crate::record::{Request, Time, name_of};

/// A span in which a name may have meant a table, or the source may have had a label.
pub(super) struct Tenure<'a> {
    pub value: &'a str,
    pub from: Time,
    /// By when it had certainly begun.
    pub begun_by: Time,
    /// Until when it had certainly not ended.
    pub lasts_to: Time,
    pub until: Time,
}

/// The tables that were made under a name, and those that were published under it.
pub(super) fn tables_named<'a>(history: &History<'a>, name: &str) -> Vec<Tenure<'a>> {
    let mut made = BTreeMap::new();
    for (run, _) in history.accepted() {
        let table = history.table_of(run.id);
        if name_of(table) == name {
            let never = Time::MAX;
            let new = Tenure {
                value: table,
                from: never,
                begun_by: never,
                lasts_to: never,
                until: never,
            };
            let tenure = made.entry(table).or_insert(new);
            tenure.from = tenure.from.min(run.submitted_at());
            tenure.begun_by = tenure.begun_by.min(run.accepted_by());
        }
    }
    // One client repeats a drop or a publish until it is known to have happened.
    for call in &history.record.calls {
        if let Request::Drop(table) | Request::Publish { table, .. } = &call.request
            && let Some(tenure) = made.get_mut(table.as_str())
        {
            (tenure.lasts_to, tenure.until) = (tenure.lasts_to.min(call.begin), call.end);
        }
    }
    let published = tenures(history, |request| match request {
        Request::Publish { table, name: to } if to == name => Some(table),
        _ => None,
    });
    made.into_values().chain(published).collect()
}

/// For changes that one client makes in turn, each repeated until it is known to have happened.
pub(super) fn tenures<'a>(
    history: &History<'a>,
    value: impl Fn(&'a Request) -> Option<&'a String>,
) -> Vec<Tenure<'a>> {
    let mut tenures: Vec<Tenure<'a>> = Vec::new();
    for call in &history.record.calls {
        let Some(value) = value(&call.request) else { continue };
        match tenures.last_mut() {
            Some(last) if last.value == value => last.begun_by = call.end,
            _ => tenures.push(Tenure {
                value,
                from: call.begin,
                begun_by: call.end,
                lasts_to: Time::MAX,
                until: Time::MAX,
            }),
        }
    }
    for next in 1..tenures.len() {
        // The name passes on in one step, so it has a value throughout.
        let handover = tenures[next].begun_by;
        (tenures[next - 1].lasts_to, tenures[next - 1].until) = (handover, handover);
    }
    tenures
}
