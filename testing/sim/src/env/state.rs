//! Where a catalog or a scheduler keeps its records.
//!
//! Batches land whole and in order, and only for the process that holds the term. A deposed one
//! goes on reading the records as they were when it lost it.

use std::collections::{BTreeMap, VecDeque};

use rebundle_model::Epoch;
use rebundle_model::state::{Change, Record, Ticket};

use super::{Env, Event, Pid, Role};
use crate::coverage::Seen;
use crate::nodes::Input;
use crate::oracle::Verdict;

pub type Records = BTreeMap<String, Vec<u8>>;

#[derive(Default)]
pub struct StateStore {
    pub records: Records,
    pub epoch: Epoch,
    /// The last process to take over. It may have ended since.
    pub holder: Option<Pid>,
    pub stalled_until: u64,
    deposed: BTreeMap<Pid, Records>,
    in_flight: VecDeque<(Ticket, Vec<Change>)>,
    is_flushing: bool,
}

impl StateStore {
    pub fn seen_by(&self, pid: Pid) -> &Records {
        self.deposed.get(&pid).unwrap_or(&self.records)
    }
}

pub fn scan(records: &Records, prefix: &str) -> Vec<Record> {
    let under = records.range(prefix.to_owned()..).take_while(|(key, _)| key.starts_with(prefix));
    under.map(|(key, value)| (key.clone(), value.clone())).collect()
}

impl Env<'_> {
    pub fn state(&mut self, role: Role) -> &mut StateStore {
        match role {
            Role::Catalog => &mut self.catalog_state,
            Role::Scheduler => &mut self.scheduler_state,
            Role::Worker => panic!("a worker keeps no state"),
        }
    }

    pub fn holds_term(&self, pid: Pid) -> bool {
        [self.catalog_state.holder, self.scheduler_state.holder].contains(&Some(pid))
    }

    /// Makes a new process the holder. Its predecessor, if it lives, finds out in its own time.
    pub fn begin_term(&mut self, role: Role) -> Pid {
        let pid = self.spawn(role);
        let state = self.state(role);
        state.epoch.0 += 1;
        state.in_flight.clear();
        state.stalled_until = 0;
        if let Some(old) = state.holder.replace(pid) {
            state.deposed.insert(old, state.records.clone());
            self.post(0, old, Input::Deposed);
            let is_catalog = role == Role::Catalog;
            self.hit(if is_catalog { Seen::CatalogTakeover } else { Seen::SchedulerTakeover });
        }
        pid
    }

    /// Only some of the writes that an ended process left in flight still land.
    pub(super) fn end_term(&mut self, pid: Pid, takeover_ms: u64) {
        if !self.holds_term(pid) {
            return;
        }
        let in_flight = self.state(pid.role).in_flight.len() as u64;
        let kept = self.dice.within(0..=in_flight);
        if kept < in_flight {
            self.hit(Seen::WriteLostInCrash);
        }
        self.state(pid.role).in_flight.truncate(kept as usize);
        self.take_over_after(pid.role, takeover_ms);
    }

    pub fn take_over_after(&mut self, role: Role, ms: u64) {
        let epoch = self.state(role).epoch;
        self.after(ms, Event::TakeOver(role, epoch));
    }

    pub fn write(&mut self, pid: Pid, ticket: Ticket, changes: Vec<Change>) {
        if self.holds_term(pid) {
            self.state(pid.role).in_flight.push_back((ticket, changes));
            self.flush_later(pid.role);
        } else {
            self.hit(Seen::WriteFenced);
            let wait = self.dice.spread(5..=3000);
            self.post(wait, pid, Input::Exit);
        }
    }

    fn flush_later(&mut self, role: Role) {
        let wait = self.dice.within(1..=self.scenario.write_ms);
        let (now, state) = (self.now, self.state(role));
        if !state.in_flight.is_empty() && !std::mem::replace(&mut state.is_flushing, true) {
            let stall = state.stalled_until.saturating_sub(now);
            self.after(stall.min(500) + wait, Event::Flush(role));
        }
    }

    pub fn flush(&mut self, role: Role) -> Verdict {
        let (now, state) = (self.now, self.state(role));
        state.is_flushing = false;
        let (holder, waiting) = (state.holder.expect("it wrote"), state.in_flight.len() as u64);
        if waiting > 0 && state.stalled_until <= now {
            let batches = self.dice.within(1..=2 * waiting).min(waiting);
            let fails =
                self.processes.contains_key(&holder) && self.dice.chance(self.rates.failed_write);
            if fails && !self.befalls(0.5, Seen::WriteOfUnknownFate) {
                self.hit(Seen::WriteFailed);
                self.state(role).in_flight.clear();
            } else {
                let ticket = self.land(role, batches as usize)?;
                if !fails {
                    let wait = self.dice.within(0..=self.scenario.write_ms / 2);
                    self.post(wait, holder, Input::Durable(ticket));
                }
            }
            if fails {
                self.exit(holder);
            }
        }
        self.flush_later(role);
        Ok(())
    }

    /// Returns the last ticket.
    fn land(&mut self, role: Role, batches: usize) -> Verdict<Ticket> {
        let mut last = Ticket::default();
        for _ in 0..batches {
            let state = self.state(role);
            let (ticket, mut changes) = state.in_flight.pop_front().expect("they were counted");
            changes.retain(|Change { key, value }| match value {
                Some(new) => state.records.insert(key.clone(), new.clone()).as_ref() != Some(new),
                None => state.records.remove(key).is_some(),
            });
            if self.trace.is_some() {
                for Change { key, value } in &changes {
                    let value = String::from_utf8_lossy(value.as_deref().unwrap_or(b"deleted"));
                    self.note(format_args!("    {role:?} state: {key} = {value}"));
                }
            }
            if role == Role::Catalog {
                self.oracle.catalog_wrote(&changes, &self.catalog_state.records, &self.bucket)?;
            }
            last = ticket;
        }
        Ok(last)
    }
}
