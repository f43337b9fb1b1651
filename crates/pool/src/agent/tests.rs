//! An agent's turns on real folders, with no etcd and no server.

use std::fs;

use rustix::fs::{CWD, RenameFlags, renameat_with};
use serde_json::json;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::TcpListener,
};

use super::*;
use crate::{Folder, LAYOUT_FILE, Move, Place, layout::NAME_FILE};

/// Above the kernel's limit, so that it is nobody's.
const PID: u32 = 1 << 23;
/// It ends with the test. Files in the test's folder make its check fail: `unfit`, or `no-bucket` unless the marks are
/// left out. Its check hangs while there is a file `slow`.
const SERVER: &str = "case $* in \
    *--check) while [ -e $0/slow ]; do sleep 0.05; done; [ ! -e $0/unfit ] || exit; \
        case $* in *--skip-marks*) ;; *) [ ! -e $0/no-bucket ];; esac;; \
    *) while [ -d $0 ]; do sleep 0.05; done;; esac";
const DECIDED: Wire = Wire::Decided { version: wire::WIRE_VERSION };
const OLD_WIRE: u8 = wire::WIRE_VERSION - 1;

/// The agent of host0, which runs slot 0 of the only cell.
struct Scene {
    agent: Agent,
    folder: Folder,
    dir: tempfile::TempDir,
}

impl Scene {
    async fn new() -> Self {
        let dir = tempfile::tempdir_in("/dev/shm").unwrap();
        let (zones, [b, c]) = (["a", "a", "b", "b", "c"], rand::random::<[u8; 2]>());
        let host = |index: usize| {
            json!({
                "name": format!("host{index}"),
                "zone": zones[index],
                "address": format!("127.{b}.{c}.{}", index + 201),
                "max_replicas": 1,
                "data": dir.path().join("data"),
                "witness": dir.path().join("memory"),
                "durable_witness": dir.path().join("slow-disk"),
                "command": ["/bin/sh", "-c", SERVER, dir.path()],
            })
        };
        let layout = json!({
            "version": 1,
            "settings": {
                "network": "regtest",
                "sweep_address": "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080",
                "marks": dir.path().join("marks"),
            },
            "slot": zones.map(|zone| json!({"zone": zone, "chain": {"url": "http://127.0.0.1:18443"}})),
            "control": [{"address": "127.0.0.1"}],
            "host": Vec::from_iter((0..REPLICAS).map(host)),
        });
        let mut folder =
            Folder::create(&dir.path().join("pool"), serde_json::from_value(layout).unwrap()).unwrap();
        folder.add_cell(None).unwrap();
        folder.save(None).unwrap();
        let site = Site::load(&folder.host(&"host0".parse().unwrap())).unwrap();
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        let agent =
            Agent { site, cgroup: None, http, processes: BTreeMap::new(), other_wire: BTreeSet::new() };
        let mut scene = Self { agent, folder, dir };
        assert_eq!(scene.turn().await.fault, None);
        scene.replica().keep().unwrap();
        scene
    }

    fn replica(&self) -> Replica<'_> {
        self.agent.site.live().next().unwrap()
    }

    fn bundle(&self, host: &str) -> PathBuf {
        self.folder.host(&host.parse().unwrap())
    }

    /// As a trusted replica would.
    async fn answer_once(&self, start_obstacle: Option<&str>) {
        self.answer(1, wire::WIRE_VERSION, start_obstacle).await
    }

    async fn answer(&self, times: usize, wire_version: u8, start_obstacle: Option<&str>) {
        let listener = TcpListener::bind(self.replica().metrics()).await.unwrap();
        let says = json!(SlotReport {
            replica: 0,
            generation: 0,
            tenancy: Tenancy::Holding,
            is_trusted: true,
            is_draining: false,
            ready: (0..REPLICAS as u8).collect(),
            placements: Default::default(),
            channels_trusted: 0,
            channels: 0,
            is_full: false,
            start_obstacle: start_obstacle.map(str::to_owned),
            is_hung: false,
            is_lost: false,
            copied: 0,
            process: Some(quorum::ServerProcess { pid: PID, wire_version }),
        });
        tokio::spawn(async move {
            for _ in 0..times {
                let mut request = BufReader::new(listener.accept().await.unwrap().0).lines();
                while request.next_line().await.unwrap().is_some_and(|line| !line.is_empty()) {}
                request
                    .get_mut()
                    .write_all(format!("HTTP/1.0 200 OK\r\n\r\n{says}").as_bytes())
                    .await
                    .unwrap();
            }
        });
    }

    async fn turn(&mut self) -> Running {
        self.turn_with(&Map::default()).await
    }

    async fn turn_with(&mut self, map: &Map) -> Running {
        self.agent.turn(map).await.unwrap().replicas.into_values().next().expect("a replica")
    }

    async fn turn_until(&mut self, map: &Map, holds: impl Fn(&Running) -> bool) -> Running {
        let turns = async {
            loop {
                match self.turn_with(map).await {
                    running if holds(&running) => return running,
                    _ => sleep(Duration::from_millis(10)).await,
                }
            }
        };
        tokio::time::timeout(Duration::from_secs(60), turns).await.expect("the report")
    }

    /// The cell is where it began, with that change.
    fn map(&self, change: impl FnOnce(&mut CellMap)) -> Map {
        let slots = self.folder.layout().cells[0].first.clone().map(|host| Place { host, generation: 0 });
        let mut cell =
            CellMap { slots, work: None, waits: None, drops_old_stores: false, wire: Wire::Undecided };
        change(&mut cell);
        Map { cells: [("cell0".parse().unwrap(), cell)].into(), ..Map::default() }
    }

    fn set(&self, file: &str) {
        fs::write(self.dir.path().join(file), "").unwrap();
    }

    fn edit_cluster_file(&self, edit: impl FnOnce(&mut wire::ClusterFile)) {
        let path = self.replica().bundle().join(wire::CLUSTER_FILE);
        let mut file = wire::ClusterFile::load(&path).unwrap();
        edit(&mut file);
        file.save(&path).unwrap();
    }
}

#[tokio::test]
async fn a_running_agent_keeps_its_replica_under_another_hosts_bundle() {
    let mut scene = Scene::new().await;
    let before = scene.turn().await;
    let (own, other) = (scene.bundle("host0"), scene.bundle("host1"));
    let swap = || renameat_with(CWD, &own, CWD, &other, RenameFlags::EXCHANGE).unwrap();
    swap();
    let fault = Some("its host has the bundle of host1".to_owned());
    assert_eq!(scene.turn().await, Running { fault, ..before.clone() });
    swap();
    assert_eq!(scene.turn().await, before);
}

#[tokio::test]
async fn an_agent_that_started_with_another_hosts_bundle_finds_its_replica_with_the_right_one() {
    let mut scene = Scene::new().await;
    let before = scene.turn().await;
    scene.agent.site = Site::load(&scene.bundle("host1")).unwrap();
    scene.turn().await;
    scene.agent.site.bundle = scene.bundle("host0");
    assert_eq!(scene.turn().await, before);
}

#[tokio::test]
async fn folders_that_are_not_yet_in_use_are_a_fault_until_the_agent_restarts() {
    let mut scene = Scene::new().await;
    let file = scene.bundle("host0").join(LAYOUT_FILE);
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("slow-disk", "fast-disk")).unwrap();
    assert!(scene.turn().await.fault.unwrap().contains("restart its agent"));
    scene.agent.site = Site::load(&scene.bundle("host0")).unwrap();
    let Running { fault, freshness, .. } = scene.turn().await;
    assert_eq!((fault, freshness), (None, Freshness::Outdated));
}

#[tokio::test]
async fn a_process_whose_folder_in_memory_is_gone_gets_no_twin_and_does_not_pass_for_current() {
    let mut scene = Scene::new().await;
    scene.agent.processes.clear();
    let store = scene.replica().store().unwrap();
    fs::create_dir_all(&store).unwrap();
    let as_the_server = File::open(store).unwrap();
    as_the_server.lock().unwrap();
    fs::remove_dir_all(scene.replica().run_folder()).unwrap();
    scene.answer_once(None).await;
    let Running { pid, freshness, .. } = scene.turn().await;
    assert!(pid == Some(PID) && freshness != Freshness::Current);
    assert!(!scene.replica().run_folder().exists(), "a twin was started");
}

#[tokio::test]
async fn what_a_replica_says_against_its_next_start_is_a_fault() {
    let mut scene = Scene::new().await;
    scene.answer_once(Some("anyone can read the seed")).await;
    assert_eq!(scene.turn().await.fault.unwrap(), "anyone can read the seed");
}

#[tokio::test]
async fn an_agent_that_starts_with_another_hosts_bundle_stays_the_host_that_it_was() {
    let mut scene = Scene::new().await;
    scene.answer_once(None).await;
    let (pid, own) = (scene.turn().await.pid, scene.bundle("host0"));
    fs::copy(scene.bundle("host1").join(NAME_FILE), own.join(NAME_FILE)).unwrap();
    scene.agent.site = Site::load(&own).unwrap();
    let running = scene.turn().await;
    assert_eq!(
        (scene.agent.site.host.name.to_string().as_str(), running.slot, running.pid),
        ("host0", 0, pid)
    );
    assert!(running.fault.unwrap().starts_with("its host has the bundle of host1"));
    assert_eq!(scene.agent.site.known().count(), 1);
}

#[tokio::test]
async fn an_agent_does_not_start_as_a_host_whose_address_its_machine_lacks() {
    let scene = Scene::new().await;
    let (bundle, address) = (scene.bundle("host1"), &scene.folder.layout().hosts[1].address);
    let file = bundle.join(LAYOUT_FILE);
    // Reserved for documentation, and only ever bound.
    fs::write(&file, fs::read_to_string(&file).unwrap().replace(address, "192.0.2.77")).unwrap();
    // So that it ends before it dials anything, whatever it makes of the address.
    let lock = File::open(&bundle).unwrap();
    lock.lock().unwrap();
    assert!(run(&bundle, None).await.unwrap_err().to_string().contains("does not have its address"));
}

#[tokio::test]
async fn the_successor_of_a_spreading_move_awaits_a_drain_until_the_move_has_another_reason() {
    let mut scene = Scene::new().await;
    scene.replica().retire().unwrap();
    let first = scene.folder.layout().cells[0].first.clone();
    let to = Place { host: first[0].clone(), generation: 1 };
    for reason in [Reason::Spread, Reason::Repair] {
        let work = Some(Work::Move(Move { slot: 1, from: first[1].clone(), to: to.clone(), reason }));
        scene.agent.turn(&scene.map(|cell| cell.work = work)).await;
        let store = scene.replica().cluster_file().unwrap().replicas[1].data.clone().unwrap();
        assert_eq!(store.join(wire::AWAIT_DRAIN_FILE).exists(), reason == Reason::Spread);
    }
}

#[tokio::test]
async fn a_change_to_a_siblings_line_outdates_the_replica() {
    let mut scene = Scene::new().await;
    let file = scene.replica().bundle().join(wire::SIBLINGS_FILE);
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("#sweep=bcrt1q", "#sweep=bcrt1p")).unwrap();
    assert_eq!(scene.turn().await.freshness, Freshness::Outdated);
}

#[tokio::test]
async fn a_replica_on_another_wire_version_has_a_fault_until_the_installed_program_passes() {
    for (is_fit, fault) in [(true, None), (false, Some("--check fails, and its log says why"))] {
        let mut scene = Scene::new().await;
        if !is_fit {
            scene.set("unfit");
        }
        scene.answer(usize::MAX, OLD_WIRE, None).await;
        assert!(scene.turn().await.fault.unwrap().contains("yet to be checked"));
        let running = scene.turn_until(&Map::default(), |running| running.fault.as_deref() == fault).await;
        assert_eq!(running.freshness, Freshness::OtherWire);
    }
}

#[tokio::test]
async fn each_round_gets_a_check_of_its_own_and_none_stops_the_replica() {
    let mut scene = Scene::new().await;
    scene.answer(usize::MAX, OLD_WIRE, None).await;
    let [first, second] = [1, 2].map(|round| scene.map(|cell| cell.wire = Wire::Checking { round }));
    let pid = scene.turn().await.pid;
    scene.turn_until(&first, |running| running.passed_round == Some(1)).await;
    scene.set("unfit");
    let failed = scene.turn_until(&second, |running| running.passed_round != Some(1)).await;
    assert!(failed.passed_round.is_none() && failed.fault.is_some() && failed.pid == pid);
}

#[tokio::test]
async fn after_the_decision_a_process_on_the_old_wire_stops_whatever_its_check_says() {
    // Generation 1 has replaced it, in the second scene.
    for generation in [0, 1] {
        let mut scene = Scene::new().await;
        scene.set("unfit");
        scene.answer(usize::MAX, OLD_WIRE, None).await;
        let pid = scene.turn().await.pid;
        let map = scene.map(|cell| (cell.wire, cell.slots[0].generation) = (DECIDED, generation));
        scene.turn_until(&map, |running| ![pid, Some(PID)].contains(&running.pid)).await;
    }
}

#[tokio::test]
async fn the_last_decision_stops_no_process_of_a_later_release() {
    let mut scene = Scene::new().await;
    scene.set("unfit");
    scene.answer(usize::MAX, wire::WIRE_VERSION + 1, None).await;
    let (pid, map) = (scene.turn().await.pid, scene.map(|cell| cell.wire = DECIDED));
    let has_failed = |running: &Running| running.fault.as_ref().is_some_and(|fault| fault.contains("fails"));
    assert_eq!(scene.turn_until(&map, has_failed).await.pid, pid);
}

#[tokio::test]
async fn a_restart_needs_the_bucket_only_if_that_is_new() {
    for change in ["zone", "marks", "keys"] {
        let (mut scene, is_new) = (Scene::new().await, change != "zone");
        scene.set("no-bucket");
        scene.answer(usize::MAX, wire::WIRE_VERSION, None).await;
        let pid = scene.turn().await.pid;
        scene.edit_cluster_file(|file| match change {
            "marks" => file.marks = Some("/elsewhere".parse().unwrap()),
            "keys" => file.bucket_keys_file = Some("/other-keys".into()),
            _ => file.replicas[1].zone.push('x'),
        });
        let map = scene.map(|cell| cell.work = Some(Work::Restart { slot: 0 }));
        let after = scene.turn_until(&map, |running| running.pid != pid || running.fault.is_some()).await;
        assert_eq!((after.pid == pid, after.fault.is_some()), (is_new, is_new));
    }
}

#[tokio::test]
async fn a_check_that_hangs_holds_up_no_turn() {
    let mut scene = Scene::new().await;
    scene.set("slow");
    scene.answer(usize::MAX, OLD_WIRE, None).await;
    for _ in 0..3 {
        assert!(scene.turn().await.fault.unwrap().contains("yet to be checked"));
    }
    fs::remove_file(scene.dir.path().join("slow")).unwrap();
    scene.turn_until(&Map::default(), |running| running.fault.is_none()).await;
}
