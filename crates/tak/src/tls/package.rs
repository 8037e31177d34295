//! The data package that a TAK app imports: a handset's key, the authority to trust, and where to connect.

use std::fmt::Display;
use std::io::{Cursor, Write};

use anyhow::Result;
use p12_keystore::{
    Certificate, EncryptionAlgorithm, KeyStore, KeyStoreEntry, MacAlgorithm, PrivateKey, PrivateKeyChain,
};
use rcgen::KeyPair;
use tokio_rustls::rustls::pki_types::CertificateDer;
use zip::ZipWriter;
use zip::write::SimpleFileOptions;

use crate::cot::xml::Element;

/// The one that TAK apps expect. It guards nothing, as the package has to carry it.
const PASSWORD: &str = "atakatak";
/// The seconds between the reports of a holder who is at rest. ATAK's own default is 180, but a radio with no fix from the
/// last 60 s takes the evacuation of every area. At this rate one report can be lost.
const AT_REST_EVERY_S: u32 = 20;

/// `chain` is the handset's certificate, then the authority's.
pub fn make(name: &str, host: &str, port: u16, key: &KeyPair, chain: &[CertificateDer; 2]) -> Result<Vec<u8>> {
    let [own, authority] = [Certificate::from_der(&chain[0])?, Certificate::from_der(&chain[1])?];
    let identity =
        PrivateKeyChain::new(name.as_bytes(), PrivateKey::from_der(&key.serialize_der())?, [own, authority.clone()]);
    // iTAK looks for the files at the top of the zip. Apps then keep every package's certificates in the one folder
    // `cert`, which is where the preferences point.
    let id = format!("echelon-{name}-{}", &blake3::hash(&chain[0]).to_hex()[..8]);
    let (identity_file, trust_file) = (format!("{id}.p12"), format!("{id}-authority.p12"));
    let [identity_path, trust_path] = [&identity_file, &trust_file].map(|file| format!("cert/{file}"));

    let stream = [
        entry("count", "Integer", 1),
        entry("description0", "String", "Echelon"),
        entry("enabled0", "Boolean", true),
        entry("connectString0", "String", format!("{host}:{port}:ssl")),
    ];
    // ATAK takes these for the one connection when they end in 0. Other apps read only the plain ones.
    let secrets = |suffix| {
        [
            ("caLocation", &*trust_path),
            ("caPassword", PASSWORD),
            ("certificateLocation", &identity_path),
            ("clientPassword", PASSWORD),
        ]
        .map(|(key, value)| entry(&format!("{key}{suffix}"), "String", value))
    };
    let at_rest = entry("dynamicReportingRateStationaryReliable", "String", AT_REST_EVERY_S);
    let section = |name| Element::new("preference").set("version", 1).set("name", name);
    let preferences = Element::new("preferences").with([
        section("cot_streams").with(stream).with(secrets("0")),
        section("com.atakmap.app_preferences").with(secrets("")).with([at_rest]),
    ]);

    let files = [
        (format!("{id}.pref"), preferences.document().into_bytes()),
        (identity_file, pkcs12(name, KeyStoreEntry::PrivateKeyChain(identity))?),
        (trust_file, pkcs12("authority", KeyStoreEntry::Certificate(authority))?),
    ];
    let manifest = ("MANIFEST/manifest.xml".to_owned(), manifest(&id, files.iter().map(|(path, _)| path.as_str())));
    let mut zip = ZipWriter::new(Cursor::new(Vec::new()));
    for (path, bytes) in [manifest].into_iter().chain(files) {
        zip.start_file(path, SimpleFileOptions::default().unix_permissions(0o600))?;
        zip.write_all(&bytes)?;
    }
    Ok(zip.finish()?.into_inner())
}

fn entry(key: &str, class: &str, value: impl Display) -> Element {
    Element::new("entry").set("key", key).set("class", format!("class java.lang.{class}")).text(value)
}

fn manifest<'a>(id: &str, paths: impl Iterator<Item = &'a str>) -> Vec<u8> {
    let parameters = [("uid", id), ("name", id), ("onReceiveImport", "true"), ("onReceiveDelete", "true")];
    let parameters = parameters.map(|(name, value)| Element::new("Parameter").set("name", name).set("value", value));
    let contents = paths.map(|path| Element::new("Content").set("ignore", "false").set("zipEntry", path));
    let parts = [Element::new("Configuration").with(parameters), Element::new("Contents").with(contents)];
    Element::new("MissionPackageManifest").set("version", 2).with(parts).document().into_bytes()
}

/// In the older algorithms, which both old Androids and OpenSSL 3 read.
fn pkcs12(alias: &str, entry: KeyStoreEntry) -> Result<Vec<u8>> {
    let mut store = KeyStore::new();
    store.add_entry(alias, entry);
    let writer = store.writer(PASSWORD).encryption_algorithm(EncryptionAlgorithm::PbeWithShaAnd3KeyTripleDesCbc);
    Ok(writer.mac_algorithm(MacAlgorithm::HmacSha1).write()?)
}
