//! The number that a file's name gives it among an export's parts.

use std::sync::LazyLock;

use regex::Regex;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Writer {
    /// Each name says how many parts there are.
    Counted(u64),
    BigQuery,
    DuckDb,
    /// Skips the numbers of threads that had no rows of a partition.
    DuckDbThreads,
    /// Skips the numbers of empty parts, but for the first.
    Spark,
    Unknown,
}

#[derive(Clone, Copy)]
pub struct Part<'a> {
    pub name: &'a str,
    /// What stands before and after the number.
    pub series: (&'a str, &'a str),
    pub number: u64,
    pub writer: Writer,
}

/// Each has three groups: before the number, the number, and after it.
static FORMS: LazyLock<[(Regex, Writer); 5]> = LazyLock::new(|| {
    [
        (r"^(|.*[^0-9])([0-9]{1,7})([-_]of[-_]([0-9]{1,7})(?:[^0-9].*)?)$", Writer::Counted(0)),
        (r"^(|.*[^0-9])(000000[0-9]{6})(|\..*)$", Writer::BigQuery),
        (r"^(data_)([0-9]{1,6})(\.parquet)$", Writer::DuckDb),
        (r"^(part-)([0-9]{5,6})(-(?:tid-[0-9]+-)?[0-9a-f]{8}-.*)$", Writer::Spark),
        (r"^(.*(?:part|shard|chunk)[-_.]?(?:[mr]-)?)([0-9]{1,7})(|[^0-9].*)$", Writer::Unknown),
    ]
    .map(|(form, writer)| (Regex::new(form).expect("it is valid"), writer))
});

/// One that runs into letters is a piece of a hash.
static NUMBER: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"([0-9]+)(?:[^[:alnum:]]|$)").expect("it is valid"));

static BEFORE_CHAIN_ID: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?i)(^|[^a-z])(chain|network)([-_]?id)?[-_=.]?$").expect("it is valid")
});

static BEFORE_SHARD: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?i)(part|partition|shard|chunk|bucket|batch|worker|task)([-_]?id)?[-_=.]?$")
        .expect("it is valid")
});

impl<'a> Part<'a> {
    /// Any number in a name may be the one that counts the parts. Its series is then the names that
    /// begin alike, since what follows may number the pieces of each part.
    pub fn all(name: &'a str) -> Vec<Self> {
        let known = Self::parse(name);
        let numbers = NUMBER.captures_iter(name).filter_map(|found| {
            let digits = found.get(1)?;
            let (series, number) = ((&name[..digits.start()], ""), digits.as_str().parse().ok()?);
            let is_known = known.as_ref().is_some_and(|it| it.series.0 == series.0);
            (!is_known).then_some(Self { name, series, number, writer: Writer::Unknown })
        });
        let mut all: Vec<_> = numbers.collect();
        all.extend(known);
        all
    }

    /// The number that a known form of name gives.
    pub fn parse(name: &'a str) -> Option<Self> {
        let (form, writer) = FORMS.iter().find(|(form, _)| form.is_match(name))?;
        let (found, writer) = (form.captures(name)?, *writer);
        let [before, number, mut after] =
            [1, 2, 3].map(|it| found.get(it).map_or("", |it| it.as_str()));
        let writer = match found.get(4) {
            Some(total) => Writer::Counted(total.as_str().parse().ok()?),
            None => writer,
        };
        // What follows may be each part's own: a hash, or the number of its task.
        if let Some(total) = found.get(4) {
            after = &name[found.get(3)?.start()..total.end()];
        } else if writer == Writer::Spark {
            after = &after[..after.match_indices('-').nth(2).map_or(after.len(), |it| it.0)];
        }
        Some(Self { name, series: (before, after), number: number.parse().ok()?, writer })
    }

    /// As in `chain_5`.
    pub fn is_of_a_chain(&self) -> bool {
        self.writer == Writer::Unknown && BEFORE_CHAIN_ID.is_match(self.series.0)
    }

    /// As in `shard=5`.
    pub fn is_called_a_shard(&self) -> bool {
        self.writer != Writer::Unknown || BEFORE_SHARD.is_match(self.series.0)
    }

    /// The name of the part with this number, as far as it can be known.
    pub fn sibling(&self, number: u64) -> String {
        let (before, after) = self.series;
        let digits = self.name[before.len()..].bytes().take_while(u8::is_ascii_digit).count();
        let width = if self.name[before.len()..].starts_with('0') { digits } else { 0 };
        let rest = if before.len() + digits + after.len() < self.name.len() { "*" } else { "" };
        format!("{before}{number:0width$}{after}{rest}")
    }
}

/// An unfinished download has another, and so is no part of the export.
pub fn extension(name: &str) -> &str {
    name.rsplit_once('.').unwrap_or_default().1
}

/// What stands before a name's first digit. It tells one dataset's files from another's.
pub fn stem(name: &str) -> &str {
    name.split(|it: char| it.is_ascii_digit()).next().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writers_names_give_their_numbers() {
        for (name, writer, sibling) in [
            ("train-00007-of-00010-9f2c.parquet", Writer::Counted(10), "train-00003-of-00010*"),
            ("logs-000000000007.parquet", Writer::BigQuery, "logs-000000000003.parquet"),
            ("000000000007", Writer::BigQuery, "000000000003"),
            ("data_7.parquet", Writer::DuckDb, "data_3.parquet"),
            ("part-00007-1f2e3d4c-aaaa-c000.parquet", Writer::Spark, "part-00003-1f2e3d4c-aaaa*"),
            ("part-00007-tid-55-1f2e3d4c-aa-9-1.c000", Writer::Spark, "part-00003-tid-55*"),
            ("0_to_999_part007.parquet", Writer::Unknown, "0_to_999_part003.parquet"),
            ("part.7.parquet", Writer::Unknown, "part.3.parquet"),
            ("000007_0", Writer::Unknown, "000003*"),
            ("erc20_data_0_7_0.parquet", Writer::Unknown, "erc20_data_0_3*"),
        ] {
            let part = Part::all(name).into_iter().find(|it| it.number == 7).expect(name);
            assert_eq!((part.writer, &*part.sibling(3)), (writer, sibling));
        }
        for name in ["logs__0_to_999.parquet", "2024-01-15.parquet", "000017000000.parquet"] {
            assert!(Part::parse(name).is_none(), "{name}");
        }
    }
}
