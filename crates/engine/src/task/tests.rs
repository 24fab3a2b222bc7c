//! What no SQL does on purpose. The tasks have no files and no output, so they need no store.

use std::io::{BufRead, BufReader};

use futures::{StreamExt, stream};
use rebundle_model::connection::StoreAccess;
use rebundle_model::plan::{self, Language, RunPlan};
use rebundle_model::slot_link::FromSlot;
use rebundle_model::worker_link::{Report, Task};
use rebundle_model::{BundleId, Epoch, JobId, Span, TableId, TaskId, UnixMillis};

use super::*;
use crate::slot::Outbox;
use crate::{Batches, Call, Function};

struct Scripted(fn() -> Batches);

impl Function for Scripted {
    fn routes(&self) -> &[crate::Route] {
        &[]
    }

    fn call(self: Arc<Self>, _call: Call) -> Batches {
        self.0()
    }
}

fn consumer(at: usize, script: fn() -> Batches) -> (usize, Arc<Loaded>) {
    let plan = Arc::new(RunPlan {
        run: format!("run-{at}").parse().unwrap(),
        function: plan::Function::new(Language::Sql, ""),
        lock: None,
        splitting: Splitting::Never,
        sources: Vec::new(),
        whole: Vec::new(),
        target: TableId(uuid::Uuid::nil()),
        columns: Vec::new(),
        block_column: "block_number".into(),
        submitted_at: UnixMillis(0),
        task_timeout: Duration::MAX,
        replay: Vec::new(),
        checks: None,
        is_diff: false,
        stages: Vec::new(),
    });
    (at, Arc::new(Loaded::new(&plan, Arc::new(Scripted(script))).unwrap()))
}

#[tokio::test(start_paused = true)]
async fn a_consumer_that_panics_or_never_answers_leaves_the_others_to_finish() {
    let consumers = vec![
        consumer(0, || stream::once(async { panic!("index 7 is out of range") }).boxed()),
        consumer(1, || stream::pending().boxed()),
        consumer(2, || stream::empty().boxed()),
    ];
    let bundle = BundleId(0);
    let job =
        |(_, run): &(_, Arc<Loaded>)| JobId { run: run.plan.run.clone(), bundle, generation: 0 };
    let task = Task {
        id: TaskId { epoch: Epoch(1), serial: 1 },
        by_blocks: false,
        tables: Vec::new(),
        digests: None,
        staged: None,
        bundle,
        span: Span { start: 0, end: 1 },
        jobs: consumers.iter().map(job).collect(),
        inputs: Vec::new(),
    };
    let store = StoreAccess {
        endpoint: "http://127.0.0.1:1".into(),
        access_key: "unused".into(),
        secret_key: String::from("unused").into(),
        region: "unused".into(),
        bucket: "unused".into(),
        ..StoreAccess::default()
    };
    let setup = SlotSetup {
        store,
        authority: None,
        cache: None,
        memory: 512 << 20,
        scratch: PathBuf::new(),
        python: Default::default(),
    };
    let (said, pipe) = std::io::pipe().unwrap();
    let runner = Runner::new(setup, Duration::MAX, Io::default());
    let lease = Arc::new(LeasedTask::new(task, Outbox::new(pipe)));
    runner.run(runner.prepare(lease, consumers).await.unwrap()).await;
    runner.finish().await;

    let messages = BufReader::new(said).lines().map(|line| serde_json::from_str(&line.unwrap()));
    let endings = messages.filter_map(|message| match message.unwrap() {
        FromSlot::Report(Report::Ended { ending, .. }) => Some(ending),
        _ => None,
    });
    let endings: Vec<Ending> = endings.take(3).collect();
    assert!(matches!(&endings[0], Ending::Failed(failure) if failure.cause.contains("panicked")));
    assert_eq!(endings[1..], [Ending::Unshared, Ending::Finished]);
}
