//! TLS 1.3 configurations in which a raw Ed25519 public key replaces the certificate chain.
//!
//! The node key signs both protocol statements and TLS handshakes. The two cannot be confused: a
//! TLS 1.3 signature covers a message that starts with 64 bytes of 0x20 (RFC 8446, section 4.4.3).

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs};
use rustls::pki_types::{CertificateDer, ServerName, SubjectPublicKeyInfoDer, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, SignatureScheme,
};
use veract_protocol::{PublicKey, SecretKey};

use crate::entropy::{OperatingSystemRandom, X25519Group};

/// DER prefix of an Ed25519 `SubjectPublicKeyInfo` (RFC 8410, section 4).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
/// DER prefix of an Ed25519 PKCS #8 private key (RFC 8410, section 7).
const SECRET_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// The handshake error for a server that presents another key than the expected one.
pub(crate) const UNEXPECTED_KEY: Error =
    Error::InvalidCertificate(CertificateError::ApplicationVerificationFailure);

/// Builds the configuration for dialing the holder of `server_key`, anonymously if `key` is `None`.
pub(crate) fn build_client_config(
    key: Option<&Arc<CertifiedKey>>,
    server_key: PublicKey,
) -> Arc<ClientConfig> {
    let provider = build_provider();
    let verifier = KeyVerifier::new(&provider, Some(server_key));
    let builder = ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider supports TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(verifier);
    let mut config = builder.with_client_cert_resolver(match key {
        Some(key) => Arc::new(AlwaysResolvesClientRawPublicKeys::new(key.clone())),
        None => Arc::new(AnonymousClient),
    });
    config.resumption = Resumption::disabled();
    config.enable_sni = false;
    Arc::new(config)
}

/// Builds the listening configuration. It accepts anonymous peers and peers that prove possession
/// of any key; the caller looks that key up in the registry.
pub(crate) fn build_server_config(key: Arc<CertifiedKey>) -> Arc<ServerConfig> {
    let provider = build_provider();
    let verifier = KeyVerifier::new(&provider, None);
    let mut config = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider supports TLS 1.3")
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
    config.send_tls13_tickets = 0;
    Arc::new(config)
}

/// Converts a node key to the form in which rustls signs with it.
pub(crate) fn convert_secret_key(key: &SecretKey) -> Arc<CertifiedKey> {
    let secret_der = [SECRET_KEY_PREFIX, &key.to_seed()].concat();
    let signer =
        aws_lc_rs::sign::any_eddsa_type(&secret_der.into()).expect("every seed is a valid key");
    let public_der = [PUBLIC_KEY_PREFIX, key.public_key().0.as_slice()].concat();
    Arc::new(CertifiedKey::new(vec![public_der.into()], signer))
}

/// Extracts the Ed25519 key from a `SubjectPublicKeyInfo`.
pub(crate) fn parse_public_key(der: &[u8]) -> Result<PublicKey, Error> {
    let bytes = der.strip_prefix(PUBLIC_KEY_PREFIX).and_then(|bytes| bytes.try_into().ok());
    bytes.map(PublicKey).ok_or(Error::InvalidCertificate(CertificateError::BadEncoding))
}

/// All traffic is public data, so it needs no post-quantum secrecy.
fn build_provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![&X25519Group],
        secure_random: &OperatingSystemRandom,
        ..aws_lc_rs::default_provider()
    })
}

/// Negotiates raw public keys, as the server requires, and then presents none.
#[derive(Debug)]
struct AnonymousClient;

impl rustls::client::ResolvesClientCert for AnonymousClient {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        None
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }

    fn has_certs(&self) -> bool {
        false
    }
}

/// Checks that the peer holds the key that it presents, and that it is `expected_key` if set.
#[derive(Debug)]
struct KeyVerifier {
    expected_key: Option<PublicKey>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl KeyVerifier {
    fn new(provider: &CryptoProvider, expected_key: Option<PublicKey>) -> Arc<Self> {
        Arc::new(Self { expected_key, algorithms: provider.signature_verification_algorithms })
    }

    fn check_key(&self, der: &CertificateDer<'_>) -> Result<(), Error> {
        let key = parse_public_key(der)?;
        if self.expected_key.is_some_and(|expected_key| expected_key != key) {
            return Err(UNEXPECTED_KEY);
        }
        Ok(())
    }
}

/// The methods that the client and server verifier traits have in common.
macro_rules! implement_signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let key = SubjectPublicKeyInfoDer::from(key.as_ref());
            rustls::crypto::verify_tls13_signature_with_raw_key(
                message,
                &key,
                signature,
                &self.algorithms,
            )
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for KeyVerifier {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check_key(key).map(|()| ServerCertVerified::assertion())
    }

    implement_signature_checks!();
}

impl ClientCertVerifier for KeyVerifier {
    fn client_auth_mandatory(&self) -> bool {
        false
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_key(key).map(|()| ClientCertVerified::assertion())
    }

    implement_signature_checks!();
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A key pair whose public half belongs to `claimed` and whose signatures come from `actual`.
    fn build_mismatched_key(claimed: &SecretKey, actual: &SecretKey) -> Arc<CertifiedKey> {
        let (claimed, actual) = (convert_secret_key(claimed), convert_secret_key(actual));
        Arc::new(CertifiedKey::new(claimed.cert.clone(), actual.key.clone()))
    }

    /// Returns whether the client and the server completed the handshake.
    async fn run_handshake(client: Arc<ClientConfig>, server: Arc<ServerConfig>) -> (bool, bool) {
        let (client_stream, server_stream) = tokio::io::duplex(4096);
        let name = ServerName::try_from("veract").unwrap();
        let (client, server) = tokio::join!(
            tokio_rustls::TlsConnector::from(client).connect(name, client_stream),
            tokio_rustls::TlsAcceptor::from(server).accept(server_stream),
        );
        (client.is_ok(), server.is_ok())
    }

    #[tokio::test]
    async fn presenting_a_public_key_without_its_secret_key_fails() {
        let [client, server, other] = [1, 2, 3].map(|seed| SecretKey::from_seed([seed; 32]));
        let dial = |key| build_client_config(Some(&key), server.public_key());
        let (valid_client, valid_server) =
            (dial(convert_secret_key(&client)), build_server_config(convert_secret_key(&server)));
        assert_eq!(run_handshake(valid_client.clone(), valid_server.clone()).await, (true, true));

        let invalid_client = dial(build_mismatched_key(&client, &other));
        assert!(!run_handshake(invalid_client, valid_server).await.1);
        let invalid_server = build_server_config(build_mismatched_key(&server, &other));
        assert!(!run_handshake(valid_client, invalid_server).await.0);
    }
}
