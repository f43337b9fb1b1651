use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
};

use serde_json::{Value, json};
use trace::Op;

use crate::support::{Site, open, wait_until};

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
fn a_funding_output_names_only_the_channel_that_owns_it() {
    let site = Site::start();
    let writer = site.writer();
    let new_peer = |seed| {
        let keys = writer.new_channel().wait().unwrap();
        (counterparty::Peer::new(seed, keys.id, keys.basepoints, false), keys.points)
    };
    let (real, points) = new_peer(0);
    let funding = channel::tx::funding_outpoint(real.params());
    let (impostor, other_points) = new_peer(1);
    let mut impostor = impostor.funded_at(funding);
    writer.open(impostor.id(), impostor.state().step(other_points[0])).wait().unwrap();
    writer.update(impostor.id(), impostor.advance(0, 5_000).step(other_points[1])).wait().unwrap();
    writer.open(real.id(), real.state().step(points[0])).wait().unwrap();
    let close = || site.run(&format!("close {funding}"));
    [&real, &impostor].iter().for_each(|peer| close().fails_with(&peer.id().to_string()));

    site.cluster.chain().fund(&[(funding, real.funding_output())]).unwrap();
    wait_until("the chain to show whose it is", || {
        site.cluster.chain().mine(1).unwrap();
        close().stderr.contains(&format!("it is {}'s", real.id()))
    });

    // An output that is no channel's in this cluster, with one impostor alone.
    let (stranger, _) = new_peer(2);
    let elsewhere = channel::tx::funding_outpoint(stranger.params());
    site.cluster.chain().fund(&[(elsewhere, stranger.funding_output())]).unwrap();
    let (alone, points) = new_peer(3);
    writer.open(alone.id(), alone.funded_at(elsewhere).state().step(points[0])).wait().unwrap();
    let show = || site.run(&format!("channel show {elsewhere}"));
    wait_until("the impostor to be found out", || show().stderr.contains("belongs to none"));
    site.run(&format!("close {elsewhere}")).fails_with("belongs to none");
    assert_eq!(site.run("channel list --phase open --ids").output().lines().count(), 3);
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
