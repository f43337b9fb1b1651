//! The offline folder, and what each bundle gets.

use std::{fs, path::Path};

use quorumwatch_pool::{Folder, LAYOUT_FILE, Layout};
use wire::{ChainEntry, ClientConfig, ReplicaConfig};

use crate::world::{host, host_table, layout, name};

fn pool(at: &Path, hosts: usize, cells: usize) -> Folder {
    let mut folder = Folder::create(at, layout(hosts)).unwrap();
    (0..cells).for_each(|_| drop(folder.add_cell(None).unwrap()));
    folder.save(None).unwrap();
    folder
}

fn scratch() -> tempfile::TempDir {
    tempfile::tempdir_in("/dev/shm").unwrap()
}

fn holds(folder: &Path, secret: &Path) -> bool {
    let secret_text = fs::read_to_string(secret).unwrap();
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).any(|path| match path.is_dir() {
        true => holds(&path, secret),
        false => fs::read_to_string(path).unwrap().contains(secret_text.trim()),
    })
}

#[test]
fn a_machine_gets_only_the_seeds_of_its_cells_and_no_operators_or_authoritys_key() {
    let dir = scratch();
    let folder = pool(dir.path(), 15, 3);
    let (control, operator) = (folder.control(&name("control0")), folder.operator());
    for cell in &folder.layout().cells {
        let own = |file| folder.cell(&cell.name).join(file);
        let seed = own("replica0/seed");
        assert!(!holds(&control, &seed) && !holds(&operator, &seed));
        assert!(holds(&operator, &own("operator/identity.pem")));
        for machine in (0..15).map(|index| folder.host(&host(index))).chain([control.clone()]) {
            assert_eq!(holds(&machine, &seed), cell.hosts.iter().any(|host| machine.ends_with(host)));
            let of_pool =
                ["authority/master-seed", "authority/etcd-key.pem"].map(|file| dir.path().join(file));
            let of_cell = ["operator/identity.pem", "node/identity.pem", "authority/current.pem"].map(own);
            assert_eq!(of_pool.iter().chain(&of_cell).find(|secret| holds(&machine, secret)), None);
        }
    }
}

#[test]
fn seeds_differ_and_derive_from_the_master() {
    let (first, second) = (scratch(), scratch());
    let original = pool(first.path(), 5, 2);
    let mut again = Folder::create(second.path(), layout(10)).unwrap();
    fs::copy(first.path().join("authority/master-seed"), second.path().join("authority/master-seed"))
        .unwrap();
    again.add_cell(None).unwrap();
    let seed = |folder: &Folder, cell| fs::read(folder.cell(&name(cell)).join("replica3/seed")).unwrap();
    assert!(seed(&original, "cell0") == seed(&again, "cell0"));
    assert!(seed(&original, "cell0") != seed(&original, "cell1"));
}

#[test]
fn bundles_learn_of_new_cells_and_hosts_and_otherwise_stay_as_they_are() {
    let dir = scratch();
    let mut folder = pool(dir.path(), 5, 1);
    assert_eq!(folder.save(None).unwrap(), [].into());
    folder.add_cell(None).unwrap();
    folder.add_host(host_table(9)).unwrap();
    folder.save(None).unwrap();
    let standby = ReplicaConfig::load(&folder.host(&host(9)).join("cells/cell0/replica4")).unwrap();
    assert_eq!(standby.siblings.len(), 2);
    let node = ClientConfig::load(&folder.cell(&name("cell1")).join("node")).unwrap();
    let candidates = Vec::from_iter(node.cluster.replicas[4].candidates.iter().map(ToString::to_string));
    assert_eq!(candidates, ["127.0.0.5:9814", "127.0.0.10:9814"]);
    assert_eq!(Layout::load(&folder.operator().join(LAYOUT_FILE)).unwrap(), *folder.layout());
}

#[test]
fn each_new_setting_reaches_the_bundles_that_are_named_or_is_named_itself() {
    let dir = scratch();
    drop(pool(dir.path(), 5, 1));
    let (file, cell) = (dir.path().join(LAYOUT_FILE), name("cell0"));
    let lines = r#"[settings]
        close_script_nodes = ["node"]
        backup = "https://s3.example/backups/pool"
        exclude_after_s = 60"#;
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("[settings]", lines)).unwrap();
    let mut folder = Folder::open(dir.path()).unwrap();
    assert!(folder.save(None).unwrap().contains("cells/cell0/node"));
    let replica = ReplicaConfig::load(&folder.host(&host(4)).join("cells/cell0/replica4")).unwrap();
    assert_eq!(replica.cluster.close_script_nodes, ["node".to_owned()].into());
    assert_eq!(folder.own_settings(&cell).unwrap(), ["exclude_after_s".to_owned()].into());
    assert_eq!(folder.save(None).unwrap(), [].into());
}

#[test]
fn a_bad_layout_is_refused_with_its_cause() {
    fn shared() -> ChainEntry {
        ChainEntry::new("http://btc.example:8332")
    }
    type Spoil = fn(&mut Layout);
    let cases: [(Spoil, &str); 10] = [
        (|file| (file.slots[0].chain, file.slots[1].chain) = (shared(), shared()), "share the Bitcoin node"),
        (
            |file| (file.slots[0].chain, file.hosts[1].chain) = (shared(), Some(shared())),
            "share the Bitcoin node",
        ),
        (|file| file.hosts[1].name = host(0), "two hosts are named host0"),
        (|file| file.hosts[1].address = "127.0.0.1".into(), "the address and ports of host1"),
        (|file| file.hosts[1].address = "127.0.0.2:9750".into(), "with no port"),
        (|file| file.hosts[1].zone = name("d"), "no [[slot]] is in its zone"),
        (|file| file.hosts[1].first_port = u16::MAX.try_into().unwrap(), "no room for 10 ports"),
        (|file| drop(file.hosts.pop()), "zone c has no room"),
        (|file| file.repair_after_s = f64::NAN, "repair_after_s is a number"),
        (|file| drop(file.settings.insert("network".into(), "bitcoin".into())), "not an address on bitcoin"),
    ];
    for (spoil, cause) in cases {
        let (dir, mut file) = (scratch(), layout(5));
        spoil(&mut file);
        let refusal =
            Folder::create(dir.path(), file).and_then(|mut folder| folder.add_cell(None)).unwrap_err();
        assert!(format!("{refusal:#}").contains(cause), "{refusal:#} is not {cause}");
    }
}

#[test]
fn a_copied_operators_bundle_is_taken_in_with_the_newest_placement_of_each_slot() {
    let dir = scratch();
    let folder = pool(dir.path(), 5, 1);
    let (copy, kept) = (folder.cell(&name("cell0")).join("operator"), folder.operator().join("cells/cell0"));
    drop(folder);
    fs::remove_file(&copy).unwrap();
    fs::create_dir(&copy).unwrap();
    for (bundle, generations) in [(&copy, [1, 4]), (&kept, [2, 3])] {
        let line = |slot: usize| format!("replica{slot} {} new:1 {}\n", generations[slot], "00".repeat(32));
        fs::write(bundle.join(wire::ROSTER_FILE), line(0) + &line(1)).unwrap();
    }
    Folder::open(dir.path()).unwrap();
    assert_eq!([0, 1].map(|slot| wire::stored_roster(&kept).placement(slot).generation), [2, 4]);
}
