use std::{fs, os::unix::fs::PermissionsExt, path::Path};

use quorumwatch_wire::{ClientConfig, ClusterFile, Member, ReplicaConfig, provision};

const SAMPLE: &str = include_str!("cluster.toml");

fn load(bytes: impl AsRef<[u8]>) -> Result<ClusterFile, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, bytes).unwrap();
    ClusterFile::load(file.path()).map_err(|error| error.cause)
}

fn provisioned() -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    provision(&load(SAMPLE).unwrap(), dir.path()).unwrap();
    dir
}

fn names_in(folder: &Path) -> Vec<String> {
    let mut names: Vec<_> = fs::read_dir(folder)
        .unwrap()
        .map(|entry| entry.unwrap().file_name().into_string().unwrap())
        .collect();
    names.sort();
    names
}

#[test]
fn the_cluster_file_reads_the_same_however_it_was_saved() {
    let expected = load(SAMPLE).unwrap();
    assert_eq!(expected.replicas[4].address.as_str(), "qw4.example:9750");
    let windows = format!("\u{feff}{}", SAMPLE.replace('\n', "\r\n"));
    let utf16: Vec<u8> = windows.encode_utf16().flat_map(u16::to_le_bytes).collect();
    let typed = SAMPLE.replace(" = ", "\t=").replace('\n', "  \n\n ").replace("\"b\"", "' b '");
    for bytes in [windows.into_bytes(), utf16, typed.into_bytes(), expected.to_toml().unwrap().into_bytes()] {
        assert_eq!(load(bytes).unwrap(), expected);
    }
}

#[test]
fn a_mistake_is_reported_with_its_line_and_cause() {
    for (right, wrong, line, cause) in [
        ("version = 1", "version = 2", 1, "reads version 1, not 2"),
        ("\"regtest\"", "\"bitcoin\"", 3, "not an address on bitcoin"),
        ("bcrt1qw", "bcrt1qq", 3, "not a Bitcoin address"),
        ("http://127", "127", 6, "expected a URL"),
        ("http://127", "http://me:hunter2@127", 6, "keep credentials out"),
        ("listen =", "lisen =", 11, "unknown field `lisen`"),
        ("qw1.example:9750", "qw1.example", 16, "not a host and port"),
        ("qw1.example:9750", "QW0.example:9750", 15, "replicas 0 and 1 have the same address"),
        ("zone = \"c\"", "zone = \" A\"", 27, "gives zone \"a\" a majority"),
        ("zone = \"c\"", "zone = \"\"", 27, "empty zone"),
        ("zone = \"c\"", "", 27, "missing field `zone`"),
        ("[[replica]]\naddress = \"qw4.example:9750\"\nzone = \"c\"", "", 23, "5 [[replica]] tables, not 4"),
    ] {
        let error = load(SAMPLE.replace(right, wrong)).unwrap_err();
        assert!(error.starts_with(&format!("line {line}: ")) && error.contains(cause), "{wrong}: {error}");
        assert!(!error.contains("hunter2"));
    }
    assert!(load(b"version = 1\n# caf\xe9\n").unwrap_err().starts_with("line 2: not valid UTF-8"));
}

#[test]
fn a_bundle_holds_only_what_its_host_needs_and_is_private() {
    let dir = provisioned();
    let authority = fs::read_to_string(dir.path().join("authority/current.pem")).unwrap();
    let authority_key = authority.split("BEGIN PRIVATE KEY").nth(1).unwrap();
    for member in Member::all() {
        let bundle = dir.path().join(member.to_string());
        let expected: &[&str] = match member {
            Member::Replica(_) => &["cluster.toml", "identity.pem", "seed", "trusted.pem"],
            Member::Operator => &["birth", "cluster.toml", "identity.pem", "trusted.pem"],
            _ => &["cluster.toml", "identity.pem", "trusted.pem"],
        };
        assert_eq!(names_in(&bundle), expected);
        assert_eq!(fs::metadata(&bundle).unwrap().permissions().mode() & 0o777, 0o700);
        for file in expected.iter().map(|name| bundle.join(name)) {
            assert_eq!(fs::metadata(&file).unwrap().permissions().mode() & 0o777, 0o600);
            assert!(!fs::read_to_string(&file).unwrap().contains(authority_key));
        }
    }
}

#[test]
fn a_replica_takes_its_own_settings_or_the_defaults() {
    let dir = provisioned();
    let [first, second] =
        ["replica0", "replica1"].map(|name| ReplicaConfig::load(&dir.path().join(name)).unwrap());
    assert_eq!((first.listen(), second.listen()), ("0.0.0.0:9750".into(), "qw1.example:9750".into()));
    assert_eq!(
        (&*first.data, &*first.witness),
        (Path::new("/srv/quorumwatch"), Path::new("/run/quorumwatch"))
    );
    assert_eq!(second.data, dir.path().join("replica1/data"));
    assert_eq!((second.index, second.chain.user.as_str()), (1, "replica1"));
    assert!(!format!("{first:?}").contains(&format!("{:?}", first.seed.0)));
}

#[test]
fn a_cookie_file_need_not_exist_yet_and_excludes_a_password() {
    let with = |lines: &str| load(SAMPLE.replacen("[chain]\n", &format!("[chain]\n{lines}\n"), 1));
    let dir = tempfile::tempdir().unwrap();
    provision(&with("cookie_file = 'core/.cookie'").unwrap(), dir.path()).unwrap();
    let config = ReplicaConfig::load(&dir.path().join("replica1")).unwrap();
    assert_eq!(config.chain.cookie_file, Some(dir.path().join("replica1/core/.cookie")));
    for other in ["user = 'me'", "password_file = 'p'"] {
        assert!(with(&format!("cookie_file = 'c'\n{other}")).unwrap_err().contains("one or the other"));
    }
    assert!(!load(SAMPLE).unwrap().to_toml().unwrap().contains("cookie"), "0.1.0 refuses the key");
}

#[test]
fn a_bundle_that_does_not_fit_is_refused() {
    let (dir, other) = (provisioned(), provisioned());
    let refusal = |name| ReplicaConfig::load(&dir.path().join(name)).unwrap_err().to_string();
    assert!(refusal("node").contains("not a replica's"));
    assert!(
        ClientConfig::load(&dir.path().join("replica0")).unwrap_err().cause.contains("replica0's bundle")
    );

    fs::copy(other.path().join("replica0/seed"), dir.path().join("replica0/seed")).unwrap();
    assert!(refusal("replica0").contains("not the seed of cluster"));
    fs::set_permissions(dir.path().join("replica1/seed"), fs::Permissions::from_mode(0o644)).unwrap();
    assert!(refusal("replica1").contains("chmod 600"));
}

#[test]
fn provisioning_never_replaces_a_seed() {
    let dir = provisioned();
    let seed = fs::read(dir.path().join("replica0/seed")).unwrap();
    assert!(provision(&load(SAMPLE).unwrap(), dir.path()).unwrap_err().cause.contains("already exists"));
    assert_eq!(fs::read(dir.path().join("replica0/seed")).unwrap(), seed);
}

#[test]
fn the_promised_mass_close_has_defaults_and_a_bounded_rate() {
    let with = |line: &str| load(format!("{SAMPLE}\n[mass_close]\n{line}\n"));
    let file = with("feerate_sat_vb = 50").unwrap();
    assert_eq!((file.mass_close.channels, file.mass_close.feerate_sat_vb), (10_000, 50));
    assert_eq!(load(file.to_toml().unwrap()).unwrap(), file);
    for rate in [0, 2_000] {
        assert!(with(&format!("feerate_sat_vb = {rate}")).unwrap_err().contains("over 0 and under 2000"));
    }
    assert!(with("closes = 5").unwrap_err().contains("unknown field `closes`"));
}
