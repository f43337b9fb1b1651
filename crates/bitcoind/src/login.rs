//! Who the client says it is.

use std::{
    fmt, fs,
    path::{Path, PathBuf},
};

use crate::Error;

/// A file is read for every request, so that a change needs no restart.
#[derive(Clone)]
pub enum Login {
    Password {
        user: String,
        password: String,
    },
    PasswordFile {
        user: String,
        path: PathBuf,
    },
    /// Core writes a new one at each start.
    Cookie(PathBuf),
}

impl Login {
    /// A cookie comes first. With neither file the password is empty.
    pub fn from_files(user: String, password: Option<PathBuf>, cookie: Option<PathBuf>) -> Self {
        match (cookie, password) {
            (Some(path), _) => Self::Cookie(path),
            (None, Some(path)) => Self::PasswordFile { user, path },
            (None, None) => Self::Password { user, password: String::new() },
        }
    }

    pub(crate) fn user_and_password(&self) -> Result<(String, String), Error> {
        match self {
            Self::Password { user, password } => Ok((user.clone(), password.clone())),
            Self::PasswordFile { user, path } => Ok((user.clone(), read_line(path)?)),
            Self::Cookie(path) => {
                let line = read_line(path)?;
                let (user, password) = line
                    .trim_end()
                    .split_once(':')
                    .ok_or_else(|| unreadable(path, "it is not USER:PASSWORD"))?;
                Ok((user.to_owned(), password.to_owned()))
            }
        }
    }
}

fn read_line(path: &Path) -> Result<String, Error> {
    let bytes = fs::read(path).map_err(|cause| unreadable(path, cause))?;
    match encoding_rs::UTF_8.decode(&bytes) {
        (text, _, false) => Ok(text.trim_end_matches(['\r', '\n']).to_owned()),
        (_, encoding, true) => Err(unreadable(path, format!("it is not valid {}", encoding.name()))),
    }
}

fn unreadable(path: &Path, cause: impl ToString) -> Error {
    Error::LoginFile { path: path.to_owned(), cause: cause.to_string() }
}

impl fmt::Debug for Login {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Password { user, .. } | Self::PasswordFile { user, .. } => write!(f, "user {user:?}"),
            Self::Cookie(path) => write!(f, "cookie file {path:?}"),
        }
    }
}
