//! A replica's metrics, its restart and its rebuild.

use lab::Cluster;
use quorum::Trust;
use trace::Op;

use crate::{Bench, scrape, timed, wait_until};

pub fn time(bench: &Bench, cluster: &Cluster) {
    let replica = 4;
    bench.time("replica: metrics", || {
        scrape(cluster.layout().replicas[usize::from(replica)].metrics.unwrap())
    });
    let await_ready = || drop(bench.run("status --wait 3600"));
    let await_vote = || {
        wait_until(|| {
            cluster.observer().status_of(replica).wait().is_ok_and(|it| it.trust == Trust::Trusted)
        });
    };
    let (kill, wipe) = (Op::Kill { replica }, Op::Wipe { replica });
    for (start, faults) in [("restart", &[&kill][..]), ("rebuild", &[&kill, &wipe])] {
        for (end, await_end) in [("it votes", &await_vote as &dyn Fn()), ("all are ready", &await_ready)] {
            bench.sample(&format!("replica: {start} until {end}"), || {
                await_ready();
                faults.iter().for_each(|fault| cluster.apply(fault).unwrap());
                timed(|| {
                    cluster.apply(&Op::Start { replica }).unwrap();
                    await_end();
                })
            });
        }
    }
    bench.sample("replica: all five restart until ready", || {
        await_ready();
        quorum::replicas().for_each(|replica| cluster.apply(&Op::Kill { replica }).unwrap());
        timed(|| {
            quorum::replicas().for_each(|replica| cluster.apply(&Op::Start { replica }).unwrap());
            await_ready();
        })
    });
}
