//! A source holds exactly the files of its last import, whatever was collected meanwhile.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use super::{Found, History, at, require};
use crate::record::{Answer, Content, DONE, Part, Request};
use crate::source::{CHURN, CHURN_SOURCE};

pub(super) type Rows = BTreeMap<u64, Vec<Part>>;

static CONTENTS: LazyLock<Vec<Content>> = LazyLock::new(|| {
    (0..CHURN_SOURCE.bundles).map(|bundle| Content::of(CHURN_SOURCE.rows(bundle))).collect()
});

/// What the files with these labels hold. There is no file for a `_`.
pub(super) fn rows_of(letters: &str) -> Rows {
    let of_bundles = letters.chars().flat_map(|letter| [letter, letter]);
    let parts = (of_bundles.zip(&*CONTENTS))
        .map(|(it, &content)| vec![Part { run: it.into(), input: "".into(), content }]);
    (0..).zip(parts).filter(|(_, it)| it[0].content.rows > 0 && it[0].run != "_").collect()
}

/// One client imports and reads it in turn, so each read has only one right answer.
pub(super) fn check(history: &History<'_>, found: &mut Found) {
    let mut letters = "";
    for call in history.record.calls.iter().filter(|call| call.code == DONE) {
        match (&call.request, &call.answer) {
            (Request::Import { source, label }, _) if source == CHURN => letters = label,
            (Request::ExportChurn, Answer::Rows { bundles, .. }) => {
                let (fits, shown) = (*bundles == rows_of(letters), at(call));
                require!(found, ExactRows, fits, "{shown} is not {letters}, but {bundles:?}");
            }
            _ => {}
        }
    }
}
