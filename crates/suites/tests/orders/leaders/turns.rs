//! A leader's requests take effect in the order in which they were made.

use echelon_scenario::CutDirection;

use super::accounts::{account, accounted};
use super::*;

/// They wait on the radio, a second apart, and then go.
fn ask_while_cut_off(cluster: &mut Cluster, requests: impl IntoIterator<Item = Request>) {
    cluster.cut(DEVICE);
    for request in requests {
        cluster.begin_call(DEVICE, request);
        cluster.run_for(SECOND);
    }
    cluster.run_for(30 * SECOND);
    cluster.heal();
    cluster.expect("the relay has replied", |it| it.at(DEVICE).status().requests.iter().all(|it| !it.trying));
}

#[test]
fn waiting_orders_are_given_in_turn_and_a_repeat_joins_only_the_last() {
    let mut cluster = led("d1");
    let asked = ["south", "north", "east", "west", "west", "up", "down", "north"];
    ask_while_cut_off(&mut cluster, asked.map(|text| issue(NewCommand::new(CommandKind::Evacuate, "d1", text))));
    cluster.run_for(10 * SECOND);
    let given = Vec::from_iter(cluster.at(FAR).inbox().into_iter().map(|entry| entry.text));
    assert_eq!(given, ["south", "north", "east", "west", "up", "down", "north"]);
}

#[test]
fn the_last_of_a_leaders_accounts_and_removals_is_the_one_that_holds() {
    for removals in [&[false, true][..], &[true, false, true], &[false, true, false, true]] {
        let mut cluster = led("d1");
        let id = cluster.at("d1").evacuate("d1");
        cluster.run_for(20 * SECOND);
        ask_while_cut_off(&mut cluster, removals.iter().map(|&remove| account(&id, FAR, remove)));
        assert_eq!(accounted(&mut cluster, &id), [""; 0], "{removals:?}");
    }
}

#[test]
fn an_order_from_before_a_restart_of_the_radio_is_not_given_after_a_later_one() {
    let mut cluster = led("d1");
    let order = |text| issue(NewCommand::new(CommandKind::Evacuate, "d1", text));
    // The first is left on the team's relay, and the second goes round that.
    let fault = cluster.cut_uplink(STRIKE, CutDirection::Up);
    cluster.begin_call(DEVICE, order("first"));
    cluster.run_for(2 * SECOND);
    cluster.pause(STRIKE);
    cluster.mend(fault);
    cluster.restart(DEVICE, StartDisk::Kept);
    cluster.expect("its radio knows", |it| it.at(DEVICE).status().leads == ["d1"]);
    cluster.begin_call(DEVICE, order("second"));
    cluster.expect("the second is given", |it| orders_at(it, "d1") == 1);
    cluster.resume(STRIKE);
    cluster.run_for(MINUTE);
    assert_eq!(Vec::from_iter(cluster.at(FAR).inbox().into_iter().map(|entry| entry.text)), ["second"]);
}
