//! `init`, and mistakes that are caught before any node runs.

mod common;

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::UdpSocket;
use std::process::Stdio;

use common::Incident;
use echelon_incident::{Duplex, Worst};

#[test]
fn init_writes_the_radios_and_catalogue_into_every_folder() {
    let incident = Incident::empty();
    incident.ok("init --shape 1x1x1x2 --kbps 9.6 --mtu 300 --duplex half --no-neighbours --base-port 20000 \
         --reading smoke_ppm=1:highest --reading wind_kph=5 --reading water_l:lowest --reading mood --capability dozer --capability medic");
    let folder = incident.folder("d1-s1-c1-u2");
    let settings = folder.identity().unwrap().0.settings;
    let (radio, catalogue) = (settings.radio, settings.catalogue);
    assert_eq!((radio.kbps, radio.mtu, radio.duplex, settings.neighbours), (9.6, 300, Duplex::Half, false));
    let kinds = ["smoke_ppm", "wind_kph", "water_l", "mood"]
        .map(|name| &catalogue.readings[usize::from(catalogue.reading(name).unwrap())]);
    assert_eq!(kinds.map(|kind| kind.resolution), [1.0, 5.0, 0.1, 0.1]);
    assert_eq!(kinds.map(|kind| kind.worst), [Worst::Highest, Worst::Highest, Worst::Lowest, Worst::Neither]);
    assert!(catalogue.capability("dozer").and(catalogue.capability("medic")).is_some());
    assert_eq!(folder.endpoints().unwrap().api.to_string(), "127.0.0.1:20005");
}

#[test]
#[cfg(feature = "test-bench")]
fn the_commands_that_init_suggests_can_be_pasted() {
    let printed = Incident::empty().command("init --shape 1x1x1x1").arg("Bear Creek").output().unwrap().stdout;
    let printed = String::from_utf8(printed).unwrap();
    for line in ["and 1 device.", "echelon up 'Bear Creek'", "echelon node 'Bear Creek/nodes/ic'"] {
        assert!(printed.contains(line), "{printed}");
    }
}

#[test]
fn the_log_names_a_unit_that_has_no_address() {
    let incident = Incident::new();
    let mut command = incident.command("node incident/nodes/d1 --listen 127.0.0.1:0 --api 127.0.0.1:0 --log warn");
    let mut node = command.stderr(Stdio::piped()).spawn().unwrap();
    let warning = BufReader::new(node.stderr.take().unwrap()).lines().next();
    node.kill().and_then(|()| node.wait()).unwrap();
    let warning = warning.unwrap().unwrap();
    assert!(warning.contains("no address in addresses.txt unit=\"ic\""), "{warning}");
}

#[test]
fn only_verbs_that_take_stale_advise_it() {
    let mut incident = Incident::new();
    incident.start("ic");
    incident.refused("roster", "add --stale");
    incident.refused("revoke d1-s1-c1-u1", "(try again once `echelon status` says ready)");
}

#[test]
fn a_text_may_have_a_negative_number_without_quotes() {
    let mut incident = Incident::new();
    incident.start("ic");
    incident.ok("order notice ic -5 degrees tonight");
    assert_eq!(incident.json("orders --stale")["commands"][0]["text"], "-5 degrees tonight");
}

#[test]
fn a_refused_init_names_the_cause_and_leaves_nothing() {
    let incident = Incident::empty();
    incident.refused("init --shape 2x2", "four numbers");
    incident.refused("init --shape 1x1x1x1 --kbps 0", "kbps is 0");
    incident.refused("init --shape 1x1x1x1 --mtu 100", "at least 256");
    incident.refused("init --shape 1x1x1x1 --capability a-b", "letters, digits");
    incident.refused("init --shape 1x1x1x1 --reading smoke:most", "`highest`");
    incident.refused("init --shape 1x1x1x1 --base-port 65534", "4 units need a port");
    assert!(!incident.path("incident").exists());
    incident.refused("status", "there is no incident");
}

#[test]
#[cfg(feature = "test-bench")]
fn a_missing_incident_or_history_is_named_once_with_its_remedy() {
    let incident = Incident::empty();
    incident.refused("status", "echelon up");
    assert_eq!(incident.run("check nothing").err.matches("No such file").count(), 1);
}

#[test]
fn a_node_that_cannot_start_says_why() {
    let incident = Incident::new();
    incident.refused("init --shape 1x1x1x1", "already");
    incident.refused("status --node d7", "no node \"d7\"");
    incident.refused("node incident", "not a node's folder");
    let taken = UdpSocket::bind("127.0.0.1:0").unwrap();
    let node = format!("node incident/nodes/d1 --listen {} --api 127.0.0.1:0", taken.local_addr().unwrap());
    incident.refused(&node, "give another address with --listen");
    incident.refused(&format!("{node} --peer d9={}", taken.local_addr().unwrap()), "\"d9\" is not a unit");
    fs::write(incident.path("incident/settings.toml"), "neighbors = true").unwrap();
    incident.refused(&node, "unknown field `neighbors`");
}

#[test]
#[cfg(feature = "test-bench")]
fn a_simulation_gives_its_verdict_though_its_reader_has_left() {
    let incident = Incident::empty();
    fs::write(incident.path("small.toml"), "shape = '1x1x1x1'\nduration_s = 5").unwrap();
    for line in ["sim small.toml", "sim --swarm 1..1", "sim --swarm-scenario 1"] {
        let (_, unread) = std::io::pipe().unwrap();
        let ran = incident.command(line).stdout(unread).output().unwrap();
        assert!(ran.status.success(), "{line}: {}", String::from_utf8_lossy(&ran.stderr));
    }
}

#[test]
fn a_row_that_may_be_a_slip_makes_nothing_until_it_is_confirmed() {
    let incident = Incident::empty();
    let roster = "division,strike_team,crew,device,kind\nAlpha,ST 1,Tahoe,Boss,handheld\nAlpha,Tahoe,E1,engine";
    fs::write(incident.path("roster.csv"), roster).unwrap();
    let (refused, reading) = (incident.run("init --roster roster.csv"), r#"Row 3 reads as crew "E1", device "engine""#);
    assert!(refused.code == Some(1) && refused.err.contains(reading), "{}", refused.err);
    assert!(!incident.path("incident").exists());
    assert!(incident.ok("init --roster roster.csv --confirm-rows").contains(reading));
}

#[test]
fn no_radio_is_enrolled_at_an_address_that_it_could_not_listen_at() {
    let refused = Incident::new().run("enrol Saw --crew d1-s1-c1 --listen [fe80::1]:17000");
    assert!(refused.err.contains("its interface's number"), "{}", refused.err);
}
