//! Acts on what a handset sends.

use std::io;

use echelon_api::{Answer, NewAnswer, Position, Request};
use jiff::Timestamp;
use tokio::io::{AsyncBufReadExt, AsyncRead, BufReader};
use tracing::info;

use super::Handset;
use crate::cot::write::Contact;
use crate::cot::{self, Framer, Incoming, Message, Report};
use crate::server::Gateway;
use crate::uplink::{Sample, Signal};
use crate::words;

pub async fn listen(gateway: &Gateway, handset: &Handset, input: impl AsyncRead + Unpin) -> io::Result<()> {
    let mut input = BufReader::new(input);
    // Any web page can make a browser post an event to loopback, but only after a line of HTTP.
    if input.fill_buf().await?.first().is_some_and(|byte| byte.is_ascii_alphabetic() || *byte == TLS_HANDSHAKE) {
        return Err(io::Error::other("it does not speak Cursor-on-Target; if it tries TLS, serve it with --tls"));
    }
    let mut listener = Listener { gateway, handset, last_fix: None, has_reported: false, knows_it_is_unheard: false };
    let mut framer = Framer::default();
    loop {
        let bytes = input.fill_buf().await?;
        let events: Vec<_> = bytes.iter().filter_map(|&byte| cot::read(&framer.push(byte)?)).collect();
        match bytes.len() {
            0 => return Ok(()),
            length => input.consume(length),
        }
        for event in events {
            listener.take(event).await;
        }
    }
}

const TLS_HANDSHAKE: u8 = 0x16;

struct Listener<'a> {
    gateway: &'a Gateway,
    handset: &'a Handset,
    /// With the time from which the handset said that it held.
    last_fix: Option<(Position, Option<Timestamp>)>,
    /// A handset's first report is of itself. Later ones with other uids are of things that it has seen.
    has_reported: bool,
    knows_it_is_unheard: bool,
}

impl Listener<'_> {
    async fn take(&mut self, Incoming { time, sender, message }: Incoming) {
        let Self { gateway, handset, .. } = *self;
        let (callsign, is_first_report) = match &message {
            Message::Report(report) => (report.callsign.clone(), !std::mem::replace(&mut self.has_reported, true)),
            _ => (None, false),
        };
        if let Some(uid) = sender.clone().filter(|_| is_first_report || handset.uid().is_none()) {
            info!(uid, callsign, "a handset named itself");
            handset.contact.send_replace(Some(Contact { callsign: callsign.unwrap_or_else(|| uid.clone()), uid }));
        }
        let own_uid = sender.filter(|uid| handset.uid().as_ref() == Some(uid));
        let now_before = (!is_first_report).then(|| handset.now());
        if let Some(time) = time.filter(|_| own_uid.is_some() || message == Message::Ping) {
            handset.clock.send_modify(|clock| clock.follow(time));
        }

        match (message, own_uid) {
            (Message::Ping, _) => handset.pinged.notify_one(),
            (Message::Report(report), Some(uid)) if gateway.is_device => self.report(uid, report, now_before.max(time)),
            (Message::Report(_), _) => {}
            (Message::Alert(alert), _) if gateway.is_device => {
                gateway.uplink.signal(Signal::Raise(alert), handset.notes.clone())
            }
            (Message::Cancel(uid), _) if gateway.is_device => {
                gateway.uplink.signal(Signal::Cancel(uid), handset.notes.clone())
            }
            (Message::Chat { room, text }, _) if gateway.is_device && room == gateway.contact.uid => {
                handset.notes.say(self.answer(&text).await.unwrap_or_else(|refusal| refusal));
            }
            (Message::Chat { .. }, _) if gateway.is_device => {
                handset.notes.say("NOT PASSED ON: Echelon carries no chat.")
            }
            _ => handset.notes.say(format!(
                "NOT PASSED ON: {} is a unit, and takes emergencies and answers only from devices. Use voice.",
                gateway.node_name
            )),
        }
    }

    /// A position counts only if it is a new fix, and is not stale as of `now`.
    fn report(&mut self, handset: String, report: Report, now: Option<Timestamp>) {
        let is_stale = report.stale.zip(now).is_some_and(|(stale, now)| stale < now);
        let fix = report.position.map(|position| (position, report.start.filter(|_| !report.is_manual)));
        let is_new = fix.is_some() && !is_stale && std::mem::replace(&mut self.last_fix, fix) != fix;
        let sample = Sample { handset, position: report.position.filter(|_| is_new), battery_pct: report.battery_pct };
        let is_unheard = !self.gateway.uplink.report(sample);
        if !std::mem::replace(&mut self.knows_it_is_unheard, is_unheard) && is_unheard {
            self.handset
                .notes
                .say("Another handset gives this radio's position, so yours is not sent. Emergencies are.");
        }
    }

    /// Returns what to say back.
    async fn answer(&self, text: &str) -> Result<String, String> {
        let orders = self.gateway.feeds.orders.borrow().clone();
        let (order, reply) = words::answer(text, &orders)?;
        let request = Request::Answer { id: order.id.clone(), answer: NewAnswer { reply }, key: None };
        let saved = self.gateway.node.call(request).await;
        saved.map_err(|error| format!("NOT SAVED: {error}. Send your answer again."))?;
        let word = if reply == Answer::Accepted { "ACCEPTED" } else { "UNABLE" };
        Ok(format!("Saved on the radio: {word} for order {}.", words::number(order)))
    }
}
