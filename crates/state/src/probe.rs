//! A standby's check that the lease's holder is running, which does not depend on the store.
//!
//! It connects, and hangs up its own side at once. Any server then hangs up too, with TLS or
//! without. The machine of a paused process accepts the connection, but nothing closes it.

use std::io::ErrorKind;
use std::time::Duration;

use futures::FutureExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;
use url::Url;

/// After this long, another connection is tried.
const PATIENCE: Duration = Duration::from_secs(10);

enum Answer {
    HungUp,
    Refused,
    Nothing,
}

pub(crate) struct Probe {
    url: String,
    asking: AbortOnDropHandle<Answer>,
    /// The machine says that nothing listens there.
    pub is_refused: bool,
    /// Polls since its last answer. None if it never gave one, as it may just be out of reach.
    pub silent_polls: Option<u32>,
}

impl Probe {
    pub fn new(url: &str) -> Self {
        Self { url: url.into(), asking: ask(url), is_refused: false, silent_polls: None }
    }

    pub fn url(&self) -> &str {
        &self.url
    }

    /// Takes the answer if there is one, and then asks again.
    pub fn poll(&mut self) {
        self.silent_polls = self.silent_polls.map(|polls| polls + 1);
        let Some(answer) = (&mut self.asking).now_or_never() else { return };
        self.asking = ask(&self.url);
        self.is_refused = matches!(answer, Ok(Answer::Refused));
        if matches!(answer, Ok(Answer::HungUp)) {
            self.silent_polls = Some(0);
        }
    }
}

fn ask(url: &str) -> AbortOnDropHandle<Answer> {
    let address = Url::parse(url)
        .ok()
        .and_then(|url| Some(format!("{}:{}", url.host_str()?, url.port_or_known_default()?)));
    let ask = async move {
        let Some(address) = address else { return Answer::Nothing };
        match TcpStream::connect(address).await {
            Ok(mut socket) => {
                // A reset, or an alert of TLS, is as good a sign of life.
                let _ = socket.shutdown().await;
                let _ = socket.read(&mut [0]).await;
                Answer::HungUp
            }
            Err(error) if error.kind() == ErrorKind::ConnectionRefused => Answer::Refused,
            Err(_) => Answer::Nothing,
        }
    };
    let answer = timeout(PATIENCE, ask).map(|answer| answer.unwrap_or(Answer::Nothing));
    AbortOnDropHandle::new(tokio::spawn(answer))
}
