//! Shares the instructions of a profile out among the stages of `stages.toml`.
//!
//! An instruction's stack is its chain of callers, with the frames that were inlined into each. The
//! rules are applied to those frames from the outermost in, and the last stage that is set has it.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::Result;
use regex::RegexSet;
use serde::Deserialize;

use crate::callgrind::{Counts, Function};

/// Each is `FILE#FUNCTION`, and the outermost comes first.
pub type Frames = Vec<String>;

#[derive(Deserialize)]
struct RuleFile {
    rules: Vec<Rule>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Rule {
    stage: String,
    frames: String,
    /// The stage keeps all that it calls.
    #[serde(default)]
    whole: bool,
}

/// The rule that has set an instruction's stage. With none, the instruction is the meter's own.
type Place = Option<usize>;

/// What each stage cost, and what each of its functions did.
pub type Costs = BTreeMap<String, BTreeMap<String, Counts>>;

/// An object's file, and an address in it.
type Site<'a> = (&'a str, u64);

pub struct Stages<'a, F> {
    rules: Vec<Rule>,
    patterns: RegexSet,
    functions: &'a HashMap<u32, Function>,
    frames_at: F,
    /// The rules that a site's frames match, and its innermost frame in Kore's code.
    sites: HashMap<Site<'a>, (Vec<usize>, String)>,
    /// The share of a function's calls that come from each place.
    origins: HashMap<u32, Vec<(Place, f64)>>,
}

impl<'a, F: Fn(&Function, u64) -> Frames> Stages<'a, F> {
    pub fn new(rules: &str, functions: &'a HashMap<u32, Function>, frames_at: F) -> Result<Self> {
        let RuleFile { rules } = toml::from_str(rules)?;
        let patterns = RegexSet::new(rules.iter().map(|it| &it.frames))?;
        let (sites, origins) = Default::default();
        Ok(Self { rules, patterns, functions, frames_at, sites, origins })
    }

    pub fn costs(&mut self) -> Costs {
        let mut costs = Costs::new();
        for (&number, function) in self.functions {
            for (origin, share) in self.origins_of(number) {
                for &(address, counts) in &function.own {
                    let Some(rule) = self.descend(origin, function, address) else { continue };
                    let (_, frame) = &self.sites[&(function.object.as_str(), address)];
                    let stage = costs.entry(self.rules[rule].stage.clone()).or_default();
                    let sums = stage.entry(frame.clone()).or_default();
                    sums.iter_mut().zip(counts).for_each(|(sum, count)| *sum += count * share);
                }
            }
        }
        costs
    }

    /// The stages whose rules have matched no frame, perhaps because the code was renamed.
    pub fn unmatched(&self) -> Vec<&str> {
        let matched = BTreeSet::from_iter(self.sites.values().flat_map(|(rules, _)| rules));
        let rules = self.rules.iter().enumerate().filter(|(at, _)| !matched.contains(at));
        rules.map(|(_, rule)| rule.stage.as_str()).collect()
    }

    fn origins_of(&mut self, number: u32) -> Vec<(Place, f64)> {
        if let Some(known) = self.origins.get(&number) {
            return known.clone();
        }
        // A recursive call finds this, and so counts for nothing.
        self.origins.insert(number, Vec::new());
        let mut weights = BTreeMap::<Place, f64>::new();
        let functions = self.functions;
        for call in &functions[&number].callers {
            for (origin, share) in self.origins_of(call.caller) {
                let place = self.descend(origin, &functions[&call.caller], call.address);
                *weights.entry(place).or_default() += share * call.instructions;
            }
        }
        let total: f64 = weights.values().sum();
        let origins = match total > 0.0 {
            true => weights.into_iter().map(|(place, weight)| (place, weight / total)).collect(),
            false => vec![(None, 1.0)],
        };
        self.origins.insert(number, origins.clone());
        origins
    }

    fn descend(&mut self, origin: Place, function: &'a Function, address: u64) -> Place {
        let (rules, _) = self.sites.entry((&function.object, address)).or_insert_with(|| {
            let frames = (self.frames_at)(function, address);
            let ours = Vec::from_iter(frames.iter().filter_map(|it| it.split_once("crates/")));
            let rules = ours.iter().flat_map(|(_, frame)| self.patterns.matches(frame)).collect();
            (rules, ours.last().map_or(function.name.as_str(), |(_, frame)| frame).into())
        });
        let is_whole = |rule: &usize| self.rules[*rule].whole;
        rules.iter().fold(origin, |place, &rule| place.filter(is_whole).or(Some(rule)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RULES: &str = r##"rules = [
        { stage = "loop", frames = "#work$" },
        { stage = "apply", frames = "#apply$" },
        { stage = "expiry", frames = "#sweep$", whole = true },
        { stage = "gone", frames = "#renamed$" },
    ]"##;

    /// `main` calls `work`, which calls `apply` from two inlined functions.
    const PROFILE: &str = "ob=(1) meter\nfn=(1) main\n0x10 1 1000\ncfn=(2) work'main\n\
        calls=1 0x20 0\n0x11 1 45\nfn=(2)\n0x20 1 5 0 0 1 0 0 1 2 3\ncfn=(3) apply'work'main\n\
        calls=1 0x30 0\n0x21 1 30\ncfn=(3)\ncalls=1 0x30 0\n0x22 1 10\nfn=(3)\n0x30 1 40\n";

    #[test]
    fn a_function_is_shared_among_the_stages_of_its_inlined_callers() {
        let functions = crate::callgrind::parse(PROFILE).unwrap();
        let frames_at = |function: &Function, address| {
            let inlined =
                [(0x21, "lead"), (0x22, "sweep")].into_iter().filter(|it| it.0 == address);
            let names = [function.name.as_str()].into_iter().chain(inlined.map(|it| it.1));
            names.map(|name| format!("crates/a.rs#{name}")).collect()
        };
        let mut stages = Stages::new(RULES, &functions, frames_at).unwrap();
        let only =
            |stage: &str, frame: &str, counts| (stage.into(), [(frame.into(), counts)].into());
        let expected = Costs::from([
            only("apply", "a.rs#apply", [30.0, 0.0, 0.0]),
            only("expiry", "a.rs#apply", [10.0, 0.0, 0.0]),
            only("loop", "a.rs#work", [5.0, 1.0, 6.0]),
        ]);
        assert_eq!(stages.costs(), expected);
        assert_eq!(stages.unmatched(), ["gone"]);
    }
}
