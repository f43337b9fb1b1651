use std::{fs, path::Path, sync::Arc, time::Duration};

use quorumwatch_wire::*;
use rustls::{
    AlertDescription, CertificateError, Error,
    pki_types::{CertificateDer, pem::PemObject},
};
use tempfile::TempDir;
use tokio::{io::AsyncReadExt, net::TcpListener, sync::mpsc, task::JoinHandle};

fn provisioned() -> TempDir {
    let dir = tempfile::tempdir().unwrap();
    provision(&include_str!("cluster.toml").parse().unwrap(), dir.path()).unwrap();
    dir
}

/// Answers each frame with its own body, or with what is wrong with it.
async fn echo_server(bundle: &Path) -> HostPort {
    echo_server_with(bundle, tokio::runtime::Handle::current()).await
}

async fn echo_server_with(bundle: &Path, writers: tokio::runtime::Handle) -> HostPort {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().into();
    tokio::spawn(accept(
        listener,
        Credentials::load(bundle).unwrap(),
        Settings::default(),
        Default::default(),
        writers,
        async |connection: Connection| {
            let link = connection.link();
            let echo = |frames: &mut Deframer| {
                while let Some((id, body)) = frames.next_frame::<String>() {
                    link.queue(id, &body.unwrap_or_else(|error| error.to_string())).unwrap();
                }
                link.flush();
            };
            connection.run(echo).await;
        },
    ));
    address
}

async fn dial(bundle: &Path, replica: u8, address: &HostPort) -> Result<Connection, LinkError> {
    Dialer::new(Credentials::load(bundle).unwrap(), replica, address.clone()).dial().await
}

fn start(connection: Connection) -> (Link, mpsc::UnboundedReceiver<(u64, String)>, JoinHandle<LinkError>) {
    let (link, (sender, answers)) = (connection.link(), mpsc::unbounded_channel());
    let task = tokio::spawn(connection.run(move |frames| {
        while let Some((id, body)) = frames.next_frame() {
            sender.send((id, body.unwrap())).unwrap();
        }
    }));
    (link, answers, task)
}

fn copy_pems(from: &Path, to: &Path) {
    for file in [IDENTITY_FILE, TRUSTED_FILE] {
        fs::copy(from.join(file), to.join(file)).unwrap();
    }
}

#[tokio::test]
async fn frames_from_many_threads_all_arrive_whole() {
    let dir = provisioned();
    let address = echo_server(&dir.path().join("replica0")).await;
    // An observer's queue is too short for the echoes.
    let node = Credentials::load(&dir.path().join("node")).unwrap();
    let (link, mut answers, _task) =
        start(Dialer::new(node, 0, address).to_write(true).dial().await.unwrap());
    let body = |id: u64| id.to_string().repeat(if id.is_multiple_of(200) { 100_000 } else { 20 });
    // Joining here keeps this thread from reading, so the socket fills and its task must finish the writes.
    std::thread::scope(|scope| {
        for first in 0..4 {
            let link = &link;
            scope.spawn(move || {
                for id in (first..8000).step_by(4) {
                    link.queue(id, &body(id)).unwrap();
                    link.flush();
                }
            });
        }
    });
    let mut seen = std::collections::HashSet::new();
    while seen.len() < 8000 {
        let (id, echoed) = answers.recv().await.unwrap();
        assert!(echoed == body(id) && seen.insert(id));
    }
}

#[tokio::test]
async fn a_peer_that_does_not_read_costs_drops_and_no_wait() {
    let dir = provisioned();
    let address = echo_server(&dir.path().join("replica0")).await;
    let connection = dial(&dir.path().join("node"), 0, &address).await.unwrap();
    let (link, body) = (connection.link(), "x".repeat(1000));
    let dropped = (0..100_000).find_map(|id| {
        link.flush();
        link.queue(id, &body).err()
    });
    assert_eq!(dropped, Some(Dropped::Full));
    drop(connection);
    assert_eq!(link.queue(0, &body), Err(Dropped::Closed));
}

#[tokio::test]
async fn a_silent_connection_is_dropped() {
    let dir = provisioned();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().into();
    let credentials = Credentials::load(&dir.path().join("replica0")).unwrap();
    tokio::spawn(accept(
        listener,
        credentials,
        Settings::default(),
        Default::default(),
        tokio::runtime::Handle::current(),
        async |_held: Connection| std::future::pending().await,
    ));
    let connection = dial(&dir.path().join("node"), 0, &address).await.unwrap();
    assert!(matches!(connection.run(|_| {}).await, LinkError::Silent));
}

#[tokio::test]
async fn a_writers_handshake_that_has_begun_outlasts_a_silence() {
    let dir = provisioned();
    let server = echo_server(&dir.path().join("replica0")).await;
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = relay.local_addr().unwrap().into();
    tokio::spawn(async move {
        let (mut from_caller, mut to_caller) = relay.accept().await.unwrap().0.into_split();
        let (mut from_server, mut to_server) =
            tokio::net::TcpStream::connect(server.as_str()).await.unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut from_server, &mut to_caller).await });
        let mut header = [0; 5];
        from_caller.read_exact(&mut header).await.unwrap();
        let hello = (&mut from_caller).take(u16::from_be_bytes([header[3], header[4]]).into());
        tokio::io::copy(&mut AsyncReadExt::chain(&header[..], hello), &mut to_server).await.unwrap();
        tokio::time::sleep(SILENCE_LIMIT * 5 / 4).await;
        tokio::io::copy(&mut from_caller, &mut to_server).await
    });
    let node = Credentials::load(&dir.path().join("node")).unwrap();
    Dialer::new(node, 0, address).to_write(true).dial().await.unwrap();
}

#[tokio::test]
async fn a_dialer_accepts_only_the_replica_it_meant() {
    let dir = provisioned();
    for impostor in ["replica1", "node"] {
        let address = echo_server(&dir.path().join(impostor)).await;
        let refusal = dial(&dir.path().join("operator"), 0, &address).await.err().unwrap();
        let LinkError::Tls(Error::InvalidCertificate(cause)) = refusal else { panic!("{refusal}") };
        assert!(matches!(cause, CertificateError::NotValidForNameContext { .. }));
    }
}

#[tokio::test]
async fn no_certificate_another_clusters_and_another_wire_version_are_refused() {
    let (dir, other) = (provisioned(), provisioned());
    let address = echo_server(&dir.path().join("replica0")).await;
    let name = Identity::load(&dir.path().join("replica0")).unwrap().dns_name();
    let alert_for = async |config: rustls::ClientConfig| {
        let socket = tokio::net::TcpStream::connect(address.as_str()).await.unwrap();
        let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
        let greeting =
            async { connector.connect(name.clone().try_into().unwrap(), socket).await?.read_u8().await };
        match LinkError::from(greeting.await.unwrap_err()) {
            LinkError::Tls(Error::AlertReceived(alert)) => alert,
            other => panic!("{other}"),
        }
    };
    let config_of = async |dir: &TempDir| {
        Credentials::load(&dir.path().join("node")).unwrap().client_config().await.unwrap()
    };

    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(dir.path().join("node").join(TRUSTED_FILE)).unwrap()).unwrap();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder = rustls::ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let mut anonymous = builder.unwrap().with_root_certificates(roots).with_no_client_auth();
    anonymous.alpn_protocols = vec![ALPN.to_vec()];
    assert_eq!(alert_for(anonymous).await, AlertDescription::CertificateRequired);

    let mut foreign = config_of(&dir).await;
    foreign.client_auth_cert_resolver = config_of(&other).await.client_auth_cert_resolver;
    assert_eq!(alert_for(foreign).await, AlertDescription::UnknownCA);

    let mut newer = config_of(&dir).await;
    newer.alpn_protocols = vec![[ALPN, b"0"].concat()];
    let alert = alert_for(newer).await;
    assert_eq!(alert, AlertDescription::NoApplicationProtocol);
    assert!(
        LinkError::Tls(rustls::Error::AlertReceived(alert)).to_string().contains("shares no wire version")
    );
}

#[tokio::test]
async fn the_authority_rotates_one_host_at_a_time_with_no_restart() {
    let dir = provisioned();
    let [replica, node, leaked] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let hosts = [("replica0", replica.path()), ("node", node.path())];
    for (member, host) in hosts.into_iter().chain([("node", leaked.path())]) {
        copy_pems(&dir.path().join(member), host);
    }
    let address = echo_server(replica.path()).await;
    let (old_link, _answers, old_connection) = start(dial(leaked.path(), 0, &address).await.unwrap());
    let pinging = tokio::spawn(async move {
        while old_link.queue(0, &"ping").is_ok() {
            old_link.flush();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    });

    for step in
        [None, Some(RotationStep::Introduced), Some(RotationStep::Reissued), Some(RotationStep::Retired)]
    {
        match step {
            None => renew_certificates(dir.path()).unwrap(),
            Some(step) => {
                let is_that_step = |taken| {
                    assert_eq!(taken, step);
                    Ok::<_, quorumwatch_wire::ConfigError>(())
                };
                rotate_authority(dir.path(), is_that_step).unwrap()
            }
        }
        for (member, host) in hosts {
            let before = fs::read(host.join(IDENTITY_FILE)).unwrap();
            copy_pems(&dir.path().join(member), host);
            assert_ne!(fs::read(host.join(IDENTITY_FILE)).unwrap(), before);
            dial(node.path(), 0, &address).await.unwrap();
        }
    }

    // Even a thief who knows the new authority is out, and loses the connection already open.
    let both = [leaked.path(), node.path()].map(|host| fs::read(host.join(TRUSTED_FILE)).unwrap()).concat();
    fs::write(leaked.path().join(TRUSTED_FILE), both).unwrap();
    assert!(dial(leaked.path(), 0, &address).await.err().unwrap().is_refusal());
    assert!(!matches!(old_connection.await.unwrap(), LinkError::Silent));
    pinging.await.unwrap();
}

#[test]
fn peers_and_operators_are_answered_while_the_writers_thread_stands_still() {
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (dir, writers, others) = (provisioned(), runtime(), runtime());
    let mut for_writer = others.block_on(async {
        let address = echo_server_with(&dir.path().join("replica0"), writers.handle().clone()).await;
        let ask = async |member: &str| {
            let credentials = Credentials::load(&dir.path().join(member)).unwrap();
            let mut dialer = Dialer::new(credentials, 0, address.clone()).to_write(member == "node");
            let (link, answers, _) = start(dialer.dial().await.unwrap());
            link.queue(1, &member.to_owned()).unwrap();
            link.flush();
            answers
        };
        let for_writer = ask("node").await;
        for member in ["replica1", "operator"] {
            assert_eq!(ask(member).await.recv().await, Some((1, member.to_owned())));
        }
        for_writer
    });
    assert!(for_writer.try_recv().is_err());
    let (stop, stopped) = tokio::sync::oneshot::channel::<()>();
    let serving = std::thread::spawn(move || drop(writers.block_on(stopped)));
    assert_eq!(others.block_on(for_writer.recv()), Some((1, "node".to_owned())));
    drop(stop);
    serving.join().unwrap();
}

/// A server that keeps every connection, however silent.
async fn holding_server(bundle: &Path) -> HostPort {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, credentials) = (listener.local_addr().unwrap().into(), Credentials::load(bundle).unwrap());
    let hold = async |_held: Connection| std::future::pending().await;
    tokio::spawn(accept(
        listener,
        credentials,
        Settings::default(),
        Default::default(),
        tokio::runtime::Handle::current(),
        hold,
    ));
    address
}

#[tokio::test]
async fn observers_and_old_writers_leave_a_seat_for_the_newest_writer_and_for_peers() {
    let dir = provisioned();
    let (address, node) = (holding_server(&dir.path().join("replica0")).await, dir.path().join("node"));
    let mut held = Vec::new();
    for member in ["operator", "node"].iter().cycle().take(MAX_OBSERVERS) {
        held.push(dial(&dir.path().join(member), 0, &address).await.unwrap());
    }
    assert!(matches!(dial(&dir.path().join("operator"), 0, &address).await, Err(LinkError::Full)));

    let mut writers = Vec::new();
    for _ in 0..20 {
        let mut dialer = Dialer::new(Credentials::load(&node).unwrap(), 0, address.clone()).to_write(true);
        writers.push(dialer.dial().await.unwrap());
    }
    dial(&dir.path().join("replica1"), 0, &address).await.unwrap();
    assert!(matches!(writers.remove(0).run(|_| {}).await, LinkError::Closed));
}

#[tokio::test]
async fn sockets_that_say_nothing_are_pushed_out_and_keep_nobody_waiting() {
    let dir = provisioned();
    let address = holding_server(&dir.path().join("replica0")).await;
    let mut idle = Vec::new();
    for _ in 0..300 {
        idle.push(tokio::net::TcpStream::connect(address.as_str()).await.unwrap());
    }
    dial(&dir.path().join("node"), 0, &address).await.unwrap();
    assert!(idle[0].read_u8().await.is_err());
    // Had the caller waited for places to time out, this one would be closed too.
    assert_eq!(idle[200].try_read(&mut [0]).unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
}

#[tokio::test]
async fn a_new_certificate_is_used_only_once_the_callers_that_it_revokes_are_gone() {
    let dir = provisioned();
    let (bundle, address) = (dir.path().join("node"), echo_server(&dir.path().join("replica0")).await);
    let (node, stolen) = (Credentials::load(&bundle).unwrap(), Identity::load(&bundle).unwrap());
    let thief = node.pass_for(&stolen).unwrap();
    dial(&bundle, 0, &address).await.unwrap();

    revoke_certificates(dir.path(), Member::Node).unwrap();
    let _rightful = node.pass_for(&Identity::load(&bundle).unwrap()).unwrap();
    assert!(matches!(dial(&bundle, 0, &address).await, Err(LinkError::Config(_))));
    assert!(matches!(node.pass_for(&stolen), Err(LinkError::Revoked(_))));
    drop(thief);
    dial(&bundle, 0, &address).await.unwrap();
}

#[tokio::test]
async fn a_file_from_before_a_revocation_lets_no_revoked_caller_back_in() {
    let dir = provisioned();
    let (bundle, file) = (dir.path().join("node"), dir.path().join("node/identity.pem"));
    let (stolen, old) = (Identity::load(&bundle).unwrap(), std::fs::read_to_string(&file).unwrap());
    revoke_certificates(dir.path(), Member::Node).unwrap();
    let node = Credentials::load(&bundle).unwrap();
    std::fs::write(&file, old).unwrap();
    node.server_config().await.unwrap();
    assert!(matches!(node.pass_for(&stolen), Err(LinkError::Revoked(_))));
}

#[tokio::test]
async fn each_authority_of_a_joined_file_counts() {
    let layouts = [provisioned(), provisioned()];
    let trusted = |dir: &std::path::Path| dir.join("node/trusted.pem");
    let [ours, other] = layouts.each_ref().map(|dir| std::fs::read_to_string(trusted(dir.path())).unwrap());
    let dir = layouts[0].path();
    let address = echo_server(&dir.join("replica0")).await;
    for joined in [format!("{}{ours}", other.trim_end()), format!("{other}\u{feff}{ours}")] {
        std::fs::write(trusted(dir), joined).unwrap();
        dial(&dir.join("node"), 0, &address).await.unwrap();
    }
}

#[tokio::test]
async fn another_clusters_certificate_revokes_no_caller() {
    let (dir, other) = (provisioned(), provisioned());
    let (bundle, own) = (dir.path().join("node"), dir.path().join("node").join(IDENTITY_FILE));
    let (node, caller) = (Credentials::load(&bundle).unwrap(), Identity::load(&bundle).unwrap());
    revoke_certificates(other.path(), Member::Node).unwrap();
    fs::copy(other.path().join("node").join(IDENTITY_FILE), own).unwrap();
    assert!(node.server_config().await.is_err());
    assert!(node.pass_for(&caller).is_ok());
}

#[test]
fn an_older_list_of_revocations_that_is_appended_lowers_no_series() {
    let dir = provisioned();
    let (series, list) = (
        revoke_certificates(dir.path(), Member::Node).unwrap(),
        dir.path().join("authority").join(REVOKED_FILE),
    );
    let newer = fs::read_to_string(&list).unwrap();
    fs::write(list, format!("{newer}{}", newer.replace(&series.to_string(), "5"))).unwrap();
    renew_certificates(dir.path()).unwrap();
    assert_eq!(Identity::load(&dir.path().join("node")).unwrap().series, series);
}
