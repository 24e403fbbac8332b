//! Promotions through a store that misbehaves.

use rayon::prelude::*;

#[test]
fn a_promotion_leaves_one_site_with_one_history_in_a_fixed_set_of_runs() {
    let run = |seed| {
        let replay =
            |why| format!("cargo xtask sim --backups --promotions --seed {seed} --trace\n{why}");
        kore_sim::run_with_promotions(seed, None).map(drop).map_err(replay)
    };
    (0..40).into_par_iter().try_for_each(run).unwrap_or_else(|failure| panic!("{failure}"));
}

#[test]
fn the_last_base_is_found_though_no_point_was_stored_since_the_one_before() -> kore_sim::Judgement {
    (0..4).try_for_each(kore_sim::take_bases_between_two_points)
}
