//! Refuses values that parse but cannot work.

use std::time::Duration;

use bytesize::ByteSize;
use rebundle_model::connection::is_loopback;
use tracing_subscriber::filter::{LevelFilter, Targets};
use url::Url;

use crate::Halt;
use crate::{KeyPair, Settings};

const MIN_LEASE: Duration = Duration::from_millis(100);
const MAX_SLOTS: u32 = 4096;
const MIN_SLOT_SCRATCH: ByteSize = ByteSize::mib(16);
const MIN_SLOT_MEMORY: ByteSize = ByteSize::mib(128);

pub(crate) fn require(holds: bool, key: &str, must: &str, hint: &str) -> Result<(), Halt> {
    if holds { Ok(()) } else { Err(Halt::new(format!("the setting `{key}` must {must}"), hint)) }
}

impl Settings {
    pub fn validate(&self) -> Result<(), Halt> {
        self.validate_limits()?;
        self.validate_network()?;
        self.validate_stores()?;
        self.validate_external_catalogs()?;
        // A bare word that is no level would be taken for a module, and silence all the others.
        let is_directive = |part: &str| match part.contains('=') {
            true => part.parse::<Targets>().is_ok(),
            false => part.parse::<LevelFilter>().is_ok(),
        };
        require(
            self.log.level.split(',').all(is_directive),
            "log.level",
            "be error, warn, info, debug or trace",
            "a module can have its own, as in `info,rebundle_scheduler=debug`",
        )
    }

    fn validate_limits(&self) -> Result<(), Halt> {
        let Self { scheduler, catalog, worker, .. } = self;
        for (key, zero) in [
            ("scheduler.max_active", scheduler.max_active == Some(0)),
            ("scheduler.max_runs_per_user", scheduler.max_runs_per_user == 0),
            ("scheduler.task_timeout", scheduler.task_timeout.is_zero()),
            ("scheduler.sample_time", scheduler.sample_time.is_zero()),
            ("catalog.gc_interval", catalog.gc_interval.is_zero()),
        ] {
            require(!zero, key, "be more than zero", "leave it out to get the default")?;
        }
        require(
            scheduler.lease >= MIN_LEASE,
            "scheduler.lease",
            &format!("be at least {MIN_LEASE:?}"),
            "the default is \"10s\"",
        )?;
        require(
            (1..=MAX_SLOTS).contains(&worker.slots),
            "worker.slots",
            &format!("be from 1 to {MAX_SLOTS}"),
            "leave it out to get one slot per core, as memory allows",
        )?;
        require(
            worker.slot_scratch >= MIN_SLOT_SCRATCH,
            "worker.slot_scratch",
            &format!("be at least {MIN_SLOT_SCRATCH}"),
            "give it a unit, as in \"64GiB\"",
        )?;
        require(
            worker.slot_memory >= MIN_SLOT_MEMORY,
            "worker.slot_memory",
            &format!("be at least {MIN_SLOT_MEMORY}"),
            "give it a unit, as in \"512MiB\"",
        )
    }

    fn validate_stores(&self) -> Result<(), Halt> {
        match &self.read_only_store {
            None => {}
            Some(KeyPair { role_arn: role @ Some(_), .. }) => require(
                *role != self.store.role_arn,
                "read_only_store.role_arn",
                "differ from `store.role_arn`",
                "analysts read with this role, so make one that can only read",
            )?,
            Some(KeyPair { access_key, secret_key, .. }) => {
                for (key, text) in
                    [("access_key", &**access_key), ("secret_key", secret_key.expose())]
                {
                    if text.is_empty() {
                        return Err(Halt::new(
                            format!("the setting `read_only_store.{key}` is missing"),
                            "put both keys, or a `role_arn`, in the file that `--config` names",
                        ));
                    }
                }
                require(
                    *access_key != self.store.access_key,
                    "read_only_store.access_key",
                    "differ from `store.access_key`",
                    "analysts receive these keys, so make a pair that can only read",
                )?;
            }
        }
        for (name, source) in &self.store.source_buckets {
            let key = format!("store.source_buckets.{name}");
            require(
                *name != self.store.bucket,
                &key,
                "name another bucket than `store.bucket`",
                "the cluster's own bucket is reached as `[store]` says",
            )?;
            require(
                !source.anonymous || source.role_arn.is_none() && !source.requester_pays,
                &key,
                "not have `anonymous` beside `role_arn` or `requester_pays`",
                "those need signed requests, so remove `anonymous`",
            )?;
        }
        Ok(())
    }

    fn validate_network(&self) -> Result<(), Halt> {
        const OPT_OUT: &str = "or on a network that you trust set `tls.allow_plaintext = true`, \
            as `init --allow-plaintext` does";
        let tls = &self.tls;
        require(
            tls.certificate.is_some() == tls.key.is_some(),
            "tls.certificate",
            "come with `tls.key`",
            "set both, or neither",
        )?;
        require(
            self.listen.ip().is_loopback() || tls.certificate.is_some() || tls.allow_plaintext,
            "listen",
            "be a loopback address on a node without TLS",
            &format!("set `tls.certificate` and `tls.key`, {OPT_OUT}"),
        )?;
        require(
            self.token.as_ref().is_none_or(|it| it.expose().bytes().all(|b| b.is_ascii_graphic())),
            "token",
            "have no space or line break in it",
            "copy it again from the file that `rebundle init` wrote",
        )?;
        if let Some(url) = &self.advertise {
            base_url("advertise", url)?;
        }
        let require_tls = |key, url: Url| {
            require(
                url.scheme() != "http" || is_loopback(&url) || tls.allow_plaintext,
                key,
                "use https beyond loopback",
                &format!("write `https://` in place of `http://`, {OPT_OUT}"),
            )
        };
        for (key, urls) in [("schedulers", &self.schedulers), ("catalogs", &self.catalogs)] {
            urls.iter().try_for_each(|url| require_tls(key, base_url(key, url)?))?;
        }
        for (key, store) in
            [("store.endpoint", &self.store), ("state_store.endpoint", self.state_access())]
        {
            // The store's client explains an endpoint that is no URL.
            Url::parse(&store.endpoint).map_or(Ok(()), |url| require_tls(key, url))?;
        }
        for endpoint in self.store.source_buckets.values().filter_map(|it| it.endpoint.as_ref()) {
            let key = "store.source_buckets.NAME.endpoint";
            Url::parse(endpoint).map_or(Ok(()), |url| require_tls(key, url))?;
        }
        Ok(())
    }
}

/// Parses a node's address: a scheme, a host and perhaps a port.
pub fn base_url(key: &str, text: &str) -> Result<Url, Halt> {
    let is_base = |url: &Url| matches!(url.scheme(), "http" | "https") && url.path() == "/";
    Url::parse(text).ok().filter(is_base).ok_or_else(|| {
        Halt::new(
            format!("{text:?} in `{key}` is not a node's URL"),
            "write it like `https://scheduler-1.example.com:7410`",
        )
    })
}
