//! Asks the kernel how much a client on this machine has yet to read. TCP does not tell, as the client's kernel acknowledges
//! whatever it has room for. The messages are those of sock_diag(7).

use std::net::{IpAddr, SocketAddr};

use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink, recv, send, socket_with};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST: u16 = 1;
const IPPROTO_TCP: u8 = 6;
const TCP_ESTABLISHED: u8 = 1;
const REQUEST_BYTES: u32 = 72;
/// Places in the reply.
const TYPE_AT: usize = 4;
const STATE_AT: usize = 17;
const UNREAD_AT: usize = 72;

/// `None` if the client is elsewhere or has gone, or the kernel does not say.
pub fn unread_bytes(client: SocketAddr, server: SocketAddr) -> Option<usize> {
    let kernel =
        socket_with(AddressFamily::NETLINK, SocketType::DGRAM, SocketFlags::CLOEXEC, Some(netlink::SOCK_DIAG)).ok()?;
    send(&kernel, &request(client, server), SendFlags::empty()).ok()?;
    // The kernel has answered by the time that `send` returns.
    let mut reply = [0; UNREAD_AT + 4];
    recv(&kernel, &mut reply, RecvFlags::DONTWAIT).ok()?;
    let is_found =
        reply[TYPE_AT..].starts_with(&SOCK_DIAG_BY_FAMILY.to_ne_bytes()) && reply[STATE_AT] == TCP_ESTABLISHED;
    reply.last_chunk().filter(|_| is_found).map(|&count| u32::from_ne_bytes(count) as usize)
}

/// An `nlmsghdr` and an `inet_diag_req_v2`, for the client's end of the connection.
fn request(client: SocketAddr, server: SocketAddr) -> Vec<u8> {
    let family = if client.ip().to_canonical().is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let [from, to] = [client, server].map(|end| match end.ip().to_canonical() {
        IpAddr::V4(address) => [&address.octets()[..], &[0; 12]].concat(),
        IpAddr::V6(address) => address.octets().to_vec(),
    });
    let (sequence_and_port, any_state, any_interface, no_cookie) = ([0; 8], [0xff; 4], [0; 4], [0xff; 8]);
    [
        &REQUEST_BYTES.to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &NLM_F_REQUEST.to_ne_bytes(),
        &sequence_and_port,
        &[family.as_raw() as u8, IPPROTO_TCP, 0, 0],
        &any_state,
        &client.port().to_be_bytes(),
        &server.port().to_be_bytes(),
        &from,
        &to,
        &any_interface,
        &no_cookie,
    ]
    .concat()
}
