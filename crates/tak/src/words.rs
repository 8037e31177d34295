//! What the gateway says in chat, and the answers that it understands.

use echelon_api::{Answer, Command, CommandKind, CommandState, Mayday, Position, RepeatReason, Unmoved};

use crate::feeds::{Book, End, Order, Reach};

/// Four digits for a gloved hand to type. They come from the order's id, so no restart gives them to another order.
pub fn number(order: &Command) -> String {
    number_of(&order.id)
}

/// The node's words, in which each order that the book has goes by its number.
pub fn with_numbers(text: &str, book: &Book) -> String {
    let word = |word: &str| {
        let id = word.trim_end_matches([',', '.', ';']);
        book.find(id).map_or(word.to_owned(), |_| word.replace(id, &format!("order {}", number_of(id))))
    };
    Vec::from_iter(text.split(' ').map(word)).join(" ")
}

fn number_of(id: &str) -> String {
    let hash = blake3::hash(id.as_bytes());
    let head = hash.as_bytes().first_chunk().expect("a hash has 32 bytes");
    (1000 + u32::from_le_bytes(*head) % 9000).to_string()
}

pub fn area_label(order: &Command) -> String {
    format!("{} {}", if order.kind == CommandKind::Evacuate { "EVACUATE" } else { "NOTICE" }, number(order))
}

pub fn zone_label(order: &Command) -> String {
    format!("SAFETY ZONE {}", number(order))
}

/// It never says that none stands. An end may overtake a new order by any time, and no node can tell that one is on its way.
pub fn numbers_standing(book: &Book) -> String {
    let numbers: Vec<_> = book.standing().map(number).collect();
    let (whole, parts) = match &book.unit {
        Some(unit) => (format!(" for all of {unit}"), " Orders to parts of it are not shown here."),
        None => Default::default(),
    };
    match numbers[..] {
        [] if book.is_current => {
            format!("The radio knows of no standing order{whole}, but a new one may be on its way.{parts}")
        }
        [] => format!("The radio knows of no standing order{whole}, but it may have missed one.{parts}"),
        _ => format!("Standing orders: {}.", numbers.join(", ")),
    }
}

/// An ended order's text is left out, so that no one can take it for the order. A repeat reads as any other order
/// does, with one more line.
pub fn order(order: &Order, all: &Book, can_answer: bool) -> String {
    let later = order.overtaken_by.as_ref().and_then(|id| all.find(id)).map(|later| number(&later.command));
    let late = later.map(|later| format!("REPEAT: it has come out of order. Its issuer gave it before order {later}."));
    let doubts = [
        late.as_deref().or(order.repeat.map(repeat)),
        all.is_unchecked(order)
            .then_some("The radio has been out of contact since it started, so it would not know of a cancellation."),
        order.is_unheld.then_some(
            "The radio no longer holds this order, so it may have ended. It is out of contact, and can't check.",
        ),
    ];
    let doubts: String = doubts.into_iter().flatten().flat_map(|doubt| ["\n", doubt]).collect();
    let &Order { is_missing, is_left, is_former, command: ref order, .. } = order;
    let Command { issuer, target, text, .. } = order;
    let issuer = &order.by.as_ref().map_or_else(|| issuer.clone(), |leader| format!("{leader} ({issuer})"));
    let number = number(order);
    let target = match order.area {
        Some(_) => format!("all of {target} who are in or near \"{}\" on your map", area_label(order)),
        // Onlookers have no other way to learn whom it is for.
        None if !can_answer && all.unit.is_none() && !order.target_names.is_empty() => order.target_names.join(", "),
        None => order.audience(),
    };
    let text = match order.zone {
        Some(Position { lat, lon }) => {
            &format!("{text}\nMake for \"{}\" on your map, at {lat}, {lon}.", zone_label(order))
        }
        None => text,
    };
    let kind = match order.kind {
        CommandKind::Evacuate if !order.replaces.is_empty() && order.state == CommandState::Standing => {
            "EVACUATE, ROUTE CHANGED".to_owned()
        }
        CommandKind::Evacuate => "EVACUATE".to_owned(),
        CommandKind::Notice => "NOTICE".to_owned(),
        CommandKind::Reassign => format!("REASSIGN to {}", order.to.as_deref().unwrap_or_default()),
    };
    let ended =
        |how| format!("{how}: order {number} from {issuer} ({}). {}", kind.to_lowercase(), numbers_standing(all));
    match order.state {
        CommandState::Cancelled if order.kind == CommandKind::Reassign => {
            ended("CANCELLED") + " This moves no one back."
        }
        CommandState::Cancelled => ended("CANCELLED"),
        CommandState::Replaced => {
            let by = Vec::from_iter(order.replaced_by.iter().map(|id| number_of(id))).join(" and ");
            format!("OLD ROUTE: order {number} from {issuer} was replaced by order {by}. {}", numbers_standing(all))
        }
        CommandState::Expired if is_left => {
            let (how, moved) = match (&all.unit, can_answer) {
                (Some(_), _) => ("NO LONGER FOR THIS UNIT", "The unit has"),
                (None, true) => ("NO LONGER FOLLOWED", "You have"),
                (None, false) => ("NO LONGER FOLLOWED", "A unit has"),
            };
            ended(how)
                + &format!(
                    " {moved} been moved. As far as the radio knows, that order has not been cancelled, so ask {issuer} if you \
                     are still on its ground."
                )
        }
        CommandState::Expired if is_missing => {
            ended("ENDED") + " The radio no longer holds it, and did not see how it ended."
        }
        CommandState::Expired => {
            ended("ENDED") + &order.note.as_ref().map(|note| format!(" {note}")).unwrap_or_default()
        }
        CommandState::Standing => {
            let mut hint =
                if can_answer { format!(" Answer ACCEPT {number} or UNABLE {number}.") } else { String::new() };
            if can_answer && order.kind == CommandKind::Evacuate {
                hint += &format!(" Once you are safe, send SAFE {number}.");
            }
            let (which, note) = (format!("{number} from {issuer}"), order.note.as_deref().unwrap_or_default());
            let former = match can_answer || all.unit.is_some() {
                true => {
                    "YOUR FORMER UNIT'S: you have been moved since this order. If you are still on its ground, or it \
                         differs from your other orders, ask by voice now."
                }
                false => {
                    "FROM BEFORE A MOVE: a unit has been moved from under this order, and this feed may not hear of its end."
                }
            };
            match order.unmoved {
                None if is_former => format!("{former}\n{kind}: {text}\nOrder {which}, for {target}.{hint}{doubts}"),
                None => format!("{kind}: {text}\nOrder {which}, for {target}.{hint}{doubts}"),
                Some(Unmoved::Undecided) => {
                    format!("IN DOUBT: {note}\n{kind}: {text}\nOrder {which}, for {target}.{hint}{doubts}")
                }
                Some(Unmoved::Overruled | Unmoved::NotForIt) => format!("DO NOT MOVE by order {which}. {note}"),
            }
        }
    }
}

fn repeat(reason: RepeatReason) -> &'static str {
    match reason {
        RepeatReason::BeforeStart => "REPEAT: it may be from before the radio started, so you may have had it already.",
        RepeatReason::OrderUnknown => "REPEAT: it may have come out of order with its issuer's other orders.",
        RepeatReason::AgeUnknown => "REPEAT: the radio can't tell how old it is, so it may have expired.",
    }
}

/// An answer, and the reason that follows its number. After ACCEPT or SAFE that needs a colon, as "accept 4821 if the road is open" is no
/// acceptance.
pub fn split_reason(text: &str) -> (&str, Option<&str>) {
    let text = text.trim();
    let Some((word, rest)) = text.split_once(char::is_whitespace) else { return (text, None) };
    let ends_number = |letter: char| {
        letter == ':' || (word.eq_ignore_ascii_case("unable") && (letter == ',' || letter.is_whitespace()))
    };
    let Some(at) = rest.trim_start().find(ends_number) else { return (text, None) };
    let (answer, reason) = text.split_at(text.len() - rest.trim_start().len() + at);
    (answer, Some(reason.trim_start_matches(ends_number).trim_start()).filter(|reason| !reason.is_empty()))
}

pub fn shift(duty: echelon_api::Duty) -> &'static str {
    if duty.on { "on shift" } else { "off shift" }
}

/// What a chat says of its sender's shift, if that is all that it says.
pub fn duty(text: &str) -> Option<echelon_api::Duty> {
    let said = Vec::from_iter(text.trim().trim_end_matches(['.', '!']).split_whitespace()).join(" ");
    [true, false].map(|on| echelon_api::Duty { on }).into_iter().find(|&duty| said.eq_ignore_ascii_case(shift(duty)))
}

pub const NO_SUCH_ROOM: &str = "NOT PASSED ON: the radio carries chat only to the units above it, which are among your \
    contacts. All Chat Rooms goes to your crew, or to the unit that you work directly for.";

pub fn looks_like_answer(text: &str) -> bool {
    let text = text.trim().to_lowercase();
    ["accept", "unable"].iter().any(|word| text.starts_with(word))
        || text.split([' ', '.', '!', ',']).next() == Some("safe")
}

/// The order that a chat answers, and the answer. The error is what to say back.
pub fn answer<'a>(text: &str, orders: &'a Book) -> Result<(&'a Command, Answer), String> {
    let unknown = || {
        format!(
            "NOT PASSED ON. To answer an order, send ACCEPT, UNABLE or SAFE and its number. {}",
            numbers_standing(orders)
        )
    };
    let (word, name) = text.trim().trim_end_matches(['.', '!']).split_once(char::is_whitespace).ok_or_else(unknown)?;
    let answer = match word.to_lowercase().as_str() {
        "accept" | "accepted" => Answer::Accepted,
        "unable" => Answer::Unable,
        "safe" => Answer::Safe,
        _ => return Err(unknown()),
    };
    let name = name.trim();
    let named = orders.orders.iter().filter(|order| order.command.id == name || number(&order.command) == name);
    let (standing, ended): (Vec<_>, Vec<_>) = named.partition(|order| order.stands());
    let standing = Vec::from_iter(standing.into_iter().map(|order| &order.command));
    match standing[..] {
        [order] if answer == Answer::Safe && order.kind != CommandKind::Evacuate => {
            Err(format!("NOT PASSED ON. Order {name} is no evacuation, so answer ACCEPT or UNABLE."))
        }
        [order] => Ok((order, answer)),
        [] if ended.is_empty() => Err(unknown()),
        [] if ended.iter().any(|order| order.is_left) => Err(format!(
            "NOT PASSED ON. This radio no longer follows order {name}, which may still stand. Answer its issuer by voice."
        )),
        [] => Err(format!("NOT PASSED ON. Order {name} no longer stands. {}", numbers_standing(orders))),
        ref several => {
            let choices: Vec<_> = several.iter().map(|order| format!("{} for \"{}\"", order.id, order.text)).collect();
            Err(format!("NOT PASSED ON. Several orders have that number. Use {}.", choices.join(", or ")))
        }
    }
}

/// `has_another` is whether this radio has a mayday that is still open.
pub fn mayday_end(Mayday { device, text, .. }: &Mayday, end: End, is_own: bool, has_another: bool) -> Option<String> {
    match end {
        End::OutOfView if is_own => Some(format!(
            "This radio has LOST a mayday, and command may never have had it: {text}\n{}",
            if has_another { "Another is open." } else { "Unless this chat says that it is saved again, call again." }
        )),
        End::OutOfView => Some(format!(
            "The mayday of {device} is no longer in this radio's view, so it is not followed here. It may still be open: {text}"
        )),
        End::Cleared if !is_own => None,
        End::Cleared if has_another => {
            Some(format!("One of this radio's maydays is cleared: {text}\nAnother is still open."))
        }
        // The app that raised it still shows its own emergency as on.
        End::Cleared => Some(format!("This radio's mayday is cleared: {text}\nIf you still need help, call again.")),
    }
}

pub fn mayday_again(Mayday { text, .. }: &Mayday) -> String {
    format!("This radio's mayday is OPEN AGAIN: {text}\nIf you need no help, cancel it or ask command to clear it.")
}

pub fn reach(reach: &Reach) -> String {
    match reach {
        Reach::Command => "In contact with command.".into(),
        Reach::Only(Some(unit)) => format!("CUT OFF from command. You reach no further than {unit}."),
        Reach::Only(None) => "CUT OFF from command. You reach no unit above you.".into(),
        Reach::NoNode => "CUT OFF: the radio's node is not answering. No orders arrive, and nothing is sent.".into(),
        Reach::Revoked => {
            "CUT OFF for good: this radio is revoked. No one hears it, not even a mayday. Use voice.".into()
        }
    }
}

pub const UNCHECKED_MARK: &str = "(certificate not checked)";
pub const UNCHECKED: &str = "the radio can't check your certificate until it has heard its crew";
pub const UNCONFIRMED: &str = "the radio can't be sure of your certificate until it has heard the units above it";

pub const BEHIND: &str = "Command sees your position, but not its age, as your reports are dated behind the radio's clock. \
                          Set whichever clock is wrong.";
pub const EXERCISE: &str = "Your app marks this emergency as an EXERCISE, and command is told so. If it is real, switch that \
    off and call again, or use voice.";

/// ATAK sends an emergency once, to the connections that are up at that moment, and shows it as on regardless.
pub const GREETING: &str = "Connected to the radio. What you sent while not connected has not arrived. If your \
    emergency is on and this chat has not confirmed it, switch it off and on again.";

#[cfg(test)]
mod tests {
    use super::*;
    use crate::feeds::command;

    fn standing(serial: u32) -> Order {
        command(serial, CommandState::Standing).into()
    }

    #[test]
    fn a_repeat_is_the_whole_order_and_then_its_reason() {
        let applied = order(&standing(1), &Book::default(), true);
        for (reason, words) in [
            (RepeatReason::BeforeStart, "had it already"),
            (RepeatReason::OrderUnknown, "out of order"),
            (RepeatReason::AgeUnknown, "may have expired"),
        ] {
            let mut repeat = standing(1);
            repeat.repeat = Some(reason);
            let text = order(&repeat, &Book::default(), true);
            assert!(text.starts_with(&format!("{applied}\nREPEAT: ")) && text.contains(words), "{text}");
        }
    }

    #[test]
    fn an_order_that_has_expired_keeps_the_nodes_note() {
        let expired = Command { note: Some("Ask your crew boss.".into()), ..command(1, CommandState::Expired) };
        assert!(order(&expired.into(), &Book::default(), true).contains("Ask your crew boss."));
    }

    #[test]
    fn only_a_plain_answer_with_a_standing_orders_number_counts() {
        let orders = [standing(1), command(2, CommandState::Cancelled).into()];
        let [live, cancelled] = orders.each_ref().map(|order| number(&order.command));
        let book = Book { orders: orders.to_vec(), ..Book::default() };
        assert_eq!(answer(&format!(" Accept  {live}."), &book), Ok((&orders[0].command, Answer::Accepted)));
        assert_eq!(answer(&format!("UNABLE {live}"), &book), Ok((&orders[0].command, Answer::Unable)));
        let others = ["accept", "ok", "accept 1", "can't accept N", "accept N?", "accept N if the road is open"];
        for text in others.map(|text| text.replace('N', &live)).into_iter().chain([format!("accept {cancelled}")]) {
            assert!(answer(&text, &book).unwrap_err().ends_with(&format!("Standing orders: {live}.")), "{text}");
        }
    }

    #[test]
    fn a_reason_follows_the_number() {
        assert_eq!(split_reason("unable  4821, road is cut: rocks"), ("unable  4821", Some("road is cut: rocks")));
        assert_eq!(split_reason("UNABLE 4821. Flat tyre"), ("UNABLE 4821.", Some("Flat tyre")));
        assert_eq!(split_reason("Accept 4821: in 5 min"), ("Accept 4821", Some("in 5 min")));
        assert_eq!(split_reason("accept 4821 if we can"), ("accept 4821 if we can", None));
    }

    #[test]
    fn a_number_that_two_orders_share_answers_neither() {
        let first = standing(0);
        let twin = (1..).map(standing).find(|order| number(&order.command) == number(&first.command)).unwrap();
        let orders = [first, twin];
        let book = Book { orders: orders.to_vec(), ..Book::default() };
        assert!(
            answer(&format!("accept {}", number(&orders[0].command)), &book)
                .unwrap_err()
                .contains(&orders[1].command.id)
        );
        assert_eq!(
            answer(&format!("accept {}", orders[1].command.id), &book),
            Ok((&orders[1].command, Answer::Accepted))
        );
    }
}
