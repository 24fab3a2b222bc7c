//! Which files under one location are of the same dataset and partition, so that two of one block have the same rows.

use std::collections::BTreeSet;

use rebundle_model::BlockRange;
use rebundle_model::table::SourceFile;

use crate::names::{self, PARTITION};
use crate::shards::exports;

/// What a path calls its rows, without its blocks and the folders of loads.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Series(pub Vec<String>);

/// What a file's path says of it.
#[derive(Clone, Debug, Default)]
pub struct Label {
    pub series: Series,
    /// None also if its rows show that the name's numbers are no blocks.
    pub blocks: Option<BlockRange>,
    /// See [`names::Named::has_round_end`].
    pub has_round_end: bool,
    /// Other files of its series may have rows of its blocks.
    pub is_part: bool,
    /// It is a part, or its name is a shard's.
    pub is_shard: bool,
    /// What tells it from the other shards of its blocks. A name without blocks may be any shard's.
    pub shard: String,
    /// It is a shard, or in a partition.
    pub is_share: bool,
}

/// The folders of a location and of its files.
pub struct Layout {
    /// Those that all its files are in.
    above: BTreeSet<String>,
    /// Numbered folders are then shards.
    has_folder_zero: bool,
}

fn folders(path: &str) -> impl Iterator<Item = &str> {
    path.rsplit('/').skip(1)
}

impl Layout {
    /// The `location` may be given in several spellings.
    pub fn new<'a>(location: &[String], mut paths: impl Iterator<Item = &'a str>) -> Self {
        let above =
            BTreeSet::from_iter(location.iter().flat_map(|it| it.split('/')).map(Into::into));
        let has_folder_zero =
            !above.contains("0") && paths.any(|it| folders(it).any(|it| it == "0"));
        Self { above, has_folder_zero }
    }

    /// For a file that has `rows` from its lowest block to its highest.
    pub fn label(&self, path: &str, rows: Option<BlockRange>) -> Label {
        let is_shard = |it: &str| self.has_folder_zero && it.parse::<u64>().is_ok();
        let own = folders(path).filter(|it| !self.above.contains(*it));
        let mut series =
            Vec::from_iter(own.filter(|it| is_shard(it) || !exports::is_of_a_load(it)));
        let is_in_a_share =
            series.iter().any(|it| is_shard(it) || exports::is_in_a_partition(&format!("{it}/")));
        // A row may show that a round end is inclusive.
        let named = names::parse(path).filter(|named| {
            let end = named.blocks.end + u64::from(named.has_round_end);
            rows.is_none_or(|it| named.blocks.start <= it.start && it.end <= end)
        });
        let blocks = named.map(|it| BlockRange {
            end: rows.map_or(0, |it| it.end).max(it.blocks.end),
            ..it.blocks
        });
        series.extend(named.map(|it| it.dataset));
        series.extend(named.and_then(|it| Some(it.rest.split_once("__")?.1)));
        let name = path.rsplit('/').next().unwrap_or(path);
        let is_part = names::parse(&PARTITION.replace_all(path, "_")).is_some_and(|it| it.is_part);
        let is_shard = is_part || exports::is_a_share(name);
        Label {
            series: Series(series.into_iter().map(Into::into).collect()),
            blocks,
            has_round_end: named.is_some_and(|it| it.has_round_end && Some(it.blocks) == blocks),
            is_part,
            is_shard,
            shard: named.map_or(name, |it| if is_shard { it.rest } else { "" }).into(),
            is_share: is_shard || is_in_a_share,
        }
    }

    pub fn label_of_listed(&self, file: &SourceFile) -> Label {
        let above = file.origin.partitions.iter().map(|it| format!("{it}/"));
        let path = String::from_iter(above.chain([names::shown(file)]));
        self.label(&path, (file.rows > 0).then_some(file.blocks))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn are_one(form: &str, values: [&str; 2]) -> bool {
        let paths = values.map(|it| format!("in/{}.parquet", form.replace('#', it)));
        let layout = Layout::new(&["in".into()], paths.iter().map(String::as_str));
        let [a, b] = paths.map(|it| layout.label(&it, None));
        a.series == b.series && !a.is_part
    }

    #[test]
    fn loads_are_of_one_series_and_partitions_labels_and_other_folders_are_not() {
        let loads = ["#/", "run-#/", "date=2024-01-0#/", "2024-01-0#/", "export_#/", "a=b/v#/"];
        for folder in loads {
            assert!(are_one(&format!("{folder}logs__0_to_99"), ["1", "2"]), "{folder}");
        }
        for form in [
            "contract=#/logs__0_to_99",
            "pool_#/logs__0_to_99",
            "#inch/2024-01-01/logs__0_to_99",
            "ethereum__logs__token#__0_to_99",
            "logs__0_to_99__0xabcde#_to_0xabcde#",
            "logs__0_to_99_part#",
        ] {
            assert!(!are_one(form, ["1", "2"]), "{form}");
        }
        assert!(!are_one("#/logs__0_to_99", ["0", "1"]));
    }
}
