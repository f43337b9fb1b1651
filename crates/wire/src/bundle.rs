//! Bundles: the folder that each member runs from, holding only what that member needs.

use std::{
    fmt, fs,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use crate::{
    ClusterFile, ClusterId, IDENTITY_FILE, Identity, Member, ReplicaEntry, authority,
    files::{ConfigError, InFile, create_private_folder, read_text, write_private},
};

pub const CLUSTER_FILE: &str = "cluster.toml";
/// The birth that a client knows its cluster by.
pub const BIRTH_FILE: &str = "birth";
/// What that file holds in a new cluster's operator's bundle, until the first bootstrap.
pub const NO_BIRTH_YET: &str = "none yet";
pub const SEED_FILE: &str = "seed";

/// Creates a cluster with a new seed: under `dir`, a bundle named after each [`Member`], and `authority`.
///
/// Refuses a `dir` that already holds any of those, since replacing a seed loses every channel.
pub fn provision(layout: &ClusterFile, dir: &Path) -> Result<ClusterId, ConfigError> {
    provision_with_seed(layout, dir, SeedBytes(rand::random()))
}

/// The same around a seed that exists already.
pub fn provision_with_seed(
    layout: &ClusterFile,
    dir: &Path,
    SeedBytes(seed): SeedBytes,
) -> Result<ClusterId, ConfigError> {
    let text = layout.to_toml().in_file(&dir.join(CLUSTER_FILE))?;
    let names = Member::all().map(|member| member.to_string()).chain(["authority".to_owned()]);
    if let Some(taken) = names.map(|name| dir.join(name)).find(|path| path.exists()) {
        return Err(ConfigError::new(&taken, "already exists; a new cluster needs a new folder"));
    }
    let cluster = ClusterId::of_seed(&seed);
    create_private_folder(dir)?;
    authority::create(dir, cluster)?;
    for member in Member::all() {
        let bundle = dir.join(member.to_string());
        write_private(&bundle.join(CLUSTER_FILE), &text)?;
        if matches!(member, Member::Replica(_)) {
            write_private(&bundle.join(SEED_FILE), &(hex::encode(seed) + "\n"))?;
        }
        if member == Member::Operator {
            write_private(&bundle.join(BIRTH_FILE), &format!("{NO_BIRTH_YET}\n"))?;
        }
    }
    Ok(cluster)
}

/// The bundle of a node or an operator.
#[derive(Clone, Debug)]
pub struct ClientConfig {
    pub bundle: PathBuf,
    pub identity: Identity,
    pub cluster: ClusterFile,
    /// The least that the node forwards with. The cluster takes 36 for a node that states none.
    pub cltv_expiry_delta: Option<u16>,
    /// The folder in which a writer keeps the static backup of its channels. It is `backup` in the bundle unless set.
    pub backup: PathBuf,
}

impl ClientConfig {
    pub fn load(bundle: &Path) -> Result<Self, ConfigError> {
        let cluster = ClusterFile::load(&bundle.join(CLUSTER_FILE))?;
        let identity = Identity::load(bundle)?;
        if let Member::Replica(_) = identity.member {
            let cause = format!("this is {}'s bundle; use the node's or the operator's", identity.member);
            return Err(ConfigError::new(bundle, cause));
        }
        require_private(&bundle.join(IDENTITY_FILE))?;
        Ok(Self {
            bundle: bundle.to_owned(),
            identity,
            cluster,
            cltv_expiry_delta: None,
            backup: bundle.join("backup"),
        })
    }
}

/// The secret from which every channel key derives.
#[derive(Clone)]
pub struct SeedBytes(pub [u8; 32]);

impl SeedBytes {
    /// Reads the seed alone from a replica's bundle.
    pub fn load(bundle: &Path, cluster: ClusterId) -> Result<Self, ConfigError> {
        load_seed(&bundle.join(SEED_FILE), cluster)
    }
}

impl fmt::Debug for SeedBytes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("<secret>")
    }
}

/// How one replica reaches the chain.
#[derive(Clone)]
pub struct ChainAccess {
    pub url: String,
    pub user: String,
    /// Without one, the password is empty.
    pub password_file: Option<PathBuf>,
    /// If there is one, the user and the password come from it.
    pub cookie_file: Option<PathBuf>,
}

impl fmt::Debug for ChainAccess {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("ChainAccess")
            .field("url", &self.url)
            .field("user", &self.user)
            .finish_non_exhaustive()
    }
}

/// A replica's bundle, with every default filled in.
#[derive(Clone, Debug)]
pub struct ReplicaConfig {
    pub bundle: PathBuf,
    /// Where `cluster` was read from.
    pub cluster_file: PathBuf,
    pub index: u8,
    pub identity: Identity,
    pub cluster: ClusterFile,
    pub seed: SeedBytes,
    pub data: PathBuf,
    pub witness: PathBuf,
    pub durable_witness: PathBuf,
    pub chain: ChainAccess,
    /// The scripts of the fee wallets of the operator's clusters on this chain.
    pub siblings: Vec<crate::siblings::Sibling>,
}

impl ReplicaConfig {
    pub fn load(bundle: &Path) -> Result<Self, ConfigError> {
        Self::load_with(bundle, &bundle.join(CLUSTER_FILE))
    }

    /// With another cluster file than the bundle's, as a host's agent writes for each generation.
    pub fn load_with(bundle: &Path, cluster_file: &Path) -> Result<Self, ConfigError> {
        let cluster = ClusterFile::load(cluster_file)?;
        let identity = Identity::load(bundle)?;
        let Member::Replica(index) = identity.member else {
            return Err(ConfigError::new(
                bundle,
                format!("this is the {}'s bundle, not a replica's", identity.member),
            ));
        };
        require_private(&bundle.join(IDENTITY_FILE))?;
        let seed = SeedBytes::load(bundle, identity.cluster)?;

        let entry = &cluster.replicas[usize::from(index)];
        let first_address = || {
            ClusterFile::load(&bundle.join(CLUSTER_FILE))
                .map(|own| own.replicas[usize::from(index)].address.clone())
        };
        if entry.generation == 0 && entry.address != first_address()? {
            let cause =
                format!("replica {index} has another address than in its bundle, so it needs a generation");
            return Err(ConfigError::new(cluster_file, cause));
        }
        let data = entry.data_in(bundle);
        let default_witness = format!("/dev/shm/quorumwatch-{}-{}", identity.cluster, identity.member);
        let witness = bundle.join(entry.witness.as_deref().unwrap_or(Path::new(&default_witness)));
        let durable_witness = entry.durable_witness_in(bundle);
        let chain = entry.chain.as_ref().unwrap_or(&cluster.chain);
        let password_file = chain.password_file.as_ref().map(|file| bundle.join(file));
        // Only so that a bad file stops the start. Each request reads it again.
        password_file.as_deref().map(read_text).transpose()?;
        let chain = ChainAccess {
            url: chain.url.clone(),
            user: chain.user.clone().unwrap_or_else(|| identity.member.to_string()),
            password_file,
            cookie_file: chain.cookie_file.as_ref().map(|file| bundle.join(file)),
        };
        let siblings = crate::siblings::load(bundle, cluster.network)?;
        Ok(Self {
            bundle: bundle.to_owned(),
            cluster_file: cluster_file.to_owned(),
            siblings,
            index,
            identity,
            cluster,
            seed,
            data,
            witness,
            durable_witness,
            chain,
        })
    }

    /// This replica's table in the cluster file.
    pub fn entry(&self) -> &ReplicaEntry {
        &self.cluster.replicas[usize::from(self.index)]
    }

    /// What this process claims.
    pub fn placement(&self) -> quorum::Placement {
        match self.entry().generation {
            0 => quorum::Placement::default(),
            generation => quorum::Placement { generation, address: self.entry().address.to_string() },
        }
    }

    /// The host and port to bind.
    pub fn listen(&self) -> String {
        self.entry().listen.map_or_else(|| self.entry().address.to_string(), |address| address.to_string())
    }
}

fn load_seed(path: &Path, cluster: ClusterId) -> Result<SeedBytes, ConfigError> {
    let seed = hex::FromHex::from_hex(read_secret(path)?.trim());
    let seed = seed.map_err(|_| ConfigError::new(path, "a seed is 64 hexadecimal digits"))?;
    if ClusterId::of_seed(&seed) != cluster {
        return Err(ConfigError::new(
            path,
            format!("not the seed of cluster {cluster}, which the certificate names"),
        ));
    }
    Ok(SeedBytes(seed))
}

pub(crate) fn require_private(path: &Path) -> Result<(), ConfigError> {
    let mode = fs::metadata(path).in_file(path)?.permissions().mode() & 0o777;
    if mode & 0o007 != 0 {
        return Err(ConfigError::new(
            path,
            format!("mode {mode:03o} opens this secret to every user; chmod 600 it"),
        ));
    }
    Ok(())
}

pub fn read_secret(path: &Path) -> Result<String, ConfigError> {
    require_private(path).and_then(|()| read_text(path))
}
