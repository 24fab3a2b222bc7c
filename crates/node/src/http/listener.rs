//! A node's listening socket, with or without TLS.

use std::io;
use std::net::SocketAddr;

use anyhow::Context;
use axum::Router;
use axum_server::Handle;
use axum_server::accept::NoDelayAcceptor;
use axum_server::tls_rustls::{RustlsAcceptor, RustlsConfig};
use rebundle_settings::host;
use tokio::net::{TcpListener, TcpSocket};

use crate::Settings;

/// After a takeover, every worker connects at once. The kernel may lower this.
const BACKLOG: u32 = 16_384;

pub(crate) struct Listener {
    socket: TcpListener,
    pub tls: Option<crate::tls::Server>,
    /// Where others reach it.
    pub url: String,
}

impl Listener {
    pub fn bind(settings: &Settings) -> anyhow::Result<Self> {
        let tls = crate::tls::server(&settings.tls)?;
        host::allow_many_connections();
        let socket = listen(settings.listen)
            .with_context(|| format!("cannot listen on {}", settings.listen))?;
        let scheme = if tls.is_some() { "https" } else { "http" };
        let url = match (&settings.advertise, socket.local_addr()?) {
            (Some(url), _) => url.trim_end_matches('/').to_owned(),
            (None, bound) if bound.ip().is_unspecified() => {
                format!("{scheme}://{}:{}", host::host_name(), bound.port())
            }
            (None, bound) => format!("{scheme}://{bound}"),
        };
        Ok(Self { socket, tls, url })
    }

    /// Serves until `handle` shuts it down.
    pub async fn serve(self, router: Router, handle: Handle<SocketAddr>) -> io::Result<()> {
        let server = axum_server::Server::from_listener(self.socket).handle(handle);
        let service = router.into_make_service();
        match self.tls {
            Some(crate::tls::Server { config, .. }) => {
                let tls = RustlsAcceptor::new(RustlsConfig::from_config(config));
                server.acceptor(tls.acceptor(NoDelayAcceptor)).serve(service).await
            }
            None => server.acceptor(NoDelayAcceptor).serve(service).await,
        }
    }
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // A restarted node must get its port back while its old connections linger.
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}
