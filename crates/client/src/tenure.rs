//! What a writer's program remembers between starts, so that neither one which was replaced nor a copy takes over.

use std::{
    fs::{self, File},
    io::{ErrorKind, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{Duration, Instant, SystemTime},
};

use anyhow::Context;
use quorum::{Epoch, MAJORITY};
use serde::{Deserialize, Serialize};

use crate::{ClientConfig, Connecting, Operator, Succession};

const FILE: &str = "gateway-tenure.json";
/// Replicas that have gone back in time may know only an earlier run than the last.
const RUNS_OF_A_GATEWAY: usize = 16;
/// Only a program that picks a new port at every start gets near this.
const MAX_RUNS: usize = 256;
/// A failover may be called off, and its word must not then fence the node at some later boot.
const WORD_LASTS: Duration = Duration::from_secs(3600);
/// No replica takes a writer that has died for connected this long.
const WRITER_LINGERS: Duration = Duration::from_secs(5);

/// The place of one program, which is known by its folder and the address that it listens on.
pub struct Tenure {
    folder: PathBuf,
    address: String,
}

#[derive(Serialize, Deserialize)]
struct Memory {
    /// The inode and creation time of the file itself. A copy has others.
    file: (u64, Option<SystemTime>),
    #[serde(flatten)]
    roll: Roll,
}

#[derive(Default, Serialize, Deserialize)]
struct Roll {
    /// The last to start is last.
    #[serde(rename = "gateways")]
    runs: Vec<Run>,
    #[serde(default)]
    is_copy: bool,
    /// It ends when a program of this folder serves.
    word: Option<Word>,
}

/// The operator allows this epoch's writer to be replaced.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Word {
    counter: u32,
    random: u64,
    given_at: SystemTime,
}

impl Word {
    fn epoch(self) -> Option<Epoch> {
        let age = self.given_at.elapsed().unwrap_or_else(|ahead| ahead.duration());
        (age < WORD_LASTS).then_some(Epoch { counter: self.counter, random: self.random })
    }
}

/// Each has a new mark, so even an image of the whole disk is stale once its original has restarted.
#[derive(Serialize, Deserialize)]
struct Run {
    address: String,
    mark: u32,
    has_served: bool,
    /// The kernel's boot id. Release 0.5.0 kept none.
    boot: Option<String>,
}

impl Tenure {
    pub fn new(folder: &Path, address: impl ToString) -> Self {
        Self { folder: folder.to_owned(), address: address.to_string() }
    }

    /// Lets the next program that starts from this folder take over from the writer of that epoch. The runs stay on
    /// the roll, so that the one which it replaces does not pass for a newcomer afterwards.
    pub fn allow_takeover(&self, Epoch { counter, random }: Epoch) -> anyhow::Result<()> {
        let path = self.folder.join(FILE);
        if recall(&path).is_err_and(|error| error.is::<serde_json::Error>()) {
            fs::remove_file(&path).with_context(|| format!("cannot remove {path:?}"))?;
        }
        self.edit(|roll| roll.word = Some(Word { counter, random, given_at: SystemTime::now() }))
    }

    /// Whom this program may replace. The mark is flushed before any replica hears it.
    pub fn begin(&self) -> anyhow::Result<Succession> {
        self.edit(|Roll { runs, is_copy, word }| {
            let is_own = |run: &Run| run.address == self.address;
            // Starts that never get to serve share a mark, so that they push no other off the roll.
            let unserved = runs.extract_if(.., |run| is_own(run) && !run.has_served).next();
            let mark = unserved
                .map_or_else(|| rand::random_range(Succession::UNMARKED + 1..=u32::MAX), |run| run.mark);
            let earlier = runs.iter().filter(|run| is_own(run)).count();
            runs.extract_if(.., |run| is_own(run))
                .take(earlier.saturating_sub(RUNS_OF_A_GATEWAY))
                .for_each(drop);
            runs.drain(..runs.len().saturating_sub(MAX_RUNS));
            runs.push(Run { address: self.address.clone(), mark, has_served: false, boot: boot() });
            // A new address may be a standby beside the others, or one of them that has moved.
            let marks = runs.iter().filter(|run| earlier == 0 || is_own(run)).map(|run| run.mark);
            let is_first = !*is_copy && !runs.iter().any(|run| run.has_served);
            Succession {
                mark,
                only_after: Some(marks.chain(is_first.then_some(Succession::UNMARKED)).collect()),
                or_after: word.and_then(Word::epoch),
            }
        })
    }

    /// Starts the client for what [`begin`](Self::begin) has given. An image of the whole disk does not replace an
    /// original that is still running.
    pub fn connect(&self, cluster: &ClientConfig, succession: Succession) -> anyhow::Result<Connecting> {
        if !self.may_be_an_image()? {
            return Ok(Connecting::start(cluster, Some(succession))?);
        }
        Ok(Connecting::start_after(cluster, |client| async move { unless_heard(&client, succession).await })?)
    }

    /// Whether [`connect`](Self::connect) would be fenced, for a program that must know before it touches what it
    /// shares with the writer. It disturbs nobody, and may wait for a majority.
    pub async fn is_replaced(&self, client: &Operator, mut succession: Succession) -> anyhow::Result<bool> {
        if self.may_be_an_image()? {
            succession = unless_heard(client, succession).await;
        }
        Ok(client.last_writer().await.is_ok_and(|last| last != Epoch::default() && !succession.allows(last)))
    }

    /// Whether the folder is a copy from which no program has served yet.
    pub fn is_copy(&self) -> anyhow::Result<bool> {
        let Roll { runs, is_copy, .. } = recall(&self.folder.join(FILE))?;
        Ok(is_copy && !runs.iter().any(|run| run.has_served))
    }

    /// A reboot has ended the last run, unless that was on another machine.
    fn may_be_an_image(&self) -> anyhow::Result<bool> {
        let last = recall(&self.folder.join(FILE))?.runs.into_iter().rfind(|run| run.has_served);
        Ok(last.and_then(|run| run.boot).is_some_and(|its| Some(its) != boot()))
    }

    /// Must succeed before the first call is served.
    pub fn note_serving(&self, mark: u32) -> anyhow::Result<()> {
        self.edit(|Roll { runs, word, .. }| {
            *word = None;
            runs.retain(|run| run.mark != mark);
            runs.push(Run { address: self.address.clone(), mark, has_served: true, boot: boot() });
        })
    }

    fn edit<T>(&self, change: impl FnOnce(&mut Roll) -> T) -> anyhow::Result<T> {
        let path = self.folder.join(FILE);
        let edit = || {
            let folder = File::open(&self.folder)?;
            folder.lock()?;
            let mut roll = recall(&path)?;
            let result = change(&mut roll);
            let mut file = tempfile::NamedTempFile::new_in(&self.folder)?;
            wire::inherit_owner(file.as_file(), Some(&path))?;
            let memory = Memory { file: identity(&file.as_file().metadata()?), roll };
            file.write_all(&serde_json::to_vec_pretty(&memory)?)?;
            file.as_file().sync_all()?;
            file.persist(&path)?;
            folder.sync_all()?;
            anyhow::Ok(result)
        };
        edit().with_context(|| format!("cannot keep {path:?}, which tells a restart from a takeover"))
    }
}

async fn unless_heard(client: &Operator, mut succession: Succession) -> Succession {
    if is_heard_for_long(|| client.who_hears_a_writer()).await {
        succession.only_after = Some(vec![succession.mark]);
    }
    succession
}

impl Operator {
    /// For each replica that could take part in a takeover now, whether it hears a writer of this node.
    pub async fn who_hears_a_writer(&self) -> Vec<bool> {
        // A takeover waits for the others anyway, and what they hear now would be old by then.
        let vitals = self.status().await.into_iter().flatten().map(|it| it.vitals);
        vitals.filter(|it| it.gives_promises).map(|it| it.hears_writer).collect()
    }
}

fn boot() -> Option<String> {
    Some(fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?.trim().to_owned())
}

/// `ask` gives, for each replica that answers, whether it hears a writer. Under three say nothing, and allow no takeover either.
/// Only three that hear none show that no writer has a majority.
async fn is_heard_for_long<F: Future<Output = Vec<bool>>>(mut ask: impl FnMut() -> F) -> bool {
    let mut first_heard = None::<Instant>;
    loop {
        let has_lasted = first_heard.is_some_and(|at| at.elapsed() >= WRITER_LINGERS);
        let answers = ask().await;
        if answers.len() >= MAJORITY {
            let is_heard = answers.iter().filter(|hears| !**hears).count() < MAJORITY;
            if has_lasted || !is_heard {
                return is_heard;
            }
            first_heard.get_or_insert_with(Instant::now);
        }
        tokio::time::sleep(WRITER_LINGERS / 20).await;
    }
}

fn recall(path: &Path) -> anyhow::Result<Roll> {
    let metadata = match fs::metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Roll::default()),
        metadata => metadata?,
    };
    let memory: Memory = serde_json::from_slice(&fs::read(path)?)?;
    Ok(if memory.file == identity(&metadata) {
        memory.roll
    } else {
        Roll { is_copy: true, ..Roll::default() }
    })
}

fn identity(metadata: &fs::Metadata) -> (u64, Option<SystemTime>) {
    (metadata.ino(), metadata.created().ok())
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use super::*;

    fn at(folder: &Path, port: u16) -> Tenure {
        Tenure::new(folder, format!("127.0.0.1:{port}"))
    }

    fn serve(tenure: &Tenure) -> Succession {
        let succession = tenure.begin().unwrap();
        tenure.note_serving(succession.mark).unwrap();
        succession
    }

    #[test]
    fn a_gateway_replaces_only_its_own_runs_and_the_epoch_that_the_operator_names() {
        let [folder, standby] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let first = at(folder.path(), 1);
        let unserved = first.begin().unwrap();
        assert_eq!(unserved.only_after, Some(vec![unserved.mark, Succession::UNMARKED]));
        assert_eq!(serve(&first), unserved);

        let beside = serve(&at(folder.path(), 2));
        assert_eq!(beside.only_after, Some(vec![unserved.mark, beside.mark]));
        let restart = first.begin().unwrap();
        assert_eq!(restart.only_after, Some(vec![unserved.mark, restart.mark]));

        let named = Epoch { counter: 7, random: 8 };
        first.allow_takeover(named).unwrap();
        fs::copy(folder.path().join(FILE), standby.path().join(FILE)).unwrap();
        for _ in 0..2 {
            let copy = at(standby.path(), 1).begin().unwrap();
            assert_eq!((copy.only_after, copy.or_after), (Some(vec![copy.mark]), None));
        }
        assert_eq!(serve(&first).or_after, Some(named));
        assert_eq!(serve(&first).or_after, None);
    }

    #[tokio::test]
    async fn an_image_whose_network_comes_late_learns_of_its_living_original() {
        for is_alive in [false, true] {
            let mut rounds = [vec![], vec![false; 2], vec![true; 3]].into_iter();
            let ask = || ready(rounds.next().unwrap_or(vec![is_alive; 5]));
            assert_eq!(is_heard_for_long(ask).await, is_alive);
        }
    }

    #[tokio::test]
    async fn only_three_replicas_that_hear_no_writer_let_an_image_take_over() {
        let judge = |hearing, deaf| {
            is_heard_for_long(move || ready([vec![true; hearing], vec![false; deaf]].concat()))
        };
        let verdicts = tokio::join!(judge(2, 1), judge(1, 2), judge(2, 2), judge(2, 3), judge(0, 3));
        assert_eq!(verdicts, (true, true, true, false, false));
    }

    #[test]
    fn a_word_that_is_not_used_ends_after_an_hour() {
        let folder = tempfile::tempdir().unwrap();
        let standby = at(folder.path(), 1);
        standby.allow_takeover(Epoch { counter: 7, random: 8 }).unwrap();
        standby.edit(|roll| roll.word.as_mut().unwrap().given_at -= WORD_LASTS).unwrap();
        assert_eq!(standby.begin().unwrap().or_after, None);
    }

    #[test]
    fn a_gateway_that_is_upgraded_in_place_follows_its_last_run() {
        let folder = tempfile::tempdir().unwrap();
        let file = File::create(folder.path().join(FILE)).unwrap();
        let gateways = [serde_json::json!({ "address": "127.0.0.1:1", "mark": 9, "has_served": true })];
        let own = identity(&file.metadata().unwrap());
        let memory = serde_json::json!({ "file": own, "gateways": gateways, "is_takeover_allowed": false });
        serde_json::to_writer(file, &memory).unwrap();
        let restart = at(folder.path(), 1).begin().unwrap();
        assert_eq!(restart.only_after, Some(vec![9, restart.mark]));
    }

    #[test]
    fn one_gateways_restarts_make_no_newcomer_of_the_one_that_it_replaced() {
        let folder = tempfile::tempdir_in("/dev/shm").unwrap();
        let replaced = serve(&at(folder.path(), 1));
        (0..MAX_RUNS).for_each(|_| drop(serve(&at(folder.path(), 2))));
        let restart = at(folder.path(), 1).begin().unwrap();
        assert_eq!(restart.only_after, Some(vec![replaced.mark, restart.mark]));
    }
}
