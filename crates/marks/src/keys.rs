//! The bucket's keys, from AWS's variables or from a file in AWS's format.

use std::{
    env,
    path::{Path, PathBuf},
};

use configparser::ini::Ini;
use wire::{ClusterFile, ConfigError};

use crate::{Error, Result};

const TOKEN: &str = "AWS_SESSION_TOKEN";
const COMMENT: [char; 2] = ['#', ';'];

#[derive(Clone)]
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
            return Self::read(in_bundle, None);
        }
        if let Some(keys) = Self::from(|name| env::var(name).ok()) {
            return keys.checked(Path::new("AWS_ACCESS_KEY_ID"));
        }
        let shared =
            env::var_os("AWS_SHARED_CREDENTIALS_FILE").ok_or_else(|| Error::NoKeys(in_bundle.to_owned()))?;
        Self::read(shared.as_ref(), Some(env::var("AWS_PROFILE").as_deref().unwrap_or("default")))
    }

    /// With no profile named, it is the default or the only one.
    fn read(path: &Path, profile: Option<&str>) -> Result<Self> {
        let mut file = Ini::new();
        file.set_inline_comment_symbols(Some(&[]));
        // The parser's own words could quote a key.
        file.read(wire::read_secret(path)?).map_err(|_| refusal(path, "not a credentials file of AWS's"))?;
        let sections = file.sections();
        let profile = profile.unwrap_or(if let [only] = &sections[..] { only } else { "default" });
        let written =
            |name: &str| file.get(profile, name).or_else(|| file.get(profile, &format!("export {name}")));
        // A secret may begin with such a sign, but no token does.
        let is_comment = |name: &str, value: &str| name == TOKEN && value.starts_with(COMMENT);
        Self::from(|name| {
            written(name).filter(|value| !is_comment(name, value)).map(|value| bare(&value).to_owned())
        })
        .ok_or_else(|| Error::NoProfile { path: path.to_owned(), profile: profile.to_owned() })?
        .checked(path)
    }

    fn from(look_up: impl Fn(&str) -> Option<String>) -> Option<Self> {
        let value = |name| look_up(name).map(|text| text.trim().to_owned()).filter(|text| !text.is_empty());
        Some(Self {
            id: value("AWS_ACCESS_KEY_ID")?,
            secret: value("AWS_SECRET_ACCESS_KEY")?,
            token: value(TOKEN),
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

/// Without a comment and quotes. A key may have `#` or `;` in it, so a comment takes a space before it.
fn bare(value: &str) -> &str {
    let starts_comment = |&(at, _): &(usize, &str)| value[..at].ends_with(char::is_whitespace);
    let value =
        value.match_indices(COMMENT).find(starts_comment).map_or(value, |(at, _)| value[..at].trim_end());
    ['"', '\''].into_iter().find_map(|quote| value.strip_prefix(quote)?.strip_suffix(quote)).unwrap_or(value)
}

fn refusal(path: &Path, cause: &str) -> Error {
    ConfigError { path: path.to_owned(), cause: cause.to_owned() }.into()
}
