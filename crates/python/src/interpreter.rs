//! One of the operator's interpreters, and the files that make it up.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::LazyLock;
use std::time::SystemTime;

use pep440_rs::{Version, VersionSpecifiers};
use rebundle_model::Problem;
use regex::Regex;
use serde::Deserialize;
use tokio::process::Command;

use crate::marker;
use crate::metadata::Metadata;

/// By each package's normalised name.
pub type Versions = BTreeMap<String, String>;

#[derive(Clone, Debug, Deserialize)]
pub struct Interpreter {
    /// The interpreter itself, even if it was reached through a script such as pyenv's shim.
    pub executable: PathBuf,
    /// Such as `3.12`.
    pub version: String,
    /// Interpreters with the same one can load the same wheels.
    pub abi: String,
    pub has_pyarrow: bool,
    installed: Versions,
    /// The modules of each package that has none of its own name.
    modules: BTreeMap<String, Vec<String>>,
    /// What each package depends on, without its extras.
    requires: BTreeMap<String, Vec<String>>,
    /// Such as `3.12.4`.
    release: String,
    markers: marker::Variables,
    prefixes: Vec<PathBuf>,
    path: Vec<PathBuf>,
    /// When it was probed: the times of the program that named it, and of its packages' folders.
    #[serde(skip)]
    stamps: Vec<(PathBuf, Option<SystemTime>)>,
}

impl Interpreter {
    pub async fn probe(program: &Path) -> Result<Self, Problem> {
        let unusable = |why: String| {
            Problem::invalid(format!("cannot run the interpreter {}: {why}", program.display()))
                .hint("ask the operator to check `python.interpreter`")
        };
        let mut command = Command::new(program);
        command.args(["-I", "-c", include_str!("probe.py")]);
        let printed = output(&mut command).await.map_err(unusable)?;
        let facts = printed.lines().last().unwrap_or_default();
        let own: Self = serde_json::from_str(facts).map_err(|error| unusable(error.to_string()))?;
        let paths = own.path.iter().map(PathBuf::as_path).chain([program]);
        Ok(Self { stamps: paths.map(|path| (path.to_owned(), modified(path))).collect(), ..own })
    }

    /// No package has been installed or removed since it was probed.
    pub fn is_unchanged(&self) -> bool {
        self.executable.exists() && self.stamps.iter().all(|(path, then)| modified(path) == *then)
    }

    /// A package that it lacks is left out. An import of that one says what to do.
    pub fn versions_for(&self, metadata: &Metadata) -> Result<Versions, Problem> {
        let check = |name: &str, wanted: &str, has: &str| {
            let specifiers: VersionSpecifiers = wanted.parse().map_err(|error| {
                Problem::invalid(format!("cannot read the versions of {name}: {error}"))
            })?;
            if wanted.is_empty() || has.parse::<Version>().is_ok_and(|it| specifiers.contains(&it))
            {
                return Ok(());
            }
            Err(Problem::invalid(format!(
                "the function asks for {name} {wanted}, and the prepared interpreter has {has}"
            ))
            .hint("allow that version in the `# /// script` block, or ask the operator for yours"))
        };
        check("Python", metadata.requires_python.as_deref().unwrap_or_default(), &self.release)?;
        let mut versions = Versions::new();
        for wanted in metadata.requirements() {
            let Some(has) = self.installed.get(&wanted.name) else { continue };
            if wanted.marker.map_or(Ok(true), |marker| self.meets(marker))? {
                check(&wanted.name, wanted.versions, has)?;
            }
            // The function can import it, whichever Python its line is for.
            versions.insert(wanted.name, has.clone());
        }
        Ok(versions)
    }

    /// The packages with a module that an `import` statement of `function` names, or a call that does the same.
    pub fn imported_by(&self, function: &str) -> Versions {
        static IMPORT: LazyLock<Regex> = LazyLock::new(|| {
            let statement = r"(?m)(?:^|[;:])\s*(?:import[ \t]+([^\n;#]+)|from[ \t]+(\w+))";
            let call = r#"(?:import_module|__import__)\s*\(\s*(?:name\s*=\s*)?\w?["'](\w+)"#;
            Regex::new(&format!("{statement}|{call}")).expect("it is valid")
        });
        let function = function.replace("\r\n", "\n").replace("\\\n", " ");
        let lists = IMPORT.captures_iter(&function).flat_map(|it| it.extract::<1>().1);
        let modules = lists.flat_map(|it| it.split(','));
        let named: Vec<_> =
            modules.filter_map(|it| it.trim().split(['.', ' ', '\t']).next()).collect();
        let has = |package: &String, module: &str| match self.modules.get(package) {
            Some(modules) => modules.iter().any(|it| it == module),
            None => module.to_lowercase().replace('_', "-") == *package,
        };
        let mut imported = self.installed.clone();
        imported.retain(|package, _| named.iter().any(|it| has(package, it)));
        imported
    }

    /// Adds all that these packages depend on, by way of others too.
    pub fn with_dependencies(&self, mut versions: Versions) -> Versions {
        let mut unvisited = Vec::from_iter(versions.keys().cloned());
        while let Some(package) = unvisited.pop() {
            for name in self.requires.get(&package).into_iter().flatten() {
                if let Some(version) = self.installed.get(name)
                    && versions.insert(name.clone(), version.clone()).is_none()
                {
                    unvisited.push(name.clone());
                }
            }
        }
        versions
    }

    fn meets(&self, marker: &str) -> Result<bool, Problem> {
        marker::holds(marker, &self.markers).map_err(|why| {
            Problem::invalid(format!("cannot read the marker of a dependency: {why}"))
                .hint("write it like `numpy<2; python_version < '3.12'`")
        })
    }

    /// Never a whole prefix, nor a folder that an editable install points to: either may be a
    /// project's folder, with a cluster's keys in it.
    pub fn files(&self) -> Vec<PathBuf> {
        let parts = ["lib", "lib64", "share/zoneinfo", "pyvenv.cfg"];
        let libraries = self.prefixes.iter().flat_map(|prefix| parts.map(|part| prefix.join(part)));
        let installed = self.path.iter().filter(|folder| {
            folder.ends_with("site-packages") || folder.ends_with("dist-packages")
        });
        libraries.chain(installed.cloned()).chain([self.executable.clone()]).collect()
    }
}

fn modified(path: &Path) -> Option<SystemTime> {
    path.metadata().and_then(|file| file.modified()).ok()
}

/// What a program prints, or else what it complains of.
pub async fn output(command: &mut Command) -> Result<String, String> {
    // The slot's own standard input carries its parent's requests.
    let ended = command.stdin(Stdio::null()).kill_on_drop(true).output().await;
    let ended = ended.map_err(|error| error.to_string())?;
    let text = |bytes| String::from_utf8_lossy(bytes).trim().to_owned();
    if ended.status.success() { Ok(text(&ended.stdout)) } else { Err(text(&ended.stderr)) }
}
