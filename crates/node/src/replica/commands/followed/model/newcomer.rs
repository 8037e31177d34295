//! The same histories for a radio that no departure lists. It moves into the crew at every point, having heard every number of the
//! first records.

use echelon_crdt::{Card, OWN_MOVE, Values};

use super::*;

#[derive(Clone, Copy, PartialEq)]
enum CardBug {
    NamesNoDeparture,
    NamesThoseThatFollow,
}

impl Search {
    /// That of the radio as it joins the crew, with this tree.
    fn card_in(&self, tree: &Topology) -> Card {
        let (crew, mut card) = (self.id(CREW), Card::at_home(self.id(CREW), Values::default()));
        card.crew.version = OWN_MOVE;
        card.past.visits.leave(self.id("d2-s2-c1"), OWN_MOVE, true);
        card.past.name_departures(tree.last_departures_of(crew).iter().map(|id| id.tag));
        card
    }

    fn additions(&self, tree: &Topology, card: &Card) -> Vec<Departure> {
        let mut post = self.replica(tree, self.id("ic"));
        post.join_card(self.id(RADIO), card);
        post.review_unheard_in(self.id(CREW));
        post.additions_due_to(self.id(CREW))
    }

    /// `trees` has one for each set of the records. The radio knew the first `heard`, and joined after the first `joined`.
    fn check_newcomer(
        &self,
        trees: &[Topology],
        orders: &[Given],
        card: &Card,
        [heard, joined]: [usize; 2],
    ) -> Outcome {
        let (last, radio) = (trees.last().expect("there are records"), self.id(RADIO));
        let additions = self.additions(last, card);
        let is_lasting = |tree| self.additions(tree, card).iter().all(|it| additions.contains(it));
        require(trees.iter().all(is_lasting), "no node adds what a later record would rule out")?;

        let key = self.authority.credentials(self.id("ic")).signing_key();
        let signed = additions.into_iter().map(|it| Arc::new(it.signed_with(&key)));
        let mut replica = self.replica(&last.with_departures(signed), self.id("ic"));
        let in_time = Vec::from_iter((0..=trees.len().ilog2()).map(|count| &trees[(1 << count) - 1]));
        let replicas = Vec::from_iter(in_time.iter().map(|tree| self.replica(tree, self.id("ic"))));
        for Given { id, entry, known, .. } in orders {
            replica.join_entry(*id, entry, 0);
            let (binds, from) = (replica.binds(*id, entry, radio), joined.max(*known));
            let is_owed = replicas[from..].iter().any(|replica| replica.binds(*id, entry, radio));
            require(binds || !is_owed, "no move unbinds a radio that its crew never heard")?;
            let is_near = |tree: &&Topology| {
                tree.may_contain(id.issuer(), radio) && entry.targets().any(|node| tree.may_contain(node, radio))
            };
            let may_be_owed = in_time[heard.max(*known)..].iter().any(is_near);
            require(may_be_owed || !binds, "a radio that knew of a departure is not followed")?;
        }
        Ok(())
    }

    /// Returns how many arrivals it has judged.
    fn run_with_newcomer(&self, moves: u32, bug: Option<CardBug>) -> Result<usize, &'static str> {
        let mut count = 0;
        for records in [false, true].into_iter().flat_map(|is_deaf| self.histories(Vec::new(), moves, is_deaf)) {
            let (orders, mut trees) = (self.orders(&records), vec![self.incident.tree.clone()]);
            for record in &records {
                trees.extend(Vec::from_iter(trees.iter().map(|tree| record.merged_into(tree))));
            }
            for (heard, joined) in (0..=records.len()).flat_map(|joined| (0..=joined).map(move |it| (it, joined))) {
                let named = match bug {
                    None => heard,
                    Some(CardBug::NamesNoDeparture) => 0,
                    Some(CardBug::NamesThoseThatFollow) => records.len(),
                };
                self.check_newcomer(&trees, &orders, &self.card_in(&trees[(1 << named) - 1]), [heard, joined])?;
                count += 1;
            }
        }
        Ok(count)
    }
}

type Outcome = Result<(), &'static str>;

fn with_a_deaf_crew() -> Search {
    Search::new(Some(Bug::DepartureLeavesOutItsRadios))
}

#[test]
fn a_radio_belongs_to_exactly_the_departures_that_it_did_not_know() {
    let arrivals = with_a_deaf_crew().run_with_newcomer(3, None).unwrap();
    println!("{arrivals} arrivals");
    assert!(arrivals > 1_000);
}

#[test]
fn planted_bugs_are_found() {
    let find = |bug| with_a_deaf_crew().run_with_newcomer(2, Some(bug));
    assert_eq!(find(CardBug::NamesNoDeparture), Err("a radio that knew of a departure is not followed"));
    assert_eq!(find(CardBug::NamesThoseThatFollow), Err("no move unbinds a radio that its crew never heard"));
}
