//! Reading certificates and keys, however a person has saved them on the way to a host.

use std::path::Path;

use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};

use crate::files::{ConfigError, read_text};

/// One read of a file, so that a renewal cannot fall between a certificate and its key.
///
/// The parser's errors quote the file, so none is passed on.
pub struct PemFile<'a> {
    path: &'a Path,
    pub text: String,
}

impl<'a> PemFile<'a> {
    pub fn read(path: &'a Path) -> Result<Self, ConfigError> {
        // Files that were joined may lack a line end between them, or have a byte order mark there.
        let text = read_text(path)?.replace('\u{feff}', "").replace("----------BEGIN", "-----\n-----BEGIN");
        Ok(Self { path, text: text.lines().flat_map(|line| [line.trim(), "\n"]).collect() })
    }

    /// At least one.
    pub(crate) fn certificates(&self) -> Result<Vec<CertificateDer<'static>>, ConfigError> {
        let all: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(self.text.as_bytes()).collect();
        all.ok().filter(|all| !all.is_empty()).ok_or_else(|| self.lacks("certificate"))
    }

    pub(crate) fn certificate(&self) -> Result<CertificateDer<'static>, ConfigError> {
        CertificateDer::from_pem_slice(self.text.as_bytes()).map_err(|_| self.lacks("certificate"))
    }

    pub(crate) fn key(&self) -> Result<PrivateKeyDer<'static>, ConfigError> {
        PrivateKeyDer::from_pem_slice(self.text.as_bytes()).map_err(|_| self.lacks("key"))
    }

    fn lacks(&self, what: &str) -> ConfigError {
        ConfigError::new(self.path, format!("holds no readable {what}"))
    }
}
