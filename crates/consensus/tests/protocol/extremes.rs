//! A client's requests with every number at its extremes, and in floods.

use std::sync::Arc;

use channel::{ChannelName, Closing, Direction, Htlc, PaymentHash, Revocation, Secret, Step};

use crate::bench::prelude::*;
use crate::bench::{A, B, Bench, HEAD};

const EXTREMES: [u64; 7] = [0, (1 << 32) - 1, (1 << 48) - 1, 1 << 48, 1 << 63, u64::MAX - 1, u64::MAX];

fn spoiled(usual: &Step, huge: u64) -> Vec<Step> {
    let htlc = Htlc {
        direction: Direction::Offered,
        amount_msat: huge,
        payment_hash: PaymentHash([0; 32]),
        cltv_expiry: huge as u32,
    };
    let spoilers: [&dyn Fn(&mut channel::Commitment); 4] = [
        &|commitment| commitment.number = huge ^ 8,
        &|commitment| commitment.fee_sat = huge,
        &|commitment| (commitment.to_holder_sat, commitment.to_counterparty_sat) = (huge, huge),
        &|commitment| commitment.htlcs = [htlc; 3].into(),
    ];
    let revocation = Some(Revocation { number: huge, secret: Secret([huge as u8; 32]) });
    let mut steps = vec![Step { revocation, ..usual.clone() }];
    for spoil in spoilers {
        let (mut ours, mut theirs) = (usual.clone(), usual.clone());
        spoil(&mut Arc::make_mut(ours.holder.as_mut().unwrap()).commitment);
        spoil(&mut Arc::make_mut(theirs.counterparty.as_mut().unwrap()).commitment);
        steps.extend([ours, theirs]);
    }
    steps
}

#[test]
fn no_number_in_a_call_panics_or_stops_the_next() {
    let mut bench = Bench::new();
    (0..5).for_each(|_| bench.advance(0, A, 0));
    let usual = bench.next_step(A, 2);
    for huge in EXTREMES {
        for step in spoiled(&usual, huge) {
            assert!(matches!(bench.save(0, A, step), Err(Error::Refused(_))));
        }
        let revocation = Revocation { number: huge, secret: Secret([huge as u8; 32]) };
        let closing = Some(Arc::new(Closing {
            to_holder_sat: huge | 1 << 40,
            to_counterparty_sat: huge,
            holder_script: bench.signer().sweep_script().to_bytes(),
            counterparty_script: Vec::new(),
        }));
        for bad in [
            Operation::Facts { channel: A, facts: vec![Fact::Revocation(revocation)] },
            Operation::Close { channel: A, within_blocks: huge as u32, closing },
            Operation::Close {
                channel: ChannelName::of_first_node(huge),
                within_blocks: huge as u32,
                closing: None,
            },
            Operation::Keys { channel: A, first: huge, count: u32::MAX },
            Operation::Read { channel: ChannelName::of_first_node(huge) },
        ] {
            assert!(matches!(bench.run(0, bad), Err(Error::Refused(_))));
        }
        bench
            .run(0, Operation::List { from: ChannelName::of_first_node(huge), limit: huge as u32 | 1 })
            .unwrap();
        let keys = bench
            .run(0, Operation::Keys { channel: ChannelName::of_first_node(huge), first: huge, count: 1 });
        assert_eq!(keys.is_ok(), huge < 1 << 48);
    }
    let saved = bench.save(0, A, usual).unwrap();
    bench.check(A, &saved);
    bench.run(0, Operation::Close { channel: B, within_blocks: u32::MAX, closing: None }).unwrap();
    bench.wait(100);
}

#[test]
fn orders_for_made_up_channels_do_not_queue_without_end() {
    let mut bench = Bench::new();
    let (now, replica) = (bench.now, bench.replicas[0].as_mut().unwrap());
    let mut is_refused = |channel| {
        let body = Body::Request(Request::Close { channel, within_blocks: 6, kind: CloseKind::Ordered });
        replica.receive(now, Address::Client(9), Message { id: 1, head: HEAD, body });
        replica.take_effects().now.iter().any(|action| {
            let Action::Send(Address::Client(9), Message { body, .. }) = action else { return false };
            matches!(body, Body::Answer(Answer::Refused(Refusal::Overloaded)))
        })
    };
    assert_eq!((100..2100).filter(|id| !is_refused(ChannelName::of_first_node(*id))).count(), 1024);
    assert!(!is_refused(A));
}
