//! How the nodes of one cluster share the fee wallet.

/// What one node asks of the room for forwards.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    /// What the wallet should hold for the HTLCs and closes that it has.
    pub wanted_sat: u64,
    pub open_channels: u64,
}

/// What each of so many nodes can count on, whatever the others do.
pub fn guaranteed_sat(room_sat: u64, nodes: usize) -> u64 {
    if nodes <= 1 { room_sat } else { room_sat / (2 * nodes as u64) }
}

/// How much of the room each node may fill until the next measure.
///
/// A forward cannot be taken back, so a node's part is set aside before it needs it: half of the room is divided
/// equally, and the other half goes to whoever uses it first. Writers go by measures of different ages, so only half of
/// what is spare is offered at a time: a quarter by channels, and a quarter by what each uses already.
pub fn allot(room_sat: u64, demands: &[Demand]) -> Vec<u64> {
    let forwarders = demands.iter().filter(|demand| demand.open_channels > 0).count();
    // A node that has closed all of its channels may still need the wallet.
    let each_sat = if demands.len() > 1 { room_sat / (2 * forwarders.max(1) as u64) } else { room_sat };
    let guaranteed = |demand: &Demand| each_sat * demand.open_channels.min(1);
    let taken = |demand: &Demand| demand.wanted_sat.max(guaranteed(demand));
    let sum = |of: &dyn Fn(&Demand) -> u64| demands.iter().map(of).fold(0, u64::saturating_add);
    let all_taken = sum(&taken);
    let (channels, wanted_sat) = (sum(&|demand| demand.open_channels), sum(&|demand| demand.wanted_sat));
    let quarter = room_sat.saturating_sub(all_taken) / 4;
    let part = |demand: &Demand| {
        let left_by_others = room_sat.saturating_sub(all_taken - taken(demand));
        let offered = taken(demand)
            + in_proportion(quarter, demand.open_channels, channels)
            + in_proportion(quarter, demand.wanted_sat, wanted_sat.max(1));
        if forwarders == 1 { left_by_others } else { left_by_others.min(offered) }.max(guaranteed(demand))
    };
    demands.iter().map(part).collect()
}

/// The whole, if there is nothing to divide it by.
pub fn in_proportion(whole: u64, own: u64, all: u64) -> u64 {
    (u128::from(whole) * u128::from(own)).checked_div(all.into()).map_or(whole, |part| part as u64)
}

/// What one node has had of something that is short, and how much more it wants.
#[derive(Clone, Copy, Debug)]
pub struct Draw {
    pub spent: u64,
    pub wanted: u64,
}

/// Max-min fairness: the supply goes to whoever has had the least, until that has all that it wants. If what is spent
/// did not count, a node would use up its part, and then get a part of the others'.
pub fn max_min_parts(supply: u64, draws: &[Draw]) -> impl Iterator<Item = u64> {
    let parts = |level: u64| draws.iter().map(move |draw| level.saturating_sub(draw.spent).min(draw.wanted));
    let fits = |level: &u64| parts(*level).fold(0, u64::saturating_add) <= supply;
    parts((0..u64::BITS).rev().fold(0, |level, bit| Some(level | 1 << bit).filter(fits).unwrap_or(level)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parts(room_sat: u64, demands: &[(u64, u64)]) -> Vec<u64> {
        let demand = |&(wanted_sat, open_channels)| Demand { wanted_sat, open_channels };
        allot(room_sat, &Vec::from_iter(demands.iter().map(demand)))
    }

    #[test]
    fn a_lone_node_has_all_of_the_room() {
        assert_eq!([0, 700, 9000].map(|wanted_sat| parts(1000, &[(wanted_sat, 5)])), [[1000]; 3]);
        assert_eq!(parts(1000, &[(0, 5), (100, 0)])[0], 900);
    }

    #[test]
    fn no_part_is_under_its_guarantee() {
        assert_eq!(parts(1000, &[(5000, 1), (0, 1)]), [750, 250]);
        assert_eq!(parts(1000, &[(5000, 0), (0, 1)])[1], 500);
    }

    /// The first node fills its part at every measure. Returns what it has after so many.
    fn flood(demands: &mut [(u64, u64)], measures: usize) -> u64 {
        (0..measures).for_each(|_| demands[0].0 = parts(1_000_000, demands)[0]);
        demands[0].0
    }

    #[test]
    fn one_busy_node_of_a_thousand_soon_has_most_of_the_shared_half() {
        assert!(flood(&mut [(0, 10); 1000], 8) > 400_000);
    }

    #[test]
    fn writers_whose_measures_are_four_apart_promise_no_room_twice() {
        for (nodes, channels) in
            [2, 3, 10, 1000].into_iter().flat_map(|nodes| [(nodes, 1), (nodes, 10), (nodes, 10_000)])
        {
            let mut demands = vec![(0, 10); nodes];
            demands[0].1 = channels;
            let of_the_others: u64 = parts(1_000_000, &demands)[1..].iter().sum();
            assert!(of_the_others + flood(&mut demands, 4) <= 1_000_000, "{nodes} {channels}");
        }
    }

    #[test]
    fn only_a_node_that_wants_more_than_the_others_leave_is_limited() {
        let parts = |supply, spent| {
            Vec::from_iter(max_min_parts(
                supply,
                &[Draw { spent, wanted: 120 }, Draw { spent: 0, wanted: 40 }],
            ))
        };
        assert_eq!([60, 100, 200].map(|supply| parts(supply, 0)), [[30, 30], [60, 40], [120, 40]]);
        assert_eq!(parts(40, 60), [0, 40]);
    }
}
