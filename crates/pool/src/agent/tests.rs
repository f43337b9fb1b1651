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
/// It ends with the test, and passes its check unless the test's folder has a file `unfit`.
const SERVER: &str =
    "case $* in *--check) [ ! -e $0/unfit ];; *) while [ -d $0 ]; do sleep 0.05; done;; esac";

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
            "settings": {"network": "regtest", "sweep_address": "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080"},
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
            ready: Vec::new(),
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
        self.agent.turn(&Map::default()).await.unwrap().replicas.into_values().next().expect("a replica")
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
        let slots = first.clone().map(|host| Place { host, generation: 0 });
        let cell = CellMap { slots, work, waits: None, drops_old_stores: false };
        scene.agent.turn(&Map { cells: [("cell0".parse().unwrap(), cell)].into(), ..Map::default() }).await;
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
            fs::write(scene.dir.path().join("unfit"), "").unwrap();
        }
        scene.answer(2, wire::WIRE_VERSION - 1, None).await;
        assert!(scene.turn().await.fault.unwrap().contains("yet to be checked"));
        let running = scene.turn().await;
        assert_eq!((running.freshness, running.fault.as_deref()), (Freshness::OtherWire, fault));
    }
}
