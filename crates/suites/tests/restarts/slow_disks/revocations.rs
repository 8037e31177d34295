//! A revocation has left `ic` only once another disk has it.

use echelon_api::{Reply, Request, Revocation, Revoked};
use echelon_scenario::StartDisk;
use echelon_sim::{Cluster, SECOND};

use echelon_suites::*;

#[test]
fn a_revocation_is_only_on_ic_until_a_division_has_saved_it() {
    for set_failing in [Cluster::set_disk_full, Cluster::set_disk_stalled] {
        let mut cluster = Cluster::ready("1x1x1x2", 1);
        cluster.cut("d1-s1");
        set_failing(&mut cluster, "d1", true);
        let request = Request::Revoke { revocation: Revocation { device: DEVICE.to_owned() }, key: None };
        let reply = |only_here| Ok(Reply::Revoked(Revoked { device: DEVICE.to_owned(), only_here }));
        assert_eq!(cluster.call("ic", request.clone()), reply(true));

        set_failing(&mut cluster, "d1", false);
        cluster.run_for(10 * SECOND);
        assert_eq!(cluster.call("ic", request), reply(false));
        cluster.restart("d1", StartDisk::Kept);
        cluster.restart("ic", StartDisk::Empty);
        cluster.heal();
        cluster.expect("the radio is shut out", |cluster| cluster.at(DEVICE).status().revoked);
    }
}
