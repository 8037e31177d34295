//! The log of messages, and the record.

use echelon_api::Request;
use echelon_sim::{Cluster, SECOND};

use crate::{mended, salvaged};
use echelon_suites::*;

fn messages_after(node: &mut impl Client, after: Option<String>) -> echelon_api::Messages {
    let request = Request::Messages(echelon_api::CursorQuery { after, wait: None });
    echelon_api::body_of!(Messages)(node.call(request).unwrap())
}

#[test]
fn each_message_is_listed_once_and_a_reader_misses_none_and_is_told_of_repeats() {
    for (seed, name) in (1..=9).zip([CREW, "ic", MATE].into_iter().cycle()) {
        let mut cluster = Cluster::ready("1x1x1x2", seed);
        let sent = Vec::from_iter((10..30).map(|number| number.to_string()));
        for text in &sent {
            let message = echelon_api::NewMessage { to: CREW.into(), text: text.clone() };
            cluster.call(DEVICE, Request::Say { message, key: None }).unwrap();
        }
        cluster.run_for(MINUTE);
        let cursor = messages_after(&mut cluster.at(name), None).next;
        let image = salvaged(&mut cluster, name, seed);
        let mut node = Guest::start(&cluster, name, cluster.id(name), image, 0).unwrap();
        node.run_for(&mut cluster, MINUTE);

        let mut listed = Vec::from_iter(messages_after(&mut node, None).messages.into_iter().map(|it| it.text));
        listed.sort();
        assert_eq!(listed, sent, "{name}, seed {seed}");
        let resumed = messages_after(&mut node, Some(cursor));
        assert_eq!(resumed.messages.len(), if resumed.rewound { sent.len() } else { 0 }, "{name}, seed {seed}");
    }
}

/// Bug 2363.
#[test]
fn a_record_that_has_lost_all_since_its_archive_has_the_lines_that_come_next() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.kill("d1");
    (0..200).for_each(|number| {
        _ = cluster.at("ic").issue(echelon_api::NewCommand { text: format!("{number:0500}"), ..notice(DEVICE) })
    });
    cluster.run_for(10 * MINUTE);
    cluster.set_wall_clock("ic", 3 * 86_400);
    cluster.run_for(SECOND);
    cluster
        .call("ic", Request::Archive(echelon_api::Archiving { to: "2027-08-15".to_owned(), from: None, start: None }))
        .unwrap();
    cluster.run_for(10 * MINUTE);
    cluster.kill("ic");
    let mut image = cluster.disk("ic");
    image.retain(|key, _| !key.starts_with(b"E") && !key.starts_with(b"es"));
    let mut post = Guest::start(&cluster, "ic", cluster.id("ic"), mended(&cluster, "ic", image), 0).unwrap();
    let order = post.evacuate("ic");
    post.run_for(&mut cluster, 10 * SECOND);
    let record = post.call(Request::Record(Default::default())).map(echelon_api::body_of!(Record)).unwrap();
    assert!(record.lines.iter().any(|line| line.id.as_ref() == Some(&order)));
}
