//! Where the cluster file says that the replicas keep their marks.

use std::{
    fmt,
    net::IpAddr,
    path::{Path, PathBuf},
    str::FromStr,
};

use bitcoin::Network;
use serde::{Deserialize, Serialize};
use url::Url;

use crate::{ClusterFile, REPLICAS};

const KEYS_FILE: &str = "bucket-keys";
const BESIDE_THE_BUNDLES: &str = "../marks";
/// The option that holds an endpoint's own path, which in the URL's path would pass for the bucket.
const UNDER: &str = "under";
const FORMS: &str = "marks is a bucket such as \"s3://BUCKET/PREFIX?region=eu-west-1\" or \
                     \"https://HOST/BUCKET/PREFIX\", a folder that begins with / or a dot, or \"operator\"";
const BUCKET_FORMS: &str =
    "a bucket is written \"s3://BUCKET/PREFIX?region=eu-west-1\" or \"https://HOST/BUCKET/PREFIX\"";

/// The memory outside the five machines, which tells a blackout from a rollback.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Marks {
    /// Each blackout waits for `attest`.
    Operator,
    Bucket(BucketUrl),
    /// Relative to the bundle.
    Folder(PathBuf),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct BucketUrl {
    written: String,
    /// `None` for AWS itself.
    pub endpoint: Option<String>,
    pub bucket: String,
    pub prefix: String,
    pub region: Option<String>,
}

impl FromStr for Marks {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.trim() {
            "operator" => Ok(Self::Operator),
            folder if folder.starts_with(['/', '.']) => Ok(Self::Folder(folder.into())),
            url => url.parse().map(Self::Bucket),
        }
    }
}

impl FromStr for BucketUrl {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let url = Url::parse(text).map_err(|_| FORMS)?;
        if !url.username().is_empty() || url.password().is_some() {
            return Err("every host gets this file, so keep the bucket's keys out of the URL");
        }
        let mut steps = url.path().split('/').filter(|step| !step.is_empty());
        let (mut endpoint, bucket) = match url.scheme() {
            "s3" if url.port().is_none() => (None, url.host_str()),
            "http" | "https" => (Some(url.origin().ascii_serialization()), steps.next()),
            _ => return Err(FORMS),
        };
        let (bucket, prefix) = (bucket.ok_or(FORMS)?.to_owned(), Vec::from_iter(steps).join("/"));
        let mut options = Vec::from_iter(url.query_pairs());
        let is_path = |text: &str| text.starts_with('/') && text.chars().all(|c| c.is_ascii_graphic());
        if let Some(endpoint) = &mut endpoint
            && let Some((_, path)) = options.pop_if(|(key, path)| key == UNDER && is_path(path))
        {
            endpoint.push_str(&path);
        }
        let region = match options.as_slice() {
            [] => None,
            [(key, region)] if key == "region" && !region.is_empty() => Some(region.to_string()),
            _ => return Err("the only option of a bucket's URL is ?region="),
        };
        let is_plain = |text: &String| text.chars().all(|c| c.is_ascii_alphanumeric() || "/._-".contains(c));
        if url.fragment().is_some() || ![&bucket, &prefix].into_iter().chain(&region).all(is_plain) {
            return Err("a bucket, its prefix and its region are spelled with letters, digits and / . _ -");
        }
        Ok(Self { written: text.to_owned(), endpoint, bucket, prefix, region })
    }
}

impl BucketUrl {
    /// Whether one of these separate machines runs the bucket, so that its image would take the marks along.
    pub fn is_on_one_of(&self, hosts: &[&str]) -> bool {
        let endpoint = self.endpoint.as_deref().and_then(|endpoint| Url::parse(endpoint).ok());
        let is_ours = |host| is_own(host) || hosts.iter().any(|ours| ours.eq_ignore_ascii_case(host));
        !are_one_machine(hosts) && endpoint.as_ref().and_then(Url::host_str).is_some_and(is_ours)
    }

    /// The same bucket and prefix on that server. `None` unless that is a plain URL of HTTP's.
    ///
    /// The result is parsed from its own text, so a note or a status that holds the text gives the same place back.
    pub fn at(&self, endpoint: &str, region: &str) -> Option<Self> {
        let server = Url::parse(endpoint).ok().filter(|url| url.query().or(url.fragment()).is_none())?;
        let mut url = server.clone();
        url.set_path(&format!("/{}/{}", self.bucket, self.prefix));
        let under = Some((UNDER, server.path().trim_end_matches('/'))).filter(|(_, path)| !path.is_empty());
        url.query_pairs_mut().append_pair("region", region).extend_pairs(under);
        let place: Self = url.as_str().replace("%2F", "/").parse().ok()?;
        (place.endpoint.is_some() && (&place.bucket, &place.prefix) == (&self.bucket, &self.prefix))
            .then_some(place)
    }
}

impl fmt::Display for Marks {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Operator => f.write_str("operator"),
            Self::Bucket(url) => f.write_str(&url.written),
            Self::Folder(path) => path.display().fmt(f),
        }
    }
}

impl TryFrom<String> for BucketUrl {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.trim().parse().map_err(|cause| if cause == FORMS { BUCKET_FORMS } else { cause })
    }
}

impl From<BucketUrl> for String {
    fn from(url: BucketUrl) -> Self {
        url.written
    }
}

impl TryFrom<String> for Marks {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<Marks> for String {
    fn from(marks: Marks) -> Self {
        marks.to_string()
    }
}

impl ClusterFile {
    /// Where the member with that bundle keeps its marks. Off mainnet, a cluster on one machine has a folder unasked.
    pub fn marks_in(&self, bundle: &Path) -> Option<Marks> {
        let unasked = self.network != Network::Bitcoin && are_one_machine(&self.hosts());
        match self.marks.clone().or_else(|| unasked.then(|| Marks::Folder(BESIDE_THE_BUNDLES.into())))? {
            Marks::Folder(folder) => Some(Marks::Folder(bundle.join(folder))),
            marks => Some(marks),
        }
    }

    pub fn bucket_keys_in(&self, bundle: &Path) -> PathBuf {
        bundle.join(self.bucket_keys_file.as_deref().unwrap_or(Path::new(KEYS_FILE)))
    }

    pub fn hosts(&self) -> [&str; REPLICAS] {
        self.replicas.each_ref().map(|entry| entry.address.host())
    }
}

fn are_one_machine(hosts: &[&str]) -> bool {
    hosts.iter().copied().all(is_own) || hosts.iter().all(|host| *host == hosts[0])
}

pub(crate) fn is_own(host: &str) -> bool {
    let ip = host.trim_matches(['[', ']']).parse::<IpAddr>();
    host == "localhost" || ip.is_ok_and(|ip| ip.is_loopback() || ip.is_unspecified())
}
