//! Two replacements that did not see each other.

use echelon_crdt::Cancel;
use echelon_node::wire::{Signed, Statement};

use super::*;

/// What `ic` sends when it cancels an order to everyone, knowing of a rival.
fn withdrawal(cluster: &Cluster, id: &str, rival: &str) -> Item {
    let (id, by, rivals, header) =
        (parse(cluster, id), cluster.id("ic"), Box::from([parse(cluster, rival)]), to_everyone(cluster));
    let signature = Statement::Withdraw(id, &header, &rivals).sign(&cluster.authority().credentials(by).signing_key());
    command_item(id, header, Signed::Cancel(Cancel { by, rivals, signature }.into()))
}

/// Both posts have changed the route. `DEVICE` has only that of `ic`, which is first, and is cut off.
fn with_rivals() -> (Cluster, String, [String; 2]) {
    let (mut cluster, old) = evacuated("1x1x1x2", "ic", evacuation("ic"));
    let apart = cluster.cut("ic2");
    let rivals = ["ic", "ic2"].map(|post| cluster.at(post).issue(change(&[&old])));
    cluster.expect_delivery(DEVICE, &rivals[0]);
    cluster.cut(DEVICE);
    cluster.mend(apart);
    cluster.expect_delivery(MATE, &rivals[1]);
    cluster.run_for(20 * SECOND);
    (cluster, old, rivals)
}

#[test]
fn both_stand_and_their_issuers_are_told_until_one_replacement_names_both() {
    let (mut cluster, _, [one, other]) = with_rivals();
    for (post, id, rival) in [("ic", &one, &other), ("ic2", &other, &one)] {
        let command = cluster.at(post).roll_call(id).command;
        assert_eq!((command.rivals, codes(&command.doubts)), (vec![rival.clone()], vec!["rival_route".to_owned()]));
    }
    assert_eq!(shown(&mut cluster, MATE), [one.as_str(), other.as_str()]);
    let issued = body_of!(Issued)(cluster.call("ic", issue(change(&[&one]))).unwrap());
    assert_eq!(issued.rivals, [other.as_str()]);
    let last = body_of!(Issued)(cluster.call("ic", issue(change(&[&issued.id, &other]))).unwrap());
    assert_eq!(last.rivals, [""; 0]);
    cluster.heal();
    expect_all_confirm(&mut cluster, "ic", &last.id);
    [DEVICE, MATE].into_iter().for_each(|device| assert_eq!(shown(&mut cluster, device), [last.id.as_str()]));
}

#[test]
fn cancelling_one_never_leaves_a_radio_that_lacks_the_other_with_none() {
    let (mut cluster, old, [one, other]) = with_rivals();
    let reply = body_of!(Cancelled)(cluster.call("ic", cancel(&one)).unwrap());
    assert!(reply.rivals == [other.as_str()] && reply.note.unwrap().contains("goes on"));
    cluster.run_for(10 * SECOND);
    cluster.heal();
    while cluster.at(DEVICE).entries_for(&one).len() < 2 {
        assert!(cluster.now() < 10 * MINUTE && !shown(&mut cluster, DEVICE).is_empty());
        cluster.run_for(MILLISECOND);
    }
    for device in [DEVICE, MATE] {
        assert_eq!(inbox(&mut cluster, device), [given(&old), given(&one), given(&other), ended(&one)]);
    }
    cluster.call("ic", cancel(&other)).unwrap();
    assert_forgotten(&mut cluster);
    assert_eq!(inbox(&mut cluster, DEVICE)[4..], [ended(&other)]);
}

#[test]
fn a_radio_that_has_the_cancellation_and_not_the_rival_goes_on_leaving_through_a_restart() {
    let (mut cluster, old, [one, other]) = with_rivals();
    let item = withdrawal(&cluster, &one, &other);
    pass_on(&mut cluster, item);
    for restarts in [false, true] {
        restarts.then(|| cluster.restart(DEVICE, StartDisk::Kept));
        cluster.run_for(MINUTE);
        let card = cards(&mut cluster, DEVICE).remove(0);
        assert_eq!((card.id, card.state), (one.clone(), CommandState::Standing));
        assert!(codes(&card.doubts).contains(&"route_withdrawn".to_owned()), "{:?}", card.doubts);
        assert_eq!(inbox(&mut cluster, DEVICE), [given(&old), given(&one)]);
    }
}

#[test]
fn two_units_that_each_cancel_one_leave_the_evacuation_in_force_until_it_is_cancelled_again() {
    let (mut cluster, _, [one, other]) = with_rivals();
    cluster.heal();
    expect_all_confirm(&mut cluster, "ic2", &other);
    cluster.cut("ic2");
    cluster.call("ic", cancel(&one)).unwrap();
    cluster.call("ic2", cancel(&other)).unwrap();
    cluster.run_for(20 * SECOND);
    cluster.heal();
    cluster.run_for(2 * HOUR);
    assert_eq!(codes(&cluster.at("ic").roll_call(&one).command.doubts), ["route_withdrawn"]);
    assert!(cluster.at("ic").standing().contains(&one) && shown(&mut cluster, DEVICE) == [other.as_str()]);
    assert_eq!(cluster.at(DEVICE).entries_for(&other), [EntryType::Applied]);
    cluster.call("ic", cancel(&one)).unwrap();
    cluster.expect("it is off", |it| shown(it, DEVICE).is_empty() && it.at("ic2").standing().is_empty());
    assert_forgotten(&mut cluster);
}

#[test]
#[ignore = "slow"]
fn crossed_cancellations_leave_the_evacuation_in_force_though_its_first_order_was_once_cancelled() {
    for apart in [10 * SECOND, 3 * HOUR] {
        let (mut cluster, first) = evacuated("1x1x1x1", "d1", evacuation("d1"));
        cluster.cut("ic2");
        cluster.call("d1", cancel(&first)).unwrap();
        cluster.run_for(apart);
        let second = cluster.at("ic2").issue(change(&[&first]));
        let meet_and_part = |cluster: &mut Cluster| {
            cluster.heal();
            cluster.run_for(MINUTE);
            cluster.cut("ic2")
        };
        meet_and_part(&mut cluster);
        let [one, other] = ["ic", "ic2"].map(|post| cluster.at(post).issue(change(&[&second])));
        meet_and_part(&mut cluster);
        cluster.call("ic", cancel(&one)).unwrap();
        cluster.call("ic2", cancel(&other)).unwrap();
        cluster.run_for(20 * SECOND);
        let ridge = meet_and_part(&mut cluster);
        assert_eq!(codes(&cluster.at("ic").roll_call(&one).command.doubts), ["route_withdrawn"]);
        assert_eq!(shown(&mut cluster, DEVICE), [other.as_str()]);

        // Only a comparison tells these two that it is off, and each keeps that through a restart.
        cluster.kill(DEVICE);
        cluster.call("ic", cancel(&one)).unwrap();
        cluster.run_for(MINUTE);
        cluster.mend(ridge);
        cluster.start(DEVICE, StartDisk::Kept);
        cluster.run_for(MINUTE);
        for node in ["ic2", DEVICE] {
            cluster.cut(node);
            cluster.restart(node, StartDisk::Kept);
            assert_eq!(shown(&mut cluster, node), [""; 0], "on {node}");
        }
        cluster.heal();
        assert_forgotten(&mut cluster);
    }
}
