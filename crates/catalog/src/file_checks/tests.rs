use object_store::ObjectStoreExt;
use object_store::limit::LimitStore;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};

use super::*;

/// One job's files, in a store that takes this long over each lookup, one at a time.
async fn staged(files: usize, seconds: u64) -> (Arc<FileChecks>, Vec<Lookup>) {
    let wait_get_per_call = Duration::from_secs(seconds);
    let slow = ThrottleConfig { wait_get_per_call, ..ThrottleConfig::default() };
    let store = LimitStore::new(ThrottledStore::new(InMemory::new(), slow), 1);
    let (job, mut lookups) = ("r.0.0".parse::<JobId>().unwrap(), Vec::new());
    for key in (0..files).map(|n| n.to_string()) {
        let etag = store.put(&key.as_str().into(), "a".into()).await.unwrap().e_tag.unwrap();
        let (checksum, blocks) = (String::new(), job.bundle.blocks());
        let file = DataFile {
            key,
            bytes: 1,
            rows: 1,
            checksum,
            etag,
            footer_crc: None,
            times: Vec::new(),
            blocks,
        };
        lookups.push(Lookup { file, job: job.clone(), is_read: false, sides: None });
    }
    (Arc::new(FileChecks::new(Arc::new(store), Inspector::default())), lookups)
}

#[tokio::test(start_paused = true)]
async fn a_slow_file_holds_up_only_its_own_job() {
    let (checks, mut lookups) = staged(3, 0).await;
    lookups[2].job = "slow.0.0".parse().unwrap();
    let (release, slow) = tokio::sync::oneshot::channel();
    drop(checks.begin(&lookups[2], slow.map(Result::unwrap), FRESH_FOR, None).await);
    let began = Instant::now();
    let found = checks.clone().for_commits(lookups.clone()).await;
    assert!(matches!(
        found[..],
        [Sighting::Found { .. }, Sighting::Found { .. }, Sighting::Pending]
    ));
    assert_eq!(began.elapsed(), LULL);
    release.send(found[0].clone()).unwrap();
    assert_eq!(checks.for_commits(lookups.split_off(2)).await, found[..1]);
}

#[tokio::test(start_paused = true)]
async fn the_last_of_many_jobs_is_hardly_waited_for() {
    let (checks, mut lookups) = staged(MANY_JOBS, 0).await;
    for (run, lookup) in lookups.iter_mut().enumerate() {
        lookup.job = format!("r{run}.0.0").parse().unwrap();
    }
    drop(checks.begin(&lookups[0], std::future::pending(), FRESH_FOR, None).await);
    let began = Instant::now();
    let found = checks.for_commits(lookups).await;
    assert_eq!(found.iter().positions(|it| *it == Sighting::Pending).collect_vec(), [0]);
    assert_eq!(began.elapsed(), SHORT_LULL);
}

#[tokio::test(start_paused = true)]
async fn a_commit_does_not_wait_for_what_was_found_ahead_but_looks_again_for_what_was_not() {
    let (checks, mut lookups) = staged(2, 1).await;
    (lookups[1].job, lookups[1].file.key) = ("r.1000.0".parse().unwrap(), "late".into());
    assert_eq!(checks.ahead(&lookups).await.count().await, 2);
    checks.store.put(&"late".into(), "a".into()).await.unwrap();
    let began = Instant::now();
    let found = checks.clone().for_commits(lookups[..1].to_vec()).await;
    assert!(matches!(found[..], [Sighting::Found { .. }]) && began.elapsed().is_zero());
    assert_ne!(checks.for_commits(lookups.split_off(1)).await, [Sighting::NotFound]);
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_is_held_up_does_not_rely_on_what_was_found_ahead() {
    let (checks, lookups) = staged(1, 1).await;
    assert_eq!(checks.ahead(&lookups).await.count().await, 1);
    checks.store.delete(&"0".into()).await.unwrap();
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert!(!matches!(checks.for_commits(lookups).await[..], [Sighting::Found { .. }]));
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_is_held_up_does_not_rely_on_what_its_last_try_began() {
    let (checks, lookups) = staged(1, 7).await;
    assert_eq!(checks.clone().for_commits(lookups.clone()).await, [Sighting::StoreError]);
    tokio::time::sleep(Duration::from_secs(3)).await;
    checks.store.delete(&"0".into()).await.unwrap();
    tokio::time::sleep(FRESH_FOR).await;
    assert_eq!(checks.clone().for_commits(lookups.clone()).await, [Sighting::StoreError]);
    assert_eq!(checks.for_commits(lookups).await, [Sighting::NotFound]);
}

#[tokio::test(start_paused = true)]
async fn a_slow_file_is_found_even_if_its_commits_tries_are_a_minute_apart() {
    let (checks, lookups) = staged(1, 7).await;
    let mut tries = 1;
    while checks.clone().for_commits(lookups.clone()).await != [sound(&lookups[0].file)] {
        tries += 1;
        assert!(tries <= 7);
        tokio::time::sleep(Duration::from_secs(60)).await;
    }
    assert_eq!(tries, 7);
}

/// No worker is there to read, so only a lookup can find a file sound.
#[tokio::test(start_paused = true)]
async fn a_lookup_renews_a_recent_read_of_a_file_that_has_not_changed() {
    for (seconds, is_written_over, is_renewed) in
        [(4, false, true), (4, true, false), (5, false, false)]
    {
        let (checks, mut lookups) = staged(1, 1).await;
        assert_eq!(checks.ahead(&lookups).await.count().await, 1);
        lookups[0].is_read = true;
        tokio::time::sleep(Duration::from_secs(seconds)).await;
        if is_written_over {
            checks.store.put(&"0".into(), "b".into()).await.unwrap();
        }
        let _ = tokio::time::timeout(ROUND, checks.ahead(&lookups).await.count()).await;
        let began = Instant::now();
        let found = checks.for_commits(lookups.clone()).await;
        assert_eq!(found == [sound(&lookups[0].file)], is_renewed, "{seconds} s");
        assert!(!is_renewed || began.elapsed().is_zero());
    }
}

#[tokio::test(start_paused = true)]
async fn lookups_that_take_longer_than_a_round_add_up() {
    for (files, seconds, rounds) in [(1, 7, 2), (41, 1, 9)] {
        let (store, lookups) = staged(files, seconds).await;
        let finds_all = async || {
            let found = store.clone().for_commits(lookups.clone()).await;
            found.iter().all(|it| matches!(it, Sighting::Found { .. }))
        };
        for _ in 1..rounds {
            assert!(!finds_all().await);
        }
        assert!(finds_all().await, "{files} files");
        assert!(!finds_all().await, "what has been used is not kept");
    }
}
