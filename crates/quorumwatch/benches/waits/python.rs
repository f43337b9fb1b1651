//! The Python writers, which `clients/python/tests/timed_calls.py` calls and times.

use std::{
    io::{BufRead, BufReader, Write},
    net::SocketAddr,
    process::{Command, Stdio},
    time::Duration,
};

use prost::Message;

use crate::{
    Bench, grpc,
    node::{Call, Rows},
};

const SCRIPT: &str = include_str!("../../../../clients/python/tests/timed_calls.py");

pub fn time(bench: &Bench, gateway: SocketAddr, interface: &str, rows: Rows) {
    let Some(python) = &bench.args.python else { return };
    let mut script = Command::new(python)
        .args(["-c", SCRIPT, interface, &gateway.to_string()])
        .arg(&bench.node.bundle)
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut waits = BufReader::new(script.stdout.take().unwrap()).lines();
    rows.time(bench, interface, |call| {
        let line = match call {
            Call::Update(id, step) => {
                format!("update {}", hex::encode(grpc::request(id, &step).encode_to_vec()))
            }
            Call::Read(id) => format!("read {}", id.0),
            Call::Freeze(id) => format!("close {}", id.0),
            Call::List => format!("list {}", bench.args.channels),
            Call::Status => "status".to_owned(),
        };
        writeln!(script.stdin.as_ref().unwrap(), "{line}").unwrap();
        Duration::from_secs_f64(waits.next().unwrap().unwrap().parse().unwrap())
    });
    assert!(script.wait().unwrap().success());
}
