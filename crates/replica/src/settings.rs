//! Comparing this replica's settings with those that its peers name in each handshake.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{Address, Network, ScriptBuf};
use channel::NodeId;
use quorum::{MAJORITY, REPLICAS, SettingsReport};
use signer::{Seed, Signer};
use wire::{ReplicaConfig, Settings};

pub(crate) struct Agreement {
    me: u8,
    seed: Seed,
    network: Network,
    own_sweep: ScriptBuf,
    zones: Vec<String>,
    /// A peer that is away keeps the vote that it last gave.
    named: [Option<Settings>; REPLICAS],
}

impl Agreement {
    pub fn new(config: &ReplicaConfig) -> Self {
        let mut named: [_; REPLICAS] = Default::default();
        named[usize::from(config.index)] = Some(config.cluster.settings());
        let (network, own_sweep) = (config.cluster.network, config.cluster.sweep_script());
        let zones = config.cluster.replicas.iter().map(|entry| entry.zone.clone()).collect();
        Self { me: config.index, seed: Seed(config.seed.0), network, own_sweep, zones, named }
    }

    pub fn hear(&mut self, peer: u8, settings: Settings) {
        self.named[usize::from(peer)] = Some(settings);
    }

    /// The heights of a peer on another network would make every HTLC seem due, or none.
    pub fn shares_network_with(&self, peer: u8) -> bool {
        self.value(peer, Settings::NETWORK) == self.value(self.me, Settings::NETWORK)
    }

    /// Pays the address that three replicas name, whether or not this one is among them.
    pub fn signer(&self) -> Signer {
        let agreed = self.agreed(Settings::SWEEP_ADDRESS).and_then(|text| {
            Some(text.parse::<Address<_>>().ok()?.require_network(self.network).ok()?.script_pubkey())
        });
        match agreed {
            Some(script) => {
                Signer::new(&self.seed, self.me, script).with_close_script_nodes(self.close_script_nodes())
            }
            None => Signer::new(&self.seed, self.me, self.own_sweep.clone()).without_agreed_sweep(),
        }
    }

    /// Each node is voted on by itself, so that a change for one never suspends the others.
    fn close_script_nodes(&self) -> BTreeSet<NodeId> {
        let mut votes = BTreeMap::<_, usize>::new();
        for settings in self.named.iter().flatten() {
            let nodes = BTreeSet::from_iter(settings.close_script_nodes().map(NodeId::named));
            nodes.into_iter().for_each(|node| *votes.entry(node).or_default() += 1);
        }
        votes.into_iter().filter(|(_, count)| *count >= MAJORITY).map(|(node, _)| node).collect()
    }

    pub fn report(&self) -> SettingsReport {
        let keys = self.named[usize::from(self.me)].iter().flat_map(|own| own.0.keys());
        SettingsReport {
            sweep_address: self.agreed(Settings::SWEEP_ADDRESS).map(str::to_owned),
            close_script_nodes: self.close_script_nodes().iter().map(NodeId::to_string).collect(),
            differences: keys.filter_map(|key| self.difference(key)).collect(),
            zones: self.zones.clone(),
        }
    }

    fn value(&self, replica: u8, key: &str) -> Option<&str> {
        self.named[usize::from(replica)].as_ref()?.get(key)
    }

    /// Each value, with the replicas that name it.
    fn votes(&self, key: &str) -> BTreeMap<&str, Vec<u8>> {
        let mut votes = BTreeMap::<_, Vec<_>>::new();
        for (replica, value) in quorum::replicas().filter_map(|one| Some((one, self.value(one, key)?))) {
            votes.entry(value).or_default().push(replica);
        }
        votes
    }

    fn agreed(&self, key: &str) -> Option<&str> {
        self.votes(key).into_iter().find(|(_, voters)| voters.len() >= MAJORITY).map(|(value, _)| value)
    }

    /// The same words on every replica that has heard the same, so that `status` shows them once.
    fn difference(&self, key: &str) -> Option<String> {
        let (votes, agreed) = (self.votes(key), self.agreed(key));
        if votes.len() < 2 {
            return None;
        }
        let dissent = votes.iter().filter(|(value, _)| Some(**value) != agreed);
        let dissent = dissent.flat_map(|(value, voters)| voters.iter().map(move |voter| (voter, value)));
        let named: Vec<_> = dissent.map(|(voter, value)| format!("replica {voter} names {value}")).collect();
        let outcome = match (agreed, key) {
            (Some(agreed), _) => format!("The majority's {agreed} is in force"),
            (None, Settings::SWEEP_ADDRESS) => {
                "No three agree, so claims pay the fee wallet, and cooperative closes wait".to_owned()
            }
            (None, _) => "No three agree".to_owned(),
        };
        Some(format!("{key} differs: {}. {outcome}. Mend cluster.toml there, and restart.", named.join(", ")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_may_name_close_scripts_once_three_replicas_list_it() {
        let (seed, own_sweep, zones, named) =
            (Seed([7; 32]), ScriptBuf::new(), Vec::new(), Default::default());
        let mut agreement = Agreement { me: 0, seed, network: Network::Regtest, own_sweep, zones, named };
        let mut hear = |peer, list: &str| {
            agreement
                .hear(peer, Settings([(Settings::CLOSE_SCRIPT_NODES.to_owned(), list.to_owned())].into()));
            Vec::from_iter(agreement.close_script_nodes())
        };
        assert_eq!(hear(0, "[node, paris]"), []);
        assert_eq!(hear(1, "[node, paris, paris]"), []);
        assert_eq!(hear(2, "[]"), []);
        assert_eq!(hear(3, "[node]"), [NodeId::FIRST]);
        assert_eq!(hear(1, "[paris]"), []);
    }
}
