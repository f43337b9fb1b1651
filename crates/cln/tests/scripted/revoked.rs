//! An old database must not bring an unguarded channel's revoked commitment to the chain.

use anyhow::{Result, ensure};
use channel::{Preimage, Side};
use quorumwatch_cln::protocol::{daemon, hsm};

use crate::{
    lightningd::{Backup, Node},
    losses::PREIMAGE,
    unguarded::recover,
    wire::A_WHILE,
};

const OTHER: Preimage = Preimage([8; 32]);

/// With the preimage, the node would close `up` at its deadline.
fn holds_the_preimage(node: &mut Node, up: u64, down: u64) -> Result<()> {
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
