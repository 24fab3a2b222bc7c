//! The large faults. Each ends by itself, at the latest soon after the storm.

use itertools::Itertools;

use crate::env::{Env, Event, Pid, Role};
use crate::nodes::{Input, worker};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::Display, strum::EnumIter)]
#[strum(serialize_all = "snake_case")]
pub enum Fault {
    KillCatalog,
    KillScheduler,
    KillWorker,
    KillSlot,
    KillEverything,
    PauseCatalog,
    PauseScheduler,
    PauseWorker,
    /// A standby takes over from a process that is running well.
    DeposeCatalog,
    DeposeScheduler,
    DrainWorker,
    ResetLink,
    CutOneWay,
    Partition,
    StallStateStore,
    BucketDown,
    JumpWallClock,
    JumpMonotonicClock,
}

const LONGEST_FAULT_MS: u64 = 20_000;

pub fn strike(env: &mut Env, fault: Fault) {
    env.hit(fault);
    let ms = env.dice.spread(300..=LONGEST_FAULT_MS);
    let everyone = env.processes.keys().copied().collect_vec();
    let victim = match fault {
        Fault::KillCatalog | Fault::PauseCatalog | Fault::DeposeCatalog => {
            env.any_process(Role::Catalog)
        }
        Fault::KillScheduler | Fault::PauseScheduler | Fault::DeposeScheduler => {
            env.any_process(Role::Scheduler)
        }
        Fault::KillWorker | Fault::KillSlot | Fault::PauseWorker | Fault::DrainWorker => {
            env.any_process(Role::Worker)
        }
        _ => env.dice.any(everyone.iter().copied()),
    };
    let Some(victim) = victim else { return };
    env.note(format_args!("    it hits {victim}, for {ms} ms if it lasts"));
    match fault {
        Fault::KillCatalog | Fault::KillScheduler | Fault::KillWorker => env.exit(victim),
        Fault::KillEverything => everyone.into_iter().for_each(|pid| env.exit(pid)),
        Fault::KillSlot => env.post(0, victim, worker::Input::KillSlot),
        Fault::DrainWorker => env.post(0, victim, worker::Input::Drain),
        Fault::PauseCatalog | Fault::PauseScheduler | Fault::PauseWorker => pause(env, victim, ms),
        Fault::DeposeCatalog | Fault::DeposeScheduler => env.take_over_after(victim.role, 0),
        Fault::ResetLink => {
            if let Some((link, _)) = env.dice.any(env.network.links(victim)) {
                env.post(0, victim, Input::Hangup(link));
            }
        }
        Fault::CutOneWay => {
            if let Some((_, peer)) = env.dice.any(env.network.links(victim)) {
                env.cut(victim, peer, ms);
            }
        }
        Fault::Partition => {
            let (near, far): (Vec<_>, Vec<_>) =
                everyone.into_iter().partition(|pid| *pid == victim || env.dice.chance(0.3));
            for (near, far) in near.into_iter().cartesian_product(far) {
                env.cut(near, far, ms);
                env.cut(far, near, ms);
            }
        }
        Fault::StallStateStore => {
            let role = env.dice.pick(&[Role::Catalog, Role::Scheduler]);
            env.state(role).stalled_until = env.now + ms;
            miss_renewals(env, role, ms);
        }
        Fault::BucketDown => env.bucket.down_until = env.now + ms,
        Fault::JumpWallClock => {
            let jump = env.dice.spread(1000..=86_400_000).cast_signed() * env.dice.pick(&[-1, 1]);
            // Workers never read theirs.
            for pid in everyone {
                if env.dice.chance(0.6) {
                    env.process(pid).wall_skew += jump;
                }
            }
        }
        Fault::JumpMonotonicClock => {
            env.process(victim).tick_skew += env.dice.spread(500..=7_200_000).cast_signed();
        }
    }
}

fn pause(env: &mut Env, pid: Pid, ms: u64) {
    if env.is_paused(pid) {
        return;
    }
    env.process(pid).paused_until = env.now + ms;
    env.after(ms, Event::Unpause(pid));
    env.fall_silent(pid, ms, |_| true);
    if env.holds_term(pid) {
        // The writes that it had not sent yet wait with it.
        if env.dice.chance(0.5) {
            env.state(pid.role).stalled_until = env.now + ms;
        }
        miss_renewals(env, pid.role, ms);
    }
}

/// A standby takes over if the holder is silent for long enough.
fn miss_renewals(env: &mut Env, role: Role, ms: u64) {
    let patience = env.dice.spread(500..=8000);
    if ms > patience {
        env.take_over_after(role, patience);
    }
}
