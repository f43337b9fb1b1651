//! Two hosts that share one database.

use std::fs;

use anyhow::{Result, ensure};
use channel::Preimage;
use quorum::Trouble;

use crate::{
    lightningd::{Node, SECRET},
    losses::PREIMAGE,
    revoked::holds_the_preimage,
    unguarded::recover,
    wire::{A_WHILE, PATIENCE, until},
};

const STANDBY: &[&str] = &["--standby"];
const OTHER: Preimage = Preimage([8; 32]);
/// Longer than a standby waits in silence.
const LONG: u32 = 7;

pub fn set_up(node: &Node, options: &[&str]) -> Result<()> {
    let (bundle, program) = (node.bundle.display(), node.home.join("lightningd"));
    let (bundle, program) = (format!("--dir={bundle}"), format!("--lightningd={}", program.display()));
    node.command(&[&["setup", &bundle, &program], options].concat()).map(drop)
}

/// The first host, whose first start seals the secret.
fn mark(node: &mut Node, options: &[&str]) -> Result<()> {
    node.start()?;
    set_up(node, options)
}

fn standby_of(node: &Node) -> Result<Node> {
    let mut standby = node.other_host("standby")?;
    set_up(&standby, STANDBY)?;
    standby.launch().map(|()| standby)
}

fn stands_by(node: &mut Node) -> bool {
    node.await_turn(LONG * A_WHILE).is_err() && !node.has_stopped()
}

fn resumes(node: &mut Node, dbid: u64) -> Result<()> {
    node.start_plugin()?;
    node.connect(dbid)?;
    node.receive(dbid, Preimage(rand::random())).map(drop)
}

pub fn a_standby_waits_and_then_needs_only_the_database(node: &mut Node) -> Result<()> {
    mark(node, STANDBY)?;
    let [dbid] = node.start_with()?;
    let mut standby = standby_of(node)?;
    ensure!(stands_by(&mut standby), "it opens the database of a node that runs");
    node.commit_unrevoked(dbid, |row| {
        row.add(crate::channels::htlc(channel::Direction::Received, PREIMAGE))
    })?;
    node.kill();
    standby.await_turn(PATIENCE)?;

    // Its plugins may take long to start. The mark also outlasts a `setup` that does not name it.
    set_up(node, &[])?;
    node.launch()?;
    ensure!(stands_by(node), "the replaced host ends its successor");
    resumes(&mut standby, dbid)?;
    standby.kill();
    node.await_turn(PATIENCE)?;
    resumes(node, dbid)
}

pub fn of_hosts_that_hear_the_same_silence_one_opens_the_database(node: &mut Node) -> Result<()> {
    mark(node, STANDBY)?;
    let [dbid] = node.start_with()?;
    let mut standby = standby_of(node)?;
    node.launch()?;
    let mut hosts = [node, &mut standby];
    let mut first = None;
    until("a takeover", || {
        first = hosts.iter_mut().position(|host| host.await_turn(A_WHILE / 100).is_ok());
        first.is_some()
    })?;
    hosts.rotate_left(first.unwrap_or_default());
    let [winner, loser] = hosts;
    ensure!(stands_by(loser), "both open the database");
    resumes(winner, dbid)
}

pub fn a_replaced_host_with_no_mark_refuses_before_it_opens_the_database(node: &mut Node) -> Result<()> {
    let [dbid] = node.start_with()?;
    let mut standby = standby_of(node)?;
    node.kill();
    standby.await_turn(PATIENCE)?;
    node.launch()?;
    ensure!(node.await_turn(PATIENCE).is_err() && node.said().contains("the cluster has another writer"));
    resumes(&mut standby, dbid)
}

pub fn a_marked_host_starts_only_with_a_majority(node: &mut Node) -> Result<()> {
    let [_] = node.start_with()?;
    node.kill();
    node.stop_replicas(3)?;
    set_up(node, STANDBY)?;
    node.launch()?;
    ensure!(stands_by(node), "a host that is cut off opens the database");
    node.kill();
    set_up(node, &["--no-standby"])?;
    node.start()
}

pub fn a_hung_node_gives_way(node: &mut Node) -> Result<()> {
    mark(node, &["--standby", "--hung-after=2"])?;
    node.start()?;
    let database = node.database.clone();
    let _hung = database.lock();
    until("the signer to stop", || node.has_stopped())?;
    ensure!(node.said().contains("gives way"), "{}", node.said());
    Ok(())
}

pub fn a_host_is_reported_hung_from_its_takeover_until_its_node_answers(node: &mut Node) -> Result<()> {
    mark(node, STANDBY)?;
    node.launch()?;
    node.await_turn(PATIENCE)?;
    until("the report", || node.shows(Trouble::Hung))?;
    node.start_plugin()?;
    until("its end", || !node.shows(Trouble::Hung))
}

pub fn a_host_that_can_say_nothing_takes_over_all_the_same(node: &mut Node) -> Result<()> {
    mark(node, STANDBY)?;
    node.has_lost_its_terminal = true;
    node.start()
}

pub fn a_standby_on_an_old_database_resumes_nothing(node: &mut Node) -> Result<()> {
    let [dbid] = node.start_with()?;
    let (mut standby, old) = (standby_of(node)?, node.backup()?.database);
    node.receive(dbid, PREIMAGE)?;
    node.kill();
    *node.database.lock() = old;
    standby.refuses_to_start("the node's state is old")
}

pub fn a_standby_with_a_database_of_its_own_meets_no_peer(node: &mut Node) -> Result<()> {
    node.add_unguarded()?;
    node.start()?;
    let mut standby = standby_of(node)?;
    node.kill();
    standby.database = Default::default();
    standby.refuses_to_start("database is empty")
}

pub fn a_standby_needs_the_nodes_own_secret_and_bundle(node: &mut Node) -> Result<()> {
    node.start()?;
    let mut standby = node.other_host("standby")?;
    standby.bundle = node.cluster.bundle(::wire::Member::Node);
    set_up(&standby, STANDBY)?;
    standby.launch()?;
    ensure!(standby.await_turn(PATIENCE).is_err() && standby.said().contains("another bundle"));
    fs::remove_file(standby.home.join("hsm_secret"))?;
    standby.refuses_to_start("copy the node's")?;
    ensure!(set_up(&standby, STANDBY).is_err() && !node.has_stopped());
    Ok(())
}

/// With that, neither its bundle nor an empty database could be told to be wrong.
pub fn a_standby_takes_no_copy_of_the_secret_from_before_the_seal(node: &mut Node) -> Result<()> {
    node.add_unguarded()?;
    node.start()?;
    let mut standby = node.other_host("standby")?;
    set_up(&standby, STANDBY)?;
    fs::write(standby.home.join("hsm_secret"), SECRET)?;
    node.kill();
    standby.database = Default::default();
    standby.refuses_to_start("has no seal")?;
    ensure!(set_up(&standby, STANDBY).is_err_and(|said| said.to_string().contains("has no seal")));
    Ok(())
}

pub fn a_host_doubts_a_database_that_another_has_recovered(node: &mut Node) -> Result<()> {
    let (up, down, [lost]) = (node.add_unguarded()?, node.add_unguarded()?, node.start_with()?);
    let first = node.backup()?;
    node.receive(lost, OTHER)?;
    recover(node, &first)?;
    ensure!(node.connect(up)? && node.connect(down)?);
    // This host now knows the newest commitment of `up`, until the other goes on with it.
    let (_, second) = (node.forward(up, down, PREIMAGE)?, node.backup()?.database);
    node.kill();
    let mut other = node.other_host("other")?;
    other.command(&["takeover"])?;
    other.start()?;
    other.connect(up)?;
    other.receive(up, OTHER)?;
    other.open(rand::random())?;
    other.kill();
    *other.database.lock() = second;
    other.command(&["recover"])?;
    other.start()?;
    other.kill();
    node.command(&["takeover"])?;
    node.start()?;
    holds_the_preimage(node, up, down)
}
