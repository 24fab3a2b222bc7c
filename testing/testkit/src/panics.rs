//! Nodes turn a panic into a refusal or a restart, so a test would not notice one by itself.

pub(crate) fn panics_in(logs: impl Iterator<Item = String>) -> Vec<String> {
    let of_log = |log: String| {
        Vec::from_iter(log.lines().filter(|it| it.contains("panicked at")).map(str::to_owned))
    };
    logs.flat_map(of_log).collect()
}

/// Fails the test, unless it is failing already.
pub(crate) fn refuse_panics(panics: &[String]) {
    assert!(panics.is_empty() || std::thread::panicking(), "nodes have panicked: {panics:#?}");
}
