//! An enrolment waits for no unit, so a lost disk can give one id or one name to two radios.

use echelon_api::{Doubt, NewDevice, Reply, Request};
use echelon_incident::{Credentials, NodeId, Tree};
use echelon_sim::{Cluster, SECOND, StartDisk};

use echelon_suites::*;

const FAR_CREW: &str = "d2-s1-c1";

/// `ic` enrols one radio, loses that with its disk, and enrols another while the only division that knows of it is cut off.
fn across_a_lost_disk(mut cluster: Cluster, [lost, later]: [NewDevice; 2]) -> (Cluster, [Credentials; 2]) {
    cluster.run_for(MINUTE);
    let old = cluster.snapshot("ic");
    let lost = enrol(&mut cluster, lost);
    cluster.run_for(10 * SECOND);
    cluster.cut("d1");
    cluster.restart("ic", old);
    cluster.expect("ic is ready", |cluster| cluster.at("ic").is_ready());
    assert_eq!(cluster.at("ic").status().unheard, ["d1"]);
    let later = enrol(&mut cluster, later);
    cluster.heal();
    cluster.run_for(MINUTE);
    (cluster, [lost, later])
}

fn with_one_spare_id() -> Cluster {
    let mut cluster = Cluster::ready("2x1x1x1", 1);
    for name in (1..Tree::SPARES_PER_CREW).map(|number| format!("N{number}")) {
        enrol(&mut cluster, newcomer(&name, CREW));
        revoke(&mut cluster, &name);
    }
    cluster
}

/// The crew has one spare id left, so both get it.
fn with_one_id() -> (Cluster, [Credentials; 2]) {
    let (cluster, radios) = across_a_lost_disk(with_one_spare_id(), [newcomer("Ash", CREW), newcomer("Birch", CREW)]);
    assert_eq!(radios[0].node, radios[1].node);
    (cluster, radios)
}

fn told(doubts: Vec<Doubt>) -> Vec<String> {
    doubts.into_iter().map(|doubt| format!("{}: {}", doubt.code, doubt.names.join(" "))).collect()
}

fn names(cluster: &mut Cluster, unit: &str) -> Vec<String> {
    cluster.at("ic").roster(unit).members.into_iter().map(|member| member.device).collect()
}

#[test]
fn a_team_behind_a_ridge_holds_up_no_enrolment_replacement_or_retry() {
    let mut cluster = Cluster::ready("1x2x1x1", 1);
    cluster.cut("d1-s2");
    ["d1", "ic"].into_iter().for_each(|unit| cluster.restart(unit, StartDisk::Kept));
    cluster.expect("ic is ready", |cluster| cluster.at("ic").is_ready());
    revoke(&mut cluster, DEVICE);
    let request = Request::Enrol { device: newcomer(DEVICE, CREW), key: Some("once".to_owned()) };
    let ask = |cluster: &mut Cluster| match cluster.call("ic", request.clone()) {
        Ok(Reply::Enrolled(enrolled)) => enrolled,
        other => panic!("{other:?}"),
    };
    let first = ask(&mut cluster);
    assert_eq!(ask(&mut cluster), first);
    cluster.restart("ic", StartDisk::Kept);
    cluster.expect("ic is ready", |cluster| cluster.at("ic").is_ready());
    let again = ask(&mut cluster);
    assert_eq!((&again.key, told(again.doubts)), (&first.key, vec!["key_may_be_dead: d1-s2".to_owned()]));
    enrol(&mut cluster, replacement("d1-s2-c1-u1"));

    // The revocation is still open, and spares the radio that followed it.
    let (mut radio, order) =
        (switch_on(&cluster, Credentials::from_text(&first.key).unwrap()), cluster.at("ic").evacuate(CREW));
    radio.run_for(&mut cluster, MINUTE);
    assert_eq!(cluster.at("ic").roll_call(&order).applied_names.unwrap(), [DEVICE]);
    assert_eq!(cluster.at("ic").status().unheard, ["d1-s2"]);
}

#[test]
fn two_radios_with_one_name_both_get_an_order_to_it_and_each_confirms_for_itself() {
    let (mut cluster, [lost, later]) =
        across_a_lost_disk(Cluster::ready("2x1x1x1", 1), [newcomer("Ash", CREW), newcomer("ash", FAR_CREW)]);
    let status = cluster.at("ic").status();
    assert_eq!((status.clashes.is_empty(), told(status.doubts)), (false, vec!["one_name_two_radios: Ash".to_owned()]));
    assert_eq!(names(&mut cluster, "ic"), ["Ash", "ash", DEVICE, "d2-s1-c1-u1"]);

    let (to_all, to_name) = (cluster.at("ic").evacuate("ic"), cluster.at("ic").evacuate("Ash"));
    for (credentials, pending) in [(later, 1), (lost, 0)] {
        let mut radio = switch_on(&cluster, credentials);
        radio.run_for(&mut cluster, MINUTE);
        assert_eq!(radio.inbox().len(), 2);
        for (order, targets) in [(&to_all, 4), (&to_name, 2)] {
            let call = cluster.at("ic").roll_call(order);
            assert_eq!((call.targets, call.pending.len(), call.command.doubts.len()), (targets, pending, 1));
        }
    }
    enrol(&mut cluster, replacement("Ash"));
    assert_eq!((cluster.at("ic").status().doubts, names(&mut cluster, "ic").len()), (Vec::new(), 3));
}

#[test]
fn an_order_from_before_a_name_was_known_to_be_doubled_says_that_it_goes_to_one_radio() {
    let mut cluster = Cluster::ready("2x1x1x1", 1);
    let old = cluster.snapshot("ic");
    enrol(&mut cluster, newcomer("Ash", CREW));
    cluster.run_for(10 * SECOND);
    cluster.cut("d1");
    cluster.restart("ic", old);
    cluster.expect("ic is ready", |cluster| cluster.at("ic").is_ready());
    enrol(&mut cluster, newcomer("Ash", FAR_CREW));
    let before = cluster.at("ic").evacuate("Ash");
    cluster.heal();
    cluster.run_for(MINUTE);
    let codes = |cluster: &mut Cluster, id| told(cluster.at("ic").roll_call(id).command.doubts);
    assert!(codes(&mut cluster, &before).contains(&"not_sent_to_namesake: Ash".to_owned()));

    let Ok(Reply::Issued(again)) = cluster.call("ic", issue(evacuation("Ash"))) else { panic!("it was refused") };
    assert_eq!((again.devices, cluster.at("ic").roll_call(&again.id).targets), (Some(2), 2));
    assert_eq!(codes(&mut cluster, &again.id), ["one_name_two_radios: Ash"]);
    cluster.call("ic", cancel(&before)).unwrap();
    assert_eq!(codes(&mut cluster, &before), ["one_name_two_radios: Ash"]);
}

#[test]
fn two_radios_with_one_id_are_both_listed_and_get_orders_and_neither_confirms_for_the_other() {
    let (mut cluster, radios) = with_one_id();
    let status = cluster.at("ic").status();
    assert_eq!(status.clashes, ["Ash", "Birch"]);
    assert_eq!(told(status.doubts), ["one_id_two_radios: Ash Birch"]);
    assert_eq!(names(&mut cluster, CREW), ["Ash", "Birch", DEVICE]);

    let (standing, cancelled) = (cluster.at("ic").evacuate(CREW), cluster.at("ic").evacuate("d1"));
    cluster.call("ic", cancel(&cancelled)).unwrap();
    for credentials in radios {
        let mut radio = switch_on(&cluster, credentials);
        let event = radio.emit_critical("spot fire");
        radio.run_for(&mut cluster, MINUTE);
        assert_eq!(radio.entries_for(&standing).len(), 1);
        assert!(cluster.at("ic").criticals().iter().any(|shown| shown.id == event && shown.origin == "Ash or Birch"));
        for order in [&standing, &cancelled] {
            let call = cluster.at("ic").roll_call(order);
            assert_eq!((call.targets, call.pending), (3, vec!["Ash".to_owned(), "Birch".to_owned()]));
            assert_eq!(told(call.command.doubts), ["one_id_two_radios: Ash Birch"]);
        }
        assert!(["Ash", "Birch"].iter().all(|name| !cluster.at("ic").member(name).present));
    }
}

#[test]
fn two_radios_with_one_id_both_get_an_order_while_both_are_switched_on() {
    let (mut cluster, [one, other]) = with_one_id();
    let seats = [ELSEWHERE, NodeId(ELSEWHERE.0 + 1)];
    let mut radios = [(one, seats[0]), (other, seats[1])]
        .map(|(credentials, seat)| Guest::with(&cluster, credentials, seat, Image::new(), seat.0.into()).unwrap());
    let mut run_for_a_minute = |cluster: &mut Cluster| {
        (0..60).for_each(|turn| radios[turn % 2].run_for(cluster, SECOND));
        radios.each_mut().map(|radio| radio.inbox().len())
    };
    assert_eq!(run_for_a_minute(&mut cluster), [0, 0]);
    cluster.at("ic").evacuate("Birch");
    assert_eq!(run_for_a_minute(&mut cluster), [1, 1]);
}

#[test]
fn a_name_that_is_shut_out_with_another_stays_in_the_roll_call() {
    for has_confirmed in [true, false] {
        let (mut cluster, [_, radio]) = with_one_id();
        let order = cluster.at("ic").evacuate("ic");
        if has_confirmed {
            switch_on(&cluster, radio).run_for(&mut cluster, MINUTE);
        }
        let new = enrol(&mut cluster, NewDevice { replace: true, ..newcomer("Ash", FAR_CREW) });
        switch_on(&cluster, new).run_for(&mut cluster, MINUTE);
        let call = cluster.at("ic").roll_call(&order);
        assert_eq!((call.targets, call.applied, call.left), (4, 3, vec!["Birch".to_owned()]));
        cluster.call("ic", cancel(&order)).unwrap();
        let released = cluster.at("ic").roll_call(&order).released;
        let told = Vec::from_iter(released.iter().map(|it| (&*it.device, it.had_order, it.had_cancellation)));
        assert_eq!(told, [("Birch", false, false)]);
    }
}

#[test]
fn a_name_whose_id_was_shut_out_before_anyone_heard_of_it_is_told_of() {
    let replacing = enrolment(NewDevice { replace: true, ..newcomer("Birch", FAR_CREW) });
    // A revocation has only the id, so it does not tell which name was meant.
    for (shutting_out, names) in [(revocation("Birch"), "Ash Birch"), (replacing, "Ash")] {
        let mut cluster = with_one_spare_id();
        let old = cluster.snapshot("ic");
        ["d1", "d2"].into_iter().for_each(|division| _ = cluster.cut(division));
        let lost = enrol(&mut cluster, newcomer("Ash", CREW));
        cluster.restart("ic", old);
        cluster.heal();
        cluster.run_for(MINUTE);
        assert_eq!(enrol(&mut cluster, newcomer("Birch", CREW)).node, lost.node);
        cluster.call("ic", shutting_out).unwrap();
        cluster.run_for(MINUTE);
        let mut radio = switch_on(&cluster, lost);
        radio.run_for(&mut cluster, MINUTE);
        assert_eq!(told(cluster.at("ic").status().doubts), [format!("shut_out_with_another: {names}")]);
        assert!(radio.status().revoked);
        revoke(&mut cluster, "Birch");
        assert_eq!(told(cluster.at("ic").status().doubts), ["shut_out_with_another: Ash"]);
    }
}

#[test]
fn a_radio_that_is_shut_out_with_another_is_named_until_it_is_replaced_or_revoked_itself() {
    let replace = |name| enrolment(NewDevice { replace: true, ..newcomer(name, FAR_CREW) });
    for [first, second] in [[replace("Ash"), revocation("Birch")], [revocation("Ash"), replace("Birch")]] {
        let (mut cluster, [radio, _]) = with_one_id();
        let order = cluster.at("ic").evacuate("ic");
        switch_on(&cluster, radio).run_for(&mut cluster, MINUTE);
        cluster.call("ic", first).unwrap();
        let call = cluster.at("ic").roll_call(&order);
        assert_eq!(call.applied, 2);
        for doubts in [call.command.doubts, cluster.at("ic").status().doubts, cluster.at("ic").roster("ic").doubts] {
            assert_eq!(told(doubts), ["shut_out_with_another: Birch"]);
        }
        cluster.call("ic", second).unwrap();
        assert_eq!((cluster.at("ic").status().doubts, names(&mut cluster, "ic").len()), (Vec::new(), 3));
    }
}

#[test]
fn one_of_two_radios_with_one_id_or_name_can_t_mark_the_other_as_off_shift() {
    let namesakes = [newcomer("Ash", CREW), newcomer("Ash", FAR_CREW)];
    for (mut cluster, [radio, _]) in [with_one_id(), across_a_lost_disk(Cluster::ready("2x1x1x1", 1), namesakes)] {
        let (mut radio, order) = (switch_on(&cluster, radio), cluster.at("ic").evacuate("ic"));
        radio.call(Request::SetDuty(echelon_api::Duty { on: false })).unwrap();
        radio.call(Request::SetCapabilities([("medic".to_owned(), 1)].into())).unwrap();
        radio.run_for(&mut cluster, MINUTE);
        let members = cluster.at("ic").roster("ic").members;
        assert!(members.iter().any(|member| member.capabilities.contains_key("medic")), "its card has not come");
        let call = cluster.at("ic").roll_call(&order);
        assert!(call.pending.contains(&"Ash".to_owned()) && call.off_shift.is_empty(), "{call:?}");
    }
}
