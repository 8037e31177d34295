//! What a node counts for `GET /v1/status`: everything that it refuses, drops or coarsens.

use std::collections::BTreeMap;

macro_rules! counters {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        #[derive(Default)]
        pub struct Counters {
            $($(#[$doc])* pub $name: u64,)*
        }

        impl Counters {
            pub fn by_name(&self) -> BTreeMap<String, u64> {
                BTreeMap::from([$((stringify!($name).to_owned(), self.$name),)*])
            }
        }
    };
}

counters! {
    packets_malformed,
    /// Damaged, forged, or from a session that is gone.
    packets_unreadable,
    packets_replayed,
    /// Frames on a net that were damaged, or another program's.
    net_frames_foreign,
    handshakes_refused,
    sessions_opened,
    /// Sessions that were ended because too many packets had failed under their key.
    keys_worn_out,
    /// An alarm: two starts of a neighbour, or of a device here or below, run at once. Two radios have one identity.
    identity_clashes,
    frames_sent,
    frames_lost,
    items_malformed,
    /// Not sent, as no neighbour would take an item of that length.
    items_too_long,
    /// The sender may not speak for that device or unit.
    items_unauthorised,
    signatures_refused,
    resync_rounds,
    /// Times that a comparison's questions were asked again, for want of an answer.
    resync_stalls,
    /// Records sent because a comparison of digests found them missing.
    resync_records,
    events_saved,
    /// Telemetry events that first came whole, and those that first came folded into a range.
    telemetry_whole,
    telemetry_coarsened,
    /// Coarsened events that later came whole.
    telemetry_filled_in,
    /// Left for a later resync, because too many were waiting for the disk.
    criticals_deferred,
    /// Critical events, maydays, clearings and starts that were refused, because their device is past its limits.
    records_over_limit,
    /// Left for a later resync, because their device has too many receipts here for commands that are not.
    receipts_deferred,
    /// Left for a later resync, because too many starts of their device were waiting for the disk.
    starts_dropped,
    /// Telemetry history folded away because the disk was over its cap, or failing.
    history_trims,
    /// Starts that turned out to be from an old or empty disk.
    rollbacks_found,
    disk_errors,
    requests_busy,
}
