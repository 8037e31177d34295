//! An evacuation in its short form is as hard to forge as one in full.

use crate::support::*;
use echelon_api::NewCommand;
use echelon_crdt::Header;
use echelon_incident::NodeId;
use echelon_node::wire::Item;
use echelon_sim::{Cluster, SECOND};

const BAD_SIGNATURE: &str = "signatures_refused";

/// An evacuation's short form, with the command's number and header changed.
fn rewrite_brief(brief: &Item, change: impl FnOnce(&mut u32, &mut Header)) -> Item {
    let bytes = encode(brief);
    let ((tag_slot_epoch, mut number, mut header), rest): (([u32; 3], u32, Header), _) =
        postcard::take_from_bytes(&bytes).unwrap();
    change(&mut number, &mut header);
    let head = postcard::to_stdvec(&(tag_slot_epoch, number, header)).unwrap();
    postcard::from_bytes(&[&head, rest].concat()).unwrap()
}

#[test]
fn a_captured_relay_cannot_alter_an_evacuation_in_its_short_form() {
    // With one crew, the order can reach the device by no other way.
    let mut cluster = Cluster::ready("1x1x1x1", 1);
    let mut relay = Captured::take(&mut cluster, CREW);
    relay.link(&mut cluster, STRIKE);
    relay.link(&mut cluster, DEVICE);
    relay.run_for(&mut cluster, 5 * SECOND);
    let preludes =
        relay.heard.iter().filter_map(|(_, item)| if let Item::Prelude(it) = item { Some(*it) } else { None });
    let prelude = preludes.rev().find(|prelude| prelude.issuer == NodeId::IC).unwrap();
    let order = cluster.at("ic").issue(NewCommand { expires_s: Some(3_600), ..evacuation("ic") });
    let find =
        |relay: &Captured| relay.heard.iter().map(|heard| &heard.1).find(|it| matches!(it, Item::Brief(_))).cloned();
    relay.expect(&mut cluster, "it hears the order", |relay, _| find(relay).is_some());
    let (brief, device) = (find(&relay).unwrap(), cluster.id(DEVICE));

    assert_refused(&mut cluster, &mut relay, DEVICE, "items_malformed", brief.clone());
    let mut false_preludes = [prelude; 2];
    false_preludes[0].nonce[0] ^= 1;
    false_preludes[1].incarnation[0] ^= 1;
    for lie in false_preludes {
        relay.say(&mut cluster, DEVICE, &[Item::Prelude(lie)]);
        assert_refused(&mut cluster, &mut relay, DEVICE, BAD_SIGNATURE, brief.clone());
    }

    relay.say(&mut cluster, DEVICE, &[Item::Prelude(prelude)]);
    // The packed text ends just before the signature's last 32 bytes.
    let flipped = |from_end: usize| {
        let mut bytes = encode(&brief);
        *bytes.iter_mut().nth_back(from_end).unwrap() ^= 0x80;
        postcard::from_bytes::<Item>(&bytes).ok()
    };
    let lies = [
        rewrite_brief(&brief, |number, _| *number += 1),
        rewrite_brief(&brief, |_, header| header.target = device),
        rewrite_brief(&brief, |_, header| header.expires_s = Some(1)),
        flipped(31).unwrap(),
        (32..).filter_map(flipped).find(|reworded| *reworded != brief).unwrap(),
    ];
    lies.into_iter().for_each(|lie| assert_refused(&mut cluster, &mut relay, DEVICE, BAD_SIGNATURE, lie));
    assert_eq!(cluster.at(DEVICE).inbox(), []);

    relay.say(&mut cluster, DEVICE, &[brief]);
    assert_eq!(cluster.at(DEVICE).standing(), [order.as_str()]);
}
