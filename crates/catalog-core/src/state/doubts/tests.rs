use std::iter::zip;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use uuid::Uuid;

use super::*;

const TIP: u64 = 100;

/// Imports of one chain, which reach its tip unless they are given other `ends`.
struct World {
    ledger: Ledger,
    versions: Vec<u64>,
    ends: Vec<u64>,
    /// Hashes compare two that both have them.
    has_hashes: Vec<bool>,
}

fn id(at: usize) -> TableId {
    TableId(Uuid::from_u128(at as u128))
}

impl World {
    fn new(has_hashes: Vec<bool>) -> Self {
        let ledger = Ledger((0..has_hashes.len()).map(|it| (id(it), Doubts::default())).collect());
        let (versions, ends) = (vec![1; has_hashes.len()], vec![TIP; has_hashes.len()]);
        Self { ledger, versions, ends, has_hashes }
    }

    fn import(&mut self, at: usize, from: u64, is_reorg: bool) {
        let others = zip(&self.versions, &self.has_hashes).enumerate();
        let others = others.filter(|it| it.0 != at && !(*it.1.1 && self.has_hashes[at]));
        let neighbours = Vec::from_iter(others.map(|(other, (version, _))| Neighbour {
            import: id(other),
            version: TableVersion(*version),
            end: self.ends[other],
            is_disputed: false,
        }));
        let (blocks, until) = (onwards(from), self.ends[at]);
        let from = Some(from);
        self.renew(
            at,
            &Renewal { blocks, from, until, is_reorg, neighbours, ..Renewal::default() },
        );
    }

    fn append(&mut self, at: usize, end: u64, is_named: bool) {
        let start = std::mem::replace(&mut self.ends[at], end);
        let blocks = between(if is_named { start } else { end }, end);
        self.renew(at, &Renewal { blocks, ..Renewal::default() });
    }

    fn renew(&mut self, at: usize, renewal: &Renewal) {
        self.versions[at] += 1;
        self.ledger.renew((id(at), TableVersion(self.versions[at])), self.ends[at], renewal);
    }

    fn open(&mut self, at: usize) -> BlockSet {
        self.ledger.of(id(at)).iter().fold(BlockSet::default(), |all, it| all.union(&it.open()))
    }

    fn restore(&mut self, at: usize) {
        let earlier = TableVersion(self.versions[at] - 1);
        self.versions[at] += 1;
        let now = self.versions.iter().enumerate();
        let now = now.map(|(at, it)| (id(at), (TableVersion(*it), self.ends[at])));
        self.ledger.restore((id(at), earlier), &now.collect());
    }

    /// What a join of any two would ask for: the import, and its `--from-block`.
    fn hints(&self) -> Vec<(usize, u64)> {
        let each = self.ledger.0.values().enumerate().flat_map(|(at, doubts)| {
            let open = doubts.iter().filter(|it| !it.open().is_empty());
            let lowest = open.map(|it| (it.taken_by.0, it.from())).into_grouping_map().min();
            lowest.into_values().map(move |from| (at, from))
        });
        each.sorted().dedup().collect()
    }
}

#[test]
fn the_block_number_names_the_reorg() {
    let (changes, same) = (true, false);
    for (imports, hints) in [
        (&[(0, 90, changes)][..], &[(1, 90)][..]),
        (&[(0, 90, same)], &[]),
        (&[(0, 90, changes), (1, 90, changes)], &[]),
        (&[(0, 90, changes), (1, 90, same)], &[]),
        (&[(0, 90, changes), (1, 80, same)], &[]),
        (&[(0, 90, changes), (1, 80, changes)], &[(0, 80)]),
        (&[(0, 90, changes), (1, 95, same)], &[(1, 90)]),
        (&[(0, 90, changes), (1, 95, changes)], &[(0, 95), (1, 90)]),
        // The reorg may have come between the two extractions.
        (&[(1, 90, same), (0, 90, changes)], &[(1, 90)]),
        (&[(0, 90, changes), (1, 90, changes), (1, 90, changes)], &[(0, 90)]),
    ] {
        let mut world = World::new(vec![false; 2]);
        imports.iter().for_each(|it| world.import(it.0, it.1, it.2));
        assert_eq!(world.hints(), hints, "{imports:?}");
    }
}

#[test]
fn blocks_that_come_after_a_reorg_are_in_doubt_unless_they_are_named() {
    let (named, plain) = (true, false);
    for (had, appends, (start, end)) in [
        (80, &[(90, plain)][..], (0, 0)),
        (80, &[(91, plain)], (90, 91)),
        (90, &[(100, plain), (120, plain)], (90, 120)),
        (95, &[(120, plain)], (90, 120)),
        (80, &[(85, named), (100, plain)], (90, 100)),
        (80, &[(95, named), (120, plain)], (95, 120)),
        (80, &[(95, named), (100, named), (120, plain)], (0, 0)),
    ] {
        for reorgs in [1, 2 * MAX_DOUBTS] {
            let mut world = World::new(vec![false; 2]);
            world.ends[1] = had;
            (0..reorgs).for_each(|_| world.import(0, 90, true));
            appends.iter().for_each(|it| world.append(1, it.0, it.1));
            assert_eq!(world.open(1), between(start, end), "{had} {appends:?}");
        }
    }
}

#[test]
fn a_short_import_takes_a_reorg_only_by_its_block() {
    for (from, open) in [(90, between(0, 0)), (70, between(90, TIP))] {
        let mut world = World::new(vec![false; 3]);
        world.ends[2] = 80;
        (0..2).for_each(|it| world.import(it, 90, true));
        world.import(2, from, false);
        world.append(2, TIP, false);
        assert!(world.ledger.of(id(2)).iter().map(Doubt::open).eq([open.clone(), open]));
    }
}

#[test]
fn a_restore_that_brings_blocks_back_or_leaves_room_for_them_keeps_the_doubt() {
    let mut world = World::new(vec![false; 2]);
    world.ends[1] = 80;
    world.import(1, 80, false);
    world.import(0, 90, true);
    world.ends[1] = TIP;
    world.restore(1);
    assert_eq!(world.open(1), between(90, TIP));

    let mut world = World::new(vec![false; 2]);
    world.ends[1] = 80;
    world.import(0, 90, true);
    world.append(1, TIP, true);
    world.ends[0] = 90;
    world.restore(0);
    world.append(0, TIP, false);
    assert_eq!(world.hints(), [(0, 90)]);
}

#[test]
fn a_restore_leaves_the_import_in_doubt_whichever_came_first() {
    for at in 0..3 {
        let mut world = World::new(vec![false; 3]);
        (0..3).for_each(|it| world.import(it, 90, true));
        assert_eq!(world.hints(), []);
        world.restore(at);
        assert_eq!(world.hints(), [(at, 90)]);
    }
}

#[test]
fn an_import_that_never_follows_keeps_a_bounded_record_and_its_first_doubt() {
    let mut world = World::new(vec![false; 2]);
    (10..TIP).for_each(|from| world.import(0, from, true));
    assert_eq!((world.ledger.of(id(1)).0.len(), world.hints()), (MAX_DOUBTS, vec![(1, 10)]));
    world.import(1, 10, true);
    assert_eq!(world.hints(), []);
}

/// Every import changes rows, as it does with a stamp that nobody has declared.
#[test]
fn whoever_follows_the_hints_gets_out_in_any_order() {
    for seed in 0..5000 {
        let mut chance = ChaCha8Rng::seed_from_u64(seed);
        let count = chance.random_range(2..=5);
        let mut world = World::new((0..count).map(|_| chance.random_bool(0.3)).collect());
        for _ in 0..chance.random_range(1..12) {
            let at = chance.random_range(0..count);
            world.import(at, chance.random_range(90..94), chance.random_bool(0.8));
            if chance.random_bool(0.1) {
                world.restore(at);
            }
        }
        let mut followed = Vec::new();
        while let hints @ [_, ..] = &world.hints()[..] {
            let (at, from) = hints[chance.random_range(0..hints.len())];
            followed.push((at, from));
            assert!(followed.len() <= 8 * count, "seed {seed}: {followed:?}");
            world.import(at, from, true);
        }
    }
}
