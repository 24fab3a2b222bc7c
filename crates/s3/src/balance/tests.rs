//! Where requests go, on a virtual clock.

use std::sync::atomic::AtomicU64;

use bytes::Bytes;
use futures::future::join_all;
use itertools::Itertools;
use tokio::time::sleep;

use super::*;

const USUAL_MS: u64 = 20;

#[derive(Debug)]
struct Machine {
    ms: AtomicU64,
    status: u16,
    served: AtomicUsize,
}

#[derive(Debug)]
struct Address(Arc<Machine>);

#[async_trait::async_trait]
impl HttpService for Address {
    async fn call(&self, _: HttpRequest) -> Result<HttpResponse, HttpError> {
        self.0.served.fetch_add(1, Relaxed);
        sleep(Duration::from_millis(self.0.ms.load(Relaxed))).await;
        let mut reply = HttpResponse::new(Bytes::new().into());
        *reply.status_mut() = self.0.status.try_into().unwrap();
        Ok(reply)
    }
}

struct Store {
    machines: Vec<Arc<Machine>>,
    balancer: Balancer,
    opened: Arc<AtomicUsize>,
}

impl Store {
    /// Each machine answers after so many milliseconds, with that status.
    fn of(machines: impl IntoIterator<Item = (u64, u16)>) -> Self {
        let machine = |(ms, status): (u64, _)| Machine { ms: ms.into(), status, served: 0.into() };
        let machines = machines.into_iter().map(machine).map(Arc::new).collect_vec();
        let (all, opened) = (machines.clone(), Arc::new(AtomicUsize::new(0)));
        let (count, addresses) = (Arc::clone(&opened), Arc::new(all.len().into()));
        let open = move |turn: usize| {
            count.fetch_add(1, Relaxed);
            Ok(HttpClient::new(Address(Arc::clone(&all[turn % all.len()]))))
        };
        Self { machines, balancer: Balancer::new(Box::new(open), addresses).unwrap(), opened }
    }

    /// Each machine's share of the requests that so many streams make in half a minute.
    async fn shares(&self, streams: usize) -> Vec<f64> {
        let end = Instant::now() + Duration::from_secs(30);
        let stream = async |_| {
            while Instant::now() < end {
                self.balancer.call(HttpRequest::new(HttpRequestBody::empty())).await.unwrap();
            }
        };
        join_all((0..streams).map(stream)).await;
        let served = self.machines.iter().map(|it| it.served.swap(0, Relaxed)).collect_vec();
        served.iter().map(|it| *it as f64 / served.iter().sum::<usize>() as f64).collect()
    }
}

#[tokio::test(start_paused = true)]
async fn slow_machines_get_hardly_any_requests_even_if_the_first_few_are_all_slow() {
    for streams in [1, 8, 32] {
        let store = Store::of((0..20).map(|it| (USUAL_MS * if it < 3 { 10 } else { 1 }, 200)));
        let slow: f64 = store.shares(streams).await[..3].iter().sum();
        assert!(slow < 0.01, "{slow} of {streams} streams' requests");
    }
}

#[tokio::test(start_paused = true)]
async fn a_machine_that_refuses_at_once_draws_no_requests() {
    let store = Store::of([(1, 503), (USUAL_MS, 200), (USUAL_MS, 200)]);
    assert!(store.shares(4).await[0] < 0.01);
}

#[tokio::test(start_paused = true)]
async fn a_machine_that_has_recovered_is_used_again() {
    let store = Store::of([(50 * USUAL_MS, 200), (USUAL_MS, 200)]);
    assert!(store.shares(4).await[0] < 0.01);
    store.machines[0].ms.store(USUAL_MS, Relaxed);
    assert!(store.shares(4).await[0] > 0.4);
}

#[tokio::test(start_paused = true)]
async fn a_busy_process_spreads_over_many_machines_and_trades_none_that_is_as_quick() {
    let store = Store::of([(USUAL_MS, 200); 32]);
    assert!(store.shares(256).await.iter().all(|share| *share < 0.05));
    assert_eq!(store.opened.load(Relaxed), 32);
}

#[tokio::test(start_paused = true)]
async fn one_address_has_one_client() {
    let store = Store::of([(USUAL_MS, 503)]);
    store.shares(64).await;
    assert_eq!(store.opened.load(Relaxed), 1);
}

const NEVER_MS: u64 = 3_600_000;

#[tokio::test(start_paused = true)]
async fn a_machine_that_has_fallen_silent_gets_no_more_while_its_request_hangs() {
    let store = Store::of([(USUAL_MS - 5, 200), (USUAL_MS, 200), (USUAL_MS, 200), (USUAL_MS, 200)]);
    let call = || store.balancer.call(HttpRequest::new(HttpRequestBody::empty()));
    store.shares(1).await;
    store.machines[0].ms.store(NEVER_MS, Relaxed);
    let mut hanging = Box::pin(call());
    timeout(Duration::from_millis(200), &mut hanging).await.unwrap_err();
    timeout(Duration::from_secs(1), join_all((0..12).map(|_| call()))).await.unwrap();
    assert_eq!(store.machines[0].served.load(Relaxed), 1);
}

#[tokio::test(start_paused = true)]
async fn no_part_goes_to_a_machine_that_has_never_answered() {
    for frozen in 0..8 {
        let ms = |it| if it == frozen { NEVER_MS } else { USUAL_MS << it };
        let store = Store::of((0..8).map(|it| (ms(it), 200)));
        for _ in 0..1000 {
            let mut part = HttpRequest::new(HttpRequestBody::empty());
            *part.method_mut() = "PUT".parse().unwrap();
            *part.uri_mut() = "https://store.test/key?uploadId=1".parse().unwrap();
            timeout(Duration::from_secs(30), store.balancer.call(part)).await.unwrap().unwrap();
        }
        assert!(store.machines[frozen].served.load(Relaxed) > 0);
    }
}

#[test]
fn each_of_very_many_addresses_has_time_to_connect() {
    let rotation = Rotation { seed: 7, turn: 0, addresses: Arc::default() };
    let tried = rotation.arrange((1..=184).map(|it| IpAddr::from([127, 0, 0, it])).collect());
    assert!(crate::CONNECT_TIMEOUT / tried.len() as u32 > Duration::from_millis(500));
    assert_eq!(rotation.addresses.load(Relaxed), 184);
}

#[test]
fn each_turn_leads_with_its_own_address_however_they_are_listed() {
    let listed = (1..=5).map(|it| IpAddr::from([127, 0, 0, it])).collect_vec();
    let rotation = |turn| Rotation { seed: 7, turn, addresses: Arc::default() };
    let orders = (0..5).map(|turn| rotation(turn).arrange(listed.clone())).collect_vec();
    assert!(orders.iter().map(|it| it[0]).all_unique());
    assert!(orders.iter().all(|it| it.iter().sorted().eq(&listed)));
    assert_eq!(rotation(3).arrange(listed.into_iter().rev().collect()), orders[3]);
}

#[tokio::test(start_paused = true)]
async fn no_part_goes_to_a_hung_machine_among_so_few_that_each_trade_brings_it_back() {
    for (machines, hung) in [(2, 0), (2, 1), (3, 0), (3, 1), (3, 2), (4, 3)] {
        let store =
            Store::of((0..machines).map(|it| (if it == hung { NEVER_MS } else { 500 }, 200)));
        for _ in 0..50 {
            let mut part = HttpRequest::new(vec![0; 1 << 20].into());
            *part.method_mut() = "PUT".parse().unwrap();
            *part.uri_mut() = "https://store.test/key?uploadId=1".parse().unwrap();
            timeout(Duration::from_secs(30), store.balancer.call(part)).await.unwrap().unwrap();
        }
    }
}
