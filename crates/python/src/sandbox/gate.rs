//! The system calls that the kernel holds until the slot has judged them.
//!
//! A filter is fixed before a process exists, and its forks inherit it. So it cannot say "one fork,
//! now", or "signals to yourself". The gate can. It also counts draws of entropy, which tell that a
//! process holds random numbers that its forks would repeat, and notes the files that it maps.

#![allow(unsafe_code)]

use std::fs::{self, File};
use std::io::{self, IoSliceMut};
use std::mem::{self, MaybeUninit};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};
use std::thread;

use libc::*;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags};

use super::mapped::MappedFiles;
use super::opens::{Target, target};
use crate::link::send_files;

/// `SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP`, which `libc` lacks.
const WAKE_ON_THIS_CORE: c_ulong = 1;
const NOBODY: u32 = 0;
#[cfg(target_arch = "x86_64")]
const OPEN: c_long = SYS_open;
/// Newer architectures have only `openat`.
#[cfg(not(target_arch = "x86_64"))]
const OPEN: c_long = -1;

enum Verdict {
    Allow,
    Refuse,
    /// The call returns a descriptor of this file.
    Give(File),
}

/// For one interpreter, and all that are forked from it.
#[derive(Default)]
pub struct Gate {
    may_fork: AtomicU32,
    draws: AtomicU64,
}

/// Whether a gate can be set up. A process has one at most, and some containers have taken it.
pub fn is_possible() -> bool {
    // A filter binds only the thread that takes it.
    let trial = || rustix::thread::set_no_new_privs(true).is_ok() && listen().is_ok();
    thread::spawn(trial).join().unwrap_or(false)
}

/// Holds the calling thread's calls from now on, and sends the gate's end to the slot. It does not
/// allocate.
pub fn enforce(to_slot: &UnixStream) -> io::Result<()> {
    send_files(to_slot.as_fd(), &[listen()?.as_fd()])
}

/// [`super::calls`] refuses other architectures' calls, and a refusal outranks this filter.
fn listen() -> io::Result<OwnedFd> {
    let op = |code: u32, k: u32, jt: u8, jf: u8| sock_filter { code: code as u16, jt, jf, k };
    let load = |offset: usize| op(BPF_LD | BPF_W | BPF_ABS, offset as u32, 0, 0);
    let skip_if = |call: c_long, yes, no| op(BPF_JMP | BPF_JEQ | BPF_K, call as u32, yes, no);
    let skip_if_any = |bits: c_int, yes, no| op(BPF_JMP | BPF_JSET | BPF_K, bits as u32, yes, no);
    let argument = |at: usize| load(mem::offset_of!(seccomp_data, args) + at * size_of::<u64>());
    let hold = op(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF, 0, 0);
    let pass = op(BPF_RET | BPF_K, SECCOMP_RET_ALLOW, 0, 0);
    // Landlock lets no random device be opened for writing.
    let no_device = O_WRONLY | O_RDWR | O_DIRECTORY;
    #[rustfmt::skip]
    let mut program = [
        load(mem::offset_of!(seccomp_data, nr)),
        skip_if(SYS_kill, 0, 1), hold,
        skip_if(SYS_tgkill, 0, 1), hold,
        skip_if(SYS_getrandom, 0, 1), hold,
        skip_if(SYS_clone, 0, 4), argument(0), skip_if_any(CLONE_THREAD, 1, 0), hold, pass,
        skip_if(OPEN, 0, 4), argument(1), skip_if_any(no_device, 1, 0), hold, pass,
        skip_if(SYS_openat, 0, 4), argument(2), skip_if_any(no_device, 1, 0), hold, pass,
        skip_if(SYS_mprotect, 0, 4), argument(2), skip_if_any(PROT_EXEC, 0, 1), hold, pass,
        skip_if(SYS_mmap, 0, 5), argument(2), skip_if_any(PROT_EXEC, 2, 0),
            argument(3), skip_if_any(MAP_ANONYMOUS, 1, 0), hold,
        pass,
    ];
    let program = sock_fprog { len: program.len() as u16, filter: program.as_mut_ptr() };
    let install = |more: c_ulong| {
        let (mode, flags) = (SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER | more);
        // SAFETY: the program outlives the call, which copies it.
        unsafe { syscall(SYS_seccomp, mode, flags, &raw const program) }
    };
    // With this, no signal interrupts a call that is being judged. A kernel before 5.19 refuses it.
    let listener = install(SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV);
    match if listener < 0 { install(0) } else { listener } {
        ..0 => Err(io::Error::last_os_error()),
        // SAFETY: the descriptor is new, and nothing else owns it.
        listener => Ok(unsafe { OwnedFd::from_raw_fd(listener as RawFd) }),
    }
}

impl Gate {
    /// Takes the end that [`enforce`] has sent, and judges calls until the last process is gone.
    pub fn open(from_process: BorrowedFd, home: &Path) -> io::Result<Arc<Self>> {
        let mut room = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut files = RecvAncillaryBuffer::new(&mut room);
        let flags = RecvFlags::CMSG_CLOEXEC | RecvFlags::DONTWAIT;
        rustix::net::recvmsg(from_process, &mut [IoSliceMut::new(&mut [0])], &mut files, flags)?;
        let listener = files.drain().find_map(|message| match message {
            RecvAncillaryMessage::ScmRights(mut files) => files.next(),
            _ => None,
        });
        let (listener, gate) = (listener.ok_or(io::ErrorKind::NotFound)?, Arc::<Self>::default());
        let (keeper, mapped) = (Arc::clone(&gate), MappedFiles::new(fs::canonicalize(home)?));
        thread::Builder::new().name("gate".into()).spawn(move || keeper.keep(&listener, mapped))?;
        Ok(gate)
    }

    /// Lets the first thread of this process fork once.
    pub fn permit_fork(&self, pid: u32) {
        self.may_fork.store(pid, SeqCst);
    }

    /// Whether the permit had been used.
    pub fn withdraw_permit(&self) -> bool {
        self.may_fork.swap(NOBODY, SeqCst) == NOBODY
    }

    /// How often any of the processes has asked the kernel for random bytes, or for native code.
    pub fn draws(&self) -> u64 {
        self.draws.load(SeqCst)
    }

    fn keep(&self, listener: &OwnedFd, mut mapped: MappedFiles) {
        let fd = listener.as_raw_fd();
        // SAFETY: it takes no pointer. A kernel before 6.6 refuses it, and is only slower.
        unsafe { ioctl(fd, SECCOMP_IOCTL_NOTIF_SET_FLAGS, WAKE_ON_THIS_CORE) };
        loop {
            let mut ready = pollfd { fd, events: POLLIN, revents: 0 };
            let patience = mapped.release().map_or(-1, |pause| pause.as_millis() as c_int);
            // SAFETY: the pointer is to one live `pollfd`, and the count is one.
            unsafe { poll(&raw mut ready, 1, patience) };
            if ready.revents & POLLHUP != 0 {
                return;
            }
            // SAFETY: it is made of integers, and the kernel wants them zero.
            let mut call: seccomp_notif = unsafe { mem::zeroed() };
            // SAFETY: the pointer is to the type that the request writes.
            let mut receive = || unsafe { ioctl(fd, SECCOMP_IOCTL_NOTIF_RECV, &raw mut call) };
            if ready.revents & POLLIN == 0 || receive() < 0 {
                continue;
            }
            let (val, error, flags) = match self.judge(&call, &mut mapped) {
                Verdict::Allow => (0, 0, SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32),
                Verdict::Refuse => (0, -ENOSYS, 0),
                Verdict::Give(file) => match give(listener, &call, &file) {
                    ..0 => (0, -EMFILE, 0),
                    number => (number.into(), 0, 0),
                },
            };
            let answer = seccomp_notif_resp { id: call.id, val, error, flags };
            // SAFETY: the pointer is to the type that the request reads.
            unsafe { ioctl(fd, SECCOMP_IOCTL_NOTIF_SEND, &raw const answer) };
        }
    }

    /// It refuses only by registers, which the caller cannot change meanwhile.
    fn judge(&self, call: &seccomp_notif, mapped: &mut MappedFiles) -> Verdict {
        let (thread, arguments) = (call.pid, call.data.args);
        let has = |at: usize, bits: c_int| arguments[at] as c_int & bits != 0;
        let allow_if = |is_allowed| if is_allowed { Verdict::Allow } else { Verdict::Refuse };
        match c_long::from(call.data.nr) {
            number if number == SYS_getrandom || number == SYS_mprotect => self.draw(),
            number if number == SYS_mmap => {
                if !has(3, MAP_ANONYMOUS) {
                    mapped.note(thread, arguments[4] as c_int);
                }
                if has(2, PROT_EXEC) { self.draw() } else { Verdict::Allow }
            }
            number if number == OPEN => self.judge_open(thread, AT_FDCWD, arguments[0]),
            number if number == SYS_openat => {
                self.judge_open(thread, arguments[0] as c_int, arguments[1])
            }
            number if number == SYS_clone => {
                allow_if(self.may_fork.compare_exchange(thread, NOBODY, SeqCst, SeqCst).is_ok())
            }
            _ => {
                let signalled = arguments[0] as c_int;
                allow_if(Path::new(&format!("/proc/{signalled}/task/{thread}")).exists())
            }
        }
    }

    fn judge_open(&self, thread: u32, folder: c_int, path: u64) -> Verdict {
        match target(thread, folder, path) {
            Target::Entropy => self.draw(),
            Target::OwnMemoryMap => {
                File::open(format!("/proc/{thread}/maps")).map_or(Verdict::Allow, Verdict::Give)
            }
            Target::Other => Verdict::Allow,
        }
    }

    fn draw(&self) -> Verdict {
        self.draws.fetch_add(1, SeqCst);
        Verdict::Allow
    }
}

/// The file's number in the caller, which is negative if that has no room for it or is gone.
fn give(listener: &OwnedFd, call: &seccomp_notif, file: &File) -> c_int {
    let (srcfd, newfd_flags) = (file.as_raw_fd().cast_unsigned(), O_CLOEXEC.cast_unsigned());
    let gift = seccomp_notif_addfd { id: call.id, flags: 0, srcfd, newfd: 0, newfd_flags };
    // SAFETY: the pointer is to the type that the request reads.
    unsafe { ioctl(listener.as_raw_fd(), SECCOMP_IOCTL_NOTIF_ADDFD, &raw const gift) }
}
