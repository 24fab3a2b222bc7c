//! The files of a large import, sent ahead of it in pages.
//!
//! `POST /api/v1/tables/{table}/import-pages` takes a list of files, and answers with the page's name.
//! The import then names its pages.

use serde::{Deserialize, Serialize};
use utoipa::IntoParams;

use crate::table::SourceFile;
use crate::{Problem, size};

pub const MAX_PAGE_BYTES: usize = 16 << 20;
/// One worker checks all of a listing, which must fit in one message.
pub const MAX_PAGES: usize = 56;

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub struct PagesQuery {
    /// The names of pages, with commas between. Their files come before those in the body.
    pub pages: String,
}

pub fn check_count(pages: usize) -> Result<(), Problem> {
    if pages <= MAX_PAGES {
        return Ok(());
    }
    let message = format!("the list of files has {pages} pages, and the limit is {MAX_PAGES}");
    Err(Problem::invalid(message).hint("merge small files, or make two sources of them"))
}

/// In order, and each as full as it can be.
pub fn cut(files: &[SourceFile]) -> Vec<&[SourceFile]> {
    let (mut pages, mut start, mut filled) = (Vec::new(), 0, 0);
    for (place, file) in files.iter().enumerate() {
        let bytes = size::bytes(file) + 1;
        if filled + bytes >= MAX_PAGE_BYTES && place > start {
            pages.push(&files[start..place]);
            (start, filled) = (place, 0);
        }
        filled += bytes;
    }
    pages.push(&files[start..]);
    pages
}
