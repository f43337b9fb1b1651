use std::{fs, os::unix::fs::PermissionsExt, path::Path};

use crate::support::{Ran, run_in};

const ADDRESS: &str = "bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4";

/// Runs `init` on the sample layout, after an edit.
fn init(folder: &Path, edit: impl Fn(String) -> String) -> Ran {
    let sample = run_in(folder, ["init", "--sample-layout"]).output();
    fs::write(folder.join("layout.toml"), edit(sample.replace("YOUR ADDRESS", ADDRESS))).unwrap();
    run_in(folder, ["init", "--layout", "layout.toml"])
}

fn private_files(folder: &Path) -> Vec<String> {
    let mode = |path: &Path| fs::metadata(path).unwrap().permissions().mode() & 0o777;
    assert_eq!(mode(folder), 0o700);
    let mut names = Vec::new();
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        assert_eq!(mode(&entry.path()), 0o600, "{entry:?}");
        names.push(entry.file_name().into_string().unwrap());
    }
    names.sort();
    names
}

#[test]
fn each_bundle_holds_only_what_its_host_needs() {
    let folder = tempfile::tempdir().unwrap();
    let said = init(folder.path(), |layout| layout).output();
    let cluster = folder.path().join("cluster");
    let seed = fs::read_to_string(cluster.join("replica0/seed")).unwrap();
    assert!(said.contains("Fee wallet  bc1q") && !said.contains(seed.trim()), "{said}");

    let holds = |bundle: &str| private_files(&cluster.join(bundle)).join(" ");
    assert_eq!(holds("replica3"), "cluster.toml identity.pem quorumwatch-replica3.service seed trusted.pem");
    assert_eq!(holds("node"), "cluster.toml identity.pem quorumwatch-gateway.service trusted.pem");
    assert_eq!(holds("operator"), "cluster.toml identity.pem trusted.pem");

    let unit = fs::read_to_string(cluster.join("replica3/quorumwatch-replica3.service")).unwrap();
    let witness =
        wire::ClusterFile::load(&cluster.join("replica3/cluster.toml")).unwrap().replicas[3].witness.clone();
    assert_eq!(witness.unwrap(), Path::new("/run/quorumwatch/replica3"));
    for line in [
        "RuntimeDirectory=quorumwatch/replica3",
        "RuntimeDirectoryPreserve=yes",
        "RequiresMountsFor=/var/lib/quorumwatch/replica3",
    ] {
        assert!(unit.lines().any(|written| written == line), "{unit}");
    }
}

#[test]
fn a_second_init_leaves_the_seed_alone() {
    let folder = tempfile::tempdir().unwrap();
    run_in(folder.path(), ["init"]).output();
    let seed = || fs::read(folder.path().join("cluster/replica0/seed")).unwrap();
    let first = seed();
    run_in(folder.path(), ["init"]).fails_with("already exists");
    assert_eq!(seed(), first);
}

#[test]
fn a_bad_layout_creates_nothing() {
    let folder = tempfile::tempdir().unwrap();
    for (from, to, cause) in [
        ("zone = \"c\"", "zone = \"a\"", "a majority"),
        (ADDRESS, "YOUR ADDRESS", "line 10: sweep_address"),
        ("zone = \"c\"", "zone = \"c\"\ndata = \"/srv/x\\nUser=root\"", "a systemd unit cannot name"),
    ] {
        init(folder.path(), |layout| layout.replace(from, to)).fails_with(cause);
        assert!(!folder.path().join("cluster").exists());
    }
}
