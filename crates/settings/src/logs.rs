//! Structured logs on stderr.

use std::io::{IsTerminal, stderr};

use tracing::Level;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::filter_fn;
use tracing_subscriber::prelude::*;

use crate::{Log, LogFormat};

/// Libraries that narrate every request at `info`. A `log.level` that names one overrides this.
const QUIET_LIBRARIES: &str = "slatedb=warn,object_store=warn";

/// Sends this process's logs to stderr. Only the first call has an effect.
pub fn init(log: &Log) {
    let builder = tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::new(format!("{QUIET_LIBRARIES},{}", log.level)))
        .with_writer(stderr)
        .with_ansi(stderr().is_terminal());
    // At `trace`, libraries print the bytes that they send, and those hold tokens and keys.
    let discreet =
        filter_fn(|it| *it.level() != Level::TRACE || it.target().starts_with("rebundle"));
    let _already_set = match log.format {
        LogFormat::Text => builder.finish().with(discreet).try_init(),
        LogFormat::Json => builder.json().flatten_event(true).finish().with(discreet).try_init(),
    };
}
