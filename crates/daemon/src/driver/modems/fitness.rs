//! Why a modem can't do its net's work, if it can't.

use echelon_incident::NetSettings;
use echelon_kiss::{Host, Kind, meshcore};

use super::HEADER_BYTES;

/// Above this rate an RNode waits at random before every frame. Below it, it waits once for all that it has.
const RNODE_KBPS_MAX: f64 = 14.0;
/// That wait is 48 to 360 ms.
const RNODE_KEY_UP_MS_MIN: f64 = 300.0;

/// It follows the words "The radio for the net of NAME".
pub fn fault(host: &Host, net: &NetSettings) -> Option<String> {
    let mtu_max = meshcore::PAYLOAD_BYTES_MAX + HEADER_BYTES;
    Some(match host.kind() {
        Some(Kind::RNode) if host.lacks_tuning() => {
            "is an RNode, which Echelon does not tune, so it sends nothing. Take the tuning out of its address."
                .to_owned()
        }
        _ if host.lacks_tuning() => {
            "has not taken its tuning, so it sends nothing. Check that it runs MeshCore's KISS firmware.".to_owned()
        }
        Some(Kind::RNode) if net.kbps > RNODE_KBPS_MAX || net.key_up_ms < RNODE_KEY_UP_MS_MIN => format!(
            "is an RNode, whose random waits spoil the turns, so orders may never arrive. Use another modem. An RNode serves a crew of \
             five at most, at under {RNODE_KBPS_MAX} kbps and with a key-up of {RNODE_KEY_UP_MS_MIN} ms."
        ),
        Some(Kind::MeshCore) if usize::from(net.mtu) > mtu_max => {
            format!(
                "is a MeshCore modem, which drops this net's longest frames. Set the nets' mtu to {mtu_max} or less."
            )
        }
        _ => return None,
    })
}
