//! When summaries are sent.

use std::collections::BTreeSet;

use echelon_crdt::{SECOND, Time, fingerprint};
use echelon_incident::{NodeId, Tier};

use crate::peer::{Class, Key};
use crate::period::Timer;
use crate::replica::Published;
use crate::sync::Replicating;
use crate::sync::spread::Way;

/// Summaries go down lazily: they are for a screen, and every device pays for them in air time.
const PERIOD_TO_UNIT: Timer = Timer::new(4 * SECOND, 6);
const PERIOD_TO_DEVICE: Timer = Timer::new(12 * SECOND, 8);
/// Totals that have come to rest don't wait for the period, but for this.
const PERIOD_ONCE_SETTLED: Time = 2 * SECOND;
/// On a net they would take a tenth of the air, so totals that keep changing go so many times less often.
const NET_THINNING: Time = 4;
/// They go half as often again on a net whose period is this long.
const SLOW_PERIOD: Time = 3 * SECOND;
/// Readings cross a net in lumps, so there totals have come to rest only once none has come for the path's period, or for this.
const SETTLED_AFTER_MAX: Time = 10 * SECOND;
/// On a poor link they would take all the air, so each period is this much longer.
const POOR_LINK_EXTRA: Time = 20 * SECOND;
/// On a slow link, summaries would take a quarter of the air from a comparison.
const CATCHING_UP_EXTRA: Time = 3 * SECOND;
/// Those to a unit that has yet to give its word took two fifths of one. The first of each still goes at once.
const BEHIND_EXTRA: Time = 16 * SECOND;

impl Replicating<'_> {
    /// Tells the upstream, or the deputy, how far its rows of the units on our side are whole.
    fn publish_watermark(&mut self) {
        // Until then it may hold less than it did before a restart.
        if !self.progress.ready {
            return;
        }
        let (me, now) = (self.me, self.now);
        // Were each post to pass the other's back, neither's could rise.
        let other_post = self.incident.tree.other_post(me);
        let counts = |id| Some(id) != other_post && self.peers.get(&id).is_some_and(|peer| peer.is_alive);
        let mut ours = self.replica.watermarks.reached(me, now, counts);
        ours.at = ours.at.min(self.unplaced_since().unwrap_or(now));
        let level_deputy = other_post.filter(|post| self.peers.get(post).is_some_and(|peer| peer.has_given_all()));
        self.each_onward(None, |_, peer, way, exchange| {
            // Earlier starts that go from the disk are news as much as readings are.
            let owes_starts = exchange.starts.owes_tracks()
                || exchange.outbox.has_any(Class::Archive, |key| matches!(key, Key::Start(_)));
            // It dates who is in each crew too. Only a comparison finds the cards that an earlier session left behind.
            let is_level = (way == Way::Up && exchange.resync.is_level()) || Some(peer) == level_deputy;
            let owes_cards = || exchange.outbox.owed_cards().next().is_some();
            let is_deed = |key| matches!(key, Key::Amendment(_) | Key::TreeChange(_));
            let owes_deeds = Some(peer) == other_post && exchange.outbox.owed(Class::Roster).any(is_deed);
            let may_rise = is_level && !owes_starts && !owes_cards() && !owes_deeds;
            let has_risen = may_rise && exchange.telemetry.raise_watermark(now, || ours.clone());
            if has_risen {
                exchange.outbox.mark(Class::Roster, Key::Watermark);
            }
            has_risen
        });
    }

    /// A node on a detour gets nothing from the units that it goes round. A unit above those has the same rows, and gives
    /// their summaries in their place.
    fn summarise_bypassed_units(&mut self) {
        let tree = &self.incident.tree;
        let sides = self.peers.values().flat_map(|peer| &peer.exchange);
        let is_bypassed = |&unit: &NodeId| {
            let is_gone_round = tree.tier(unit) > Tier::Division && self.route.below.contains(unit.0);
            unit != self.me && self.progress.ready && (is_gone_round || self.replica.has_stopped_publishing(unit))
        };
        for unit in sides.flat_map(|side| side.summaries_needed(tree)).filter(is_bypassed).collect::<BTreeSet<_>>() {
            if let Some(mut summary) = self.replica.summarise(unit, self.now) {
                summary.is_settled = self.incident.settings.net.is_some() && self.has_settled(unit, &summary);
                self.replica.summaries.insert(unit, summary);
            }
        }
    }

    /// For a summary that this node is about to publish.
    fn has_settled(&mut self, unit: NodeId, summary: &Published) -> bool {
        let counted_at = self.state.telemetry.events_counted_at.entry(unit).or_insert(self.now);
        let Some(last) = self.replica.summaries.get(&unit) else { return false };
        *counted_at = if last.totals.events == summary.totals.events { *counted_at } else { self.now };
        last.totals == summary.totals
            && self.now - *counted_at >= self.replica.path_period.time().min(SETTLED_AFTER_MAX)
    }

    /// A division's summary goes up at every tick. The others' need not, as their ancestors hold the same rows.
    pub(crate) fn publish_summaries(&mut self) {
        // While `ic` is gone, the deputy gives the summary of the whole incident in its place.
        let (me, now) = (if self.is_acting_post() { self.incident.tree.top() } else { self.me }, self.now);
        if self.progress.ready
            && let Some(mut summary) = self.replica.summarise(me, now)
        {
            summary.is_settled = self.has_settled(me, &summary);
            self.replica.summaries.insert(me, summary);
        }
        if !self.is_device {
            self.confine_telemetry();
            self.fill_in_bypassed_units();
            self.summarise_bypassed_units();
            self.publish_watermark();
            self.share_addresses();
        }
        self.send_summaries(true);
    }

    /// A summary has come from above. At each of four hops, news would otherwise wait for a tick.
    pub(super) fn pass_on_summaries(&mut self) {
        self.send_summaries(false);
    }

    fn send_summaries(&mut self, goes_up: bool) {
        let (now, has_nets) = (self.now, self.incident.settings.net.is_some());
        let divisions = self.route.below.intersection(&self.incident.tree.child_set(self.incident.tree.top()));
        let is_poor = |&id: &NodeId| self.endpoint.session(id).is_some_and(|session| session.estimate().is_poor());
        let poor: Vec<NodeId> = self.peers.keys().copied().filter(is_poor).collect();
        self.each_onward(None, |replica, peer, way, exchange| {
            let is_catching_up = match way {
                Way::Up => !exchange.resync.is_current() && !exchange.telemetry.is_crowded(),
                _ => exchange.resync.is_answering(),
            };
            let extra = match () {
                () if poor.contains(&peer) => POOR_LINK_EXTRA,
                () if way == Way::Down && !exchange.interest.is_device() && exchange.awaits_word() => BEHIND_EXTRA,
                () if is_catching_up => CATCHING_UP_EXTRA,
                () => 0,
            };
            if way == Way::Spare {
                return false;
            }
            let period = if exchange.interest.is_device() { PERIOD_TO_DEVICE } else { PERIOD_TO_UNIT };
            let period = period.times(if exchange.on_net.is_some() { NET_THINNING } else { 1 }).at(exchange.period);
            let is_on_slow_net = exchange.period.time() >= SLOW_PERIOD;
            let period = if is_on_slow_net { 2 * period } else { period };
            let silence = 2 * PERIOD_TO_DEVICE.at(replica.path_period);
            let is_to_post = way == Way::Up || exchange.interest.has_over(replica.tree(), replica.tree().top());
            let rising = divisions.iter().filter(|_| is_to_post && goes_up).map(|division| (NodeId(division), 0));
            let needed = exchange.summaries_needed(replica.tree()).map(|unit| (unit, period));
            // A crew's own totals stand still between any two of its turns. A crowded net has air only for the end of all changes.
            let is_at_rest = !(is_on_slow_net || exchange.on_net.as_ref().is_some_and(|on_net| on_net.is_crowded))
                || replica.summaries.get(&replica.tree().top()).is_none_or(|top| top.is_settled);
            let all = Vec::from_iter(rising.chain(needed));
            // A broadcast of one summary takes over half the air of one with four, so the others go with the first that is due.
            let is_repeated = |&(unit, period): &(NodeId, Time)| {
                let last = exchange.summaries_sent.get(&unit).zip(replica.summaries.get(&unit)).filter(|_| period > 0);
                last.is_some_and(|(&(at, _), summary)| now - at >= period + extra && summary.at > Some(at - silence))
            };
            let goes_early = exchange.on_net.is_some() && all.iter().any(is_repeated);
            let mut any = false;
            for (unit, period) in all {
                let period = if goes_early { period / 4 } else { period };
                let Some(summary) = replica.summaries.get(&unit) else { continue };
                // A unit passes settled totals on to its net sooner than others, so it must be told when they have settled.
                let tells_settling = has_nets && !exchange.interest.is_device() && period > 0;
                let hash = fingerprint(&summary.totals) ^ u64::from(tells_settling && summary.is_settled);
                let is_due = exchange.summaries_sent.get(&unit).is_none_or(|&(at, sent)| {
                    let is_current = summary.at > Some(at - silence);
                    let is_news = || hash != sent;
                    (now - at >= period + extra && (is_current || is_news()))
                        || (now - at >= PERIOD_ONCE_SETTLED + extra && summary.is_settled && is_at_rest && is_news())
                });
                if is_due {
                    let last = exchange.summaries_sent.insert(unit, (now, hash));
                    let ends_silence = |at| now - at > silence + extra;
                    if last.is_none_or(|(at, sent)| sent != hash && (summary.is_settled || ends_silence(at))) {
                        // Such news does not wait for a frame to ride on either.
                        exchange.scheduler.repeat_at = Some(now);
                    }
                    if period == 0 && exchange.telemetry.is_crowded() {
                        exchange.telemetry.summaries.mark(unit);
                    } else {
                        exchange.outbox.mark(Class::Roster, Key::Summary(unit));
                    }
                    any = true;
                }
            }
            any
        });
    }
}
