//! `demo`: the whole job in a temporary folder, by the commands that a user would type.

use std::fs;
use std::io::stderr;
use std::process::Stdio;

use anyhow::{Context, ensure};
use console::style;
use rebundle_corvid::{Chain, Digests, ERC20_TRANSFERS, digest_dir};
use rebundle_model::api::runs::RunStatus;
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use crate::exit::unless_interrupted;
use crate::global::Global;
use crate::output::{counted, note, number};

const BUNDLES: u64 = 40;
const MEAN_ROWS: u64 = 5000;
/// Far worse than the standard faults, so that even a short run meets them.
const FAULTS: &str = "faults --drop-reply 0.5 --duplicate-reply 0.3 --duplicate-request 0.3";

#[derive(Serialize)]
struct Verdict {
    rows: u64,
    bundles: u64,
    wrong_bundles_before: u64,
    ever_unresolved: u64,
}

pub async fn run(global: &Global) -> anyhow::Result<()> {
    let mut demo = Demo { folder: TempDir::with_prefix("rebundle-demo-")?, up: None };
    let verdict = unless_interrupted(demo.play()).await;
    demo.stop().await?;
    global.show(&verdict?, |Verdict { rows, bundles, .. }| {
        format!("All {} rows in {} are right.", number(*rows), counted(*bundles, "bundle"))
    })?;
    note("\nFor a cluster of your own: rebundle up --dir cluster");
    Ok(())
}

struct Demo {
    folder: TempDir,
    up: Option<Child>,
}

impl Demo {
    async fn play(&mut self) -> anyhow::Result<Verdict> {
        step("1. Start a cluster: a store, a catalog, a scheduler and two workers.");
        self.start().await?;

        step("2. Make up a small chain, and import its logs. A bundle is 1,000 blocks.");
        self.show(&format!("generate chain --bundles {BUNDLES} --mean-rows {MEAN_ROWS}")).await?;
        self.show("import logs chain/logs").await?;
        let chain = Chain { bundles: BUNDLES, mean_rows: MEAN_ROWS, ..Chain::default() };
        let expected =
            tokio::task::spawn_blocking(move || chain.expected(&ERC20_TRANSFERS)).await?;

        step("3. Have the catalog lose and repeat messages, as a real one does.");
        self.quietly(FAULTS).await?;

        step("4. Decode ERC-20 transfers, with a bug: sender and recipient are swapped.");
        let buggy =
            ERC20_TRANSFERS.sql.replace("from, address indexed to", "to, address indexed from");
        let first = self.decode("buggy", &buggy).await?;
        let wrong_bundles_before = self.wrong_bundles("before", &expected).await?;
        ensure!(wrong_bundles_before > 0, "the check did not notice the bug");
        note(format_args!(
            "Checked against the chain's own record: {wrong_bundles_before} bundles are wrong."
        ));

        step("5. Fix the decoder, and run it over the same table.");
        let second = self.decode("fixed", ERC20_TRANSFERS.sql).await?;
        let ever_unresolved = first.work.ever_unresolved + second.work.ever_unresolved;
        note(format_args!(
            "Commits that went unanswered, and were settled by asking about their job ID: {}",
            number(ever_unresolved)
        ));

        step("6. Check every row again.");
        let wrong = self.wrong_bundles("after", &expected).await?;
        ensure!(wrong == 0, "{} wrong after the fix", counted(wrong, "bundle"));
        let rows = expected.values().map(|digest| digest.rows).sum();
        Ok(Verdict { rows, bundles: BUNDLES, wrong_bundles_before, ever_unresolved })
    }

    async fn start(&mut self) -> anyhow::Result<()> {
        let line = "up --dir cluster --workers 2 --slots 2";
        announce(line);
        let mut command = self.command(line)?;
        command.process_group(0).stdout(Stdio::piped()).stderr(Stdio::piped());
        let up = self.up.insert(command.spawn()?);
        // `up` prints one line, when the cluster is ready.
        let stdout = up.stdout.take().context("stdout is piped")?;
        if BufReader::new(stdout).lines().next_line().await?.is_none() {
            let up = self.up.take().context("it was just started")?;
            let said = up.wait_with_output().await?.stderr;
            anyhow::bail!("the cluster did not start:\n{}", String::from_utf8_lossy(&said));
        }
        Ok(())
    }

    async fn stop(&mut self) -> anyhow::Result<()> {
        let Some(up) = &mut self.up else { return Ok(()) };
        if let Some(pid) = up.id().and_then(|pid| Pid::from_raw(pid.cast_signed())) {
            kill_process(pid, Signal::TERM)?;
        }
        up.wait().await?;
        Ok(())
    }

    async fn decode(&self, name: &str, sql: &str) -> anyhow::Result<RunStatus> {
        fs::write(self.folder.path().join(format!("{name}.sql")), sql)?;
        self.show(&format!("run {name}.sql --into transfers --id {name}")).await?;
        let status = self.command(&format!("status {name} --json"))?.output().await?;
        serde_json::from_slice(&status.stdout).context("cannot read the run's status")
    }

    /// Exports the table, and compares each bundle's rows with what the generator drew.
    async fn wrong_bundles(&self, folder: &str, expected: &Digests) -> anyhow::Result<u64> {
        self.quietly(&format!("export transfers {folder}")).await?;
        let found = digest_dir(self.folder.path().join(folder))?;
        let differing = expected.iter().filter(|(bundle, rows)| found.get(bundle) != Some(rows));
        let unexpected = found.keys().filter(|bundle| !expected.contains_key(bundle));
        Ok((differing.count() + unexpected.count()) as u64)
    }

    async fn show(&self, line: &str) -> anyhow::Result<()> {
        self.execute(line, stderr().into()).await
    }

    async fn quietly(&self, line: &str) -> anyhow::Result<()> {
        self.execute(line, Stdio::null()).await
    }

    async fn execute(&self, line: &str, stdout: Stdio) -> anyhow::Result<()> {
        announce(line);
        let status = self.command(line)?.stdout(stdout).status().await?;
        ensure!(status.success(), "`rebundle {line}` failed ({status})");
        Ok(())
    }

    fn command(&self, line: &str) -> anyhow::Result<Command> {
        let mut command = std::process::Command::new(std::env::current_exe()?);
        command.args(line.split(' ')).current_dir(self.folder.path()).stdin(Stdio::null());
        // Whatever cluster the user's environment names, the demo touches only its own.
        command.env("REBUNDLE_CLUSTER", "cluster");
        // A node that is stopped may leave a slot's scratch folder, which then goes with the demo's.
        command.env("TMPDIR", self.folder.path());
        rebundle_node::die_with_parent(&mut command);
        let mut command = Command::from(command);
        command.kill_on_drop(true);
        Ok(command)
    }
}

fn step(text: &str) {
    note(format_args!("\n{}", style(text).for_stderr().bold()));
}

fn announce(line: &str) {
    note(style(format!("$ rebundle {line}")).for_stderr().cyan());
}
