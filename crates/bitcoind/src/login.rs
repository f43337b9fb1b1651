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
                let (user, password) =
                    line.split_once(':').ok_or_else(|| unreadable(path, "it is not USER:PASSWORD"))?;
                Ok((user.to_owned(), password.to_owned()))
            }
        }
    }
}

fn read_line(path: &Path) -> Result<String, Error> {
    let bytes = fs::read(path).map_err(|cause| unreadable(path, cause))?;
    match encoding_rs::UTF_8.decode(&bytes) {
        (text, _, false) => {
            let mut lines = text.split(['\r', '\n']).filter(|line| !line.trim().is_empty());
            match (lines.next(), lines.next()) {
                (only, None) => Ok(only.unwrap_or_default().trim_end().to_owned()),
                _ => Err(unreadable(path, "it has more than one line")),
            }
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_password_is_the_one_line_that_is_not_blank() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let read = |text: &str| fs::write(&file, text).map(|()| read_line(file.path())).unwrap();
        for text in ["a b", "a b \t\n", "a b\n  \n", "\u{feff}\r\na b\r\n\t\r\n"] {
            assert_eq!(read(text).unwrap(), "a b");
        }
        assert!(read("old\nnew\n").unwrap_err().to_string().contains("more than one line"));
    }
}
