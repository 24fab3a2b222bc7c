//! Gives up on a request that has gone silent, but not on an upload that is merely slow.
//!
//! The HTTP client's read timeout runs from the start of a request until its reply begins. So it
//! counts the time to send the body, and on a slow line a large part could never be uploaded.

use std::time::Duration;

use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};

/// A large read may take as long as it keeps moving.
const SILENCE: Duration = Duration::from_secs(30);
/// An upload that is slower than this many bytes a second counts as stuck.
const SLOWEST_UPLOAD: usize = 64 << 10;
/// Only a backstop: each upload has its own, shorter deadline.
const LONGEST_UPLOAD: Duration = Duration::from_hours(1);

/// A connection keeps a buffer as large as its largest reply. So reads of more than this have a pool
/// of their own, or each of the hundreds that small reads open would swell in its turn.
const SMALL_READ_BYTES: u64 = 32 << 10;

#[derive(Debug)]
pub struct Connector;

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let connect =
            |wait| ReqwestConnector::default().connect(&options.clone().with_read_timeout(wait));
        Ok(HttpClient::new(Clients {
            brisk: connect(SILENCE)?,
            bulky: connect(SILENCE)?,
            patient: connect(LONGEST_UPLOAD)?,
        }))
    }
}

#[derive(Debug)]
struct Clients {
    brisk: HttpClient,
    bulky: HttpClient,
    patient: HttpClient,
}

#[async_trait::async_trait]
impl HttpService for Clients {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let sending =
            Duration::from_secs((request.body().content_length() / SLOWEST_UPLOAD) as u64);
        if sending.is_zero() {
            let is_large = range_bytes(&request).is_some_and(|bytes| bytes > SMALL_READ_BYTES);
            return if is_large { &self.bulky } else { &self.brisk }.execute(request).await;
        }
        let reply = tokio::time::timeout(SILENCE + sending, self.patient.execute(request)).await;
        reply.map_err(|elapsed| HttpError::new(HttpErrorKind::Timeout, elapsed))?
    }
}

fn range_bytes(request: &HttpRequest) -> Option<u64> {
    let range = request.headers().get("range")?.to_str().ok()?.strip_prefix("bytes=")?;
    let (first, last) = range.split_once('-')?;
    (last.parse::<u64>().ok()? + 1).checked_sub(first.parse().ok()?)
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpListener;

    use object_store::ObjectStoreExt;
    use rebundle_model::connection::StoreAccess;

    use super::*;

    #[tokio::test]
    async fn a_large_upload_may_take_longer_than_silence_may_last() {
        const BYTES: usize = 16 << 20;
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let store = crate::connect(&StoreAccess {
            endpoint: format!("http://{}", listener.local_addr().unwrap()),
            access_key: "key".into(),
            secret_key: String::from("secret").into(),
            session_token: None,
            region: "us-east-1".into(),
            bucket: "bucket".into(),
        });
        let slow_line = async {
            let accept = tokio::task::spawn_blocking(move || {
                let (mut socket, _) = listener.accept().unwrap();
                socket.read_exact(&mut [0; 1]).unwrap();
                socket
            });
            let mut socket = accept.await.unwrap();
            tokio::time::pause();
            tokio::time::advance(2 * SILENCE).await;
            tokio::time::resume();
            let answer = move || {
                std::io::copy(&mut (&socket).take(BYTES as u64), &mut std::io::sink()).unwrap();
                let reply = b"HTTP/1.1 200 OK\r\nETag: \"1\"\r\nContent-Length: 0\r\n\r\n";
                socket.write_all(reply).map(|()| socket)
            };
            tokio::task::spawn_blocking(answer).await
        };
        let (store, path) = (store.unwrap(), "part".into());
        let (put, _still_open) = tokio::join!(store.put(&path, vec![0; BYTES].into()), slow_line);
        put.unwrap();
    }
}
