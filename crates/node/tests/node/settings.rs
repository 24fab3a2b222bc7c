//! Settings files as people write them.

use std::time::Duration;

use bytesize::ByteSize;
use rebundle_node::{Halt, NodeArgs, Settings};

const MINIMAL: &str = r#"
cluster_id = "00000000-0000-0000-0000-000000000001"
store = { endpoint = "http://127.0.0.1:1", region = "r", bucket = "b", access_key = "a", secret_key = "hunter2" }
"#;

fn load(text: &str, args: NodeArgs) -> Result<Settings, Halt> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    NodeArgs { config: Some(file.path().into()), ..args }.load()
}

#[test]
fn a_mistake_is_named_with_a_hint_and_no_secret() {
    for (line, named, hint) in [
        ("scheduler.leese = '3s'", "unknown setting `scheduler.leese`", "did you mean `lease`?"),
        ("zzz = 1", "unknown setting `zzz`", "the settings here are: cluster_id, token"),
        ("scheduler.lease = 'soon'", "`scheduler.lease`", "values look like"),
        ("scheduler.lease = 10s", "not valid TOML at line 4", "go in quotes"),
        ("scheduler.max_active = 0", "`scheduler.max_active`", "leave it out"),
        ("worker.slots = -1", "`worker.slots`", "values look like"),
        ("worker.slot_memory = 512", "`worker.slot_memory`", "give it a unit"),
        ("worker.slot_memory = '64MiB'", "`worker.slot_memory`", "give it a unit"),
        ("worker.slot_scratch = 64", "`worker.slot_scratch`", "give it a unit"),
        ("listen = '192.0.2.1:7410'", "`listen` must be a loopback", "tls.allow_plaintext"),
        ("catalogs = ['http://catalog.invalid']", "`catalogs` must use https", "`https://`"),
        (
            "state_store = { endpoint = 'http://store.invalid', region = 'r', bucket = 'b' }",
            "`state_store.endpoint` must use https",
            "tls.allow_plaintext",
        ),
        ("schedulers = ['localhost:7410']", "is not a node's URL", "write it like"),
        ("tls.key = 'key.pem'", "`tls.certificate`", "set both"),
        ("log.level = 'verbose'", "`log.level`", "a module can have"),
        ("token = hunter2", "not valid TOML", "go in quotes"),
        ("token = ['hunter2']", "`token`", "values look like"),
        ("read_only_store = 'hunter2'", "`read_only_store`", "values look like"),
        ("read_only_store.access_key = 'r'", "`read_only_store.secret_key` is missing", "--config"),
    ] {
        let Halt(problem) = load(&format!("{MINIMAL}{line}"), NodeArgs::default()).unwrap_err();
        assert!(problem.message.contains(named), "{line}: {problem:?}");
        assert!(problem.hint.as_ref().unwrap().contains(hint), "{line}: {problem:?}");
        assert!(!format!("{problem:?}").contains("hunter2"), "{line}: {problem:?}");
    }
}

#[test]
fn flags_override_a_file_from_any_editor_and_saving_loses_nothing() {
    let text = format!("\u{feff}{MINIMAL}[worker]\nslots = 3\n[catalog]\nretention = '90m'\n");
    let size = ByteSize::mib(1234);
    let args = NodeArgs { slots: Some(5), slot_memory: Some(size), ..NodeArgs::default() };
    let settings = load(&text.replace('\n', "\r\n"), args).unwrap();
    assert_eq!((settings.worker.slots, settings.worker.slot_memory), (5, size));
    assert_eq!(settings.catalog.retention, Duration::from_mins(90));
    assert!(!format!("{settings:?}").contains("hunter2"));

    let dir = tempfile::tempdir().unwrap();
    settings.save(&dir.path().join("node.toml")).unwrap();
    assert_eq!(Settings::read(&dir.path().join("node.toml")).unwrap(), settings);
}

/// The environment is the whole process's, so this runs itself again with one of its own.
#[test]
fn the_environment_overrides_the_file() {
    const VARIABLES: [(&str, &str); 10] = [
        ("REBUNDLE_ALLOW_SHARED_STATE", "true"),
        ("REBUNDLE_STORE__SECRET_KEY", "00123"),
        ("REBUNDLE_WORKER__SLOTS", "7"),
        ("REBUNDLE_WORKER__SLOT_MEMORY", "1GiB"),
        ("REBUNDLE_CATALOG__TESTING", "true"),
        ("REBUNDLE_SCHEDULERS", "http://127.0.0.1:1, http://127.0.0.1:2"),
        ("REBUNDLE_CLUSTER", "cluster.json"),
        ("REBUNDLE_CATALOG__GLUE__NAMESPACES", "shared"),
        ("REBUNDLE_CATALOG__REST__NAMESPACES", "ours, theirs"),
        ("REBUNDLE_CATALOG__REST__URI", "http://127.0.0.1:3"),
    ];
    if std::env::var(VARIABLES[0].0).as_deref() != Ok(VARIABLES[0].1) {
        let mut again = std::process::Command::new(std::env::current_exe().unwrap());
        let output = again.arg("the_environment_overrides").envs(VARIABLES).output().unwrap();
        let report = String::from_utf8_lossy(&output.stdout);
        return assert!(report.contains("1 passed"), "{report}");
    }
    let settings = load(&format!("{MINIMAL}worker.slots = 3"), NodeArgs::default()).unwrap();
    assert_eq!(settings.store.secret_key.expose(), "00123");
    assert_eq!((settings.worker.slots, settings.worker.slot_memory), (7, ByteSize::gib(1)));
    assert!(settings.catalog.testing && settings.allow_shared_state);
    assert_eq!(settings.catalog.glue.unwrap().namespaces, ["shared"]);
    assert_eq!(settings.catalog.rest.unwrap().namespaces, ["ours", "theirs"]);
    assert_eq!(settings.schedulers, ["http://127.0.0.1:1", "http://127.0.0.1:2"]);
}
