//! Which of the paths under a location belong to a source.
//!
//! A shard that was passed over would lose its rows without a word, so a name that leaves any doubt
//! is judged by the file's first bytes.

use glob::Pattern;
use rebundle_model::Problem;
use rebundle_sources::names::is_hidden;

const PARQUET: [&str; 4] = ["parquet", "parq", "pq", "pqt"];
/// Files that are still being written, were set aside, or say that they are something else.
const OTHER: [&str; 15] = [
    "tmp",
    "_tmp",
    "temp",
    "part",
    "partial",
    "crdownload",
    "inprogress",
    "_copying_",
    "bak",
    "crc",
    "csv",
    "json",
    "log",
    "md",
    "txt",
];
/// After `.csv`, these name an earlier copy of that file, or a note about it.
const BESIDE_CSV: [&str; 15] = [
    "old", "orig", "backup", "swp", "lock", "md5", "sha1", "sha256", "sha512", "sig", "asc", "dvc",
    "metadata", "yml", "yaml",
];
/// As in `logs.parquet.gzip`, which is how pandas's manual names a file.
const CODECS: [&str; 7] = ["gzip", "gz", "snappy", "zstd", "zst", "lz4", "brotli"];

pub fn is_named_parquet(path: &str) -> bool {
    let name = path.rsplit('/').next().unwrap_or_default().to_ascii_lowercase();
    match name.split('.').skip(1).collect::<Vec<_>>()[..] {
        [.., format, codec] if CODECS.contains(&codec) => PARQUET.contains(&format),
        [.., last] => PARQUET.contains(&last),
        [] => false,
    }
}

/// What a path says of its file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Naming {
    /// It counts whatever it holds, so that a truncated file is refused and not skipped.
    Data,
    Unsure,
    PassedOver,
}

pub struct Wanted {
    only: Option<Pattern>,
    with_csv: bool,
    /// For a name that says nothing.
    unsure: Naming,
}

impl Wanted {
    pub fn new(only: Option<&str>, with_csv: bool) -> Result<Self, Problem> {
        let only = only.map(Pattern::new).transpose();
        let only =
            only.map_err(|error| Problem::invalid(format!("`--only` is not valid: {error}")))?;
        Ok(Self { only, with_csv, unsure: Naming::Unsure })
    }

    /// Also takes each file whose name says nothing.
    pub fn widened(self) -> Self {
        Self { unsure: Naming::Data, ..self }
    }

    /// An empty path is the location itself.
    pub fn judge(&self, relative: &str) -> Naming {
        if relative.is_empty() {
            return Naming::Data;
        }
        let name = relative.rsplit('/').next().unwrap_or_default();
        let is_chosen =
            self.only.as_ref().is_none_or(|it| it.matches(relative) || it.matches(name));
        if !is_chosen || relative.split('/').any(is_hidden) {
            return Naming::PassedOver;
        }
        let name = name.to_ascii_lowercase();
        let extensions: Vec<_> = name.split('.').skip(1).collect();
        match extensions[..] {
            _ if is_named_parquet(&name) => Naming::Data,
            [.., "csv" | "tsv"] if self.with_csv => Naming::Data,
            [.., "csv" | "tsv", "txt"] if self.with_csv => Naming::Data,
            [.., "txt"] if self.with_csv => self.unsure,
            [.., last] if OTHER.contains(&last) => Naming::PassedOver,
            [.., last] if BESIDE_CSV.contains(&last) => Naming::Unsure,
            _ if self.with_csv && extensions.iter().any(|it| ["csv", "tsv"].contains(it)) => {
                Naming::Data
            }
            // An editor's copy.
            _ if name.ends_with(['~', '#']) => Naming::Unsure,
            _ => self.unsure,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_name_that_leaves_no_doubt_decides() {
        let wanted = Wanted::new(None, false).unwrap();
        for (naming, paths) in [
            (Naming::Data, ["", "a/B.PARQUET", "a.snappy.parquet", "a.parquet.gzip"]),
            (Naming::Unsure, ["v1.2/part-0", "logs.000001", "part-0.c000", "_day=1/a.gz"]),
            (Naming::PassedOver, ["_SUCCESS", ".a/b.parquet", "a.parquet.tmp", "report.json"]),
        ] {
            assert_eq!(paths.map(|path| wanted.judge(path)), paths.map(|_| naming));
        }
    }
}
