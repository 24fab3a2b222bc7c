//! A page that moves, or a heading that is reworded, must take its links with it.

use std::fs;
use std::path::{Path, PathBuf};

use super::{in_repository, page};

fn pages_under(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { pages_under(&path) } else { vec![path] }).collect()
}

/// A page without its code blocks.
fn prose(path: &Path) -> String {
    fs::read_to_string(path).unwrap().split("```").step_by(2).collect()
}

/// As GitHub makes it.
fn anchor(heading: &str) -> String {
    let words = heading.trim_start_matches('#').trim().to_lowercase().replace(' ', "-");
    words.chars().filter(|&c| c.is_alphanumeric() || c == '-' || c == '_').collect()
}

fn leads_somewhere(from: &Path, link: &str) -> bool {
    let (file, heading) = link.split_once('#').unwrap_or((link, ""));
    let to = if file.is_empty() { from.to_owned() } else { from.with_file_name(file) };
    let is_named = |line: &str| line.starts_with('#') && anchor(line) == heading;
    to.exists() && (heading.is_empty() || prose(&to).lines().any(is_named))
}

#[test]
fn every_link_in_the_manual_leads_somewhere() {
    let mut pages = pages_under(&in_repository("docs"));
    pages.extend(
        ["README.md", "CONTRIBUTING.md", "CHANGELOG.md", "bench/README.md", "testing/README.md"]
            .map(in_repository),
    );
    let mut broken = Vec::new();
    for path in pages {
        let text = prose(&path);
        let links = text.split("](").skip(1).map(|rest| rest.split(')').next().unwrap());
        let inside = links.filter(|link| !link.starts_with("https://"));
        let dead = inside.filter(|link| !leads_somewhere(&path, link));
        broken.extend(dead.map(|link| format!("{}: {link}", path.display())));
    }
    assert!(broken.is_empty(), "{broken:#?}");
}

#[test]
fn the_index_lists_every_page() {
    let (docs, index) = (in_repository("docs"), page("docs/README.md"));
    for path in pages_under(&docs) {
        let name = path.strip_prefix(&docs).unwrap().to_str().unwrap();
        assert!(name == "README.md" || index.contains(&format!("]({name})")), "{name}");
    }
}
