//! A roll call's questions and answers, under the keys of an endpoint's sessions.

use echelon_incident::NodeId;

use super::Endpoint;
use crate::Time;
use crate::packet::Ask;
use crate::questions::Question;
use crate::session::Frame;

impl<T> Endpoint<T> {
    /// A new question to the stations that have our net key, and its bytes on the air.
    pub fn ask(&mut self, now: Time, text: &[u8]) -> (Question, Vec<u8>) {
        let question = Question::new(now, self.identity.draw_ticket(), text);
        let bytes = question.seal(self.net_key(now).secret());
        (question, bytes)
    }

    /// Anyone may have made it.
    pub fn read_question(&self, now: Time, caller: NodeId, bytes: &[u8]) -> Option<Question> {
        Question::open(now, self.session(caller)?.sharing()?.their_secret()?, bytes)
    }

    /// As [`Self::seal`], for a question that has just been read. The answer acknowledges only the caller's last few frames.
    pub fn seal_answer(
        &mut self,
        caller: NodeId,
        question: &Question,
        (said, ask, token): (&[u8], Ask, T),
    ) -> Option<Vec<u8>> {
        Some(self.session_mut(caller)?.seal_answer(question, said, ask, token))
    }

    /// A frame whose payload is what the station has said, if this is a new answer to that question in its present session.
    pub fn open_answer(&mut self, now: Time, station: NodeId, question: &Question, bytes: &[u8]) -> Option<Frame> {
        self.session_mut(station)?.open_answer(now, question, bytes)
    }
}
