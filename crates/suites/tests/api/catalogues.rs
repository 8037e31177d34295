//! A disk is refused under a catalogue that would drop or relabel its values.

use std::sync::Arc;

use echelon_api::{Capabilities, Doubt, EventClass, EventsQuery, NewEvent, Readings, Reply, Request, Stale, UnitQuery};
use echelon_incident::{Catalogue, Incident, ReadingKind, Worst};
use echelon_node::{Output, StartError};
use echelon_sim::{Cluster, Solo, StartDisk};

use echelon_suites::*;

type Edit = fn(&mut Catalogue);

fn start_under(cluster: &Cluster, image: Image, edit: Edit) -> Result<Solo, StartError> {
    start_node_under(cluster, "ic", image, edit)
}

fn start_node_under(cluster: &Cluster, node: &str, image: Image, edit: Edit) -> Result<Solo, StartError> {
    let mut incident = Incident::clone(cluster.incident());
    edit(&mut incident.settings.catalogue);
    let image_seed = image.len() as u8;
    Solo::start(Arc::new(incident), cluster.authority().credentials(cluster.id(node)), image, [image_seed; 32], 0)
}

fn after(request: Request) -> Cluster {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.call(DEVICE, request).unwrap();
    cluster.run_for(MINUTE);
    cluster
}

#[track_caller]
fn assert_refused_for(cluster: &Cluster, image: Image, cause: &str, edit: Edit) {
    let error = start_under(cluster, image, edit).err();
    assert!(matches!(&error, Some(StartError::Refused(message)) if message.contains(cause)), "{error:?}");
}

#[test]
fn an_edit_that_would_relabel_a_saved_reading_is_refused() {
    for class in [EventClass::Telemetry, EventClass::Critical] {
        let cluster = after(emit(NewEvent { class, ..reading("wind_kph", 80.0) }));
        let image = || cluster.disk("ic");
        assert_refused_for(&cluster, image(), "for water_l", |catalogue| _ = catalogue.readings.remove(1));
        assert_refused_for(&cluster, image(), "resolution 1,", |catalogue| catalogue.readings[4].resolution = 1.0);
        assert_refused_for(&cluster, image(), "lowest) for", |catalogue| catalogue.readings[4].worst = Worst::Lowest);
        start_under(&cluster, image(), |catalogue| catalogue.readings.push(ReadingKind::new("smoke"))).unwrap();
        start_under(&cluster, image(), |catalogue| catalogue.readings.truncate(5)).unwrap();
    }
}

#[test]
fn an_edit_that_would_relabel_a_saved_capability_is_refused() {
    let cluster = after(Request::SetCapabilities([("medic".to_owned(), 1)].into()));
    let image = || cluster.disk("ic");
    assert_refused_for(&cluster, image(), "dozer for medic", |catalogue| {
        catalogue.capabilities.insert(0, "dozer".into())
    });
    start_under(&cluster, image(), |catalogue| catalogue.capabilities.push("dozer".into())).unwrap();
}

#[test]
fn a_catalogue_that_is_too_short_for_a_mayday_or_an_enrolment_is_no_damage() {
    let readings = reading("altitude_m", 1_850.0).readings;
    let mut cluster = after(emit(NewEvent { readings, ..NewEvent::mayday("trapped".to_owned(), None) }));
    let capabilities = Some([("pump_lpm".to_owned(), 900)].into());
    enrol(&mut cluster, echelon_api::NewDevice { capabilities, ..newcomer("engine", CREW) });
    let mut of_older_release = cluster.disk("ic");
    of_older_release.remove(&b"L"[..]).unwrap();
    for image in [cluster.disk("ic"), of_older_release] {
        assert_refused_for(&cluster, image.clone(), "lacks", |catalogue| _ = catalogue.readings.pop());
        assert_refused_for(&cluster, image, "lacks", |catalogue| _ = catalogue.capabilities.pop());
    }
}

#[test]
fn a_disk_that_never_linked_under_a_misspelt_catalogue_starts_under_the_right_one() {
    let cluster = after(emit(reading("wind_kph", 80.0)));
    let mut of_older_release = cluster.disk("ic");
    of_older_release.remove(&b"L"[..]).unwrap();
    let mut misspelt =
        start_under(&cluster, of_older_release, |catalogue| catalogue.readings[0].name.push('x')).unwrap();
    misspelt.drain();
    start_under(&cluster, misspelt.image(), |_| ()).unwrap();
}

fn call(solo: &mut Solo, request: Request) -> Reply {
    solo.node.handle_request(solo.now, 0, request);
    let reply = |output| if let Output::Reply(_, reply) = output { Some(reply.unwrap()) } else { None };
    solo.drain().into_iter().find_map(reply).unwrap()
}

/// The disk of a radio that has saved these readings in a mayday and in telemetry, with no link.
fn saved_under(cluster: &Cluster, image: Image, edit: Edit, readings: &[(&str, f64)]) -> Image {
    let mut radio = start_node_under(cluster, DEVICE, image, edit).unwrap();
    let readings = readings.iter().map(|&(name, value)| (name.to_owned(), value)).collect();
    let mayday = NewEvent { readings, ..NewEvent::mayday("trapped".to_owned(), None) };
    call(&mut radio, emit(NewEvent { class: EventClass::Telemetry, kind: None, ..mayday.clone() }));
    call(&mut radio, emit(mayday));
    radio.image()
}

#[track_caller]
fn assert_shows(radio: &mut Solo, readings: &[(&str, f64)]) {
    let Reply::Events(page) = call(radio, Request::Events(EventsQuery::default())) else { panic!() };
    let is_saved = |text: &str| text == "trapped" || (readings.len() == 1 && text == "trapped [wind_kph=80]");
    let saved = page.events.iter().filter(|event| event.text.as_deref().is_some_and(is_saved));
    // A text tells of a value only while the event lacks it.
    let is_doubled = |text: &str| readings.iter().any(|(name, _)| text.contains(name));
    assert!(!page.events.iter().filter_map(|event| event.text.as_deref()).any(is_doubled), "{page:?}");
    let shown = saved.map(|event| Vec::from_iter(event.readings.iter().map(|(name, &value)| (name.as_str(), value))));
    assert_eq!(Vec::from_iter(shown), [readings, readings]);
}

#[test]
fn a_radio_that_could_not_link_keeps_its_values_by_name_under_the_right_catalogue() {
    let cluster = Cluster::ready("1x1x1x1", 1);
    let mistakes: [(Edit, &str); 3] = [
        (|catalogue| catalogue.readings[4].resolution = 2.0, "wind_kph"),
        (|catalogue| catalogue.readings.reverse(), "wind_kph"),
        (|catalogue| _ = catalogue.readings.remove(1), "wind_kph"),
    ];
    // One disk is new, and one has linked before the mistake.
    for image in [Image::new(), cluster.disk(DEVICE)] {
        for (mistake, wind) in mistakes {
            let image = saved_under(&cluster, image.clone(), mistake, &[("humidity_pct", 9.0), (wind, 80.0)]);
            let mut mended = start_node_under(&cluster, DEVICE, image, |_| ()).unwrap();
            assert_shows(&mut mended, &[("humidity_pct", 9.0), ("wind_kph", 80.0)]);
        }
    }
}

#[test]
fn a_value_whose_name_is_gone_is_not_relabelled_and_returns_with_its_name() {
    let (cluster, readings) = (Cluster::ready("1x1x1x1", 1), [("humidity_pct", 9.0), ("wind_kph", 80.0)]);
    let mistakes: [Edit; 3] = [
        |catalogue| catalogue.readings[4].name = "wind2_kph".into(),
        |catalogue| catalogue.readings[4].name = "wind_mph".into(),
        |catalogue| catalogue.readings.truncate(4),
    ];
    for mistake in mistakes {
        let image = saved_under(&cluster, Image::new(), |_| (), &readings);
        let mut wrong = start_node_under(&cluster, DEVICE, image, mistake).unwrap();
        assert_shows(&mut wrong, &readings[..1]);
        let mut right = start_node_under(&cluster, DEVICE, wrong.image(), |_| ()).unwrap();
        assert_shows(&mut right, &readings);
    }
}

#[test]
fn a_mayday_and_capabilities_that_were_saved_under_a_wrong_catalogue_reach_ic() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let mistake: Edit = |catalogue| {
        catalogue.capabilities.reverse();
        catalogue.readings.insert(0, ReadingKind::new("smoke"));
    };
    let image = saved_under(&cluster, Image::new(), mistake, &[("smoke", 3.0), ("wind_kph", 80.0)]);
    let mut radio = start_node_under(&cluster, DEVICE, image, mistake).unwrap();
    call(&mut radio, Request::SetCapabilities([("medic".to_owned(), 1)].into()));
    cluster.kill(DEVICE);
    let mut mended = Guest::start(&cluster, DEVICE, cluster.id(DEVICE), radio.image(), 0).unwrap();
    mended.run_for(&mut cluster, MINUTE);
    let mayday = cluster.at("ic").criticals().into_iter().find(|event| event.kind.as_deref() == Some("mayday"));
    assert_eq!(mayday.unwrap().readings, reading("wind_kph", 80.0).readings);
    assert_eq!(cluster.at("ic").member(DEVICE).capabilities, [("medic".to_owned(), 1)].into());
}

#[test]
fn a_mayday_s_reading_that_was_saved_under_a_misspelt_name_reaches_ic_in_its_text() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let image = saved_under(&cluster, Image::new(), MISSPELL_WIND, &[("wnid_kph", 80.5), ("humidity_pct", 9.0)]);
    cluster.kill(DEVICE);
    let mut mended = Guest::start(&cluster, DEVICE, cluster.id(DEVICE), image, 0).unwrap();
    mended.run_for(&mut cluster, MINUTE);
    let mayday = cluster.at("ic").criticals().remove(0);
    assert_eq!(mayday.readings, reading("humidity_pct", 9.0).readings);
    assert_eq!(mayday.text.as_deref(), Some("trapped [wnid_kph=80.5]"));
    let Ok(Reply::Maydays(list)) = cluster.call("ic", Request::Maydays(Default::default())) else { panic!() };
    assert!(format!("{:?}", list.maydays).contains("trapped [wnid_kph=80.5]"), "{list:?}");
}

const MISSPELL_WIND: Edit = |catalogue| catalogue.readings[4].name = "wnid_kph".into();

/// A radio's disk with three reports and a capability under misspelt names.
fn misspelt(cluster: &Cluster) -> Image {
    let mistake: Edit = |catalogue| {
        MISSPELL_WIND(catalogue);
        catalogue.capabilities[0] = "medik".into();
    };
    let mut radio = start_node_under(cluster, DEVICE, Image::new(), mistake).unwrap();
    for wind in [3.0, 91.0, 80.5] {
        call(&mut radio, emit(reading("wnid_kph", wind)));
    }
    call(&mut radio, Request::SetCapabilities([("medik".to_owned(), 2)].into()));
    radio.image()
}

fn doubts_of(node: &mut Solo) -> Vec<Doubt> {
    let Reply::Status(status) = call(node, Request::Status) else { panic!() };
    status.doubts
}

#[test]
fn values_that_were_saved_under_a_misspelt_name_reach_ic_once_as_text() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let mut mended = start_node_under(&cluster, DEVICE, misspelt(&cluster), |_| ()).unwrap();
    assert!(doubts_of(&mut mended)[0].text.contains("lacks: medik, wnid_kph."));
    cluster.kill(DEVICE);
    let mut image = mended.image();
    for _ in 0..2 {
        let mut radio = Guest::start(&cluster, DEVICE, cluster.id(DEVICE), image, 0).unwrap();
        radio.run_for(&mut cluster, 2 * MINUTE);
        assert!(matches!(radio.call(Request::Status), Ok(Reply::Status(status)) if status.doubts.is_empty()));
        image = radio.image();
    }
    let told = Vec::from_iter(cluster.at("ic").criticals().into_iter().filter_map(|event| event.text));
    assert_eq!(told, ["Saved earlier, under names that the catalogue lacks: medik=2, wnid_kph=80.5 (from 3 to 91)"]);
}

#[test]
fn values_that_were_saved_under_a_misspelt_name_reach_ic_under_the_name_that_a_person_gives() {
    for has_started_without in [false, true] {
        let mut cluster = Cluster::ready("1x1x1x1", 1);
        let mut image = misspelt(&cluster);
        if has_started_without {
            let mut radio = start_node_under(&cluster, DEVICE, image, |_| ()).unwrap();
            radio.drain();
            image = radio.image();
        }
        let mut incident = Incident::clone(cluster.incident());
        incident.settings.renamed =
            [("wnid_kph", "wind_kph"), ("medik", "medic")].map(|(old, new)| (old.into(), new.into())).into();
        let credentials = cluster.authority().credentials(cluster.id(DEVICE));
        let mut mended = Solo::start(incident.into(), credentials, image, [200; 32], 0).unwrap();
        assert_eq!(doubts_of(&mut mended), []);
        cluster.kill(DEVICE);
        Guest::start(&cluster, DEVICE, cluster.id(DEVICE), mended.image(), 0)
            .unwrap()
            .run_for(&mut cluster, 2 * MINUTE);
        let range = cluster.at("ic").page(EventClass::Telemetry, None).events.remove(0);
        assert_eq!([range.readings["wind_kph"], range.worst["wind_kph"]], [80.5, 91.0]);
        assert_eq!(cluster.at("ic").member(DEVICE).capabilities, [("medic".to_owned(), 2)].into());
        assert_eq!(cluster.at("ic").criticals(), []);
    }
}

/// A radio's disk as an earlier release left it, with a capability and a critical event.
fn of_older_release() -> (Cluster, Image) {
    let mut cluster = after(emit(NewEvent { class: EventClass::Critical, ..reading("altitude_m", 1_850.0) }));
    cluster.call(DEVICE, Request::SetCapabilities([("sawyer".to_owned(), 2)].into())).unwrap();
    cluster.run_for(MINUTE);
    cluster.kill(DEVICE);
    let mut image = cluster.disk(DEVICE);
    image.remove(&b"L"[..]).unwrap();
    (cluster, image)
}

const REVERSE_ALL: Edit = |catalogue| {
    catalogue.capabilities.reverse();
    catalogue.readings.reverse();
};

#[test]
fn what_is_saved_between_an_upgrade_and_a_first_link_keeps_its_names_through_an_edit() {
    let (cluster, image) = of_older_release();
    let readings = [("humidity_pct", 9.0), ("wind_kph", 80.0)];
    let image = saved_under(&cluster, image, |_| (), &readings);
    // A second start has to remember what the first had found.
    let mut radio = start_node_under(&cluster, DEVICE, image, |_| ()).unwrap();
    call(&mut radio, Request::SetCapabilities([("medic".to_owned(), 1)].into()));
    let mut edited = start_node_under(&cluster, DEVICE, radio.image(), REVERSE_ALL).unwrap();
    assert_shows(&mut edited, &readings);
    let query = UnitQuery { stale: Some(Stale::Ok), ..Default::default() };
    let Reply::Roster(roster) = call(&mut edited, Request::Roster(query)) else { panic!() };
    assert_eq!(roster.members[0].capabilities, [("medic".to_owned(), 1)].into());
    assert_shows(&mut start_node_under(&cluster, DEVICE, edited.image(), |_| ()).unwrap(), &readings);
}

#[test]
fn an_upgrade_under_a_wrong_catalogue_relabels_neither_the_old_values_nor_the_new() {
    let (mut cluster, image) = of_older_release();
    let image = saved_under(&cluster, image, REVERSE_ALL, &[("wind_kph", 80.0)]);
    let mut mended = Guest::start(&cluster, DEVICE, cluster.id(DEVICE), image, 0).unwrap();
    mended.run_for(&mut cluster, MINUTE);
    let expected = [reading("altitude_m", 1_850.0).readings, reading("wind_kph", 80.0).readings];
    for criticals in [mended.criticals(), cluster.at("ic").criticals()] {
        assert_eq!(Vec::from_iter(criticals.into_iter().map(|event| event.readings)), expected);
    }
    assert_eq!(cluster.at("ic").member(DEVICE).capabilities, [("sawyer".to_owned(), 2)].into());
}

const MEDIC: fn() -> Capabilities = || [("medic".to_owned(), 1)].into();

/// The reads of a node that starts on this disk under the reversed catalogue, which puts the temperature in the place of the wind.
fn reversed(cluster: &Cluster, node: &str, image: Image) -> (Vec<Readings>, Capabilities, Image) {
    let mut edited = start_node_under(cluster, node, image, REVERSE_ALL).unwrap();
    let Reply::Events(page) = call(&mut edited, Request::Events(EventsQuery::default())) else { panic!() };
    let query = UnitQuery { stale: Some(Stale::Ok), ..Default::default() };
    let Reply::Roster(mut roster) = call(&mut edited, Request::Roster(query)) else { panic!() };
    (
        page.events.into_iter().map(|event| event.readings).collect(),
        roster.members.remove(0).capabilities,
        edited.image(),
    )
}

/// With `ic` off, the crew is upgraded. It then gets a wind of 80 and a medic from a radio that has restarted since it saved them.
fn upgraded_crew_with_late_values() -> (Cluster, Image) {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.run_for(MINUTE);
    ["ic", CREW].iter().for_each(|node| cluster.kill(node));
    let mut image = cluster.disk(CREW);
    image.remove(&b"L"[..]).unwrap();
    cluster.restart(DEVICE, StartDisk::Kept);
    cluster.at(DEVICE).emit(reading("wind_kph", 80.0));
    cluster.at(DEVICE).emit(NewEvent { class: EventClass::Critical, ..reading("wind_kph", 80.0) });
    cluster.call(DEVICE, Request::SetCapabilities(MEDIC())).unwrap();
    cluster.restart(DEVICE, StartDisk::Kept);
    cluster.run_for(MINUTE);
    let mut crew = Guest::start(&cluster, CREW, cluster.id(CREW), image, 0).unwrap();
    crew.run_for(&mut cluster, 3 * MINUTE);
    assert_eq!(crew.member(DEVICE).capabilities, MEDIC());
    (cluster, crew.image())
}

/// With `ic` off, a crew on an empty disk gets a wind of 80 and a medic that an earlier release saved on its radio.
fn new_crew_with_old_values() -> Cluster {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    ["ic", CREW, DEVICE].iter().for_each(|node| cluster.kill(node));
    let image = saved_under(&cluster, Image::new(), |_| (), &[("wind_kph", 80.0)]);
    let mut radio = start_node_under(&cluster, DEVICE, image, |_| ()).unwrap();
    call(&mut radio, Request::SetCapabilities(MEDIC()));
    call(&mut radio, emit(NewEvent { class: EventClass::Critical, ..reading("wind_kph", 80.0) }));
    let mut image = radio.image();
    image.remove(&b"L"[..]).unwrap();
    cluster.run_for(MINUTE);
    cluster.start(CREW, StartDisk::Empty);
    Guest::start(&cluster, DEVICE, cluster.id(DEVICE), image, 0).unwrap().run_for(&mut cluster, 3 * MINUTE);
    cluster
}

#[test]
fn a_crew_keeps_the_name_of_a_value_whose_radio_restarted_before_it_sent_it() {
    let (cluster, image) = upgraded_crew_with_late_values();
    let (shown, ..) = reversed(&cluster, CREW, image);
    assert!(shown.len() >= 2 && shown.iter().all(|shown| *shown == reading("wind_kph", 80.0).readings), "{shown:?}");
}

/// The reversal puts back the catalogue of that release.
#[test]
fn a_crew_keeps_the_place_of_a_value_that_an_earlier_release_saved_on_its_radio() {
    let cluster = new_crew_with_old_values();
    let (shown, ..) = reversed(&cluster, CREW, cluster.disk(CREW));
    assert!(
        shown.len() >= 3 && shown.iter().all(|shown| *shown == reading("temperature_c", 80.0).readings),
        "{shown:?}"
    );
}

#[test]
fn a_crew_forgets_the_capabilities_that_a_new_catalogue_puts_in_doubt_until_their_radio_brings_them() {
    let (mut cluster, image) = upgraded_crew_with_late_values();
    let (_, capabilities, mut image) = reversed(&cluster, CREW, image);
    assert_eq!(capabilities, Capabilities::new());
    // With no copy of its own to go back to.
    image.retain(|key, _| key[0] != b'l');
    let mut crew = Guest::start(&cluster, CREW, cluster.id(CREW), image, 0).unwrap();
    crew.run_for(&mut cluster, 2 * MINUTE);
    assert_eq!(crew.member(DEVICE).capabilities, MEDIC());
}

#[test]
fn a_wiped_radio_gives_no_name_to_the_old_capabilities_that_its_crew_has_brought_back() {
    let mut cluster = new_crew_with_old_values();
    cluster.start(DEVICE, StartDisk::Empty);
    cluster.run_for(3 * MINUTE);
    assert_eq!(cluster.at(DEVICE).member(DEVICE).capabilities, MEDIC());
    assert_eq!(reversed(&cluster, DEVICE, cluster.disk(DEVICE)).1, Capabilities::new());
}

/// That row ends in each device's last rank and version, the starts with an open mayday, and a question's version.
#[test]
fn a_disk_that_records_3_had_upgraded_still_tells_its_old_values_from_its_new() {
    let (cluster, image) = of_older_release();
    let mut image = saved_under(&cluster, image, |_| (), &[("wind_kph", 80.0)]);
    let rank_in = |(key, row): (&Vec<u8>, &Vec<u8>)| (key[0] == b'T').then(|| row[5]);
    let (device, old_rank) = (cluster.id(DEVICE).0 as u8, image.iter().filter_map(rank_in).min().unwrap());
    let row = image.get_mut(&b"L"[..]).unwrap();
    row.truncate(
        row.iter().rposition(|&byte| byte == b')').filter(|&at| row[at + 1..].starts_with(&[0, 0, 2])).unwrap() + 1,
    );
    row.extend([0, 0, 0, 1, device, old_rank, 1, device, 1, 0, 0]);
    let mut edited = start_node_under(&cluster, DEVICE, image, REVERSE_ALL).unwrap();
    let query = EventsQuery { class: Some(EventClass::Critical), ..Default::default() };
    let Reply::Events(page) = call(&mut edited, Request::Events(query)) else { panic!() };
    let expected = [reading("battery_pct", 1_850.0).readings, reading("wind_kph", 80.0).readings];
    assert_eq!(Vec::from_iter(page.events.into_iter().map(|event| event.readings)), expected);
}

#[test]
fn a_catalogue_that_is_too_short_for_what_an_upgrade_found_is_refused_at_later_starts_too() {
    let (cluster, image) = of_older_release();
    let image = saved_under(&cluster, image, |_| (), &[("wind_kph", 80.0)]);
    let edits: [Edit; 2] =
        [|catalogue| _ = catalogue.readings.remove(0), |catalogue| catalogue.capabilities.truncate(1)];
    for edit in edits {
        let error = start_node_under(&cluster, DEVICE, image.clone(), edit).err();
        assert!(matches!(error, Some(StartError::Refused(_))), "{error:?}");
    }
}

/// A radio whose own capability is the catalogue's first, and which asks its holder about another disk's last one.
fn asking_about_a_pump(has_reached_ic: bool) -> (Cluster, Capabilities) {
    let pump = Capabilities::from([("pump_lpm".to_owned(), 900)]);
    let mut cluster = after(Request::SetCapabilities(pump.clone()));
    cluster.cut(DEVICE);
    cluster.restart(DEVICE, StartDisk::Empty);
    cluster.call(DEVICE, Request::SetCapabilities([("medic".to_owned(), 1)].into())).unwrap();
    cluster.restart(DEVICE, StartDisk::Kept);
    if !has_reached_ic {
        cluster.kill("ic");
        cluster.run_for(MINUTE);
    }
    cluster.heal();
    cluster.run_for(MINUTE);
    assert_eq!(cluster.at(DEVICE).status().maybe_capabilities.as_ref(), Some(&pump));
    (cluster, pump)
}

const REVERSE_ALL_BUT_THE_FIRST: Edit = |catalogue| catalogue.capabilities[1..].reverse();

#[test]
fn a_question_about_capabilities_keeps_their_names_under_a_mended_catalogue() {
    let (cluster, pump) = asking_about_a_pump(false);
    let mut radio = start_node_under(&cluster, DEVICE, cluster.disk(DEVICE), REVERSE_ALL_BUT_THE_FIRST).unwrap();
    radio.now += MINUTE;
    radio.drain();
    let Reply::Status(status) = call(&mut radio, Request::Status) else { panic!() };
    assert_eq!(status.maybe_capabilities, Some(pump));

    let query = echelon_api::UnitQuery { unit: None, stale: Some(echelon_api::Stale::Ok) };
    let Reply::Roster(roster) = call(&mut radio, Request::Roster(query)) else { panic!() };
    assert!(roster.members[0].doubts[0].text.contains("pump_lpm=900"));
}

#[test]
fn an_edit_that_would_relabel_a_question_about_capabilities_is_refused() {
    let (cluster, _) = asking_about_a_pump(true);
    let error = start_node_under(&cluster, DEVICE, cluster.disk(DEVICE), REVERSE_ALL_BUT_THE_FIRST).err();
    assert!(matches!(error, Some(StartError::Refused(_))), "{error:?}");
}
