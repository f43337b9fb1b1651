//! Founds a new cluster on five empty stores.

use std::time::Duration;

use anyhow::{bail, ensure};
use client::{Birth, BootstrapError, Operator, Status};
use quorum::Trust;
use tokio::time::{Instant, sleep};
use wire::ClientConfig;

use crate::{operator::Bundle, output::say};

const TRY_EVERY: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    bundle: Bundle,
    /// How long to wait for all five replicas
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    wait: u32,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    if let Some(pool) = args.bundle.pool() {
        super::pool::await_siblings(&pool, args.wait).await?;
    }
    let announce = |replica| say!("Waiting for replica {replica}.").map(drop);
    let birth = with(&args.bundle.load()?, args.wait, announce).await?;
    say!("The cluster is bootstrapped. Its birth is {birth}.")?;
    say!("Keep that with the seed's backup: every channel's keys derive from both.")?;
    Ok(())
}

/// Hears of each replica that has to be waited for.
type Announce = fn(u8) -> std::io::Result<()>;

/// Returns once all five have joined.
pub(super) async fn with(config: &ClientConfig, wait: u32, announce: Announce) -> anyhow::Result<Birth> {
    let operator = Operator::connect(config).await?;
    let member = config.identity.member;
    ensure!(
        member.role() == quorum::Role::Operator,
        "only the operator's bundle may bootstrap, and this is the {member}'s"
    );
    let deadline = Instant::now() + Duration::from_secs(wait.into());
    let birth = found(&operator, deadline, announce).await?;

    let has_joined = |status: &Status| status.birth == Some(birth) && status.trust == Trust::Trusted;
    while !operator.status().await.iter().all(|status| status.as_ref().is_some_and(has_joined)) {
        ensure!(
            Instant::now() < deadline,
            "the cluster was born as {birth}, but not all five replicas have joined it yet \
             (`quorumwatch status` says why). They go on by themselves"
        );
        sleep(TRY_EVERY).await;
    }
    Ok(birth)
}

async fn found(operator: &Operator, deadline: Instant, announce: Announce) -> anyhow::Result<Birth> {
    let mut announced = None;
    loop {
        match operator.bootstrap().await {
            Ok(birth) => return Ok(birth),
            Err(BootstrapError::NotEmpty(why)) => bail!(
                "nothing was changed: {why}. A cluster is bootstrapped once, and an empty replica joins it by itself"
            ),
            Err(why @ (BootstrapError::KnowsBirth { .. } | BootstrapError::Bundle(_))) => {
                bail!("nothing was changed: {why}")
            }
            Err(BootstrapError::Awaiting(replica)) if Instant::now() >= deadline => {
                let cause = operator.link_errors()[usize::from(replica)].take();
                let cause = cause.as_deref().unwrap_or("connected, but silent");
                bail!("bootstrap needs all five, and replica {replica} does not answer: {cause}");
            }
            Err(BootstrapError::Awaiting(replica)) => {
                if announced.replace(replica) != Some(replica) {
                    announce(replica)?;
                }
                sleep(TRY_EVERY).await;
            }
        }
    }
}
