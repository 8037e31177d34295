//! Swaps a device's radio: the old one is switched off, `ic` enrols another, and that starts in the crew that `ic` names.

use echelon_api::{NewDevice, Reply, Request, Revocation};
use echelon_checker::chart::TOP;
use echelon_incident::NodeId;

use super::reshaping::LOSSES_CHECKED_AFTER;
use super::writes::Write;
use super::{Conductor, Purpose, Task};
use crate::{Action, DiskFate, Fault, FaultId, Micros, Outcome, SECOND, Stage};

pub(super) const SWITCH_OFF: Fault = Fault::Kill { disk: DiskFate::Kept, old_by_s: 0.0 };
pub(super) const SWAP_TAKES: Micros = SECOND;
pub(super) const ASK_AGAIN_AFTER: Micros = SECOND;

pub(super) struct Replacement {
    device: NodeId,
    switched_off: FaultId,
    /// The old radio may have been shut out, by a revocation or for the sake of a key that no one has.
    is_in_doubt: bool,
}

impl Conductor {
    /// Nothing happens while `ic` is away, or to a device that is off already or is going home.
    pub(super) fn replace(&mut self, due: Micros, device: NodeId, revoked_for: Option<Micros>) {
        if self.contact(TOP).health.is_running()
            && !self.contact(device).health.killed
            && !self.contact(device).is_retired
        {
            let switched_off = self.begin_fault(SWITCH_OFF, &[(device, None)], None);
            let replacement = Replacement { device, switched_off, is_in_doubt: false };
            let Some(revoked_for) = revoked_for else { return self.enrol(due, replacement) };
            let enrol_at = (due + revoked_for).min(self.stage_began + self.script().duration);
            let request = Request::Revoke { revocation: Revocation { device: self.name(device) }, key: None };
            self.write(due, TOP, request, None, Write::Revoke { replacement, enrol_at });
        }
    }

    pub(super) fn follow_revocation(&mut self, enrol_at: Micros, replacement: Replacement, outcome: &Outcome) {
        let is_in_doubt = matches!(outcome, Outcome::Reply(_) | Outcome::Unknown);
        self.schedule(enrol_at, Task::EnrolAgain(Replacement { is_in_doubt, ..replacement }));
    }

    pub(super) fn enrol(&mut self, due: Micros, replacement: Replacement) {
        if self.stage < Stage::Check {
            // A retirement does not take a name that is revoked just then, which needs another crew.
            let gone = Some(self.whereabouts().unit(replacement.device)).filter(|&crew| !self.serves(crew));
            let crew = gone.and_then(|crew| self.nearest_serving(crew)).map(|crew| self.name(crew));
            let device =
                NewDevice { device: self.name(replacement.device), crew, replace: true, ..NewDevice::default() };
            self.write(due, TOP, Request::Enrol { device, key: None }, None, Write::Enrol(replacement));
        }
    }

    /// Whether `ic` has lost a disk between two replacements of a radio, so that both may stand.
    fn may_have_two_radios(&self, device: NodeId) -> bool {
        let losses = &self.contacts[device.0 as usize].replaced_after;
        losses.first() != losses.last()
    }

    pub(super) fn plan_check_of_names(&mut self) {
        if self.tree().devices().any(|device| self.may_have_two_radios(device)) {
            self.schedule(self.now + LOSSES_CHECKED_AFTER, Task::CheckNames);
        }
    }

    pub(super) fn check_names(&mut self) {
        self.read(TOP, Request::Status, Purpose::Names);
    }

    /// Does what the doubt tells a person to do.
    pub(super) fn follow_names(&mut self, at: Micros, outcome: &Outcome) -> bool {
        let Outcome::Reply(Reply::Status(status)) = outcome else { return false };
        for name in status.doubts.iter().filter(|it| it.code == "one_name_two_radios").flat_map(|it| &it.names) {
            if let Some(device) = self.tree().find(name).filter(|&device| self.may_have_two_radios(device)) {
                self.replace(at, device, None);
            }
        }
        false
    }

    /// Takes the key out of the reply, so that the history holds no secret.
    pub(super) fn follow_enrolment(&mut self, at: Micros, replacement: Replacement, outcome: &mut Outcome) {
        let Replacement { device, switched_off, is_in_doubt } = replacement;
        if let Outcome::Reply(Reply::Enrolled(enrolled)) = outcome {
            // The heal may have switched the old radio on again.
            self.begin_fault(SWITCH_OFF, &[(device, None)], Some(at + SWAP_TAKES));
            self.actions.push_back(Action::NewKey { node: device, key: std::mem::take(&mut enrolled.key) });
            self.contact(device).disks.replace_radio();
            let losses = self.contact(TOP).disks.losses;
            self.contact(device).replaced_after.push(losses);
            self.relocate(at, device, self.crew(Some(&enrolled.crew)).unwrap_or(self.whereabouts().unit(device)));
        } else if is_in_doubt || *outcome == Outcome::Unknown {
            let replacement = Replacement { is_in_doubt: true, ..replacement };
            return self.schedule(at + ASK_AGAIN_AFTER, Task::EnrolAgain(replacement));
        }
        self.schedule(at + SWAP_TAKES, Task::EndFault(switched_off));
    }
}
