//! TLS configurations from the files that the settings name.

use std::sync::Arc;
use std::time::Duration;

use rustls::CertificateError::{Expired, ExpiredContext};
use rustls::Error::InvalidCertificate;
use rustls::client::verify_server_cert_signed_by_trust_anchor;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use rustls_platform_verifier::Verifier;

use crate::settings::Tls;
use crate::settings::pem::{certificates, unusable};
use crate::{Ended, Halt};

const SUPPORTED: &str = "the default provider has the default protocol versions";
/// The clock may be set, so no single sleep would do.
const EXPIRY_PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) struct Server {
    pub config: Arc<ServerConfig>,
    chain: Arc<Chain>,
}

/// What a node presents, with the authorities that its peers trust.
struct Chain {
    certificates: Vec<CertificateDer<'static>>,
    roots: RootCertStore,
    /// Without `tls.ca_certificate`, clients may trust an authority that this node does not know.
    knows_authority: bool,
}

impl Chain {
    /// Nobody could reach a node with such a chain, and it would still hold its role. It is verified
    /// as a client would, since it may also hold an expired certificate that no client needs.
    fn has_expired(&self) -> bool {
        let (others, now) = (&self.certificates[1..], UnixTime::now());
        if !is_expiry(&self.verify(&self.roots, others, now)) {
            return false;
        }
        // Above its own issuer, any certificate may be one that cross-signs the clients' authority.
        self.knows_authority || self.once_led_to_a_root(now) || !self.has_sound_issuer(now)
    }

    fn once_led_to_a_root(&self, mut time: UnixTime) -> bool {
        loop {
            match self.verify(&self.roots, &self.certificates[1..], time) {
                Err(InvalidCertificate(ExpiredContext { not_after, .. })) => time = not_after,
                verdict => return verdict.is_ok(),
            }
        }
    }

    fn has_sound_issuer(&self, now: UnixTime) -> bool {
        self.certificates[1..].chunks(1).any(|issuer| {
            // A root's dates are not checked, and an intermediate's only if it is on the way.
            let mut as_root = RootCertStore::empty();
            as_root.add_parsable_certificates(issuer.iter().cloned());
            self.verify(&as_root, &[], now).is_ok()
                && !is_expiry(&self.verify(&RootCertStore::empty(), issuer, now))
        })
    }

    /// A certificate's dates are checked before its issuer is looked for.
    fn verify(
        &self,
        roots: &RootCertStore,
        others: &[CertificateDer],
        time: UnixTime,
    ) -> Result<(), rustls::Error> {
        let own = ParsedCertificate::try_from(&self.certificates[0])?;
        let algorithms = default_provider().signature_verification_algorithms.all;
        verify_server_cert_signed_by_trust_anchor(&own, roots, others, time, algorithms)
    }
}

fn is_expiry(verdict: &Result<(), rustls::Error>) -> bool {
    matches!(verdict, Err(InvalidCertificate(Expired | ExpiredContext { .. })))
}

/// Returns once the chain that a node serves has expired. The node then starts again, with
/// one that has been renewed, or halts.
pub(crate) async fn expiry(server: Option<Server>) -> Ended {
    let Some(Server { chain, .. }) = server else { return std::future::pending().await };
    while !chain.has_expired() {
        tokio::time::sleep(EXPIRY_PAUSE).await;
    }
    Ended::Deposed("its `tls.certificate` has expired".into())
}

/// None for a node that serves plain HTTP.
pub(crate) fn server(tls: &Tls) -> Result<Option<Server>, Halt> {
    let (Some(certificate), Some(key_file)) = (&tls.certificate, &tls.key) else {
        return Ok(None);
    };
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    roots.add_parsable_certificates(own_authorities(tls)?);
    let certificates = certificates("tls.certificate", certificate)?;
    let chain =
        Arc::new(Chain { certificates, roots, knows_authority: tls.ca_certificate.is_some() });
    if chain.has_expired() {
        let message = format!("`tls.certificate` ({}) has expired", certificate.display());
        return Err(Halt::new(
            message,
            "renew it and its intermediates, take out any that clients do not need, or set this \
             machine's clock",
        ));
    }
    let key = PrivateKeyDer::from_pem_file(key_file)
        .map_err(|error| unusable("tls.key", key_file, error))?;
    let config = ServerConfig::builder_with_provider(Arc::new(default_provider()))
        .with_safe_default_protocol_versions()
        .expect(SUPPORTED)
        .with_no_client_auth()
        .with_single_cert(chain.certificates.clone(), key)
        .map_err(|error| unusable("tls.key", key_file, error))?;
    Ok(Some(Server { config: Arc::new(config), chain }))
}

fn own_authorities(tls: &Tls) -> Result<Vec<CertificateDer<'static>>, Halt> {
    tls.ca_certificate.as_ref().map_or(Ok(Vec::new()), |it| certificates("tls.ca_certificate", it))
}

/// Trusts the system's authorities, and `tls.ca_certificate`.
pub(crate) fn client(tls: &Tls) -> Result<Arc<ClientConfig>, Halt> {
    let extra = own_authorities(tls)?;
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
