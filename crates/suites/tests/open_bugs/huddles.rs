//! With no relay in range, a mayday or an evacuation does not pass from one crew-mate to another.

use echelon_scenario::Scenario;
use echelon_sim::{Options, run};

use super::*;

#[test]
#[should_panic(expected = "bug 6502")]
fn open_one_radios_flood_of_maydays_hides_no_mates_call() {
    for seed in SEEDS {
        let mut cluster = lone_crew(3, "", seed);
        let away = cluster.cut(THIRD);
        [DEVICE, MATE, THIRD].into_iter().for_each(|radio| _ = cluster.stray(radio));
        let mayday = call_mayday(&mut cluster, DEVICE, "trapped");
        cluster.expect("its mate has the call", |it| lists_mayday(it, MATE, &mayday));
        for _ in 0..70 {
            call_mayday(&mut cluster, MATE, "a stuck button");
            cluster.run_for(2 * SECOND);
        }
        cluster.run_for(MINUTE);
        cluster.mend(away);
        cluster.expect("the third has joined them", |it| !list(it, THIRD).maydays.is_empty());
        assert!(holds_within_a_minute(&mut cluster, |it| lists_mayday(it, THIRD, &mayday)), "bug 6502, seed {seed}");
    }
}

#[test]
#[should_panic(expected = "bug 6502")]
fn open_cancelled_notices_keep_no_evacuation_from_a_mate() {
    for seed in SEEDS {
        let mut cluster = lone_crew(2, "", seed);
        for _ in 0..400 {
            let id = cluster.at("ic").issue(notice("ic"));
            cluster.call("ic", cancel(&id)).unwrap();
            cluster.run_for(SECOND / 2);
        }
        cluster.run_for(2 * MINUTE);
        let away = cluster.cut(MATE);
        let order = cluster.at("ic").evacuate("ic");
        cluster.expect_delivery(DEVICE, &order);
        [DEVICE, MATE].into_iter().for_each(|radio| _ = cluster.stray(radio));
        cluster.run_for(25 * SECOND);
        cluster.mend(away);
        assert!(holds_within_a_minute(&mut cluster, |it| has_order(it, MATE, &order)), "bug 6502, seed {seed}");
    }
}

/// The goal is 10 s, and the test allows twice that. Four of six seeds took longer.
#[test]
#[should_panic(expected = "bug 4062")]
fn open_a_mayday_shows_on_every_mates_page_within_seconds() {
    let text = "shape = '1x1x2x10'
        duration_s = 100
        net = { tiers = ['crew'] }
        step = [
            { at_s = 5, do = 'stray', nodes = { tier = 'device', count = 10, under = 'd1-s1-c1' } },
            { at_s = 20, do = 'burst', kind = 'mayday', nodes = 'd1-s1-c1', over_s = 60 },
        ]";
    for seed in SEEDS {
        let report = run(&Scenario { seed, ..text.parse().unwrap() }, &Options::default()).unwrap();
        let slowest_ms = report.mates_mayday_ms.max.expect("every mayday shows in the end");
        assert!(slowest_ms < 20_000.0, "bug 4062, seed {seed}: {slowest_ms} ms");
    }
}
