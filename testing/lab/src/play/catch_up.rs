//! Times how long a replica that returns takes to be trusted and to hold all that was saved while it was away.

use trace::{Event, Op, Party, REPLICAS};

/// What a replica said when asked at `asked`.
#[derive(Clone, Copy)]
pub struct Sighting {
    pub asked: f64,
    pub answered: f64,
    pub trusted: bool,
    pub lag_ms: Option<u64>,
    pub reaches_majority: bool,
}

#[derive(Default)]
pub struct CatchUp {
    /// When each replica came back, until it has caught up.
    since: [Option<f64>; REPLICAS],
    away: [bool; REPLICAS],
    partitioned: Vec<usize>,
    last: [Option<Sighting>; REPLICAS],
    longest_ms: Option<f64>,
}

impl CatchUp {
    pub fn fault(&mut self, event: &Event) {
        let returning = match event.op {
            Op::Kill { replica } | Op::PowerOff { replica } | Op::Pause { replica } => {
                let replica = usize::from(replica);
                (self.away[replica], self.since[replica], self.last[replica]) = (true, None, None);
                return;
            }
            Op::Start { replica } | Op::Resume { replica } => {
                let was_away = std::mem::take(&mut self.away[usize::from(replica)]);
                Vec::from_iter(was_away.then_some(usize::from(replica)))
            }
            Op::Heal => std::mem::take(&mut self.partitioned),
            Op::Partition { ref sides, .. } => {
                let listed = |replica: &usize| sides.concat().contains(&Party::Replica(*replica as u8));
                std::mem::replace(&mut self.partitioned, (0..REPLICAS).filter(listed).collect())
            }
            _ => return,
        };
        // With no majority there was nobody to catch up from, so that time is the fault's, not the replica's.
        if !returning.is_empty() && !self.has_majority() {
            self.since.iter_mut().flatten().for_each(|since| *since = event.t);
        }
        for replica in returning.into_iter().filter(|&replica| !self.away[replica]) {
            self.since[replica] = Some(event.t);
        }
    }

    pub fn sighted(&mut self, sightings: [Option<Sighting>; REPLICAS]) {
        self.last = sightings;
        for (since, seen) in self.since.iter_mut().zip(sightings) {
            if let (Some(returned), Some(seen)) = (*since, seen)
                && seen.trusted
                && seen.lag_ms.is_some_and(|lag| seen.asked - lag as f64 >= returned)
            {
                self.longest_ms = Some((seen.answered - returned).max(self.longest_ms.unwrap_or(0.0)));
                *since = None;
            }
        }
    }

    fn has_majority(&self) -> bool {
        self.last.iter().flatten().filter(|seen| seen.trusted && seen.reaches_majority).count() > REPLICAS / 2
    }

    pub fn is_pending(&self) -> bool {
        self.since.iter().any(Option::is_some)
    }

    /// The longest catch-up, and the replicas that have not finished theirs. Their time so far counts,
    /// unless they still lack a majority to catch up from.
    pub fn finish(&self, now: f64) -> (Option<f64>, Vec<usize>) {
        let behind: Vec<_> = (0..REPLICAS).filter(|&replica| self.since[replica].is_some()).collect();
        let could = |replica: &&usize| {
            self.has_majority() && self.last[**replica].is_none_or(|seen| seen.reaches_majority)
        };
        let unfinished = behind.iter().filter(could).filter_map(|&replica| Some(now - self.since[replica]?));
        (unfinished.chain(self.longest_ms).reduce(f64::max), behind)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn all_seen(t: f64, trusted: bool, lag_ms: u64) -> [Option<Sighting>; REPLICAS] {
        [Some(Sighting {
            asked: t,
            answered: t + 1.0,
            trusted,
            lag_ms: Some(lag_ms),
            reaches_majority: true,
        }); REPLICAS]
    }

    #[test]
    fn a_replica_has_caught_up_once_it_is_current_as_of_its_return() {
        let mut catch_up = CatchUp::default();
        catch_up.fault(&Event { t: 0.0, op: Op::Pause { replica: 3 } });
        catch_up.fault(&Event { t: 1000.0, op: Op::Resume { replica: 3 } });
        catch_up.sighted(all_seen(1200.0, true, 1200));
        assert_eq!(catch_up.finish(1300.0), (Some(300.0), vec![3]));
        catch_up.sighted(all_seen(1400.0, true, 350));
        assert_eq!(catch_up.finish(9000.0), (Some(401.0), vec![]));
    }

    #[test]
    fn waiting_for_the_others_after_a_blackout_does_not_count() {
        let mut catch_up = CatchUp::default();
        (0..5).for_each(|replica| catch_up.fault(&Event { t: 0.0, op: Op::PowerOff { replica } }));
        (0..3).for_each(|replica| catch_up.fault(&Event { t: 100.0, op: Op::Start { replica } }));
        catch_up.sighted(all_seen(4000.0, false, 0));
        (3..5).for_each(|replica| catch_up.fault(&Event { t: 5000.0, op: Op::Start { replica } }));
        catch_up.sighted(all_seen(5500.0, true, 0));
        assert_eq!(catch_up.finish(9000.0), (Some(501.0), vec![]));
    }
}
