//! Starts one tuned PostgreSQL server.

use std::ffi::OsString;
use std::os::unix::fs::chown;
use std::path::Path;
use std::process::Command;

use anyhow::Result;

use crate::certificates::{AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE, USER};
use crate::servers::{Address, SERVERS, Server, Site, wait_until};

/// PostgreSQL will not run as root.
const NOBODY: u32 = 65_534;

/// journal/comparison.md has what else was tried.
const SETTINGS: &[&str] = &[
    "synchronous_commit=on",
    "synchronous_standby_names=ANY 2 (*)",
    "fsync=on",
    "wal_sync_method=fdatasync",
    // Enough recycled log for a whole trace, so that no flush has to grow a file.
    "min_wal_size=1GB",
    "max_wal_size=4GB",
    "wal_buffers=64MB",
    // No checkpoint or vacuum falls inside a trace.
    "checkpoint_timeout=1d",
    "autovacuum=off",
    "shared_buffers=512MB",
    "max_connections=500",
    "jit=off",
    "ssl=on",
    // Leaves nothing outside the data folder.
    "unix_socket_directories=",
    "dynamic_shared_memory_type=mmap",
];

const ACCESS: &str = "hostssl all all all cert\nhostssl replication all all cert\n";

/// Starts server `index`. A standby first waits for the primary, and copies it.
pub async fn start(site: &Site, members: &[Address; SERVERS], index: usize) -> Result<Server> {
    let home = site.folder.join(format!("postgres{index}"));
    let data = home.join("data");
    site.certificates.write(&home)?;
    let is_root = rustix::process::geteuid().is_root();
    if is_root {
        for name in ["", AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE] {
            chown(home.join(name), Some(NOBODY), Some(NOBODY))?;
        }
    }
    let command = |program: &str, arguments: &[String]| -> Result<Vec<OsString>> {
        let as_nobody =
            ["setpriv", &format!("--reuid={NOBODY}"), &format!("--regid={NOBODY}"), "--clear-groups"];
        let mut words = Vec::from_iter(as_nobody.into_iter().filter(|_| is_root).map(OsString::from));
        words.extend([site.program(program)?, "-D".into(), data.clone().into()]);
        words.extend(arguments.iter().map(OsString::from));
        Ok(words)
    };

    if index == 0 {
        site.run(&command("initdb", &[format!("--username={USER}"), "--locale=C".into()])?)?;
        std::fs::write(data.join("pg_hba.conf"), ACCESS)?;
    } else {
        let source = format!("--dbname={}", replication_source(&members[0], &home));
        let copy =
            command("pg_basebackup", &[source, "--write-recovery-conf".into(), "--checkpoint=fast".into()])?;
        wait_until("the primary to be copied", async || site.run(&copy)).await?;
    }

    let address = members[index].resolve()?;
    let file = |name| home.join(name).display().to_string();
    let own = [
        format!("listen_addresses={}", address.ip()),
        format!("port={}", address.port()),
        format!("ssl_ca_file={}", file(AUTHORITY_FILE)),
        format!("ssl_cert_file={}", file(CERTIFICATE_FILE)),
        format!("ssl_key_file={}", file(KEY_FILE)),
    ];
    let settings =
        SETTINGS.iter().copied().chain(own.iter().chain(&site.tuning.postgres_setting).map(String::as_str));
    let flags = Vec::from_iter(settings.map(|setting| format!("--{setting}")));
    let mut server = site.spawn(&format!("postgres{index}"), &command("postgres", &flags)?)?;
    let words = command("pg_ctl", &["--mode=immediate".into(), "stop".into()])?;
    server.stop.insert(Command::new(&words[0])).args(&words[1..]);
    Ok(server)
}

fn replication_source(primary: &Address, certificates: &Path) -> String {
    let quoted = |text: &str| format!("'{}'", text.replace('\\', r"\\").replace('\'', r"\'"));
    let file = |name| quoted(&certificates.join(name).to_string_lossy());
    format!(
        "host={} port={} user={USER} sslmode=verify-full sslrootcert={} sslcert={} sslkey={}",
        quoted(&primary.host),
        primary.port,
        file(AUTHORITY_FILE),
        file(CERTIFICATE_FILE),
        file(KEY_FILE),
    )
}
