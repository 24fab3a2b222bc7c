//! SeaweedFS on loopback ports: an S3 server that verifies MD5, and ignores CRC-64/NVME.

use std::fs::{self, File};
use std::process::{Child, Command};

use object_store::ObjectStoreExt;
use rebundle_model::connection::{KeyPair, StoreAccess};
use rebundle_node::ports::Port;
use reqwest::Method;
use tempfile::TempDir;

use crate::{eventually, signed_request};

const BUCKET: &str = "rebundle";
const PORTS: [&str; 8] = [
    "s3.port",
    "s3.port.grpc",
    "master.port",
    "master.port.grpc",
    "volume.port",
    "volume.port.grpc",
    "filer.port",
    "filer.port.grpc",
];

pub struct Seaweed {
    server: Child,
    ports: [Port; 8],
    _folder: TempDir,
}

impl Seaweed {
    /// Returns once it can store an object. It dies with the calling thread.
    pub fn start() -> Self {
        let program = std::env::var_os("REBUNDLE_TEST_SEAWEEDFS").expect(
            "REBUNDLE_TEST_SEAWEEDFS names the weed binary; the README's test command sets it",
        );
        let folder = TempDir::with_prefix("rebundle-seaweedfs-").unwrap();
        let identity = |name: &str, actions: &[&str]| {
            let credentials = [serde_json::json!({"accessKey": name, "secretKey": name})];
            serde_json::json!({"name": name, "credentials": credentials, "actions": actions})
        };
        let identities = [identity("writer", &["Admin"]), identity("reader", &["Read", "List"])];
        let keys = serde_json::json!({"identities": identities});
        fs::write(folder.path().join("keys.json"), keys.to_string()).unwrap();

        let ports = PORTS.map(|_| Port::reserve(None).unwrap());
        let flags =
            PORTS.iter().zip(&ports).map(|(flag, it)| format!("-{flag}={}", it.address.port()));
        let mut command = Command::new(program);
        command
            .args(["server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.peers=none"])
            .args(["-master.telemetry=false", "-master.volumeSizeLimitMB=64", "-volume.max=100"])
            .args(["-volume.minFreeSpace=100MiB", "-filer.localSocket=filer.sock"])
            .args(["-s3", "-s3.config=keys.json", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock"])
            .args(flags);
        let log = File::create(folder.path().join("log")).unwrap();
        command.current_dir(folder.path()).env_clear().env("HOME", folder.path());
        command.stdout(log.try_clone().unwrap()).stderr(log);
        rebundle_node::die_with_parent(&mut command);
        let seaweed =
            Self { server: command.spawn().expect("weed starts"), ports, _folder: folder };

        let access = seaweed.access();
        eventually("SeaweedFS makes a bucket", || {
            signed_request(&access, "s3", Method::PUT, BUCKET, "")
        });
        let (store, probe) = (rebundle_s3::connect(&access).unwrap(), "probe".into());
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        eventually("SeaweedFS stores an object", || {
            runtime.block_on(async {
                store.put(&probe, "probe".into()).await?;
                store.delete(&probe).await
            })
        });
        seaweed
    }

    pub fn access(&self) -> StoreAccess {
        let (endpoint, region, bucket) = (self.ports[0].url(), "us-east-1".into(), BUCKET.into());
        keys_of("writer").to(&StoreAccess { endpoint, region, bucket, ..StoreAccess::default() })
    }

    pub fn read_only_keys(&self) -> KeyPair {
        keys_of("reader")
    }
}

fn keys_of(name: &str) -> KeyPair {
    KeyPair { access_key: name.into(), secret_key: name.to_owned().into(), ..KeyPair::default() }
}

impl Drop for Seaweed {
    fn drop(&mut self) {
        let _ = self.server.kill();
        let _ = self.server.wait();
        // No option moves these into its folder.
        for (flag, port) in PORTS.iter().zip(&self.ports) {
            if let Some(part) = flag.strip_suffix(".port.grpc") {
                let socket = format!("/tmp/seaweedfs-{part}-grpc-{}.sock", port.address.port());
                let _ = fs::remove_file(socket);
            }
        }
    }
}
