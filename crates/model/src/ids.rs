//! One type for each identity, so that none can stand in for another.
//!
//! Names that users choose are checked when parsed, and are then safe in object keys and URLs.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use derive_more::Display;
use serde::{Deserialize, Serialize};
use serde_with::{DeserializeFromStr, SerializeDisplay};
use utoipa::ToSchema;
use uuid::Uuid;

use crate::{BUNDLE_BLOCKS, BundleId, Problem};

/// The longest run ID, user name, namespace or table name, in bytes.
pub const MAX_NAME_BYTES: usize = 128;

fn checked_name(what: &str, text: &str) -> Result<Arc<str>, Problem> {
    let allowed = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'-' || byte == b'_';
    if (1..=MAX_NAME_BYTES).contains(&text.len()) && text.bytes().all(allowed) {
        return Ok(text.into());
    }
    let shown: String = text.chars().take(MAX_NAME_BYTES).collect();
    Err(Problem::invalid(format!("{shown:?} is not a valid {what}"))
        .hint(format!("use 1 to {MAX_NAME_BYTES} letters, digits, `-` and `_`")))
}

/// Airflow's run IDs hold a time, as in `manual__2027-01-05T09:30:00.25+00:00`. A `.` would end the
/// run's part of a job ID or a key, and some readers mangle the other signs in a path. So each is
/// escaped, and both spellings name one run.
fn checked_run_id(text: &str) -> Result<Arc<str>, Problem> {
    if !text.contains(':') || text.len() > MAX_NAME_BYTES {
        return checked_name("run ID", text);
    }
    let escapes = [(':', "_3A"), ('+', "_2B"), ('.', "_2E"), ('~', "_7E")];
    let escaped =
        escapes.iter().fold(text.to_owned(), |text, (sign, code)| text.replace(*sign, code));
    checked_name("run ID", &escaped).map_err(|_| {
        Problem::invalid(format!("{text:?} is not a valid run ID")).hint(format!(
            "use 1 to {MAX_NAME_BYTES} letters, digits, `-` and `_`. Each `:`, `+`, `.` or `~` counts as three"
        ))
    })
}

fn checked_stage_name(text: &str) -> Result<Arc<str>, Problem> {
    let name = checked_name("stage name", &text.to_ascii_lowercase())?;
    Some(name).filter(|it| **it != *TableName::DEFAULT_NAMESPACE).ok_or_else(|| {
        Problem::invalid("`default` cannot be a stage").hint("choose another name, such as `pr_12`")
    })
}

macro_rules! name_type {
    ($(#[$doc:meta])* $name:ident, $check:expr) => {
        $(#[$doc])*
        #[derive(Clone, Debug, Display, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(SerializeDisplay, DeserializeFromStr, ToSchema)]
        #[schema(value_type = String)]
        pub struct $name(Arc<str>);

        impl $name {
            pub fn as_str(&self) -> &str {
                &self.0
            }
        }

        impl FromStr for $name {
            type Err = Problem;
            fn from_str(text: &str) -> Result<Self, Problem> {
                $check(text).map(Self)
            }
        }
    };
}

name_type!(
    /// Made by the client, so that a lost reply to a submit is settled by asking about it.
    RunId,
    checked_run_id
);
name_type!(
    /// It is the namespace of the stage's tables.
    StageName,
    checked_stage_name
);
name_type!(
    /// The owner of a token.
    UserName,
    |text| checked_name("user name", text)
);

impl UserName {
    /// No analyst can have this name.
    pub const OPERATOR: &str = "operator";
}

/// A run's place in the catalog's order. Higher is newer.
#[derive(
    Clone,
    Copy,
    Debug,
    Display,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct RunSeq(pub u64);

/// One term of an active scheduler or catalog. Each takeover has a higher one.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    Display,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct Epoch(pub u64);

impl Epoch {
    /// Tasks and their files are named by epoch, so a restored state must not reach a lost one again.
    const PER_RESTORE: u64 = 1_000_000;

    #[must_use]
    pub fn after_restores(self, restores: u16) -> Self {
        Self(self.0 + u64::from(restores) * Self::PER_RESTORE)
    }

    /// The lowest revision that is given out in this epoch.
    pub fn first_revision(self) -> u64 {
        self.0 / Self::PER_RESTORE * crate::api::revisions::ERA
    }
}

/// A table's identity, which outlives its name.
#[derive(
    Clone,
    Copy,
    Debug,
    Display,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct TableId(pub Uuid);

/// One life of one worker process.
#[derive(
    Clone,
    Copy,
    Debug,
    Display,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct WorkerId(pub Uuid);

/// One lease of one range of a bundle. The scheduler's epoch keeps it from ever repeating.
#[derive(
    Clone,
    Copy,
    Debug,
    Display,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    ToSchema,
)]
#[display("{epoch}-{serial}")]
pub struct TaskId {
    pub epoch: Epoch,
    pub serial: u64,
}

/// One job's part in a task. A task that shares a scan between runs has several.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AttemptId {
    pub task: TaskId,
    pub job: JobId,
}

/// `<run>.<first block>.<generation>`: one write job, whatever the number of attempts.
#[derive(
    Clone,
    Debug,
    Display,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    SerializeDisplay,
    DeserializeFromStr,
)]
#[display("{run}.{}.{generation}", bundle.first_block())]
pub struct JobId {
    pub run: RunId,
    pub bundle: BundleId,
    pub generation: u8,
}

impl FromStr for JobId {
    type Err = Problem;

    fn from_str(text: &str) -> Result<Self, Problem> {
        let parse = || {
            let (run, rest) = text.split_once('.')?;
            let (first_block, generation) = rest.split_once('.')?;
            let first_block: u64 = first_block.parse().ok()?;
            first_block.is_multiple_of(BUNDLE_BLOCKS).then_some(Self {
                run: RunId(checked_name("run ID", run).ok()?),
                bundle: BundleId::of_block(first_block),
                generation: generation.parse().ok()?,
            })
        };
        parse().ok_or_else(|| {
            Problem::invalid(format!("{text:?} is not a job ID"))
                .hint("a job ID is `<run>.<first block>.<generation>`, such as `fix-swaps.17000.0`")
        })
    }
}

/// `[namespace.]name`, in lower case as SQL reads it, so that one table has one spelling.
#[derive(
    Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, SerializeDisplay, DeserializeFromStr,
)]
pub struct TableName {
    namespace: Arc<str>,
    name: Arc<str>,
}

impl TableName {
    pub const DEFAULT_NAMESPACE: &str = "default";

    pub fn new(namespace: &str, name: &str) -> Result<Self, Problem> {
        Ok(Self {
            namespace: Self::checked_namespace(namespace)?,
            name: checked_name("table name", &name.to_ascii_lowercase())?,
        })
    }

    pub fn checked_namespace(namespace: &str) -> Result<Arc<str>, Problem> {
        checked_name("namespace", &namespace.to_ascii_lowercase())
    }

    /// A name that has no namespace of its own gets this one.
    pub fn within(namespace: &str, text: &str) -> Result<Self, Problem> {
        let (namespace, name) = text.split_once('.').unwrap_or((namespace, text));
        Self::new(namespace, name)
    }

    pub fn namespace(&self) -> &str {
        &self.namespace
    }

    pub fn name(&self) -> &str {
        &self.name
    }
}

impl FromStr for TableName {
    type Err = Problem;

    fn from_str(text: &str) -> Result<Self, Problem> {
        Self::within(Self::DEFAULT_NAMESPACE, text)
    }
}

impl fmt::Display for TableName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.namespace() != Self::DEFAULT_NAMESPACE {
            write!(f, "{}.", self.namespace)?;
        }
        f.write_str(&self.name)
    }
}

/// These travel as text, whatever their fields.
macro_rules! text_schema {
    ($($name:ident),*) => {$(
        impl utoipa::PartialSchema for $name {
            fn schema() -> utoipa::openapi::RefOr<utoipa::openapi::Schema> {
                String::schema()
            }
        }

        impl ToSchema for $name {}
    )*};
}
text_schema!(JobId, TableName);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn job_ids_round_trip_and_start_on_a_bundle() {
        let job: JobId = "fix-swaps.17000.2".parse().unwrap();
        assert_eq!((job.bundle, job.generation), (BundleId(17), 2));
        assert_eq!(job.to_string(), "fix-swaps.17000.2");
        for bad in ["fix-swaps.17001.0", "fix-swaps.17000", "a/b.0.0", ".0.0", "a:b.0.0"] {
            assert!(bad.parse::<JobId>().is_err(), "{bad}");
        }
    }

    #[test]
    fn times_that_differ_in_one_sign_name_different_runs() {
        let run = |text: &str| text.parse::<RunId>().unwrap();
        let east = run("manual__2027-01-05T09:30:00.25+01:00");
        assert_eq!(east.as_str(), "manual__2027-01-05T09_3A30_3A00_2E25_2B01_3A00");
        assert_eq!(run(east.as_str()), east);
        assert_ne!(run("manual__2027-01-05T09:30:00.25-01:00"), east);
        for bad in ["09:30/a", &":".repeat(43)] {
            assert!(bad.parse::<RunId>().is_err(), "{bad}");
        }
    }

    #[test]
    fn a_table_has_one_spelling() {
        let plain: TableName = "swaps".parse().unwrap();
        assert_eq!("Default.SWAPS".parse::<TableName>().unwrap(), plain);
        assert_eq!(plain.to_string(), "swaps");
        assert!("a.b.c".parse::<TableName>().is_err());
    }
}
