//! Records that are lost, grow, or outlast their truth.

use super::*;

#[test]
#[should_panic(expected = "bug 6513")]
fn open_a_divisions_record_keeps_the_lines_of_a_crew_that_went_home_from_another() {
    let (crew, radio) = ("d1-s1-c2", "d1-s1-c2-u1");
    let mut cluster = Cluster::changing("2x1x1x1", false, &[(STRIKE, "1")], 1);
    bring_in(&mut cluster, &[crew, radio]);
    cluster.run_for(MINUTE);
    let mayday = call_mayday(&mut cluster, radio, "Burned over");
    expect_open(&mut cluster, &["d1"], &[&mayday]);
    clear(&mut cluster, radio, &mayday);
    cluster.call("ic", transfer(crew, "d2-s1")).unwrap();
    cluster.relink(crew, "d2-s1");
    cluster.run_for(MINUTE);
    let has_call = |cluster: &mut Cluster| {
        let query = RecordQuery { unit: Some(STRIKE.to_owned()), ..RecordQuery::default() };
        let page = cluster.call("d1", Request::Record(query)).map(body_of!(Record)).unwrap();
        page.lines.iter().any(|line| line.text.as_deref() == Some("Burned over"))
    };
    assert!(has_call(&mut cluster), "the division has recorded the call");
    cluster.call("ic", retirement(crew, false)).unwrap();
    cluster.run_for(MINUTE);
    cluster.switch_off(crew);
    cluster.call("ic", retirement(crew, true)).unwrap();
    cluster.run_for(25 * MINUTE);
    assert!(has_call(&mut cluster), "bug 6513");
}

#[test]
#[should_panic(expected = "bug 3284")]
fn open_a_message_does_not_grow_with_the_crews_that_have_left_its_unit() {
    let (mut cluster, mover) = (Cluster::changing("1x2x2x1", false, &[], 1), "d1-s1-c2");
    let largest_record_of_a_message = |cluster: &mut Cluster| {
        cluster.run_for(2 * MINUTE);
        let before = cluster.disk(DEVICE);
        let message = NewMessage { to: STRIKE.to_owned(), text: "Water is here".to_owned() };
        cluster.call(DEVICE, Request::Say { message, key: None }).unwrap();
        let new = cluster.disk(DEVICE).into_iter().filter(|(key, _)| !before.contains_key(key));
        new.map(|(_, value)| value.len()).max().expect("the message is saved")
    };
    let at_first = largest_record_of_a_message(&mut cluster);
    for team in ["d1-s2", STRIKE].repeat(40) {
        cluster.call("ic", transfer(mover, team)).unwrap();
        cluster.relink(mover, team);
        cluster.run_for(10 * SECOND);
    }
    let at_last = largest_record_of_a_message(&mut cluster);
    assert!(at_last < at_first + 120, "bug 3284: from {at_first} B to {at_last} B");
}

#[test]
#[should_panic(expected = "bug 6540")]
fn open_an_unable_to_an_earlier_evacuation_ends_an_account_on_a_later_one() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let earlier = cluster.at("d1").evacuate("d1");
    cluster.expect_delivery(DEVICE, &earlier);
    let later = cluster.at("ic").evacuate("ic");
    cluster.expect_delivery(DEVICE, &later);
    let account = NewAccount { names: vec![DEVICE.to_owned()], text: "by voice".to_owned(), ..NewAccount::default() };
    cluster.call("ic", Request::Account { id: later.clone(), account, key: None }).unwrap();
    cluster.run_for(MINUTE);
    cluster.call(DEVICE, answer(&earlier, Answer::Unable)).unwrap();
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at("ic").roll_call(&earlier).unable, [DEVICE]);
    assert_eq!(cluster.at("ic").roll_call(&later).not_safe.unwrap().len(), 1, "bug 6540");
}
