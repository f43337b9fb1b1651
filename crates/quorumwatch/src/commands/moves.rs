//! Moving a replica to another host by hand.

use std::{net::SocketAddr, path::PathBuf, time::Duration};

use anyhow::{Context, bail, ensure};
use client::Decision;
use client::Operator;
use quorum::{Greeting, MAJORITY, Tenancy};
use tokio::time::{Instant, sleep};
use wire::{CLUSTER_FILE, ClusterFile, Credentials, Dialer, HostPort, Identity, Member};

use super::{
    DEFAULT_CLUSTER,
    decisions::{WAIT_FOR_A_REPLICA, connect, replica_number},
};
use crate::{operator::Bundle, output::say};

const GREET_EVERY: Duration = Duration::from_millis(200);
/// Replicas that have just started count every peer as live for part of this.
const BENEFIT_OF_THE_DOUBT: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct MoveArgs {
    /// The replica to move
    #[arg(value_parser = replica_number())]
    replica: u8,
    /// The address that the others will dial, in the same zone
    #[arg(long, value_name = "HOST:PORT")]
    to: HostPort,
    /// The replica's bundle in your backup, which is changed for the new host [default: cluster/replicaN]
    #[arg(long = "bundle", value_name = "DIR")]
    successor: Option<PathBuf>,
    /// What to bind on the new host, if not that address
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Where to serve metrics on the new host, if not as before
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
    /// The bundle is to run on a store that was superseded, which then waits for `quorumwatch admit`
    #[arg(long)]
    old_store: bool,
    #[command(flatten)]
    bundle: Bundle,
}

#[derive(clap::Args)]
pub struct AdmitArgs {
    /// The replica whose successor cannot get its peers' votes
    #[arg(value_parser = replica_number())]
    replica: u8,
    /// Where the successor runs
    #[arg(long, value_name = "HOST:PORT")]
    at: HostPort,
    /// Confirm that the process which holds the slot now is to be shut out
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    bundle: Bundle,
}

pub async fn prepare(args: MoveArgs) -> anyhow::Result<()> {
    ensure!(args.bundle.pool().is_none(), "a cell's replicas move with `quorumwatch pool move`");
    let (replica, member) = (args.replica, Member::Replica(args.replica));
    let folder =
        args.successor.clone().unwrap_or_else(|| PathBuf::from(DEFAULT_CLUSTER).join(member.to_string()));
    let identity = Identity::load(&folder).context("cannot read the bundle that --bundle names")?;
    ensure!(
        identity.member == member && identity.cluster == args.bundle.load()?.identity.cluster,
        "nothing was changed: {} is not the bundle of this cluster's replica {replica}",
        folder.display()
    );
    let operator = connect(&args.bundle).await?;
    // The greetings bring the newest roster.
    let is_answered = operator.status().await.iter().flatten().count() >= MAJORITY;
    let (path, roster) = (folder.join(CLUSTER_FILE), operator.directory().roster());
    let mut file = ClusterFile::load(&path)?.following(&roster);
    let entry = &mut file.replicas[usize::from(replica)];
    let data = entry.data_in(&folder);
    ensure!(
        args.old_store || !(data.starts_with(&folder) && data.exists()),
        "nothing was changed: a successor starts empty, and {} is a store. Give --bundle a copy without it",
        data.display()
    );
    let on_any_host = |bound: &SocketAddr| bound.ip().is_unspecified() || bound.ip().is_loopback();
    if let Some(metrics) = entry.metrics.filter(|bound| args.metrics.is_none() && !on_any_host(bound)) {
        bail!("nothing was changed: the metrics are bound to {metrics}, so give --metrics for the new host");
    }
    let everywhere = entry.listen.filter(|bound| bound.ip().is_unspecified());
    entry.listen = args.listen.or(everywhere.map(|bound| SocketAddr::new(bound.ip(), args.to.port())));
    entry.metrics = args.metrics.or(entry.metrics);
    // With nobody to ask, the successor of the last move may have been accepted since.
    let holder = roster.placement(replica).generation;
    let generation = 1 + if is_answered { holder } else { entry.generation };
    (entry.generation, entry.address) = (generation, args.to.clone());
    file.save(&path).context("nothing was changed")?;
    operator.directory().save();

    say!("{} is now generation {generation} of replica {replica}, at {}.", folder.display(), args.to)?;
    if args.old_store {
        say!("Start it on its store, and run `quorumwatch admit {replica} --at {}`.", args.to)?;
        return Ok(());
    }
    say!("Install it there, start it on an empty store, and run `quorumwatch status --wait 600`.")?;
    match drain(&operator, replica, holder).await {
        true => say!("The old replica serves until the other four have accepted that one, and then exits.")?,
        false if !is_answered => say!("No majority answers here. If the old replica runs, stop it first.")?,
        false => say!("The old replica did not agree to give way. If it runs, stop it first.")?,
    };
    Ok(())
}

/// One missed answer does not show that the replica has stopped.
async fn drain(operator: &Operator, replica: u8, generation: u64) -> bool {
    let deadline = Instant::now() + WAIT_FOR_A_REPLICA;
    loop {
        match operator.decide(replica, Decision::Drain { generation }).await {
            Err(_) if Instant::now() < deadline && is_heard(operator, replica).await => {
                sleep(GREET_EVERY).await
            }
            answer => return answer.is_ok_and(|status| status.recovery.is_draining),
        }
    }
}

async fn is_heard(operator: &Operator, replica: u8) -> bool {
    let mut statuses = operator.status().await.into_iter().flatten();
    statuses.any(|status| status.replica == replica || status.live_peers.contains(&replica))
}

/// After a blackout the replicas start one by one, and each gives the absent one the benefit of the doubt.
async fn keeps_being_heard(operator: &Operator, replica: u8) -> bool {
    for _ in 1..quorum::REPLICAS {
        if !is_heard(operator, replica).await {
            return false;
        }
        sleep(BENEFIT_OF_THE_DOUBT).await;
    }
    is_heard(operator, replica).await
}

pub async fn admit(AdmitArgs { replica, at, yes, bundle }: AdmitArgs) -> anyhow::Result<()> {
    let operator = connect(&bundle).await?;
    let credentials = Credentials::load(&bundle.load()?.bundle)?;
    let dialer = Dialer::new(credentials, replica, at.clone()).following(operator.directory(), &[]);
    let deadline = Instant::now() + WAIT_FOR_A_REPLICA;
    let Greeting { roster, claim } = loop {
        match dialer.greet(None).await {
            Ok(greeting) => break greeting,
            Err(cause) if Instant::now() >= deadline => {
                bail!(
                    "nothing was changed: replica {replica} does not answer at {at} ({cause}). Start it first"
                )
            }
            Err(_) => sleep(GREET_EVERY).await,
        }
    };
    let claim = claim.unwrap_or_default();
    let (placement, generation) = (claim.placement.clone(), claim.placement.generation);
    if roster.tenancy(replica, &placement) == Tenancy::Holding {
        return Ok(say!("The process at {at} is replica {replica} already.").map(drop)?);
    }
    ensure!(
        roster.may_accept(replica, &placement),
        "nothing was changed: generation {generation} cannot follow {}. `quorumwatch move` gives the next one",
        roster.placement(replica).generation
    );
    ensure!(
        placement.address.eq_ignore_ascii_case(at.as_str()),
        "nothing was changed: the process at {at} tells its peers to find it at {}. Give that as --at, or correct it \
         with `quorumwatch move --to`",
        placement.address
    );
    ensure!(
        !keeps_being_heard(&operator, replica).await,
        "nothing was changed: replica {replica} is still running elsewhere, so stop that one first"
    );
    ensure!(
        yes,
        "nothing was changed.\nThis shuts out the last process of replica {replica}, whose store may be the only \
         current one. If that can be started, start it instead. Otherwise keep its disk.\n\
         To go on, run this again with --yes"
    );
    let answer = dialer.greet(Some(claim)).await;
    ensure!(
        answer.is_ok_and(|answer| answer.roster.tenancy(replica, &placement) == Tenancy::Holding),
        "replica {replica} did not confirm, and may have restarted. Run this again"
    );
    operator.directory().save();
    say!(
        "Replica {replica} is now generation {generation}, at {at}. `quorumwatch status` says what it waits for."
    )?;
    Ok(())
}
