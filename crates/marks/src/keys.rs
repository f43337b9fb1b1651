//! The bucket's keys, from AWS's variables or from a file in AWS's format.

use std::{
    env,
    path::{Path, PathBuf},
};

use configparser::ini::Ini;
use wire::{ClusterFile, ConfigError};

use crate::{Error, Result};

pub(crate) struct KeysFile {
    path: PathBuf,
    /// The cluster file names it, so no other keys may stand in for it.
    is_named: bool,
}

impl KeysFile {
    pub fn of(cluster: &ClusterFile, bundle: &Path) -> Self {
        Self { path: cluster.bucket_keys_in(bundle), is_named: cluster.bucket_keys_file.is_some() }
    }

    pub fn for_backups(bundle: &Path) -> Self {
        Self { path: bundle.join("backup-keys"), is_named: false }
    }
}

/// Not `Debug`, so that no log can show it.
pub(crate) struct Keys {
    pub id: String,
    pub secret: String,
    pub token: Option<String>,
}

impl Keys {
    /// The bundle's file comes first, then the variables, then the file that AWS_SHARED_CREDENTIALS_FILE names.
    pub fn find(KeysFile { path: in_bundle, is_named }: &KeysFile) -> Result<Self> {
        if *is_named || in_bundle.exists() {
            return Self::read(in_bundle, "default");
        }
        if let Some(keys) = Self::from(|name| env::var(name).ok()) {
            return keys.checked(Path::new("AWS_ACCESS_KEY_ID"));
        }
        let shared =
            env::var_os("AWS_SHARED_CREDENTIALS_FILE").ok_or_else(|| Error::NoKeys(in_bundle.to_owned()))?;
        Self::read(shared.as_ref(), env::var("AWS_PROFILE").as_deref().unwrap_or("default"))
    }

    fn read(path: &Path, profile: &str) -> Result<Self> {
        let mut file = Ini::new();
        // The parser's own words could quote a key.
        file.read(wire::read_secret(path)?).map_err(|_| refusal(path, "not a credentials file of AWS's"))?;
        Self::from(|name| file.get(profile, name))
            .ok_or_else(|| Error::NoKeys(path.to_owned()))?
            .checked(path)
    }

    fn from(look_up: impl Fn(&str) -> Option<String>) -> Option<Self> {
        let value = |name| look_up(name).map(|text| text.trim().to_owned()).filter(|text| !text.is_empty());
        Some(Self {
            id: value("AWS_ACCESS_KEY_ID")?,
            secret: value("AWS_SECRET_ACCESS_KEY")?,
            token: value("AWS_SESSION_TOKEN"),
        })
    }

    /// The library's own refusal would not say that a key is at fault.
    fn checked(self, source: &Path) -> Result<Self> {
        let fits = |text: &String| text.chars().all(|c| c.is_ascii_graphic());
        match fits(&self.id) && self.token.as_ref().is_none_or(fits) {
            true => Ok(self),
            false => Err(refusal(source, "a key has a space or a character that is not ASCII")),
        }
    }
}

fn refusal(path: &Path, cause: &str) -> Error {
    ConfigError { path: path.to_owned(), cause: cause.to_owned() }.into()
}
