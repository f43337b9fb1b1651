//! Payments a second and the wait for one, with no faults.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use crate::{
    messages::{Command, Storage},
    network::Network,
    takeovers,
};

const LARGE_VALUE_BYTES: usize = 32 << 20;
/// Of the 15 slots of a channel that the router funds. An HTLC keeps its own for up to two more exchanges after its payment has ended.
const PAYMENTS_ON_A_CHANNEL: usize = 15 / 3;

pub fn measure(network: &mut Network, time: Duration) -> Result<()> {
    let is_guarded = matches!(network.storage, Storage::Cluster(_));
    println!(
        "{}",
        if is_guarded {
            "Guarded, with the store in the cluster:"
        } else {
            "LDK's own signer and file store:"
        }
    );
    network.most_on_a_channel = Some(PAYMENTS_ON_A_CHANNEL);
    for window in [1, 16, 256] {
        report(network, &format!("up to {window} in flight"), window, time)?;
    }
    if is_guarded {
        network.route(takeovers::WINDOW, takeovers::WINDOW)?;
        let takeover = takeovers::kill(network)?;
        println!("  a takeover took {:.2} s: {}", takeover.as_secs_f64(), stages(network));
        network.settle()?;
        network.router().tell(&Command::WriteLargeValues { bytes: LARGE_VALUE_BYTES })?;
        report(network, "1, beside 32 MiB writes", 1, time)?;
    }
    Ok(())
}

/// Of the router's last start.
pub fn stages(network: &Network) -> String {
    let stages = network.heard[&network.router().life()].stages.iter().flatten();
    stages.map(|(stage, ms)| format!("{ms} ms {stage}")).collect::<Vec<_>>().join(", ")
}

fn report(network: &mut Network, label: &str, window: usize, time: Duration) -> Result<()> {
    network.route(window, window)?;
    let (first, failed, updates) =
        (network.account.waits.len(), network.account.failed, updates_saved(network));
    let started = Instant::now();
    network.pay_until(window, |network| {
        started.elapsed() > time && network.account.waits.len() >= first + window
    })?;
    let (seconds, updates) = (started.elapsed().as_secs_f64(), updates_saved(network) - updates);
    ensure!(network.account.failed == failed, "a payment failed");
    let mut waits: Vec<_> =
        network.account.waits[first..].iter().map(|(_, wait)| wait.as_secs_f64() * 1e3).collect();
    waits.sort_by(f64::total_cmp);
    print!(
        "  {label:<24} {:6.1} payments/s, wait {:7.1} ms (p99 {:7.1})",
        waits.len() as f64 / seconds,
        waits[waits.len() / 2],
        waits[waits.len() * 99 / 100],
    );
    println!(
        "{}",
        if updates > 0 {
            format!(", {:.0} channel updates/s", updates as f64 / seconds)
        } else {
            String::new()
        }
    );
    network.settle()
}

fn updates_saved(network: &Network) -> u64 {
    let statuses = pollster::block_on(network.cluster.observer().status());
    statuses.iter().flatten().map(|status| status.updates_saved).max().unwrap_or(0)
}
