//! Where a setting points once the environment has had its say. Nothing else reads AWS's endpoint or region.

use std::{env, path::Path};

use wire::{BucketUrl, ClusterFile, Marks};

const DEFAULT_REGION: &str = "us-east-1";

#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("{0} must be {1}")]
pub struct BadVariable(&'static str, &'static str);

/// A bucket comes with its server and its region spelled out, and a folder with its whole path.
pub(crate) fn of_marks(cluster: &ClusterFile, bundle: &Path) -> Result<Option<Marks>, BadVariable> {
    let spell_out = |marks| match marks {
        Marks::Bucket(url) => of_bucket(&url).map(Marks::Bucket),
        Marks::Folder(folder) => Ok(Marks::Folder(std::path::absolute(&folder).unwrap_or(folder))),
        Marks::Operator => Ok(marks),
    };
    cluster.marks_in(bundle).map(spell_out).transpose()
}

/// No environment changes what the result means.
pub(crate) fn of_bucket(url: &BucketUrl) -> Result<BucketUrl, BadVariable> {
    let variable = |name| env::var(name).ok().filter(|value| !value.is_empty());
    let region = url.region.clone().or_else(|| variable("AWS_REGION"));
    let region = region.as_deref().unwrap_or(DEFAULT_REGION);
    if !region.chars().all(|c| c.is_ascii_alphanumeric() || "._-".contains(c)) {
        return Err(BadVariable("AWS_REGION", "a region's name, such as eu-west-1"));
    }
    let endpoint = url.endpoint.clone().or_else(|| variable("AWS_ENDPOINT_URL"));
    url.at(&endpoint.unwrap_or_else(|| aws_in(region)), region).ok_or(BadVariable(
        "AWS_ENDPOINT_URL",
        "a URL that begins with https:// or http://, with no keys in it",
    ))
}

pub(crate) fn is_on_aws(url: &BucketUrl) -> bool {
    url.endpoint.as_ref().is_some_and(|endpoint| endpoint.ends_with(".amazonaws.com"))
}

fn aws_in(region: &str) -> String {
    format!("https://s3.{region}.amazonaws.com")
}
