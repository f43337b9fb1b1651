//! A series for each node that has not been removed.

use prometheus_client::{
    metrics::{family::Family, gauge::Gauge},
    registry::Registry,
};
use quorum::NodeReport;

type Figure = fn(&NodeReport) -> u64;

const FIGURES: [(&str, &str, Figure); 6] = [
    ("node_writer_connected", "1 if the node's writer reaches this replica", |node| {
        node.connected_ms.is_some().into()
    }),
    ("node_writer_connected_seconds", "For how long it has, without a break", |node| {
        node.connected_ms.unwrap_or(0) / 1000
    }),
    ("node_writer_epoch", "Goes up each time a writer of the node takes over", |node| node.epoch.into()),
    ("node_channels_open", "The node's channels that take updates", |node| node.open),
    ("node_channels_closing", "Those that are sealed or frozen", |node| node.closing),
    ("node_updates_saved", "Saved updates of its unpruned channels", |node| node.updates_saved),
];

/// A replica knows a name only once the node has connected to it, so rules go by `node_id`.
pub(super) fn register(registry: &mut Registry, nodes: &[NodeReport]) {
    for (name, help, figure) in FIGURES {
        let family = Family::<[(&str, String); 2], Gauge>::default();
        for node in nodes.iter().filter(|node| !node.is_removed) {
            let labels = [("node", node.shown_name()), ("node_id", node.node.to_string())];
            family.get_or_create(&labels).set(figure(node) as i64);
        }
        registry.register(name, help, family);
    }
    let troubles = Family::<[(&str, String); 3], Gauge>::default();
    for node in nodes.iter().filter(|node| !node.is_removed) {
        for kind in node.troubles.iter().map(|trouble| trouble.name().to_owned()) {
            let labels = [("node", node.shown_name()), ("node_id", node.node.to_string()), ("kind", kind)];
            troubles.get_or_create(&labels).set(1);
        }
    }
    registry.register("node_trouble", "Present while the node has it", troubles);
}
