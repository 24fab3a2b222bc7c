//! Which files were written together, as the parts of one export.
//!
//! They are those that one manifest lists, or that are numbered in one series, across its partitions.

use std::collections::HashMap;
use std::sync::LazyLock;

use itertools::Itertools;
use regex::Regex;

use super::parts::Part;
use super::{folder, folders_of, manifests};
use crate::columns::is_stamp;
use crate::{File, names};

/// Where a file stands in its export.
#[derive(Debug, Default)]
pub struct Place {
    /// Its manifest, or its folder without the partitions' values and the shards' numbers.
    root: String,
    /// Those values and numbers.
    pub partition: String,
    /// Its name without the part's number.
    series: String,
}

impl Place {
    /// Writers may name the files of each partition anew.
    pub fn is_with(&self, other: &Self) -> bool {
        self.root == other.root
            && (self.partition != other.partition || self.series == other.series)
    }
}

fn pattern(text: &str) -> Regex {
    Regex::new(text).expect("it is valid")
}

/// Names in which more than one number varies. The group is what an export's files share.
static FORMS: LazyLock<[Regex; 5]> = LazyLock::new(|| {
    let snowflake = r"^(.*[^0-9])_[0-9]{1,3}_[0-9]{1,3}_[0-9]{1,4}\.";
    let redshift = r"^(.*)0[0-9]{3}_part_[0-9]{2,}(?:\.|$)";
    let hive = r"^()0[0-9]{5}_[0-9](?:\.|$)";
    let trino = r"^([0-9]{8}_[0-9]{6}_[0-9]{5}_[a-z0-9]{5})[-_]";
    let iceberg = r"^[0-9]{5}-[0-9]+-([-0-9a-f]{36})";
    [snowflake, redshift, hive, trino, iceberg].map(pattern)
});

/// Numbers that count no parts: a date or time, a range, a version, and a copy's `(1)`.
static NO_PART: LazyLock<Regex> = LazyLock::new(|| {
    let (month, day) = ("(0[1-9]|1[0-2])", "[0-3][0-9]");
    let date = format!(
        "20[0-9]{{2}}(-{month}(-{day})?|_{month}(_{day})?|{month}({day}[0-9]*)?)([T ][0-9:]+)?"
    );
    pattern(&format!(r"(?i)(^|[^[:alnum:]])({date}|[0-9]+_to_[0-9]+|v[0-9]+)$|\([0-9]+$"))
});

/// Folders that do not divide a block's rows, so two that share one overlap: a block has one time,
/// and each version or load has all of it.
static NO_PARTITION: LazyLock<Regex> = LazyLock::new(|| {
    let times = "date|dt|ds|year|quarter|month|week|day|hour|minute|time|timestamp|ts|as_?of";
    let loads = "v|ver|version|rev|revision|release|generation|snapshot|copy|backup|dump|load|upload|\
        import|backfill|run|job|attempt|retry";
    let values = "v[0-9.]+$|20[0-9]{2}-[01][0-9]";
    pattern(&format!(
        "(?i)(^|[-_])({times}|{loads})([-_]?(id|no|num|number|{times}))?=|=({values})"
    ))
});

/// Stands for the manifest of an Iceberg or Delta table's files. No path is like it.
const SNAPSHOT: &str = "\0";
const YEARS: std::ops::Range<u64> = 2009..2100;

/// One for each file.
pub async fn places(files: &[&File]) -> anyhow::Result<Vec<Place>> {
    let mut listed = HashMap::new();
    let (of_snapshot, plain): (Vec<&File>, Vec<&File>) =
        files.iter().partition(|it| it.input.file.origin.projection.is_some());
    listed.extend(of_snapshot.iter().map(|it| (it.name.clone(), SNAPSHOT.to_owned())));
    for folder in folders_of(&plain).await? {
        for (manifest, paths) in manifests::read(&folder).await? {
            let within = |name: &str| format!("{}{name}", folder.path);
            listed.extend(paths.iter().map(|path| (within(path), within(manifest))));
        }
    }
    let paths = files.iter().map(|file| &*file.name).collect_vec();
    let place = |(path, by_name): (&&str, Place)| match listed.get(*path) {
        Some(manifest) => Place { root: manifest.clone(), ..Place::default() },
        None => by_name,
    };
    Ok(paths.iter().zip(by_names(&paths)).map(place).collect())
}

/// Whether folders beside this one, or beside one above it, may have other rows of its blocks.
pub fn is_in_a_partition(folder: &str) -> bool {
    without_series(folder, false).partition.contains(|it| it != '/')
}

/// Whether their folders give one key different values, as `contract=a/` and `contract=b/` do.
pub fn are_in_other_partitions(files: [&File; 2]) -> bool {
    let [a, b] = files.map(|File { name, input, .. }| {
        let above = input.file.origin.partitions.iter().flat_map(|it| it.split('/'));
        let folders = above.chain(folder::split(name).0.split('/'));
        folders.filter(|it| !is_of_a_load(it)).filter_map(|it| it.split_once('=')).collect_vec()
    });
    a.iter().cartesian_product(&b).any(|(a, b)| a.0 == b.0 && a.1 != b.1)
}

/// Whether a folder is named for a time, a range or a load, so that those beside it have the same dataset.
pub fn is_of_a_load(folder: &str) -> bool {
    static NUMBER: LazyLock<Regex> = LazyLock::new(|| pattern("^[0-9]+([-_.:T ]|$)"));
    if folder.contains('=') {
        return !is_in_a_partition(&format!("{folder}/"));
    }
    let Some((word, _)) = folder.split_once(|it: char| it.is_ascii_digit()) else { return false };
    let word = word.trim_end_matches(['-', '_', '.']);
    NUMBER.is_match(folder) || NO_PARTITION.is_match(&format!("{word}=")) || is_stamp(word)
}

/// Whether a path names a shard or a partition. What is numbered 0 is the first of several.
pub fn is_called_a_share(path: &str) -> bool {
    let (folders, name) = folder::split(path);
    let is_a_shard = |it: &Part| it.is_called_a_shard() || it.number == 0;
    is_in_a_partition(folders)
        || names::parse(name).is_some_and(|named| {
            [named.dataset, named.rest].iter().any(|it| Part::all(it).iter().any(is_a_shard))
        })
}

/// Whether a path alone shows that other files may have rows of its blocks. A numbered letter may be
/// a worker's, unless it is a layer's or a version's.
pub fn is_a_share(path: &str) -> bool {
    static NUMBERED: LazyLock<Regex> =
        LazyLock::new(|| pattern("(?i)(^|[-_.])[a-z--lv][0-9]+[-_.]"));
    is_called_a_share(path) || NUMBERED.is_match(folder::split(path).1)
}

fn by_names(paths: &[&str]) -> Vec<Place> {
    let has_folder_zero = paths.iter().any(|path| path.split('/').contains(&"0"));
    let found = paths.iter().map(|path| locate(path, has_folder_zero)).collect_vec();
    let series = |place: &Place| (place.root.clone(), place.series.clone());
    let numbers = found.iter().filter_map(|(place, number)| Some((series(place), (*number)?)));
    let counts = |(series, numbers): (_, Vec<u64>)| (series, are_counted(&numbers));
    let counts: HashMap<_, _> = numbers.into_group_map().into_iter().map(counts).collect();
    let settle = |(place, number): (Place, Option<u64>)| match number {
        Some(number) if !counts[&series(&place)] => {
            Place { series: format!("{}/{number}", place.series), ..place }
        }
        Some(_) | None => place,
    };
    found.into_iter().map(settle).collect()
}

/// Whether these count parts, as opposed to first blocks or years.
fn are_counted(numbers: &[u64]) -> bool {
    numbers.iter().minmax().into_option().is_some_and(|(lowest, highest)| {
        highest - lowest <= 2 * numbers.len() as u64 && !YEARS.contains(lowest)
    })
}

/// Also gives the number in the name, if only those beside it can show that it is a part's.
fn locate(path: &str, has_folder_zero: bool) -> (Place, Option<u64>) {
    let (series, number) = series(&names::PARTITION.replace_all(folder::split(path).1, "__"));
    (Place { series, ..without_series(path, has_folder_zero) }, number)
}

fn without_series(path: &str, has_folder_zero: bool) -> Place {
    let ((folders, name), mut place) = (folder::split(path), Place::default());
    for folder in folders.split('/') {
        let (shared, own) = match folder.split_once('=') {
            Some((key, _)) if NO_PARTITION.is_match(folder) || is_stamp(key) => (folder, ""),
            Some(partition) => partition,
            None if has_folder_zero && folder.parse::<u64>().is_ok() => ("", folder),
            None => {
                let shard = Part::all(folder).into_iter().find(Part::is_called_a_shard);
                shard.map_or((folder, ""), |it| folder.split_at(it.series.0.len()))
            }
        };
        place.root.extend([shared, "/"]);
        place.partition.extend([own, "/"]);
    }
    place.partition.extend(names::PARTITION.find_iter(name).map(|it| it.as_str()));
    place
}

/// A slash stands for the number, since no name has one.
fn series(name: &str) -> (String, Option<u64>) {
    if let Some(found) = FORMS.iter().find(|it| it.is_match(name)).and_then(|it| it.captures(name))
    {
        return (format!("{}/", &found[1]), None);
    }
    if let Some(Part { series: (before, after), .. }) = Part::parse(name) {
        return (format!("{before}/{after}"), None);
    }
    let is_digit = |it: char| it.is_ascii_digit();
    let to_number = name.split(".lz4").next().unwrap_or(name).trim_end_matches(|it| !is_digit(it));
    let (before, after) = (to_number.trim_end_matches(is_digit), &name[to_number.len()..]);
    match to_number[before.len()..].parse() {
        Ok(number) if !NO_PART.is_match(to_number) => (format!("{before}/{after}"), Some(number)),
        Ok(_) | Err(_) => (name.into(), None),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn are_one(form: &str, values: [&str; 2]) -> bool {
        let paths = values.map(|value| format!("in/{}.parquet", form.replace('#', value)));
        let places = by_names(&paths.each_ref().map(String::as_str));
        places[0].is_with(&places[1])
    }

    #[test]
    fn the_parts_and_partitions_of_each_writer_are_one_export() {
        for form in [
            "#",
            "logs#",
            "logs-#.lz4",
            "data_#",
            "00000000000#",
            "train-0000#-of-00002-#f2c",
            "part-0000#-1f2e3d4c-0a0b-4c0d-8e0f-123456789abc-c000.snappy",
            "part-0000#-tid-55-1f2e3d4c-aa-#-1.c000",
            "data_0_#_0.snappy",
            "000#_part_00",
            "00000#_0",
            "20240115_101500_00012_ab3de_#f2e3d4c",
            "0000#-1#-1f2e3d4c-0a0b-4c0d-8e0f-123456789abc-00001",
            "5f1c2a9be0d34c7f8a6b1e2d3c4f5a6b-#",
            "logs_2024-01-15_#",
            "logs__0_to_999_#",
            "logs__0_to_999__0xabcde#_to_0xabcde#",
            "logs__0xabcde#_to_0xabcde#__0_to_999",
            "date=2024-01-15/token=#/data_0",
            "token=#/#f2e3d4c-0a0b",
            "shard_#/data",
            "#/data",
        ] {
            assert!(are_one(form, ["0", "1"]), "{form}");
        }
    }

    #[test]
    fn days_versions_ranges_and_other_jobs_are_not() {
        for form in [
            "logs_2024-01-0#",
            "logs_2024010#0000",
            "logs_2024010#",
            "logs_20240#",
            "logs_2024-0#",
            "logs_202#",
            "logs_2024-01-15T0#",
            "logs_v#",
            "logs (#)",
            "logs_#00",
            "logs_0_to_99#",
            "day#-0",
            "export#/data_0",
            "2024/01/0#/data_0",
            "date=2024-01-0#/data_0",
            "run_id=#/data_0",
            "version=#/data_0",
            "loadDate=#/data_0",
            "attempt_no=#/data_0",
            "tag=v#/data_0",
            "taken=2024-01-0#/data_0",
            "part-00000-#f2e3d4c-0a0b-4c0d-8e0f-123456789abc-c000.snappy",
        ] {
            assert!(!are_one(form, ["1", "2"]), "{form}");
        }
    }

    #[test]
    fn a_numbered_letter_is_a_share_unless_it_is_a_layer_or_a_version() {
        assert!(is_a_share("w1_logs__0_to_999.parquet"));
        assert!(!is_a_share("l1_v2_erc20__0_to_999.parquet"));
    }
}
