//! A gateway's own certificate authority, in one folder. Each gateway has its own, so a captured one opens no other.

mod package;

use std::collections::{BTreeSet, HashSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::crypto::{CryptoProvider, ring};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use tokio_rustls::rustls::server::WebPkiClientVerifier;
use tokio_rustls::rustls::{RootCertStore, ServerConfig};

use crate::files::{make_folder, replace};

const AUTHORITY_KEY: &str = "authority.key";
const AUTHORITY: &str = "authority.pem";
/// The gateway's key and certificate.
const GATEWAY: &str = "gateway.pem";
/// The addresses that the gateway's certificate covers.
const HOSTS: &str = "hosts.txt";
/// `NAME.pem` for each handset. A certificate is good while its file is here.
const HANDSETS: &str = "handsets";
/// The certificates that were revoked, each under its fingerprint.
const REVOKED: &str = "revoked";
const REVOCATIONS_EVERY: Duration = Duration::from_secs(2);

#[expect(deprecated, reason = "ring lacks only post-quantum exchanges, and the other provider is far larger")]
pub fn provider() -> Arc<CryptoProvider> {
    Arc::new(ring::default_provider())
}

pub struct Certificates(PathBuf);

impl Certificates {
    pub fn new(folder: PathBuf) -> Self {
        Self(folder)
    }

    /// Writes the data package with which a handset connects to `host` and `port`. Makes the authority if there is none.
    pub fn issue(&self, name: &str, host: &str, port: u16, package: &Path) -> Result<()> {
        let listing = self.listing(name)?;
        make_folder(&self.0.join(HANDSETS))?;
        // Runs take turns, or each would make an authority of its own.
        let turn = fs::File::open(&self.0).and_then(|folder| folder.lock().map(|()| folder));
        let _turn = turn.with_context(|| format!("can't lock {}", self.0.display()))?;
        ensure!(!listing.exists(), "{name} has a certificate already; give another name, or revoke that one first");
        ensure!(!package.exists(), "{} exists; move it, or name another file with --out", package.display());
        ensure!(
            !host.contains(':'),
            "TAK apps split an address at its colons, so they can't connect to {host:?}; give an IPv4 address, or a \
             host name, which may stand for an IPv6 address. The port goes in --port"
        );
        ServerName::try_from(host).ok().with_context(|| format!("{host:?} is not an IPv4 address or a host name"))?;
        let issuer = self.issuer()?;
        self.cover(host, &issuer)?;

        let key = KeyPair::generate()?;
        let certificate = leaf(name, Vec::new(), ExtendedKeyUsagePurpose::ClientAuth)?.signed_by(&key, &issuer)?;
        let chain = [certificate.der().clone(), read_pem(&self.0.join(AUTHORITY))?];
        replace(package, package::make(name, host, port, &key, &chain)?)?;
        replace(&listing, certificate.pem())
    }

    /// A running gateway drops the handset within seconds.
    pub fn revoke(&self, name: &str) -> Result<()> {
        let (listing, folder) = (self.listing(name)?, self.0.join(HANDSETS));
        self.strike(&listing)
            .with_context(|| format!("can't revoke {name}; {} has a file for each name", folder.display()))
    }

    pub(crate) fn revoke_all(&self, fingerprints: &HashSet<String>) -> Result<()> {
        let is_meant = |listing: &PathBuf| fingerprint_of(listing).is_some_and(|own| fingerprints.contains(&own));
        self.files(HANDSETS)
            .filter(|_| !fingerprints.is_empty())
            .filter(is_meant)
            .try_for_each(|listing| self.strike(&listing))
    }

    /// The fingerprints of those that were revoked.
    pub(crate) fn revocations(&self) -> HashSet<String> {
        self.files(REVOKED).filter_map(|record| fingerprint_of(&record)).collect()
    }

    /// A disk with no room for the record still shuts the handset out.
    fn strike(&self, listing: &Path) -> Result<()> {
        let folder = self.0.join(REVOKED);
        let record = fingerprint_of(listing).filter(|_| make_folder(&folder).is_ok()).map(|name| folder.join(name));
        if record.is_none_or(|record| fs::rename(listing, record).is_err()) {
            fs::remove_file(listing)?;
        }
        Ok(fs::File::open(self.0.join(HANDSETS))?.sync_all()?)
    }

    fn files(&self, folder: &str) -> impl Iterator<Item = PathBuf> {
        fs::read_dir(self.0.join(folder)).into_iter().flatten().flatten().map(|file| file.path())
    }

    fn listing(&self, name: &str) -> Result<PathBuf> {
        let is_plain =
            (1..=64).contains(&name.len()) && name.bytes().all(|c| c.is_ascii_alphanumeric() || b"-_".contains(&c));
        ensure!(is_plain, "{name:?} can't name a certificate; use up to 64 letters, digits, dashes and underscores");
        Ok(self.0.join(HANDSETS).join(format!("{name}.pem")))
    }

    fn issuer(&self) -> Result<Issuer<'static, KeyPair>> {
        let mut params = params("Echelon TAK authority", Vec::new())?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let key_path = self.0.join(AUTHORITY_KEY);
        if !self.0.join(AUTHORITY).exists() {
            let key = KeyPair::generate()?;
            replace(&key_path, key.serialize_pem())?;
            replace(&self.0.join(AUTHORITY), params.self_signed(&key)?.pem())?;
        }
        let key: PrivateKeyDer = read_pem(&key_path)?;
        Ok(Issuer::new(params, KeyPair::try_from(&key)?))
    }

    /// Makes the gateway's certificate again, for one more address.
    fn cover(&self, host: &str, issuer: &Issuer<KeyPair>) -> Result<()> {
        let path = self.0.join(HOSTS);
        let known = if path.exists() { fs::read_to_string(&path)? } else { String::new() };
        let hosts = Vec::from_iter(known.lines().chain([host]).map(str::to_owned).collect::<BTreeSet<_>>());
        replace(&path, hosts.join("\n"))?;
        let key = KeyPair::generate()?;
        let certificate =
            leaf("Echelon TAK gateway", hosts, ExtendedKeyUsagePurpose::ServerAuth)?.signed_by(&key, issuer)?;
        replace(&self.0.join(GATEWAY), key.serialize_pem() + &certificate.pem())
    }

    /// Reads the files each time, so that a new certificate needs no restart.
    pub(crate) fn acceptor(&self) -> Result<TlsAcceptor> {
        ensure!(
            self.0.join(GATEWAY).exists(),
            "beyond loopback, and with --tls, handsets need certificates, and {} has none; \
             make one with `echelon tak-cert NAME --host ADDRESS`",
            self.0.display()
        );
        let mut roots = RootCertStore::empty();
        roots.add(read_pem(&self.0.join(AUTHORITY))?)?;
        let provider = provider();
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone()).build()?;
        let config = ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
        let config = config.with_client_cert_verifier(verifier);
        let gateway = self.0.join(GATEWAY);
        Ok(Arc::new(config.with_single_cert(vec![read_pem(&gateway)?], read_pem(&gateway)?)?).into())
    }

    /// Ends once the certificate is not listed: on its first poll, if that is so already.
    pub(crate) async fn revoked(&self, certificate: &CertificateDer<'_>) {
        let lists = |path: &Path| CertificateDer::from_pem_file(path).is_ok_and(|listed| listed == *certificate);
        let listing = self.files(HANDSETS).find(|path| lists(path));
        while listing.as_deref().is_some_and(lists) {
            tokio::time::sleep(REVOCATIONS_EVERY).await;
        }
    }
}

/// Good at any date, as boards without a clock chip boot in 1970.
fn params(name: &str, hosts: Vec<String>) -> Result<CertificateParams> {
    let mut params = CertificateParams::new(hosts)?;
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, name);
    params.not_before = rcgen::date_time_ymd(1970, 1, 1);
    Ok(params)
}

fn leaf(name: &str, hosts: Vec<String>, purpose: ExtendedKeyUsagePurpose) -> Result<CertificateParams> {
    let mut params = params(name, hosts)?;
    params.use_authority_key_identifier_extension = true;
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    params.extended_key_usages = vec![purpose];
    Ok(params)
}

fn fingerprint_of(listing: &Path) -> Option<String> {
    CertificateDer::from_pem_file(listing).ok().as_ref().map(fingerprint)
}

pub(crate) fn fingerprint(certificate: &CertificateDer) -> String {
    blake3::hash(certificate).to_hex()[..32].to_owned()
}

fn read_pem<T: PemObject>(path: &Path) -> Result<T> {
    T::from_pem_file(path).with_context(|| format!("can't read {}", path.display()))
}
