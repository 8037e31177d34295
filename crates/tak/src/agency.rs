//! Feeds a node's positions, maydays and orders to an agency's TAK Server. Nothing that the server sends is acted on.

use std::io;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use http::uri::Authority;
use p12_keystore::{KeyStore, KeyStoreEntry, Pkcs12ImportPolicy};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName};
use tokio_rustls::rustls::{self, CertificateError, ClientConfig, RootCertStore};
use tracing::{info, warn};

use crate::handset;
use crate::server::Gateway;

const CONNECT_TIME_MAX: Duration = Duration::from_secs(10);
const RECONNECT_PAUSE: Duration = Duration::from_secs(2);
/// A connection that acknowledges nothing for this long is made anew.
const UNACKNOWLEDGED_MS_MAX: u32 = 30_000;
const PEM_START: &[u8] = b"-----BEGIN ";

#[derive(Debug, Clone)]
pub struct ServerUrl {
    place: Authority,
    has_tls: bool,
}

impl FromStr for ServerUrl {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse = |(scheme, rest): (&str, &str)| {
            let place: Authority = rest.trim_end_matches('/').parse().ok().filter(|_| !rest.contains('@'))?;
            let is_sound = ["tcp", "ssl", "tls"].contains(&scheme) && place.port_u16()? > 0 && !place.host().is_empty();
            is_sound.then_some(Self { place, has_tls: scheme != "tcp" })
        };
        text.split_once("://").and_then(parse).ok_or_else(|| "give tcp://HOST:PORT or ssl://HOST:PORT".to_owned())
    }
}

/// What the server's keeper has issued for this feed.
pub struct ServerAccess {
    /// A PKCS #12 file.
    pub identity: Option<PathBuf>,
    pub password: String,
    /// A PEM file or a PKCS #12 trust store. Without it, the authorities in `identity` are trusted.
    pub authority: Option<PathBuf>,
    /// The name that the server's certificate must have, if that is not the host which is dialled.
    pub name: Option<String>,
}

pub struct Agency {
    place: Authority,
    tls: Option<(TlsConnector, ServerName<'static>)>,
}

fn read_identity(file: &Path, password: &str) -> Result<(Vec<CertificateDer<'static>>, PrivatePkcs8KeyDer<'static>)> {
    let store = KeyStore::from_pkcs12(&std::fs::read(file)?, password, Pkcs12ImportPolicy::Strict);
    let store = store.context("it is not a .p12 file, or ECHELON_TAK_PASSWORD is not its password")?;
    let (_, chain) = store.private_key_chain().context("it has no key, so it may be the truststore")?;
    let certificates = chain.certs().iter().map(|certificate| certificate.as_der().to_vec().into());
    Ok((certificates.collect(), chain.key().as_der().to_vec().into()))
}

fn read_authorities(file: &Path, password: &str) -> Result<Vec<CertificateDer<'static>>> {
    let bytes = std::fs::read(file)?;
    if bytes.windows(PEM_START.len()).any(|some| some == PEM_START) {
        return Ok(CertificateDer::pem_slice_iter(&bytes).collect::<Result<_, _>>()?);
    }
    // A TAK Server's trust store lacks the mark of trust that the other policies ask for.
    let store = KeyStore::from_pkcs12(&bytes, password, Pkcs12ImportPolicy::Raw)
        .context("it is neither a PEM file nor a .p12 file whose password is ECHELON_TAK_PASSWORD")?;
    let certificates = store.entries().filter_map(|(_, entry)| match entry {
        KeyStoreEntry::Certificate(certificate) => Some(certificate.as_der().to_vec().into()),
        _ => None,
    });
    Ok(certificates.collect())
}

fn explain_handshake(error: io::Error) -> anyhow::Error {
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(CertificateError::NotValidForNameContext { .. })) => {
            anyhow!("{error}; if the server's keeper confirms its name, give that with --server-name")
        }
        _ => error.into(),
    }
}

fn connector(ServerAccess { identity, password, authority, .. }: ServerAccess) -> Result<TlsConnector> {
    let Some(identity) = identity else {
        bail!("a TAK Server needs a client's certificate; give its .p12 with --server-cert")
    };
    let (chain, key) =
        read_identity(&identity, &password).with_context(|| format!("can't use {}", identity.display()))?;
    let authorities = match &authority {
        Some(file) => read_authorities(file, &password).with_context(|| format!("can't use {}", file.display()))?,
        None => Vec::from_iter(chain.iter().skip(1).cloned()),
    };
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(authorities);
    ensure!(
        !roots.is_empty(),
        "there is no authority by which to check the server; give its PEM file or trust store with --server-ca"
    );
    let config = ClientConfig::builder_with_provider(crate::tls::provider()).with_safe_default_protocol_versions()?;
    Ok(Arc::new(config.with_root_certificates(roots).with_client_auth_cert(chain, key.into())?).into())
}

impl Agency {
    pub fn new(ServerUrl { place, has_tls }: ServerUrl, access: ServerAccess) -> Result<Self> {
        if !has_tls {
            ensure!(
                access.identity.is_none() && access.authority.is_none() && access.name.is_none(),
                "certificates need an address that begins with ssl://"
            );
            return Ok(Self { place, tls: None });
        }
        let name = access.name.as_deref().unwrap_or(place.host().trim_matches(['[', ']']));
        let name = ServerName::try_from(name.to_owned())
            .with_context(|| format!("{name:?} is not a host name or an IP address"))?;
        Ok(Self { place, tls: Some((connector(access)?, name)) })
    }

    pub(crate) fn name(&self) -> &str {
        self.place.as_str()
    }

    /// Each new connection is sent the state of that moment.
    pub(crate) async fn feed(&self, gateway: &Gateway) {
        let mut last = String::new();
        loop {
            let error = self
                .feed_once(gateway, &mut last)
                .await
                .map_or_else(|error| format!("{error:#}"), |()| "it closed the connection".into());
            if error != last {
                warn!(error, server = self.name(), "can't feed the TAK Server");
            }
            last = error;
            sleep(RECONNECT_PAUSE).await;
        }
    }

    async fn feed_once(&self, gateway: &Gateway, last_error: &mut String) -> Result<()> {
        let socket = timeout(CONNECT_TIME_MAX, TcpStream::connect(self.name())).await??;
        socket.set_nodelay(true)?;
        rustix::net::sockopt::set_tcp_user_timeout(&socket, UNACKNOWLEDGED_MS_MAX)?;
        rustix::net::sockopt::set_socket_send_buffer_size(&socket, crate::server::SEND_BUFFER_BYTES as usize)?;
        let mut connected = || {
            last_error.clear();
            info!(server = self.name(), "feeding the TAK Server");
        };
        let Some((connector, name)) = &self.tls else {
            connected();
            return Ok(handset::broadcast(gateway, socket).await?);
        };
        let stream =
            timeout(CONNECT_TIME_MAX, connector.connect(name.clone(), socket)).await?.map_err(explain_handshake)?;
        connected();
        Ok(handset::broadcast(gateway, stream).await?)
    }
}
