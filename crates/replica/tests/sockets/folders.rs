use quorumwatch_replica::Server;
use wire::ReplicaConfig;

use crate::cluster::Cluster;

#[test]
fn a_folder_in_use_or_with_someone_elses_data_is_refused_with_the_reason() {
    let (mut cluster, other) = (Cluster::provision(), Cluster::provision());
    let data = cluster.config(0).data;
    let refusal =
        |config| Server::start(ReplicaConfig { data: data.clone(), ..config }).err().unwrap().to_string();

    cluster.start(0);
    assert!(refusal(cluster.config(0)).contains("in use by another replica"));
    cluster.stop(0);
    assert!(refusal(cluster.config(1)).contains("belongs to replica 0, and this is replica 1"));
    assert!(refusal(other.config(0)).contains("belongs to another cluster"));
    cluster.start(0);
}
