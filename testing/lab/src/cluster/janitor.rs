//! Cleans up after this process however it ends, an abort or SIGKILL included.
//!
//! Two shells wait on pipes. The first leads the process group that every child joins, and kills that group
//! when our end of its pipe closes. The second sees the first die, and removes our folders.

use std::{
    os::unix::process::CommandExt,
    path::Path,
    process::{Child, Command, Stdio},
};

use anyhow::{Context, Result};

pub struct Janitor {
    killer: Child,
    sweeper: Child,
}

impl Janitor {
    pub fn start(folders: &[&Path]) -> Result<Self> {
        // A group that is orphaned while a member is paused gets SIGHUP.
        let mut killer = shell("trap '' HUP; read -r _; kill -KILL 0")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .context("starting sh")?;
        let sweeper = shell(r#"read -r _; rm -rf -- "$@" || { sleep 1; rm -rf -- "$@"; }"#)
            .args(folders)
            .stdin(killer.stdout.take().expect("stdout is piped"))
            .spawn()
            .context("starting sh")?;
        Ok(Self { killer, sweeper })
    }

    /// The process group to start children in.
    pub fn group(&self) -> i32 {
        self.killer.id() as i32
    }
}

fn shell(script: &str) -> Command {
    let mut command = Command::new("sh");
    // A group of its own keeps the terminal's Ctrl-C away from it.
    command.args(["-c", script, "janitor"]).process_group(0).stdout(Stdio::null()).stderr(Stdio::null());
    command
}

impl Drop for Janitor {
    fn drop(&mut self) {
        // Waiting closes the killer's pipe first.
        let _ = self.killer.wait();
        let _ = self.sweeper.wait();
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;

    use super::*;

    #[test]
    fn children_and_folders_go_when_the_pipe_closes() {
        let folder = tempfile::tempdir().unwrap();
        let janitor = Janitor::start(&[folder.path()]).unwrap();
        let mut child = Command::new("sleep").arg("60").process_group(janitor.group()).spawn().unwrap();
        drop(janitor);
        assert_eq!(child.wait().unwrap().signal(), Some(9));
        assert!(!folder.path().exists());
    }
}
