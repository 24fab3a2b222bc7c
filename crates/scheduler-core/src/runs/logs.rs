//! What a run printed and what it cost. Neither is worth waiting for, so a takeover may lose the
//! last seconds of both.

use std::time::Duration;

use rebundle_model::{JobId, Tick};

use crate::outbox::Outbox;
use crate::run::Run;
use crate::{Scheduler, stored};

const MAX_LOG_BYTES: u64 = 1 << 20;
/// Charged for each entry, so that many short ones are bounded too.
const ENTRY_BYTES: u64 = 128;
const SAVE_COST_EVERY: Duration = Duration::from_secs(2);

impl Scheduler {
    pub(crate) fn on_output(&mut self, job: JobId, mut text: String) {
        let serial = self.next_serial();
        let Some(run) = self.runs.get_mut(&job.run).filter(|run| run.is_visible()) else { return };
        let cost = &mut run.header.cost;
        let room = MAX_LOG_BYTES.saturating_sub(cost.logged_bytes + ENTRY_BYTES);
        let kept = text.floor_char_boundary(room as usize);
        cost.dropped_log_bytes += (text.len() - kept) as u64;
        run.cost_changed = true;
        if kept > 0 {
            text.truncate(kept);
            cost.logged_bytes += ENTRY_BYTES + kept as u64;
            let key = stored::log_key(&job.run, self.epoch, serial);
            self.out.write(stored::put(key, &stored::LogRecord { job, text }));
        }
    }

    pub(crate) fn save_costs(&mut self) {
        for run in self.runs.values_mut() {
            if run.cost_changed && self.now.tick - run.cost_saved_at >= SAVE_COST_EVERY {
                run.save_cost(&mut self.out, self.now.tick);
            }
        }
    }
}

impl Run {
    pub(super) fn save_cost(&mut self, out: &mut Outbox, now: Tick) {
        (self.cost_changed, self.cost_saved_at) = (false, now);
        out.write(self.header.save());
        let dropped = self.header.cost.dropped_log_bytes;
        if dropped > 0 {
            out.write(stored::put(stored::dropped_logs_key(self.id()), &dropped));
        }
    }
}
