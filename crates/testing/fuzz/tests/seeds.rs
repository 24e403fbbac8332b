//! Every target passes on its seeds, and on each of them cut short or with a byte changed.

use kore_fuzz::TARGETS;

#[test]
fn every_target_passes_on_its_seeds() {
    for target in TARGETS {
        let seeds = (target.seeds)();
        assert!(!seeds.is_empty(), "`{}` has no seeds", target.name);
        for mut seed in seeds {
            let middle = seed.len() / 2;
            (target.run)(&seed);
            (target.run)(&seed[..middle]);
            seed.iter_mut().skip(middle).take(1).for_each(|byte| *byte = !*byte);
            (target.run)(&seed);
        }
    }
}

#[test]
fn every_target_has_its_hook() {
    for name in TARGETS.iter().map(|target| target.name) {
        let hook = std::fs::read_to_string(format!("targets/{name}.rs")).unwrap();
        assert!(hook.contains(&format!("kore_fuzzers::{name}::run")));
    }
}
