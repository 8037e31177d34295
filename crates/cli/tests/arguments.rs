//! What is typed is taken as it was meant, or refused.

mod common;

use common::{DEVICE, Incident};

fn exit_code(incident: &Incident, verb: &str, arguments: &[&str]) -> Option<i32> {
    incident.command(verb).args(arguments).args(["--node", DEVICE]).output().unwrap().status.code()
}

#[test]
fn a_text_may_start_with_a_hyphen_and_a_mistyped_option_is_still_refused() {
    let incident = Incident::lone_device();
    let mut texts = ["-10 C", "-10C", "-help me", "-- trapped", "-5", "-help", "-hurry"];
    for text in texts {
        assert_eq!(exit_code(&incident, "mayday", &[text]), Some(0), "{text}");
    }
    for mistake in ["-n", "--nod", "--nod=Engine 7", "--node ic", "-json"] {
        assert_eq!(exit_code(&incident, "mayday", &[mistake]), Some(2), "{mistake}");
    }
    assert_eq!(exit_code(&incident, "emit", &["--kind", "mayday", "--text", "-20 C"]), Some(0));
    let list = incident.json(&format!("maydays --node {DEVICE}"));
    let listed = Vec::from_iter(list["maydays"].as_array().unwrap().iter().map(|each| &each["text"]));
    texts.reverse();
    assert_eq!(listed, [&["-20 C"], &texts[..]].concat());
}

#[test]
fn an_option_keeps_its_own_value_and_takes_no_other_option_for_one() {
    let incident = Incident::lone_device();
    assert_eq!(exit_code(&incident, "emit", &["--text", "--kind=mayday"]), Some(2));
    for _ in 0..2 {
        assert_eq!(exit_code(&incident, "mayday", &["help", "--key", "-12"]), Some(0));
    }
    assert_eq!(incident.json(&format!("maydays --node {DEVICE}"))["total"], 1);
}

#[test]
fn an_empty_key_refuses_any_write_but_a_critical_event() {
    let incident = Incident::lone_device();
    for key in ["", " "] {
        for (verb, code) in [("emit", 2), ("order notice ic hello", 2), ("mayday", 0), ("emit --critical", 0)] {
            assert_eq!(exit_code(&incident, verb, &["--key", key]), Some(code), "{verb}");
        }
    }
}
