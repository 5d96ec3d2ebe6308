//! A command that is killed whole, although its parts may make process groups of their own, as `timeout` does.
//!
//! Its session has no terminal. So a part that would ask for a passphrase fails, and is not stopped for good in the background.

use std::collections::HashSet;
use std::fs;

use rustix::process::{Pid, Signal, kill_process, kill_process_group, setsid};
use tokio::process::Command;

/// Has a command lead a new session.
#[allow(unsafe_code, reason = "the standard library has no stable way to call setsid")]
pub(super) fn give_own(command: &mut Command) {
    // SAFETY: this is one system call, which takes no lock and allocates nothing.
    unsafe { command.pre_exec(|| Ok(setsid().map(drop)?)) };
}

/// Kills a session, and whatever its processes have started in others. Its leader must not have been waited for.
///
/// All are stopped first, so that none sees its input end. With no `/proc`, this reaches only the leader's group.
pub(super) fn kill(leader: Pid) {
    kill_process_group(leader, Signal::STOP).ok();
    let mut stopped = HashSet::new();
    loop {
        let count = stopped.len();
        for (process, parent, session) in processes() {
            if (session == leader || stopped.contains(&parent)) && stopped.insert(process) {
                kill_process(process, Signal::STOP).ok();
            }
        }
        if stopped.len() == count {
            break;
        }
    }
    for process in stopped {
        kill_process(process, Signal::KILL).ok();
    }
    kill_process_group(leader, Signal::KILL).ok();
}

/// Each with its parent and its session.
fn processes() -> impl Iterator<Item = (Pid, Pid, Pid)> {
    let id = |text: &str| Pid::from_raw(text.parse::<u32>().ok()?.try_into().ok()?);
    fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(move |entry| {
        let process = id(entry.file_name().to_str()?)?;
        let stat = fs::read(entry.path().join("stat")).ok()?;
        // Its name comes first, in brackets, and may have any bytes.
        let stat = String::from_utf8_lossy(&stat);
        let fields = Vec::from_iter(stat.rsplit_once(')')?.1.split_whitespace());
        let [_state, parent, _group, session, ..] = fields[..] else { return None };
        Some((process, id(parent)?, id(session)?))
    })
}
