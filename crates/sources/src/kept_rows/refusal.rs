//! One refusal names all that a version lacks, since `--replace` consents to all.

use std::collections::BTreeSet;

use itertools::Itertools;
use rebundle_model::row_sums::Missing;
use rebundle_model::{BlockSet, Problem, TableName, list_ranges};

use crate::columns::names_a_fork;

const FILES_NAMED: usize = 10;

#[derive(Default)]
pub struct Losses {
    /// Those that it no longer covers.
    pub blocks: BlockSet,
    /// In other blocks.
    pub missing: Missing,
    pub unproven: Unproven,
}

/// Rows of files that cannot be read, which the sums do not show to be there still.
#[derive(Default)]
pub struct Unproven {
    pub blocks: BlockSet,
    pub files: BTreeSet<String>,
    /// The sums of these differ.
    pub columns: BTreeSet<String>,
    /// Some would be unproven too if those were declared to be stamps.
    pub has_other_cause: bool,
}

/// The command that declares these `columns` to be stamps, as advice.
pub fn advise_stamps(name: &TableName, columns: &BTreeSet<String>) -> String {
    let is_plain = |it: char| it.is_ascii_alphanumeric() || "_,".contains(it);
    let list = columns.iter().join(",");
    let list = if list.chars().all(is_plain) {
        list
    } else {
        format!("'{}'", list.replace('\'', r"'\''"))
    };
    let verb = if columns.len() == 1 { "describes" } else { "describe" };
    format!(
        "if {} only {verb} the extraction, run `rebundle declare {name} --stamps {list}`, and import again",
        quoted(columns)
    )
}

pub fn quoted(columns: &BTreeSet<String>) -> String {
    columns.iter().map(|it| format!("`{it}`")).join(", ")
}

pub(crate) fn list_files(files: &BTreeSet<String>) -> String {
    let named = files.iter().take(FILES_NAMED).join(", ");
    match files.len() {
        0..=FILES_NAMED => named,
        count => format!("{named} and {} other files", count - FILES_NAMED),
    }
}

impl Losses {
    pub fn first_block(&self) -> Option<u64> {
        let all = self.blocks.union(&self.missing.rows.blocks()).union(&self.unproven.blocks);
        all.hull().map(|it| it.start)
    }

    pub fn message(&self) -> String {
        let (Self { blocks, missing, unproven }, mut parts) = (self, Vec::new());
        let other_values = |columns: &BTreeSet<String>| match columns.is_empty() {
            true => String::new(),
            false => format!(": the files have other values of {}", quoted(columns)),
        };
        if !blocks.is_empty() {
            let blocks = list_ranges(blocks.ranges());
            parts.push(format!("lacks blocks {blocks}, which the source has now"));
        }
        if missing.rows.count() > 0 {
            parts.push(format!(
                "lacks {} of the rows that the source has in blocks {}, from {}{}",
                missing.rows.count(),
                list_ranges(missing.rows.blocks().ranges()),
                list_files(&missing.files),
                other_values(&missing.columns),
            ));
        }
        if !unproven.blocks.is_empty() {
            parts.push(format!(
                "is not shown to hold the source's rows of blocks {}, and {} can no longer be read{}",
                list_ranges(unproven.blocks.ranges()),
                list_files(&unproven.files),
                other_values(&unproven.columns),
            ));
        }
        format!("this import {}", parts.join(". It also "))
    }

    /// `otherwise` is for a version that has other rows indeed.
    pub fn refusal(&self, name: &TableName, otherwise: &str) -> Problem {
        let Self { blocks, missing, unproven } = self;
        let columns = &missing.columns | &unproven.columns;
        let may_be_stamps = blocks.is_empty()
            && (missing.may_be_stamps || missing.rows.count() == 0)
            && !unproven.has_other_cause
            && !columns.is_empty()
            && !columns.iter().any(|it| names_a_fork(it));
        let stamps =
            may_be_stamps.then(|| format!("{}. Otherwise, ", advise_stamps(name, &columns)));
        let hint = format!("{}{otherwise}; nothing was imported", stamps.unwrap_or_default());
        Problem::conflict(self.message()).hint(hint)
    }
}
