//! Runs each fuzz target without the fuzzer, so that none stops working unseen.

use proptest::collection::vec;
use proptest::prelude::*;

/// Mostly small numbers, which are what decodes.
fn input() -> impl Strategy<Value = Vec<u8>> {
    vec(prop_oneof![4 => 0..12u8, 1 => any::<u8>()], 0..200)
}

#[test]
fn the_first_inputs_bring_nothing_down() {
    for (_, target, inputs) in echelon_fuzz::seeds() {
        inputs.iter().for_each(|input| target(input));
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn no_frame_brings_a_node_down(input in input()) {
        echelon_fuzz::wire(&input);
    }

    #[test]
    fn no_frame_on_a_net_brings_a_node_down(input in input()) {
        echelon_fuzz::air(&input);
    }

    #[test]
    fn no_record_brings_a_node_down(input in input()) {
        echelon_fuzz::records(&input);
    }

    #[test]
    fn no_damaged_store_is_read_as_true(input in input()) {
        echelon_fuzz::store(&input);
    }
}
