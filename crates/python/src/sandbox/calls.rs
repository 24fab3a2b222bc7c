//! The system calls that a function can make. One that is not listed fails, so a call that a later
//! kernel adds is no way out.
//!
//! Left out on purpose: sockets, new processes but for those that the gate lets by, new process groups, tracing, changes to a file's
//! mode, owner or times (which Landlock does not guard), `io_uring`, and new shared memory
//! (which would hold pages that no process shows as resident).

use std::collections::BTreeMap;
use std::io;

use libc::*;
use seccompiler::SeccompCmpOp::{Eq, MaskedEq, Ne};
use seccompiler::{
    BackendError, BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition,
    SeccompFilter, SeccompRule,
};

#[rustfmt::skip]
const ALLOWED: &[c_long] = &[
    // Open files.
    SYS_read, SYS_readv, SYS_pread64, SYS_preadv, SYS_write, SYS_writev, SYS_pwrite64, SYS_pwritev,
    SYS_lseek, SYS_close, SYS_dup, SYS_dup3, SYS_fstat, SYS_fstatfs, SYS_fsync,
    SYS_fdatasync, SYS_ftruncate, SYS_getdents64, SYS_pipe2, SYS_eventfd2, SYS_sendto,
    SYS_recvfrom, SYS_recvmsg, SYS_getsockname, SYS_getsockopt, SYS_ppoll, SYS_pselect6,
    SYS_epoll_create1, SYS_epoll_ctl, SYS_epoll_pwait,
    // Paths. Landlock judges those that change anything.
    SYS_newfstatat, SYS_statx, SYS_statfs, SYS_faccessat, SYS_faccessat2, SYS_readlinkat,
    SYS_getcwd, SYS_chdir, SYS_fchdir, SYS_unlinkat, SYS_renameat2, SYS_symlinkat,
    SYS_execve,
    // Memory.
    SYS_brk, SYS_munmap, SYS_mremap, SYS_mprotect, SYS_madvise, SYS_msync, SYS_membarrier,
    // Threads, and its own signals.
    SYS_futex, SYS_set_tid_address, SYS_set_robust_list, SYS_rseq, SYS_sched_yield,
    SYS_sched_getaffinity, SYS_getcpu, SYS_exit, SYS_exit_group, SYS_restart_syscall,
    SYS_rt_sigaction, SYS_rt_sigprocmask, SYS_rt_sigreturn, SYS_rt_sigpending, SYS_rt_sigsuspend,
    SYS_rt_sigtimedwait, SYS_sigaltstack, SYS_setitimer, SYS_getitimer, SYS_wait4,
    // Time, chance and facts about itself.
    SYS_clock_gettime, SYS_clock_getres, SYS_clock_nanosleep, SYS_nanosleep, SYS_gettimeofday,
    SYS_times, SYS_getrusage, SYS_getrandom, SYS_uname, SYS_sysinfo, SYS_getpid, SYS_getppid,
    SYS_gettid, SYS_getuid, SYS_geteuid, SYS_getgid, SYS_getegid, SYS_getgroups,
];

/// Older spellings of the same, which newer architectures never had.
#[cfg(target_arch = "x86_64")]
#[rustfmt::skip]
const OLDER: &[c_long] = &[
    SYS_stat, SYS_lstat, SYS_access, SYS_readlink, SYS_rmdir, SYS_unlink, SYS_rename,
    SYS_renameat, SYS_symlink, SYS_dup2, SYS_pipe, SYS_poll, SYS_select, SYS_epoll_wait, SYS_pause,
    SYS_alarm, SYS_time, SYS_arch_prctl,
];
#[cfg(not(target_arch = "x86_64"))]
const OLDER: &[c_long] = &[];

/// Stands for the process's ID, which is not known until it exists. No real one is this large.
const OWN_PID: c_int = 0x7e57_1d1d;
/// `F_SETOWN_EX`, which `libc` lacks.
const SET_OWNER_EX: c_int = 15;
/// `F_SETSIG`, likewise.
const SET_SIGNAL: c_int = 10;
/// `MAP_DROPPABLE`. With such a mapping, glibc draws random bytes without a call that the gate sees.
const DROPPABLE: c_int = 8;
/// What glibc's `fork` passes.
const FORK: c_int = CLONE_CHILD_CLEARTID | CLONE_CHILD_SETTID | SIGCHLD;

/// An argument's place, a comparison and a value.
type Test = (u8, SeccompCmpOp, c_int);

/// Calls that are allowed if their arguments pass all the tests of any one alternative.
fn restricted(is_gated: bool) -> Vec<(c_long, Vec<Vec<Test>>)> {
    let bits = |mask: c_int| MaskedEq(mask.cast_unsigned().into());
    let any_of = |at, values: &[c_int]| values.iter().map(|v| vec![(at, Eq, *v)]).collect();
    // Before its third version, Landlock lets a file that is opened for reading be truncated.
    let opening = |at| {
        let tests = [(O_TRUNC, 0), (O_ACCMODE, O_WRONLY), (O_ACCMODE, O_RDWR)];
        tests.map(|(mask, value)| vec![(at, bits(mask), value)]).into()
    };
    let terminal = [TCGETS, TIOCGWINSZ, FIOCLEX, FIONCLEX, FIONBIO, FIONREAD].map(|r| r as c_int);
    let thread = vec![(0, bits(CLONE_THREAD | CLONE_FILES), CLONE_THREAD | CLONE_FILES)];
    let fork = is_gated.then(|| vec![(0, Eq, FORK)]);
    let own_signals = || if is_gated { Vec::new() } else { any_of(0, &[OWN_PID]) };
    vec![
        #[cfg(target_arch = "x86_64")]
        (SYS_open, opening(1)),
        (SYS_openat, opening(2)),
        // The watchdog must see all of its open files, and into all of its folders.
        (SYS_clone, [thread].into_iter().chain(fork).collect()),
        (SYS_close_range, any_of(2, &[0])),
        #[cfg(target_arch = "x86_64")]
        (SYS_mkdir, vec![vec![(1, bits(0o700), 0o700)]]),
        (SYS_mkdirat, vec![vec![(2, bits(0o700), 0o700)]]),
        (
            SYS_mmap,
            vec![vec![(3, bits(MAP_SHARED | DROPPABLE), 0)], vec![(3, bits(MAP_ANONYMOUS), 0)]],
        ),
        (SYS_kill, own_signals()),
        (SYS_tgkill, own_signals()),
        (SYS_prlimit64, any_of(0, &[0])),
        (SYS_prctl, any_of(0, &[PR_SET_NAME, PR_GET_NAME])),
        (SYS_ioctl, any_of(1, &terminal)),
        // A file's owner is sent signals, of which one would thaw a template. A lease would hold up
        // others who open the file.
        (
            SYS_fcntl,
            vec![[F_SETOWN, SET_OWNER_EX, SET_SIGNAL, F_SETLEASE].map(|not| (1, Ne, not)).into()],
        ),
        // For asyncio. Unlike a pair of datagram sockets, a pair of streams can reach no other.
        (SYS_socketpair, vec![vec![(0, Eq, AF_UNIX), (1, bits(0xf), SOCK_STREAM)]]),
    ]
}

pub struct Filter {
    /// Tells a function that it may not open a socket, where `listed` says that there are none.
    no_sockets: BpfProgram,
    /// Answers "not implemented", which makes libraries fall back to older calls.
    listed: BpfProgram,
}

pub fn probe() -> Result<(), String> {
    // A filter binds only the thread that takes it.
    let trial = std::thread::spawn(|| {
        let filter = Filter::new(false).map_err(|error| error.to_string())?;
        seccompiler::apply_filter(&filter.no_sockets).map_err(|error| error.to_string())
    });
    let outcome = trial.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
    outcome.map_err(|why| format!("seccomp does not work here: {why}"))
}

impl Filter {
    pub fn new(is_gated: bool) -> Result<Self, BackendError> {
        let condition = |(at, comparison, value): Test| {
            let value = value.cast_unsigned().into();
            SeccompCondition::new(at, SeccompCmpArgLen::Dword, comparison, value)
        };
        let rule = |tests: Vec<Test>| {
            SeccompRule::new(tests.into_iter().map(condition).collect::<Result<_, _>>()?)
        };
        let mut rules: BTreeMap<_, _> =
            ALLOWED.iter().chain(OLDER).map(|call| (*call, Vec::new())).collect();
        for (call, alternatives) in restricted(is_gated) {
            rules.insert(call, alternatives.into_iter().map(rule).collect::<Result<_, _>>()?);
        }
        let compile = |rules, others, matching| {
            let architecture = std::env::consts::ARCH.try_into()?;
            BpfProgram::try_from(SeccompFilter::new(rules, others, matching, architecture)?)
        };
        let fail = |errno: c_int| SeccompAction::Errno(errno.cast_unsigned());
        // Of two filters that refuse a call, the later one would choose the error.
        rules.insert(SYS_socket, Vec::new());
        let sockets = [(SYS_socket, Vec::new())].into();
        Ok(Self {
            no_sockets: compile(sockets, SeccompAction::Allow, fail(EPERM))?,
            listed: compile(rules, fail(ENOSYS), SeccompAction::Allow)?,
        })
    }

    /// Confines the calling thread, without allocating.
    pub fn enforce(&mut self) -> io::Result<()> {
        for instruction in self.listed.iter_mut().filter(|i| i.k == OWN_PID.cast_unsigned()) {
            instruction.k = std::process::id();
        }
        [&self.no_sockets, &self.listed].into_iter().try_for_each(|program| {
            seccompiler::apply_filter(program).map_err(|_| io::Error::last_os_error())
        })
    }
}
