//! Asks the replicas whose standing may change about their slots, for `placement.jsonl`.

use std::{
    collections::HashMap,
    io::{Read, Write},
    net::{SocketAddr, TcpStream},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use quorum::{MAJORITY, SlotReport, Tenancy};
use trace::{Life, record::Milestone};

use super::{
    Parts,
    roster::{Roster, Standing},
};

const PAUSE: Duration = Duration::from_millis(50);
const PATIENCE: Duration = Duration::from_millis(250);
/// By then a superseded replica must have heard so, or have missed its peers.
const NEWS_TAKES: Duration = Duration::from_secs(5);

pub fn run(parts: &Parts) {
    let mut copied = HashMap::new();
    while parts.rest(PAUSE) {
        let mut roster = parts.roster.lock();
        roster.bury_the_dead();
        let changing =
            (0..roster.members.len()).filter(|number| roster.members[*number].standing != Standing::Voting);
        let changing = Vec::from_iter(changing.map(|number| {
            let member = &roster.members[number];
            let runs = member.task().is_some() && roster.harm_of(member).life == Life::Running;
            (number, runs.then_some(member.metrics))
        }));
        drop(roster);
        for (number, address) in changing {
            let (asked, answer) = (Instant::now(), address.map(ask));
            let mut roster = parts.roster.lock();
            match answer {
                None => roster.members[number].sighted = roster.members[number].sighted.max(asked),
                Some(Err(_)) => {}
                Some(Ok(report)) => {
                    let done = report.copied + report.channels_trusted;
                    if copied.insert(number, done).unwrap_or(0) < done {
                        roster.progressed = asked;
                    }
                    roster.take(number, &report, asked);
                }
            }
        }
    }
}

impl Roster {
    fn take(&mut self, number: usize, report: &SlotReport, asked: Instant) {
        let (who, since) = (self.members[number].who, self.members[number].sighted);
        let holds = report.tenancy == Tenancy::Holding;
        let votes = holds && report.ready.contains(&who.replica);
        if holds && self.members[number].standing == Standing::Candidate {
            for old in &mut self.members {
                if old.holds_slot() && (old.who.cell, old.who.replica) == (who.cell, who.replica) {
                    (old.standing, old.sighted) = (Standing::Superseded, Instant::now());
                    self.milestones.push((old.sighted, Milestone::Ceased, old.who));
                }
            }
            self.advance(number, Standing::Copying, Milestone::Joined);
        }
        match self.members[number].standing {
            Standing::Copying if votes => self.advance(number, Standing::Voting, Milestone::Began),
            Standing::Superseded if votes && report.ready.len() >= MAJORITY => {
                if asked > since + NEWS_TAKES {
                    self.advance(number, Standing::Voting, Milestone::Began);
                }
                return;
            }
            _ => {}
        }
        self.members[number].sighted = since.max(asked);
    }

    fn advance(&mut self, number: usize, standing: Standing, milestone: Milestone) {
        let member = &mut self.members[number];
        member.standing = standing;
        self.milestones.push((member.sighted, milestone, member.who));
        self.progressed = Instant::now();
    }
}

fn ask(address: SocketAddr) -> Result<SlotReport> {
    let (mut stream, mut answer) = (TcpStream::connect_timeout(&address, PATIENCE)?, String::new());
    stream.set_read_timeout(Some(PATIENCE))?;
    stream.write_all(b"GET /slot HTTP/1.0\r\n\r\n")?;
    stream.read_to_string(&mut answer)?;
    Ok(serde_json::from_str(answer.split_once("\r\n\r\n").context("the answer has no body")?.1)?)
}
