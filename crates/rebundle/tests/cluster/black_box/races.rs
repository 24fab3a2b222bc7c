//! The one failure of a job that no client caused, and the checker's rule for it.

use rebundle_blackbox::record::{Answer, Call, Record, Request, Work};
use rebundle_blackbox::{Function, Promise, Violation, check, report, run_a_race};
use rebundle_model::api::tables::JobState;

use super::{Forge, done, options};

#[test]
fn a_job_that_would_have_kept_its_files_may_fail_only_by_losing_a_race() {
    let record = run_a_race(&options());
    assert_eq!(check(&record).len(), 0, "{}", report(&record, &check(&record)));
    let has_failed =
        |it: &Call| matches!(&it.answer, Answer::Job(it) if it.state == JobState::Failed);
    assert!(record.calls.iter().any(has_failed), "no job lost the race");

    let forgeries: [(&str, Forge); 3] = [
        ("its rows were never there", |it| functions(it).for_each(|it| it.repeats = None)),
        ("they were replaced before its submit", submit_the_repeat_late),
        ("it lost twice", |it| {
            done(it).bundles.iter_mut().flatten().for_each(|it| it.job.generation += 1)
        }),
    ];
    for (forgery, forge) in forgeries {
        let mut forged = record.clone();
        forge(&mut forged);
        let found = check(&forged);
        let is_its =
            |it: &Violation| it.promise == Promise::SettledCommits && it.detail.contains(" shows ");
        assert!(found.iter().any(is_its), "{forgery} gave only {found:#?}");
    }
}

fn functions(record: &mut Record) -> impl Iterator<Item = &mut Function> {
    record.calls.iter_mut().filter_map(|call| match &mut call.request {
        Request::Submit { work: Work::Function(function), .. } => Some(function),
        _ => None,
    })
}

fn submit_the_repeat_late(record: &mut Record) {
    let end = record.calls.last().unwrap().end;
    for call in &mut record.calls {
        if matches!(&call.request, Request::Submit { work: Work::Function(it), .. } if it.repeats.is_some())
        {
            (call.begin, call.end) = (end, end + 1);
        }
    }
}
