//! The certificate that a browser trusts a server's WebSocket port by. It comes from a public authority, which renews it
//! every few weeks, so the files are read again whenever they have changed.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::SystemTime;

use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::TlsAcceptor;

/// A chain of certificates and its key, each in a PEM file.
pub struct OuterCertificate {
    paths: [PathBuf; 2],
    current: Mutex<Current>,
}

/// The last files that could be used.
struct Current {
    modified: [Option<SystemTime>; 2],
    acceptor: TlsAcceptor,
    /// Why later ones could not. It is logged once.
    failure: Option<String>,
}

/// Files that are not a certificate and its key.
#[derive(Debug, thiserror::Error)]
#[error("cannot use {0}: {1}. Give a PEM file with the chain of certificates, and one with its private key")]
pub struct CertificateError(PathBuf, String);

impl OuterCertificate {
    /// Reads the files.
    pub fn open(chain: PathBuf, key: PathBuf) -> Result<Self, CertificateError> {
        let paths = [chain, key];
        let current = Current { modified: modified(&paths), acceptor: read(&paths)?, failure: None };
        Ok(Self { current: current.into(), paths })
    }

    pub(super) fn acceptor(&self) -> TlsAcceptor {
        let mut current = self.current.lock().unwrap_or_else(PoisonError::into_inner);
        let modified = modified(&self.paths);
        if modified != current.modified {
            // A renewal may have replaced only one of the files so far. And a failure can end with no change to their times.
            match read(&self.paths) {
                Ok(acceptor) => *current = Current { modified, acceptor, failure: None },
                Err(error) => {
                    if current.failure.replace(error.to_string()) != current.failure {
                        tracing::warn!(%error, "browsers are still shown the earlier certificate");
                    }
                }
            }
        }
        current.acceptor.clone()
    }
}

fn modified(paths: &[PathBuf; 2]) -> [Option<SystemTime>; 2] {
    paths.each_ref().map(|path| fs::metadata(path).and_then(|file| file.modified()).ok())
}

fn read([chain_path, key_path]: &[PathBuf; 2]) -> Result<TlsAcceptor, CertificateError> {
    let chain: Vec<_> = CertificateDer::pem_file_iter(chain_path)
        .and_then(Iterator::collect)
        .map_err(|error| unusable(chain_path, &error))?;
    if chain.is_empty() {
        return Err(unusable(chain_path, &"it has no certificate"));
    }
    let key = PrivateKeyDer::from_pem_file(key_path).map_err(|error| unusable(key_path, &error))?;
    let config = ServerConfig::builder_with_provider(seamline_link::provider())
        .with_safe_default_protocol_versions()
        .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
        .map_err(|error| unusable(key_path, &error))?;
    Ok(Arc::new(config).into())
}

fn unusable(path: &Path, reason: &dyn ToString) -> CertificateError {
    CertificateError(path.into(), reason.to_string())
}
