//! The commands about the cluster as a whole: `web`, `nodes`, `gc` and `faults`.

use std::time::Duration;

use rebundle_model::api::nodes::{Faults, NodeStatus, Role};

use crate::global::Global;
use crate::output::{self, counted, note, or_dash};

/// The most jobs on a worker's line. `--json` has them all.
const JOBS_SHOWN: usize = 3;

#[derive(clap::Args)]
#[command(after_help = "\
With no option, this shows the faults and changes nothing.

Examples:
  rebundle faults --drop-reply 0.02 --delay-reply 0.02 --duplicate-reply 0.02 --requests-per-minute 350
  rebundle faults --clear")]
pub struct FaultsArgs {
    #[command(flatten)]
    faults: Option<FaultFlags>,
    /// End all faults
    #[arg(long, conflicts_with = "FaultFlags")]
    clear: bool,
}

#[derive(clap::Args)]
struct FaultFlags {
    /// The chance that a reply is lost, after its request took effect
    #[arg(long, value_name = "P", value_parser = probability, default_value_t = 0.0)]
    drop_reply: f64,
    /// The chance that a reply is late
    #[arg(long, value_name = "P", value_parser = probability, default_value_t = 0.0)]
    delay_reply: f64,
    /// The chance that a reply comes twice
    #[arg(long, value_name = "P", value_parser = probability, default_value_t = 0.0)]
    duplicate_reply: f64,
    /// The chance that a request is lost
    #[arg(long, value_name = "P", value_parser = probability, default_value_t = 0.0)]
    drop_request: f64,
    /// The chance that a request is late
    #[arg(long, value_name = "P", value_parser = probability, default_value_t = 0.0)]
    delay_request: f64,
    /// The chance that a request comes twice
    #[arg(long, value_name = "P", value_parser = probability, default_value_t = 0.0)]
    duplicate_request: f64,
    /// How late a late message is
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration, default_value = "5s")]
    delay: Duration,
    /// Past this many requests, answer late and then refuse
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    requests_per_minute: Option<u32>,
    /// Past this many swaps, answer late and then refuse
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    jobs_per_minute: Option<u32>,
    /// Chooses which messages are hit
    #[arg(long, value_name = "N", default_value_t = 0)]
    seed: u64,
}

fn probability(text: &str) -> Result<f64, &'static str> {
    let chance = text.parse().ok().filter(|chance| (0.0..=1.0).contains(chance));
    chance.ok_or("a probability is a number from 0 to 1, such as 0.02")
}

pub async fn faults(global: &Global, args: FaultsArgs) -> anyhow::Result<()> {
    let client = global.client()?;
    let faults = match args.faults {
        Some(flags) => {
            let faults = Faults {
                drop_reply: flags.drop_reply,
                delay_reply: flags.delay_reply,
                duplicate_reply: flags.duplicate_reply,
                drop_request: flags.drop_request,
                delay_request: flags.delay_request,
                duplicate_request: flags.duplicate_request,
                delay: flags.delay,
                requests_per_minute: flags.requests_per_minute,
                jobs_per_minute: flags.jobs_per_minute,
                seed: flags.seed,
            };
            client.set_faults(&faults).await?
        }
        None if args.clear => client.set_faults(&Faults::NONE).await?,
        None => client.faults().await?,
    };
    global.show(&faults, describe_faults)
}

fn describe_faults(faults: &Faults) -> String {
    if *faults == Faults::NONE {
        return "No faults".to_owned();
    }
    output::fields([
        ("drop-reply", faults.drop_reply.to_string()),
        ("delay-reply", faults.delay_reply.to_string()),
        ("duplicate-reply", faults.duplicate_reply.to_string()),
        ("drop-request", faults.drop_request.to_string()),
        ("delay-request", faults.delay_request.to_string()),
        ("duplicate-request", faults.duplicate_request.to_string()),
        ("delay", humantime::format_duration(faults.delay).to_string()),
        ("requests-per-minute", or_dash(faults.requests_per_minute)),
        ("jobs-per-minute", or_dash(faults.jobs_per_minute)),
        ("seed", faults.seed.to_string()),
    ])
}

pub async fn nodes(global: &Global) -> anyhow::Result<()> {
    let nodes = global.client()?.nodes().await?;
    if let (true, Some((role, cause))) = (nodes.answering.is_empty(), nodes.silent.first()) {
        return Err(
            rebundle_client::Error::Unreachable { role: *role, cause: cause.clone() }.into()
        );
    }
    for (role, cause) in &nodes.silent {
        note(format_args!("warning: a {role} is not listed: {cause}"));
    }
    let heading = ["ROLE", "HOST", "PID", "STATE", "URL", "BUSY", "JOBS"];
    global.show(&nodes.answering, |nodes| output::table(heading, nodes.iter().map(node_row)))
}

fn node_row(node: &NodeStatus) -> [String; 7] {
    let state = match (node.active, node.role) {
        (true, _) => "active",
        (false, Role::Worker) if node.silent => "silent",
        (false, Role::Worker) => "inactive",
        (false, _) => "standby",
    };
    let mut jobs: Vec<_> = node.jobs.iter().take(JOBS_SHOWN).map(ToString::to_string).collect();
    if node.jobs.len() > JOBS_SHOWN {
        jobs.push(format!("+{}", node.jobs.len() - JOBS_SHOWN));
    }
    [
        node.role.to_string(),
        node.host.clone(),
        node.pid.to_string(),
        state.to_owned(),
        or_dash(node.url.as_ref()),
        or_dash((node.role == Role::Worker).then(|| format!("{}/{}", node.busy_slots, node.slots))),
        jobs.join(" "),
    ]
}

pub async fn web(global: &Global) -> anyhow::Result<()> {
    let link = global.client()?.web_link().await?;
    global.show(&serde_json::json!({ "url": link }), |_| link.clone())
}

pub async fn gc(global: &Global) -> anyhow::Result<()> {
    global.show(&global.client()?.gc().await?, |collected| {
        format!(
            "Collected {} ({}), {} and {}",
            counted(collected.files, "file"),
            output::size(collected.bytes),
            counted(collected.unfinished_uploads, "unfinished upload"),
            counted(collected.versions, "old version"),
        )
    })
}
