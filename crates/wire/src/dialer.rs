//! Dialling a replica, wherever it has moved.

use std::{
    collections::HashSet,
    mem::{self, Discriminant},
    path::{Path, PathBuf},
    time::Duration,
};

use quorum::{Claim, Greeting, Placement, Tenancy};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};
use tracing::{info, warn};

use crate::{
    Connection, Credentials, Directory, Greeter, HostPort, LeastSeries, LinkError, Settings,
    addresses::Addresses,
    handshake::{Call, TO_COPY, TO_WRITE},
};

const REDIAL_AFTER: Duration = Duration::from_millis(15);
/// A refused certificate is not mended in milliseconds, and each try costs both sides a handshake.
const REDIAL_AFTER_REFUSAL: Duration = Duration::from_millis(500);
/// A successor's dials are how it asks for votes, and how it learns the result.
const REDIAL_WHILE_UNACCEPTED: Duration = Duration::from_millis(200);
/// About what a replica needs for the handshakes of a thousand nodes. Any sooner, they would only queue.
const LONGEST_PATIENT_REDIAL: Duration = Duration::from_secs(1);
/// Any replica that is reached tells of a move sooner.
const SEARCH_EVERY: Duration = Duration::from_secs(2);

/// Connects to one replica, and makes sure that it is that replica.
pub struct Dialer {
    call: Call,
    /// The cluster file's address, and then its candidates.
    listed: Vec<HostPort>,
    /// The one that `address` leads to.
    placement: Placement,
    address: HostPort,
    addresses: Addresses,
    folder: PathBuf,
    /// Each greets one of the other hosts, and gives its name if the replica has moved there.
    search: JoinSet<Option<HostPort>>,
    next_search: Option<Instant>,
    settings: Settings,
    pause: Duration,
    /// The kinds of failure since the replica was last reached, and whether each was a refusal.
    logged: HashSet<(Discriminant<LinkError>, bool)>,
}

impl Dialer {
    pub fn new(credentials: Credentials, replica: u8, address: HostPort) -> Self {
        let folder = credentials.bundle().to_owned();
        Self {
            call: Call { credentials, directory: Directory::default(), replica, wish: 0 },
            listed: vec![address.clone()],
            placement: Placement::default(),
            addresses: Addresses::new(&folder, replica, &address),
            address,
            folder,
            search: JoinSet::new(),
            next_search: None,
            settings: Settings::default(),
            pause: Duration::ZERO,
            logged: HashSet::new(),
        }
    }

    /// Shares what the member knows of moves, and names other hosts to ask while the replica is out of reach.
    pub fn following(mut self, directory: &Directory, candidates: &[HostPort]) -> Self {
        self.call.directory = directory.clone();
        self.listed.extend_from_slice(candidates);
        self
    }

    /// Keeps the replica's last good address in this folder, and not in the bundle.
    pub fn remembering_in(mut self, folder: &Path) -> Self {
        folder.clone_into(&mut self.folder);
        self.aim_at(self.address.clone());
        self
    }

    /// Whether to ask for a writer's seat, which no number of observers can take.
    pub fn to_write(mut self, to_write: bool) -> Self {
        self.call.wish = if to_write { TO_WRITE } else { 0 };
        self
    }

    /// For a successor that is not accepted yet. The replica then only lets it read.
    pub fn to_copy(mut self) -> Self {
        self.call.wish = TO_COPY;
        self
    }

    /// A patient dialer tries an absent replica about twice a second, and so finds it back up to a second later.
    pub fn set_patient(&mut self, is_patient: bool) {
        self.addresses.is_patient = is_patient;
    }

    /// What the replica named in the last handshake.
    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    /// Only exchanges greetings with the process at the address, which need not hold its slot. With an operator's
    /// certificate, `word` admits the process that has made that claim.
    pub async fn greet(&self, word: Option<Claim>) -> Result<Greeting, LinkError> {
        self.call.greet(&self.address, Greeter::Dialled, word).await
    }

    /// Shows this member's certificate, which revokes its earlier ones, and hangs up. Returns the revocations on the
    /// replica's disk. A node learns only of its own.
    pub async fn audit(&mut self) -> Result<LeastSeries, LinkError> {
        self.follow_move();
        self.call.audit(&self.address).await
    }

    /// Tries once. Meant to be called in a loop: it paces itself, and logs each kind of failure once in an outage.
    pub async fn dial(&mut self) -> Result<Connection, LinkError> {
        let result = self.find().await;
        let (replica, address) = (self.call.replica, &self.address);
        let refused = result.as_ref().is_err_and(LinkError::is_refusal);
        match &result {
            Err(cause) if !self.logged.insert((mem::discriminant(cause), refused)) => {}
            Err(cause) if refused => warn!(replica, %address, %cause, "cannot connect to a replica"),
            Err(cause) => info!(replica, %address, %cause, "a replica is out of reach"),
            Ok(_) if mem::take(&mut self.logged).is_empty() => {}
            Ok(_) => info!(replica, %address, "reached a replica"),
        }
        self.pause = match result {
            _ if refused => REDIAL_AFTER_REFUSAL,
            Err(LinkError::Unaccepted { .. }) => REDIAL_WHILE_UNACCEPTED,
            Err(_) if self.addresses.is_patient => {
                (self.pause.max(REDIAL_AFTER) * 8).min(LONGEST_PATIENT_REDIAL)
            }
            _ => REDIAL_AFTER,
        };
        result
    }

    /// News of the replica's whereabouts cuts an attempt short, since a paused process answers no handshake.
    async fn find(&mut self) -> Result<Connection, LinkError> {
        let (directory, replica) = (self.call.directory.clone(), self.call.replica);
        loop {
            self.follow_move();
            // A thousand that lost a replica together must not all come back to it together.
            let pause = self.pause.mul_f64(if self.addresses.is_patient { rand::random() } else { 1.0 });
            let result = tokio::select! {
                biased;
                result = attempt(&self.call, &mut self.addresses, pause) => result,
                () = directory.moved_from(replica, &self.placement) => continue,
                Some(host) = first_found(&mut self.search) => {
                    self.aim_at(host);
                    continue;
                }
            };
            let cause = match result {
                Ok((connection, settings)) => {
                    (self.settings, self.search) = (settings, JoinSet::new());
                    self.next_search.get_or_insert_with(Instant::now);
                    return Ok(connection);
                }
                Err(cause) => cause,
            };
            // A command that has just started must not take the old address for the last word.
            let is_first_try = self.next_search.is_none();
            self.start_search(&cause);
            let found = tokio::select! {
                biased;
                () = directory.moved_from(replica, &self.placement) => continue,
                found = async { if is_first_try { first_found(&mut self.search).await } else { None } } => found,
            };
            self.aim_at(found.ok_or(cause)?);
        }
    }

    fn follow_move(&mut self) {
        let placement = self.call.directory.placement(self.call.replica);
        if placement != self.placement {
            self.aim_at(placement.address.parse().unwrap_or_else(|_| self.listed[0].clone()));
            self.placement = placement;
        }
    }

    fn aim_at(&mut self, address: HostPort) {
        let is_patient = self.addresses.is_patient;
        self.addresses = Addresses::new(&self.folder, self.call.replica, &address);
        (self.addresses.is_patient, self.address, self.pause) = (is_patient, address, Duration::ZERO);
    }

    /// Behind NAT, a listed host may also be the only way to a replica whose new address is known.
    fn start_search(&mut self, cause: &LinkError) {
        if self.next_search.is_some_and(|next| Instant::now() < next) {
            return;
        }
        self.next_search = Some(Instant::now() + SEARCH_EVERY);
        let hosts = self.listed.iter().cloned().chain(self.placement.address.parse().ok());
        let hosts = hosts.filter(|host| *host != self.address);
        for host in hosts.chain(cause.is_other_name().then(|| self.address.clone())) {
            let call = self.call.clone();
            self.search.spawn(async move {
                let greeted = call.greet(&host, Greeter::Dialled, None).await;
                if greeted.as_ref().is_err_and(LinkError::is_other_name) {
                    // Another slot may have moved there, and knows where this one went.
                    call.greet_any(&host).await;
                    return None;
                }
                let Greeting { roster, claim } = greeted.ok()?;
                let placement = claim?.placement;
                // Generation 0 anywhere but at its own address is a twin.
                let is_holder = roster.tenancy(call.replica, &placement) == Tenancy::Holding;
                (is_holder && placement.generation > 0).then_some(host)
            });
        }
    }
}

async fn attempt(
    call: &Call,
    addresses: &mut Addresses,
    pause: Duration,
) -> Result<(Connection, Settings), LinkError> {
    if !pause.is_zero() {
        sleep(pause).await;
    }
    let socket = addresses.connect().await.map_err(LinkError::Unreachable)?;
    let address = socket.peer_addr()?;
    let connection = call.connect(socket).await;
    addresses.note(address, connection.is_ok());
    connection
}

async fn first_found(search: &mut JoinSet<Option<HostPort>>) -> Option<HostPort> {
    loop {
        if let Ok(Some(host)) = search.join_next().await? {
            return Some(host);
        }
    }
}
