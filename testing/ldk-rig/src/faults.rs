//! Routing while replicas are killed, paused and cut off, and B restarts.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use lab::Cluster;
use quorumwatch_ldk::Guard;
use trace::{Op, Party};

use crate::{
    payments::{self, Path},
    world::World,
};

/// Longer than the 500 ms after which the writer gives up on a silent majority.
pub const OUTAGE: Duration = Duration::from_millis(800);

enum Fault {
    Cluster(Op),
    RestartB,
    /// A third replica is paused for a while, which leaves no majority.
    Outage(u8),
}

/// Separates `cut_off` from every other replica and from B.
pub fn partition(cut_off: &[Party]) -> Op {
    let everyone = (0..5).map(Party::Replica).chain([Party::Client]);
    let rest = everyone.filter(|party| !cut_off.contains(party)).collect();
    Op::Partition { sides: vec![cut_off.to_vec(), rest], one_way: false }
}

/// The stages are spread evenly over the payments.
fn stages() -> Vec<Vec<Fault>> {
    use Fault::{Cluster, Outage, RestartB};
    vec![
        vec![Cluster(Op::Kill { replica: 0 })],
        vec![Cluster(Op::Kill { replica: 1 })],
        vec![RestartB],
        vec![Outage(2)],
        vec![
            Cluster(Op::Start { replica: 0 }),
            Cluster(Op::Start { replica: 1 }),
            Cluster(Op::Pause { replica: 3 }),
        ],
        vec![Cluster(Op::Pause { replica: 4 }), RestartB],
        vec![Cluster(Op::Resume { replica: 3 }), Cluster(Op::Resume { replica: 4 })],
        vec![Cluster(partition(&[Party::Replica(0), Party::Replica(2)]))],
        vec![RestartB],
        vec![Cluster(Op::Heal), Cluster(Op::PowerOff { replica: 1 }), Cluster(Op::Start { replica: 1 })],
    ]
}

pub fn route(world: &mut World<Guard>, path: &mut Path, count: u32) -> Result<()> {
    let (started, stages) = (Instant::now(), stages());
    let every = count / (stages.len() as u32 + 1);
    let mut stages = (1..).map(|place| place * every).zip(stages).peekable();
    payments::route(world, path, (count, payments::WINDOW), |world, done| {
        let due = stages.next_if(|(at, _)| done >= *at);
        due.into_iter().flat_map(|(_, faults)| faults).try_for_each(|fault| make(world, fault))
    })?;
    ensure!(stages.next().is_none(), "the payments ended before the faults did");
    println!(
        "Routed {count} payments in {:.1} s while replicas were killed, paused and cut off, and B restarted. \
         None failed.",
        started.elapsed().as_secs_f64()
    );
    Ok(())
}

fn make(world: &mut World<Guard>, fault: Fault) -> Result<()> {
    let cluster: &Cluster = &world.cluster.clone();
    match fault {
        Fault::Cluster(op) => cluster.apply(&op),
        Fault::RestartB => {
            let image = world.crash_b();
            world.restart_b(image)
        }
        Fault::Outage(replica) => {
            cluster.apply(&Op::Pause { replica })?;
            let started = Instant::now();
            world.run_until("the outage to end", |_| started.elapsed() > OUTAGE)?;
            cluster.apply(&Op::Resume { replica })
        }
    }
}
