//! The system calls that the kernel holds until the slot has judged them.
//!
//! A filter is fixed before a process exists, and its forks inherit it. So it cannot say "one fork,
//! now", or "signals to yourself". The gate can. It also counts draws of entropy, which tell that a
//! process holds random numbers that its forks would repeat.

#![allow(unsafe_code)]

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

use crate::link::send_files;

/// `SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP`, which `libc` lacks.
const WAKE_ON_THIS_CORE: c_ulong = 1;
const NOBODY: u32 = 0;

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
    let mut program = [
        load(mem::offset_of!(seccomp_data, nr)),
        skip_if(SYS_kill, 5, 0),
        skip_if(SYS_tgkill, 4, 0),
        skip_if(SYS_getrandom, 3, 0),
        skip_if(SYS_clone, 0, 3),
        load(mem::offset_of!(seccomp_data, args)),
        op(BPF_JMP | BPF_JSET | BPF_K, CLONE_THREAD as u32, 1, 0),
        op(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF, 0, 0),
        op(BPF_RET | BPF_K, SECCOMP_RET_ALLOW, 0, 0),
    ];
    let program = sock_fprog { len: program.len() as u16, filter: program.as_mut_ptr() };
    let (mode, flags) = (SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER);
    // SAFETY: the program outlives the call, which copies it.
    match unsafe { syscall(SYS_seccomp, mode, flags, &raw const program) } {
        ..0 => Err(io::Error::last_os_error()),
        // SAFETY: the descriptor is new, and nothing else owns it.
        listener => Ok(unsafe { OwnedFd::from_raw_fd(listener as RawFd) }),
    }
}

impl Gate {
    /// Takes the end that [`enforce`] has sent, and judges calls until the last process is gone.
    pub fn open(from_process: BorrowedFd) -> io::Result<Arc<Self>> {
        let mut room = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut files = RecvAncillaryBuffer::new(&mut room);
        let flags = RecvFlags::CMSG_CLOEXEC | RecvFlags::DONTWAIT;
        rustix::net::recvmsg(from_process, &mut [IoSliceMut::new(&mut [0])], &mut files, flags)?;
        let listener = files.drain().find_map(|message| match message {
            RecvAncillaryMessage::ScmRights(mut files) => files.next(),
            _ => None,
        });
        let (listener, gate) = (listener.ok_or(io::ErrorKind::NotFound)?, Arc::<Self>::default());
        let keeper = Arc::clone(&gate);
        thread::Builder::new().name("gate".into()).spawn(move || keeper.keep(&listener))?;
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

    /// How often any of the processes has asked the kernel for random bytes.
    pub fn draws(&self) -> u64 {
        self.draws.load(SeqCst)
    }

    fn keep(&self, listener: &OwnedFd) {
        let fd = listener.as_raw_fd();
        // SAFETY: it takes no pointer. A kernel before 6.6 refuses it, and is only slower.
        unsafe { ioctl(fd, SECCOMP_IOCTL_NOTIF_SET_FLAGS, WAKE_ON_THIS_CORE) };
        loop {
            let mut ready = pollfd { fd, events: POLLIN, revents: 0 };
            // SAFETY: the pointer is to one live `pollfd`, and the count is one.
            unsafe { poll(&raw mut ready, 1, -1) };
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
            let (error, flags) = match self.allows(&call) {
                true => (0, SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32),
                false => (-ENOSYS, 0),
            };
            let answer = seccomp_notif_resp { id: call.id, val: 0, error, flags };
            // SAFETY: the pointer is to the type that the request reads.
            unsafe { ioctl(fd, SECCOMP_IOCTL_NOTIF_SEND, &raw const answer) };
        }
    }

    /// It looks only at registers, which the caller cannot change meanwhile.
    fn allows(&self, call: &seccomp_notif) -> bool {
        match c_long::from(call.data.nr) {
            number if number == SYS_getrandom => {
                self.draws.fetch_add(1, SeqCst);
                true
            }
            number if number == SYS_clone => {
                self.may_fork.compare_exchange(call.pid, NOBODY, SeqCst, SeqCst).is_ok()
            }
            _ => {
                let target = call.data.args[0] as i32;
                Path::new(&format!("/proc/{target}/task/{}", call.pid)).exists()
            }
        }
    }
}
