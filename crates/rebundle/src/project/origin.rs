//! Tells a project from another that has some of the same models.

use std::path::Path;
use std::process::Command;

/// Its repository's name and its path there, which all checkouts share. Without those, its path on this machine.
pub fn origin(project: &Path) -> String {
    let path = project.canonicalize().unwrap_or_else(|_| project.into());
    in_repository(&path).unwrap_or_else(|| path.display().to_string())
}

fn in_repository(folder: &Path) -> Option<String> {
    let git = |arguments: &[&str]| {
        let output = Command::new("git").arg("-C").arg(folder).args(arguments).output().ok()?;
        output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
    };
    // The rest of the address differs by protocol and between forks, and may hold a password.
    let address = git(&["config", "--get", "remote.origin.url"])?;
    let name = address.trim_end_matches('/').trim_end_matches(".git").rsplit(['/', ':']).next()?;
    let within = git(&["rev-parse", "--show-prefix"])?;
    Some(format!("{name}/{within}").trim_end_matches('/').into())
}
