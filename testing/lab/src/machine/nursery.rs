//! Makes sure that no child outlives the lab, however the lab ends.
//!
//! Every child joins one process group, whose leader only waits on a pipe from the lab. When the pipe closes,
//! even because the lab was killed outright, the leader kills its own group, paused members included. Being
//! in a group of their own also keeps the children from seeing the terminal's Ctrl-C before the lab does.

use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process_group};

/// The kernel hangs up on a group with paused members when it is orphaned, and the leader must outlast that.
const LEADER_SCRIPT: &str = "trap '' HUP; read -r _; kill -s KILL 0";

/// The group of all the processes that one lab starts. Dropping it kills them.
pub struct Nursery {
    leader: Child,
}

impl Nursery {
    /// Starts an empty group.
    pub fn new() -> Result<Self> {
        let mut command = Command::new("sh");
        command.args(["-c", LEADER_SCRIPT]).stdin(Stdio::piped()).stdout(Stdio::null()).process_group(0);
        Ok(Self { leader: command.spawn().context("cannot start sh")? })
    }

    /// Kills them all at once, which is far quicker than waiting for thousands to die in turn.
    pub fn kill_all(&self) {
        // The group exists for as long as its leader has not been waited for.
        let _ = kill_process_group(Pid::from_child(&self.leader), Signal::KILL);
    }

    /// Starts a process in the group.
    pub fn spawn(&self, command: &mut Command) -> Result<Child> {
        let child = command.process_group(self.leader.id() as i32).spawn();
        child.with_context(|| format!("cannot start {}", command.get_program().display()))
    }
}

impl Drop for Nursery {
    fn drop(&mut self) {
        // Waiting closes the pipe first.
        let _ = self.leader.wait();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn children_die_with_the_nursery() {
        let nursery = Nursery::new().unwrap();
        let mut child = nursery.spawn(Command::new("sleep").arg("1000")).unwrap();
        drop(nursery);
        assert!(!child.wait().unwrap().success());
    }
}
