//! Analysts and what they may write. The catalog serves these to the operator.
//!
//! | Request | Body | Answer |
//! |---|---|---|
//! | `GET /api/v1/users` | | a list of [`User`] |
//! | `POST /api/v1/users` | [`NewUser`] | the analyst's [`crate::connection::Connection`] |
//! | `DELETE /api/v1/users/{name}` | | the revoked [`User`] |
//!
//! Adding and revoking each need a [revision](super::revisions).

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use serde_with::{DeserializeFromStr, SerializeDisplay};
use utoipa::{IntoParams, ToSchema};

use crate::connection::Secret;
use crate::{Problem, StageName, TableName, UnixMillis, UserName};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewUser {
    pub name: UserName,
    #[schema(value_type = Vec<String>)]
    pub writable: Vec<TablePattern>,
}

#[derive(Clone, Copy, Debug, Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct NewUserFlags {
    /// Has their reads go to the store itself, so that they do not pass through a catalog and go on
    /// while the cluster is down. It is off because, except under `up`, they get the store's shared
    /// key, which revoking them does not end. Turn it on for an engine that reads more than a catalog
    /// can pass on. See `journal/access.md`.
    #[serde(default)]
    pub direct: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct User {
    pub name: UserName,
    #[schema(value_type = Vec<String>)]
    pub writable: Vec<TablePattern>,
    pub created: UnixMillis,
    /// Their reads do not pass through a catalog.
    pub direct: bool,
    /// They can read with the store's shared key, which outlasts their token.
    pub shared_key: bool,
    /// Their token has ended, but the data bucket could not record that yet.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unrecorded: bool,
}

/// The answer to the scheduler's `POST /api/v1/sessions`: what a browser sends in place of a token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WebSession {
    pub session: Secret,
    /// Opens the web page with this session.
    pub link: Secret,
}

/// The answer to a scheduler's `GET /api/v1/whoami`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WhoAmI {
    pub user: UserName,
}

/// A table's name, or the start of one and then `*`: `swaps`, `dex_*`, `team.*`. Alone, `*` is
/// every table of every namespace.
#[derive(Clone, Debug, PartialEq, Eq, SerializeDisplay, DeserializeFromStr)]
pub enum TablePattern {
    Any,
    Exact(TableName),
    Prefix { namespace: String, start: String },
}

impl TablePattern {
    pub fn matches(&self, table: &TableName) -> bool {
        match self {
            Self::Any => true,
            Self::Exact(name) => name == table,
            Self::Prefix { namespace, start } => {
                table.namespace() == namespace && table.name().starts_with(start)
            }
        }
    }

    /// Whether it matches every name in the namespace of this `stage`.
    pub fn covers(&self, stage: &StageName) -> bool {
        match self {
            Self::Any => true,
            Self::Exact(_) => false,
            Self::Prefix { namespace, start } => namespace == stage.as_str() && start.is_empty(),
        }
    }
}

impl FromStr for TablePattern {
    type Err = Problem;

    fn from_str(text: &str) -> Result<Self, Problem> {
        let explain = |_| {
            Problem::invalid(format!("{text:.300} is not a table pattern"))
                .hint("write a table's name, or its start and then `*`: `swaps`, `dex_*`, `team.*`")
        };
        match text.strip_suffix('*') {
            None => text.parse().map(Self::Exact).map_err(explain),
            Some("") => Ok(Self::Any),
            Some(stem) => {
                // A prefix is valid if one more letter makes it a name.
                let sample: TableName = format!("{stem}x").parse().map_err(explain)?;
                let start = &sample.name()[..sample.name().len() - 1];
                Ok(Self::Prefix { namespace: sample.namespace().into(), start: start.into() })
            }
        }
    }
}

impl fmt::Display for TablePattern {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Any => f.write_str("*"),
            Self::Exact(name) => name.fmt(f),
            Self::Prefix { namespace, start } => write!(f, "{namespace}.{start}*"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_stays_inside_its_namespace() {
        for (text, table, expected) in [
            ("*", "team.swaps", true),
            ("swaps", "default.swaps", true),
            ("swaps", "swaps_v2", false),
            ("Dex_*", "dex_swaps", true),
            ("dex*", "dex.swaps", false),
            ("team.*", "team.swaps", true),
            ("team.*", "teams.swaps", false),
            ("default.*", "team.swaps", false),
        ] {
            let pattern: TablePattern = text.parse().unwrap();
            assert_eq!(pattern.matches(&table.parse().unwrap()), expected, "{text} on {table}");
            assert_eq!(pattern.to_string().parse(), Ok(pattern));
        }
        for bad in ["", "*.swaps", "a*b", "**", ".*"] {
            assert!(bad.parse::<TablePattern>().is_err(), "{bad}");
        }
    }
}
