use std::{fs, time::Duration};

use quorum::Claim;
use quorumwatch_replica::{Error, Ousted, Server};
use tokio::{net::TcpSocket, time::sleep};
use wire::{Credentials, Dialer, Directory, LinkError, ReplicaConfig};

use crate::cluster::{Cluster, port, until};

/// Generation 1 of replica 0.
fn successor(cluster: &Cluster, address: &TcpSocket, listen: &TcpSocket) -> ReplicaConfig {
    let mut config = cluster.config(0);
    for folder in [&mut config.data, &mut config.witness, &mut config.durable_witness] {
        folder.set_extension("1");
    }
    let entry = &mut config.cluster.replicas[0];
    (entry.generation, entry.address) = (1, address.local_addr().unwrap().into());
    entry.listen = listen.local_addr().ok();
    config
}

fn dialer(cluster: &Cluster, member: &str, to: &ReplicaConfig) -> Dialer {
    Dialer::new(Credentials::load(&cluster.bundle(member)).unwrap(), to.index, to.entry().address.clone())
}

fn accepted_by(server: &Server) -> u64 {
    server.handle().drive(|machine, _| machine.roster().placement(0).generation).unwrap()
}

#[tokio::test]
async fn a_successor_that_answers_at_its_address_is_accepted_and_the_old_store_stays_out() {
    let (mut cluster, [address, elsewhere]) = (Cluster::running().await, [port(), port()]);
    cluster.stop(0);
    let unreachable = Server::start(successor(&cluster, &address, &elsewhere)).unwrap();
    sleep(Duration::from_secs(4)).await;
    assert_eq!(accepted_by(&unreachable), 0);
    drop(unreachable);

    let new = Server::start(successor(&cluster, &address, &address)).unwrap();
    until(async || (accepted_by(&new) == 1).then_some(())).await;
    cluster.start(0);
    until(async || cluster.config(0).data.join(wire::ROSTER_FILE).exists().then_some(())).await;
    cluster.stop(0);
    assert!(matches!(Server::start(cluster.config(0)), Err(Error::Ousted(Ousted::Superseded(_)))));
}

#[tokio::test]
async fn only_the_operator_admits_and_a_client_that_knows_of_it_drops_the_old_process() {
    let (mut cluster, address) = (Cluster::provision(), port());
    cluster.start(0);
    let config = successor(&cluster, &address, &address);
    let (new, directory) = (Server::start(config.clone()).unwrap(), Directory::default());
    let mut to_old = dialer(&cluster, "node", &cluster.config(0)).following(&directory, &[]);
    let connection = to_old.dial().await.unwrap();
    let mut to_new = dialer(&cluster, "node", &config).following(&directory, &[]);
    assert!(matches!(to_new.dial().await, Err(LinkError::Unaccepted { .. })));

    let word = Claim { placement: config.placement(), ..Claim::default() };
    to_new.greet(Some(word.clone())).await.unwrap();
    assert_eq!(accepted_by(&new), 0);
    dialer(&cluster, "operator", &config).greet(Some(word)).await.unwrap();
    to_new.dial().await.unwrap();
    assert_eq!(connection.link().queue(0, &()), Err(wire::Dropped::Closed));
    cluster.stop(0);
    to_old.dial().await.unwrap();
}

#[test]
fn another_address_needs_a_generation() {
    let (cluster, address) = (Cluster::provision(), port());
    let (bundle, mut layout) = (cluster.bundle("replica0"), successor(&cluster, &address, &address).cluster);
    let file = bundle.join("agent.toml");
    layout.save(&file).unwrap();
    assert_eq!(ReplicaConfig::load_with(&bundle, &file).unwrap().placement().generation, 1);
    layout.replicas[0].generation = 0;
    layout.save(&file).unwrap();
    assert!(!fs::read_to_string(&file).unwrap().contains("generation"));
    assert!(ReplicaConfig::load_with(&bundle, &file).unwrap_err().cause.contains("needs a generation"));
}
