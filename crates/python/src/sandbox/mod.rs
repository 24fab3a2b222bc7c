//! Confines a process before its first instruction. It needs no privileges and no namespaces.
//!
//! Landlock decides which [`files`] it can open, and keeps it out of other processes' memory.
//! seccomp decides which system [`calls`] it can make, and has the slot's [`gate`] judge a few.
//! None of it can be undone, and forks inherit it all.

mod calls;
mod files;
pub mod gate;
mod mapped;
mod opens;

use std::io;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use rebundle_model::Problem;
use rustix::process::{Resource, Rlimit, setrlimit};
use rustix::thread::{CapabilitySet, CapabilitySets, set_capabilities};

pub use self::gate::Gate;

/// Also bounds the kernel's buffers for pipes, which no watchdog sees.
const OPEN_FILES: u64 = 256;

/// Whether functions will be confined. It is an error if they can't be and must be.
pub fn decide(allow_unsandboxed: bool) -> Result<bool, Problem> {
    match files::probe().and_then(|()| calls::probe()) {
        Ok(()) => Ok(true),
        Err(_) if allow_unsandboxed => Ok(false),
        Err(why) => Err(Problem::invalid(format!("this node cannot sandbox Python: {why}")).hint(
            "it needs Linux 5.13 or later with Landlock and seccomp on; an operator who trusts \
             every analyst with the cluster's keys can set `python.allow_unsandboxed`",
        )),
    }
}

/// If any step fails, the command does not start. It can fork only if it has a socket `to_gate`.
#[allow(unsafe_code)]
pub fn confine(
    command: &mut Command,
    readable: &[PathBuf],
    writable: &Path,
    to_gate: Option<UnixStream>,
) -> io::Result<()> {
    let mut files = Some(files::Rules::new(readable, writable).map_err(io::Error::other)?);
    let mut calls = calls::Filter::new(to_gate.is_some()).map_err(io::Error::other)?;
    let enter = move || {
        // Landlock judges only the opening of a file, so none that the node was started with stays.
        // SAFETY: it takes no pointer, and closes nothing before `exec`.
        if unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC) }
            < 0
        {
            return Err(io::Error::last_os_error());
        }
        for (resource, most) in [(Resource::Core, 0), (Resource::Nofile, OPEN_FILES)] {
            setrlimit(resource, Rlimit { current: Some(most), maximum: Some(most) })?;
        }
        files.take().ok_or(io::ErrorKind::InvalidInput)?.enforce()?;
        // Landlock has set `no_new_privs`, so root does not get these back from `exec`.
        let none = CapabilitySet::empty();
        set_capabilities(
            None,
            CapabilitySets { effective: none, permitted: none, inheritable: none },
        )?;
        to_gate.as_ref().map(gate::enforce).transpose()?;
        calls.enforce()
    };
    // SAFETY: between `fork` and `exec`, `enter` only makes system calls on what was built above.
    // It takes no lock and allocates nothing.
    unsafe { command.pre_exec(enter) };
    Ok(())
}

#[cfg(test)]
mod tests {
    use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};

    use super::*;

    #[test]
    fn a_kernel_without_landlock_refuses_python_unless_the_operator_opts_out() {
        assert_eq!(decide(true), Ok(true));
        let on_an_old_kernel = || {
            let filter = SeccompFilter::new(
                [(libc::SYS_landlock_create_ruleset, Vec::new())].into(),
                SeccompAction::Allow,
                SeccompAction::Errno(libc::ENOSYS.cast_unsigned()),
                std::env::consts::ARCH.try_into().unwrap(),
            );
            seccompiler::apply_filter(&BpfProgram::try_from(filter.unwrap()).unwrap()).unwrap();
            (decide(false), decide(true))
        };
        let (by_default, opted_out) = std::thread::spawn(on_an_old_kernel).join().unwrap();
        assert!(by_default.unwrap_err().hint.unwrap().contains("python.allow_unsandboxed"));
        assert_eq!(opted_out, Ok(false));
    }
}
