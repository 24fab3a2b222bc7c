//! Breaks the cluster in every way that the promises allow for, and mends each thing it broke.

use std::fs;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_chacha::ChaCha8Rng;
use rebundle_model::api::nodes::Role;
use rebundle_testkit::{Condition, Link, Node, Signal, USERS, copy_folder, processes};

use crate::record::Fault;
use crate::recorder::Recorder;

/// Long enough, at its upper end, for a standby to replace a silent node.
const SILENCE_MS: std::ops::Range<u64> = 500..14_000;
const CUTS: [Condition; 4] =
    [Condition::Cut, Condition::RequestsCut, Condition::RepliesCut, Condition::Reset];

pub struct Faults<'a> {
    recorder: &'a Recorder<'a>,
    /// One for each node, held while it is killed or paused.
    claims: Vec<Mutex<()>>,
}

impl<'a> Faults<'a> {
    pub fn new(recorder: &'a Recorder<'a>) -> Self {
        Self { recorder, claims: recorder.cluster.nodes.iter().map(|_| Mutex::new(())).collect() }
    }

    /// The loops to run at once. Overlapping faults reach more corners, and single ones let more work through.
    pub fn loops(seed: u64) -> impl Iterator<Item = fn(&Self, &mut ChaCha8Rng)> {
        let overlap = if seed % 2 == 1 { 2 } else { 1 };
        [Self::trouble_the_catalog, Self::break_things, Self::break_things]
            .into_iter()
            .take(1 + overlap)
    }

    /// One fault after another. Several of these loops make faults overlap.
    pub fn break_things(&self, rng: &mut ChaCha8Rng) {
        while self.recorder.pause(rng.random_range(1000..9000)) {
            let begin = self.recorder.now();
            let what = match rng.random_range(0..29) {
                0..7 => self.kill(rng),
                7..13 => self.freeze(rng),
                13..16 => self.isolate(rng),
                16..19 => self.cut_one_link(rng),
                19..22 => self.trouble_the_store(rng),
                22..26 => self.strand_requests(rng),
                26 => self.hurt_a_slot(rng),
                27 => self.drain_a_worker(rng),
                _ => self.kill_everything(rng),
            };
            self.recorder.faults.lock().push(Fault { begin, end: self.recorder.now(), what });
        }
    }

    /// Changes what the catalog does to commits and asks, and clears that at the end.
    pub fn trouble_the_catalog(&self, rng: &mut ChaCha8Rng) {
        let mut go_on = true;
        while go_on {
            let mut what = format!("faults --seed {}", rng.random::<u32>());
            what += &format!(" --delay {}ms", rng.random_range(100..8000));
            for harm in ["drop", "delay", "duplicate"] {
                for message in ["request", "reply"] {
                    what +=
                        &format!(" --{harm}-{message} {}", [0.0, 0.02, 0.2].choose(rng).unwrap());
                }
            }
            what += ["", "", " --requests-per-minute 350", " --jobs-per-minute 900"]
                .choose(rng)
                .unwrap();
            let begin = self.recorder.now();
            self.recorder.run(&what);
            go_on = self.recorder.pause(rng.random_range(5000..20_000));
            self.recorder.faults.lock().push(Fault { begin, end: self.recorder.now(), what });
        }
        while self.recorder.run("faults --clear").code == crate::record::UNKNOWN {}
    }

    fn kill(&self, rng: &mut ChaCha8Rng) -> String {
        let (node, _claim) = self.victim(rng);
        node.kill();
        self.recorder.pause(rng.random_range(0..4000));
        let disk = if node.role == Role::Store { "its own" } else { self.swap_disk(node, rng) };
        node.start();
        format!("kill {}, which returns with {disk} disk", node.name)
    }

    fn swap_disk(&self, node: &Node, rng: &mut ChaCha8Rng) -> &'static str {
        let old = node.disk.with_extension("old");
        if !old.exists() {
            copy_folder(&node.disk, &old);
        }
        match rng.random_range(0..3) {
            0 => {
                let _dying_children_may_write = fs::remove_dir_all(&node.disk);
                fs::create_dir_all(&node.disk).unwrap();
                "an empty"
            }
            1 => {
                copy_folder(&old, &node.disk);
                "an old"
            }
            _ => "its own",
        }
    }

    fn kill_everything(&self, rng: &mut ChaCha8Rng) -> String {
        let nodes = self.recorder.cluster.nodes.iter().zip(&self.claims);
        let free: Vec<_> =
            nodes.filter_map(|(node, claim)| Some((node, claim.try_lock()?))).collect();
        free.iter().for_each(|(node, _)| node.kill());
        self.recorder.pause(rng.random_range(0..1000));
        free.iter().for_each(|(node, _)| node.start());
        "kill every node".into()
    }

    fn freeze(&self, rng: &mut ChaCha8Rng) -> String {
        let (node, _claim) = self.victim(rng);
        node.pause();
        self.recorder.pause(rng.random_range(SILENCE_MS));
        node.wake();
        format!("pause {}", node.name)
    }

    fn drain_a_worker(&self, rng: &mut ChaCha8Rng) -> String {
        let worker = self.recorder.cluster.of(Role::Worker).choose(rng).unwrap();
        worker.signal(Signal::TERM);
        format!("drain {}", worker.name)
    }

    /// A slot's own process, or a function's under it.
    fn hurt_a_slot(&self, rng: &mut ChaCha8Rng) -> String {
        let worker = self.recorder.cluster.of(Role::Worker).choose(rng).unwrap();
        let family = worker.pid().map(processes::family).unwrap_or_default();
        family
            .into_iter()
            .skip(1)
            .choose(rng)
            .into_iter()
            .for_each(|pid| processes::signal(pid, Signal::KILL));
        format!("kill a child of {}", worker.name)
    }

    fn strand_requests(&self, rng: &mut ChaCha8Rng) -> String {
        let end = *[USERS, "store"].choose(rng).unwrap();
        // Nodes delete objects with a POST.
        let methods: &[_] =
            if end == USERS { &["PUT ", "POST ", "DELETE "] } else { &["PUT ", "POST "] };
        let condition = Condition::Strands(methods.choose(rng).unwrap(), rng.random_range(2..5));
        self.spoil(rng, condition, |link| link.from == end || link.to == end);
        format!("{condition:?} on every link of {end}")
    }

    fn isolate(&self, rng: &mut ChaCha8Rng) -> String {
        let name = &self.victim(rng).0.name;
        let condition = *CUTS.choose(rng).unwrap();
        self.spoil(rng, condition, |link| link.from == *name || link.to == *name);
        format!("{condition:?} on every link of {name}")
    }

    fn cut_one_link(&self, rng: &mut ChaCha8Rng) -> String {
        let name = &self.victim(rng).0.name;
        let links = self.recorder.cluster.links.iter();
        let cut = links.filter(|link| link.from == *name || link.to == *name).choose(rng).unwrap();
        let condition = *CUTS.choose(rng).unwrap();
        self.spoil(rng, condition, |link| std::ptr::eq(link, cut));
        format!("{condition:?} from {} to {}", cut.from, cut.to)
    }

    fn trouble_the_store(&self, rng: &mut ChaCha8Rng) -> String {
        let condition = match rng.random_range(0..7) {
            0 => Condition::Full,
            1 => Condition::Slow(Duration::from_millis(rng.random_range(20..400))),
            // Only a hedged copy gets through.
            2 | 3 => {
                let method = ["GET ", "HEAD ", "PUT ", "POST "].choose(rng).unwrap();
                Condition::Stalls(method, rng.random_range(2..20))
            }
            _ => Condition::LosesPutReplies(rng.random_range(1..5)),
        };
        self.spoil(rng, condition, |link| link.to == "store");
        format!("{condition:?} on every link to the store")
    }

    fn spoil(&self, rng: &mut ChaCha8Rng, condition: Condition, which: impl Fn(&Link) -> bool) {
        self.recorder.cluster.spoil(condition, &which);
        self.recorder.pause(rng.random_range(SILENCE_MS));
        self.recorder.cluster.spoil(Condition::Healthy, which);
    }

    /// A node that no other fault holds. Of schedulers and catalogs, mostly the active one.
    fn victim(&self, rng: &mut ChaCha8Rng) -> (&'a Node, MutexGuard<'_, ()>) {
        use Role::*;
        let cluster = self.recorder.cluster;
        loop {
            let role = *[Store, Catalog, Catalog, Scheduler, Scheduler, Worker, Worker, Worker]
                .choose(rng)
                .unwrap();
            let nodes =
                cluster.nodes.iter().zip(&self.claims).filter(|(node, _)| node.role == role);
            let any = nodes.clone().choose(rng);
            let wants_active = matches!(role, Catalog | Scheduler) && rng.random_bool(0.85);
            let active = nodes.clone().find(|(node, _)| wants_active && cluster.is_active(node));
            if let Some((node, claim)) = active.or(any)
                && let Some(claim) = claim.try_lock()
            {
                return (node, claim);
            }
        }
    }
}
