//! The file in a replica's bundle that names the operator's other clusters, each by its fee address and its sweep address.

use std::path::{Path, PathBuf};

use bitcoin::{Address, Network, ScriptBuf, address::NetworkUnchecked};

use crate::{
    CLUSTER_FILE, ClusterFile, Identity, Member, REPLICAS, SeedBytes,
    files::{ConfigError, InFile, read_text, write_private},
};

pub const SIBLINGS_FILE: &str = "siblings";
/// Comes before a sweep address.
const SWEEP_MARK: &str = "#sweep=";

/// Its fee script, and its sweep script, which a file of release 0.5.0 lacks.
pub type Sibling = (ScriptBuf, Option<ScriptBuf>);

/// Gives every replica of these clusters the addresses of them all. `fee_script` derives one from a seed.
pub fn make_siblings(
    clusters: &[PathBuf],
    fee_script: impl Fn(&SeedBytes) -> ScriptBuf,
) -> Result<(), ConfigError> {
    let mut text = String::from("# The fee and sweep addresses of the clusters that share block space.\n");
    let (mut bundles, mut first_network) = (Vec::new(), None);
    for cluster in clusters {
        let bundle = cluster.join(Member::Replica(0).to_string());
        let ClusterFile { network, sweep_address, .. } = ClusterFile::load(&bundle.join(CLUSTER_FILE))?;
        if *first_network.get_or_insert(network) != network {
            return Err(ConfigError::new(
                cluster,
                format!("it is on {network}, and the clusters before it are not"),
            ));
        }
        let seed = SeedBytes::load(&bundle, Identity::load(&bundle)?.cluster)?;
        let fee_address = Address::from_script(&fee_script(&seed), network).in_file(cluster)?;
        text += &format!("{fee_address} {SWEEP_MARK}{sweep_address}\n");
        bundles.extend(Member::all().take(REPLICAS).map(|member| cluster.join(member.to_string())));
    }
    bundles.iter().try_for_each(|bundle| write_private(&bundle.join(SIBLINGS_FILE), &text))
}

/// A cluster without the file has no siblings.
pub(crate) fn load(bundle: &Path, network: Network) -> Result<Vec<Sibling>, ConfigError> {
    let path = bundle.join(SIBLINGS_FILE);
    let text = if path.try_exists().in_file(&path)? { read_text(&path)? } else { String::new() };
    let lines = (1..).zip(text.lines().map(addresses_in));
    let script = |word: &str| {
        Some(word.parse::<Address<NetworkUnchecked>>().ok()?.require_network(network).ok()?.script_pubkey())
    };
    let sibling = |(number, (fee, sweep)): (u32, (&str, Option<&str>))| {
        let wrong = |what| ConfigError::new(&path, format!("line {number} {what} address on {network}"));
        let fee = script(fee).filter(|script| script.is_p2wpkh()).ok_or_else(|| wrong("is not a fee"))?;
        Ok((fee, sweep.map(|word| script(word).ok_or_else(|| wrong("does not end in a sweep"))).transpose()?))
    };
    lines.filter(|(_, (fee, _))| !fee.is_empty()).map(sibling).collect()
}

fn addresses_in(line: &str) -> (&str, Option<&str>) {
    let (fee, rest) = line.split_at(line.find('#').unwrap_or(line.len()));
    (fee.trim(), rest.strip_prefix(SWEEP_MARK).and_then(|sweep| sweep.split('#').next()).map(str::trim))
}
