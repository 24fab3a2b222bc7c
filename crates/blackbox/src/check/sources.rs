//! A source holds exactly the files of its last import, whatever was collected meanwhile.

use std::collections::BTreeMap;

use super::{Found, History, at, require};
use crate::record::{Answer, Content, DONE, Part, Request};
use crate::source::{CHURN, CHURN_SOURCE};

/// One client imports and reads it in turn, so each read has only one right answer.
pub(super) fn check(history: &History<'_>, found: &mut Found) {
    let contents: Vec<_> =
        (0..CHURN_SOURCE.bundles).map(|bundle| Content::of(CHURN_SOURCE.rows(bundle))).collect();
    let mut letters = "";
    for call in history.record.calls.iter().filter(|call| call.code == DONE) {
        match (&call.request, &call.answer) {
            (Request::Import { source, label }, _) if source == CHURN => letters = label,
            (Request::ExportChurn, Answer::Rows { bundles, .. }) => {
                let of_bundles = letters.chars().flat_map(|letter| [letter, letter]);
                let parts = (of_bundles.zip(&contents))
                    .map(|(it, &content)| vec![Part { run: it.into(), input: "".into(), content }]);
                let right: BTreeMap<u64, _> =
                    (0..).zip(parts).filter(|(_, parts)| parts[0].content.rows > 0).collect();
                let (fits, shown) = (*bundles == right, at(call));
                require!(found, ExactRows, fits, "{shown} is not {letters}, but {bundles:?}");
            }
            _ => {}
        }
    }
}
