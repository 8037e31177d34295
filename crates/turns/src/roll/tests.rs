use echelon_incident::NetSettings;

use super::*;

const STATION: NodeId = NodeId(7);

/// The station has just been heard in a turn, and said this.
fn served(routine: Time, need: Need) -> Roll {
    let mut roll = Roll::new(Timing::new(&NetSettings::default()), routine);
    roll.add(STATION);
    let station = roll.stations.get_mut(&STATION).unwrap();
    (station.heard_at, station.served_at, station.called_at, station.need, station.wish) = (0, 0, 0, need, Size(1));
    roll
}

#[test]
fn on_a_crowded_net_old_telemetry_does_not_cost_a_station_the_turn_for_its_acknowledgment() {
    let mut roll = served(3 * SECOND, Need::Spare);
    assert_eq!(roll.plan(SECOND, 1, false, true, 0), []);
    roll.expect(STATION, Reply::Acknowledgment);
    assert_eq!(roll.plan(SECOND, 1, false, true, 0), [(STATION, Size(1))]);
}

#[test]
fn on_a_crowded_net_old_telemetry_has_no_turn_while_another_station_is_awaited() {
    let (mut roll, other) = (served(3 * SECOND, Need::Spare), NodeId(8));
    assert_eq!(roll.plan(SECOND, 1, true, true, 0), [(STATION, Size::FRAME)]);
    roll.add(other);
    roll.expect(other, Reply::Full);
    assert_eq!(roll.plan(SECOND, 1, true, true, 0), [(other, Size::FRAME)]);
}

#[test]
fn a_routine_turn_that_was_missed_is_given_again_with_room_for_two_copies() {
    let mut roll = served(3 * SECOND, Need::None);
    let turns = roll.plan(3 * SECOND, 1, true, false, 0);
    assert_eq!(turns, [(STATION, Size(1))]);
    roll.call(3 * SECOND, &Call { turns, ..Call::default() }, 3 * SECOND, true);
    let bytes = roll.timing.frames(Size(1)).1;
    assert_eq!(roll.plan(4 * SECOND, 1, true, false, 0), [(STATION, roll.timing.size_for(bytes, true))]);
}

#[test]
fn a_crew_is_overdue_sooner_than_a_device() {
    let is_overdue = |routine, at| served(routine, Need::None).overdue(at * SECOND, 1) == [STATION];
    assert_eq!([7, 8].map(|at| is_overdue(1_200 * MILLISECOND, at)), [false, true]);
    assert_eq!([17, 18].map(|at| is_overdue(3 * SECOND, at)), [false, true]);
}

/// Bug 6401. With a modem that keys up for each frame, two copies of a short letter can take more than one frame's turn.
#[test]
fn a_station_that_misses_its_turns_has_room_for_two_copies_with_any_modem() {
    let radios = [1.2, 9.6, 20.0, 250.0].into_iter().flat_map(|kbps| [0.0, 10.0, 60.0, 300.0].map(|it| (kbps, it)));
    for ((kbps, key_up_ms), mtu) in radios.flat_map(|radio| [200, 256, 1_280].map(|mtu| (radio, mtu))) {
        let mut roll = served(3 * SECOND, Need::None);
        roll.timing = Timing::new(&NetSettings { kbps, key_up_ms, mtu, ..NetSettings::default() });
        roll.timing.between = roll.timing.key_up;
        roll.expect(STATION, Reply::Full);
        for misses in 3..5 {
            roll.stations.get_mut(&STATION).unwrap().misses = misses;
            let turns = roll.plan(4 * SECOND, 1, true, false, 0);
            let for_two = roll.timing.size_for(SHORT_LETTER_BYTES, true);
            assert!(
                matches!(turns[..], [(STATION, size)] if size >= for_two),
                "{kbps} kbps, {key_up_ms} ms: {turns:?}"
            );
        }
    }
}
