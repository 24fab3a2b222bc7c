//! Just enough of S3 for a slot and `query`, in memory. On a few dozen rows, signatures and syncs
//! would cost as much as the queries.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::Result;
use axum::Router;
use axum::body::Bytes;
use axum::extract::{Path, State};
use axum::http::header::{CONTENT_RANGE, ETAG, LAST_MODIFIED, RANGE};
use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use axum::routing::get;
use axum::serve::ListenerExt;
use parking_lot::Mutex;
use tokio::net::TcpListener;

/// By key, in any bucket.
pub type Objects = Arc<Mutex<HashMap<String, Bytes>>>;

static PARQUET_READS: AtomicU64 = AtomicU64::new(0);

/// So far, in this process.
pub fn parquet_reads() -> u64 {
    PARQUET_READS.load(Relaxed)
}

/// Serves on a thread of its own. Gives the endpoint.
pub fn serve(objects: Objects) -> Result<String> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0"))?;
    let endpoint = format!("http://{}", listener.local_addr()?);
    let routes = Router::new().route("/{bucket}/{*key}", get(read).put(write)).with_state(objects);
    let listener = listener.tap_io(|stream| drop(stream.set_nodelay(true)));
    std::thread::spawn(move || runtime.block_on(axum::serve(listener, routes).into_future()));
    Ok(endpoint)
}

async fn write(
    State(objects): State<Objects>,
    Path((_, key)): Path<(String, String)>,
    body: Bytes,
) -> impl IntoResponse {
    objects.lock().insert(key, body);
    [(ETAG, "\"1\"")]
}

async fn read(
    State(objects): State<Objects>,
    Path((_, key)): Path<(String, String)>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, StatusCode> {
    let object = objects.lock().get(&key).cloned().ok_or(StatusCode::NOT_FOUND)?;
    PARQUET_READS.fetch_add(object.starts_with(b"PAR1").into(), Relaxed);
    let range = || {
        let (first, last) =
            headers.get(RANGE)?.to_str().ok()?.strip_prefix("bytes=")?.split_once('-')?;
        Some((first.parse().ok()?, last.parse::<usize>().ok()?.min(object.len() - 1)))
    };
    let (first, last): (usize, usize) = range().ok_or(StatusCode::BAD_REQUEST)?;
    let headers = [
        (CONTENT_RANGE, format!("bytes {first}-{last}/{}", object.len())),
        (ETAG, "\"1\"".into()),
        (LAST_MODIFIED, "Mon, 01 Jan 2024 00:00:00 GMT".into()),
    ];
    Ok((StatusCode::PARTIAL_CONTENT, headers, object.slice(first..=last)))
}
