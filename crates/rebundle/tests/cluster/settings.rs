//! A wrong setting halts a node, and no level of logging shows a secret.

use rebundle_node::Settings;
use rebundle_testkit::{Cluster, Shell};

#[test]
fn a_setting_that_cannot_work_halts_the_node() {
    let cluster = Cluster::start("");
    for (role, variable, value, cause) in [
        ("catalog", "REBUNDLE_CATALOG_RETENTION", "90d", "`REBUNDLE_CATALOG__RETENTION`?"),
        ("catalog", "REBUNDLE_TLS__CA_CERTIFICATE", "missing.pem", "`tls.ca_certificate`"),
        ("scheduler", "REBUNDLE_TLS__CA_CERTIFICATE", "missing.pem", "`tls.ca_certificate`"),
        // It can be listed, and not even root can make a folder in it.
        ("scheduler", "REBUNDLE_WORKER__SCRATCH", "/proc", "cannot use the folder"),
        ("worker", "REBUNDLE_WORKER__SCRATCH", "/proc", "cannot use the folder"),
    ] {
        let config = cluster.path(format!("cluster/nodes/{role}-1.toml"));
        let line = format!("{role} --config '{}' --listen 127.0.0.1:0", config.display());
        Shell::default().env(variable, value).run(&line).exits(78).says(cause);
    }
}

#[test]
fn logs_hold_no_token_even_at_trace() {
    let shell = Shell::default().env("REBUNDLE_LOG__LEVEL", "info,tungstenite=trace");
    let cluster = Cluster::start_in(shell, "--workers 1");
    for node in ["worker-1", "scheduler-1"] {
        let settings = Settings::read(&cluster.path(format!("cluster/nodes/{node}.toml"))).unwrap();
        assert!(!cluster.log(node).contains(settings.token.unwrap().expose()), "{node}");
    }
}
