//! Errors, grouped by whether trying again can help.

use std::fmt::Display;
use std::sync::Arc;

use rebundle_model::Problem;

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// Nothing is known to be wrong with the data. Try again.
    #[error("the store failed on {key}: {source}")]
    Store { key: String, source: Arc<object_store::Error> },
    #[error("{key} has changed since it was imported or committed: {reason}")]
    Changed { key: String, reason: String },
    #[error("the store lists {key}, but cannot read it")]
    Denied { key: String },
    #[error("{key} is not a readable Parquet file: {reason}")]
    Corrupt { key: String, reason: String },
    #[error(
        "an earlier release imported {key}, perhaps without checksums, and its ETag does not prove \
         it undamaged. Write it anew and import it again, or vouch for it with \
         `rebundle declare {import} --intact`"
    )]
    Unverified { key: String, import: rebundle_model::TableName },
    #[error("{key} is too large to stream: {reason}")]
    TooLarge { key: String, reason: String },
    /// It may fit in a process that holds less.
    #[error(
        "{key} does not fit in the memory that is left: {reason}; rewrite it with smaller pages"
    )]
    NoRoom { key: String, reason: String },
    /// This machine's disk is at fault, and not the file.
    #[error("{key} is too large to hold, and scratch disk failed: {reason}")]
    Scratch { key: String, reason: String },
    /// The function's output does not fit its target.
    #[error(transparent)]
    Output(#[from] Problem),
}

impl Error {
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Store { .. })
    }

    pub(crate) fn store(key: impl Display, source: impl Into<object_store::Error>) -> Self {
        Self::Store { key: key.to_string(), source: Arc::new(source.into()) }
    }

    pub(crate) fn corrupt(key: impl Display, reason: impl Display) -> Self {
        Self::Corrupt { key: key.to_string(), reason: reason.to_string() }
    }
}
