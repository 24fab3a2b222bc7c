//! Merges settings from their sources, and explains what is wrong without quoting any value.

use std::path::Path;

use figment::error::Kind;
use figment::providers::{Env, Serialized};
use figment::value::{Dict, Map};
use figment::{Figment, Metadata, Profile, Provider};
use rebundle_model::Problem;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Halt;

pub(crate) const PREFIX: &str = "REBUNDLE_";
/// In the environment, these are separated by commas.
const LISTS: [&str; 4] =
    ["schedulers", "catalogs", "catalog.glue.namespaces", "catalog.rest.namespaces"];
const FORMS: &str = "values look like `8`, `true`, `\"text\"`, `\"90s\"` or `\"512MiB\"`, and the \
    keys of a section go under its `[name]`";

/// Each layer overrides those before it.
#[derive(Default)]
pub struct Layers(Figment);

impl Layers {
    pub fn file(self, path: Option<&Path>) -> Result<Self, Halt> {
        let Some(path) = path else { return Ok(self) };
        let name = path.display();
        let text = std::fs::read_to_string(path).map_err(|error| {
            Halt::new(format!("cannot read {name}: {error}"), "`rebundle init` writes such files")
        })?;
        // The parser's own report quotes the line, which may hold a key.
        let table: toml::Table = toml::from_str(&text).map_err(|error| {
            let before = error.span().map_or(0, |span| span.start);
            let line = 1 + text.bytes().take(before).filter(|&byte| byte == b'\n').count();
            Halt::new(
                format!("{name} is not valid TOML at line {line}: {}", error.message()),
                "text, durations and sizes go in quotes, as in `lease = \"10s\"`",
            )
        })?;
        Ok(self.with(name.to_string(), Serialized::defaults(table)))
    }

    /// `REBUNDLE_WORKER__SLOTS` sets `worker.slots`, if that key is `wanted`.
    pub fn environment(mut self, wanted: impl Fn(&str) -> bool) -> Self {
        for (key, text) in Env::prefixed(PREFIX).split("__").iter() {
            let key = key.as_str();
            let source = format!("{PREFIX}{}", key.to_uppercase().replace('.', "__"));
            // Values stay text until a setting asks for a number, or a key of digits would break.
            self = match (wanted(key), LISTS.contains(&key)) {
                (false, _) => self,
                (true, false) => self.with(source, Serialized::default(key, text)),
                (true, true) => {
                    let items: Vec<_> = text.split(',').map(str::trim).collect();
                    self.with(source, Serialized::default(key, items))
                }
            };
        }
        self
    }

    pub fn flag(self, key: &str, value: Option<impl Serialize>) -> Self {
        match value {
            Some(value) => self.with("the command line".into(), Serialized::default(key, value)),
            None => self,
        }
    }

    pub(crate) fn sets(&self, key: &str) -> bool {
        self.0.contains(key)
    }

    pub fn extract<T: DeserializeOwned>(&self) -> Result<T, Halt> {
        self.0.extract_lossy().map_err(|error| Halt(explain(&error)))
    }

    fn with(self, source: String, values: impl Provider) -> Self {
        Self(self.0.merge(Named { source, values }))
    }
}

/// Lets an error say where a value came from.
struct Named<P> {
    source: String,
    values: P,
}

impl<P: Provider> Provider for Named<P> {
    fn metadata(&self) -> Metadata {
        Metadata::named(self.source.clone())
    }

    fn data(&self) -> Result<Map<Profile, Dict>, figment::Error> {
        self.values.data()
    }
}

fn explain(error: &figment::Error) -> Problem {
    let key = error.path.join(".");
    let source = error.metadata.as_ref().map_or(String::new(), |from| format!(" in {}", from.name));
    let needs = |what: &str| {
        Problem::invalid(format!("the setting `{key}`{source} is not valid: {what}")).hint(FORMS)
    };
    match &error.kind {
        Kind::UnknownField(typed, known) => {
            Problem::invalid(format!("unknown setting `{key}`{source}"))
                .hint(format!("the settings here are: {}", known.join(", ")))
                .suggest(typed, *known)
        }
        Kind::MissingField(field) => {
            let key = [&error.path[..], &[field.to_string()]].concat().join(".");
            Problem::invalid(format!("the setting `{key}` is missing"))
                .hint("put it in the file that `--config` names")
        }
        Kind::InvalidType(_, expected) | Kind::InvalidValue(_, expected) => {
            needs(&format!("expected {}", expected.replace("u32", "a whole number")))
        }
        Kind::UnknownVariant(_, known) => needs(&format!("expected {}", known.join(" or "))),
        other => needs(&other.to_string()),
    }
}
