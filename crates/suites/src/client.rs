//! Requests, and calls that must succeed.

use echelon_api::*;
use echelon_sim::Cluster;

pub fn event(class: EventClass, text: Option<&str>) -> NewEvent {
    NewEvent { readings: [].into(), text: text.map(str::to_owned), ..NewEvent::new(class) }
}

pub fn reading(name: &str, value: f64) -> NewEvent {
    NewEvent { readings: [(name.to_owned(), value)].into(), ..event(EventClass::Telemetry, None) }
}

pub fn fix(lat: f64) -> NewEvent {
    NewEvent { position: Some(Position { lat, lon: -112.0 }), ..event(EventClass::Telemetry, None) }
}

pub fn evacuation(target: &str) -> NewCommand {
    let text = "go to the safety zone".to_owned();
    NewCommand::new(CommandKind::Evacuate, target, text)
}

pub fn notice(target: &str) -> NewCommand {
    NewCommand { kind: CommandKind::Notice, ..evacuation(target) }
}

pub fn reassignment(target: &str, to: &str) -> NewCommand {
    NewCommand { kind: CommandKind::Reassign, to: Some(to.to_owned()), ..evacuation(target) }
}

pub fn emit(event: NewEvent) -> Request {
    Request::Emit { event, key: None }
}

pub fn issue(command: NewCommand) -> Request {
    Request::Issue { command, key: None }
}

pub fn cancel(id: &str) -> Request {
    Request::Cancel { id: id.to_owned(), key: None }
}

pub fn answer(id: &str, reply: Answer) -> Request {
    Request::Answer { id: id.to_owned(), answer: NewAnswer { reply, text: None, people: None, given: None }, key: None }
}

pub fn place(crew: &str) -> Request {
    Request::Place(Placement { crew: crew.to_owned() })
}

pub fn unit(name: &str) -> UnitQuery {
    UnitQuery { unit: Some(name.to_owned()), stale: None }
}

macro_rules! reply {
    ($client:expr, $request:expr, $variant:ident) => {
        match $client.call($request) {
            Ok(Reply::$variant(reply)) => reply,
            other => panic!("expected {}, got {other:?}", stringify!($variant)),
        }
    };
}

pub trait Client {
    fn call(&mut self, request: Request) -> Result<Reply, ApiError>;

    #[track_caller]
    fn refusal(&mut self, request: Request) -> ErrorCode {
        self.call(request).expect_err("it should be refused").code
    }

    fn status(&mut self) -> Status {
        reply!(self, Request::Status, Status)
    }

    fn is_ready(&mut self) -> bool {
        self.status().state == NodeState::Ready
    }

    #[track_caller]
    fn counter(&mut self, name: &str) -> u64 {
        *self.status().counters.get(name).unwrap_or_else(|| panic!("there is no counter {name}"))
    }

    #[track_caller]
    fn emit(&mut self, event: NewEvent) -> String {
        reply!(self, emit(event), Emitted).id
    }

    #[track_caller]
    fn emit_critical(&mut self, text: &str) -> String {
        self.emit(event(EventClass::Critical, Some(text)))
    }

    #[track_caller]
    fn page(&mut self, class: EventClass, after: Option<String>) -> Events {
        let query = EventsQuery { class: Some(class), after, limit: Some(10_000), ..EventsQuery::default() };
        reply!(self, Request::Events(query), Events)
    }

    #[track_caller]
    fn criticals(&mut self) -> Vec<Event> {
        let mut all = self.page(EventClass::Critical, None);
        while all.more {
            let page = self.page(EventClass::Critical, Some(all.next));
            all = Events { events: [all.events, page.events].concat(), ..page };
        }
        all.events
    }

    /// Sorted.
    #[track_caller]
    fn critical_texts(&mut self) -> Vec<String> {
        let mut texts: Vec<_> = self.criticals().into_iter().filter_map(|event| event.text).collect();
        texts.sort();
        texts
    }

    #[track_caller]
    fn has_critical(&mut self, id: &str) -> bool {
        self.criticals().iter().any(|event| event.id == id)
    }

    #[track_caller]
    fn issue(&mut self, command: NewCommand) -> String {
        reply!(self, issue(command), Issued).id
    }

    #[track_caller]
    fn evacuate(&mut self, target: &str) -> String {
        self.issue(evacuation(target))
    }

    #[track_caller]
    fn standing(&mut self) -> Vec<String> {
        let list = reply!(self, Request::Commands(CommandsQuery::default()), Commands);
        list.commands.into_iter().map(|command| command.id).collect()
    }

    #[track_caller]
    fn roll_call(&mut self, id: &str) -> RollCall {
        let query = RollCallQuery { names: Some(true), ..RollCallQuery::default() };
        reply!(self, Request::RollCall { id: id.to_owned(), query }, RollCall)
    }

    #[track_caller]
    fn inbox_after(&mut self, after: Option<String>) -> Inbox {
        reply!(self, Request::Inbox(CursorQuery { after, wait: None }), Inbox)
    }

    #[track_caller]
    fn inbox(&mut self) -> Vec<InboxEntry> {
        self.inbox_after(None).entries
    }

    #[track_caller]
    fn entries_for(&mut self, id: &str) -> Vec<EntryType> {
        self.inbox().into_iter().filter(|entry| entry.id == id).map(|entry| entry.entry_type).collect()
    }

    /// How a command entered the inbox: `None` if it was applied, and otherwise why it is a repeat.
    #[track_caller]
    fn doubt_of(&mut self, id: &str) -> Option<RepeatReason> {
        let entries: Vec<_> = self.inbox().into_iter().filter(|entry| entry.id == id).collect();
        let [entry] = entries.as_slice() else { panic!("expected one entry for {id}, got {entries:?}") };
        assert_eq!(entry.entry_type, if entry.reason.is_some() { EntryType::Repeat } else { EntryType::Applied });
        entry.reason
    }

    #[track_caller]
    fn roster(&mut self, name: &str) -> Roster {
        reply!(self, Request::Roster(unit(name)), Roster)
    }

    /// A device of the first division.
    #[track_caller]
    fn member(&mut self, device: &str) -> Member {
        self.roster("d1").members.into_iter().find(|member| member.device == device).expect("it is on the roster")
    }

    #[track_caller]
    fn summary(&mut self, name: &str) -> Summary {
        reply!(self, Request::Summary(unit(name)), Summary)
    }

    #[track_caller]
    fn position(&mut self, device: &str) -> Option<Feature> {
        // A device's read of its whole crew waits for its crew's answer.
        let unit = (self.status().node == device).then(|| device.to_owned());
        let all = reply!(self, Request::Positions(UnitQuery { unit, stale: None }), Positions);
        all.features.into_iter().find(|feature| feature.properties.device == device)
    }

    #[track_caller]
    fn latitude(&mut self, device: &str) -> Option<f64> {
        self.position(device).map(|feature| feature.geometry.coordinates[1])
    }
}

pub struct At<'a> {
    pub(super) cluster: &'a mut Cluster,
    pub(super) node: &'a str,
}

impl Client for At<'_> {
    fn call(&mut self, request: Request) -> Result<Reply, ApiError> {
        self.cluster.call(self.node, request)
    }
}
