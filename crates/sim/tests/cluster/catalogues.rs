//! A disk is refused under a catalogue that would drop or relabel its values.

use std::sync::Arc;

use echelon_api::{EventClass, NewEvent, Request};
use echelon_incident::{Catalogue, Incident, ReadingKind, Worst};
use echelon_node::StartError;
use echelon_sim::{Cluster, Solo};

use crate::support::*;

fn start_under(cluster: &Cluster, image: Image, edit: fn(&mut Catalogue)) -> Result<Solo, StartError> {
    let mut incident = Incident::clone(cluster.incident());
    edit(&mut incident.settings.catalogue);
    Solo::start(Arc::new(incident), cluster.authority().credentials(cluster.id("ic")), image, [1; 32], 0)
}

fn after(request: Request) -> Cluster {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.call(DEVICE, request).unwrap();
    cluster.run_for(MINUTE);
    cluster
}

#[track_caller]
fn assert_refused_for(cluster: &Cluster, image: Image, cause: &str, edit: fn(&mut Catalogue)) {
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
#[should_panic(expected = "bug 222")]
fn open_a_disk_that_never_linked_under_a_misspelt_catalogue_starts_under_the_right_one() {
    let cluster = after(emit(reading("wind_kph", 80.0)));
    let mut of_older_release = cluster.disk("ic");
    of_older_release.remove(&b"L"[..]).unwrap();
    let mut misspelt =
        start_under(&cluster, of_older_release, |catalogue| catalogue.readings[0].name.push('x')).unwrap();
    misspelt.drain();
    assert!(start_under(&cluster, misspelt.image(), |_| ()).is_ok(), "bug 222");
}
