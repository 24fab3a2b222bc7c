//! The options that every user's command takes.

use std::env;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use rebundle_client::{Client, Patience};
use rebundle_model::Problem;
use rebundle_model::connection::Connection;
use serde::Serialize;

use crate::output::{print, print_json};
use crate::text_file::read_text;
use crate::up;

/// What `up` calls the operator's connection file.
pub const CONNECTION_FILE: &str = "cluster.json";
const MAX_CONNECTION_BYTES: usize = 1 << 20;
/// Time for `up` to take its folder, and then to write the connection file.
const UP_LAUNCH: Duration = Duration::from_millis(500);
const UP_START: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Global options")]
pub struct Global {
    /// The connection file, or the folder of a local cluster [default: $REBUNDLE_CLUSTER]
    // With clap's `env`, a usage error would show the option as one that must be typed.
    #[arg(long, global = true, value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// Print the result as JSON
    #[arg(long, global = true)]
    pub json: bool,
}

impl Global {
    pub fn connection(&self) -> Result<Connection, Problem> {
        let hint = "`rebundle up --dir DIR` starts a local cluster and writes DIR/cluster.json; \
                    name that file with `--cluster` or REBUNDLE_CLUSTER";
        let path = self.file().ok_or_else(|| Problem::invalid("no cluster is named").hint(hint))?;
        let text = read_text(&path, MAX_CONNECTION_BYTES).map_err(|problem| problem.hint(hint))?;
        serde_json::from_str(&text).map_err(|error| {
            // Serde would quote the misplaced value, which may be a key.
            let cause = match error.to_string() {
                cause if cause.starts_with("invalid type") => {
                    format!("a value of the wrong type on line {}", error.line())
                }
                cause => cause,
            };
            Problem::invalid(format!("{} is not a connection file: {cause}", path.display()))
                .hint(hint)
        })
    }

    fn file(&self) -> Option<PathBuf> {
        let from_env = || env::var_os("REBUNDLE_CLUSTER").filter(|path| !path.is_empty());
        let path = self.cluster.clone().or_else(|| from_env().map(PathBuf::from))?;
        Some(if path.is_dir() { path.join(CONNECTION_FILE) } else { path })
    }

    /// Waits for a local cluster that is starting, so that a command can follow `rebundle up &`.
    pub fn client(&self) -> rebundle_client::Result<Client> {
        let began = Instant::now();
        while let Some(file) = self.file() {
            let stopped = up::left_behind(&file);
            let patience = match (&stopped, file.exists()) {
                (Some(_), _) => Patience::default().down,
                (None, true) => break,
                (None, _) if up::is_running_beside(&file) => UP_START,
                (None, _) => UP_LAUNCH,
            };
            if began.elapsed() > patience {
                let Some(folder) = stopped else { break };
                let cause = format!("no `up` of this release is running in {}", folder.display());
                return Ok(Client::new(self.connection()?)?.known_down(cause));
            }
            std::thread::sleep(Duration::from_millis(20));
        }
        let connection = self.connection()?;
        connection.ca_certificate.as_deref().map(rebundle_s3::trust).transpose()?;
        if let Some(folder) = self.file().and_then(|file| up::leads_elsewhere(&file, &connection)) {
            let cause = format!(
                "the connection file is in {}, and no `up` runs there at its addresses. Start that \
                 and use its addresses, or move the file out if it is for another cluster",
                folder.display()
            );
            return Ok(Client::new(connection)?.known_down(cause));
        }
        Client::new(connection)
    }

    /// Prints a result: as JSON if asked, otherwise for a person.
    pub fn show<T: Serialize>(
        &self,
        value: &T,
        describe: impl FnOnce(&T) -> String,
    ) -> anyhow::Result<()> {
        if self.json { print_json(value) } else { print(describe(value)) }
    }
}
