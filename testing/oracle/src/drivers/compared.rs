//! Holds the driver in one process to what a real cluster does.

use std::path::Path;

use super::command_line::CommandLine;
use super::in_process::InProcess;
use super::{Driver, Outcome, Tables};
use crate::script::chain::Chain;
use crate::script::{RunOptions, Step};

pub struct Compared<'a>(CommandLine<'a>, InProcess<'a>);

impl<'a> Compared<'a> {
    pub fn start(binary: &Path, chain: &'a Chain) -> Self {
        Self(CommandLine::start(binary, chain), InProcess::start(Default::default(), chain))
    }
}

impl Driver for Compared<'_> {
    fn perform(&mut self, step: &Step) -> Outcome {
        let mut step = step.clone();
        if let Step::Run { options: RunOptions { cancel_after: Some(bundles), .. }, .. }
        | Step::Redo { options: RunOptions { cancel_after: Some(bundles), .. }, .. }
        | Step::Repair { cancel_after: Some(bundles), .. } = &mut step
        {
            // The only point at which a cluster's run can be stopped for certain.
            *bundles = 0;
        }
        let (real, own) = (self.0.perform(&step), self.1.perform(&step));
        let agrees = real == Outcome { said: real.said.clone(), ..own.clone() };
        assert!(agrees, "a cluster gives {real:?}, and one process {own:?}");
        real
    }

    fn read(&mut self) -> Tables {
        let real = self.0.read();
        assert!(real == self.1.read(), "a cluster has other rows than one process");
        real
    }
}
