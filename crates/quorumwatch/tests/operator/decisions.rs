use client::{Error, Refusal, Revocation, Verdict};
use trace::Op;

use crate::support::{Site, decided, open, wait_until};

fn apply(site: &Site, replicas: impl IntoIterator<Item = u8>, op: fn(u8) -> Op) {
    replicas.into_iter().for_each(|replica| site.cluster.apply(&op(replica)).unwrap());
}

#[test]
fn dead_disks_wait_for_replace_after_a_blackout() {
    let site = Site::start();
    let peer = open(&site.writer(), 1, 0);
    assert!(site.run("replace 0 --yes").output().contains("nothing to replace"));
    apply(&site, 0..5, |replica| Op::PowerOff { replica });
    apply(&site, 0..2, |replica| Op::Wipe { replica });
    site.run("replace 0 --yes").fails_with("does not answer");
    apply(&site, 0..5, |replica| Op::Start { replica });

    wait_until("both to be asked for", || {
        site.run("status --json").stdout.contains(r#""awaiting_replace":[0,1]"#)
    });
    let status = site.run("status");
    assert!(!status.succeeded && status.stdout.contains("`quorumwatch replace 1 --yes`"), "{status:?}");
    site.run("replace 0").fails_with("not merely unmounted");
    site.run("replace 2 --yes").fails_with("is whole");
    site.run("replace 5 --yes").fails_with("not in 0..5");
    site.run("replace 0 --yes --dir cluster/node").fails_with("only the operator's bundle");
    site.run("replace 0 --yes").output();
    site.run("replace 1 --yes").output();
    site.run("status --wait 90").output();
    assert_eq!(site.writer().close(peer.id(), 6).wait().unwrap().holder_number, Some(1));
}

#[test]
fn a_zone_reboots_once_exclude_has_returned() {
    let site = Site::start();
    site.run("exclude 4 --wait 0").fails_with("still running");
    apply(&site, [4], |replica| Op::PowerOff { replica });
    site.run("exclude 4").output();
    apply(&site, 2..4, |replica| Op::PowerOff { replica });
    apply(&site, 2..4, |replica| Op::Start { replica });
    wait_until("the zone to rejoin", || site.run("status").succeeded);
}

#[test]
fn a_peer_s_secret_stops_every_close() {
    let site = Site::start();
    let writer = site.writer();
    let [mut outdated, spared] = [1, 2].map(|seed| open(&writer, seed, 0));
    apply(&site, 0..5, |replica| Op::Snapshot { replica, store_only: false });
    let point = writer.points(outdated.id(), 2, 1).wait().unwrap()[0];
    let saved = writer.update(outdated.id(), outdated.advance(0, 5_000).step(point)).wait().unwrap();
    let revocation = saved.secret.map(|(number, secret)| Revocation { number, secret }).unwrap();
    assert_eq!(writer.check_secret(outdated.id(), revocation).wait(), Ok(Verdict::Current));
    writer.shutdown();
    apply(&site, 0..5, |replica| Op::PowerOff { replica });
    apply(&site, 0..5, |replica| Op::Restore { replica });
    site.cluster.restore_marks().unwrap();
    apply(&site, 0..5, |replica| Op::Start { replica });
    site.run("status --wait 90").output();

    let (writer, behind) = (site.writer(), Err(Error::Refused(Refusal::ClusterBehind)));
    assert_eq!(writer.check_secret(outdated.id(), revocation).wait(), Ok(Verdict::Behind));
    let status = site.run("status");
    assert!(!status.succeeded && status.stdout.starts_with("BEHIND"), "{status:?}");
    // The preimage must come again, and holds up no other fact.
    let lost = quorum::Fact::Preimage(channel::Preimage([1; 32]));
    let facts = vec![lost, quorum::Fact::Revocation(spared.state().revocation_of(0))];
    let saving = writer.save_usable_facts(spared.id(), facts);
    assert_eq!(tokio::runtime::Runtime::new().unwrap().block_on(saving), Err(Error::Unknown));
    assert_eq!(decided(|| writer.close(outdated.id(), 6).wait()), behind);
    let close = site.run(&format!("close {} --timeout 60", outdated.id()));
    close.fails_with("is proven to have lost updates");
    assert!(!close.stderr.contains("no majority answered in time"), "{close:?}");
    assert_eq!(decided(|| writer.close(spared.id(), 6).wait()), behind);
}
