//! MinIO on loopback ports: an S3 server that we did not write, alone or as a cluster.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command};

use object_store::ObjectStoreExt;
use rebundle_model::connection::StoreAccess;
use rebundle_node::ports::Port;
use reqwest::Method;
use tempfile::TempDir;

use crate::{eventually, signed_request};

const BUCKET: &str = "rebundle";
const USER: &str = "rebundle-test";
const PASSWORD: &str = "rebundle-test-password";

pub struct Minio {
    folder: TempDir,
    ports: Vec<Port>,
    servers: Vec<Option<Child>>,
    encrypts: bool,
}

impl Minio {
    /// One node, or four and more with erasure coding. Returns once every node can store an object.
    /// It dies with the calling thread, and one of `spawn_blocking` ends after ten idle seconds.
    pub fn start(nodes: usize) -> Self {
        Self::start_with(nodes, false)
    }

    /// One node that puts every object under SSE-KMS, where an ETag is no hash of the content.
    pub fn start_encrypting() -> Self {
        Self::start_with(1, true)
    }

    fn start_with(nodes: usize, encrypts: bool) -> Self {
        let mut minio = Self {
            folder: TempDir::with_prefix("rebundle-minio-").unwrap(),
            ports: (0..nodes).map(|_| Port::reserve(None).unwrap()).collect(),
            servers: (0..nodes).map(|_| None).collect(),
            encrypts,
        };
        for node in 0..nodes {
            fs::create_dir_all(minio.disk(node).join(BUCKET)).unwrap();
            minio.launch(node);
        }
        (0..nodes).for_each(|node| minio.until_serving(node));
        minio
    }

    /// The bucket, through one node.
    pub fn access(&self, node: usize) -> StoreAccess {
        StoreAccess {
            endpoint: self.ports[node].url(),
            access_key: USER.into(),
            secret_key: PASSWORD.to_owned().into(),
            region: "us-east-1".into(),
            bucket: BUCKET.into(),
            ..StoreAccess::default()
        }
    }

    /// The same, with keys that work only beside their session token.
    pub fn temporary_access(&self, node: usize) -> StoreAccess {
        let access = self.access(node);
        let form = "Action=AssumeRole&Version=2011-06-15";
        // It can store objects before it can hand out keys.
        let xml = eventually("MinIO hands out keys", || {
            signed_request(&access, "sts", Method::POST, "", form)
        });
        let field = |name: &str| {
            let (_, rest) = xml.split_once(&format!("<{name}>")).expect(name);
            rest.split('<').next().unwrap().to_owned()
        };
        StoreAccess {
            access_key: field("AccessKeyId"),
            secret_key: field("SecretAccessKey").into(),
            session_token: Some(field("SessionToken").into()),
            ..access
        }
    }

    pub fn kill(&mut self, node: usize) {
        if let Some(mut server) = self.servers[node].take() {
            let _ = server.kill();
            let _ = server.wait();
        }
    }

    /// Starts a killed node again, with nothing on its disk.
    pub fn bring_back_empty(&mut self, node: usize) {
        fs::remove_dir_all(self.disk(node)).unwrap();
        fs::create_dir(self.disk(node)).unwrap();
        self.launch(node);
    }

    fn disk(&self, node: usize) -> PathBuf {
        self.folder.path().join(format!("disk-{node}"))
    }

    fn launch(&mut self, node: usize) {
        let program = std::env::var_os("REBUNDLE_TEST_MINIO").expect(
            "REBUNDLE_TEST_MINIO names the minio binary; the README's test command sets it",
        );
        let address = self.ports[node].address.to_string();
        let disks = self.ports.iter().enumerate().map(|(node, port)| match self.ports.len() {
            1 => self.disk(node).display().to_string(),
            _ => format!("{}{}", port.url(), self.disk(node).display()),
        });
        let log = File::create(self.folder.path().join(format!("{node}.log"))).unwrap();
        let mut command = Command::new(program);
        command.args(["server", "--quiet", "--address", &address]).args(disks).env_clear().envs([
            ("MINIO_ROOT_USER", USER),
            ("MINIO_ROOT_PASSWORD", PASSWORD),
            ("MINIO_UPDATE", "off"),
            ("MINIO_CALLHOME_ENABLE", "off"),
            ("MINIO_BROWSER", "off"),
            // For requests that name their bucket in the host.
            ("MINIO_DOMAIN", "s3.test"),
            // These let several nodes share one machine and one disk.
            ("MINIO_CI_CD", "1"),
            ("_MINIO_SERVER_LOCAL", &address),
        ]);
        if self.encrypts {
            let key = format!("test:{}=", "A".repeat(43));
            command.env("MINIO_KMS_SECRET_KEY", key).env("MINIO_KMS_AUTO_ENCRYPTION", "on");
        }
        command.env("HOME", self.folder.path()).stdout(log.try_clone().unwrap()).stderr(log);
        rebundle_node::die_with_parent(&mut command);
        self.servers[node] = Some(command.spawn().expect("minio starts"));
    }

    fn until_serving(&self, node: usize) {
        let store = rebundle_s3::connect(&self.access(node)).unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let probe = "probe".into();
        eventually("MinIO stores an object", || {
            runtime.block_on(async {
                store.put(&probe, "".into()).await?;
                store.delete(&probe).await
            })
        });
    }
}

impl Drop for Minio {
    fn drop(&mut self) {
        (0..self.servers.len()).for_each(|node| self.kill(node));
    }
}
