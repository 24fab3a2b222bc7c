//! Which uploads get a copy, on a virtual clock.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use itertools::Itertools;
use object_store::aws::AmazonS3;
use object_store::client::HttpResponse;

use super::*;
use crate::mock;

const PROMPT: Duration = Duration::from_millis(50);
const NEVER: Duration = Duration::from_hours(1);

struct Slot {
    racer: Racer,
    client: AmazonS3,
    sent: Arc<Mutex<Vec<String>>>,
}

impl Slot {
    /// The store answers after the time that is given for an upload's number and its try.
    fn new(time: fn(usize, usize) -> Duration) -> Self {
        let sent = Arc::new(Mutex::new(Vec::new()));
        let keys = Arc::clone(&sent);
        let client = mock::client(move |request| {
            let key = request.uri().path();
            keys.lock().push(key.to_owned());
            let (nth, upload) = key.split('/').rev().flat_map(str::parse).next_tuple().unwrap();
            async move {
                sleep(time(upload, nth)).await;
                let mut reply = HttpResponse::new(Bytes::new().into());
                reply.headers_mut().insert("etag", "1".parse().unwrap());
                reply
            }
        });
        Self { racer: Racer::default(), client, sent }
    }

    /// Uploads a dozen files at once, so many times. Gives the keys that count, and how many were sent.
    async fn upload(&self, dozens: usize) -> (Vec<String>, usize) {
        let body = PutPayload::from(vec![0; 500_000]);
        let upload = async |upload| {
            let keys = (0..).map(|nth| Path::from(format!("{upload}/{nth}")));
            self.racer.create(&self.client, keys, body.clone()).await.unwrap().0.to_string()
        };
        let mut keys = Vec::new();
        for dozen in 0..dozens {
            keys.extend(join_all((12 * dozen..12 * (dozen + 1)).map(upload)).await);
        }
        let sent = self.sent.lock();
        assert!(sent.iter().all_unique(), "a key was sent twice");
        (keys, sent.len())
    }
}

#[tokio::test(start_paused = true)]
async fn uploads_leave_a_dead_machine_within_a_second_for_each_try_that_meets_it() {
    let slot =
        Slot::new(|upload, nth| if nth < [0, 0, 1, 0, 0, 2][upload % 6] { NEVER } else { PROMPT });
    let began = Instant::now();
    let (keys, sent) = slot.upload(20).await;
    assert_eq!(keys[..6], ["0/0", "1/0", "2/1", "3/0", "4/0", "5/2"]);
    assert_eq!(sent, 20 * 18);
    assert!(began.elapsed() < 20 * Duration::from_millis(2200), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_lone_upload_that_hangs_takes_another_key_after_two_seconds() {
    let (slot, began) = (Slot::new(|_, nth| if nth == 0 { NEVER } else { PROMPT }), Instant::now());
    let keys = (0..).map(|nth| Path::from(format!("0/{nth}")));
    let (key, _) = slot.racer.create(&slot.client, keys, "rows".into()).await.unwrap();
    assert_eq!((key.as_ref(), began.elapsed().as_secs()), ("0/1", 2));
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_slow_for_all_gets_one_copy() {
    let (_, sent) = Slot::new(|_, _| Duration::from_secs(10)).upload(20).await;
    assert_eq!(sent, 20 * 12 + 1);
}

#[tokio::test(start_paused = true)]
async fn copies_that_gain_nothing_soon_stop() {
    let slot = Slot::new(|upload, _| if upload % 2 == 0 { PROMPT } else { Duration::from_secs(2) });
    let (_, sent) = slot.upload(20).await;
    // Of the 120 that are late: six at once, and three for the 40 s.
    assert_eq!(sent, 20 * 12 + 9);
}
