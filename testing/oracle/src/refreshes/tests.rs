//! Scenes that no seed reaches, since they need a command in every round, or a submit's check.

use rebundle_scheduler_core::refresh::Steps;

use super::*;

/// Begins a refresh of a stale table. The step makes that stale again.
fn with_a_refresh(scene: impl FnOnce(&mut InProcess, Refresh, &mut dyn FnMut(&mut InProcess))) {
    let chain = Chain::new(0, [Density { max_step: 30, max_rows: 2, is_keyed: true }; 2]);
    let (mut product, mut days) =
        (InProcess::start(Sabotaged(None), &chain), users::daily_appends());
    let mut next_day = |product: &mut InProcess| {
        days.next().unwrap().iter().for_each(|it| assert_eq!(product.perform(it).end, End::Done));
    };
    (0..2).for_each(|_| next_day(&mut product));
    let request = RefreshRequest { tables: vec!["s".parse().unwrap()], ..Default::default() };
    let refresh = product.begin_refresh(request).unwrap();
    scene(&mut product, refresh, &mut next_day);
}

fn finish(product: &mut InProcess, refresh: &mut Refresh) {
    (0..10).for_each(|_| drop(product.round(refresh, None)));
    assert_eq!(refresh.status().state, RunState::Done);
}

#[test]
fn a_pass_that_gave_way_to_a_submit_is_started_again() {
    with_a_refresh(|product, mut refresh, _| {
        let Steps { runs, .. } = product.round(&mut refresh, Some(0));
        refresh.give_way(&[runs[0].1.target.name.clone()].into());
        product.pause_worker(true);
        let started: usize = (0..5).map(|_| product.round(&mut refresh, Some(0)).runs.len()).sum();
        assert_eq!(started, 1);
        product.pause_worker(false);
        finish(product, &mut refresh);
        assert!(product.stale(Name::S).is_empty());
    });
}

#[test]
fn a_refresh_leaves_a_table_that_it_has_made_from_three_inputs() {
    with_a_refresh(|product, mut other, next_day| {
        let of_source = other.question().request.clone();
        let request = RefreshRequest { tables: vec!["t".parse().unwrap()], ..Default::default() };
        let mut nightly = product.begin_refresh(request).unwrap();
        for _ in 0..5 {
            finish(product, &mut other);
            product.round(&mut nightly, None);
            next_day(product);
            other = product.begin_refresh(of_source.clone()).unwrap();
        }
        assert_eq!(nightly.status().state, RunState::Done);
        assert!(!product.stale(Name::T).is_empty());
    });
}
