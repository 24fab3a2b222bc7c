//! A cluster set up as an operator would, with `init` and separate nodes, and a proxy on each link.

use std::fs;
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rebundle_client::{Client, http_client};
use rebundle_model::api::nodes::Role;
use rebundle_model::connection::{Connection, StoreAccess};
use rebundle_node::Settings;
use rebundle_node::ports::Port;
use tokio::runtime::Runtime;

use crate::panics::{panics_in, refuse_panics};
use crate::{Condition, Proxy, Shell, Supervised, eventually};

/// The end of a [`Link`] that the commands of a [`Deployment`] use.
pub const USERS: &str = "users";

#[derive(Clone, Debug)]
pub struct Layout {
    pub schedulers: usize,
    pub catalogs: usize,
    pub workers: usize,
    pub slots: u32,
    /// A store on loopback to use in place of the stand-in.
    pub store: Option<StoreAccess>,
    /// The stand-in keeps the state in a bucket of its own, as `init` asks by default. Otherwise a
    /// test finds every object in one bucket.
    pub private_state: bool,
}

impl Default for Layout {
    fn default() -> Self {
        Self { schedulers: 2, catalogs: 2, workers: 2, slots: 2, store: None, private_state: false }
    }
}

/// Dereferences to its process.
pub struct Node {
    /// `store`, or such as `scheduler-1`.
    pub name: String,
    pub role: Role,
    /// Its working folder: all that it can keep between lives.
    pub disk: PathBuf,
    pub config: PathBuf,
    process: Supervised,
    port: Port,
}

impl Deref for Node {
    type Target = Supervised;

    fn deref(&self) -> &Supervised {
        &self.process
    }
}

impl Node {
    /// Its own address, behind no proxy.
    pub fn url(&self) -> String {
        self.port.url()
    }
}

/// The connections that one node, or [`USERS`], makes to another.
pub struct Link {
    pub from: String,
    pub to: String,
    pub proxy: Proxy,
}

/// Dereferences to a [`Shell`] whose commands reach this cluster as its operator.
pub struct Deployment {
    pub nodes: Vec<Node>,
    pub links: Vec<Link>,
    client: Client,
    runtime: Runtime,
    shell: Shell,
    reports_panics: bool,
}

impl Deref for Deployment {
    type Target = Shell;

    fn deref(&self) -> &Shell {
        &self.shell
    }
}

impl Deployment {
    /// Returns once every worker has joined. `tune` sees each node's settings.
    pub fn start(shell: Shell, layout: Layout, tune: impl Fn(&mut Settings)) -> Self {
        let deployment = Self::set_up(shell, layout, tune);
        deployment.nodes.iter().for_each(|node| node.start());
        deployment.until_whole();
        deployment
    }

    /// Runs `init`, and starts no node but the store.
    pub fn set_up(shell: Shell, layout: Layout, tune: impl Fn(&mut Settings)) -> Self {
        let users_file = shell.path("users.json");
        let shell = shell.env("REBUNDLE_CLUSTER", &users_file);
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build();
        let runtime = runtime.unwrap();
        let nodes = lay_out(&shell, &layout);
        let (store, private) = match layout.store {
            Some(store) => (store, None),
            None => start_stand_in(&nodes[0]),
        };
        let of = |role| nodes.iter().filter(move |node| node.role == role);

        let state = layout.private_state.then(|| private.expect("it is the stand-in"));
        let sharing = if state.is_some() { "" } else { "--allow-shared-state" };
        let stores = [("store", Some(store.clone())), ("state_store", state)].into_iter();
        let stores: toml::Table = stores
            .filter_map(|(name, it)| Some((name.into(), toml::Value::try_from(it?).unwrap())))
            .collect();
        shell.write("stores.toml", stores.to_string());
        let flags = of(Role::Scheduler).chain(of(Role::Catalog));
        let flags: String = flags.map(|node| format!(" --{} {}", node.role, node.url())).collect();
        shell.ok(&format!("init --config stores.toml --dir init {sharing}{flags}"));

        let mut links = Vec::new();
        let mut route = |from: &str, role| -> Vec<String> {
            let targets: Vec<_> = match role {
                Role::Store => vec![("store".to_owned(), store.endpoint.clone())],
                _ => of(role).map(|node| (node.name.clone(), node.url())).collect(),
            };
            let link = |(to, url): (String, String)| {
                let proxy = runtime.block_on(Proxy::start(url["http://".len()..].parse().unwrap()));
                let url = proxy.url();
                links.push(Link { from: from.to_owned(), to, proxy });
                url
            };
            targets.into_iter().map(link).collect()
        };
        for node in nodes.iter().filter(|node| node.role != Role::Store) {
            let mut settings =
                Settings::read(&shell.path(format!("init/{}.toml", node.role))).unwrap();
            settings.store.endpoint = route(&node.name, Role::Store).remove(0);
            if let Some(state) = &mut settings.state_store {
                state.endpoint = settings.store.endpoint.clone();
            }
            match node.role {
                Role::Scheduler => settings.catalogs = route(&node.name, Role::Catalog),
                Role::Worker => settings.schedulers = route(&node.name, Role::Scheduler),
                Role::Catalog | Role::Store => {}
            }
            settings.listen = node.port.address;
            settings.catalog.testing = true;
            settings.worker.slots = layout.slots;
            settings.worker.scratch = node.disk.clone();
            tune(&mut settings);
            settings.save(&node.config).unwrap();
        }
        let direct = fs::read(shell.path("init/cluster.json")).unwrap();
        let direct: Connection = serde_json::from_slice(&direct).unwrap();
        let users = Connection {
            schedulers: route(USERS, Role::Scheduler),
            catalogs: route(USERS, Role::Catalog),
            store: StoreAccess {
                endpoint: route(USERS, Role::Store).remove(0),
                ..direct.store.clone()
            },
            ..direct.clone()
        };
        fs::write(users_file, serde_json::to_vec(&users).unwrap()).unwrap();
        Self {
            nodes,
            links,
            client: Client::new(direct).unwrap(),
            runtime,
            shell,
            reports_panics: true,
        }
    }

    /// Waits until the active scheduler knows every worker, and a catalog is active.
    #[track_caller]
    pub fn until_whole(&self) {
        eventually("every worker has joined", || {
            let joined = self.block_on(self.client.workers()).map_err(|error| error.to_string())?;
            let has_joined =
                |node: &Node| joined.iter().any(|it| Some(it.pid) == node.pid() && !it.silent);
            let missing = self.of(Role::Worker).find(|node| !has_joined(node));
            missing.map_or(Ok(()), |node| Err(node.name.clone()))
        });
        self.active(Role::Catalog);
    }

    /// Lets the catalogs and schedulers start once on a state that was restored.
    pub fn accept_older_state(&self) {
        for node in self.of(Role::Catalog).chain(self.of(Role::Scheduler)) {
            let mut settings = Settings::read(&node.config).unwrap();
            settings.accept_older_state += 1;
            settings.save(&node.config).unwrap();
        }
    }

    pub fn of(&self, role: Role) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    #[track_caller]
    pub fn node(&self, name: &str) -> &Node {
        self.nodes.iter().find(|node| node.name == name).expect("a node has this name")
    }

    /// Puts some links in a condition, until another is set.
    pub fn spoil(&self, condition: Condition, which: impl Fn(&Link) -> bool) {
        self.links.iter().filter(|link| which(link)).for_each(|link| link.proxy.set(condition));
    }

    /// Whether a scheduler or catalog says, within a second, that it is the active one.
    pub fn is_active(&self, node: &Node) -> bool {
        let request = http_client(&node.url(), None).unwrap().get(format!("{}/ready", node.url()));
        let answer = self.block_on(async { request.timeout(Duration::from_secs(1)).send().await });
        answer.is_ok_and(|answer| answer.status().is_success())
    }

    /// The active scheduler or catalog, once there is one.
    #[track_caller]
    pub fn active(&self, role: Role) -> &Node {
        eventually(&format!("a {role} is active"), || {
            self.of(role).find(|node| self.is_active(node)).ok_or("none is")
        })
    }

    /// Reaches the nodes past every proxy. For use with [`Self::block_on`].
    pub fn client(&self) -> &Client {
        &self.client
    }

    pub fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        self.runtime.block_on(future)
    }

    /// A node's own metrics, if it answers within a second.
    pub fn metrics(&self, node: &Node) -> Option<String> {
        let request =
            http_client(&node.url(), None).unwrap().get(format!("{}/metrics", node.url()));
        let request = request.bearer_auth(self.client.connection().token.expose());
        let request = request.timeout(Duration::from_secs(1));
        self.block_on(async { request.send().await?.error_for_status()?.text().await }).ok()
    }

    /// For a test that looks for panics in the logs itself, and has more to say of them.
    #[must_use]
    pub fn audited_elsewhere(mut self) -> Self {
        self.reports_panics = false;
        self
    }

    /// Copies every node's log into `folder`.
    pub fn keep_logs(&self, folder: &Path) {
        for node in &self.nodes {
            fs::write(folder.join(format!("{}.log", node.name)), node.log()).unwrap();
        }
    }
}

impl Drop for Deployment {
    fn drop(&mut self) {
        let panics =
            panics_in(self.nodes.iter().filter(|_| self.reports_panics).map(|it| it.log()));
        if std::thread::panicking() || !panics.is_empty() {
            let kept = tempfile::TempDir::with_prefix("rebundle-failed-").unwrap().keep();
            self.keep_logs(&kept);
            eprintln!("The nodes' logs are in {}", kept.display());
        }
        refuse_panics(&panics);
    }
}

/// The store comes first, if there is one.
fn lay_out(shell: &Shell, layout: &Layout) -> Vec<Node> {
    let numbered = |role, count| (1..=count).map(move |number| (role, format!("{role}-{number}")));
    (layout.store.is_none().then(|| (Role::Store, "store".to_owned())).into_iter())
        .chain(numbered(Role::Catalog, layout.catalogs))
        .chain(numbered(Role::Scheduler, layout.schedulers))
        .chain(numbered(Role::Worker, layout.workers))
        .map(|(role, name)| {
            let (disk, config) = (shell.path(&name), shell.path(format!("{name}.toml")));
            fs::create_dir(&disk).unwrap();
            let mut command = shell.command(&format!("{role} --config '{}'", config.display()));
            command.current_dir(&disk);
            let process = Supervised::new(command, shell.path(format!("{name}.log")));
            Node { name, role, disk, config, process, port: Port::reserve(None).unwrap() }
        })
        .collect()
}

/// Returns its data bucket, and its private one.
fn start_stand_in(store: &Node) -> (StoreAccess, Option<StoreAccess>) {
    let config = rebundle_store::Config::generate(&store.disk);
    let config = rebundle_store::Config { listen: store.port.address, ..config };
    fs::write(&store.config, toml::to_string(&config).unwrap()).unwrap();
    store.start();
    eventually("the store listens", || std::net::TcpStream::connect(store.port.address));
    (config.access(), config.private_access())
}
