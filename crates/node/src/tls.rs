//! TLS configurations from the files that the settings name.

use std::fmt::Display;
use std::path::Path;
use std::sync::Arc;

use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, ServerConfig};
use rustls_platform_verifier::Verifier;

use crate::Halt;
use crate::settings::Tls;

const SUPPORTED: &str = "the default provider has the default protocol versions";

/// None for a node that serves plain HTTP.
pub(crate) fn server(tls: &Tls) -> Result<Option<Arc<ServerConfig>>, Halt> {
    let (Some(certificate), Some(key_file)) = (&tls.certificate, &tls.key) else {
        return Ok(None);
    };
    let chain = certificates("tls.certificate", certificate)?;
    let key = PrivateKeyDer::from_pem_file(key_file)
        .map_err(|error| unusable("tls.key", key_file, error))?;
    let config = ServerConfig::builder_with_provider(Arc::new(default_provider()))
        .with_safe_default_protocol_versions()
        .expect(SUPPORTED)
        .with_no_client_auth()
        .with_single_cert(chain, key)
        .map_err(|error| unusable("tls.key", key_file, error))?;
    Ok(Some(Arc::new(config)))
}

/// Trusts the system's authorities, and `tls.ca_certificate`.
pub(crate) fn client(tls: &Tls) -> Result<Arc<ClientConfig>, Halt> {
    let extra = match &tls.ca_certificate {
        Some(path) => certificates("tls.ca_certificate", path)?,
        None => Vec::new(),
    };
    let verifier =
        Verifier::new_with_extra_roots(extra, Arc::new(default_provider())).map_err(|error| {
            Halt::new(
                format!("cannot load the trusted certificates: {error}"),
                "name the authority's PEM certificate in `tls.ca_certificate`",
            )
        })?;
    // `dangerous` is how rustls takes any verifier but its own. This one checks as much.
    let builder = ClientConfig::builder_with_provider(Arc::new(default_provider()))
        .with_safe_default_protocol_versions()
        .expect(SUPPORTED)
        .dangerous();
    Ok(Arc::new(builder.with_custom_certificate_verifier(Arc::new(verifier)).with_no_client_auth()))
}

/// The PEM text of `tls.ca_certificate`.
pub(crate) fn authority(tls: &Tls) -> Result<Option<String>, Halt> {
    const SETTING: &str = "tls.ca_certificate";
    let Some(path) = &tls.ca_certificate else { return Ok(None) };
    certificates(SETTING, path)?;
    std::fs::read_to_string(path).map(Some).map_err(|error| unusable(SETTING, path, error))
}

fn certificates(setting: &str, path: &Path) -> Result<Vec<CertificateDer<'static>>, Halt> {
    let found: Vec<_> = CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .map_err(|error| unusable(setting, path, error))?;
    if found.is_empty() {
        return Err(unusable(setting, path, "it holds no certificate"));
    }
    Ok(found)
}

fn unusable(setting: &str, path: &Path, error: impl Display) -> Halt {
    Halt::new(
        format!("cannot use `{setting}` ({}): {error}", path.display()),
        "certificates and keys are PEM files, and a key has no password and matches its certificate",
    )
}
