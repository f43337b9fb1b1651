//! Starts one tuned etcd member.

use std::ffi::OsString;

use anyhow::Result;

use crate::certificates::{AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE};
use crate::servers::{Address, SERVERS, Server, Site};
use crate::store::MAX_REVOCATIONS;

/// journal/comparison.md has what else was tried.
const FLAGS: &[&str] = &[
    "heartbeat-interval=10",
    "election-timeout=100",
    // Keeps a returning member from forcing a second election.
    "pre-vote=true",
    "initial-election-tick-advance=false",
    "backend-batch-interval=10ms",
    "experimental-backend-bbolt-freelist-type=map",
    "quota-backend-bytes=8000000000",
    "client-cert-auth=true",
    "peer-client-cert-auth=true",
    "logger=zap",
    "log-level=error",
];

/// Starts member `index`. Clients reach the members at `clients`, and they each other at `peers`.
pub fn start(
    site: &Site,
    clients: &[Address; SERVERS],
    peers: &[Address; SERVERS],
    index: usize,
) -> Result<Server> {
    let home = site.folder.join(format!("etcd{index}"));
    site.certificates.write(&home)?;
    let cluster =
        Vec::from_iter(peers.iter().enumerate().map(|(index, peer)| format!("etcd{index}=https://{peer}")));
    let mut own = vec![
        format!("name=etcd{index}"),
        format!("max-txn-ops={MAX_REVOCATIONS}"),
        format!("data-dir={}", home.join("data").display()),
        format!("listen-client-urls=https://{}", clients[index].resolve()?),
        format!("advertise-client-urls=https://{}", clients[index]),
        format!("listen-peer-urls=https://{}", peers[index].resolve()?),
        format!("initial-advertise-peer-urls=https://{}", peers[index]),
        format!("initial-cluster={}", cluster.join(",")),
    ];
    for (flag, file) in
        [("trusted-ca-file", AUTHORITY_FILE), ("cert-file", CERTIFICATE_FILE), ("key-file", KEY_FILE)]
    {
        own.extend(["", "peer-"].map(|side| format!("{side}{flag}={}", home.join(file).display())));
    }
    let flags = FLAGS.iter().copied().chain(own.iter().chain(&site.tuning.etcd_flag).map(String::as_str));
    let mut words =
        vec!["env".into(), format!("GOGC={}", site.tuning.etcd_gogc).into(), site.program("etcd")?];
    words.extend(flags.map(|flag| OsString::from(format!("--{flag}"))));
    site.spawn(&format!("etcd{index}"), &words)
}
