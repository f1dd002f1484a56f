//! Generated loads, on a model of the threads that do the work.

use std::iter::repeat_with;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const WORKS: [Work; 4] = [Work::Merge, Work::CompareNew, Work::CompareOld, Work::Scrub];
const FAN_IN: f64 = 32.0;

#[derive(Clone, Copy, Debug)]
struct Load {
    is_burst: bool,
    /// The shares of a core that it takes to keep up.
    merging: f64,
    comparing: f64,
}

const CALM: Load = Load { is_burst: false, merging: 0.001, comparing: 0.001 };

impl Load {
    fn draw(random: &mut StdRng) -> Self {
        let (merging, comparing) = (random.random_range(0.01..0.5), random.random_range(0.01..0.4));
        Self { is_burst: random.random_bool(0.8), merging, comparing }
    }
}

struct Model {
    random: StdRng,
    budget: Budget,
    now: Time,
    /// When each kind's thread ends its step, or looks for work again.
    free_at: [Time; 4],
    /// The seconds of work that each second's entries have left, oldest first.
    unmerged: Vec<f64>,
    uncompared: Vec<f64>,
    /// Seconds of work on old runs, which waits for the merging of new ones.
    cleanup: f64,
    worked: [f64; 4],
    steps: [u32; 4],
}

impl Model {
    fn new(seed: u64) -> Self {
        let (now, free_at, unmerged, uncompared, cleanup, worked, steps) = Default::default();
        let (random, budget) = (StdRng::seed_from_u64(seed), Budget::new(3));
        Self { random, budget, now, free_at, unmerged, uncompared, cleanup, worked, steps }
    }

    fn run(&mut self, load: Load, seconds: u32) {
        for _ in 0..seconds {
            self.unmerged.push(load.merging);
            self.uncompared.push(load.comparing);
            let end = self.now + Duration::from_secs(1);
            let start =
                |model: &Self, work| model.budget.due(work).max(model.free_at[work as usize]);
            while let Some(work) = WORKS.into_iter().min_by_key(|&work| start(self, work))
                && start(self, work) < end
            {
                self.step(work, start(self, work), load, end);
            }
            self.now = end;
        }
    }

    fn step(&mut self, work: Work, start: Time, load: Load, next_second: Time) {
        let working = self.random.random_range(0.001..0.01);
        let has_work = match work {
            Work::Merge if self.unmerged.len() as f64 >= FAN_IN => pay(&mut self.unmerged, working),
            Work::Merge => {
                self.cleanup -= working;
                self.cleanup > 0.0
            }
            Work::CompareNew => pay(&mut self.uncompared, working),
            Work::CompareOld | Work::Scrub => true,
        };
        if !has_work {
            self.budget.settle(work);
            return self.free_at[work as usize] = next_second;
        }
        let waiting = working * self.random.random_range(0.0..0.5);
        let [working, waiting] = [working, waiting].map(Duration::from_secs_f64);
        let demand = Demand {
            is_burst: load.is_burst,
            runs: self.unmerged.len(),
            uncompared: Duration::from_secs(self.uncompared.len() as u64),
        };
        let end = start + working + waiting;
        self.budget.charge(end, work, Spent { working, waiting }, demand);
        assert!(self.budget.due(work) <= end + LONGEST_REST);
        self.free_at[work as usize] = end;
        self.worked[work as usize] += working.as_secs_f64();
        self.steps[work as usize] += 1;
    }
}

/// Does some of the oldest work, and returns whether there was any.
fn pay(backlog: &mut Vec<f64>, mut seconds: f64) -> bool {
    let had_any = !backlog.is_empty();
    while let Some(oldest) = backlog.first_mut() {
        if *oldest > seconds {
            *oldest -= seconds;
            break;
        }
        seconds -= backlog.remove(0);
    }
    had_any
}

#[test]
fn a_short_burst_leaves_all_the_work_one_small_share_and_starves_none() {
    for seed in 0..50 {
        let mut model = Model::new(seed);
        let load = Load { is_burst: true, ..Load::draw(&mut model.random) };
        model.cleanup = 100.0;
        model.run(load, 10);
        let share = model.worked.iter().sum::<f64>() / 10.0;
        assert!(share < BURST_SHARE * 1.2, "seed {seed} took {share} of a core");
        assert!(model.steps.iter().all(|&steps| steps >= 5), "seed {seed}: {:?}", model.steps);
    }
}

#[test]
fn backlogs_stay_within_their_bounds_and_are_paid_back() {
    for seed in 0..20 {
        let mut model = Model::new(seed);
        let mut random = StdRng::seed_from_u64(seed);
        let turns = repeat_with(|| (Load::draw(&mut random), random.random_range(1..300)));
        for (load, seconds) in turns.take(8) {
            for _ in 0..seconds {
                model.run(load, 1);
                let (runs, waited) = (model.unmerged.len(), model.uncompared.len());
                assert!(runs <= 160 && waited < 60, "seed {seed}: {runs} runs, {waited} s");
            }
        }
        model.run(CALM, 120);
        let (runs, waited) = (model.unmerged.len(), model.uncompared.len());
        assert!(runs as f64 <= FAN_IN && waited <= 1, "seed {seed}: {runs} runs, {waited} s");
        model.run(CALM, 300);
        assert_eq!(WORKS.map(|work| model.budget.put_off(work)), [Duration::ZERO; 4], "{seed}");
    }
}

#[test]
fn passes_lose_at_most_five_minutes_to_a_burst_and_then_make_them_up() {
    for (seed, seconds) in [(0, 30), (1, 200), (2, 2000)] {
        let (mut calm, mut busy) = (Model::new(seed), Model::new(seed));
        let lost = |calm: &Model, busy: &Model, work: Work| {
            let [all, done] = [calm, busy].map(|model| f64::from(model.steps[work as usize]));
            (1.0 - done / all) * calm.now.since(Time::default()).as_secs_f64()
        };
        calm.run(CALM, seconds);
        busy.run(Load { is_burst: true, merging: 0.1, comparing: 0.1 }, seconds);
        for work in [Work::CompareOld, Work::Scrub] {
            let lost = lost(&calm, &busy, work);
            assert!((10.0..330.0).contains(&lost), "{work:?} lost {lost} s of {seconds}");
        }
        [&mut calm, &mut busy].into_iter().for_each(|model| model.run(CALM, 400));
        for work in [Work::CompareOld, Work::Scrub] {
            let lost = lost(&calm, &busy, work);
            assert!(lost < 5.0 + f64::from(seconds) / 50.0, "{work:?} kept {lost} s of {seconds}");
        }
    }
}

#[test]
fn the_comparison_catches_up_during_a_long_burst_that_its_usual_share_can_follow() {
    let mut model = Model::new(0);
    model.run(Load { is_burst: true, merging: 0.08, comparing: 0.08 }, 60);
    assert!(model.uncompared.len() <= 1, "{} s are left", model.uncompared.len());
}

#[test]
fn the_comparison_stays_close_behind_a_long_burst_that_needs_more_than_its_usual_share() {
    let mut model = Model::new(0);
    model.run(Load { is_burst: true, merging: 0.08, comparing: 0.15 }, 120);
    assert!(model.uncompared.len() <= 6, "{} s are left", model.uncompared.len());
}

#[test]
fn a_cleanup_ends_in_a_burst_that_does_not() {
    let mut model = Model::new(0);
    model.cleanup = 60.0;
    model.run(Load { is_burst: true, merging: 0.05, comparing: 0.05 }, 1200);
    assert!(model.cleanup <= 0.0, "{} s of it are left", model.cleanup);
}
