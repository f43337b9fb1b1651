//! Shows how the cluster is, and what to do about it.

mod assessment;
mod births;
mod disks;
pub mod history;
pub(super) mod marks;
pub mod nodes;
mod recovery;
mod screen;
#[cfg(test)]
pub(super) mod tests;
mod vitals;
mod zones;

use std::time::{Duration, SystemTime};

use anyhow::{bail, ensure};
use console::Term;
use futures_util::future::join_all;
use tokio::time::{Instant, sleep};

use crate::{operator::Bundle, output};
use assessment::Assessment;

const WATCH_EVERY: Duration = Duration::from_secs(1);
const WAIT_EVERY: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    bundle: Bundle,
    /// Print one line of JSON
    #[arg(long)]
    json: bool,
    /// Refresh every second until interrupted
    #[arg(long)]
    watch: bool,
    /// First wait until all five replicas are ready, and fail if that takes longer than this
    #[arg(long, value_name = "SECONDS", conflicts_with = "watch")]
    wait: Option<u32>,
    /// Count the closes that the fee reserve pays for at this rate, instead of today's
    #[arg(long, value_name = "SAT/VB", value_parser = clap::value_parser!(u32).range(1..))]
    feerate: Option<u32>,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let (config, operator) = args.bundle.connect().await?;
    ensure_not_removed(&config, &operator).await?;
    let assess = async || {
        let mut statuses = operator.status().await;
        let nodes = Vec::from_iter(nodes::gather(&operator, statuses.iter().flatten()).await.into_values());
        nodes::judge_by_worst_placed(&mut statuses, &nodes);
        let clocks = vitals::clock_warnings(
            &Vec::from_iter(statuses.iter().flatten()),
            SystemTime::now(),
            &config.identity,
        );
        let cheats = vitals::cheat_warning(statuses.iter().flatten());
        let cluster = config.cluster.clone().following(&operator.directory().roster());
        let mut assessment = Assessment::new(&cluster, statuses, &operator.link_errors(), args.feerate);
        assessment.warnings.extend(clocks.into_iter().chain(nodes::warnings(&nodes)).chain(cheats));
        assessment.nodes = nodes;
        assessment.warnings.extend(match operator.known_birth() {
            Ok(known) => births::mistaken(assessment.birth, known),
            Err(error) => Some(format!("{error}.")),
        });
        assessment
    };
    let render = |assessment: &Assessment| match args.json {
        true => serde_json::to_string(assessment),
        false => Ok(screen::render(assessment)),
    };

    if args.watch {
        let terminal = Term::stdout();
        loop {
            let screen = render(&assess().await)?;
            if terminal.is_term() && !args.json {
                terminal.clear_screen()?;
            }
            if !output::print(screen)? {
                return Ok(());
            }
            sleep(WATCH_EVERY).await;
        }
    }

    let deadline = Instant::now() + Duration::from_secs(args.wait.unwrap_or(0).into());
    let mut assessment = assess().await;
    while !assessment.all_ready && Instant::now() < deadline {
        sleep(WAIT_EVERY).await;
        assessment = assess().await;
    }
    output::print(render(&assessment)?)?;
    ensure!(assessment.serving, "the cluster is not serving");
    ensure!(assessment.behind.is_none(), "the cluster is behind, and closes no channel");
    match args.wait {
        Some(seconds) if !assessment.all_ready => bail!("not every replica was ready within {seconds} s"),
        _ => Ok(()),
    }
}

/// Its refusals would otherwise pass for silence.
pub(super) async fn ensure_not_removed(
    config: &wire::ClientConfig,
    operator: &client::Operator,
) -> anyhow::Result<()> {
    if config.identity.member.node().is_some() && operator.status().await.iter().any(Option::is_none) {
        let removed = client::Error::Refused(client::Refusal::NodeRemoved);
        let answers = join_all(quorum::replicas().map(|replica| operator.status_of(replica))).await;
        ensure!(answers.iter().all(|answer| answer.as_ref().err() != Some(&removed)), removed);
    }
    Ok(())
}
