//! The stores in `testing/faults/releases` keep their values, which the tests there cannot read through the gateway.

use std::process::Command;

use quorum::History;

use crate::cluster::Cluster;

#[test]
fn the_values_of_each_release_are_kept() {
    for release in ["0.2.0", "0.3.0", "0.4.0"] {
        let folder = tempfile::tempdir().unwrap();
        let archive =
            format!("{}/../../testing/faults/releases/{release}.tar.xz", env!("CARGO_MANIFEST_DIR"));
        assert!(Command::new("tar").args(["-xf", &archive]).current_dir(&folder).status().unwrap().success());
        let cluster =
            Cluster::provision_with(wire::ReplicaConfig::load(&folder.path().join("replica0")).unwrap().seed);
        std::fs::rename(folder.path().join("replica0/data"), cluster.config(0).data).unwrap();
        // The second time, the store has this release's format.
        for _ in 0..2 {
            let opened = cluster.open_store(0);
            let stored =
                opened.image.values.iter().flat_map(|put| opened.store.history().value(put.id).unwrap());
            let values = Vec::from_iter(stored.map(|value| (value.id.id.0, value.bytes.to_vec())));
            assert!(opened.damage.is_none(), "{release}");
            assert!(values == [(1, "first".into()), (2, "second".repeat(1_000).into())], "{release}");
        }
    }
}
