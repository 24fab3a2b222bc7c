//! The start of a term: the stored records are all that a scheduler inherits.

use std::collections::{BTreeMap, BTreeSet};

use rebundle_model::state::Record;
use rebundle_model::time::Now;
use rebundle_model::{Epoch, RunId, Tick};

use crate::commits::CatalogLink;
use crate::outbox::Outbox;
use crate::panics::{Panicked, Panics};
use crate::run::{Phase, Run};
use crate::runs::{Calls, RecentWrites};
use crate::stored::{self, Corrupt, Header};
use crate::work::{Arrivals, Fleet, Heat, Inspections, Scans, Sources};
use crate::{Config, Rare, Scheduler};

impl Scheduler {
    /// `records` are those under [`stored::LIVE`] and under [`stored::unfinished_prefixes`].
    pub fn recover(
        config: Config,
        epoch: Epoch,
        now: Now,
        records: Vec<Record>,
    ) -> Result<Self, Corrupt> {
        Ok(Self::try_recover(config, epoch, now, records)?.expect("no run's recovery panics"))
    }

    pub fn try_recover(
        config: Config,
        epoch: Epoch,
        now: Now,
        mut records: Vec<Record>,
    ) -> Result<Result<Self, Panicked>, Corrupt> {
        records.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        let live = under(&records, stored::LIVE);
        let mut scheduler = Self {
            epoch,
            serial: 0,
            now,
            awake: Tick(0),
            wake: now.tick,
            next_sweep: now.tick,
            out: Outbox::default(),
            panics: Panics::recover(live, now.wall)?,
            runs: Default::default(),
            active: BTreeSet::new(),
            queue_changed: true,
            resuming: BTreeMap::new(),
            ended: BTreeMap::new(),
            recent_writes: RecentWrites::default(),
            calls: Calls::default(),
            sources: Sources::default(),
            heat: Heat::recover(stored::decode_under(stored::HEAT, live)?),
            scans: Scans::default(),
            arrivals: Arrivals::default(),
            fleet: Fleet::expecting(stored::decode_under(stored::WORKERS, live)?, config.lease),
            inspections: Inspections::default(),
            catalog: CatalogLink::new(now.tick),
            config,
        };
        for mut header in stored::decode_under::<Header>(stored::LIVE_RUNS, live)? {
            header.revision = header.revision.max(epoch.first_revision());
            if header.summary.is_some() {
                scheduler.recover_ended(header);
            } else {
                let own = under(&records, &stored::run_prefix(&header.run));
                let (spec, jobs) = stored::decode_run(&header.run, own)?;
                let run = Run::new(header, spec, jobs, now.tick);
                let id = run.id().clone();
                scheduler.runs.insert_sorted(id.clone(), run);
                if scheduler.panics.is_parked(&id) {
                    scheduler.park(&id);
                } else if let Err(panicked) =
                    scheduler.catching(|it| it.for_run(id.clone(), |it| it.recover_unfinished(&id)))
                {
                    return Ok(Err(panicked));
                }
            }
        }
        Ok(Ok(scheduler))
    }

    fn recover_ended(&mut self, header: Header) {
        if header.closing {
            self.out.count(Rare::CloseRecovered);
            self.catalog.control.close(header.run.clone());
        }
        self.ended.insert(header.run.clone(), header);
    }

    fn recover_unfinished(&mut self, id: &RunId) {
        if self.runs[id].phase == Phase::Recording {
            self.out.count(Rare::OpenRecovered);
            self.calls.hold(id);
            self.on_recorded(id);
        } else {
            self.recover_sealed_jobs(id);
            self.end_if_finished(id);
        }
    }
}

fn under<'a>(sorted: &'a [Record], prefix: &str) -> &'a [Record] {
    let from = &sorted[sorted.partition_point(|(key, _)| key.as_str() < prefix)..];
    &from[..from.partition_point(|(key, _)| key.starts_with(prefix))]
}
