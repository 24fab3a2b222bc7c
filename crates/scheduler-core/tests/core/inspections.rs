//! Who gets a worker's places for inspections, and what becomes of the answers.

use rebundle_model::inspection_link::{
    Asker, Encoded, InspectJob, InspectReply, InspectRequest, Inspected, InspectionId, Work,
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
    stopped: Vec<TaskId>,
    answers: Vec<(u128, Result<Encoded, Problem>)>,
}

impl Scene {
    fn new() -> Self {
        let now = Now::default();
        let scheduler = Scheduler::recover(Config::default(), Epoch(1), now, vec![]).unwrap();
        let mut scene = Self {
            scheduler,
            now,
            beating: vec![],
            leases: vec![],
            stopped: vec![],
            answers: vec![],
        };
        scene.join(1);
        scene
    }

    /// They all stay connected.
    fn with_workers(count: u64) -> Self {
        let mut scene = Self::new();
        (2..=count).for_each(|worker| scene.join(worker));
        scene.beating = (1..=count).map(LinkId).collect();
        scene
    }

    fn wait(&mut self, seconds: u64) {
        (0..seconds * 4).for_each(|_| self.step(Event::Tick));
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
                Action::ToWorker { message: ToWorker::StopInspecting(task), .. } => {
                    self.stopped.push(task);
                }
                Action::Inspected(InspectReply::Facts(id, facts)) => {
                    self.answers.push((id.0.as_u128(), facts));
                }
                _ => {}
            }
        }
    }

    fn join(&mut self, number: u64) {
        self.join_with(number, 1);
    }

    fn join_with(&mut self, number: u64, slots: u32) {
        let (worker, host) = (WorkerId(Uuid::from_u128(number.into())), String::new());
        let hello =
            Hello { worker, host, pid: number as u32, slots, holding: vec![], results: vec![] };
        self.step(Event::FromWorker { link: LinkId(number), message: ToScheduler::Hello(hello) });
    }

    fn ask(&mut self, asker: &Asker, numbers: impl IntoIterator<Item = u128>) {
        self.ask_for(0, asker, numbers);
    }

    fn ask_for(&mut self, bytes: u64, asker: &Asker, numbers: impl IntoIterator<Item = u128>) {
        for id in numbers.into_iter().map(Uuid::from_u128).map(InspectionId) {
            let job = InspectJob {
                id,
                asker: asker.clone(),
                keys: None,
                question: Encoded::new(&()),
                work: Work { bytes, ..Work::default() },
            };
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

#[test]
fn a_late_question_is_backed_up_and_only_the_first_answer_counts() {
    for (winner, loser) in [(1, 0), (0, 1)] {
        let mut scene = Scene::with_workers(2);
        scene.ask(&user("ann"), [7]);
        scene.wait(60);
        assert_eq!(scene.leased(), [7, 7], "no worker has it twice");
        assert_eq!(scene.scheduler.waiting_tasks(scene.now), 0);
        scene.answer(winner, "first");
        scene.answer(loser, "second");
        assert_eq!(scene.answers, [(7, Ok(Encoded::new(&"first")))]);
        assert_eq!(scene.stopped, [scene.leases[loser].2]);
    }
}

#[test]
fn a_late_backup_is_backed_up_too_but_ever_later() {
    let mut scene = Scene::with_workers(10);
    scene.ask(&run("r"), [7]);
    scene.wait(60);
    assert_eq!(scene.leased(), [7; 4]);
}

#[test]
fn a_worker_that_never_answers_holds_up_no_question_and_gets_no_later_one() {
    let mut scene = Scene::with_workers(4);
    scene.ask(&user("ann"), 0..6);
    let mut seen = 0;
    for _ in 0..20 {
        while seen < scene.leases.len() {
            if scene.leases[seen].1 != LinkId(1) {
                scene.answer(seen, "");
            }
            seen += 1;
        }
        scene.wait(1);
    }
    assert_eq!((scene.answers.len(), scene.leases.len(), scene.stopped.len()), (6, 8, 2));
    scene.ask(&user("ann"), 10..13);
    assert!(scene.leases[8..].iter().all(|(_, link, _)| *link != LinkId(1)));
}

#[test]
fn questions_that_are_all_slow_or_large_are_not_backed_up() {
    let mut scene = Scene::with_workers(20);
    scene.ask(&user("ann"), 0..10);
    scene.wait(15);
    (0..9).for_each(|lease| scene.answer(lease, ""));
    scene.ask_for(4 << 30, &user("bob"), [10]);
    scene.wait(20);
    assert_eq!(scene.leased(), Vec::from_iter(0..=10));
}

#[test]
fn a_backup_lets_its_askers_other_questions_go_first_but_not_for_ever() {
    let mut scene = Scene::with_workers(2);
    scene.ask(&run("r"), 0..4);
    let mut next = 1;
    while scene.leased().iter().filter(|it| **it == 0).count() == 1 {
        assert!(next < 200, "it is never backed up");
        scene.ask(&run("r"), [next as u128 + 3]);
        scene.answer(next, "");
        next += 1;
    }
    assert!(next > 30, "it went before {next}");
}

#[test]
fn a_backup_that_fails_leaves_the_first_attempt_to_answer() {
    let mut scene = Scene::with_workers(2);
    scene.ask(&user("ann"), [7]);
    scene.wait(3);
    scene.end(1, Inspected::Crashed(Problem::invalid("out of memory")));
    scene.wait(60);
    scene.answer(0, "first");
    assert_eq!(
        (scene.leased(), scene.answers),
        (vec![7; 2], vec![(7, Ok(Encoded::new(&"first")))])
    );
}

#[test]
fn no_number_of_failed_backups_stops_the_first_attempt() {
    let problem = Problem::invalid("out of memory");
    for outcome in [Ok(Encoded::new(&"first")), Err(problem.clone())] {
        let mut scene = Scene::with_workers(6);
        scene.ask(&user("ann"), [7]);
        for backup in 1..=3 {
            scene.wait(3);
            scene.end(backup, Inspected::Crashed(problem.clone()));
        }
        scene.wait(60);
        assert_eq!((scene.leased(), scene.answers.len(), scene.stopped.len()), (vec![7; 4], 0, 0));
        match outcome {
            Ok(_) => scene.answer(0, "first"),
            Err(_) => scene.end(0, Inspected::Crashed(problem.clone())),
        }
        assert_eq!(scene.answers, [(7, outcome)]);
    }
}

#[test]
fn a_deadly_question_is_refused_though_its_attempts_overlap() {
    let (mut scene, problem) = (Scene::with_workers(9), Problem::invalid("out of memory"));
    scene.ask(&user("ann"), [7]);
    for lease in 0..4 {
        scene.wait(3);
        scene.end(lease, Inspected::Crashed(problem.clone()));
    }
    assert_eq!((scene.leased(), scene.answers), (vec![7; 4], vec![(7, Err(problem))]));
}

#[test]
fn idle_slots_lend_places_to_users_as_far_as_their_worker_has_the_memory() {
    for (room, places) in [(1, 4), (6, 6), (20, 8)] {
        let mut scene = Scene::new();
        scene.step(Event::LinkClosed(LinkId(1)));
        scene.join_with(2, 16);
        scene.beating = vec![LinkId(2)];
        scene.step(Event::FromWorker {
            link: LinkId(2),
            message: ToScheduler::InspectionRoom(room),
        });
        scene.ask(&user("ann"), 0..20);
        scene.ask(&user("bob"), [20]);
        assert_eq!(scene.leases.len(), places);
        scene.ask(&run("r"), 30..40);
        assert_eq!(scene.leases.len(), places + 4);
    }
}
