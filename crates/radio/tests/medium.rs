//! The shared medium, against exact timings and against arithmetic.

use echelon_radio::{
    Access, LinkConditions, Loss, Medium, Micros, Modem, NetConditions, RadioId, Reception, Role, Tuning, Uplink, Voice,
};
use rand::{Rng, SeedableRng};
use rand_xoshiro::SplitMix64;

const MS: Micros = 1_000;
const SECOND: Micros = 1_000_000;
const AT_ONCE: Access = Access { persistence: 255, slot: 0 };
const HEAD: RadioId = RadioId { station: 0, role: Role::Head };
const STANDBY: RadioId = RadioId { station: 1000, role: Role::Standby };
const NET: u32 = 0;

fn child(station: u32) -> RadioId {
    RadioId { station, role: Role::Child }
}

/// No loss and no hidden pair. A key-up takes 10 ms, and the delay is 20.
fn clear() -> NetConditions {
    NetConditions { hidden: 0.0, ..NetConditions::beside(LinkConditions { loss: 0.0, ..LinkConditions::default() }) }
}

fn net(conditions: NetConditions, children: u32, tuning: Tuning) -> Medium {
    let mut medium = Medium::new(7, conditions);
    for radio in (1..=children).map(child).chain([HEAD, STANDBY]) {
        medium.tune(0, radio, tuning);
        medium.set_access(0, radio, AT_ONCE);
    }
    medium
}

fn calm(conditions: NetConditions, children: u32) -> Medium {
    net(conditions, children, Tuning::to(NET))
}

/// 100 bytes on the air, which take 40 ms.
fn say(medium: &mut Medium, at: Micros, radio: RadioId) {
    medium.send(at, radio, vec![0; 72], 0).unwrap();
}

fn all(medium: &mut Medium, until: Micros) -> Vec<Reception> {
    medium.receptions(until).collect()
}

/// Who a radio heard, and at which millisecond.
fn heard(receptions: &[Reception], radio: RadioId) -> Vec<(RadioId, Micros)> {
    receptions.iter().filter(|each| each.to == radio).map(|each| (each.from, each.at / MS)).collect()
}

#[track_caller]
fn assert_near(measured: f64, expected: f64, within: f64) {
    assert!((measured - expected).abs() <= within, "{measured} is not within {within} of {expected}");
}

#[test]
fn one_transmission_reaches_every_other_station_after_its_key_up_air_time_and_delay() {
    let mut medium = calm(clear(), 3);
    medium.send(0, HEAD, vec![9; 72], 5).unwrap();
    let reception = |to| Reception { at: 70 * MS, from: HEAD, to, label: 5, bytes: vec![9; 72] };
    assert_eq!(all(&mut medium, SECOND), [child(1), child(2), child(3), STANDBY].map(reception));
}

#[test]
fn what_is_queued_when_the_key_up_ends_shares_it_and_a_later_frame_needs_another() {
    let mut medium = calm(clear(), 1);
    [0, 9, 11].into_iter().for_each(|ms| say(&mut medium, ms * MS, HEAD));
    assert_eq!(heard(&all(&mut medium, SECOND), child(1)), [(HEAD, 70), (HEAD, 110), (HEAD, 160)]);
    assert_eq!(medium.used(SECOND, HEAD).unwrap().sending, 140 * MS);
}

#[test]
fn a_modem_that_holds_one_frame_refuses_others_until_it_says_that_it_is_empty() {
    let mut medium = calm(NetConditions { modem: Modem::MeshCore, ..clear() }, 1);
    say(&mut medium, 0, HEAD);
    for at in [0, 5 * MS, 49 * MS] {
        assert_eq!((medium.send(at, HEAD, vec![0; 72], 0), medium.emptied(at)), (Err(Loss::QueueFull), vec![]));
    }
    assert_eq!(medium.emptied(51 * MS), [HEAD]);
    say(&mut medium, 51 * MS, HEAD);
    assert_eq!(heard(&all(&mut medium, SECOND), child(1)), [(HEAD, 70), (HEAD, 121)]);
}

#[test]
fn a_radio_waits_for_a_carrier_but_cannot_sense_a_key_up() {
    for (second_at, expected) in [(11, vec![(child(1), 70), (child(2), 120)]), (9, vec![])] {
        let mut medium = calm(clear(), 2);
        say(&mut medium, 0, child(1));
        say(&mut medium, second_at * MS, child(2));
        assert_eq!(heard(&all(&mut medium, SECOND), HEAD), expected);
    }
}

#[test]
fn all_who_waited_for_one_carrier_collide_unless_there_is_no_key_up() {
    for (key_up_ms, frames) in [(10.0, 1), (0.0, 3)] {
        let mut medium = calm(NetConditions { key_up_ms, ..clear() }, 3);
        (1..=3).for_each(|station| say(&mut medium, if station == 1 { 0 } else { 20 * MS }, child(station)));
        assert_eq!(heard(&all(&mut medium, SECOND), HEAD).len(), frames);
    }
}

#[test]
fn a_hidden_station_garbles_a_frame_with_its_key_up_alone_but_not_by_touching_it() {
    for (second_at, expected) in [(49, vec![(child(2), 119)]), (50, vec![(child(1), 70), (child(2), 120)])] {
        let mut medium = calm(NetConditions { hidden: 1.0, ..clear() }, 2);
        say(&mut medium, 0, child(1));
        say(&mut medium, second_at * MS, child(2));
        let receptions = all(&mut medium, SECOND);
        assert_eq!(heard(&receptions, HEAD), expected);
        assert_eq!(heard(&receptions, child(1)), []);
        let used = medium.used(SECOND, HEAD).unwrap();
        assert_eq!((used.busy, used.collided), ((second_at + 50) * MS, (50 - second_at) * MS));
    }
}

#[test]
fn a_station_that_is_sending_gets_nothing() {
    let mut medium = calm(clear(), 1);
    say(&mut medium, 0, HEAD);
    say(&mut medium, 5 * MS, child(1));
    assert_eq!(all(&mut medium, SECOND), []);
}

#[test]
fn a_collision_spares_those_who_hear_only_one_of_the_senders() {
    let mut medium = calm(NetConditions { hidden: 1.0, ..clear() }, 2);
    say(&mut medium, 0, HEAD);
    say(&mut medium, 5 * MS, child(1));
    assert_eq!(heard(&all(&mut medium, SECOND), child(2)), [(HEAD, 70)]);
}

#[test]
fn frames_past_the_mtu_or_the_queue_are_dropped_and_both_count_the_headers() {
    let mut medium = calm(clear(), 1);
    assert_eq!(medium.send(0, HEAD, vec![0; 229], 0), Err(Loss::TooLarge));
    let taken = (0..20).filter(|_| medium.send(0, HEAD, vec![0; 228], 0).is_ok()).count();
    assert_eq!(taken, 3000 / 256);
    assert_eq!(medium.send(0, HEAD, vec![0; 228], 0), Err(Loss::QueueFull));
    assert_eq!(heard(&all(&mut medium, 9 * SECOND), child(1)).len(), taken);
}

#[test]
fn each_side_of_a_cut_has_the_channel_to_itself() {
    let mut medium = calm(clear(), 3);
    [2, 3].into_iter().for_each(|station| medium.tune(0, child(station), Tuning { ridge: Some(9), ..Tuning::to(NET) }));
    say(&mut medium, 0, HEAD);
    say(&mut medium, 20 * MS, child(2));
    let receptions = all(&mut medium, SECOND);
    assert_eq!(heard(&receptions, child(1)), [(HEAD, 70)]);
    assert_eq!(heard(&receptions, child(3)), [(child(2), 90)]);
    assert_eq!(medium.used(SECOND, HEAD).unwrap().collided, 0);
}

/// Who hears one frame of a radio's.
fn hearers(medium: &mut Medium, at: Micros, radio: RadioId) -> Vec<u32> {
    say(medium, at, radio);
    all(medium, at + SECOND).iter().map(|reception| reception.to.station).collect()
}

#[test]
fn a_stray_keeps_only_its_mates() {
    let mut medium = calm(clear(), 2);
    medium.tune(0, child(1), Tuning { is_stray: true, ..Tuning::to(NET) });
    assert_eq!(hearers(&mut medium, 0, child(1)), [2]);
    assert_eq!(hearers(&mut medium, SECOND, HEAD), [2, 1000]);
    assert_eq!(hearers(&mut medium, 2 * SECOND, STANDBY), [0, 2]);
    assert_eq!(hearers(&mut medium, 3 * SECOND, child(2)), [0, 1, 1000]);
}

#[test]
fn a_repeater_hears_only_those_bridged_to_it_and_them_over_a_ridge() {
    let (mut medium, repeater) = (calm(clear(), 2), RadioId { station: 50, role: Role::Head });
    medium.tune(0, repeater, Tuning { channel: NET, is_repeater: true, bridges: 1, ..Tuning::to(50) });
    medium.tune(0, child(1), Tuning { ridge: Some(9), is_stray: true, bridges: 1, ..Tuning::to(NET) });
    medium.set_access(0, repeater, AT_ONCE);
    assert_eq!(hearers(&mut medium, 0, repeater), [1]);
    assert_eq!(hearers(&mut medium, SECOND, child(1)), [50]);
    assert_eq!(hearers(&mut medium, 2 * SECOND, child(2)), [0, 1000]);
}

#[test]
fn the_faults_of_an_uplink_lie_between_the_child_and_its_head_alone() {
    let whole = Uplink::default();
    let faults = [
        (Uplink { cut_up: true, ..whole }, [false, true]),
        (Uplink { cut_down: true, ..whole }, [true, false]),
        (Uplink { loss: Some(1.0), ..whole }, [false, false]),
    ];
    for (uplink, expected) in faults {
        let mut medium = calm(clear(), 2);
        medium.tune(0, child(1), Tuning { uplink, ..Tuning::to(NET) });
        say(&mut medium, 0, child(1));
        say(&mut medium, SECOND, HEAD);
        let receptions = all(&mut medium, 2 * SECOND);
        assert_eq!([HEAD, child(1)].map(|radio| !heard(&receptions, radio).is_empty()), expected);
        assert_eq!([STANDBY, child(2)].map(|radio| heard(&receptions, radio).len()), [2, 2]);
    }
}

#[test]
fn nets_are_apart_until_they_share_a_channel() {
    let other = RadioId { station: 50, role: Role::Head };
    for (channel, expected) in [(50, vec![]), (NET, vec![(other, 70)])] {
        let mut medium = calm(clear(), 1);
        medium.tune(0, other, Tuning { channel, ..Tuning::to(50) });
        medium.set_access(0, other, AT_ONCE);
        say(&mut medium, 0, other);
        assert_eq!(heard(&all(&mut medium, SECOND), child(1)), expected);
    }
}

#[test]
fn turning_the_knob_loses_the_frame_on_the_air_and_takes_the_queue_along() {
    let (other, mut elsewhere) = (RadioId { station: 50, role: Role::Head }, Medium::new(7, clear()));
    elsewhere.tune(0, other, Tuning::to(50));
    let mut medium = calm(clear(), 2);
    say(&mut medium, 0, child(1));
    say(&mut medium, 0, child(1));
    say(&mut medium, 20 * MS, child(2));
    elsewhere.put(30 * MS, medium.take(30 * MS, child(1)).unwrap(), Tuning::to(50));
    assert_eq!(heard(&all(&mut medium, SECOND), HEAD), [(child(2), 100)]);
    assert_eq!(heard(&all(&mut elsewhere, SECOND), other), [(child(1), 100)]);
    assert_eq!(elsewhere.used(SECOND, child(1)).unwrap().sending, 80 * MS);
}

#[test]
fn a_radio_that_tunes_in_during_a_frame_misses_it() {
    let mut medium = calm(clear(), 0);
    say(&mut medium, 0, HEAD);
    say(&mut medium, 0, HEAD);
    medium.tune(11 * MS, child(1), Tuning::to(NET));
    assert_eq!(heard(&all(&mut medium, SECOND), child(1)), [(HEAD, 110)]);
}

#[test]
fn the_given_shares_of_pairs_are_hidden_both_ways_and_the_head_hears_all() {
    let conditions = NetConditions { hidden: 0.3, standby_hidden: 0.2, ..clear() };
    let mut medium = calm(conditions, 400);
    (1..=400).for_each(|station| say(&mut medium, u64::from(station) * SECOND, child(station)));
    let receptions = all(&mut medium, 500 * SECOND);
    let pairs = std::collections::HashSet::<_>::from_iter(receptions.iter().map(|each| (each.from, each.to)));
    let among_children = Vec::from_iter(pairs.iter().filter(|(_, to)| to.role == Role::Child));
    assert!(among_children.iter().all(|&&(from, to)| pairs.contains(&(to, from))));
    assert_near(among_children.len() as f64 / (400.0 * 399.0), 0.7, 0.01);
    assert_near(heard(&receptions, STANDBY).len() as f64 / 400.0, 0.8, 0.06);
    assert_eq!(heard(&receptions, HEAD).len(), 400);
}

#[test]
fn one_sender_of_full_frames_gets_the_goodput_that_deadlines_count_on() {
    let conditions = NetConditions::default();
    let (mut medium, frames) = (calm(conditions, 1), 20_000);
    let each = 10 * MS + 102_400;
    (0..frames).for_each(|number| medium.send(number * each, HEAD, vec![0; 228], 0).unwrap());
    let bytes = heard(&all(&mut medium, frames * each + 1), child(1)).len() as f64 * 256.0;
    let expected = 2500.0 * 0.7 * 256.0 / 281.0;
    assert_near(bytes * 1e6 / (frames * each) as f64, expected, 30.0);
    assert_near(conditions.useful_kbps(None) * 125.0 * 0.7, expected, 0.01);
}

#[test]
fn losses_and_fades_are_drawn_for_each_pair() {
    for (fade_ms, again) in [(0.0, 0.3), (1000.0, 0.3 + 0.7 * (-100.0f64 / 700.0).exp())] {
        let mut medium = calm(NetConditions::beside(LinkConditions { fade_ms, ..LinkConditions::default() }), 2);
        let frames = 100_000;
        (0..frames).for_each(|number| medium.send(u64::from(number) * 100 * MS, HEAD, vec![], number).unwrap());
        let mut lost = vec![[true; 2]; frames as usize];
        for each in medium.receptions(20_000 * SECOND).filter(|each| each.to.role == Role::Child) {
            lost[each.label as usize][each.to.station as usize - 1] = false;
        }
        let share = |count: usize| count as f64 / f64::from(frames);
        assert_near(share(lost.iter().filter(|lost| lost[0]).count()), 0.3, 0.02);
        assert_near(share(lost.iter().filter(|lost| lost[0] && lost[1]).count()), 0.09, 0.015);
        assert_near(share(lost.windows(2).filter(|two| two[0][0] && two[1][0]).count()), 0.3 * again, 0.02);
    }
}

/// The share of frames that reach the head, when each comes from another child at random times.
fn through_under_load(conditions: NetConditions, frames_per_s: f64) -> f64 {
    let (children, frames) = (60, 40_000);
    let (mut medium, mut rng) = (calm(conditions, children), SplitMix64::seed_from_u64(1));
    let (mut at, mut through) = (0, 0);
    for number in 0..frames {
        at += (-(1.0 - rng.random::<f64>()).ln() / frames_per_s * 1e6) as Micros;
        say(&mut medium, at, child(1 + number % children));
        through += medium.receptions(at).filter(|each| each.to == HEAD).count();
    }
    through as f64 / f64::from(frames)
}

/// Pure ALOHA. Another transmission spoils a frame of 40 ms if it starts within it, or in the 50 ms before it.
#[test]
fn hidden_stations_get_through_as_in_aloha() {
    let expected = (-10.0f64 * (0.040 + 0.050)).exp();
    assert_near(through_under_load(NetConditions { hidden: 1.0, ..clear() }, 10.0), expected, 0.01);
}

/// One-persistent carrier sense (Kleinrock and Tobagi, 1975), with the key-up as the time that can't be sensed.
#[test]
fn stations_that_sense_each_other_get_through_as_in_one_persistent_carrier_sense() {
    let (g, a) = (10.0f64 * 0.040, 10.0 / 40.0);
    let numerator = (1.0 + g + a * g * (1.0 + g + a * g / 2.0)) * (-g * (1.0 + 2.0 * a)).exp();
    let denominator = g * (1.0 + 2.0 * a) - (1.0 - (-a * g).exp()) + (1.0 + a * g) * (-g * (1.0 + a)).exp();
    assert_near(through_under_load(clear(), 10.0), numerator / denominator, 0.01);
}

#[test]
fn a_radio_that_has_not_been_set_up_waits_three_slots_on_average() {
    let (mut medium, frames) = (calm(clear(), 1), 10_000);
    medium.set_access(0, HEAD, Access::default());
    (0..frames).for_each(|number| say(&mut medium, number * 10 * SECOND, HEAD));
    let waits = heard(&all(&mut medium, frames * 10 * SECOND), child(1)).into_iter().map(|(_, ms)| ms % 10_000 - 70);
    assert_near(waits.sum::<u64>() as f64 / frames as f64, 300.0, 15.0);
}

#[test]
fn radios_wait_for_a_voice_and_it_destroys_what_it_overlaps() {
    let voice = Some(Voice { share: 0.25, burst_ms: 300.0 });
    let (mut medium, frames) = (net(clear(), 1, Tuning { voice, ..Tuning::to(NET) }), 20_000);
    (0..frames).for_each(|number| say(&mut medium, number * 10 * SECOND, HEAD));
    let receptions = heard(&all(&mut medium, frames * 10 * SECOND), child(1));
    let waits = Vec::from_iter(receptions.iter().map(|(_, ms)| ms % 10_000 - 70).filter(|&wait| wait > 0));
    // Pauses average 900 ms, and a transmission starts in one.
    assert_near(receptions.len() as f64 / frames as f64, (-50.0f64 / 900.0).exp(), 0.01);
    assert_near(waits.len() as f64 / receptions.len() as f64, 0.25, 0.015);
    assert_near(waits.iter().sum::<u64>() as f64 / waits.len() as f64, 300.0, 15.0);
}

#[test]
fn a_run_is_the_same_however_often_it_is_asked_and_whatever_other_channels_do() {
    let play = |is_crowded: bool| {
        let voice = Some(Voice { share: 0.1, burst_ms: 200.0 });
        let mut medium = net(NetConditions::default(), 5, Tuning { voice, ..Tuning::to(NET) });
        medium.tune(0, child(77), Tuning::to(70));
        let mut receptions = Vec::new();
        for number in 0..500 {
            let at = u64::from(number) * 70 * MS;
            say(&mut medium, at, child(1 + number % 5));
            if is_crowded {
                _ = medium.send(at, child(77), vec![], 0);
                receptions.extend(medium.receptions(at + 13 * MS));
            }
        }
        receptions.extend(medium.receptions(100 * SECOND));
        receptions
    };
    assert!(play(false).len() > 500);
    assert_eq!(play(false), play(true));
}

#[test]
fn bad_conditions_are_named() {
    let usual = NetConditions::default();
    let bad = [
        ("mtu", NetConditions { pair: LinkConditions { mtu: 199, ..usual.pair }, ..usual }),
        ("queue_bytes", NetConditions { pair: LinkConditions { queue_bytes: 255, ..usual.pair }, ..usual }),
        ("loss", NetConditions { pair: LinkConditions { loss: 30.0, ..usual.pair }, ..usual }),
        ("key_up_ms", NetConditions { key_up_ms: -1.0, ..usual }),
        ("hidden", NetConditions { hidden: 30.0, ..usual }),
        ("standby_hidden", NetConditions { standby_hidden: f64::NAN, ..usual }),
    ];
    bad.iter().for_each(|(key, conditions)| assert!(conditions.validate().unwrap_err().0.starts_with(key), "{key}"));
    assert_eq!(NetConditions { pair: LinkConditions { mtu: 200, ..usual.pair }, ..usual }.validate(), Ok(()));
}
