//! Each folder of the crate imports only those before it.

use std::fs;
use std::path::{Path, PathBuf};

const LAYERS: [&str; 5] = ["state", "lineage", "guards", "commands", "views"];
/// What `lib.rs` itself defines, for all to use.
const SHARED: [&str; 2] = ["Result", "unless_unreadable"];

fn sources(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    let files = paths.flat_map(|it| if it.is_dir() { sources(&it) } else { vec![it] });
    files.filter(|it| it.extension().is_some_and(|it| it == "rs")).collect()
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_alphanumeric() && !"_*".contains(it)).filter(|it| !it.is_empty())
}

/// The first segment of the path that `text` starts with, or of each path in its braces.
fn first_segments(text: &str) -> Vec<&str> {
    if !text.starts_with('{') {
        return words(text).take(1).collect();
    }
    let (mut depth, mut start, mut found) = (0, 0, Vec::new());
    for (at, mark) in text.match_indices(['{', ',', '}']) {
        if depth == 1 && mark != "{" {
            found.extend(words(&text[start..at]).next());
            start = at;
        }
        depth += i32::from(mark == "{") - i32::from(mark == "}");
        if depth == 0 {
            break;
        }
    }
    found
}

/// Of a folder, or of a name that `lib.rs` exports from one. None for what lies above them all.
fn layer_of(name: &str) -> Option<usize> {
    let exports = include_str!("../../src/lib.rs").split("pub use ").skip(1);
    let mut exports = exports.filter_map(|it| it.split(';').next());
    let export = exports.find(|it| words(it).any(|word| word == name));
    let module = export.and_then(|it| words(it).next()).unwrap_or(name);
    LAYERS.iter().position(|it| *it == module)
}

/// What a module of `layer`, `depth` modules below the root, takes from above its folder.
fn upward(source: &str, layer: usize, depth: usize) -> Vec<String> {
    let code: String = source.lines().filter(|it| !it.trim_start().starts_with("//")).collect();
    let code = code.replace(&"super::".repeat(depth), "crate::");
    let names = code.split("crate::").skip(1).flat_map(first_segments);
    let is_above = |it: &&str| !SHARED.contains(it) && layer_of(it).is_none_or(|its| its > layer);
    names.filter(is_above).map(String::from).collect()
}

#[test]
fn no_folder_imports_a_later_one() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    for (layer, folder) in LAYERS.iter().enumerate() {
        for file in sources(&root.join(folder)) {
            let path = file.strip_prefix(&root).unwrap();
            let depth = path.iter().filter(|it| *it != "mod.rs").count();
            let found = upward(&fs::read_to_string(&file).unwrap(), layer, depth);
            assert!(found.is_empty(), "{} imports {found:?} from above", path.display());
        }
    }
}

#[test]
fn an_upward_import_is_found_however_it_is_written() {
    let source = "use crate::views::read;
        use crate::{state::{keys, load}, Config, Records, Result, guards::redo};
        /// See [`crate::Catalog`].
        fn f(_: crate::Event) { super::super::commands::runs::call() }";
    assert_eq!(upward(source, 1, 2), ["views", "Config", "guards", "Event", "commands"]);
}
