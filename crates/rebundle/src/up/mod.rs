//! `up`: a whole cluster on this machine, each node its own process on a loopback port.
//!
//! The connection file appears only once every node is serving, so scripts can wait for it.

mod folder;
mod options;
mod supervisor;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use rebundle_client::{Client, http_client};
use rebundle_model::api::nodes::{NodeStatus, Role};
use rebundle_model::connection::Connection;
use rebundle_node::init::{self, Cluster, NewCluster};
use rebundle_node::users::rotation::{self, Holder};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::sleep;

use crate::global::Global;
use crate::output::{self, counted, note};
use folder::{Folder, Saved};
pub use folder::{is_running_beside, leads_elsewhere, left_behind, remember_token, write_private};
use options::Options;
use rebundle_node::ports::Port;
use supervisor::Supervisor;

const READY_CHECK: Duration = Duration::from_millis(20);
/// When a start that is still going on says where to look.
const SLOW_START: Duration = Duration::from_secs(20);

#[derive(clap::Args)]
#[command(after_help = "\
The same folder brings the same cluster back, with the options that it last had.

Examples:
  rebundle up --dir cluster
  rebundle up --dir cluster --workers 4 --slots 2 --schedulers 2 --catalogs 2 --lease 3s")]
pub struct Args {
    /// Where the cluster keeps its tables, state and logs
    #[arg(long, value_name = "D")]
    dir: PathBuf,
    /// Keep the ports of the folder that this was copied or restored from, which is gone for good
    #[arg(long)]
    moved: bool,
    /// Add this to each request to the store, to play a distant one. It is not remembered
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    store_delay: Option<Duration>,
    #[command(flatten)]
    options: Options,
    #[command(flatten)]
    emulation: rebundle_store::Emulation,
}

pub async fn run(global: &Global, args: Args) -> anyhow::Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let folder = Folder::hold(&args.dir).await?;
    let mut saved = folder.load(args.moved)?;
    saved.store.delay = args.store_delay.unwrap_or_default();
    saved.store.emulation = args.emulation;
    let folder = Arc::new(folder);
    let supervisor = Supervisor::new(folder.clone(), args.options.overridden_variables());
    let options = args.options.or(saved.options.clone());
    let mut local = LocalCluster { folder, saved, options, supervisor, ports: Vec::new() };
    // Nodes die with the thread that started them, so all of this stays on the main one.
    let result = tokio::select! {
        result = local.serve(global) => result,
        _ = terminate.recv() => Ok(()),
        _ = interrupt.recv() => Ok(()),
    };
    local.supervisor.stop().await;
    result
}

struct LocalCluster {
    folder: Arc<Folder>,
    saved: Saved,
    options: Options,
    supervisor: Supervisor,
    ports: Vec<Port>,
}

impl LocalCluster {
    async fn serve(&mut self, global: &Global) -> anyhow::Result<()> {
        let began = Instant::now();
        let mut cluster = self.start_store().await?;
        let connection = self.start_nodes(&mut cluster).await?;
        self.wait_until_ready(&connection).await?;
        self.supervisor.started = true;
        // Only options that have worked are remembered.
        self.saved.options = self.options.clone();
        self.folder.save(&self.saved)?;
        let file = self.folder.connection_file();
        write_private(&file, &serde_json::to_string_pretty(&connection)?)?;

        note(format_args!(
            "Ready in {}, with {} of {}. Ctrl-C stops the cluster.",
            output::duration(began.elapsed()),
            counted(self.options.workers().into(), "worker"),
            counted(self.options.slots().into(), "slot"),
        ));
        // A link that signs its reader in belongs on a terminal, not in a log.
        if console::user_attended_stderr() {
            note(format_args!("Web page: {}", Client::new(connection)?.web_link().await?));
        }
        let file = file.to_string_lossy();
        let export = format!("export REBUNDLE_CLUSTER={}", shlex::try_quote(&file)?);
        global.show(&serde_json::json!({ "cluster": file }), |_| export)?;
        Err(self.supervisor.watch().await)
    }

    fn reserve_port(&mut self, name: &str) -> anyhow::Result<&Port> {
        let wanted = self.saved.ports.get(name).copied();
        let reserve = |wanted| Port::reserve(wanted).context("cannot find a free loopback port");
        let mut port = reserve(wanted)?;
        while self.saved.originals_ports.contains(&port.address.port()) {
            port = reserve(None)?;
        }
        if let Some(wanted) = wanted.filter(|wanted| *wanted != port.address.port()) {
            note(format_args!(
                "warning: port {wanted} is taken, so {name} moves to {}",
                port.url()
            ));
        }
        self.saved.ports.insert(name.to_owned(), port.address.port());
        Ok(self.ports.push_mut(port))
    }

    /// Sets the cluster up in the store, the first time.
    async fn start_store(&mut self) -> anyhow::Result<Cluster> {
        self.saved.store.listen = self.reserve_port("store")?.address;
        let (store, state_store) = (self.saved.store.access(), self.saved.store.private_access());
        let read_only_store = Some(self.saved.store.read_only_access().into());
        let cluster = match self.saved.cluster.clone() {
            Some(known) => Cluster { store, state_store, read_only_store, ..known },
            None => Cluster::generate(NewCluster { store, state_store, read_only_store }),
        };
        self.saved.store.analysts_of = Some(cluster.id);
        self.folder.save(&self.saved)?;
        let settings = self.folder.path("nodes", "store.toml")?;
        write_private(&settings, &toml::to_string(&self.saved.store)?)?;
        self.supervisor.add(Role::Store, "store", &settings)?;

        let set_up = async {
            let endpoint = &cluster.store.endpoint;
            let http = http_client(endpoint, None)?;
            while http.get(format!("{endpoint}/api/v1/node")).send().await.is_err() {
                sleep(READY_CHECK).await;
            }
            if self.saved.cluster.is_none() {
                init::set_up(&cluster).await?;
            }
            anyhow::Ok(())
        };
        tokio::select! {
            done = set_up => done?,
            error = self.supervisor.watch() => return Err(error),
        }
        self.saved.cluster = Some(cluster.clone());
        self.folder.save(&self.saved)?;
        Ok(cluster)
    }

    /// A state that was restored lacks the tokens that were made after its backup.
    async fn replace_unknown_tokens(
        &mut self,
        cluster: &mut Cluster,
        catalogs: &[String],
    ) -> anyhow::Result<()> {
        let config = Some(self.folder.path("nodes", "catalog-1.toml")?);
        let settings = rebundle_node::settings::NodeArgs { config, ..Default::default() }.load()?;
        for holder in [Holder::Operator, Holder::Scheduler, Holder::Worker] {
            let token = cluster.token_mut(holder);
            // If the tokens cannot be read, the nodes halt and say why.
            if let Ok(false) = rotation::is_known(&settings, token).await {
                // A state that halts is left as it is, for the release that made it.
                tokio::select! {
                    active = until_one_is_active(catalogs) => active?,
                    error = self.supervisor.watch() => return Err(error),
                }
                let new = rotation::issue(&settings, holder).await?;
                self.folder.remember_token(holder, &new)?;
                note("The state did not know one of this folder's tokens, so that was replaced.");
                *token = new;
            }
        }
        Ok(())
    }

    async fn start_nodes(&mut self, cluster: &mut Cluster) -> anyhow::Result<Connection> {
        let (mut schedulers, mut catalogs, mut nodes) = (Vec::new(), Vec::new(), Vec::new());
        for (role, count, mut urls) in [
            (Role::Catalog, self.options.catalogs(), Some(&mut catalogs)),
            (Role::Scheduler, self.options.schedulers(), Some(&mut schedulers)),
            (Role::Worker, self.options.workers(), None),
        ] {
            for name in (1..=count).map(|number| format!("{role}-{number}")) {
                let mut listen = None;
                if let Some(urls) = &mut urls {
                    let port = self.reserve_port(&name)?;
                    urls.push(port.url());
                    listen = Some(port.address);
                }
                nodes.push((role, name, listen));
            }
        }
        for (index, (role, name, listen)) in nodes.into_iter().enumerate() {
            // Only catalogs need no token.
            if index == catalogs.len() {
                self.replace_unknown_tokens(cluster, &catalogs).await?;
            }
            let mut settings = cluster.settings(role, &schedulers, &catalogs);
            self.options.apply(&mut settings);
            settings.store_knows_analysts = role == Role::Catalog;
            settings.listen = listen.unwrap_or(settings.listen);
            let scratch = self.folder.path("scratch", &name)?;
            if !scratch.parent().is_some_and(rebundle_node::settings::host::is_in_ram) {
                settings.worker.scratch = scratch;
            }
            settings.python.cache = Some(self.folder.path("scratch", "python")?);
            let file = self.folder.path("nodes", &format!("{name}.toml"))?;
            settings.save(&file).with_context(|| format!("cannot write {}", file.display()))?;
            self.supervisor.add(role, &name, &file)?;
        }
        Ok(cluster.connection(&schedulers, &catalogs))
    }

    async fn wait_until_ready(&mut self, connection: &Connection) -> anyhow::Result<()> {
        let client = Client::new(connection.clone())?;
        let mut slow_at = Some(Instant::now() + SLOW_START);
        loop {
            let survey = async {
                sleep(READY_CHECK).await;
                client.nodes().await
            };
            let nodes = tokio::select! {
                nodes = survey => nodes?.answering,
                error = self.supervisor.watch() => return Err(error),
            };
            if is_ready(&nodes, &self.supervisor.pids()) {
                return Ok(());
            }
            if slow_at.take_if(|slow_at| *slow_at <= Instant::now()).is_some() {
                let logs = self.folder.path("logs", "")?;
                note(format_args!("Still starting. The nodes' logs are in {}", logs.display()));
            }
        }
    }
}

async fn until_one_is_active(nodes: &[String]) -> anyhow::Result<()> {
    let http = http_client(&nodes[0], None)?;
    for url in nodes.iter().cycle() {
        let answer = http.get(format!("{url}/ready")).send().await;
        if answer.is_ok_and(|answer| answer.status().is_success()) {
            break;
        }
        sleep(READY_CHECK).await;
    }
    Ok(())
}

fn is_ready(answering: &[NodeStatus], children: &[Option<u32>]) -> bool {
    let has_active = |role| answering.iter().any(|node| node.role == role && node.active);
    has_active(Role::Catalog)
        && has_active(Role::Scheduler)
        && children.iter().all(|pid| answering.iter().any(|node| Some(node.pid) == *pid))
}
