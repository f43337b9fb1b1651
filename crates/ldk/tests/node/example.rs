//! The example that integrators copy, in B's place and in a process of its own.

#[expect(dead_code, reason = "this program has its own `main`")]
#[path = "../../examples/ldk_node.rs"]
pub mod ldk_node;

use std::{
    env, fs,
    io::{BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    path::Path,
    process::{Child, Command, Stdio},
    sync::Arc,
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use bitcoin::secp256k1::PublicKey;
use lab::Cluster;
use ldk_rig::{
    chain,
    link::Socket,
    payments::{self, Hop},
    scene::{self, refused},
    world::{CHANNEL_SAT, World},
};
use lightning::{
    chain::chaininterface::{ConfirmationTarget, FeeEstimator},
    ln::peer_handler::SocketDescriptor,
    sign::KeysManager,
};
use lightning_block_sync::BlockSource;

const SAT: u64 = 100_000;
const PUSHED_SAT: u64 = CHANNEL_SAT / 2;

struct Router {
    process: Child,
}

impl Drop for Router {
    fn drop(&mut self) {
        drop((self.process.kill(), self.process.wait()));
    }
}

fn carry(mut socket: Socket, mut stream: TcpStream) -> std::io::Result<()> {
    stream.set_read_timeout(Some(Duration::from_millis(1)))?;
    let mut bytes = [0; 4096];
    loop {
        stream.write_all(&socket.receive())?;
        match stream.read(&mut bytes) {
            Ok(0) => return Ok(()),
            read => socket.send_data(&bytes[..read.unwrap_or(0)], true),
        };
    }
}

/// Connects A and C to it, in place of any earlier one.
fn start(world: &mut World<KeysManager>, folder: &Path) -> Result<(Router, PublicKey)> {
    let bitcoind = world.cluster.layout().chain.url.trim_start_matches("http://").trim_end_matches('/');
    let mut command = Command::new(env::current_exe()?);
    command.args([
        "example",
        "--seed=seed",
        "--cookie=cookie",
        "--listen=127.0.0.1:0",
        "--bitcoind",
        bitcoind,
    ]);
    command.arg("--bundle").arg(world.cluster.node_bundle()).current_dir(folder);
    let log = if world.b_identity.verbose { Stdio::inherit() } else { Stdio::null() };
    let mut router = Router { process: command.stdout(Stdio::piped()).stderr(log).spawn()? };
    let mut line = String::new();
    BufReader::new(router.process.stdout.take().context("no pipe")?).read_line(&mut line)?;
    let (id, address) = line.trim().split_once('@').context("the example has not started")?;
    for node in [&mut world.a, &mut world.c] {
        node.disconnect();
        let (socket, stream) = (node.dial(id.parse()?)?, TcpStream::connect(address)?);
        thread::spawn(move || carry(socket, stream));
    }
    world.run_until("the connections", |world| world.a.is_connected() && world.c.is_connected())?;
    Ok((router, id.parse()?))
}

fn pay(world: &mut World<KeysManager>, router: PublicKey) -> Result<[Hop; 2]> {
    let usable =
        |world: &World<_>| [&world.a, &world.c].map(|node| node.manager.list_usable_channels().pop());
    world.run_until("the channels", |world| usable(world).iter().all(Option::is_some))?;
    let [ab, bc] = usable(world).map(|channel| Hop::of(&channel.context("a channel has gone")?));
    let (ab, bc) = (ab?, bc?);
    let hops = [(router, &ab, 1_000), (world.c.id(), &bc, SAT * 1000)];
    let payment = payments::send_over(&world.a, &hops, &world.c, SAT)?;
    world.run_until("the payment", |world| world.books.sent.contains(&payment.hash))?;
    Ok([ab, bc])
}

pub fn forwards_is_replaced_and_closes(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, folder) = (scene::start::<KeysManager>(cluster)?, tempfile::tempdir()?);
    world.crash_b();
    fs::write(folder.path().join("seed"), [7; 32])?;
    fs::write(folder.path().join("cookie"), "node:\n")?;
    let (mut first, id) = start(&mut world, folder.path())?;
    for node in [&world.a, &world.c] {
        node.manager.create_channel(id, CHANNEL_SAT, PUSHED_SAT * 1000, 0, None, None).map_err(refused)?;
    }
    world.await_fundings(|world| [&world.a, &world.c].map(|node| node.manager.list_channels()).concat())?;
    world.mine(6)?;
    pay(&mut world, id)?;

    let _second = start(&mut world, folder.path())?;
    world
        .run_until("the first to stop", |_| first.process.try_wait().is_ok_and(|status| status.is_some()))?;
    let hops = pay(&mut world, id)?;

    world.books.expects_closes = true;
    for (node, hop) in [&world.a, &world.c].into_iter().zip(hops) {
        node.manager.close_channel(&hop.id, &id).map_err(refused)?;
    }
    world.run_until("the closes", |world| {
        [&world.a, &world.c].iter().all(|it| it.manager.list_channels().is_empty())
    })?;
    world.mine(1)?;
    let swept_sat = chain::confirmed_sat(cluster.chain(), cluster.layout().sweep_script())?;
    ensure!(swept_sat == 2 * PUSHED_SAT + 2, "the sweep address has {swept_sat} sat");
    Ok(())
}

pub fn allows_for_a_peers_fee_with_no_estimate(_: &Arc<Cluster>) -> Result<()> {
    let most = ldk_node::Host::default().get_est_sat_per_1000_weight(ConfirmationTarget::MaximumFeeEstimate);
    ensure!(
        most >= channel::ChannelLimits::USUAL.feerate_sat_vb * 250,
        "LDK takes a fee over {most} for dust"
    );
    Ok(())
}

pub fn logs_in_with_the_newest_cookie(cluster: &Arc<Cluster>) -> Result<()> {
    let (listener, cookie) = (TcpListener::bind("127.0.0.1:0")?, tempfile::NamedTempFile::new()?);
    let bitcoind = ldk_node::Bitcoind::new(listener.local_addr()?, cookie.path().into());
    let (sender, logins) = std::sync::mpsc::channel();
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let mut lines = BufReader::new(&stream).lines().map_while(Result::ok);
            drop(
                sender.send(
                    lines.find_map(|line| Some(line.strip_prefix("Authorization: Basic ")?.to_owned())),
                ),
            );
        }
    });
    for (login, in_base_64) in [("a:1", "YTox"), ("a:2", "YToy")] {
        fs::write(&cookie, login)?;
        drop(cluster.chain().node(async |_| bitcoind.get_best_block().await));
        let last = logins.try_iter().last().flatten();
        ensure!(last.as_deref() == Some(in_base_64), "it has logged in with {last:?}");
    }
    Ok(())
}
