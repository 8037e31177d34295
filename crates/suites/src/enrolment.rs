//! Changes to the roster, and the radios that they make.

use echelon_api::{Enrolled, NewDevice, Reply, Request, Revocation};
use echelon_incident::Credentials;
use echelon_sim::Cluster;

use super::{ELSEWHERE, Guest, Image};

pub fn newcomer(device: &str, crew: &str) -> NewDevice {
    NewDevice { device: device.to_owned(), crew: Some(crew.to_owned()), ..NewDevice::default() }
}

pub fn replacement(device: &str) -> NewDevice {
    NewDevice { device: device.to_owned(), replace: true, ..NewDevice::default() }
}

pub fn enrolment(device: NewDevice) -> Request {
    Request::Enrol { device, key: None }
}

pub fn revocation(device: &str) -> Request {
    Request::Revoke { revocation: Revocation { device: device.to_owned() }, key: None }
}

#[track_caller]
pub fn enrol(cluster: &mut Cluster, device: NewDevice) -> Credentials {
    match cluster.call("ic", enrolment(device)) {
        Ok(Reply::Enrolled(Enrolled { key, .. })) => Credentials::from_text(&key).unwrap(),
        other => panic!("expected an enrolment, got {other:?}"),
    }
}

#[track_caller]
pub fn revoke(cluster: &mut Cluster, device: &str) {
    cluster.call("ic", revocation(device)).unwrap();
}

/// A radio with an empty disk, in range of every crew.
pub fn switch_on(cluster: &Cluster, credentials: Credentials) -> Guest {
    Guest::with(cluster, credentials, ELSEWHERE, Image::new(), 0).unwrap()
}
