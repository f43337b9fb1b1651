//! Each node, as the five replicas see it.

use std::collections::BTreeMap;

use client::{NodeId, NodeReport, Operator, Status};
use futures_util::future::join_all;
use quorum::{MAJORITY, NodeContact, Trouble};
use serde::Serialize;

use crate::text::{count, grouped, inert, table};

#[derive(Debug, Default, Serialize)]
pub struct NodeView {
    /// Its id, until it has connected to a replica since that one started.
    pub name: String,
    pub id: String,
    /// On three replicas or more.
    pub is_removed: bool,
    #[serde(skip)]
    pub is_removed_for_good: bool,
    /// The replicas that its writer reaches.
    pub reaches: Vec<u8>,
    /// For how long it has reached the one that it has reached longest.
    pub connected_s: Option<u64>,
    pub open: u64,
    pub closing: u64,
    pub closed: u64,
    pub updates_a_second: u64,
    /// The round trip in milliseconds to each replica whose link is slow.
    pub slow_links: BTreeMap<u8, u32>,
    pub has_fenced_gateway: bool,
    pub is_locked_out: bool,
    pub is_backup_failing: bool,
    /// Its writer shows a revoked certificate, and no other is connected.
    pub is_revoked: bool,
    pub is_hung: bool,
    pub is_declining: bool,
    #[serde(skip)]
    contacts: BTreeMap<u8, NodeContact>,
}

/// A node's bundle learns only of itself.
pub async fn gather(
    operator: &Operator,
    answered: impl IntoIterator<Item = &Status>,
) -> BTreeMap<NodeId, NodeView> {
    // The answer follows a flush, so a hung disk would give none.
    let able = answered.into_iter().filter(|status| status.birth.is_some() && !status.disk.is_hung);
    let asked = Vec::from_iter(able.map(|status| status.replica));
    let answers = join_all(asked.iter().map(|replica| operator.nodes_of(*replica))).await;
    let mut reports = BTreeMap::<_, Vec<_>>::new();
    for (replica, answer) in asked.into_iter().zip(answers) {
        answer
            .into_iter()
            .flatten()
            .for_each(|report| reports.entry(report.node).or_default().push((replica, report)));
    }
    reports.into_iter().map(|(node, reports)| (node, NodeView::new(node, &reports))).collect()
}

impl NodeView {
    fn new(node: NodeId, reports: &[(u8, NodeReport)]) -> Self {
        let all = || reports.iter().map(|(_, report)| report);
        let newest =
            all().max_by_key(|report| (report.pruned, report.updates_saved)).expect("someone reported it");
        let reached = reports.iter().filter(|(_, report)| report.connected_ms.is_some());
        Self {
            name: all().find(|report| report.name.is_some()).unwrap_or(newest).shown_name(),
            id: node.to_string(),
            is_removed: all().filter(|report| report.is_removed).count() >= MAJORITY,
            is_removed_for_good: NodeReport::prove_removal(all()),
            reaches: reached.map(|(replica, _)| *replica).collect(),
            connected_s: all().filter_map(|report| report.connected_ms).max().map(|ms| ms / 1000),
            open: newest.open,
            closing: newest.closing,
            closed: newest.pruned,
            updates_a_second: all().map(|report| report.updates_a_second).max().unwrap_or(0),
            slow_links: reports
                .iter()
                .filter_map(|(replica, report)| Some((*replica, report.slow_round_trip_ms()?)))
                .collect(),
            has_fenced_gateway: all().any(|report| report.troubles.contains(&Trouble::GatewayFenced)),
            is_locked_out: all().any(|report| report.troubles.contains(&Trouble::LockedOut)),
            is_backup_failing: all().any(|report| report.troubles.contains(&Trouble::BackupFailing)),
            is_revoked: all().any(|report| report.troubles.contains(&Trouble::Revoked)),
            is_hung: all().any(|report| report.troubles.contains(&Trouble::Hung)),
            is_declining: all().any(|report| report.troubles.contains(&Trouble::Declining)),
            contacts: reports.iter().map(|(replica, report)| (*replica, report.contact)).collect(),
        }
    }

    /// A node that the cluster has yet to hear from.
    pub fn unheard(node: NodeId) -> Self {
        Self { id: node.to_string(), ..Self::default() }
    }

    fn troubles(&self) -> impl Iterator<Item = String> {
        let name = inert(&self.name);
        let links = self
            .slow_links
            .iter()
            .map(|(replica, ms)| format!("{} ms to replica {replica}", grouped((*ms).into())));
        let links = Vec::from_iter(links).join(", ");
        let texts = [
            (!links.is_empty(), format!("The links of {name:?} are slow. A round trip takes {links}.")),
            (
                self.has_fenced_gateway,
                format!(
                    "A gateway of {name:?} is fenced, because another writer took over. If that one is gone, run the gateway once with --allow-takeover, and restart it."
                ),
            ),
            (
                self.is_locked_out,
                format!(
                    "The gateway of {name:?} has no caller, and one has failed its TLS handshake. Give the node's program the gateway's two .pem files, and have it connect anew."
                ),
            ),
            (
                self.is_backup_failing,
                format!("The static backup of {name:?} cannot be written or copied. Its log has the cause."),
            ),
            (
                self.is_revoked,
                format!(
                    "The writer of {name:?} shows a revoked certificate. Give its host the new identity.pem."
                ),
            ),
            (
                self.is_hung,
                format!("The node {name:?} is hung: its connector runs, and gets no answer from it."),
            ),
            (
                self.is_declining,
                format!("The node {name:?} is declining forwards or payments. Its log has the cause."),
            ),
        ];
        texts.into_iter().filter_map(|(holds, text)| holds.then_some(text))
    }

    fn is_gone(&self) -> bool {
        !self.is_removed && self.reaches.is_empty() && self.open > 0
    }

    fn is_running(&self) -> bool {
        !self.is_removed && self.contacts.values().any(|contact| *contact == NodeContact::Steady)
    }

    fn is_cut_off(&self) -> bool {
        self.is_running() && self.contacts.len() - self.misses() < MAJORITY
    }

    fn misses(&self) -> usize {
        self.contacts.values().filter(|contact| **contact == NodeContact::Absent).count()
    }
}

/// The cluster can take only as many failures as the running node that reaches the fewest replicas can.
/// One that is cut off already gets a warning instead, so that it does not hide how the others stand.
pub fn judge_by_worst_placed(statuses: &mut [Option<Status>], nodes: &[NodeView]) {
    let Some(worst) =
        nodes.iter().filter(|node| node.is_running()).max_by_key(|node| (!node.is_cut_off(), node.misses()))
    else {
        return;
    };
    for status in statuses.iter_mut().flatten() {
        status.vitals.node = worst.contacts.get(&status.replica).copied().unwrap_or(status.vitals.node);
    }
}

/// A screen has room for a few.
pub fn warnings(nodes: &[NodeView]) -> impl Iterator<Item = String> {
    nodes.iter().flat_map(NodeView::troubles).take(10).chain(warning_of_stopped(nodes))
}

fn warning_of_stopped(nodes: &[NodeView]) -> Option<String> {
    let stopped = Vec::from_iter(nodes.iter().filter(|node| node.is_gone() || node.is_cut_off()));
    // The first line already tells of a lone node that is cut off from some replicas.
    let first = stopped.first().filter(|first| nodes.len() > 1 || first.is_gone())?;
    let (name, number) = (inert(&first.name), count(stopped.len() as u64, "node"));
    Some(format!(
        "No majority is reached by {number}, such as {name}. The channels stay guarded, and take no update."
    ))
}

pub fn render<'a>(nodes: impl Iterator<Item = &'a NodeView>) -> String {
    let row = |node: &NodeView| {
        let reaches = match node.reaches.as_slice() {
            _ if node.is_removed => "removed".to_owned(),
            [] => "none".to_owned(),
            _ if node.is_hung => "hung".to_owned(),
            some => Vec::from_iter(some.iter().map(u8::to_string)).join(" "),
        };
        let since = node
            .connected_s
            .filter(|_| !node.is_removed)
            .map_or("-".to_owned(), |seconds| grouped(seconds) + " s");
        let [open, closing, closed, rate] =
            [node.open, node.closing, node.closed, node.updates_a_second].map(grouped);
        [inert(&node.name), reaches, since, open, closing, closed, rate]
    };
    table(
        ["NODE", "REACHES", "FOR", "OPEN", "CLOSING", "CLOSED", "UPDATES/S"],
        &[2, 3, 4, 5, 6],
        nodes.map(row),
    )
}

/// A screen has room for a few, so those that are gone or miss a replica come first.
pub fn section(nodes: &[NodeView]) -> Vec<String> {
    const SHOWN: usize = 20;
    let mut current: Vec<_> = nodes.iter().filter(|node| !node.is_removed).collect();
    if current.len() < 2 {
        return Vec::new();
    }
    current.sort_by_key(|node| (!node.is_gone(), !(node.is_running() && node.misses() > 0), &node.name));
    let rest = current.len().checked_sub(SHOWN).filter(|rest| *rest > 0);
    let rest =
        rest.map(|rest| format!("and {} more, which `quorumwatch node list` shows", grouped(rest as u64)));
    [render(current.into_iter().take(SHOWN))].into_iter().chain(rest).collect()
}
