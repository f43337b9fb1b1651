use super::*;

const FAR: Duration = Duration::from_millis(20);

/// Replicas 1 and 3 share the writer's zone, and report this queue.
fn zones(near_queue_ms: u64) -> Link {
    let mut link = Link::new(None, 0, Time::ZERO);
    for replica in replicas() {
        let is_near = replica % 2 == 1;
        link.peers.hear_pong(replica, 0, if is_near { Duration::ZERO } else { FAR });
        link.peers.set_queue(replica, Duration::from_millis(if is_near { near_queue_ms } else { 0 }));
    }
    link
}

fn assign(link: &mut Link, times: &mut DutyTimes, count: u64) -> Vec<Duty> {
    let mut duties: Vec<_> = (0..count).map(|id| Duty::new(ChannelName::of_first_node(id), 3)).collect();
    duties.iter_mut().for_each(|duty| assert!(!duty.assign(link, times).is_empty()));
    duties
}

/// How many of 1,000 duties each replica gets from a writer that never has two at once.
fn shares_of_a_small_writer(link: &mut Link) -> [usize; REPLICAS] {
    let (mut times, mut shares) = (DutyTimes::default(), [0; REPLICAS]);
    for channel in (0..1000).map(ChannelName::of_first_node) {
        let mut duty = Duty::new(channel, 3);
        duty.assign(link, &mut times).iter().for_each(|holder| shares[usize::from(holder)] += 1);
        duty.release(link);
    }
    shares
}

#[test]
fn a_small_writer_goes_by_the_way_and_the_queue() {
    let is_used = |near_queue_ms| shares_of_a_small_writer(&mut zones(near_queue_ms)).map(|share| share > 0);
    assert_eq!([0, 10].map(is_used), [[false, true, false, true, false]; 2]);
    assert_eq!(is_used(40), [true, false, true, false, true]);
    let level = shares_of_a_small_writer(&mut zones(20));
    assert!(level.iter().all(|share| (180..=220).contains(share)), "{level:?}");
}

#[test]
fn a_burst_is_shared_evenly_before_any_report_shows_it() {
    for away in [&[][..], &[0, 1]] {
        let mut link = zones(0);
        away.iter().for_each(|replica| link.peers.set_serving(*replica, false));
        assign(&mut link, &mut DutyTimes::default(), 900);
        let even = 900 / (REPLICAS - away.len());
        for replica in replicas().filter(|replica| !away.contains(replica)) {
            assert!(link.peers.of(replica).duties.abs_diff(even) <= even / 8);
        }
    }
}

#[test]
fn a_channel_returns_to_the_replica_that_has_its_keys_at_hand() {
    let (mut link, mut times) = (zones(20), DutyTimes::default());
    for channel in (0..20).map(ChannelName::of_first_node) {
        let [first, second] = [(); 2].map(|()| {
            let mut duty = Duty::new(channel, 1);
            let holders = duty.assign(&mut link, &mut times);
            duty.release(&mut link);
            holders
        });
        assert_eq!(first, second);
    }
}

#[test]
fn a_heavy_duty_goes_to_one_replica_and_leaves_the_near_ones_to_the_rest() {
    let (mut link, mut times) = (zones(0), DutyTimes::default());
    let [check, sign] =
        [(); 2].map(|()| Duty::new(ChannelName::of_first_node(0), 967).assign(&mut link, &mut times));
    assert_ne!(check, sign);
    assert!([check, sign].iter().all(|holders| holders.len() == 1 && holders.iter().all(|one| one % 2 == 0)));
}

#[test]
fn few_late_duties_are_asked_for_twice_until_they_are_overdue_and_only_of_idle_replicas() {
    let allowed = MOST_SECOND_REQUESTS_AT_ONCE as usize;
    assert_eq!(moved_as_time_passes(Some(0)), [0, allowed, 0, 500 - allowed, 500]);
    assert_eq!(moved_as_time_passes(Some(2))[..4], [0, 0, 0, 500]);
    assert_eq!(moved_as_time_passes(None)[..4], [0, 0, 0, 500]);
}

#[test]
fn no_duty_is_overdue_while_its_holders_queue_explains_the_delay() {
    assert_eq!(moved_as_time_passes(Some(400)), [0, 0, 0, 0, 500]);
}

/// Every replica is there, and reports this queue if any.
fn moved_as_time_passes(queue_ms: Option<u64>) -> [usize; 5] {
    let (mut link, mut times) = (zones(0), DutyTimes::default());
    link.now += FAR;
    let mut duties = assign(&mut link, &mut times, 500);
    let mut moved_after = |wait| {
        link.now += wait;
        for replica in replicas() {
            link.peers.heard(replica, link.now);
            queue_ms.inspect(|ms| link.peers.hear_queue(replica, Duration::from_millis(*ms), link.now));
        }
        duties.iter_mut().map(|duty| duty.assign(&mut link, &mut times)).filter(|to| !to.is_empty()).count()
    };
    [FAR * 2, FAR, FAR, OVERDUE, OVERDUE * 4].map(&mut moved_after)
}

#[test]
fn every_duty_of_a_silent_zone_moves_to_a_replica_that_answers() {
    let (mut link, mut times) = (zones(20), DutyTimes::default());
    let mut duties = assign(&mut link, &mut times, 500);
    link.now += FAR * 3;
    (2..5).for_each(|replica| link.peers.heard(replica, link.now));
    for duty in duties.iter_mut().filter(|duty| duty.holders.iter().all(|holder| holder < 2)) {
        let next = duty.assign(&mut link, &mut times);
        assert!(next.len() == 1 && next.iter().all(|replica| replica >= 2));
    }
}

#[test]
fn replicas_that_are_catching_up_get_no_duties_while_three_others_can_do_them() {
    let mut link = zones(20);
    let mut idle_after = |behind: &[u8], ms| {
        behind.iter().for_each(|replica| link.peers.hear(*replica, &quorum::Answer::Behind, link.now));
        link.now += Duration::from_millis(ms);
        replicas().for_each(|replica| link.peers.heard(replica, link.now));
        shares_of_a_small_writer(&mut link).map(|share| share == 0)
    };
    assert_eq!(idle_after(&[0, 1], 0), [true, true, false, false, false]);
    assert_eq!(idle_after(&[], 100), [false; 5]);
    assert_eq!(idle_after(&[0, 1, 2], 0), [false; 5]);
}

#[test]
fn a_replica_that_wakes_gets_no_duties_until_its_pongs_are_prompt() {
    let (mut link, woke) = (zones(20), Duration::from_secs(3));
    let mut is_idle_after_pong = |ms, took_ms| {
        link.now = woke + Duration::from_millis(ms);
        (1..5).for_each(|replica| link.peers.heard(replica, link.now));
        link.peers.hear(0, &quorum::Answer::Echo, link.now);
        let id = super::super::peers::Peers::ping_id(link.now - Duration::from_millis(took_ms));
        link.peers.hear_pong(0, id, link.now);
        // The others are as slow by their queues, so its round trip alone would not keep duties away.
        let level = link.peers.round_trips()[0].unwrap();
        (1..5).for_each(|replica| link.peers.set_queue(replica, level));
        shares_of_a_small_writer(&mut link)[0] == 0
    };
    let pongs = [(0, 900), (80, 500), (160, 200), (210, 20), (260, 20), (310, 200)];
    assert_eq!(pongs.map(|(ms, took)| is_idle_after_pong(ms, took)), [true, true, true, true, false, false]);
}
