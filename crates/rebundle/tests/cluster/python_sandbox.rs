//! A function reaches nothing but its own input. Every target here is one that the test made.

use std::io::ErrorKind;
use std::net::{TcpListener, UdpSocket};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener};

use rebundle_model::api::nodes::Role;
use rebundle_testkit::{Cluster, Shell, eventually, python};

use crate::python::{SCHEMA, run, with_python};

/// Evaluates each expression in a worker, and requires the kernel to refuse it. A target that is
/// merely absent proves nothing, so that does not count.
#[track_caller]
fn all_refused(cluster: &Cluster, attempts: &[String]) {
    let code = format!(
        "import ctypes, errno, fcntl, mmap, resource, signal, socket, subprocess
libc = ctypes.CDLL(None, use_errno=True)
def c(result):
    if result == -1: raise OSError(ctypes.get_errno(), '')
def shared():
    [fd, *_] = [fd for fd in range(3, 20) if os.path.exists(fd) and os.stat(fd).st_size > 1e6]
    return fd
def outcome(attempt):
    try: return f'allowed: {{eval(attempt)!r}}'
    except OSError as error: return errno.errorcode.get(error.errno, str(error))
def transform_bundle(numbers):
    for attempt in {attempts:?}:
        yield pa.table({{'block_number': [0], 'attempt': [attempt], 'outcome': [outcome(attempt)]}})"
    );
    run(cluster, "attempts", &code, "").exits(0);
    let outcomes = cluster.rows("attempts", &["attempt", "outcome"]);
    assert_eq!(outcomes.len(), attempts.len());
    let refusals = ["EACCES", "EPERM", "ENOSYS"];
    let others: Vec<_> = outcomes.iter().filter(|row| !refusals.contains(&&*row[1])).collect();
    assert!(others.is_empty(), "{others:#?}");
}

#[test]
fn keys_the_store_and_other_processes_are_out_of_reach() {
    let cluster = with_python("--workers 1", 1);
    let worker = cluster.node(Role::Worker, |_| true).pid;
    cluster.write("victim", "untouched");
    let path = |name: &str| format!("'{}'", cluster.path(name).display());
    let victim = path("victim");
    let mut attempts = vec![
        format!("open({})", path("cluster/cluster.json")),
        format!("open({})", path("cluster/nodes/worker-1.toml")),
        format!("os.listdir({})", path("cluster/store")),
        format!("(os.symlink({victim}, 'link'), open('link'))"),
        format!("os.link({victim}, 'hard')"),
        format!("os.rename({victim}, 'moved')"),
        format!("os.open({victim}, os.O_RDONLY | os.O_TRUNC)"),
        format!("os.truncate({victim}, 0)"),
        format!("os.chmod({victim}, 0)"),
        format!("os.utime({victim}, (0, 0))"),
        format!("os.remove({victim})"),
        format!("open({}, 'w')", path("new")),
        "open(pa.__file__, 'a')".into(),
        "os.listdir('..')".into(),
    ];
    for pid in [worker.to_string(), "os.getppid()".into()] {
        let files = ["environ", "mem", "cmdline", "fd/1"];
        attempts.extend(files.map(|file| format!("open(f'/proc/{{{pid}}}/{file}')")));
        attempts.extend([
            format!("os.kill({pid}, 0)"),
            format!("os.pidfd_open({pid})"),
            format!("c(libc.ptrace(0x4206, {pid}, 0, 0))"), // PTRACE_SEIZE, which stops nothing
            format!("c(libc.process_vm_readv({pid}, 0, 0, 0, 0, 0))"),
            format!("fcntl.fcntl(1, fcntl.F_SETOWN, {pid})"),
            format!("resource.prlimit({pid}, resource.RLIMIT_NOFILE)"),
        ]);
    }
    attempts.extend(
        [
            "os.kill(0, 0)",
            "os.setsid()",
            "os.setpgid(0, 0)",
            "os.fork() or os._exit(0)",
            "subprocess.run([sys.executable, '-V'])",
            "os.memfd_create('unseen')",
            "os.mkdir('unlisted', 0o300)",
            "mmap.mmap(-1, 4096)",
            "os.ftruncate(shared(), 0)",
            "os.ftruncate(shared(), 1 << 30)",
            "os.pwrite(shared(), b'x', 1 << 30)",
        ]
        .map(String::from),
    );
    all_refused(&cluster, &attempts);
    assert_eq!(std::fs::read_to_string(cluster.path("victim")).unwrap(), "untouched");
}

#[test]
fn no_listener_can_be_reached() {
    let cluster = with_python("", 1);
    let (tcp, udp) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), UdpSocket::bind("127.0.0.1:0").unwrap());
    let (path, name) = (cluster.path("listener"), format!("rebundle-test-{}", std::process::id()));
    let named = UnixListener::bind(&path).unwrap();
    let unnamed = UnixListener::bind_addr(&SocketAddr::from_abstract_name(&name).unwrap()).unwrap();
    let (tcp_port, udp_port) = (tcp.local_addr().unwrap().port(), udp.local_addr().unwrap().port());
    let mut attempts = vec![
        format!("socket.socket().connect(('127.0.0.1', {tcp_port}))"),
        format!("socket.socket(type=socket.SOCK_DGRAM).sendto(b'x', ('127.0.0.1', {udp_port}))"),
        "socket.socketpair(type=socket.SOCK_DGRAM)".into(),
    ];
    for address in [format!("'{}'", path.display()), format!("'\\0{name}'")] {
        attempts.push(format!("socket.socket(socket.AF_UNIX).connect({address})"));
        attempts.push(format!("socket.socketpair()[0].connect({address})"));
    }
    all_refused(&cluster, &attempts);

    tcp.set_nonblocking(true).unwrap();
    udp.set_nonblocking(true).unwrap();
    assert_eq!(tcp.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
    assert_eq!(udp.recv(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
    for listener in [named, unnamed] {
        listener.set_nonblocking(true).unwrap();
        assert_eq!(listener.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
    }
}

#[test]
fn another_runs_files_are_out_of_reach() {
    let cluster = with_python("--workers 1 --slots 2", 1);
    let keeper = format!(
        "{SCHEMA}def transform_bundle(numbers):
    open('private', 'w').write('x'); print(os.path.abspath('private')); time.sleep(1000)"
    );
    run(&cluster, "keeper", &keeper, "--detach").exits(0);
    let file = eventually("it has written its file", || {
        cluster.ok("logs keeper").stdout.split_whitespace().last().map(str::to_owned).ok_or(())
    });
    assert!(std::fs::exists(&file).unwrap());
    all_refused(&cluster, &[format!("open('{file}')"), format!("open('{file}', 'w')")]);
}

#[test]
fn the_environment_holds_nothing_of_the_operators() {
    let shell = Shell::default().env("UV_INDEX_PASSWORD", "hunter2").env("OTHER", "hunter2");
    let cluster = Cluster::start_in(shell, &format!("--python {}", python()));
    cluster.import_numbers("numbers", 0..1);
    let code = "def transform_bundle(numbers):
    return pa.table({'block_number': [0], 'all': [repr([os.environ, sys.argv])]})";
    run(&cluster, "t", code, "").exits(0);
    let all = &cluster.rows("t", &["all"])[0][0];
    let secret = serde_json::to_value(cluster.connection()).unwrap()["store"]["secret_key"].clone();
    for hidden in ["hunter2", "REBUNDLE", "'PATH'", secret.as_str().unwrap()] {
        assert!(all.contains("TMPDIR") && !all.contains(hidden), "{all}");
    }
}

#[test]
fn a_file_that_the_node_was_started_with_is_closed() {
    let file = tempfile::tempfile().unwrap();
    // This number is beyond any that a function's process opens by itself.
    let inherited = rustix::io::fcntl_dupfd_cloexec(&file, 200).unwrap();
    rustix::io::fcntl_setfd(&inherited, rustix::io::FdFlags::empty()).unwrap();
    let number = std::os::fd::AsRawFd::as_raw_fd(&inherited);
    let code = format!(
        "def transform_bundle(numbers):
    return pa.table({{'block_number': [0], 'is_open': [os.path.exists({number})]}})"
    );
    let cluster = with_python("", 1);
    run(&cluster, "t", &code, "").exits(0);
    assert_eq!(cluster.rows("t", &["is_open"]), [["false"]]);
}

#[test]
fn sql_can_neither_read_nor_write_a_file() {
    let cluster = with_python("--workers 0", 1);
    let (source, made) = (cluster.path("numbers/0_to_999.parquet"), cluster.path("made.parquet"));
    let (source, made) = (source.display(), made.display());
    for sql in [
        format!("select * from '{source}'"),
        format!("select * from numbers union all select * from read_parquet('{source}')"),
        format!("create external table e stored as parquet location '{source}'"),
        format!("copy (select * from numbers) to '{made}'"),
        format!("select * from numbers; copy numbers to '{made}'"),
        format!("explain analyze copy numbers to '{made}'"),
        "select * into other from numbers".into(),
    ] {
        cluster.write("f.sql", sql);
        cluster.run("run f.sql --into t --detach").exits(2);
    }
    assert!(!cluster.path("made.parquet").exists());
}
