//! Whatever is done to the grid file, each piece of line stays among the same switches and pieces, or is tagged.

use crate::address;
use larkspur_admin::Fleet;
use larkspur_admin::provision::provision;
use larkspur_grid::{Grid, GridFile, Kind, Position, Section, Source, Switch};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeSet;
use std::path::Path;

const TRUNK: usize = 6;
const BRANCHES: usize = 2;

/// The real line. A piece and a pole each keep their index in the file, whatever they are called.
#[derive(Clone)]
struct Line(GridFile);

impl Line {
    /// A trunk between two sources, with branches that two manual switches can pass from one piece of it to another.
    fn new(branches: [[usize; 2]; BRANCHES]) -> Line {
        let mut file = GridFile::new("line");
        let piece = |index: usize| format!("p{index}");
        file.sections.extend((0..TRUNK + BRANCHES).map(|index| Section::new(piece(index), 10.0)));
        for (branch, ends) in (TRUNK..).zip(branches) {
            for (end, normal) in ends.into_iter().zip([Position::Closed, Position::Open]) {
                let switch = Switch::new(
                    format!("M{branch}-{end}"),
                    [piece(end), piece(branch)],
                    Kind::Switch,
                    normal,
                );
                file.switches.push(Switch { manual: true, ..switch });
            }
        }
        for index in 1..TRUNK {
            let normal = if index == TRUNK - 1 { Position::Open } else { Position::Closed };
            file.switches.push(Switch::new(
                format!("W{index}"),
                [index - 1, index].map(piece),
                Kind::Switch,
                normal,
            ));
        }
        for (source, head) in [("North", 0), ("South", TRUNK - 1)] {
            file.sources.push(Source::new(source));
            let ends = [source.to_owned(), piece(head)];
            let breaker = Switch::new(format!("B{source}"), ends, Kind::Breaker, Position::Closed);
            file.switches.push(Switch { rating_kw: Some(1000.0), ..breaker });
        }
        Line(file)
    }

    fn rename(&mut self, piece: usize) {
        let old = self.0.sections[piece].id.clone();
        let ends = self.0.switches.iter_mut().flat_map(|switch| &mut switch.ends);
        ends.chain([&mut self.0.sections[piece].id]).filter(|id| **id == old).for_each(|id| id.push('x'));
    }

    fn pass_on(&mut self, branch: usize) {
        let [a, b] = [0, 1].map(|at| self.0.switches[2 * branch + at].normal);
        (self.0.switches[2 * branch].normal, self.0.switches[2 * branch + 1].normal) = (b, a);
    }

    fn edit(&mut self, rng: &mut ChaCha8Rng) {
        let on_trunk = 2 * BRANCHES + rng.random_range(0..TRUNK - 1);
        match rng.random_range(0..5) {
            0 => self.rename(rng.random_range(0..TRUNK)),
            1 => self.rename(TRUNK + rng.random_range(0..BRANCHES)),
            2 => self.pass_on(rng.random_range(0..BRANCHES)),
            3 => self.0.switches[on_trunk].manual ^= true,
            _ => self.0.switches[on_trunk].ends.reverse(),
        }
    }

    fn grid(&self) -> Grid {
        Grid::new(self.0.clone()).unwrap()
    }

    /// For each piece, the id of the section that the controllers take it to be part of.
    fn sections(&self) -> Vec<String> {
        let grid = self.grid();
        self.0
            .sections
            .iter()
            .map(|it| grid.sections()[grid.section_holding(&it.id).unwrap()].id.clone())
            .collect()
    }

    /// Each pole that has a controller, with each piece beside it.
    fn controllers(&self) -> BTreeSet<(usize, usize)> {
        let mut all = BTreeSet::new();
        for (pole, switch) in self.0.switches.iter().enumerate().filter(|(_, it)| !it.manual) {
            let beside =
                (0..self.0.sections.len()).filter(|&it| switch.ends.contains(&self.0.sections[it].id));
            all.extend(beside.map(|piece| (pole, piece)));
        }
        all
    }

    /// Returns the sections that are to be tagged.
    fn provision(&self, fleet: &Path) -> BTreeSet<String> {
        self.try_provision(fleet).unwrap()
    }

    fn try_provision(&self, fleet: &Path) -> Result<BTreeSet<String>, larkspur_admin::Error> {
        let poles =
            self.0.switches.iter().rev().enumerate().filter(|(_, it)| !it.manual).map(|(pole, _)| pole);
        let (addresses, fleet) = (Vec::from_iter(poles.map(address)), Fleet::make_and_lock(fleet).unwrap());
        let rollout = provision(&Default::default(), None, &self.grid(), &addresses, &fleet, |_| true)?;
        Ok(rollout.steps.into_iter().flat_map(|step| step.tags).collect())
    }
}

impl std::fmt::Display for Line {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.switches.iter().try_for_each(|Switch { id, ends: [a, b], normal, manual, .. }| {
            write!(f, "{a}-{b} {id} {normal:?}{}; ", if *manual { " manual" } else { "" })
        })
    }
}

/// The real pieces of this one's section, and the poles round it.
fn surroundings(piece: usize, line: &Line) -> (Vec<usize>, Vec<usize>) {
    let sections = line.sections();
    let pieces = Vec::from_iter((0..sections.len()).filter(|&it| sections[it] == sections[piece]));
    let poles = line.controllers().into_iter().filter(|(_, at)| pieces.contains(at)).map(|(pole, _)| pole);
    (pieces.clone(), poles.collect())
}

fn ids<const N: usize>(ids: [&str; N]) -> BTreeSet<String> {
    ids.map(String::from).into()
}

#[test]
fn a_piece_that_moves_has_both_sections_tagged_and_new_figures_or_swapped_ends_tag_nothing() {
    let (mut line, fleet) = (Line::new([[0, 2], [1, 3]]), tempfile::tempdir().unwrap());
    line.provision(fleet.path());
    line.0.sections[0].load_kw += 1.0;
    line.0.switches.iter_mut().for_each(|switch| switch.ends.reverse());
    assert_eq!(line.provision(fleet.path()), ids([]));
    line.pass_on(0);
    assert_eq!(line.provision(fleet.path()), ids(["p0", "p2"]));
}

#[test]
fn no_edits_leave_a_piece_untagged_among_other_switches_or_pieces() {
    let seeds = std::env::var("LARKSPUR_LINE_SEEDS").map_or(40, |seeds| seeds.parse().unwrap());
    let mut changed = 0;
    for seed in 0..seeds {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut line = Line::new([(); BRANCHES].map(|()| {
            let from = rng.random_range(0..TRUNK);
            [from, (from + rng.random_range(1..TRUNK)) % TRUNK]
        }));
        let fleet = tempfile::tempdir().unwrap();
        line.provision(fleet.path());
        for revision in 0..4 {
            let old = line.clone();
            (0..rng.random_range(1..6)).for_each(|_| line.edit(&mut rng));
            let (tagged, sections) = (line.provision(fleet.path()), line.sections());
            for piece in
                (0..sections.len()).filter(|&piece| surroundings(piece, &old) != surroundings(piece, &line))
            {
                assert!(
                    tagged.contains(&sections[piece]),
                    "seed {seed}, revision {revision}, piece {piece}:\n{old}\n{line}"
                );
                changed += 1;
            }
        }
    }
    assert!(changed > seeds);
}

#[test]
fn a_piece_that_is_written_into_another_section_or_cut_from_one_has_its_new_section_tagged() {
    let (whole, fleet) = (Line::new([[0, 2], [1, 3]]), tempfile::tempdir().unwrap());
    let mut without = whole.clone();
    without.0.sections.remove(TRUNK);
    without.0.switches.drain(..2);
    whole.provision(fleet.path());
    assert_eq!(without.provision(fleet.path()), ids(["p0", "p2"]));
    let mut jumpered = whole;
    jumpered.pass_on(0);
    assert_eq!(jumpered.provision(fleet.path()), ids(["p0", "p2"]));
}

#[test]
fn a_deleted_piece_has_the_section_across_its_open_switch_tagged_though_that_keeps_its_id() {
    for is_renamed in [false, true] {
        let (mut line, fleet) = (Line::new([[0, 2], [1, 3]]), tempfile::tempdir().unwrap());
        line.provision(fleet.path());
        line.0.sections.remove(TRUNK);
        line.0.switches.remove(0);
        line.0.switches[0].ends[1] = "p0".into();
        if is_renamed {
            line.rename(0);
        }
        assert_eq!(
            line.provision(fleet.path()),
            ids([if is_renamed { "p0x" } else { "p0" }, "p2"]),
            "{line}"
        );
    }
}

#[test]
fn a_piece_that_gives_its_name_to_its_new_section_has_that_tagged_though_its_old_one_is_renamed() {
    let (mut line, fleet) = (Line::new([[0, 2], [1, 3]]), tempfile::tempdir().unwrap());
    line.provision(fleet.path());
    line.0.sections.remove(2);
    line.0.switches.remove(0);
    let ends = line.0.switches.iter_mut().flat_map(|switch| &mut switch.ends);
    ends.filter(|id| *id == "p2").for_each(|id| *id = "p6".into());
    line.0.switches[0].ends[0] = "p0".into();
    line.rename(0);
    assert!(line.provision(fleet.path()).contains("p6"), "{line}");
}

#[test]
fn a_spur_that_is_written_into_another_section_has_that_tagged() {
    for keeps_open_switch in [false, true] {
        let (mut line, fleet) = (Line::new([[0, 2], [1, 3]]), tempfile::tempdir().unwrap());
        // As the last in the file, it leaves the other addresses as they are when it goes.
        let head = line.0.switches.remove(0);
        line.0.switches.push(Switch { manual: false, ..head });
        line.provision(fleet.path());
        line.0.sections.remove(TRUNK);
        line.0.switches.pop();
        line.0.switches[0].ends[1] = "p0".into();
        if !keeps_open_switch {
            line.0.switches.remove(0);
        }
        assert_eq!(line.provision(fleet.path()), ids(["p0", "p2"]), "{line}");
    }
}

#[test]
fn a_record_of_the_last_grid_that_is_lost_or_spoilt_stops_a_provisioning() {
    let (line, folder) = (Line::new([[0, 2], [1, 3]]), tempfile::tempdir().unwrap());
    line.provision(folder.path());
    let record = folder.path().join("fleet.grid.json");
    let kept = std::fs::read(&record).unwrap();
    std::fs::write(&record, "{}").unwrap();
    assert!(line.try_provision(folder.path()).unwrap_err().to_string().contains("nothing was written"));
    std::fs::remove_file(&record).unwrap();
    assert!(line.try_provision(folder.path()).unwrap_err().to_string().contains("nothing was written"));
    std::fs::write(&record, kept).unwrap();
    assert_eq!(line.provision(folder.path()), BTreeSet::new());
}
