//! Verbs that would otherwise hand out a folder that can't work.

use crate::common::Incident;
use crate::ground::{Ground, host};

/// Bug 2210.
#[test]
fn a_repeat_does_not_offer_the_folder_of_a_relay_that_has_been_replaced() {
    let ground = Ground::new(23_860);
    let addition = format!("unit add Oak --under T1 --address {}:23869 --key a --out first", host());
    for (verb, next) in [(&*addition, "second"), ("unit replace Oak --key b --out third", "fourth")] {
        assert_eq!(ground.ok(verb), ground.ok(verb));
        ground.ok(&format!("unit replace Oak --out {next}"));
        ground.refused(verb, "has had another");
    }
}

/// Bug 2212.
#[test]
fn the_deputy_needs_an_address_of_its_own_that_can_be_dialled() {
    let incident = Incident::empty();
    let roster = "crew,device,kind,address\n,,relay,192.0.2.1\nAsh,,relay,192.0.2.2\nAsh,a1,-,\n";
    std::fs::write(incident.path("roster.csv"), roster).unwrap();
    for address in ["0.0.0.0:17000", "224.0.0.1:17000", "192.0.2.9:0", "192.0.2.1:17000", "192.0.2.2:17000"] {
        incident.refused(&format!("init --roster roster.csv --deputy={address}"), "nothing was made");
    }
    incident.ok("init --roster roster.csv --deputy=192.0.2.9:17000");
}
