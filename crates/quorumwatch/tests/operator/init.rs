use std::{fs, os::unix::fs::PermissionsExt, path::Path};

use crate::support::{Ran, run_in};

pub const ADDRESS: &str = "bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4";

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
    assert_eq!(holds("operator"), "birth cluster.toml identity.pem trusted.pem");

    let unit = fs::read_to_string(cluster.join("replica3/quorumwatch-replica3.service")).unwrap();
    let witness =
        wire::ClusterFile::load(&cluster.join("replica3/cluster.toml")).unwrap().replicas[3].witness.clone();
    assert_eq!(witness.unwrap(), Path::new("/run/quorumwatch/replica3"));
    for line in [
        "ReadWritePaths=-/var/lib/quorumwatch/replica3",
        "RuntimeDirectory=quorumwatch/replica3",
        "RuntimeDirectoryPreserve=yes",
        "LogRateLimitIntervalSec=0",
    ] {
        assert!(unit.lines().any(|written| written == line), "{unit}");
    }
    let unit = fs::read_to_string(cluster.join("node/quorumwatch-gateway.service")).unwrap();
    assert!(unit.contains("\nReadWritePaths=-/etc/quorumwatch/node/backup\n"), "{unit}");
}

/// Runs a unit's `ExecStartPre=` lines with stand-ins for systemd's programs, of which `/srv` is the one mount.
/// Returns whether they passed, and what they asked for.
fn prepare(unit: &str, folder: &Path, mount_works: bool) -> (bool, String) {
    let systemctl = format!(
        "if [ $1 = start ]; then echo mount $2; {mount_works}; elif [ $4 = /srv ]; then echo loaded; else echo not-found; fi"
    );
    for (name, script) in [("systemctl", &*systemctl), ("systemd-tmpfiles", "/bin/cat"), ("sleep", "")] {
        // Written by another process. A file that this one has open when another test forks cannot be run.
        let mut write = std::process::Command::new("/bin/sh");
        write.args(["-c", r#"printf '#!/bin/sh\n%s\n' "$1" >"$0" && chmod 700 "$0""#]);
        assert!(write.arg(folder.join(name)).arg(script).status().unwrap().success());
    }
    let steps = unit.lines().filter_map(|line| line.strip_prefix("ExecStartPre=+"));
    let script = steps.collect::<Vec<_>>().join(" && ").replace("$$", "$");
    let output =
        std::process::Command::new("/bin/sh").args(["-c", &script]).env("PATH", folder).output().unwrap();
    (output.status.success(), String::from_utf8(output.stdout).unwrap())
}

#[test]
fn a_unit_mounts_its_disk_and_makes_its_witness_folder_at_every_try() {
    let folder = tempfile::tempdir().unwrap();
    let places = "zone = \"c\"\ndata = \"/srv/store\"\nwitness = \"/dev/shm/qw/witness\"";
    init(folder.path(), |layout| layout.replace("zone = \"c\"", places)).output();
    let unit =
        fs::read_to_string(folder.path().join("cluster/replica4/quorumwatch-replica4.service")).unwrap();
    // Each of these makes a mount a dependency, and systemd does not retry a start whose dependency failed.
    assert!(
        !["Requires", "StateDirectory", "RuntimeDirectory"].iter().any(|setting| unit.contains(setting)),
        "{unit}"
    );
    assert!(unit.contains("\nRestart=always\n") && unit.contains("\nReadWritePaths=-/dev/shm/qw/witness\n"));

    assert_eq!(prepare(&unit, folder.path(), false), (false, "mount /srv\n".to_owned()));
    let asked = "mount /srv\nd /dev/shm/qw/witness 0700 quorumwatch quorumwatch\n";
    assert_eq!(prepare(&unit, folder.path(), true), (true, asked.to_owned()));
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

#[test]
fn a_fleets_clusters_are_siblings_and_a_later_one_can_join_them() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &str| folder.path().join(name);
    init(folder.path(), |layout| layout.replace("password_file", "# password_file")).output();
    ["a.toml", "b.toml"].into_iter().for_each(|name| _ = fs::copy(at("layout.toml"), at(name)).unwrap());
    let said = run_in(folder.path(), ["init", "fleet", "--layout", "a.toml", "--layout", "b.toml"]).output();
    let siblings = |bundle: &str| wire::ReplicaConfig::load(&at(bundle)).map(|config| config.siblings);
    let of_fleet = siblings("fleet/b/replica4").unwrap();
    assert!(
        of_fleet.len() == 2 && of_fleet[0] != of_fleet[1] && siblings("cluster/replica0").unwrap().is_empty()
    );
    for (script, sweep) in &of_fleet {
        assert_eq!(
            *sweep,
            Some(wire::ReplicaConfig::load(&at("fleet/a/replica0")).unwrap().cluster.sweep_script())
        );
        let address = bitcoin::Address::from_script(script, bitcoin::Network::Bitcoin).unwrap();
        assert!(said.contains(&format!("Fee wallet  {address}")), "{said}");
    }

    run_in(folder.path(), ["siblings", "fleet/a", "fleet/b", "cluster"]).output();
    let all = siblings("cluster/replica2").unwrap();
    assert!(all.len() == 3 && all.starts_with(&of_fleet) && siblings("fleet/a/replica1").unwrap() == all);

    let (file, bundle) = (at("cluster/replica2/siblings"), "cluster/replica2");
    let text = fs::read_to_string(&file).unwrap();
    // Release 0.5.0 starts only if all that comes before a line's comment is one address.
    let before_comments = text.lines().skip(1).map(|line| line.split('#').next().unwrap().trim());
    assert_eq!(before_comments.flat_map(str::parse::<bitcoin::Address<_>>).count(), 3);
    fs::write(&file, format!("\u{feff}{}\r\n", text.replace('\n', "  \r\n"))).unwrap();
    assert_eq!(siblings(bundle).unwrap(), all);
    fs::write(&file, text.replace('\n', "\r")).unwrap();
    assert_eq!(siblings(bundle).unwrap(), all);
    fs::write(&file, text + "bc1qtypo").unwrap();
    assert_eq!(siblings(bundle).unwrap_err().cause, "line 5 is not a fee address on bitcoin");

    let only_fee = bitcoin::Address::from_script(&all[0].0, bitcoin::Network::Bitcoin).unwrap();
    fs::write(&file, only_fee.to_string()).unwrap();
    assert_eq!(siblings(bundle).unwrap(), [(all[0].0.clone(), None)]);
    fs::write(&file, format!("{only_fee} #sweep=bc1qtypo")).unwrap();
    assert_eq!(siblings(bundle).unwrap_err().cause, "line 1 does not end in a sweep address on bitcoin");
}

#[test]
fn a_bitcoin_node_on_another_host_is_warned_of() {
    let folder = tempfile::tempdir().unwrap();
    let ran = init(folder.path(), |layout| layout.replace("127.0.0.1:8332", "btc.example.net:8332"));
    assert!(ran.stderr.contains("only through a tunnel"), "{}", ran.stderr);
}
