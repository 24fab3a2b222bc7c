//! The Python package, driving the binary under test.

use std::process::Command;

use rebundle_model::api::nodes::Role;
use rebundle_model::api::runs::{RunState, RunStatus};
use rebundle_model::connection::Connection;
use rebundle_testkit::{Cluster, Shell, Signal, eventually, numbers, python_script};

const PRELUDE: &str = "
import json, os, sys
import rebundle
from rebundle import connect
cluster = connect('task.json', binary=os.environ['BINARY'])

def raises(kind, words, method, *values, **options):
    try:
        method(*values, **options)
    except rebundle.Error as error:
        assert type(error) is kind and words in str(error), repr(error)
        return error
    raise AssertionError(f'no {kind}')
";

fn program(shell: &Shell, connection: &Connection, script: &str) -> Command {
    shell.write("task.json", serde_json::to_vec(connection).unwrap());
    let mut command = python_script(&format!("{PRELUDE}\n{script}"));
    command.env("PYTHONPATH", concat!(env!("CARGO_MANIFEST_DIR"), "/../../python"));
    command.env("BINARY", shell.command("").get_program());
    command.current_dir(shell.path(".")).env("NO_PROXY", "127.0.0.1");
    command
}

#[track_caller]
fn passes(cluster: &Cluster, script: &str) {
    let output = program(cluster, &cluster.connection(), script).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

/// An orchestrator's task, for the run `nightly` into `t`. It exits 2 if it is refused.
pub fn drive_run(shell: &Shell, connection: &Connection, function: &str) -> Command {
    let script = format!(
        "
try:
    print(json.dumps(cluster.run('{function}', 't', id='nightly', blocks='1000:', resume_failed=True)))
except rebundle.Refused:
    sys.exit(2)"
    );
    program(shell, connection, &script)
}

#[test]
fn a_task_rides_out_a_takeover_and_is_safe_to_retry() {
    let cluster = Cluster::start("--schedulers 2");
    cluster.import_numbers("numbers", 0..3);
    cluster.write("f.sql", "select block_number, n * 2 as n from numbers");
    cluster.write("other.sql", "select block_number, n from numbers");
    cluster.ok("faults --drop-reply 1");
    let drive = |function| drive_run(&cluster, &cluster.connection(), function);
    let mut task = drive("f.sql").spawn().unwrap();
    cluster.until("nightly", "commits are out", |status| status.counts.unresolved > 0);
    cluster.signal(cluster.active(Role::Scheduler), Signal::KILL);
    cluster.ok("faults --clear");
    assert!(eventually("the task ends", || task.try_wait().unwrap().ok_or(())).success());

    let retry = drive("f.sql").output().unwrap();
    let status: RunStatus = serde_json::from_slice(&retry.stdout).unwrap();
    assert_eq!((retry.status.code(), status.state), (Some(0), RunState::Done));
    assert_eq!(cluster.json::<Vec<RunStatus>>("runs").len(), 1);
    assert_eq!(drive("other.sql").output().unwrap().status.code(), Some(2));
    assert_eq!(cluster.numbers("t"), numbers(1..3, |n| n * 2));

    cluster.ok("rollback nightly");
    let undone = drive("f.sql").output().unwrap();
    assert!(String::from_utf8_lossy(&undone.stderr).contains("has ended already"));
    assert_eq!(undone.status.code(), Some(1));
}

#[test]
fn a_program_imports_runs_and_queries_to_arrow() {
    let cluster = Cluster::start("");
    cluster.write("-my f.sql", "select block_number, n * 2 as n, raw from src");
    let script = "
import datetime, decimal, pathlib, pyarrow as pa, pyarrow.parquet as pq
rows = {'block_number': range(3000), 'n': range(3000), 'raw': [b'\\xff'] * 3000}
pq.write_table(pa.table(rows), 'rows.parquet')
table = cluster.import_table('src', pathlib.Path('rows.parquet'), blocks=range(3000))
assert table['rows'] == 3000 and table.keys() >= rebundle.Table.__required_keys__, table

run = cluster.run('-my f.sql', into='t', blocks=[range(1000), '2k:'], priority=-1,
                  skip_gaps=False, rewrite=True, task_timeout=datetime.timedelta(minutes=5))
assert run['rows'] == 2000 and run.keys() >= rebundle.Run.__required_keys__, run
assert run['counts'].keys() == rebundle.Counts.__required_keys__
airflow = 'scheduled__2027-01-05T00:00:00+00:00'
assert cluster.run('-my f.sql', 'u', id=airflow, resume_failed=True) == cluster.wait(airflow)
raises(rebundle.Refused, 'is empty', cluster.run, '-my f.sql', 't', blocks=[])
raises(rebundle.Refused, 'is empty', cluster.run, '-my f.sql', 't', blocks={})
raises(rebundle.Refused, 'not a block range', cluster.run, '-my f.sql', 't', blocks=range(0, 3000, 2))

got = cluster.query('''-- a comment
  select n, raw, cast(n as decimal(38, 0)) as d, 'é' as s from t order by n desc''')
assert got.num_rows == 2000
assert got.to_pylist()[0] == {'n': 5998, 'raw': b'\\xff', 'd': decimal.Decimal(5998), 's': 'é'}
assert cluster.query('select n from t where n < 0').schema.types == [pa.int64()]
raises(rebundle.Refused, 'absent', cluster.query, 'select * from absent')";
    passes(&cluster, script);
}

#[test]
fn a_retry_resumes_a_failed_run_but_not_a_cancelled_one() {
    let cluster = Cluster::start("");
    cluster.import_numbers("numbers", 0..3);
    cluster.write("f.sql", "select block_number, n from numbers");
    cluster.write("bad.sql", "select block_number, 1 / (block_number / 1000 - 2) n from numbers");
    cluster.with_workers_paused(|| {
        passes(
            &cluster,
            "assert cluster.cancel(cluster.submit('f.sql', 't', id='r'))['run'] == 'r'",
        );
    });
    let script = "
import pickle
raises(rebundle.RunFailed, 'was cancelled', cluster.wait, 'r')
raises(rebundle.RunFailed, 'was cancelled', cluster.run, 'f.sql', 't', id='r', resume_failed=True)
cluster.resume('r')
assert cluster.wait('r')['state'] == 'done'

def fail(**options):
    error = raises(rebundle.RunFailed, 'hint: ', cluster.run, 'bad.sql', 'u', id='bad', **options)
    return pickle.loads(pickle.dumps(error)).run
first = fail()
assert first['counts']['failed'] == 1
assert fail()['revision'] == first['revision'] < fail(resume_failed=True)['revision']";
    passes(&cluster, script);
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n));
}

#[test]
fn a_program_previews_a_fix_and_is_held_to_the_tables_checks() {
    let cluster = crate::with_numbers("", 2);
    let script = "
cluster.run('double.sql', 't', unique='block_number,n', check=['n >= 0', 'n % 2 = 0'])
diff = cluster.diff('triple.sql', 't')
assert diff.keys() >= rebundle.Diff.__required_keys__, diff
assert (diff['added'], diff['removed'], diff['bundles_failing_checks']) == (19, 19, 2), diff
raises(rebundle.RunFailed, 'n % 2 = 0', cluster.run, 'triple.sql', 't')
cluster.run('triple.sql', 't', drop_checks=True)";
    passes(&cluster, script);
    assert_eq!(cluster.numbers("t"), numbers(0..2, |n| n * 3));
}

#[test]
fn an_import_names_the_types_of_a_csvs_columns() {
    let cluster = Cluster::start("--workers 1");
    cluster.write("k.csv", "day,\"usd, net\"\n1/2/2024,\"1,500\"\n");
    let script = "
cluster.import_table('k', 'k.csv', lookup=True, types={'day': 'dmy', 'usd, net': 'number'})
[row] = cluster.query('select * from k').to_pylist()
assert (str(row['day']), row['usd, net']) == ('2024-02-01', 1500), row";
    passes(&cluster, script);
}

#[test]
fn every_typed_option_is_a_flag_of_its_command() {
    let cluster = Cluster::start("--workers 0");
    let script = "
import re, subprocess
from rebundle.command import flags
for command, options in [('run', rebundle.RunOptions), ('import', rebundle.ImportOptions)]:
    text = subprocess.check_output([os.environ['BINARY'], command, '-h'], text=True)
    typed = set(flags(dict.fromkeys(options.__optional_keys__, True)))
    assert typed <= set(re.findall(r'(?m)^ +(--[a-z-]+)', text)), text";
    passes(&cluster, script);
}

#[test]
fn a_daily_task_refreshes_what_is_stale_and_says_which_table_is_blocked() {
    let cluster = crate::with_numbers("", 1);
    cluster.write("same.py", "def transform(batch):\n    return batch\n");
    cluster.ok("run double.sql --into t");
    cluster.ok("run same.py --from t --into u");
    cluster.import_numbers("numbers", [1]);
    let script = "
assert [(it['start'], it['end']) for it in cluster.stale('u')] == [(1000, 2000)]
done = cluster.refresh('numbers', downstream=True)
assert [(it['table'], it['bundles']) for it in done['tables']] == [('t', 1), ('u', 1)]
assert cluster.stale('u') == []";
    passes(&cluster, script);
    assert_eq!(cluster.numbers("u"), numbers(0..2, |n| n * 2));
    cluster.ok("drop t");
    let script = "
error = raises(rebundle.RefreshFailed, 'no table `t`', cluster.refresh, 'u')
assert error.refresh['tables'][0]['state'] == 'blocked'";
    passes(&cluster, script);
}

#[test]
fn a_lost_exit_code_is_not_taken_for_success() {
    let cluster = crate::with_numbers("", 1);
    let script = "
import signal
signal.signal(signal.SIGCHLD, signal.SIG_IGN)
assert cluster.run('double.sql', 't')['state'] == 'done'
raises(rebundle.OutcomeUnknown, 'imported source', cluster.run, 'double.sql', 'numbers')";
    passes(&cluster, script);
}

#[test]
fn a_query_gives_times_as_times_and_types_that_pyarrow_can_sort() {
    let cluster = crate::with_numbers("", 1);
    let script = "
import datetime as dt
rows = cluster.query('''select from_unixtime(n) a, [from_unixtime(n)] b, make_time(1, 2, 3) c,
    interval '1 month' d, arrow_cast(n, 'Utf8View') e from numbers''')
epoch = dt.datetime(1970, 1, 1, tzinfo=dt.UTC)
first = rows.sort_by('a').to_pylist()[0]
assert list(first.values()) == [epoch, [epoch], dt.time(1, 2, 3), '1 mons', '0'], first";
    passes(&cluster, script);
}

#[test]
fn a_query_may_be_longer_than_an_argument() {
    let script = "
listed = ', '.join(repr(f'{n:040}') for n in range(4000))
sql = f'select count(*) as c from numbers where lpad(n::text, 40, chr(48)) in ({listed})'
assert cluster.query(sql).to_pylist() == [{'c': 10}]
raises(rebundle.Error, 'cannot start', cluster.run, 'double.sql', 't', check=listed)";
    passes(&crate::with_numbers("", 1), script);
}

#[test]
fn a_task_whose_file_is_replaced_after_its_submit_is_not_refused() {
    let script = "
import logging, shutil
class Deploy(logging.Handler):
    def emit(self, record):
        if record.getMessage().startswith('Run '): shutil.copy('triple.sql', 'double.sql')
logging.getLogger('rebundle').setLevel(logging.INFO)
logging.getLogger('rebundle').addHandler(Deploy())
assert cluster.run('double.sql', 't', id='r', resume_failed=True)['state'] == 'done'";
    let cluster = crate::with_numbers("", 1);
    passes(&cluster, script);
    assert_eq!(cluster.numbers("t"), numbers([0], |n| n * 2));
}

#[test]
fn a_task_declares_what_an_imports_files_cannot_show() {
    let cluster = Cluster::start("");
    cluster.import_numbers("numbers", 0..1);
    passes(
        &cluster,
        "
declared = cluster.declare('numbers', complete=True, stamps=['n'], chain=8453)
assert declared == {'complete': True, 'stamps': ['n'], 'chain': '8453'}, declared
raises(rebundle.Refused, 'no column `m`', cluster.declare, 'numbers', stamps='m')",
    );
}

#[test]
fn a_project_is_applied_and_its_failure_names_the_models() {
    let cluster = Cluster::start("");
    cluster.import_numbers("numbers", 0..2);
    std::fs::create_dir(cluster.path("p")).unwrap();
    cluster.write("p/a.sql", "select block_number, n * $by as n from numbers");
    let script = "
assert [it['change'] for it in cluster.dry_apply('p', param={'by': 1})] == ['new']
assert cluster.apply('p', select=['a'], param={'by': 1})['tables'][0]['bundles'] == 2
raises(rebundle.Refused, 'a.sql', cluster.apply, 'p')
raises(rebundle.Refused, 'is empty', cluster.apply, 'p', select=[], param={'by': 3})
raises(rebundle.Refused, 'is empty', cluster.decode, 'x.json', out='p', address=())
from datetime import timedelta
assert list(rebundle.command.flags({'param': {'by': timedelta(hours=1)}})) == ['--param=by=1:00:00']
from decimal import Decimal
from fractions import Fraction
import numpy
open('f.sql', 'w').write('select block_number, $x as x from numbers')
for x in 5e-05, -1e18, 1.5e300, numpy.float32(2**-14), Decimal('5E-7'), Fraction(1, 4):
    cluster.run('f.sql', into='floats', param={'x': x})
    assert cluster.query('select distinct x from floats')['x'].to_pylist() == [float(Fraction(str(x)))], x
raises(rebundle.Refused, 'is bytes', cluster.apply, 'p', param={'by': b'3'})
for value in None, [3], {3}, range(3):
    raises(rebundle.Refused, 'one text or number', cluster.apply, 'p', param={'by': value})
open('p/b.sql', 'w').write('-- rebundle: --check \"n < 0\"\\nselect * from a')
failure = raises(rebundle.ApplyFailed, 'b.sql', cluster.apply, 'p', param={'by': 1})
assert [it['state'] for it in failure.apply['tables']] == ['done', 'failed']
os.remove('p/b.sql')
assert cluster.apply('p', param={'by': 2}, stage='pr', diff=True)['tables'][0]['added'] == 19
cluster.publish_stage('pr')
assert [it['state'] for it in cluster.stages()] == ['published']
cluster.restore_stage('pr')
assert cluster.drop_stage('pr')['tables'] == ['a']
raises(rebundle.Refused, 'hash', cluster.import_table, 'live', 'numbers', follow=True, refresh=True)
json.dump(['event Paused()'], open('x.json', 'w'))
assert cluster.decode('x.json', out='p', blocks='blocks')['written'] == ['p/x_evt_paused.sql']";
    passes(&cluster, script);
}
