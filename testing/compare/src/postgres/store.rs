//! The signer's channels in PostgreSQL.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use channel::ChannelId;
use parking_lot::Mutex;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::sync::Semaphore;
use tokio_postgres::config::SslMode;
use tokio_postgres::types::ToSql;
use tokio_postgres::{Client, Statement};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::certificates::{Certificates, USER};
use crate::servers::{Address, SERVERS, wait_until};
use crate::store::{Revocations, Store};

/// Half-empty pages let an update stay on its page and leave the index alone.
const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS channels (id bigint PRIMARY KEY, seq bigint NOT NULL, newest bytea NOT NULL)
        WITH (fillfactor = 50, toast_tuple_target = 8000);
    CREATE TABLE IF NOT EXISTS revocations (id bigint PRIMARY KEY, number bigint NOT NULL, secret bytea NOT NULL)
        WITH (fillfactor = 50);";
const OPEN: &str = "INSERT INTO channels VALUES ($1, $2, $3)";
const ADVANCE: &str = "UPDATE channels SET seq = $2, newest = $3 WHERE id = $1 AND seq = $2::bigint - 1";
const REVOKE: &str = "INSERT INTO revocations SELECT * FROM unnest($1::bigint[], $2::bigint[], $3::bytea[])
    ON CONFLICT (id) DO UPDATE SET number = excluded.number, secret = excluded.secret";

pub struct Postgres {
    /// One connection to each server, the primary first.
    admins: Vec<Client>,
    openings: Pool,
    updates: Pool,
    /// Apart, so that no timed update waits for a connection behind a revocation.
    revocations: Pool,
}

impl Postgres {
    pub async fn connect(
        members: &[Address; SERVERS],
        certificates: &Certificates,
        connections: usize,
    ) -> Result<Self> {
        let tls = tls(certificates)?;
        let mut admins = Vec::new();
        for member in members {
            admins.push(
                wait_until(&format!("PostgreSQL at {member}"), async || connect(member, &tls).await).await?,
            );
        }
        let in_quorum = async || {
            let row = admins[0]
                .query_one("SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'", &[]);
            let standbys: i64 = row.await?.get(0);
            ensure!(standbys == SERVERS as i64 - 1, "{standbys} are in the quorum");
            Ok(())
        };
        wait_until("four standbys", in_quorum).await?;
        admins[0].batch_execute(SCHEMA).await?;
        let pool = |sql, size| Pool::connect(&members[0], &tls, sql, size);
        let (openings, updates) = (pool(OPEN, connections).await?, pool(ADVANCE, connections).await?);
        let revocations = pool(REVOKE, 1).await?;
        let store = Self { admins, openings, updates, revocations };
        store.fill_log().await?;
        Ok(store)
    }

    pub async fn version(&self) -> Result<String> {
        Ok(self.admins[0].query_one("SHOW server_version", &[]).await?.get(0))
    }

    /// Writes the log that the servers will recycle, as on servers that have run for a while.
    async fn fill_log(&self) -> Result<()> {
        let missing = "SELECT (pg_size_bytes(current_setting('min_wal_size')) - sum(size))::bigint
            / pg_size_bytes(current_setting('wal_segment_size')) FROM pg_ls_waldir()";
        let segments: i64 = self.admins[0].query_one(missing, &[]).await?.get(0);
        for _ in 0..segments {
            self.admins[0]
                .batch_execute("SELECT pg_logical_emit_message(true, '', ''), pg_switch_wal()")
                .await?;
        }
        Ok(())
    }
}

impl Store for Postgres {
    /// Also recycles the log on every server.
    async fn clear(&self) -> Result<()> {
        self.admins[0].batch_execute("TRUNCATE channels, revocations").await?;
        self.admins[0].batch_execute("CHECKPOINT").await?;
        let written: String =
            self.admins[0].query_one("SELECT pg_current_wal_lsn()::text", &[]).await?.get(0);
        for standby in &self.admins[1..] {
            let replayed = async || {
                let row = standby
                    .query_one("SELECT pg_last_wal_replay_lsn() >= $1::text::pg_lsn", &[&written])
                    .await?;
                ensure!(row.get::<_, bool>(0), "it is behind");
                Ok(())
            };
            wait_until("a standby to catch up", replayed).await?;
            standby.batch_execute("CHECKPOINT").await?;
        }
        Ok(())
    }

    async fn save(&self, channel: ChannelId, seq: u64, update: Vec<u8>) -> Result<()> {
        let pool = if seq == 0 { &self.openings } else { &self.updates };
        let rows = pool.execute(&[&channel.0.cast_signed(), &seq.cast_signed(), &update]).await?;
        ensure!(rows == 1, "PostgreSQL does not hold the update before {seq} of channel {}", channel.0);
        Ok(())
    }

    async fn save_revocations(&self, revocations: Revocations) -> Result<()> {
        let ids = Vec::from_iter(revocations.keys().map(|channel| channel.0.cast_signed()));
        let numbers = Vec::from_iter(revocations.values().map(|newest| newest.number.cast_signed()));
        let secrets = Vec::from_iter(revocations.values().map(|newest| &newest.secret.0[..]));
        self.revocations.execute(&[&ids, &numbers, &secrets]).await?;
        Ok(())
    }

    async fn read_back(&self) -> Result<Vec<u64>> {
        let rows = self.admins[0].query("SELECT seq FROM channels ORDER BY id", &[]).await?;
        Ok(rows.iter().map(|row| row.get::<_, i64>(0).cast_unsigned()).collect())
    }
}

/// Connections that each have one statement prepared. The last one used is used next, as it is warm.
struct Pool {
    idle: Mutex<Vec<(Client, Statement)>>,
    permits: Semaphore,
}

impl Pool {
    async fn connect(primary: &Address, tls: &MakeRustlsConnect, sql: &str, size: usize) -> Result<Self> {
        let mut idle = Vec::new();
        for _ in 0..size {
            let client = connect(primary, tls).await?;
            let statement = client.prepare(sql).await?;
            idle.push((client, statement));
        }
        Ok(Self { idle: Mutex::new(idle), permits: Semaphore::new(size) })
    }

    async fn execute(&self, parameters: &[&(dyn ToSql + Sync)]) -> Result<u64> {
        let _permit = self.permits.acquire().await?;
        let lease = Lease { connection: self.idle.lock().pop(), pool: self };
        let (client, statement) = lease.connection.as_ref().context("a permit stands for a connection")?;
        Ok(client.execute(statement, parameters).await?)
    }
}

/// Gives its connection back even when an overloaded run is cut short.
struct Lease<'a> {
    connection: Option<(Client, Statement)>,
    pool: &'a Pool,
}

impl Drop for Lease<'_> {
    fn drop(&mut self) {
        self.pool.idle.lock().extend(self.connection.take());
    }
}

async fn connect(address: &Address, tls: &MakeRustlsConnect) -> Result<Client> {
    let mut config = tokio_postgres::Config::new();
    config.host(&address.host).port(address.port).user(USER).dbname("postgres").ssl_mode(SslMode::Require);
    let (client, connection) = config.connect(tls.clone()).await?;
    tokio::spawn(connection);
    Ok(client)
}

fn tls(certificates: &Certificates) -> Result<MakeRustlsConnect> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(certificates.authority.as_bytes())?)?;
    let chain = vec![CertificateDer::from_pem_slice(certificates.certificate.as_bytes())?];
    let config =
        rustls::ClientConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()))
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, PrivateKeyDer::from_pem_slice(certificates.key.as_bytes())?)?;
    Ok(MakeRustlsConnect::new(config))
}
