use std::{fs, path::Path};

use trace::Op;
use wire::ClusterFile;

use crate::{
    init::ADDRESS,
    support::{Ran, Site, open, run_in, wait_until},
};

const REGTEST_ADDRESS: &str = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080";

/// Runs `init` or `pool init` on its sample layout, with this line in place of its `marks`.
fn init(folder: &Path, command: &str, marks: &str, edit: impl Fn(String) -> String) -> Ran {
    let run = |options: &str| run_in(folder, command.split(' ').chain(options.split(' ')));
    let sample = run("--sample-layout").output().replace("YOUR ADDRESS", ADDRESS);
    let lines = sample.lines().map(|line| if line.starts_with("marks =") { marks } else { line });
    fs::write(folder.join("layout.toml"), edit(Vec::from_iter(lines).join("\n"))).unwrap();
    run("--layout layout.toml")
}

fn on_regtest(layout: String) -> String {
    layout.replace("\"bitcoin\"", "\"regtest\"").replace(ADDRESS, REGTEST_ADDRESS)
}

#[test]
fn on_mainnet_a_new_cluster_or_pool_needs_a_bucket_or_the_operator() {
    for command in ["init", "pool init"] {
        let folder = tempfile::tempdir().unwrap();
        let init = |marks| init(folder.path(), command, marks, |layout| layout);
        init("").fails_with("needs `marks`");
        init("marks = \"/var/lib/marks\"").fails_with("not on a network share");
        assert!(init("marks = \"operator\"").output().contains("each blackout will wait"));
    }
}

#[test]
fn check_refuses_a_mainnet_file_of_an_earlier_release() {
    let folder = tempfile::tempdir().unwrap();
    init(folder.path(), "init", "marks = \"operator\"", |layout| layout).output();
    let path = folder.path().join("cluster/replica0/cluster.toml");
    let mut file = ClusterFile::load(&path).unwrap();
    (file.marks, file.chain.password_file) = (None, None);
    file.save(&path).unwrap();
    run_in(folder.path(), ["replica", "--check", "--dir", "cluster/replica0"]).fails_with("needs `marks`");
}

#[test]
fn a_pool_on_mainnet_takes_no_bucket_on_loopback() {
    let folder = tempfile::tempdir().unwrap();
    init(folder.path(), "pool init", "marks = \"http://127.0.0.1:1/marks\"", |layout| layout)
        .fails_with("own machine");
}

#[test]
fn a_unit_lets_its_replica_write_a_folder_of_marks() {
    let unit_of = |command, unit, marks, edit: fn(String) -> String| {
        let folder = tempfile::tempdir().unwrap();
        init(folder.path(), command, marks, edit).output();
        fs::read_to_string(folder.path().join(unit)).unwrap()
    };
    let (replica, agent) =
        ("cluster/replica3/quorumwatch-replica3.service", "pool/hosts/b1/quorumwatch-agent.service");
    for (command, unit) in [("init", replica), ("pool init", agent)] {
        let unit = unit_of(command, unit, "marks = \"/mnt/share/marks\"", on_regtest);
        assert!(unit.contains("\nReadWritePaths=-/mnt/share/marks\n"), "{unit}");
    }
    assert!(!unit_of("init", replica, "", on_regtest).contains("marks"));
    let on_one_machine =
        |layout| on_regtest(layout).replace(".example.net:", ":").replace("\"qw", "\"127.0.0.1");
    let unit = unit_of("init", replica, "", on_one_machine);
    assert!(unit.contains("\nReadWritePaths=-/etc/quorumwatch/marks\n"), "{unit}");
}

#[test]
fn renewing_a_pool_gives_its_bucket_to_the_cells_that_it_has() {
    let folder = tempfile::tempdir().unwrap();
    init(folder.path(), "pool init", "marks = \"operator\"", |layout| layout).output();
    let path = folder.path().join("pool/pool.toml");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("\"operator\"", "\"s3://bucket\"")).unwrap();
    pool::Folder::open(&folder.path().join("pool")).unwrap().save(None).unwrap();
    let file =
        ClusterFile::load(&folder.path().join("pool/hosts/c0/cells/cell0/replica4/cluster.toml")).unwrap();
    assert_eq!(file.marks.unwrap().to_string(), "s3://bucket");
}

#[test]
fn images_from_before_a_mark_are_refused_and_the_real_disks_close_at_the_newest_state() {
    let site = Site::start();
    let all = |op: fn(u8) -> Op| (0..5).for_each(|replica| site.cluster.apply(&op(replica)).unwrap());
    let at = |name| site.cluster.bundle(wire::Member::Node).with_file_name(name);
    let writer = site.writer();
    let mut peer = open(&writer, 1, 0);
    all(|replica| Op::Snapshot { replica, store_only: false });
    let point = writer.points(peer.id(), 2, 1).wait().unwrap()[0];
    writer.update(peer.id(), peer.advance(0, 5_000).step(point)).wait().unwrap();
    writer.shutdown();
    site.cluster.await_marks().unwrap();
    all(|replica| Op::PowerOff { replica });
    fs::rename(at("snapshots"), at("images")).unwrap();
    all(|replica| Op::Snapshot { replica, store_only: false });
    fs::rename(at("snapshots"), at("real")).unwrap();
    let boot = |disks| {
        fs::rename(at(disks), at("snapshots")).unwrap();
        all(|replica| Op::Restore { replica });
        fs::remove_dir_all(at("snapshots")).unwrap();
        all(|replica| Op::Start { replica });
    };

    boot("images");
    wait_until("the refusal", || site.run("status").stdout.contains("Three stores are"));
    assert!(site.run("status").stdout.contains("The marks show an old image"));
    assert!(!site.run(&format!("close {} --timeout 1", peer.id())).succeeded);
    all(|replica| Op::PowerOff { replica });
    boot("real");
    site.run("status --wait 90").output();
    assert_eq!(site.writer().close(peer.id(), 6).wait().unwrap().holder_number, Some(2));
}
