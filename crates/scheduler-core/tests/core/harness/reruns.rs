//! Twelve reruns behind a choked catalog.

use std::cell::RefCell;
use std::rc::Rc;

use rebundle_model::api::nodes::Faults;
use rebundle_model::catalog_link::RequestBody;
use rebundle_scheduler_core::{Config, Event};

use super::scenes::uneven;
use super::{Ask, ROW_MS, World};

const TABLES: u64 = 12;
/// A task of all twelve takes this many times as long as a lone one.
const SHARED_COST: f64 = 4.3;

/// What has been sent to the catalog.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub requests: u64,
    pub commits: u64,
    /// Those commits for which the catalog had to look itself.
    pub unseen: u64,
    pub asks: u64,
}

pub struct Reruns {
    pub world: World,
    traffic: Rc<RefCell<Traffic>>,
    /// Numbers the reruns of each table.
    round: u64,
}

impl Reruns {
    /// Tables of so many `bundles`, on `slots` that together compute about `per_second` jobs.
    pub fn new(bundles: u64, slots: u64, per_second: u64) -> Self {
        let rows = (slots * TABLES * 1000 / per_second) as f64 / ROW_MS / SHARED_COST;
        let config = Config { workers_look_after: Some(256), ..Config::default() };
        let mut world =
            World::new(config, slots as usize / 16, 16, uneven(bundles, rows as u64, 1));
        world.step(Event::InspectionLinkOpened);
        let traffic = Rc::new(RefCell::new(Traffic::default()));
        let noted = Rc::clone(&traffic);
        world.on_request = Box::new(move |_, request| {
            let mut traffic = noted.borrow_mut();
            traffic.requests += 1;
            if let RequestBody::Jobs { commits, asks, seen, .. } = &request.body {
                traffic.commits += commits.len() as u64;
                traffic.unseen += (commits.len() - seen.len()) as u64;
                traffic.asks += asks.len() as u64;
            }
        });
        Self { world, traffic, round: 0 }
    }

    /// Submits all twelve at once. The first time, their tables are new.
    pub fn submit(&mut self, faults: Faults) {
        self.world.functions.row_digest = Some((self.round + 1).into());
        self.submit_unchanged(faults);
    }

    /// Likewise, but with the rows of the last.
    pub fn submit_unchanged(&mut self, faults: Faults) {
        self.world.set_faults(faults);
        self.round += 1;
        let ask = |(table, run): (u64, String)| Ask::new(&run).table(&format!("t{table}"));
        let asks = Vec::from_iter((0..).zip(self.runs()).map(ask));
        let submits = Vec::from_iter(asks.iter().map(|it| self.world.prepare(it)));
        submits.into_iter().for_each(|it| _ = self.world.call(it));
        let runs = Vec::from_iter(self.runs());
        self.world.until(|world| runs.iter().all(|run| world.find(run).is_some()));
    }

    pub fn has_ended(&self) -> bool {
        self.runs().all(|run| self.world.status(&run).state.has_ended())
    }

    /// Since the last call.
    pub fn take_traffic(&self) -> Traffic {
        self.traffic.take()
    }

    pub fn runs(&self) -> impl Iterator<Item = String> + use<> {
        let round = self.round;
        (0..TABLES).map(move |table| format!("r{round}_{table}"))
    }
}
