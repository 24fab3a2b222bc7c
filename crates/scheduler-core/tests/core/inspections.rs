//! Who gets a worker's places for inspections, and what becomes of the answers.

use rebundle_model::inspection_link::{
    Asker, Encoded, InspectJob, InspectReply, InspectRequest, Inspected, InspectionId,
};
use rebundle_model::time::Now;
use rebundle_model::worker_link::{Hello, ToScheduler, ToWorker};
use rebundle_model::{Epoch, Problem, TaskId, WorkerId};
use rebundle_scheduler_core::{Action, Config, Event, LinkId, Scheduler};
use uuid::Uuid;

/// Workers of one slot, and questions, are known by their numbers.
struct Scene {
    scheduler: Scheduler,
    now: Now,
    /// The workers that send heartbeats.
    beating: Vec<LinkId>,
    leases: Vec<(u128, LinkId, TaskId)>,
    answers: Vec<(u128, Result<Encoded, Problem>)>,
}

impl Scene {
    fn new() -> Self {
        let now = Now::default();
        let scheduler = Scheduler::recover(Config::default(), Epoch(1), now, vec![]).unwrap();
        let mut scene = Self { scheduler, now, beating: vec![], leases: vec![], answers: vec![] };
        scene.join(1);
        scene
    }

    fn step(&mut self, event: Event) {
        self.now.tick.0 += 250;
        let beat = |&link| Event::FromWorker { link, message: ToScheduler::Heartbeat(vec![]) };
        let events = self.beating.iter().map(beat).chain([event, Event::Tick]);
        for action in self.scheduler.step_all(self.now, events) {
            match action {
                Action::ToWorker { link, message: ToWorker::Inspect(task, job) } => {
                    self.leases.push((job.id.0.as_u128(), link, task));
                }
                Action::Inspected(InspectReply::Facts(id, facts)) => {
                    self.answers.push((id.0.as_u128(), facts));
                }
                _ => {}
            }
        }
    }

    fn join(&mut self, number: u64) {
        let (worker, host) = (WorkerId(Uuid::from_u128(number.into())), String::new());
        let hello =
            Hello { worker, host, pid: number as u32, slots: 1, holding: vec![], results: vec![] };
        self.step(Event::FromWorker { link: LinkId(number), message: ToScheduler::Hello(hello) });
    }

    fn ask(&mut self, asker: &Asker, numbers: impl IntoIterator<Item = u128>) {
        for id in numbers.into_iter().map(Uuid::from_u128).map(InspectionId) {
            let job =
                InspectJob { id, asker: asker.clone(), keys: None, question: Encoded::new(&()) };
            self.step(Event::Inspect(InspectRequest::Ask(job)));
        }
    }

    fn end(&mut self, lease: usize, inspected: Inspected) {
        let (_, link, task) = self.leases[lease];
        self.step(Event::FromWorker { link, message: ToScheduler::Inspected(task, inspected) });
    }

    fn answer(&mut self, lease: usize, facts: &str) {
        self.end(lease, Inspected::Answered(Ok(Encoded::new(&facts))));
    }

    fn leased(&self) -> Vec<u128> {
        self.leases.iter().map(|(number, ..)| *number).collect()
    }
}

fn user(name: &str) -> Asker {
    Asker::User(name.parse().unwrap())
}

fn run(id: &str) -> Asker {
    Asker::Run(id.parse().unwrap())
}

#[test]
fn a_user_with_many_questions_holds_up_no_other_user_and_no_run() {
    let mut scene = Scene::new();
    scene.ask(&user("ann"), 10..15);
    scene.ask(&run("r"), 20..25);
    scene.ask(&user("bob"), [30]);
    assert_eq!(scene.leased(), [10, 20, 21, 30]);
    assert_eq!(scene.scheduler.waiting_tasks(scene.now), 7);
}

#[test]
fn a_small_run_goes_before_the_queue_of_a_large_one() {
    let mut scene = Scene::new();
    scene.ask(&run("large"), 10..20);
    scene.ask(&run("small"), [30]);
    scene.answer(0, "");
    scene.answer(2, "");
    assert_eq!(scene.leased(), [10, 11, 30, 12]);
}

#[test]
fn lost_workers_use_up_no_retry_and_only_the_last_lease_answers() {
    let mut scene = Scene::new();
    scene.ask(&user("ann"), [7]);
    for worker in 1..=4 {
        scene.step(Event::LinkClosed(LinkId(worker)));
        scene.join(worker + 1);
    }
    scene.answer(0, "late");
    scene.answer(4, "first");
    scene.answer(4, "again");
    assert_eq!(scene.answers, [(7, Ok(Encoded::new(&"first")))]);
}

#[test]
fn a_question_that_crashes_is_tried_on_another_worker_and_fails_the_third_time() {
    let (mut scene, problem) = (Scene::new(), Problem::invalid("out of memory"));
    scene.join(2);
    scene.ask(&user("ann"), [7]);
    (0..3).for_each(|lease| scene.end(lease, Inspected::Crashed(problem.clone())));
    assert_ne!(scene.leases[0].1, scene.leases[1].1);
    assert_eq!((scene.leased(), scene.answers), (vec![7; 3], vec![(7, Err(problem))]));
}

#[test]
fn workers_that_fail_every_question_at_once_fail_none_while_another_is_only_busy() {
    let problem = Problem::invalid("no room");
    for (bad, failure) in [(1, Inspected::Crashed(problem.clone())), (4, Inspected::Unfit(problem))]
    {
        let mut scene = Scene::new();
        (2..2 + bad).for_each(|worker| scene.join(worker));
        scene.beating = (1..2 + bad).map(LinkId).collect();
        scene.ask(&user("ann"), 0..200);
        let (mut open, mut seen, mut failed) = (Vec::new(), 0, 0);
        while scene.answers.len() < 200 {
            if seen == scene.leases.len() {
                scene.answer(open.remove(0), "");
            } else if scene.leases[seen].1 == LinkId(1) {
                open.push(seen);
                seen += 1;
            } else {
                scene.end(seen, failure.clone());
                (seen, failed) = (seen + 1, failed + 1);
            }
        }
        assert!(scene.answers.iter().all(|(_, facts)| facts.is_ok()));
        assert!(failed < 30 * bad, "they took no rest: {failed}");
    }
}

#[test]
fn a_question_fails_once_no_worker_is_fit_for_it() {
    let (mut scene, problem) = (Scene::new(), Problem::invalid("no room"));
    scene.join(2);
    scene.ask(&user("ann"), [7]);
    (0..4).for_each(|lease| scene.end(lease, Inspected::Unfit(problem.clone())));
    assert_eq!((scene.leased(), scene.answers), (vec![7; 4], vec![(7, Err(problem))]));
}
