//! An old database must not bring an unguarded channel's revoked commitment to the chain.

use anyhow::{Result, ensure};
use channel::{Preimage, Side};
use quorumwatch_cln::protocol::{daemon, hsm, message};

use crate::{
    channels::CHANNELD,
    database::PEER,
    lightningd::{Backup, Node},
    losses::PREIMAGE,
    unguarded::recover,
    wire::A_WHILE,
};

const OTHER: Preimage = Preimage([8; 32]);

/// With the preimage, the node would close `up` at its deadline.
pub fn holds_the_preimage(node: &mut Node, up: u64, down: u64) -> Result<()> {
    let mut onchaind = node.onchaind(down)?;
    onchaind.daemon.send(daemon::found_preimage(PREIMAGE));
    ensure!(onchaind.outer.hear_within(A_WHILE).is_none(), "the node may publish a revoked commitment");
    node.edit(up, |row| row.is_reestablished = true);
    ensure!(onchaind.outer.hear()? == daemon::found_preimage(PREIMAGE));
    Ok(())
}

fn start_on(node: &mut Node, old: &Backup) -> Result<()> {
    node.kill();
    *node.database.lock() = old.database.clone();
    node.start()
}

pub fn a_recovery_that_is_cut_short_runs_again(node: &mut Node) -> Result<()> {
    let (old, [down]) = (node.add_unguarded()?, node.start_with()?);
    node.connect(old)?;
    node.forward(old, down, PREIMAGE)?;
    let (back, backup) = (node.receive(down, OTHER)?, node.backup()?);
    node.pass_on(down, back, old, OTHER)?;

    let mut failing = backup.clone();
    failing.database.fails = "staticbackup";
    ensure!(recover(node, &failing).is_err());
    start_on(node, &backup)?;
    holds_the_preimage(node, old, down)
}

pub fn another_old_database_after_a_recovery_is_doubted_too(node: &mut Node) -> Result<()> {
    let (up, down, [lost]) = (node.add_unguarded()?, node.add_unguarded()?, node.start_with()?);
    ensure!(node.connect(up)? && node.connect(down)?);
    let first = node.backup()?;
    node.receive(lost, OTHER)?;
    let (_, second) = (node.forward(up, down, PREIMAGE)?, node.backup()?);
    node.receive(up, OTHER)?;
    recover(node, &first)?;
    start_on(node, &second)?;
    holds_the_preimage(node, up, down)
}

/// Nothing else shows this database to be old, since no guarded channel has changed.
pub fn a_commitment_that_the_journal_shows_revoked_is_not_signed(node: &mut Node) -> Result<()> {
    let (up, idle) = (node.add_unguarded()?, node.add_unguarded()?);
    node.start()?;
    node.connect(up)?;
    let (incoming, old) = (node.receive(up, PREIMAGE)?, node.backup()?);
    node.commit(up, |row| row.remove(incoming, Side::Holder))?;
    let is_signed = |node: &mut Node, dbid| {
        anyhow::Ok(node.sign_our_commitment(dbid)? != hsm::reply::close_signature(hsm::FALSE_SIGNATURE))
    };
    ensure!(is_signed(node, up)?, "the newest commitment is not signed");
    start_on(node, &old)?;
    ensure!(!is_signed(node, up)?, "the whole channel is lost: a revoked commitment is signed");
    ensure!(is_signed(node, idle)?, "a channel that has not changed cannot close");
    Ok(())
}

/// Old databases can ask for anything, in any order. Each history has a channel of its own, and all go in step, so that
/// a crash of the node is one more choice before each request.
pub fn no_history_has_a_commitment_both_signed_and_revoked(node: &mut Node) -> Result<()> {
    const NUMBERS: u64 = 3;
    const LENGTH: u32 = 3;
    let (histories, template) = ((2 * NUMBERS).pow(LENGTH), node.add_unguarded()?);
    node.start()?;
    let tx = crate::channels::with_psbt(&node.row(template).tx);
    for crashes in 0..1u64 << (LENGTH - 1) {
        // The highest that was revoked, whose secret gives all earlier ones, and the lowest that was signed.
        let mut given = vec![(None::<u64>, None::<u64>); histories as usize];
        for place in 0..LENGTH {
            if (crashes << 1) >> place & 1 == 1 {
                node.start()?;
            }
            for (history, (revoked, signed)) in (0..).zip(&mut given) {
                let dbid: u64 = 1_000 + crashes * histories + history;
                let choice = history / (2 * NUMBERS).pow(place) % (2 * NUMBERS);
                let (number, what) =
                    (choice / 2, format!("request {place} of history {history}, crashes {crashes:b}"));
                if choice.is_multiple_of(2) {
                    let is_given =
                        node.client(dbid, CHANNELD)?.ask(message(40, &[&number.to_be_bytes()])).is_ok();
                    ensure!(
                        is_given == signed.is_none_or(|signed| number < signed),
                        "{what}: revoked {is_given}"
                    );
                    *revoked = (*revoked).max(is_given.then_some(number));
                } else {
                    let request =
                        message(5, &[&PEER, &dbid.to_be_bytes(), &tx, &PEER, &number.to_be_bytes()]);
                    let is_given =
                        node.signer().ask(request)? != hsm::reply::close_signature(hsm::FALSE_SIGNATURE);
                    ensure!(is_given == (*revoked < Some(number)), "{what}: signed {is_given}");
                    *signed = signed.iter().copied().chain(is_given.then_some(number)).min();
                }
            }
        }
    }
    Ok(())
}
