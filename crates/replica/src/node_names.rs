//! The added nodes' names. The store knows a node by its id, and only its certificate has the name, which books must
//! show long after the node is gone.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use consensus::Replica;
use tokio::{task::spawn_blocking, time::Instant};
use tracing::warn;
use wire::NodeName;

use crate::Handle;

const FILE: &str = "node-names";
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// No replica may know the name of a node that last connected to an earlier release.
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

/// Returns how many the file has. The peers give any that it has lost.
pub(crate) fn load(data: &Path, machine: &mut Replica) -> usize {
    let text = wire::read_text(&data.join(FILE)).unwrap_or_default();
    for name in text.lines().filter_map(|line| line.parse::<NodeName>().ok()) {
        machine.name_node(name.id(), name.to_string());
    }
    machine.node_names().count()
}

/// Stores each new name, and asks the peers for those that are lacking.
pub(crate) async fn keep(data: PathBuf, mut stored: usize, replica: Handle) -> Option<()> {
    let (mut asking, mut storing) = (Retry::default(), Retry::default());
    loop {
        crate::step::next(LOOK_EVERY).await;
        let (known, is_lacking) = replica.drive(|it, _| (it.node_names().count(), it.lacks_a_name()))?;
        if asking.is_due(is_lacking) {
            replica.drive(|machine, _| machine.ask_for_names());
        }
        if storing.is_due(known > stored) {
            let lines = replica
                .drive(|machine, _| String::from_iter(machine.node_names().flat_map(|name| [name, "\n"])))?;
            let path = data.join(FILE);
            match spawn_blocking(move || wire::write_private(&path, &lines)).await.ok()? {
                Ok(()) => (stored, storing) = (known, Retry::default()),
                Err(cause) => {
                    warn!(%cause, "cannot store the nodes' names, so a restart must learn them again")
                }
            }
        }
    }
}

/// When to try again, and the pause until then.
#[derive(Default)]
struct Retry(Option<(Instant, Duration)>);

impl Retry {
    fn is_due(&mut self, is_needed: bool) -> bool {
        let now = Instant::now();
        let is_due = is_needed && self.0.is_none_or(|(at, _)| now >= at);
        if is_due || !is_needed {
            let pause = self.0.map_or(LOOK_EVERY / 2, |(_, pause)| (2 * pause).min(LONGEST_PAUSE));
            self.0 = is_due.then_some((now + pause, pause));
        }
        is_due
    }
}
