//! Links between processes.
//!
//! A link keeps its order while it lasts, and each end finds out by itself that it is gone. Between
//! scheduler and catalog a message may also be lost, or a copy held up for longer than both live.

use std::collections::BTreeMap;

use itertools::Itertools;
use rebundle_model::catalog_link::{Reply, Request};
use rebundle_model::inspection_link::{InspectReply, InspectRequest};
use rebundle_model::worker_link::{ToScheduler, ToWorker};

use super::{Env, Event, Pid, Role};
use crate::coverage::Seen;
use crate::nodes::Input;

/// An end that hears nothing for about this long gives its link up.
const SILENCE_MS: u64 = 4000;

/// Later links have higher numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Link(pub u64);

#[derive(Clone, Debug)]
pub enum Message {
    Request(Request),
    Reply(Reply),
    Inspect(InspectRequest),
    Inspected(InspectReply),
    ToWorker(ToWorker),
    ToScheduler(ToScheduler),
}

struct End {
    peer: Pid,
    /// When the last message that this end sent arrives.
    busy_until: u64,
}

#[derive(Default)]
pub struct Network {
    /// The ends that are still open.
    ends: BTreeMap<(Pid, Link), End>,
    /// Until when nothing gets from the first process to the second.
    cuts: BTreeMap<(Pid, Pid), u64>,
}

impl Network {
    /// None once this end is closed.
    pub fn peer(&self, pid: Pid, link: Link) -> Option<Pid> {
        self.ends.get(&(pid, link)).map(|end| end.peer)
    }

    /// Each of a process's links, with its peer.
    pub fn links(&self, pid: Pid) -> Vec<(Link, Pid)> {
        let ends = self.ends.range((pid, Link(0))..=(pid, Link(u64::MAX)));
        ends.map(|((_, link), end)| (*link, end.peer)).collect()
    }

    fn cut_until(&self, from: Pid, to: Pid) -> u64 {
        self.cuts.get(&(from, to)).copied().unwrap_or(0)
    }
}

impl Env<'_> {
    /// Connects to any process of that role that answers, a deposed one too. If none does,
    /// [`Input::Dial`] comes again.
    pub fn dial(&mut self, from: Pid, role: Role) -> Option<Link> {
        let is_cut = |to| self.network.cut_until(from, to).max(self.network.cut_until(to, from));
        let answers = |to: &Pid| to.role == role && !self.is_paused(*to) && is_cut(*to) <= self.now;
        let servers = self.processes.keys().copied().filter(answers).collect_vec();
        let Some(to) = self.dice.any(servers) else {
            self.dial_later(from);
            return None;
        };
        // The handshake carries the state version that the caller has seen. One from a later term
        // makes the server confirm its own, which fails.
        if self.processes[&from].newest_scheduler > Some(to) {
            self.hit(Seen::DeposedSchedulerFoundOut);
            self.post(0, to, Input::Exit);
            self.dial_later(from);
            return None;
        }
        let link = Link(self.next_serial());
        self.network.ends.insert((from, link), End { peer: to, busy_until: 0 });
        self.network.ends.insert((to, link), End { peer: from, busy_until: 0 });
        Some(link)
    }

    pub fn dial_later(&mut self, pid: Pid) {
        let wait = self.dice.spread(10..=800);
        self.post(wait, pid, Input::Dial);
    }

    pub fn send(&mut self, from: Pid, link: Link, message: Message) {
        let Some(to) = self.network.peer(from, link) else { return };
        if matches!(message, Message::Request(_) | Message::Reply(_)) {
            let is_lost = self.befalls(self.rates.lost_message, Seen::MessageLost);
            if self.dice.chance(self.rates.stray_message) {
                self.stray(from, to, message.clone());
                if !is_lost {
                    self.hit(Seen::MessageDoubled);
                }
            }
            if is_lost {
                return;
            }
        }
        self.transmit(from, link, Input::Received(link, message));
    }

    fn stray(&mut self, from: Pid, to: Pid, message: Message) {
        let event = match message {
            Message::Request(request) => Event::StrayRequest { from, to, request },
            Message::Reply(reply) => Event::StrayReply { to, reply },
            Message::Inspect(_)
            | Message::Inspected(_)
            | Message::ToWorker(_)
            | Message::ToScheduler(_) => {
                unreachable!("these keep their order")
            }
        };
        let wait = self.dice.spread(20..=40_000);
        self.after(wait, event);
    }

    fn transmit(&mut self, from: Pid, link: Link, input: Input) {
        let longest = if self.dice.chance(self.rates.slow_message) { 2000 } else { 3 };
        let latency = self.dice.within(1..=longest);
        let to = self.network.ends[&(from, link)].peer;
        let leaves = self.now.max(self.network.cut_until(from, to));
        let end = self.network.ends.get_mut(&(from, link)).expect("it was just there");
        end.busy_until = end.busy_until.max(leaves + latency);
        let wait = end.busy_until - self.now;
        self.post(wait, to, input);
    }

    /// Closes one end, and returns whether it was open. The other may not notice for a while.
    pub fn close(&mut self, pid: Pid, link: Link) -> bool {
        let Some(peer) = self.network.peer(pid, link) else {
            return false;
        };
        if self.is_stormy() && self.dice.chance(0.25) {
            let wait = self.dice.spread(1..=SILENCE_MS);
            self.post(wait, peer, Input::Hangup(link));
        } else {
            self.transmit(pid, link, Input::Hangup(link));
        }
        self.network.ends.remove(&(pid, link));
        true
    }

    pub(super) fn close_links(&mut self, pid: Pid) {
        for (link, _) in self.network.links(pid) {
            self.close(pid, link);
        }
    }

    /// Nothing gets from one to the other for this long. What is sent meanwhile waits.
    pub fn cut(&mut self, from: Pid, to: Pid, ms: u64) {
        let until = self.network.cuts.entry((from, to)).or_default();
        *until = (*until).max(self.now + ms);
        self.fall_silent(from, ms, |peer| peer == to);
    }

    /// These peers hear nothing from `pid` for this long.
    pub fn fall_silent(&mut self, pid: Pid, ms: u64, towards: impl Fn(Pid) -> bool) {
        for (link, peer) in self.network.links(pid) {
            let patience = self.dice.within(SILENCE_MS / 2..=2 * SILENCE_MS);
            if towards(peer) && ms > patience {
                self.post(patience, peer, Input::Hangup(link));
            }
        }
    }
}
