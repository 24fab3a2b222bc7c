//! Whether a dependency's PEP 508 marker, such as `python_version < '3.12'`, holds.

use std::collections::BTreeMap;
use std::iter::Peekable;
use std::sync::LazyLock;
use std::vec;

use pep440_rs::{Version, VersionSpecifier};
use regex::Regex;

/// Brackets are read by recursion.
const MAX_BYTES: usize = 500;

static TOKEN: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r#"'[^']*'|"[^"]*"|[a-z_]+|[<>=!~]+|\S"#).expect("a valid pattern")
});

/// The value of each variable that a marker can name.
pub type Variables = BTreeMap<String, String>;

pub fn holds(marker: &str, variables: &Variables) -> Result<bool, String> {
    if marker.len() > MAX_BYTES {
        return Err(format!("it has over {MAX_BYTES} characters"));
    }
    let tokens: Vec<_> = TOKEN.find_iter(marker).map(|token| token.as_str()).collect();
    let mut reader = Reader { tokens: tokens.into_iter().peekable(), variables };
    let holds = reader.any()?;
    reader.tokens.next().map_or(Ok(holds), |token| Err(misplaced(token)))
}

fn misplaced(token: &str) -> String {
    format!("`{token}` makes no sense there")
}

struct Reader<'a> {
    tokens: Peekable<vec::IntoIter<&'a str>>,
    variables: &'a Variables,
}

impl<'a> Reader<'a> {
    fn any(&mut self) -> Result<bool, String> {
        let first = self.all()?;
        Ok(if self.skip("or") { self.any()? || first } else { first })
    }

    fn all(&mut self) -> Result<bool, String> {
        let first = if self.skip("(") { self.bracket()? } else { self.comparison()? };
        Ok(if self.skip("and") { self.all()? && first } else { first })
    }

    fn bracket(&mut self) -> Result<bool, String> {
        let holds = self.any()?;
        self.skip(")").then_some(holds).ok_or_else(|| "a bracket is not closed".into())
    }

    /// As versions where both sides are versions, and otherwise as text.
    fn comparison(&mut self) -> Result<bool, String> {
        let (left, is_negated) = (self.value()?, self.skip("not"));
        let (operator, right) = (self.next()?, self.value()?);
        let versions = format!("{operator}{right}").parse::<VersionSpecifier>().ok();
        Ok(match (operator, versions.zip(left.parse::<Version>().ok())) {
            ("in", _) => right.contains(left) != is_negated,
            _ if is_negated => return Err(misplaced("not")),
            (_, Some((wanted, version))) => wanted.contains(&version),
            ("==" | "===", None) => left == right,
            ("!=", None) => left != right,
            ("<", None) => left < right,
            ("<=", None) => left <= right,
            (">", None) => left > right,
            (">=", None) => left >= right,
            _ => return Err(misplaced(operator)),
        })
    }

    fn value(&mut self) -> Result<&'a str, String> {
        let token = self.next()?;
        let quoted = |quote| token.strip_prefix(quote)?.strip_suffix(quote);
        let variable = || self.variables.get(token).map(String::as_str);
        quoted('\'').or(quoted('"')).or_else(variable).ok_or_else(|| misplaced(token))
    }

    fn next(&mut self) -> Result<&'a str, String> {
        self.tokens.next().ok_or_else(|| "it ends too soon".into())
    }

    fn skip(&mut self, token: &str) -> bool {
        self.tokens.next_if_eq(&token).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn on_linux(marker: &str) -> Result<bool, String> {
        let variables = [
            ("python_version", "3.12"),
            ("python_full_version", "3.12.4"),
            ("sys_platform", "linux"),
        ];
        holds(marker, &variables.map(|(name, value)| (name.into(), value.into())).into())
    }

    #[test]
    fn versions_compare_as_versions_and_the_rest_as_text() {
        for (marker, holds) in [
            ("python_version > '3.9'", true),
            ("python_version<\"3.9\"", false),
            ("'3.9' <= python_version", true),
            ("python_full_version == '3.12.*'", true),
            ("python_full_version ~= '3.11.0'", false),
            ("sys_platform != 'win32'", true),
            ("'lin' in sys_platform", true),
            ("'lin' not in sys_platform", false),
            ("sys_platform == 'darwin'", false),
            ("'a' == 'a' or 'a' == 'b' and 'a' == 'b'", true),
            ("('a' == 'a' or 'a' == 'b') and 'a' == 'b'", false),
        ] {
            assert_eq!(on_linux(marker), Ok(holds), "{marker}");
        }
    }

    #[test]
    fn a_marker_that_makes_no_sense_is_refused_with_the_cause() {
        let deep = "(".repeat(100_000);
        for (marker, cause) in [
            ("python_verison < '3'", "`python_verison`"),
            ("python_version = '3'", "`=`"),
            ("sys_platform ~= 'linux'", "`~=`"),
            ("python_version not < '3'", "`not`"),
            ("python_version < '3')", "`)`"),
            ("(python_version < '3'", "not closed"),
            ("python_version > '3' or", "too soon"),
            (&deep, "over 500"),
        ] {
            assert!(on_linux(marker).unwrap_err().contains(cause), "{marker:.40}");
        }
    }
}
