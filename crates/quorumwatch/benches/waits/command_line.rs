//! The operator's commands, each from the start of its process until its end.

use crate::{Bench, SAMPLES, channels, timed};

pub fn time(bench: &Bench) {
    let mut peers = channels::open(bench, &bench.writer(), 4 * SAMPLES);
    let run = |line: &str| bench.run(line);
    for line in ["status", "node list"] {
        bench.time(&format!("command: {line}"), || run(line));
    }
    for line in ["channel list", "channel list --json", "channel list --ids"] {
        bench.time(&format!("command: {line}"), || bench.assert_whole(run(line).lines().count()));
    }
    bench.time("command: channel show ID", || run(&format!("channel show {}", peers[0].id())));
    bench.time("command: channel show TXID:VOUT", || {
        run(&format!("channel show {}", channels::funding(&peers[0])))
    });
    let mut next = || peers.pop().unwrap();
    bench.time("command: close ID", || run(&format!("close {}", next().id())));
    bench.time("command: close TXID:VOUT", || run(&format!("close {}", channels::funding(&next()))));
    bench.time("command: close ID ID", || run(&format!("close --yes {} {}", next().id(), next().id())));
    bench.time("command: backup save", || {
        _ = std::fs::remove_dir_all(bench.folder.join("saved"));
        run("backup save saved")
    });
    bench.sample("command: backup verify", || {
        run("backup save cluster/node/backup");
        timed(|| run("backup verify cluster/node/backup"))
    });
}
