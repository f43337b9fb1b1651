//! The shell's part in moves: greetings, the host's wish to drain, and ending a process that has no slot.

use std::{path::Path, time::Duration};

use consensus::{Fitness, REVIEW_MOVES_EVERY};
use quorum::{Greeting, Placement, Roster, Tenancy};
use tokio::{sync::watch, task::spawn_blocking};
use tracing::{info, warn};
use wire::{
    AWAIT_DRAIN_FILE, DRAIN_FILE, Directory, EXIT_REFUSED, EXIT_SUPERSEDED, Greeter, Member, Referee,
    ReplicaConfig,
};

use crate::{Handle, metrics::unready};

const CHECK_FITNESS_EVERY: Duration = Duration::from_millis(200);

/// Why a process has no slot to serve.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Ousted {
    #[error(
        "this process is superseded: its replica has moved to {}, as generation {}. Keep its store until all five \
         are ready, and do not start it again",
        .0.address, .0.generation
    )]
    Superseded(Placement),
    #[error(
        "the other replicas have not accepted this successor, and nothing has changed. It needs an address that they reach, \
         room on its disk, and a generation up to {} above {accepted}. The replica that it replaces must be stopped or \
         drain, while three others are trusted and none serves worse than it does. With no majority, see \
         `quorumwatch admit`",
        quorum::MAX_GENERATION_STEP
    )]
    Refused { accepted: u64 },
}

impl Ousted {
    pub fn exit_status(&self) -> u8 {
        match self {
            Self::Superseded(_) => EXIT_SUPERSEDED,
            Self::Refused { .. } => EXIT_REFUSED,
        }
    }
}

pub(crate) fn require_not_superseded(config: &ReplicaConfig, roster: &Roster) -> Result<(), Ousted> {
    match roster.tenancy(config.index, &config.placement()) {
        Tenancy::Superseded => Err(Ousted::Superseded(roster.placement(config.index).clone())),
        Tenancy::Waiting | Tenancy::Holding => Ok(()),
    }
}

impl Referee for Handle {
    fn greeting(&self) -> Option<Greeting> {
        self.drive(|machine, now| machine.greeting(now))
    }

    fn hear(&self, from: Greeter, Greeting { roster, claim }: Greeting) {
        self.drive(|machine, now| {
            machine.hear_roster(now, roster);
            match (from, claim) {
                (Greeter::Successor(slot), Some(claim)) => machine.hear_claim(now, slot, claim),
                (Greeter::Caller(Member::Operator | Member::AddedOperator(_)), Some(claim)) => {
                    machine.admit(now, claim.placement)
                }
                _ => {}
            }
        });
    }

    fn hear_of_refusal(&self, member: Member) {
        let Some(node) = member.node() else { return };
        self.drive(|machine, now| {
            if let Member::AddedNode(name) = member {
                machine.name_node(node, name.to_string());
            }
            machine.hear_of_trouble(now, node, quorum::Trouble::Revoked);
        });
    }
}

/// Returns once the process has no slot, or `None` once the replica has stopped.
pub(crate) async fn follow(
    config: &ReplicaConfig,
    replica: &Handle,
    directory: &Directory,
) -> Option<Ousted> {
    let generation = config.entry().generation;
    if directory.roster().tenancy(config.index, &config.placement()) == Tenancy::Waiting {
        match replica.is_new_successor() {
            true => info!(generation, "waiting for three peers to accept this successor"),
            false => warn!(
                generation,
                "this store is not empty, so its new generation waits for `quorumwatch admit`"
            ),
        }
    }
    let fitness = watch::Sender::new(Fitness::default());
    let review = async {
        loop {
            let fitness = *fitness.borrow();
            let (roster, is_refused) = replica.drive(|machine, now| {
                machine.review_moves(now, fitness);
                (machine.roster().clone(), machine.is_refused(now))
            })?;
            directory.learn(&roster);
            if let Err(superseded) = require_not_superseded(config, &roster) {
                return Some(superseded);
            }
            if is_refused {
                return Some(Ousted::Refused { accepted: roster.placement(config.index).generation });
            }
            crate::step::next(REVIEW_MOVES_EVERY).await;
        }
    };
    tokio::select! {
        ousted = review => ousted,
        () = watch_readiness(replica, &fitness) => None,
        () = watch_files(&config.data, &fitness) => None,
    }
}

async fn watch_readiness(replica: &Handle, fitness: &watch::Sender<Fitness>) {
    while let Some(status) = replica.status() {
        fitness.send_modify(|fitness| fitness.is_ready = unready(&status).is_empty());
        crate::step::next(CHECK_FITNESS_EVERY).await;
    }
}

/// On another thread, since the disk may hang.
async fn watch_files(data: &Path, fitness: &watch::Sender<Fitness>) {
    loop {
        let paths = [DRAIN_FILE, AWAIT_DRAIN_FILE].map(|file| data.join(file));
        let Ok([drains, awaits]) = spawn_blocking(|| paths.map(|path| path.exists())).await else { return };
        fitness.send_modify(|fitness| (fitness.is_draining, fitness.may_repair) = (drains, !awaits));
        crate::step::next(CHECK_FITNESS_EVERY).await;
    }
}
