//! Serves the private bucket's connections on threads of their own.
//!
//! A runtime takes its tasks in turn, so each step of a write to the cluster's state would wait behind
//! all the uploads under way, and every run waits for a dozen such writes in a row.
//! See `journal/serial-trips.md`.

use std::io;
use std::net::SocketAddr;

use axum::Router;
use axum::serve::{Listener, ListenerExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;

const PRIVATE_THREADS: usize = 4;
/// More than a method and a bucket's name.
const PEEKED_BYTES: usize = 128;

type Connection = (std::net::TcpStream, SocketAddr);

/// The connections that were sorted into one lane.
struct Lane {
    address: SocketAddr,
    connections: mpsc::UnboundedReceiver<Connection>,
}

/// A connection's first request decides, since a node has a client apart for its state. Either lane
/// answers any request.
pub async fn serve(
    listener: TcpListener,
    routes: Router,
    private: Option<String>,
) -> io::Result<()> {
    let mut listener = listener.tap_io(|socket| {
        // It fails only on a socket that has closed already.
        let _ = socket.set_nodelay(true);
    });
    let Some(private) = private else { return axum::serve(listener, routes).await };
    let address = listener.local_addr()?;
    let [(to_common, common), (to_own, own)] = [(); 2].map(|()| {
        let (sender, connections) = mpsc::unbounded_channel();
        (sender, Lane { address, connections })
    });
    let (_serving, stopped) = tokio::sync::oneshot::channel::<()>();
    let own = axum::serve(own, routes.clone()).into_future();
    std::thread::Builder::new().name("private-bucket".into()).spawn(move || {
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime = runtime.worker_threads(PRIVATE_THREADS).enable_all().build();
        let runtime = runtime.expect("the private bucket's threads cannot be started");
        runtime.spawn(own);
        let _dropped = runtime.block_on(stopped);
    })?;
    let sort = async {
        loop {
            let (socket, peer) = listener.accept().await;
            let (to_common, to_own, private) = (to_common.clone(), to_own.clone(), private.clone());
            tokio::spawn(async move {
                let mut start = [0; PEEKED_BYTES];
                let length = socket.peek(&mut start).await?;
                let is_private = bucket_in(&start[..length]) == Some(private.as_bytes());
                let lane = if is_private { to_own } else { to_common };
                let _has_stopped = lane.send((socket.into_std()?, peer));
                io::Result::Ok(())
            });
        }
    };
    tokio::select! {
        outcome = axum::serve(common, routes).into_future() => outcome,
        outcome = sort => outcome,
    }
}

fn bucket_in(request: &[u8]) -> Option<&[u8]> {
    request.split(|it| *it == b' ').nth(1)?.split(|it| b"/?".contains(it)).nth(1)
}

impl Listener for Lane {
    type Io = TcpStream;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (TcpStream, SocketAddr) {
        while let Some((socket, peer)) = self.connections.recv().await {
            if let Ok(socket) = TcpStream::from_std(socket) {
                return (socket, peer);
            }
        }
        std::future::pending().await
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(self.address)
    }
}
