//! Structured logs on stderr.

use std::io::{IsTerminal, stderr};

use tracing_subscriber::EnvFilter;

use crate::settings::{Log, LogFormat};

/// Libraries that narrate every request at `info`. A `log.level` that names one overrides this.
const QUIET_LIBRARIES: &str = "slatedb=warn,object_store=warn";

/// Sends this process's logs to stderr. Only the first call has an effect.
pub fn init(log: &Log) {
    let builder = tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::new(format!("{QUIET_LIBRARIES},{}", log.level)))
        .with_writer(stderr)
        .with_ansi(stderr().is_terminal());
    let _already_set = match log.format {
        LogFormat::Text => builder.try_init(),
        LogFormat::Json => builder.json().flatten_event(true).try_init(),
    };
}
