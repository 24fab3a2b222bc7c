//! A function's PEP 723 block. What passes can only name packages of the operator's index.

use std::sync::LazyLock;

use rebundle_model::Problem;
use regex::Regex;
use serde::Deserialize;

const MAX_DEPENDENCIES: usize = 200;

#[derive(Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields, rename_all = "kebab-case")]
pub struct Metadata {
    pub dependencies: Vec<String>,
    pub requires_python: Option<String>,
    tool: toml::Table,
}

pub struct Requirement<'a> {
    /// Normalised, as in PEP 503.
    pub name: String,
    /// Empty for any.
    pub versions: &'a str,
    pub marker: Option<&'a str>,
}

const NAME: &str = r"[A-Za-z0-9][A-Za-z0-9._-]*";
const VERSION: &str = r"(?:===?|[<>!~]=|[<>]) *[0-9][A-Za-z0-9.*+!]*";
const MARKER: &str = r#"(?:[a-z_ ()<>=!~]|'[A-Za-z0-9._*]*'|"[A-Za-z0-9._*]*")+"#;

static VERSIONS: LazyLock<Regex> = LazyLock::new(|| whole(&versions()));
/// The part of PEP 508 that has no URL, and leaves no room for a requirements file's options.
static REQUIREMENT: LazyLock<Regex> = LazyLock::new(|| {
    let (extras, versions) = (format!(r"\[ *{NAME}(?: *, *{NAME})* *\]"), versions());
    whole(&format!(
        r"({NAME}) *(?:{extras})? *(?:({versions})|\( *({versions}) *\))? *(?:;({MARKER}))?"
    ))
});
/// Installers take a name with such an ending for a file.
static ARCHIVE: LazyLock<Regex> =
    LazyLock::new(|| whole(r"(?i).*\.(whl|zip|tgz|tbz|txz|tlz|tar(\.\w+)?)"));

fn versions() -> String {
    format!("{VERSION}(?: *, *{VERSION})*")
}

fn whole(pattern: &str) -> Regex {
    Regex::new(&format!("^ *{pattern} *$")).expect("a valid pattern")
}

impl Metadata {
    pub fn parse(function: &str) -> Result<Self, Problem> {
        let Some(block) = block(function)? else { return Ok(Self::default()) };
        let metadata: Self = toml::from_str(&block).map_err(|error| {
            Problem::invalid(format!("cannot read the `# /// script` block: {}", error.message()))
                .hint(r#"it holds TOML, such as `# dependencies = ["numpy>=2"]`"#)
        })?;
        metadata.validate().map(|()| metadata)
    }

    pub fn requirements(&self) -> Vec<Requirement<'_>> {
        let all = self.dependencies.iter().filter_map(|text| REQUIREMENT.captures(text));
        all.map(|parts| {
            let words: Vec<_> =
                parts[1].split(['-', '_', '.']).filter(|it| !it.is_empty()).collect();
            Requirement {
                name: words.join("-").to_lowercase(),
                versions: parts.get(2).or(parts.get(3)).map_or("", |it| it.as_str()),
                marker: parts.get(4).map(|it| it.as_str()),
            }
        })
        .collect()
    }

    fn validate(&self) -> Result<(), Problem> {
        if self.tool.contains_key("uv") {
            return Err(Problem::invalid("a function cannot have `[tool.uv]` settings")
                .hint("remove them; packages come from the index that the operator has set"));
        }
        if self.dependencies.len() > MAX_DEPENDENCIES {
            let message = format!("a function can have at most {MAX_DEPENDENCIES} dependencies");
            return Err(Problem::invalid(message));
        }
        let is_plain = |text: &str| {
            REQUIREMENT.captures(text).is_some_and(|parts| !ARCHIVE.is_match(&parts[1]))
        };
        if let Some(odd) = self.dependencies.iter().find(|text| !is_plain(text)) {
            return Err(Problem::invalid(format!(
                "the dependency {odd:?} is not a package's name"
            ))
            .hint("write a name and versions, such as `numpy>=2`; not a path, URL or option"));
        }
        match &self.requires_python {
            Some(odd) if !VERSIONS.is_match(odd) => {
                Err(Problem::invalid(format!("`requires-python` is {odd:?}, not a version range"))
                    .hint(r#"write it like `requires-python = ">=3.11"`"#))
            }
            _ => Ok(()),
        }
    }
}

/// The TOML inside the comment.
fn block(function: &str) -> Result<Option<String>, Problem> {
    let opens = |line: &&str| *line == "# /// script";
    let lines = function.trim_start_matches('\u{feff}').lines().map(str::trim_end);
    let mut lines = lines.skip_while(|line| !opens(line));
    if lines.next().is_none() {
        return Ok(None);
    }
    if lines.clone().any(|line| opens(&line)) {
        return Err(Problem::invalid("the function has two `# /// script` blocks").hint("keep one"));
    }
    let comment: Vec<&str> = lines.map_while(|line| line.strip_prefix('#')).collect();
    match comment.iter().rposition(|line| *line == " ///") {
        Some(end) => Ok(Some(comment[..end].join("\n"))),
        None => Err(Problem::invalid("the `# /// script` block never ends")
            .hint("start each of its lines with `#`, and end it with `# ///`")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn depending_on(dependency: &str) -> Result<Metadata, Problem> {
        let quoted = serde_json::to_string(dependency).unwrap();
        Metadata::parse(&format!("# /// script\n# dependencies = [{quoted}]\n# ///\n"))
    }

    #[test]
    fn a_block_saved_on_windows_reads_the_same() {
        let clean = "# /// script\n# requires-python = '>=3.9'\n#\n# dependencies = [\n#   'a',\n# ]\n# ///\n";
        let windows = format!("\u{feff}{}", clean.replace('\n', " \r\n"));
        assert_eq!(Metadata::parse(clean).unwrap().dependencies, ["a"]);
        assert_eq!(Metadata::parse(&windows), Metadata::parse(clean));
    }

    #[test]
    fn names_extras_versions_and_markers_pass() {
        for plain in ["eth-abi", "a[b, c] >=1.2, !=1.5.*", "a (==1)", "a; python_version < '3.13'"]
        {
            assert_eq!(depending_on(plain).unwrap().dependencies, [plain]);
        }
    }

    #[test]
    fn whatever_could_name_a_file_a_host_or_an_option_is_refused() {
        for odd in [
            "./here",
            "a @ file:///a",
            "git+https://example.invalid/a",
            "a-1-py3-none-any.whl",
            "a.tar.gz",
            "-r other",
            "a --no-binary a",
            "a\n-e .",
            "a==${SECRET}",
            "a; os_name == 'x' --hash=sha256:0",
        ] {
            assert!(depending_on(odd).unwrap_err().message.contains("not a package"), "{odd}");
        }
        for block in ["requires-python = '/bin/sh'", "[tool.uv.sources]", "dependecies = []"] {
            assert!(
                Metadata::parse(&format!("# /// script\n# {block}\n# ///")).is_err(),
                "{block}"
            );
        }
        assert!(Metadata::parse("# /// script\n# dependencies = []\nimport a").is_err());
    }
}
