//! An archive is refused if the node may have lines that the caller's copy lacks.

use echelon_api::{Archiving, ErrorCode, Request, body_of};
use echelon_sim::{Cluster, SECOND};

use echelon_suites::*;

fn start_of(node: &mut impl Client) -> Option<String> {
    node.call(Request::Record(Default::default())).map(body_of!(Record)).unwrap().start
}

/// Bug 2591.
#[test]
fn a_copy_from_before_the_store_opened_archives_nothing() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.kill("d1");
    (0..150).for_each(|number| _ = cluster.at("ic").issue(super::long_notice(DEVICE, number)));
    cluster.run_for(10 * MINUTE);
    cluster.kill("ic");
    let mut on_no_rows = Guest::start(&cluster, "ic", cluster.id("ic"), Image::new(), 0).unwrap();
    let archiving = |start| Request::Archive(Archiving { to: "2027-08-15".to_owned(), from: None, start });
    let too_early = archiving(start_of(&mut on_no_rows));

    cluster.restart("ic", echelon_sim::StartDisk::Kept);
    cluster.set_wall_clock("ic", 3 * 86_400);
    cluster.run_for(SECOND);
    assert_eq!(cluster.at("ic").refusal(too_early), ErrorCode::Conflict);
    let in_time = archiving(start_of(&mut cluster.at("ic")));
    assert!(cluster.call("ic", in_time).map(body_of!(Archived)).unwrap().through.is_some());
}

#[test]
fn nothing_is_archived_before_the_store_has_passed_its_check() {
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    cluster.kill("ic");
    let mut post = Guest::start(&cluster, "ic", cluster.id("ic"), cluster.disk("ic"), 0).unwrap();
    let archiving = Request::Archive(Archiving { to: "1960-01-01".to_owned(), from: None, start: None });
    post.set_store_unchecked(true);
    assert_eq!(post.refusal(archiving.clone()), ErrorCode::Conflict);
    post.set_store_unchecked(false);
    post.call(archiving).unwrap();
}
