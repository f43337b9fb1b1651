//! Reading and writing configuration files, with errors that name the file.

use std::{
    fmt::Display,
    fs::{self, DirBuilder, File},
    io::{self, Write},
    os::{
        fd::AsRawFd,
        unix::fs::{DirBuilderExt, MetadataExt, fchown},
    },
    path::{Path, PathBuf},
};

/// A configuration file that cannot be used, and why.
#[derive(Debug, thiserror::Error)]
#[error("{}: {cause}", path.display())]
pub struct ConfigError {
    pub path: PathBuf,
    pub cause: String,
}

impl ConfigError {
    pub(crate) fn new(path: &Path, cause: impl Display) -> Self {
        Self { path: path.to_owned(), cause: cause.to_string() }
    }
}

pub(crate) trait InFile<T> {
    fn in_file(self, path: &Path) -> Result<T, ConfigError>;
}

impl<T, E: Display> InFile<T> for Result<T, E> {
    fn in_file(self, path: &Path) -> Result<T, ConfigError> {
        self.map_err(|cause| ConfigError::new(path, cause))
    }
}

/// Reads a file that a person wrote: UTF-8, or UTF-16 where a byte order mark says so.
pub fn read_text(path: &Path) -> Result<String, ConfigError> {
    let bytes = fs::read(path).in_file(path)?;
    let (text, encoding, damaged) = encoding_rs::UTF_8.decode(&bytes);
    if damaged {
        let line = 1 + text.lines().take_while(|line| !line.contains(char::REPLACEMENT_CHARACTER)).count();
        let cause = format!("line {line}: not valid {}; save the file as UTF-8", encoding.name());
        return Err(ConfigError::new(path, cause));
    }
    // A lone carriage return ends a line too, or a comment could swallow the lines after it.
    Ok(text.replace("\r\n", "\n").replace('\r', "\n"))
}

/// Says at which line of a file's text the cause lies.
pub fn at_line(text: &str, offset: usize, cause: &str) -> String {
    let line = 1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
    // The cause can quote a key, which must not steer the terminal.
    let printable = cause.replace(|c: char| c.is_control(), "\u{fffd}");
    format!("line {line}: {printable}")
}

/// Gives what root has just made to the owner of the file that it replaces, or else of its folder. The service could
/// not read it otherwise.
pub fn inherit_owner(new: &File, replaces: Option<&Path>) -> io::Result<()> {
    if new.metadata()?.uid() != 0 {
        return Ok(());
    }
    // Where it really lies, so that a link wins nobody a file of root's.
    let real = fs::read_link(format!("/proc/self/fd/{}", new.as_raw_fd()))?;
    let model = fs::metadata(replaces.filter(|old| old.exists()).or(real.parent()).unwrap_or(&real))?;
    if model.uid() != 0 {
        fchown(new, Some(model.uid()), Some(model.gid()))?;
    }
    Ok(())
}

pub fn create_private_folder(path: &Path) -> Result<(), ConfigError> {
    let create = || {
        let absolute = std::path::absolute(path)?;
        let missing = Vec::from_iter(absolute.ancestors().take_while(|folder| !folder.exists()));
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        missing.iter().rev().try_for_each(|new| inherit_owner(&File::open(new)?, None))
    };
    create().in_file(path)
}

/// Writes a file with mode 0600, durably and in one step, so that a running process never reads half of it.
pub fn write_private(path: &Path, contents: &str) -> Result<(), ConfigError> {
    let write = || {
        let absolute = std::path::absolute(path)?;
        let folder = absolute.parent().unwrap_or(&absolute);
        let mut file = tempfile::NamedTempFile::new_in(folder)?;
        inherit_owner(file.as_file(), Some(path))?;
        file.write_all(contents.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        File::open(folder)?.sync_all()
    };
    write().in_file(path)
}
