use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
};

use serde_json::{Value, json};
use trace::Op;

use crate::support::{Site, open};

fn get(site: &Site, replica: usize, path: &str) -> String {
    let mut socket = TcpStream::connect(site.cluster.layout().replicas[replica].metrics.unwrap()).unwrap();
    write!(socket, "GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).unwrap();
    response
}

#[test]
fn a_file_closes_all_of_its_channels_or_none() {
    let site = Site::start();
    let writer = site.writer();
    let peers = [0, 1, 2].map(|seed| open(&writer, seed, 2));
    let [first, second, kept] = [0, 1, 2].map(|index| peers[index].id().to_string());
    let second_funding = channel::tx::funding_outpoint(peers[1].params());
    site.run("status --wait 120").output();
    let phase = |id: &str| {
        let shown: Value =
            serde_json::from_str(&site.run(&format!("channel show {id} --json")).output()).unwrap();
        shown["phase"].clone()
    };
    let close = |text: String| {
        fs::write(site.folder.path().join("list"), text).unwrap();
        site.run("close --file list")
    };

    close(format!("{first}\r\n{second}x\r\n")).fails_with("list: line 2");
    close(format!("{first}\r\n\r\n00000000000000ff\r\n")).fails_with("line 3: the cluster has no channel");
    assert_eq!(site.run(&format!("close --dry-run {first}")).output().trim(), first);
    assert_eq!(phase(&first), "open");

    let said = close(format!("\u{feff}{first}\r\n{second_funding}\r\n{second}\r\n")).output();
    assert!(said.starts_with("Froze 2 channels"), "{said}");
    assert_eq!([phase(&first), phase(&second), phase(&kept)], ["frozen", "frozen", "open"]);
    assert_eq!(site.run("channel list --json").output().lines().count(), 3);
    let shown = site.run(&format!("channel show {second_funding}")).output();
    assert!(shown.contains("Our commitment 1") && shown.contains("2 HTLCs"), "{shown}");
}

#[test]
fn status_and_the_endpoints_follow_an_outage() {
    let site = Site::start();
    open(&site.writer(), 0, 0);
    let status = |line| serde_json::from_str::<Value>(&site.run(line).stdout).unwrap();
    let healthy = status("status --json --wait 120");
    assert_eq!((&healthy["failures_tolerated"], &healthy["channels"]["open"]), (&json!(2), &json!(1)));
    assert!(get(&site, 0, "/readyz").starts_with("HTTP/1.1 200"));

    let metrics = get(&site, 0, "/metrics");
    assert!(metrics.contains("\nquorumwatch_trusted 1"), "{metrics}");

    for replica in 0..3 {
        site.cluster.apply(&Op::PowerOff { replica }).unwrap();
    }
    site.cluster.apply(&Op::Start { replica: 0 }).unwrap();
    while status("status --json")["replicas"][0]["state"] != "doubted" {}
    assert_eq!(status("status --json")["waiting"]["replicas"], json!([1, 2]));
    site.run("status").fails_with("not serving");
    assert!(get(&site, 0, "/healthz").starts_with("HTTP/1.1 200"));
    let refusal = get(&site, 0, "/readyz");
    assert!(refusal.starts_with("HTTP/1.1 503") && refusal.contains("doubted"), "{refusal}");

    for replica in 1..3 {
        site.cluster.apply(&Op::Start { replica }).unwrap();
    }
    assert_eq!(status("status --json --wait 120")["all_ready"], true);
}
