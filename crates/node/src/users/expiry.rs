//! Ends the addresses that catalogs sign with a key which the store knows no analyst by.
//!
//! Such a store cannot be told of a revocation. So an address expires within seconds by the store's
//! own clock, whatever this one says, and a revocation is confirmed only after that.

use std::collections::HashMap;
use std::time::{Duration, Instant, SystemTime};

use axum::http::Method;
use axum::http::header::DATE;
use parking_lot::Mutex;
use rebundle_s3::{Place, Presigned, WITNESS};
use tokio::time::timeout;

use super::directory::FRESH_FOR;

/// An address is used at once. A reader that comes too late asks the catalog for the bytes.
const LIFE: Duration = Duration::from_secs(5);
/// After a revocation, in which another catalog may sign once more. A store counts in whole seconds.
pub const ALL_HAVE_ENDED: Duration =
    FRESH_FOR.saturating_add(LIFE).saturating_add(Duration::from_secs(1));
const READ_EVERY: Duration = Duration::from_secs(30);
const PATIENCE: Duration = Duration::from_secs(2);

/// By endpoint: a moment here, and a time that the store's clock had reached by then.
#[derive(Default)]
pub struct StoreClocks(Mutex<HashMap<String, (Instant, SystemTime)>>);

impl StoreClocks {
    /// The life to sign an address with, for a request that came at `asked`. It counts from this
    /// machine's time, so there is none if that is too far ahead of the store's.
    pub async fn life(&self, place: &Place, http: &Presigned, asked: Instant) -> Option<Duration> {
        let known = self.0.lock().get(place.endpoint.as_str()).copied();
        let (at, time) = match known.filter(|(at, _)| at.elapsed() < READ_EVERY) {
            Some(reading) => reading,
            None => self.read(place, http).await?,
        };
        let end = time + (asked + LIFE).checked_duration_since(at)?;
        end.duration_since(SystemTime::now()).ok().filter(|life| life.as_secs() > 0)
    }

    /// Any answer has the time, also a refusal.
    async fn read(&self, place: &Place, http: &Presigned) -> Option<(Instant, SystemTime)> {
        let (url, signed) = place.request(&Method::HEAD, &format!("/{WITNESS}")).await.ok()?;
        let answer = timeout(PATIENCE, http.relay(Method::HEAD, &url, signed)).await.ok()?.ok()?;
        let date = answer.headers().get(DATE)?.to_str().ok()?;
        let reading = (Instant::now(), chrono::DateTime::parse_from_rfc2822(date).ok()?.into());
        self.0.lock().insert(place.endpoint.to_string(), reading);
        Some(reading)
    }
}
