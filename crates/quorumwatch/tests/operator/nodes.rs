//! Adding, watching and removing a node while the cluster runs.

use std::{os::unix::fs::MetadataExt, path::Path};

use client::{ClientConfig, ConnectError, Error, Refusal, Writer};
use serde_json::Value;
use walkdir::WalkDir;

use crate::support::*;

fn connect(site: &Site, name: &str) -> Result<Writer, ConnectError> {
    Writer::connect_blocking(&ClientConfig::load(&site.folder.path().join("cluster").join(name)).unwrap())
}

fn listed(site: &Site, name: &str) -> Value {
    let lines = site.run("node list --json").output();
    lines
        .lines()
        .map(|line| serde_json::from_str::<Value>(line).unwrap())
        .find(|node| node["name"] == name)
        .unwrap()
}

#[test]
fn a_node_is_added_shown_and_removed_with_no_restart() {
    let site = Site::start();
    let first = site.writer();
    let ours = open(&first, 1, 0).id();
    site.run("node add paris").output();
    site.run("node add paris").fails_with("that name is taken");
    site.run("node add ../paris").fails_with("lowercase letters");
    let paris = connect(&site, "paris").unwrap();
    let theirs = [2, 3].map(|seed| open(&paris, seed, 1).id());

    wait_until("the node to reach all five", || {
        listed(&site, "paris")["reaches"] == serde_json::json!([0, 1, 2, 3, 4])
    });
    assert_eq!([&listed(&site, "node")["open"], &listed(&site, "paris")["open"]], [1, 2]);
    assert!(site.run("status").output().contains("paris"));
    assert_eq!(site.run("channel list --ids").output().trim(), ours.to_string());
    assert_eq!(site.run("channel list --ids --node paris").output().lines().count(), 2);
    site.run("channel list --node lyon").fails_with("knows a node \"lyon\"");
    site.run("channel list --node node --dir cluster/paris").fails_with("knows a node");
    assert_eq!(paris.status_of(0).wait().unwrap().open, 2);
    assert_eq!(paris.of_node(first.node()).close(ours, 6).wait(), Err(Error::Refused(Refusal::Forbidden)));

    site.run("certificates renew").output();
    site.run("node remove paris").fails_with("2 open channels");
    site.run("node remove paris --yes").output();
    assert!(matches!(paris.confirm().wait(), Err(Error::Fenced | Error::Refused(Refusal::NodeRemoved))));
    let refused = connect(&site, "paris").map(drop);
    assert!(matches!(
        refused,
        Err(ConnectError::Cluster { cause: Error::Refused(Refusal::NodeRemoved), .. })
    ));
    assert_eq!(listed(&site, "paris")["is_removed"], true);
    site.run(&format!("close --node paris {}", theirs[0])).output();
    site.run("fee-wallet withdraw --yes --replica cluster/replica0 --dir cluster/node")
        .fails_with("only the operator's");
    first.confirm().wait().unwrap();
}

#[test]
fn a_node_that_has_never_connected_has_no_channels() {
    let site = Site::start();
    site.run("node add paris").output();
    for whose in ["paris", "node", "paris --dir cluster/paris"] {
        assert_eq!(site.run(&format!("channel list --ids --node {whose}")).output().trim(), "");
    }

    site.run("node add lyon").output();
    site.run("channel list --node lyon --dir cluster/paris").fails_with("knows a node");
    let folder = site.folder.path();
    std::fs::rename(folder.join("cluster/authority"), folder.join("offline")).unwrap();
    site.run("channel list --node lyon").fails_with("has never connected");
}

#[test]
fn removing_a_node_with_values_and_freeing_them_each_take_the_operators_word() {
    let site = Site::start();
    site.run("node add paris").output();
    let paris = connect(&site, "paris").unwrap();
    wait_until("the put", || paris.put_value(client::ValueId(1), [7].into()).wait().is_ok());
    site.run("node free-values paris --yes").fails_with("was removed");
    let is_warned = || site.run("node remove paris").stderr.contains("keeps values");
    wait_until("the warning", is_warned);
    site.run("node remove paris --yes").output();
    site.run("node free-values paris").fails_with("gone for good");
    wait_until("the warning", is_warned);
    wait_until("three replicas", || site.run("node free-values paris --yes").succeeded);
    wait_until("the values to go", || site.run("node remove paris").succeeded);
}

fn mib_in(folder: &Path) -> u64 {
    let files = WalkDir::new(folder).into_iter().filter_map(|entry| entry.ok()?.metadata().ok());
    files.map(|file| file.blocks() * 512).sum::<u64>() >> 20
}

#[test]
fn freeing_a_removed_nodes_values_brings_updates_back_to_full_disks() {
    let site = Site::start();
    let bundles = [0, 1, 2].map(|replica| site.cluster.bundle(wire::Member::Replica(replica)));
    for (replica, bundle) in (0..).zip(&bundles) {
        let (file, budget) = (bundle.join(wire::CLUSTER_FILE), "[[replica]]\ndisk_budget_mib = 400\n");
        std::fs::write(&file, std::fs::read_to_string(&file).unwrap().replace("[[replica]]\n", budget))
            .unwrap();
        site.cluster.apply(&trace::Op::Kill { replica }).unwrap();
        site.cluster.apply(&trace::Op::Start { replica }).unwrap();
    }
    site.run("node add paris").output();
    wait_until("the cluster", || lab::is_ready(site.cluster.observer()));
    let (first, paris) = (site.writer(), connect(&site, "paris").unwrap());
    let mut keys = None;
    wait_until("the keys", || keys.insert(first.new_channel().wait()).is_ok());
    let keys = keys.unwrap().unwrap();
    let opening = counterparty::Peer::new(1, keys.id, keys.basepoints, false).state().step(keys.points[0]);
    let bytes = std::sync::Arc::<[u8]>::from(vec![7; 256 << 10]);
    (0..400).for_each(|id| {
        wait_until("a put", || paris.put_value(client::ValueId(id), bytes.clone()).wait().is_ok())
    });
    let statuses = || (0..3).filter_map(|replica| site.cluster.observer().status_of(replica).wait().ok());
    let on_all = |is_so: fn(client::Status) -> bool| statuses().map(is_so).filter(|so| *so).count() == 3;
    wait_until("the copies", || on_all(|status| status.value_bytes == 100 << 20));

    // Other data takes what the quota keeps free, and stays. Each link counts against the budget.
    let ballast = site.folder.path().join("ballast");
    std::fs::write(&ballast, vec![1; 5 << 20]).unwrap();
    for data in bundles.map(|bundle| bundle.join("data")) {
        // A status can be a second old, and the first checkpoint takes room that the ballast must leave.
        // A spell of slow flushes brings it forward, and from 36 MiB on no second one follows.
        wait_until("a checkpoint", || mib_in(&data.join("values")) >= 35);
        let links = (400 - 25 - mib_in(&data)) / 5;
        (0..links).for_each(|n| std::fs::hard_link(&ballast, data.join(format!("ballast{n}"))).unwrap());
    }
    wait_until("full disks", || on_all(|status| status.disk.is_full));
    wait_until("the removal", || site.run("node remove paris --yes").succeeded);
    assert!(first.open(keys.id, opening.clone()).wait().is_err());
    wait_until("the values to be kept", || on_all(|status| status.value_bytes == 100 << 20));

    wait_until("three replicas", || site.run("node free-values paris --yes").succeeded);
    wait_until("an update", || first.open(keys.id, opening.clone()).wait().is_ok());
    wait_until("the values to go", || on_all(|status| status.value_bytes == 0));
}
