//! The command that the agents run for a replica. It asks the player for leave, and then becomes the replica.
//!
//! An agent starts a dead replica again at once. The trace's `kill` outlasts that, because leave comes only at its `start`.

use std::{
    fs::{self, File},
    io::{BufRead, BufReader, Write},
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};

use crate::cluster::site::Site;

/// The agent adds `--dir BUNDLE --cluster-file FILE`.
const SCRIPT: &str = r#"
pipe=$1/$$
rm -f "$pipe" && mkfifo "$pipe" && exec 3<>"$pipe" || exit
echo "$$ $2 $7" >"$1/requests"
read -r cluster_file <&3 && read -r log <&3 && rm "$pipe" || exit
exec "$3" replica --dir "$5" --cluster-file "$cluster_file" 3<&- >>"$log" 2>&1
"#;

fn folder(site: &Site) -> PathBuf {
    site.memory.join("launcher")
}

pub fn command(site: &Site, binary: &Path, host: u8) -> [PathBuf; 7] {
    [
        "/bin/sh".into(),
        "-c".into(),
        SCRIPT.into(),
        "launcher".into(),
        folder(site),
        host.to_string().into(),
        binary.into(),
    ]
}

/// A launcher that waits.
pub struct Request {
    pub pid: i32,
    pub host: u8,
    /// As the agent wrote it.
    pub cluster_file: PathBuf,
}

pub struct Requests(File);

impl Requests {
    pub fn open(site: &Site) -> Result<Self> {
        fs::create_dir_all(folder(site))?;
        let path = folder(site).join("requests");
        ensure!(Command::new("mkfifo").arg(&path).status()?.success(), "cannot make {}", path.display());
        Ok(Self(open_pipe(&path)?))
    }

    /// Until [`end`](Self::end).
    pub fn iter(&self) -> impl Iterator<Item = Result<Request>> {
        let lines = BufReader::new(&self.0).lines().map_while(Result::ok).take_while(|line| !line.is_empty());
        lines.map(|line| {
            let mut words = line.splitn(3, ' ');
            let mut word = || words.next().with_context(|| format!("a launcher said {line:?}"));
            Ok(Request { pid: word()?.parse()?, host: word()?.parse()?, cluster_file: word()?.into() })
        })
    }

    pub fn end(&self) {
        let _ = writeln!(&self.0);
    }
}

pub fn give_leave(site: &Site, pid: i32, cluster_file: &Path, log: &Path) -> Result<()> {
    let lines = format!("{}\n{}\n", cluster_file.display(), log.display());
    Ok(open_pipe(&folder(site).join(pid.to_string()))?.write_all(lines.as_bytes())?)
}

/// Opened both ways, a pipe never waits for its other end.
fn open_pipe(path: &Path) -> Result<File> {
    File::options().read(true).write(true).open(path).with_context(|| format!("opening {}", path.display()))
}
