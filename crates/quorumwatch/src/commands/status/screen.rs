//! An assessment as a screen of text.

use console::style;

use super::{
    assessment::{Assessment, ReplicaView, State},
    disks, nodes,
};
use crate::text::{count, grouped, inert, named, table};

pub fn render(assessment: &Assessment) -> String {
    let header = ["REPLICA", "ZONE", "ADDRESS", "STATE", "LAG", "HEIGHT", "DISK", "VERSION"];
    let replicas = table(header, &[4, 5], assessment.replicas.iter().map(row));
    let sections = [
        headline(assessment),
        vec![replicas],
        nodes::section(&assessment.nodes),
        totals(assessment),
        notices(assessment),
    ];
    let shown = sections.iter().filter(|lines| !lines.is_empty());
    shown.map(|lines| lines.join("\n")).collect::<Vec<_>>().join("\n\n")
}

fn headline(assessment: &Assessment) -> Vec<String> {
    if let Some(advice) = &assessment.behind {
        let first =
            format!("{}. The cluster has lost updates, and only salvages.", style("BEHIND").red().bold());
        return [first].into_iter().chain(advice.iter().cloned()).collect();
    }
    if let Some(waiting) = &assessment.waiting {
        let whom = named("replica", &waiting.replicas);
        let votes = |view: &&ReplicaView| {
            view.state == State::Trusted && view.disk.as_ref().is_some_and(|disk| !disk.is_hung)
        };
        let can_close = assessment.replicas.iter().filter(votes).count() >= quorum::MAJORITY
            && assessment.closes_held.is_none();
        let held = if can_close { "Updates are" } else { "Updates and closes are" };
        let first = format!("{} for {whom}. {held} on hold.", style("WAITING").red().bold());
        let is_unborn =
            assessment.birth.is_none() && assessment.replicas.iter().any(|view| view.state == State::Empty);
        let first = if is_unborn {
            format!("{}. The cluster is not bootstrapped.", style("WAITING").red().bold())
        } else {
            first
        };
        return [first].into_iter().chain(waiting.advice.iter().cloned()).collect();
    }
    let word = style("SERVING").bold();
    if let Some(reason) = assessment.closes_held {
        return vec![format!("{} updates only. {reason}", word.red())];
    }
    let word = if assessment.all_ready { word.green() } else { word.yellow() };
    let margin = match (assessment.failures_tolerated as u64, assessment.critical_zones.as_slice()) {
        (0, _) => "One more failure will stop it.".to_owned(),
        (spare, []) => format!("It can take {}, or the loss of any zone.", count(spare, "more failure")),
        (spare, zones) => {
            let zones = inert(&zones.join(" or "));
            format!("It can take {}, but not the loss of zone {zones}.", count(spare, "more failure"))
        }
    };
    vec![format!("{word}. {margin}")]
}

fn row(view: &ReplicaView) -> [String; 8] {
    let state = match view.state {
        State::Trusted => "trusted",
        State::Doubted => "doubted",
        State::Empty => "empty",
        State::OtherBirth => "other birth",
        State::Unreachable => "unreachable",
    };
    let lag = view.lag_ms.map(|ms| if ms < 10_000 { format!("{ms} ms") } else { format!("{} s", ms / 1000) });
    let or_dash = |value: Option<String>| value.unwrap_or_else(|| "-".to_owned());
    [
        view.replica.to_string(),
        inert(&view.zone),
        view.address.clone(),
        state.to_owned(),
        or_dash(lag),
        or_dash(view.chain_height.map(|height| height.to_string())),
        or_dash(view.disk.as_ref().and_then(disks::summary)),
        or_dash(view.version.as_deref().map(inert)),
    ]
}

fn totals(assessment: &Assessment) -> Vec<String> {
    let mut lines = Vec::from_iter(assessment.birth.map(|birth| format!("Birth        {birth}")));
    if let Some(channels) = &assessment.channels {
        let [open, closing, closed] = [channels.open, channels.closing, channels.closed].map(grouped);
        let updates = count(channels.updates_saved, "update");
        let dormant =
            assessment.chain.as_ref().map(|chain| chain.dormant_channels).filter(|count| *count > 0);
        let dormant = dormant.map(|count| format!(" ({} dormant)", grouped(count))).unwrap_or_default();
        lines.push(format!(
            "Channels     {open} open, {closing} closing{dormant}, {closed} closed; {updates} saved"
        ));
        if channels.values > 0 {
            let (values, bytes) = (count(channels.values, "value"), count(channels.value_bytes, "byte"));
            lines.push(format!("Node's store {values}, {bytes}"));
        }
    }
    if let Some(chain) = &assessment.chain {
        let [reserve, recommended, rate] =
            [chain.fee_reserve_sat, chain.recommended_reserve_sat, chain.feerate_sat_vb].map(grouped);
        let [pending, near] = [chain.claims_pending, chain.claims_near_deadline].map(grouped);
        let (htlcs, needed) = (count(chain.pending_htlcs, "HTLC"), grouped(chain.needed_reserve_sat));
        let (coins, closes) = (count(chain.fee_coins, "coin"), count(chain.closes_payable, "close"));
        let (promised, covered) =
            (count(chain.closes_promised, "promised close"), grouped(chain.covered_feerate_sat_vb));
        let [won, insured] = [chain.htlcs_covered_sat_vb, chain.insured_sat_vb].map(grouped);
        let next = chain.nearest_deadline.map(|height| format!("; the first is due at height {height}"));
        lines.extend([
            format!("Claims       {pending} pending, {near} near the deadline{}", next.unwrap_or_default()),
            format!("Fee reserve  {reserve} sat in {coins} ({recommended} sat recommended)"),
            format!("             covers {promised} at up to {covered} sat/vB"),
            format!("             pays for {closes} at once, at {rate} sat/vB"),
            format!("             {htlcs} pending; they and the claims need {needed} sat at today's rate"),
            format!("             wins them at up to {won} sat/vB, and admits what it can win at {insured}"),
            format!("Fee address  {}", chain.fee_address),
        ]);
    }
    lines
}

fn notices(assessment: &Assessment) -> Vec<String> {
    let alarms = assessment.alarms.iter().map(|(text, replicas)| {
        format!("{} {} ({})", style("alarm:").red().bold(), inert(text), named("replica", replicas))
    });
    let troubled = assessment.replicas.iter().filter(|view| !view.problems.is_empty());
    let problems =
        troubled.map(|view| format!("Replica {} {}.", view.replica, inert(&view.problems.join("; "))));
    let warnings = problems.chain(assessment.warnings.iter().cloned());
    alarms.chain(warnings.map(|text| format!("{} {text}", style("warning:").yellow()))).collect()
}
