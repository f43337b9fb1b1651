//! What only the operator can know: that a disk is gone or is the original, or that a machine will be away for long.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use client::{Decision, Error, Operator, Refusal, Status};
use quorum::{MAJORITY, REPLICAS, Role, Trust};
use tokio::time::{Instant, sleep};

use super::status::marks::is_vouched_for;
use crate::{operator::Bundle, output::say, text::named};

/// One that has just started may be busy.
pub(super) const WAIT_FOR_A_REPLICA: Duration = Duration::from_secs(10);
const TRY_EVERY: Duration = Duration::from_millis(50);

pub(super) fn replica_number() -> clap::builder::RangedI64ValueParser<u8> {
    clap::value_parser!(u8).range(0..REPLICAS as i64)
}

#[derive(clap::Args)]
pub struct ReplaceArgs {
    /// The replica that runs on an empty, damaged or old store
    #[arg(value_parser = replica_number())]
    replica: u8,
    /// Confirm that its disk is gone for good, and that no other machine was restored from an image
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    bundle: Bundle,
}

#[derive(clap::Args)]
pub struct AttestArgs {
    /// The replica whose original disk runs with no mark or no durable witness to vouch for it
    #[arg(value_parser = replica_number())]
    replica: u8,
    /// Say instead that the cluster lost nothing when it resumed on an image of this replica, whose newer disk is back
    #[arg(long)]
    not_rolled_back: bool,
    /// Confirm that the store holds everything that this replica last wrote
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    bundle: Bundle,
}

#[derive(clap::Args)]
pub struct ExcludeArgs {
    /// The replica that is stopped for a repair
    #[arg(value_parser = replica_number())]
    replica: u8,
    /// How long to wait until the others exclude it
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    wait: u32,
    #[command(flatten)]
    bundle: Bundle,
}

/// What to check before `replace`. `status` says the same.
pub const BEFORE_REPLACING: [&str; 3] = [
    "First check that the disk is not merely unmounted or misplaced. If it exists, start the replica on it.",
    "Then check that no other machine was restored from an image or a snapshot.",
    "A wrong `replace` can publish a revoked commitment, and lose every coin in that channel.",
];

pub async fn replace(ReplaceArgs { replica, yes, bundle }: ReplaceArgs) -> anyhow::Result<()> {
    let operator = connect(&bundle).await?;
    let status = status_of(&operator, replica).await?;
    match status.trust {
        Trust::Trusted => {
            return Ok(say!("Replica {replica} is trusted, so there is nothing to replace.").map(drop)?);
        }
        Trust::Doubted { blank: false, .. } => {
            bail!(
                "nothing was changed: the store of replica {replica} is whole (`quorumwatch status` names any that is lost)"
            )
        }
        Trust::Doubted { .. } => {}
    }
    let run = status.recovery.run.with_context(|| format!("upgrade replica {replica} first"))?;
    ensure!(
        yes,
        "nothing was changed.\n{}\nTo go on, run this again with --yes",
        BEFORE_REPLACING.join("\n")
    );
    let is_taken = |status: &Status| status.recovery.is_replaced || status.trust == Trust::Trusted;
    order(&operator, replica, Decision::Replace { run }, is_taken).await?;
    say!(
        "The store of replica {replica} now counts in place of its lost disk, unless it restarts before it is trusted."
    )?;
    Ok(())
}

/// What to check before `attest`. `status` says the same.
pub const BEFORE_ATTESTING: [&str; 3] = [
    "If the durable witness's disk is merely unmounted, mount it and restart the replica.",
    "Otherwise make sure that the store is the one on which the replica last ran, and no backup, snapshot or image.",
    "A false `attest` can publish a revoked commitment, and lose every coin in that channel.",
];

pub async fn attest(AttestArgs { replica, not_rolled_back, yes, bundle }: AttestArgs) -> anyhow::Result<()> {
    let operator = connect(&bundle).await?;
    let status = status_of(&operator, replica).await?;
    if not_rolled_back {
        return dismiss(&operator, &status, yes).await;
    }
    let is_lost = |status: &Status| matches!(status.trust, Trust::Doubted { blank: true, .. });
    let counts =
        |status: &Status| status.trust == Trust::Trusted || !is_lost(status) && is_vouched_for(status);
    if counts(&status) {
        return Ok(say!("The store of replica {replica} is whole, so there is nothing to attest.").map(drop)?);
    }
    let may_be_whole =
        (status.recovery.is_unwitnessed || !is_lost(&status)) && !status.recovery.marks.is_exposed;
    let run = status.recovery.run.filter(|_| may_be_whole).with_context(|| {
        format!("nothing was changed: the store of replica {replica} is known to be empty, damaged or old")
    })?;
    let unread = status.recovery.marks.failure.as_ref().map_or(String::new(), |cause| {
        format!(
            "Its mark, which would expose an image, cannot be reached: {cause}. Mend that first if you can.\n"
        )
    });
    ensure!(
        yes,
        "nothing was changed.\n{unread}{}\nTo go on, run this again with --yes",
        BEFORE_ATTESTING.join("\n")
    );
    order(&operator, replica, Decision::Attest { run }, |status| counts(status) || !is_lost(status)).await?;
    say!("The store of replica {replica} now counts as whole, unless it restarts before it is trusted.")?;
    Ok(())
}

async fn dismiss(operator: &Operator, status: &Status, yes: bool) -> anyhow::Result<()> {
    let replica = status.replica;
    let run = status.recovery.run.filter(|_| !status.recovery.contested.is_empty());
    let run =
        run.with_context(|| format!("nothing was changed: replica {replica} knows of no newer disk"))?;
    ensure!(
        yes,
        "nothing was changed.\nMake sure that at most two machines were restored or lost when the cluster resumed.\n\
         Otherwise this merges two histories, which can lose payments and a node's data.\n\
         To go on, run this again with --yes"
    );
    order(operator, replica, Decision::Dismiss { run }, |status| status.recovery.contested.is_empty())
        .await?;
    say!("The newer disk now counts as an old one, and the cluster resumes once all five answer.")?;
    Ok(())
}

/// Replicas that have just started may have yet to find each other.
async fn order(
    operator: &Operator,
    replica: u8,
    decision: Decision,
    is_taken: impl Fn(&Status) -> bool,
) -> anyhow::Result<()> {
    let deadline = Instant::now() + WAIT_FOR_A_REPLICA;
    loop {
        match operator.decide(replica, decision).await {
            Ok(status) if is_taken(&status) => return Ok(()),
            Err(Error::Refused(Refusal::NoMajority)) => ensure!(
                Instant::now() < deadline,
                "nothing was changed: replica {replica} reaches too few of the others to know whether this \
                 certificate is revoked. Start all five, and run this again"
            ),
            _ => bail!(
                "replica {replica} did not confirm, and may have restarted. Look at `quorumwatch status`, and run this again"
            ),
        }
        sleep(TRY_EVERY).await;
    }
}

async fn status_of(operator: &Operator, replica: u8) -> anyhow::Result<Status> {
    let deadline = Instant::now() + WAIT_FOR_A_REPLICA;
    while Instant::now() < deadline {
        if let Some(status) = operator.status().await[usize::from(replica)].take() {
            return Ok(status);
        }
        sleep(TRY_EVERY).await;
    }
    let cause = operator.link_errors()[usize::from(replica)].take();
    let cause = cause.as_deref().unwrap_or("connected, but silent");
    bail!("nothing was changed: replica {replica} does not answer ({cause}). Start it first")
}

pub async fn exclude(ExcludeArgs { replica, wait, bundle }: ExcludeArgs) -> anyhow::Result<()> {
    let operator = connect(&bundle).await?;
    let (deadline, mut announced) = (Instant::now() + Duration::from_secs(wait.into()), None);
    loop {
        let others = quorum::replicas().filter(|other| *other != replica);
        let answers = tell(&operator, others, Decision::Exclude(replica)).await;
        let Some(obstacle) = obstacle_to_excluding(replica, &answers) else { break };
        ensure!(Instant::now() < deadline, "replica {replica} is not excluded: {obstacle}");
        if announced.replace(obstacle.clone()).as_ref() != Some(&obstacle) {
            say!("Waiting: {obstacle}.")?;
        }
        sleep(TRY_EVERY).await;
    }
    say!(
        "Replica {replica} is excluded, so the others can reboot without it. It rejoins by itself when it returns."
    )?;
    Ok(())
}

fn obstacle_to_excluding(absent: u8, answers: &[Status]) -> Option<String> {
    let can_copy = |status: &&Status| status.trust == Trust::Trusted && status.disk.takes_updates();
    // One that cannot copy counts too: after a zone's reboot, it may be one of the two whose word is needed.
    let unaware = answers.iter().filter(|status| !status.excluded.contains(&absent));
    let (copying, unable): (Vec<_>, Vec<_>) = unaware.partition(can_copy);
    let name = |statuses: &[&Status]| {
        named("replica", &Vec::from_iter(statuses.iter().map(|status| status.replica)))
    };
    if answers.is_empty() {
        Some("no other replica takes the order (`quorumwatch status` says why)".to_owned())
    } else if answers.iter().any(|status| status.live_peers.contains(&absent)) {
        Some(format!("replica {absent} is still running, and would rejoin at once, so stop it"))
    } else if answers.iter().filter(can_copy).count() < MAJORITY {
        Some("fewer than three other replicas are trusted, writable and of this release".to_owned())
    } else if !unable.is_empty() {
        Some(format!("{} must first be trusted and writable", name(&unable)))
    } else {
        (!copying.is_empty()).then(|| format!("the exclusion has yet to reach {}", name(&copying)))
    }
}

pub(super) async fn connect(bundle: &Bundle) -> anyhow::Result<Operator> {
    let (config, operator) = bundle.connect().await?;
    let member = config.identity.member;
    ensure!(
        member.role() == Role::Operator,
        "only the operator's bundle may decide this, and this is the {member}'s"
    );
    Ok(operator)
}

/// Returns the statuses of those that answer.
async fn tell(operator: &Operator, replicas: impl Iterator<Item = u8>, decision: Decision) -> Vec<Status> {
    let answers =
        futures_util::future::join_all(replicas.map(|replica| operator.decide(replica, decision))).await;
    answers.into_iter().flatten().collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::commands::status::tests::statuses;

    #[test]
    fn an_exclusion_waits_for_a_replica_whose_disk_is_full() {
        let mut answers: Vec<_> = statuses("tttt-").into_iter().flatten().collect();
        answers[..3].iter_mut().for_each(|status| status.excluded = vec![4]);
        answers[3].disk.is_full = true;
        let obstacle = obstacle_to_excluding(4, &answers);
        assert_eq!(obstacle.as_deref(), Some("replica 3 must first be trusted and writable"));
        answers[3].excluded = vec![4];
        assert_eq!(obstacle_to_excluding(4, &answers), None);
    }
}
