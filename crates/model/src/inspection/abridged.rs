//! A source's next version, as its difference from the one before. An append changes little of a long list.

use std::iter::zip;

use serde::{Deserialize, Serialize};

use crate::api::tables::Import;
use crate::table::SourceFile;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Abridged {
    /// With only the files between the shared ones.
    import: Import,
    /// How many files it shares with the version before, at the start of their lists and at the end.
    shared: [usize; 2],
}

impl Abridged {
    pub fn new(mut import: Import, previous: Option<&Import>) -> Self {
        let shared = shared_ends(&import.listing.files, files_of(previous));
        import.listing.files = between(&import.listing.files, shared).to_vec();
        Self { import, shared }
    }

    /// `previous` is the one that it was made with.
    pub fn whole(self, previous: Option<&Import>) -> Import {
        let (Self { mut import, shared: [first, last] }, old) = (self, files_of(previous));
        import.listing.files =
            [&old[..first], &import.listing.files, &old[old.len() - last..]].concat();
        import
    }
}

impl Import {
    /// Its own files and the `previous` ones, without those that begin or end both lists.
    pub fn unshared<'a>(&'a self, previous: Option<&'a Self>) -> [&'a [SourceFile]; 2] {
        let both = [&self.listing.files, files_of(previous)];
        let shared = shared_ends(both[0], both[1]);
        both.map(|it| between(it, shared))
    }
}

fn files_of(import: Option<&Import>) -> &[SourceFile] {
    import.map_or(&[], |it| &it.listing.files)
}

fn shared_ends<T: PartialEq>(a: &[T], b: &[T]) -> [usize; 2] {
    let first = zip(a, b).take_while(|(a, b)| a == b).count();
    let backwards = zip(a[first..].iter().rev(), b[first..].iter().rev());
    [first, backwards.take_while(|(a, b)| a == b).count()]
}

fn between<T>(all: &[T], [first, last]: [usize; 2]) -> &[T] {
    &all[first..all.len() - last]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_begins_both_lists_is_not_counted_as_ending_them_too() {
        for (new, old, left) in [
            ("abc", "ab", "c"),
            ("xab", "ab", "x"),
            ("axb", "ayb", "x"),
            ("aa", "a", "a"),
            ("a", "aa", ""),
            ("ab", "", "ab"),
        ] {
            let shared = shared_ends(new.as_bytes(), old.as_bytes());
            assert_eq!(between(new.as_bytes(), shared), left.as_bytes());
        }
    }
}
