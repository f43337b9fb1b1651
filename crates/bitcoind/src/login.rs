//! Who the client says it is.

use std::{fmt, fs, path::PathBuf};

use crate::Error;

#[derive(Clone)]
pub enum Login {
    Password {
        user: String,
        password: String,
    },
    /// Core's cookie file. Core writes a new one at each start, so it is read for every request.
    Cookie(PathBuf),
}

impl Login {
    pub(crate) fn user_and_password(&self) -> Result<(String, String), Error> {
        match self {
            Self::Password { user, password } => Ok((user.clone(), password.clone())),
            Self::Cookie(path) => {
                let failed = |cause| Error::Cookie { path: path.clone(), cause };
                let text = fs::read_to_string(path).map_err(|cause| failed(cause.to_string()))?;
                let parts = text.trim_end().split_once(':');
                let (user, password) = parts.ok_or_else(|| failed("it is not USER:PASSWORD".to_owned()))?;
                Ok((user.to_owned(), password.to_owned()))
            }
        }
    }
}

impl fmt::Debug for Login {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Password { user, .. } => write!(f, "user {user:?}"),
            Self::Cookie(path) => write!(f, "cookie file {path:?}"),
        }
    }
}
