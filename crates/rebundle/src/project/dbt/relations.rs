//! Takes the catalog from each `catalog.schema.table`, and finds the names that then stand for two tables.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rebundle_model::Problem;
use regex::{Captures, Regex};

use super::manifest::{Manifest, Node};

/// Texts and comments.
pub const PASSED_OVER: &str =
    r"'[^']*'|\b[eE]'(?:\\.|''|[^'\\])*'|\B\$\w*\$.*?\$\w*\$|--[^\n]*|/\*.*?\*/";
/// A name in quotes, which may have any of their marks.
pub const QUOTED: &str = r#""[^"]*"|`[^`]*`"#;

/// A table's name in dbt's warehouse, in lower case.
#[derive(PartialEq, Eq)]
pub struct Relation {
    catalog: String,
    /// `schema.table`
    pub name: String,
}

impl Relation {
    fn new(catalog: &str, schema: &str, table: &str) -> Self {
        let bare = |it: &str| it.trim_matches(['"', '`']).to_lowercase();
        Self { catalog: bare(catalog), name: format!("{}.{}", bare(schema), bare(table)) }
    }

    pub fn of(node: &Node) -> Self {
        Self::new(node.database.as_deref().unwrap_or_default(), &node.schema, &node.alias)
    }
}

pub struct Relations {
    /// Matches what is passed over, and a name of two parts, or of three in one of the project's catalogs.
    pattern: Regex,
    /// The catalogs in which the project reads or writes each name.
    catalogs: BTreeMap<String, BTreeSet<String>>,
}

impl Relations {
    pub fn of(Manifest { nodes, sources, .. }: &Manifest) -> Self {
        let known = nodes.values().map(|it| &it.database);
        let known = known.chain(sources.values().map(|it| &it.database));
        let mut this = Self::in_catalogs(known.flatten().map(String::as_str).collect());
        for node in nodes.values().filter(|it| it.is_built()) {
            let read = this.read_by(node.compiled_code.as_deref().unwrap_or_default());
            for it in read.into_iter().chain([Relation::of(node)]) {
                this.catalogs
                    .entry(it.name)
                    .or_default()
                    .extend(Some(it.catalog).filter(|it| !it.is_empty()));
            }
        }
        this
    }

    fn in_catalogs(all: BTreeSet<&str>) -> Self {
        let names = all.into_iter().map(regex::escape);
        let names =
            names.flat_map(|it| [format!("\"{it}\""), format!("`{it}`"), format!(r"\b{it}")]);
        let (names, part) = (names.chain([r"\b\B".into()]).join("|"), format!(r"({QUOTED}|\w+)"));
        let pattern =
            format!(r"(?is){PASSED_OVER}|(?:({names})\s*\.\s*)?({part}\s*\.\s*{part})|{QUOTED}");
        Self {
            pattern: Regex::new(&pattern).expect("the names are escaped"),
            catalogs: BTreeMap::new(),
        }
    }

    /// One without a catalog may also be a column of an alias.
    pub fn read_by(&self, sql: &str) -> Vec<Relation> {
        let relation = |it: Captures| {
            let catalog = it.get(1).map_or("", |it| it.as_str());
            Some(Relation::new(catalog, it.get(3)?.as_str(), &it[4]))
        };
        self.pattern.captures_iter(sql).filter_map(relation).collect()
    }

    pub fn without_catalogs(&self, sql: &str) -> String {
        let shortened = |it: &Captures| it.get(2).map_or(&it[0], |it| it.as_str()).to_owned();
        self.pattern.replace_all(sql, shortened).into_owned()
    }

    pub fn refuse_namesakes(&self, Relation { catalog, name }: &Relation) -> Result<(), Problem> {
        let Some(all) = self.catalogs.get(name).filter(|it| it.len() > 1 && !catalog.is_empty())
        else {
            return Ok(());
        };
        let all = all.iter().map(|it| format!("`{it}.{name}`")).join(" and ");
        Err(Problem::invalid(format!("{all} would be one table here, `{name}`")).hint(
            "in dbt, give each a schema or a name of its own, and import the sources under those",
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_known_catalog_is_dropped_and_only_from_a_name() {
        let relations = Relations::in_catalogs(["hive"].into());
        let kept = "select 'hive.a.b', hive.x, beehive.a.b, e.hive.y -- hive.a.b's\n";
        assert_eq!(
            relations.without_catalogs(&format!(r#"{kept}from "hive"."dex"."t" join HIVE.nft.t"#)),
            format!(r#"{kept}from "dex"."t" join nft.t"#)
        );
    }

    #[test]
    fn a_mark_inside_a_name_or_a_text_begins_nothing() {
        let relations = Relations::in_catalogs(["hive"].into());
        for odd in [r#""it's""#, "`it's`", r#""a--b""#, r#""hive.a.b""#, r"E'it\'s'", "$$it's$$"] {
            let kept = format!("select {odd}, 'hive.a.b' from ");
            assert_eq!(relations.without_catalogs(&format!("{kept}hive.a.b")), kept + "a.b");
        }
    }
}
