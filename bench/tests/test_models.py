import random
import unittest

from bench.floor import CHAIN, Link, Weather, spare_links, wait_ms, without
from bench.peers.emulator import Radio
from bench.stats import quantile


class Floor(unittest.TestCase):
    def test_without_loss_each_hop_takes_its_air_time_and_delay(self) -> None:
        link, rng = Link(loss=0), random.Random(1)
        self.assertAlmostEqual(wait_ms(CHAIN, link, 1, rng), 4 * (54.4 + 20))

    def test_a_chain_loses_as_many_frames_as_the_negative_binomial_says(self) -> None:
        rng = random.Random(1)
        waits = [wait_ms(CHAIN, Link(), 1, rng) for _ in range(5_000)]
        # Four successes at 70% come with at most 1 loss in 53% of cases, 4 in 94.2% and 5 in 97.5%.
        for share, losses in ((0.4, 1), (0.96, 5)):
            self.assertAlmostEqual(quantile(waits, share), 4 * 74.4 + losses * 54.4)

    def test_an_order_goes_around_a_dead_relay(self) -> None:
        graph = without(spare_links(2), "strike")
        self.assertAlmostEqual(wait_ms(graph, Link(loss=0), 1, random.Random(1)), 4 * 74.4)

    def test_fades_have_the_given_length_and_share(self) -> None:
        weather = Weather(Link(fade_ms=1000), random.Random(1))
        steps = "".join("x" if weather.loses(now) else " " for now in range(0, 5_000_000, 10))
        self.assertAlmostEqual(steps.count("x") / len(steps), 0.3, delta=0.02)
        self.assertAlmostEqual(10 * steps.count("x") / len(steps.split()), 1000, delta=80)


class Emulator(unittest.TestCase):
    def test_packets_wait_their_turn_and_a_full_queue_drops(self) -> None:
        radio = Radio(link=0, is_upward=True, receiver=0)
        arrivals = [radio.transmit(1000, now=0) for _ in range(5)]
        self.assertEqual([at and round(at, 3) for at in arrivals], [0.42, 0.82, 1.22, 1.62, None])
        self.assertEqual(radio.air_bytes, 4000)
