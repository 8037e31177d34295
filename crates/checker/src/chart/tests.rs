use super::*;

fn chart(shape: &str, has_deputy: bool, additions: &[(&str, &[u32])]) -> Result<Chart, String> {
    let addition = |&(parent, shape): &(&str, &[u32])| Addition { parent: parent.into(), shape: shape.into() };
    Chart::new(shape.parse().unwrap(), has_deputy, &Vec::from_iter(additions.iter().map(addition)))
}

fn names(chart: &Chart, nodes: impl IntoIterator<Item = NodeId>) -> String {
    Vec::from_iter(nodes.into_iter().map(|node| chart.name(node))).join(" ")
}

fn uppers(chart: &Chart, unit: &str) -> String {
    names(chart, chart.uppers(chart.find(unit).unwrap(), true))
}

#[test]
fn a_chart_that_never_changes_is_the_tree_that_init_makes() {
    let (chart, tree) = (chart("3x2x3x2", false, &[]).unwrap(), Tree::from_shape("3x2x3x2".parse().unwrap()));
    assert!(chart.nodes().eq(tree.nodes()));
    for node in tree.nodes() {
        assert_eq!((chart.name(node), chart.parent(node)), (tree.name(node), tree.parent(node)));
        assert!(Tier::ALL.iter().all(|&tier| tree.below(node, tier).eq(chart.below(node, tier))));
    }
    for unit in tree.units() {
        assert!(tree.parent(unit).into_iter().chain(tree.spare_neighbours(unit)).eq(chart.uppers(unit, true)));
    }
}

#[test]
fn the_deputy_commands_everyone_contains_no_one_and_has_its_links_even_without_neighbours() {
    let chart = chart("2x1x1x1", true, &[]).unwrap();
    assert!(chart.nodes().all(|node| chart.find(&chart.name(node)) == Some(node)));
    assert_eq!(names(&chart, chart.units()), "ic ic2 d1 d2 d1-s1 d2-s1 d1-s1-c1 d2-s1-c1");
    assert!(chart.nodes().all(|node| chart.commands(DEPUTY, node) && chart.contains(DEPUTY, node) == (node == DEPUTY)));
    assert_eq!(names(&chart, chart.below(DEPUTY, Tier::Device)), "d1-s1-c1-u1 d2-s1-c1-u1");
    assert_eq!(["ic", "ic2", "d1", "d2"].map(|unit| uppers(&chart, unit)), ["", "ic", "ic d2 ic2", "ic ic2"]);
    assert_eq!(names(&chart, chart.uppers(chart.find("d1").unwrap(), false)), "ic ic2");
    assert_eq!(chart.crew_of_code("d2-s1-c1-x3"), chart.find("d2-s1-c1"));
}

#[test]
fn an_added_unit_has_its_slot_and_its_parents_next_number_before_it_exists() {
    let mut chart = chart("1x2x1x1", true, &[("ic", &[1, 1, 2]), ("d2", &[1, 1]), ("d1", &[1, 1])]).unwrap();
    let d2 = chart.find("d2").unwrap();
    assert_eq!(names(&chart, chart.newcomers(d2)), "d2 d2-s1 d2-s1-c1 d2-s1-c1-u1 d2-s1-c1-u2");
    assert_eq!(names(&chart, chart.below(TOP, Tier::Strike)), "d1-s1 d1-s2");
    assert_eq!([uppers(&chart, "d1-s2"), uppers(&chart, "d2")], ["d1", ""]);

    for unit in ["d2", "d1-s3"] {
        chart.apply(&Groundwork::Arrived { unit: unit.into() }).unwrap();
    }
    assert_eq!(names(&chart, chart.below(TOP, Tier::Strike)), "d1-s1 d1-s2 d1-s3 d2-s1");
    assert_eq!([uppers(&chart, "d1-s2"), uppers(&chart, "d1-s3")], ["d1 d1-s3 d2", "d1 d1-s1 d2"]);
}

#[test]
fn a_moved_unit_takes_all_below_it_and_keeps_its_old_uplink_until_it_has_settled() {
    let mut chart = chart("3x2x1x1", false, &[]).unwrap();
    chart.apply(&Groundwork::Moved { unit: "d1-s1".into(), parent: "d2".into() }).unwrap();
    assert_eq!(names(&chart, chart.below(chart.find("d2").unwrap(), Tier::Crew)), "d1-s1-c1 d2-s1-c1 d2-s2-c1");
    assert_eq!([uppers(&chart, "d1-s1"), uppers(&chart, "d1-s2")], ["d2 d2-s1 d3 d1", "d1 d2"]);
    chart.apply(&Groundwork::Settled { unit: "d1-s1".into() }).unwrap();
    assert_eq!(uppers(&chart, "d1-s1"), "d2 d2-s1 d3");
}

#[test]
fn a_ring_closes_behind_a_unit_that_has_gone() {
    let mut chart = chart("1x4x1x1", false, &[]).unwrap();
    chart.apply(&Groundwork::Gone { nodes: vec!["d1-s2".into()] }).unwrap();
    assert_eq!(["d1-s1", "d1-s2", "d1-s1-c1"].map(|unit| uppers(&chart, unit)), ["d1 d1-s3", "", "d1-s1 d1-s3"]);
}

#[test]
fn what_no_tree_could_take_is_refused_with_its_cause() {
    for (parent, shape, words) in [
        ("d9", &[1, 1][..], "no unit \"d9\""),
        ("d1", &[5], "is a strike team"),
        ("d1", &[5, 0], "is a strike team"),
        ("d1-s1-c1", &[], "no unit can go under"),
        ("ic", &[1000, 1000, 1000], "more than"),
    ] {
        assert!(chart("2x1x1x1", false, &[(parent, shape)]).unwrap_err().contains(words), "{words}");
    }
    let chart = chart("2x1x1x1", true, &[]).unwrap();
    for (change, words) in [
        (TreeChange::AddUnit { unit: "d2".into() }, "not one of the run's additions"),
        (TreeChange::MoveUnit { unit: "d1".into(), parent: "ic2".into() }, "no other parent"),
        (TreeChange::MoveUnit { unit: "d1-s1-c1".into(), parent: "d2".into() }, "of tier strike"),
        (TreeChange::Retire { unit: "ic2".into() }, "not a division"),
    ] {
        assert!(TreeChange::resolve(&change, &chart).unwrap_err().contains(words), "{words}");
    }
}
