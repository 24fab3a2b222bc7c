//! The certificates in the files that the settings name.

use std::fmt::Display;
use std::path::Path;

use base64::prelude::{BASE64_STANDARD, Engine};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use crate::{Halt, Tls};

/// The certificates in `tls.ca_certificate`, as PEM. The file may hold a key too, which stays there.
pub fn authority(tls: &Tls) -> Result<Option<String>, Halt> {
    let Some(path) = &tls.ca_certificate else { return Ok(None) };
    let section = |certificate: CertificateDer| {
        let text = BASE64_STANDARD.encode(certificate);
        let lines: Vec<_> = text.as_bytes().chunks(64).map(String::from_utf8_lossy).collect();
        format!("-----BEGIN CERTIFICATE-----\n{}\n-----END CERTIFICATE-----\n", lines.join("\n"))
    };
    Ok(Some(certificates("tls.ca_certificate", path)?.into_iter().map(section).collect()))
}

/// Has this process's clients of the store trust `tls.ca_certificate`.
pub fn trust_for_store(tls: &Tls) -> Result<(), Halt> {
    authority(tls)?.map_or(Ok(()), |pem| Ok(rebundle_s3::trust(&pem)?))
}

pub fn certificates(setting: &str, path: &Path) -> Result<Vec<CertificateDer<'static>>, Halt> {
    let found: Vec<_> = CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .map_err(|error| unusable(setting, path, error))?;
    if found.is_empty() {
        return Err(unusable(setting, path, "it holds no certificate"));
    }
    Ok(found)
}

pub fn unusable(setting: &str, path: &Path, error: impl Display) -> Halt {
    Halt::new(
        format!("cannot use `{setting}` ({}): {error}", path.display()),
        "certificates and keys are PEM files, and a key has no password and matches its certificate",
    )
}
