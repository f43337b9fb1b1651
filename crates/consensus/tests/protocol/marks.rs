//! After a blackout the cluster acts only once three stores are vouched for.

use std::time::Duration;

use crate::{
    bench::{A, B, Bench, Disk, HEIGHT, prelude::*},
    bucket::{Bucket, Health},
};

const ALL: [u8; 5] = [0, 1, 2, 3, 4];
const NONE: [u8; 0] = [];

/// As after an upgrade: stores with no tokens, whose machines have stayed up.
fn marking() -> Bench {
    let mut bench = Bench::new();
    bench.bucket = Some(Bucket::default());
    replicas().for_each(|index| bench.start(index, Condition::Witnessed));
    replicas().for_each(|index| bench.show_chain(index, HEIGHT));
    bench.wait(1_100);
    bench
}

fn bucket(bench: &mut Bench) -> &mut Bucket {
    bench.bucket.as_mut().unwrap()
}

fn boot(bench: &mut Bench, disks: &[Disk; 5]) {
    replicas().for_each(|index| bench.restore(index, disks[usize::from(index)].clone()));
    bench.wait(2_000);
}

fn black_out(bench: &mut Bench) {
    boot(bench, &bench.disks.clone());
}

fn attest(bench: &mut Bench, some: &[u8]) {
    for &index in some {
        bench.decide(index, Decision::Attest { run: bench.status(index).recovery.run.unwrap() });
    }
    bench.wait(2_000);
}

fn those(bench: &Bench, test: fn(&RecoveryStatus) -> bool) -> Vec<u8> {
    replicas().filter(|index| test(&bench.status(*index).recovery)).collect()
}

#[test]
fn a_plain_blackout_resumes_at_any_point_of_a_period() {
    let mut bench = marking();
    for pause in [0, 1, 499, 998, 999, 1_000, 1_001] {
        bench.advance(0, A, 1);
        bench.wait(pause);
        replicas().for_each(|index| bench.start(index, Condition::Unproven));
        let cut_at = bench.now;
        bench.wait_until(|bench| bench.trusted() == ALL);
        assert!(bench.now < cut_at + Duration::from_millis(200), "{:?}", bench.now - cut_at);
        bench.wait(300);
    }
}

#[test]
fn each_replica_marks_once_a_period_busy_or_idle() {
    let mut bench = marking();
    for is_busy in [false, true] {
        let before = bucket(&mut bench).puts;
        let end = bench.now + 3 * MARK_EVERY;
        while bench.now < end {
            is_busy.then(|| bench.advance(0, A, 0));
            bench.wait(100.min((end.saturating_sub(bench.now)).as_millis() as u64));
        }
        assert_eq!(bucket(&mut bench).puts - before, 15);
    }
}

#[test]
fn three_to_five_images_never_serve_and_the_real_disks_resume() {
    for count in 3..=5 {
        let mut bench = marking();
        let images = bench.disks.clone();
        bench.advance(0, A, 1);
        bench.wait(1_000);
        let real = bench.disks.clone();
        boot(&mut bench, &std::array::from_fn(|at| if at < count { &images } else { &real }[at].clone()));
        attest(&mut bench, &ALL);
        replicas().for_each(|index| bench.replace(index));
        bench.wait(2_000);
        assert_eq!(bench.trusted(), NONE);
        assert_eq!(those(&bench, |store| store.marks.is_exposed), ALL[..count]);
        assert!(bench.close(0, A).is_err());

        for index in (0..count).rev() {
            bench.restore(index as u8, real[index].clone());
            bench.wait(700);
        }
        bench.wait_until(|bench| bench.trusted() == ALL);
        assert_eq!(bench.close(0, A), Ok(1));
    }
}

#[test]
fn replace_vouches_for_nothing() {
    let mut bench = marking();
    let image = bench.disks[2].clone();
    bench.wait(1_000);
    bench.connect_only(&[0, 1, 2]);
    bench.advance(0, A, 1);
    let mut disks = bench.disks.clone();
    (disks[0], disks[1], disks[2]) = (Disk::default(), Disk::default(), image);
    bench.heal();
    boot(&mut bench, &disks);
    [0, 1].into_iter().for_each(|index| bench.replace(index));
    bench.wait(2_000);
    assert_eq!(bench.trusted(), NONE);
    assert_eq!(those(&bench, |store| store.awaits_attest), [2]);
}

#[test]
fn cold_images_that_lack_no_vote_can_be_attested() {
    let mut bench = marking();
    let images = bench.disks.clone();
    black_out(&mut bench);
    boot(&mut bench, &images);
    assert_eq!((bench.trusted(), those(&bench, |store| store.awaits_attest)), (vec![], ALL.to_vec()));
    attest(&mut bench, &[0, 1]);
    assert_eq!(bench.trusted(), NONE);
    attest(&mut bench, &[2]);
    assert_eq!(bench.trusted(), ALL);
}

#[test]
fn an_image_from_before_a_cold_start_fails_though_no_later_mark_has_landed() {
    let mut bench = marking();
    bucket(&mut bench).health = Health::DelaysPuts;
    black_out(&mut bench);
    assert_eq!(bench.trusted(), NONE);
    assert_eq!(those(&bench, |store| store.marks.vouching == Vouching::Passes), ALL);
    assert_eq!(those(&bench, |store| store.awaits_attest), ALL);
    bucket(&mut bench).health = Health::Sound;
    bench.wait_until(|bench| bench.trusted() == ALL);
}

#[test]
fn a_bucket_that_is_away_stops_nothing_and_images_from_after_the_lapse_fail() {
    for health in [Health::Down, Health::DelaysPuts, Health::Hangs] {
        let mut bench = marking();
        bucket(&mut bench).health = health;
        bench.wait(9_000);
        assert_eq!(those(&bench, |store| store.marks.is_unproven), NONE);
        bench.wait(1_000);
        assert_eq!(those(&bench, |store| store.marks.is_unproven), ALL);
        let images = bench.disks.clone();
        bench.advance(0, A, 1);
        bench.close(0, B).unwrap();
        let real = bench.disks.clone();

        bucket(&mut bench).health = Health::Sound;
        boot(&mut bench, &images);
        assert_eq!(bench.trusted(), NONE);
        boot(&mut bench, &real);
        attest(&mut bench, &[0, 2, 4]);
        assert_eq!(bench.trusted(), ALL);
        black_out(&mut bench);
        assert_eq!(bench.trusted(), ALL);
    }
}

#[test]
fn a_fresh_mark_ends_a_lapse() {
    let mut bench = marking();
    bucket(&mut bench).health = Health::Down;
    bench.idle(Duration::from_secs(30));
    bucket(&mut bench).health = Health::Sound;
    bench.wait(300);
    assert_eq!(those(&bench, |store| store.marks.is_unproven || store.marks.failure.is_some()), NONE);
    black_out(&mut bench);
    assert_eq!(bench.trusted(), ALL);
}

#[test]
fn one_that_was_drawn_long_ago_does_not() {
    let mut bench = marking();
    bucket(&mut bench).health = Health::DelaysPuts;
    bench.idle(Duration::from_secs(30));
    let late = std::mem::take(&mut bucket(&mut bench).delayed);
    late.into_iter().for_each(|put| drop(bucket(&mut bench).carry_out(put)));
    bench.wait(1_000);
    assert_eq!(those(&bench, |store| store.marks.is_unproven), ALL);
}

#[test]
fn a_crash_loop_lapses_too_but_only_without_the_bucket() {
    for (health, unproven) in [(Health::Sound, &[][..]), (Health::Down, &[0])] {
        let mut bench = marking();
        bucket(&mut bench).health = health;
        for _ in 0..20 {
            bench.start(0, Condition::Witnessed);
            bench.wait(50);
        }
        assert_eq!(those(&bench, |store| store.marks.is_unproven), unproven);
    }
}

#[test]
fn a_replica_that_wakes_from_a_pause_lapses_before_its_first_vote() {
    let mut bench = marking();
    bench.pass_only(|from, _, _| matches!(from, Address::Replica(_)));
    let step = bench.next_step(A, 1);
    bench.submit(0, Operation::Update { channel: A, step });
    bench.wait(5);
    bench.heal();
    bench.now += 10 * MARK_EVERY;
    bench.deliver_held();
    bench.deliver();
    let voters = Vec::from_iter(
        replicas().filter(|index| bench.record(*index, A).states().any(|state| state.seq == 1)),
    );
    assert!(voters.len() >= MAJORITY);
    assert!(voters.iter().all(|index| !bench.disks[usize::from(*index)].image.tokens.is_proven));
}

#[test]
fn a_put_that_lands_after_a_restart_disowns_no_store() {
    let mut bench = marking();
    bucket(&mut bench).health = Health::DelaysPuts;
    bench.wait(1_000);
    let late = std::mem::take(&mut bucket(&mut bench).delayed);
    replicas().for_each(|index| bench.start(index, Condition::Witnessed));
    bench.wait(1_500);
    late.into_iter().for_each(|put| drop(bucket(&mut bench).carry_out(put)));
    bucket(&mut bench).health = Health::Sound;
    black_out(&mut bench);
    assert_eq!(bench.trusted(), ALL);
}

#[test]
fn a_wrong_bucket_is_taken_over_and_exposes_nobody() {
    let spoilers: [fn(&mut Bucket, Bucket); 3] = [
        |bucket, _| bucket.objects.clear(),
        |bucket, earlier| *bucket = earlier,
        |bucket, _| bucket.objects.values_mut().for_each(|bytes| bytes[16..36].fill(0xff)),
    ];
    for spoil in spoilers {
        let mut bench = marking();
        let earlier = bucket(&mut bench).clone();
        bench.wait(2_000);
        spoil(bucket(&mut bench), earlier.clone());
        bench.advance(0, A, 1);
        bench.wait(2_500);
        assert_eq!(those(&bench, |store| store.marks.surprises == 1), ALL);
        black_out(&mut bench);
        assert_eq!(bench.trusted(), ALL);

        spoil(bucket(&mut bench), earlier);
        black_out(&mut bench);
        assert_eq!((bench.trusted(), those(&bench, |store| store.marks.is_exposed)), (vec![], vec![]));
        attest(&mut bench, &ALL);
        assert_eq!(bench.trusted(), ALL);
    }
}

#[test]
fn a_stand_in_that_has_never_marked_is_not_exposed_by_the_votes_of_the_store_before_it() {
    let mut bench = marking();
    (0..5).for_each(|_| bench.advance(0, A, 1));
    bench.wait(1_000);
    bucket(&mut bench).health = Health::Down;
    for index in 0..3 {
        bench.restore(index, Disk::default());
        bench.wait_until(|bench| bench.trusted() == ALL);
    }
    bucket(&mut bench).health = Health::Sound;
    black_out(&mut bench);
    assert_eq!(those(&bench, |store| store.marks.is_exposed), NONE);
    attest(&mut bench, &[0]);
    assert_eq!(bench.trusted(), ALL);
}

#[test]
fn an_image_that_is_booted_alone_leaves_the_real_disk_its_mark() {
    let mut bench = marking();
    let (disks, objects) = (bench.disks.clone(), bucket(&mut bench).objects.clone());
    replicas().for_each(|index| bench.kill(index));
    (0..4).for_each(|index| bench.start(index, Condition::Unproven));
    bench.wait(3_000);
    assert_eq!(bucket(&mut bench).objects, objects);
    boot(&mut bench, &disks);
    assert_eq!(bench.trusted(), ALL);
}

/// The marks are out of reach until `attested` have been, and the cluster has saved an update.
fn attest_unread(bench: &mut Bench, disks: &[Disk; 5], attested: &[u8]) {
    bench.silence_writers();
    bucket(bench).health = Health::Down;
    boot(bench, disks);
    attest(bench, attested);
    let writer = bench.new_writer();
    bench.advance(writer, B, 1);
    bucket(bench).health = Health::Sound;
    bench.wait(3_000);
}

#[test]
fn a_false_attest_is_undone_once_the_marks_can_be_read() {
    let mut bench = marking();
    let images = bench.disks.clone();
    bench.advance(0, A, 1);
    bench.wait(1_000);
    let real = bench.disks.clone();
    attest_unread(&mut bench, &images, &[0, 1, 2]);
    assert_eq!(those(&bench, |store| store.marks.is_exposed), [0, 1, 2]);
    assert!(bench.status(0).chain.alarms.iter().any(|alarm| alarm.contains("`attest`")));
    assert!(bench.close(0, A).is_err());
    // Each set of disks lacks an update.
    for disks in [bench.disks.clone(), real] {
        boot(&mut bench, &disks);
        attest(&mut bench, &ALL);
        assert_eq!(bench.trusted(), NONE);
    }
}

#[test]
fn a_false_attest_is_undone_whichever_replicas_have_restarted() {
    for restarted in [&[0][..], &[0, 1, 2], &ALL] {
        let mut bench = marking();
        let images = bench.disks.clone();
        bench.advance(0, A, 1);
        bench.wait(1_000);
        let real = bench.disks.clone();
        bench.silence_writers();
        bucket(&mut bench).health = Health::Down;
        boot(&mut bench, &images);
        attest(&mut bench, &[0, 1, 2]);
        let writer = bench.new_writer();
        bench.advance(writer, B, 1);
        restarted.iter().for_each(|index| bench.start(*index, Condition::Witnessed));
        bench.wait(1_000);
        assert_eq!(bench.trusted(), ALL);

        bucket(&mut bench).health = Health::Sound;
        bench.wait(3_000);
        assert_eq!(bench.trusted(), NONE, "{restarted:?}");
        // Three are lost, so not even the word that an image was alone helps.
        bench.decide(0, Decision::Dismiss { run: bench.status(0).recovery.run.unwrap() });
        bench.wait(2_000);
        assert_eq!(bench.trusted(), NONE, "{restarted:?}");
        boot(&mut bench, &real);
        attest(&mut bench, &ALL);
        assert_eq!(bench.trusted(), NONE, "{restarted:?}");
    }
}

#[test]
fn an_image_that_resumed_ahead_of_its_mark_needs_the_operators_word() {
    let mut bench = marking();
    let image = bench.disks[0].clone();
    bench.advance(0, A, 1);
    bench.wait(1_000);
    let mut disks = bench.disks.clone();
    disks[0] = image;
    attest_unread(&mut bench, &disks, &[0, 1, 2]);
    assert_eq!(bench.trusted(), NONE);
    bench.decide(0, Decision::Dismiss { run: bench.status(0).recovery.run.unwrap() });
    bench.wait(2_000);
    bench.restore(0, Disk::default());
    bench.wait(2_000);
    bench.replace(0);
    bench.wait_until(|bench| bench.trusted() == ALL);
    assert_eq!(bench.close(1, A), Ok(1));
}

#[test]
fn an_absent_mark_checks_no_attest() {
    let mut bench = marking();
    let images = bench.disks.clone();
    bench.advance(0, A, 1);
    bench.wait(1_000);
    bench.silence_writers();
    let marks = std::mem::take(&mut bucket(&mut bench).objects);
    boot(&mut bench, &images);
    attest(&mut bench, &[0]);
    bucket(&mut bench).objects = marks;
    bench.wait(2_000);
    assert!(bench.status(0).chain.alarms.iter().any(|alarm| alarm.contains("`attest`")));
}

#[test]
fn a_true_attest_stands_though_its_first_put_lands_unanswered() {
    let mut bench = marking();
    bucket(&mut bench).objects.clear();
    bucket(&mut bench).health = Health::DelaysPuts;
    black_out(&mut bench);
    attest(&mut bench, &ALL);
    let writer = bench.new_writer();
    bench.advance(writer, B, 1);
    bench.wait(1_000);
    for put in std::mem::take(&mut bucket(&mut bench).delayed).into_iter().rev() {
        bucket(&mut bench).carry_out(put);
    }
    bench.wait(2_000);
    assert_eq!((bench.trusted(), those(&bench, |store| store.marks.is_exposed)), (ALL.to_vec(), vec![]));
}

#[test]
fn a_read_that_succeeds_ends_the_failure_of_reads() {
    let mut bench = marking();
    bucket(&mut bench).objects.clear();
    bucket(&mut bench).health = Health::Down;
    black_out(&mut bench);
    assert_eq!(those(&bench, |store| store.marks.failure.is_some()), ALL);
    bucket(&mut bench).health = Health::Sound;
    bench.wait(300);
    assert_eq!(those(&bench, |store| store.marks.failure.is_some()), NONE);
}

#[test]
fn a_true_one_stands() {
    let mut bench = marking();
    bench.advance(0, A, 1);
    bench.wait(1_000);
    let real = bench.disks.clone();
    attest_unread(&mut bench, &real, &ALL);
    assert_eq!((bench.trusted(), those(&bench, |store| store.marks.is_exposed)), (ALL.to_vec(), vec![]));
}

#[test]
fn a_clean_stop_leaves_no_window() {
    let mut bench = marking();
    let images = bench.disks.clone();
    bench.advance(0, A, 1);
    bench.wait(1);
    bench.replicas.iter_mut().flatten().for_each(|replica| replica.mark_last(bench.now));
    assert!(bench.replicas.iter().flatten().all(|replica| !replica.is_marked()));
    bench.deliver();
    assert!(bench.replicas.iter().flatten().all(Replica::is_marked));
    boot(&mut bench, &images);
    assert_eq!(those(&bench, |store| store.marks.is_exposed), ALL);
}

/// Goes on with a clean stop of all five for that long, and says how many have their last marks.
fn stop_for(bench: &mut Bench, ms: u64) -> usize {
    for _ in 0..ms / 50 {
        bench.now += Duration::from_millis(50);
        bench.replicas.iter_mut().flatten().for_each(|replica| replica.mark_last(bench.now));
        bench.deliver();
    }
    bench.replicas.iter().flatten().filter(|replica| replica.is_marked()).count()
}

#[test]
fn the_last_mark_is_tried_until_it_lands() {
    for health in [Health::Down, Health::DelaysPuts] {
        let mut bench = marking();
        let images = bench.disks.clone();
        bench.advance(0, A, 1);
        bucket(&mut bench).health = health;
        assert_eq!(stop_for(&mut bench, 2_000), 0);
        bucket(&mut bench).health = Health::Sound;
        assert_eq!(stop_for(&mut bench, 300), 5);
        boot(&mut bench, &images);
        assert_eq!(those(&bench, |store| store.marks.is_exposed), ALL);
    }
}

#[test]
fn a_store_that_has_lapsed_halfway_through_its_rejoin_owes_a_last_mark_too() {
    let mut bench = marking();
    crate::values::put(&mut bench, 0, 1, b"on the second page").unwrap();
    bench.pass_only(|_, _, message| {
        !matches!(&message.body, Body::Request(Request::Page { scope: Scope::From(id), .. }) if id.is_value())
    });
    bench.start(2, Condition::Unproven);
    bench.wait_until(|bench| matches!(bench.status(2).trust, Trust::Doubted { channels_trusted: 1.., .. }));
    bucket(&mut bench).health = Health::Down;
    bench.wait(11_000);
    assert!(bench.status(2).trust != Trust::Trusted && bench.status(2).recovery.marks.is_unproven);
    assert_eq!(stop_for(&mut bench, 500), 0);
    bucket(&mut bench).health = Health::Sound;
    assert_eq!(stop_for(&mut bench, 300), 5);
}

#[test]
fn a_stop_that_waits_in_vain_for_the_bucket_lapses_no_mark() {
    let mut bench = marking();
    bucket(&mut bench).health = Health::Down;
    assert_eq!(stop_for(&mut bench, 15_000), 0);
    bucket(&mut bench).health = Health::Sound;
    black_out(&mut bench);
    assert_eq!(bench.trusted(), ALL);
}

#[test]
fn stores_that_have_never_marked_need_attest_after_a_reboot() {
    let mut bench = Bench::new();
    bench.bucket = Some(Bucket::default());
    black_out(&mut bench);
    assert_eq!(those(&bench, |store| store.awaits_attest), ALL);
    attest(&mut bench, &ALL);
    assert_eq!(bench.trusted(), ALL);
}

#[test]
fn stores_that_vote_without_their_bucket_give_up_their_tokens() {
    let mut bench = marking();
    let kept = bench.bucket.take();
    replicas().for_each(|index| bench.start(index, Condition::Witnessed));
    bench.wait(100);
    let images = bench.disks.clone();
    bench.advance(0, A, 1);
    bench.bucket = kept;
    boot(&mut bench, &images);
    assert_eq!(bench.trusted(), NONE);
}

#[test]
fn founders_need_no_bucket_and_survive_a_blackout_before_their_first_mark() {
    let mut bench = Bench::empty();
    bench.bucket = Some(Bucket { health: Health::Down, ..Bucket::default() });
    replicas().for_each(|index| bench.restore(index, Disk::default()));
    bench.bootstrap();
    bucket(&mut bench).health = Health::Sound;
    black_out(&mut bench);
    assert_eq!(bench.trusted(), ALL);
}

#[test]
fn an_exact_store_is_trusted_alone_but_only_with_its_claim() {
    let mut bench = marking();
    let image = bench.disks[0].clone();
    bench.wait(1_000);
    replicas().for_each(|index| bench.kill(index));
    bench.disks[0] = image;
    (0..3).for_each(|index| bench.start(index, Condition::Exact));
    bench.wait(100);
    assert!(
        Vec::from_iter((0..3).map(|index| bench.status(index).trust == Trust::Trusted))
            == [false, true, true]
    );

    bucket(&mut bench).health = Health::Hangs;
    bench.start(3, Condition::Exact);
    bench.start(4, Condition::Witnessed);
    bench.wait(500);
    assert_eq!(bench.trusted(), [0, 1, 2, 4]);
    bench.wait(600);
    assert_eq!(bench.trusted(), ALL);
}

/// The stated limit. The image and the bucket hold the same bytes as after a cut at the image's own moment.
#[test]
fn an_image_from_after_the_last_mark_passes() {
    let mut bench = marking();
    let images = bench.disks.clone();
    bench.advance(0, A, 1);
    bench.silence_writers();
    boot(&mut bench, &images);
    assert_eq!(bench.trusted(), ALL);
}

#[test]
fn once_images_from_the_window_have_served_the_real_disks_refuse_and_keep_their_history() {
    let put = |byte| Operation::PutValue { id: ValueId(1), bytes: vec![byte].into() };
    let mut bench = marking();
    let images = bench.disks.clone();
    bench.advance(0, A, 1);
    bench.run(0, put(1)).unwrap();
    bench.silence_writers();
    let real = bench.disks.clone();
    boot(&mut bench, &images);
    let writer = bench.new_writer();
    bench.run(writer, put(2)).unwrap();
    bench.wait(1_000);

    boot(&mut bench, &real);
    attest(&mut bench, &ALL);
    assert_eq!((bench.trusted(), those(&bench, |store| store.marks.is_exposed)), (vec![], ALL.to_vec()));
    assert!(bench.disks.iter().zip(&real).all(|(now, then)| now.values == then.values));
}

#[test]
fn images_that_trip_mark_their_last_votes() {
    let mut bench = marking();
    let images = bench.disks.clone();
    let secret = crate::proofs::revoke(&mut bench, A);
    bench.silence_writers();
    let real = bench.disks.clone();
    boot(&mut bench, &images);
    bench.wait(200);
    let writer = bench.new_writer();
    bench.advance(writer, B, 1);
    assert_eq!(crate::proofs::check(&mut bench, writer, A, secret), Verdict::Behind);
    bench.wait(100);
    boot(&mut bench, &real);
    assert_eq!(those(&bench, |store| store.marks.is_exposed), ALL);
}

#[test]
fn status_tells_reboots_in_turn_from_any_start_that_images_could_make() {
    let mut bench = marking();
    let shown = |bench: &Bench| {
        let all = Vec::from_iter(replicas().map(|index| bench.status(index).recovery.cold_start));
        assert!(bench.trusted() == ALL && all.iter().all(|one| *one == all[0]));
        all[0]
    };
    let mut before = shown(&bench);
    for (together, condition, is_cold) in [
        (&[0, 1][..], Condition::Unproven, false),
        (&[2, 3], Condition::Unproven, false),
        (&[4], Condition::Blank, false),
        (&[0, 2, 4], Condition::Unproven, true),
        (&ALL, Condition::Unproven, true),
        (&[1], Condition::Exact, true),
    ] {
        together.iter().for_each(|index| bench.start(*index, condition));
        bench.wait(2_000);
        assert_eq!(std::mem::replace(&mut before, shown(&bench)) != shown(&bench), is_cold, "{together:?}");
    }
}

#[test]
fn a_put_waits_for_the_flush_of_its_token() {
    let mut bench = marking();
    let replica = bench.replicas[0].as_mut().unwrap();
    replica.tick(bench.now + MARK_EVERY);
    let Effects { writes, now, after_flush } = replica.take_effects();
    let has_mark = |actions: &[Action]| actions.iter().any(|action| matches!(action, Action::Mark(_)));
    assert!(writes.iter().any(|write| matches!(write.change, Change::Tokens(_))));
    assert!(has_mark(&after_flush) && !has_mark(&now));
}

#[test]
fn a_status_says_what_is_awaited_beside_a_store_that_is_half_rebuilt() {
    let mut bench = marking();
    crate::values::put(&mut bench, 0, 1, b"on the second page").unwrap();
    bench.pass_only(|_, _, message| {
        !matches!(&message.body, Body::Request(Request::Page { scope: Scope::From(id), .. }) if id.is_value())
    });
    bench.restore(2, Disk::default());
    bench.wait_until(|bench| matches!(bench.status(2).trust, Trust::Doubted { channels_trusted: 1.., .. }));
    bucket(&mut bench).objects.pop_first();
    [0, 1].into_iter().for_each(|index| bench.start(index, Condition::Unproven));
    bench.restore(3, Disk::default());
    bench.heal();
    bench.wait(3_000);
    assert_eq!((bench.trusted(), those(&bench, |store| store.awaits_attest)), (vec![4], vec![0]));

    attest(&mut bench, &[0]);
    those(&bench, |store| store.awaits_replace).into_iter().for_each(|index| bench.replace(index));
    bench.wait_until(|bench| bench.trusted() == ALL);
}

#[test]
fn an_excluded_store_that_waits_notices_a_further_loss() {
    let mut bench = marking();
    bench.kill(0);
    bucket(&mut bench).objects.pop_first();
    // Two that excluded it would be enough for replica 4.
    bench.pass_only(|from, _, message| {
        from != Address::Replica(3) || !matches!(message.body, Body::Request(Request::Page { .. }))
    });
    for _ in 0..4 {
        (1..5).for_each(|index| bench.decide(index, Decision::Exclude(0)));
        bench.wait(500);
    }
    assert!(bench.disks[2].image.meta.excluded.contains(0));
    bench.restore(1, Disk::default());
    [0, 4].into_iter().for_each(|index| bench.start(index, Condition::Unproven));
    bench.heal();
    bench.wait(2_000);
    // An empty store takes no new life, so nothing voids the page that replica 0 has of the last.
    bench.restore(3, Disk::default());
    bench.wait(3_000);
    assert_eq!((bench.trusted(), those(&bench, |store| store.awaits_attest)), (vec![2], vec![0]));

    attest(&mut bench, &[0]);
    those(&bench, |store| store.awaits_replace).into_iter().for_each(|index| bench.replace(index));
    bench.wait_until(|bench| bench.trusted() == ALL);
}

/// The claim then fails its condition, and the next try succeeds.
#[test]
fn puts_that_land_after_the_next_process_has_read_call_for_no_operator() {
    let mut bench = marking();
    bucket(&mut bench).health = Health::DelaysPuts;
    bench.wait(1_100);
    bucket(&mut bench).health = Health::Sound;
    bench.pass_only(|from, to, _| from == to);
    replicas().for_each(|index| bench.start(index, Condition::Unproven));
    bench.wait(20);
    for put in std::mem::take(&mut bucket(&mut bench).delayed) {
        bucket(&mut bench).carry_out(put);
    }
    bench.heal();
    bench.wait_until(|bench| those(bench, |store| store.marks.failure.is_some()) == ALL);
    bench.wait_until(|bench| {
        assert_eq!(those(bench, |store| store.awaits_attest), NONE);
        bench.trusted() == ALL
    });
}
