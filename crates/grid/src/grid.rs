//! A grid that has passed every check, with its look-ups.

use crate::feeders::{Feeders, sorted_set};
use crate::normal::NormalLayout;
use crate::wiring::Wiring;
use crate::{
    Built, Comms, End, GridFile, InputError, Position, Section, Side, Source, Switch, fields, json, manual,
};
use std::path::Path;

/// A valid grid. Sources, sections and switches are named by their index in the file.
///
/// It is the grid that the controllers know. Where the file has manual switches, those are left out, and so are the sections
/// that they join to another. [`Grid::built`] has them all.
#[derive(Clone, Debug)]
pub struct Grid {
    pub(crate) file: GridFile,
    pub(crate) built: Option<Box<Built>>,
    wiring: Wiring,
    pub(crate) longest_dead_ms: f64,
    pub(crate) has_generation: bool,
    pub(crate) has_cold_load: bool,
    pub(crate) normal: NormalLayout,
    pub(crate) feeders: Feeders,
}

impl Grid {
    pub fn load(path: impl AsRef<Path>) -> Result<Grid, InputError> {
        let path = path.as_ref();
        let file = json::read(path, json::MAX_GRID_MIB).map_err(|mut error| {
            if path.is_file() && path.extension().is_some_and(|ending| !ending.eq_ignore_ascii_case("json")) {
                error.cause += ". If this is a network model, `larkspur import` makes a grid file of it";
            }
            error
        });
        Grid::new(file?).map_err(|error| error.in_file(path))
    }

    pub fn from_json(text: &str) -> Result<Grid, InputError> {
        Grid::new(json::parse(text)?)
    }

    pub fn new(file: GridFile) -> Result<Grid, InputError> {
        let grid = Grid::unfolded(file)?;
        if grid.switches().iter().any(|switch| switch.manual) { manual::fold(grid) } else { Ok(grid) }
    }

    pub(crate) fn unfolded(mut file: GridFile) -> Result<Grid, InputError> {
        fields::check(&file)?;
        fields::unsign_zeros(&mut file);
        let wiring = Wiring::new(&file)?;
        let longest_dead_ms =
            file.switches.iter().flat_map(|switch| &switch.reclose_ms).copied().fold(0.0, f64::max);
        let mut grid = Grid {
            has_cold_load: file.sections.iter().any(|section| file.cold_load_of(section).is_some()),
            has_generation: file.sections.iter().any(|section| section.der_kw > 0.0),
            file,
            built: None,
            wiring,
            longest_dead_ms,
            normal: NormalLayout::default(),
            feeders: Feeders::default(),
        };
        grid.normal = NormalLayout::solve(&grid)?;
        grid.feeders = Feeders::find(&grid);
        grid.check_domains()?;
        Ok(grid)
    }

    /// The file as it was given, with its manual switches.
    pub fn file(&self) -> &GridFile {
        self.built.as_ref().map_or(&self.file, |built| &built.grid.file)
    }

    pub fn into_file(self) -> GridFile {
        self.built.map_or(self.file, |built| built.grid.file)
    }

    /// None if the file has no manual switch.
    pub fn built(&self) -> Option<&Built> {
        self.built.as_deref()
    }

    pub fn manual_switch(&self, id: &str) -> Option<&Switch> {
        let built = &self.built()?.grid;
        Some(&built.switches()[built.switch_index(id)?]).filter(|switch| switch.manual)
    }

    /// The section with this id, or the one that manual switches have made it part of.
    pub fn section_holding(&self, id: &str) -> Option<usize> {
        match self.built() {
            Some(built) => Some(built.sections[built.grid.section_index(id)?]),
            None => self.section_index(id),
        }
    }

    pub fn sources(&self) -> &[Source] {
        &self.file.sources
    }

    pub fn sections(&self) -> &[Section] {
        &self.file.sections
    }

    pub fn switches(&self) -> &[Switch] {
        &self.file.switches
    }

    pub fn switch_index(&self, id: &str) -> Option<usize> {
        self.wiring.switch_by_id.get(id).copied()
    }

    pub fn section_index(&self, id: &str) -> Option<usize> {
        self.end(id)?.section()
    }

    pub fn source_index(&self, id: &str) -> Option<usize> {
        self.end(id)?.source()
    }

    /// The source or section with this id.
    pub fn end(&self, id: &str) -> Option<End> {
        self.wiring.end_by_id.get(id).copied()
    }

    pub fn end_id(&self, end: End) -> &str {
        self.file.end_id(end)
    }

    /// In the order of the file's `ends`, so a [`Side`] indexes it.
    pub fn ends(&self, switch: usize) -> [End; 2] {
        self.wiring.ends[switch]
    }

    /// The side of `switch` that is at `end`, which must be one of its ends.
    pub fn side_at(&self, switch: usize, end: End) -> Side {
        if self.ends(switch)[Side::A] == end { Side::A } else { Side::B }
    }

    /// What lies across `switch` from `end`, which must be one of its ends.
    pub fn across(&self, switch: usize, end: End) -> End {
        self.ends(switch)[self.side_at(switch, end).other()]
    }

    /// The switches on a section's boundary, or a source's breakers, in the file's order.
    pub fn members(&self, end: End) -> &[usize] {
        self.wiring.members(end)
    }

    /// The switches that share a section or a source with this one, each once and in the file's order.
    pub fn neighbours(&self, switch: usize) -> Vec<usize> {
        let members = self.ends(switch).into_iter().flat_map(|end| self.members(end));
        sorted_set(members.copied().filter(|&other| other != switch))
    }

    pub fn reach(&self, switch: usize) -> u8 {
        self.switches()[switch].reach.unwrap_or(self.file().reach)
    }

    /// The neighbours' neighbours that it can also talk to, if both radios reach that far, in the file's order.
    pub fn second_hops(&self, switch: usize) -> Vec<usize> {
        let between = if self.reach(switch) >= 2 { self.neighbours(switch) } else { Vec::new() };
        let beyond = between.into_iter().flat_map(|neighbour| self.neighbours(neighbour));
        let reaching = beyond.filter(|&other| self.reach(other) >= 2);
        sorted_set(reaching.filter(|&other| other != switch && !self.are_neighbours(switch, other)))
    }

    pub fn are_neighbours(&self, a: usize, b: usize) -> bool {
        a != b && self.ends(a).iter().any(|end| self.ends(b).contains(end))
    }

    pub fn is_normally_closed(&self, switch: usize) -> bool {
        self.switches()[switch].normal == Position::Closed
    }

    pub fn operate_ms(&self, switch: usize) -> f64 {
        let switch = &self.switches()[switch];
        switch.operate_ms.unwrap_or(switch.kind.default_operate_ms())
    }

    /// The dead times that pass before its protection locks out, in all.
    pub fn dead_times_ms(&self, switch: usize) -> f64 {
        self.switches()[switch].reclose_ms.iter().fold(0.0, |sum, dead_ms| sum + dead_ms)
    }

    /// The most by which reclosing and slow flags can put off a fault's deadlines. Looks at every switch.
    pub fn longest_wait_ms(&self) -> f64 {
        let dead_times = (0..self.switches().len()).map(|switch| self.dead_times_ms(switch));
        dead_times.fold(0.0, f64::max)
            + self.switches().iter().map(|switch| switch.flag_ms).fold(0.0, f64::max)
    }

    pub fn comms(&self, switch: usize) -> Comms {
        let switch = &self.switches()[switch];
        switch.comms.unwrap_or(switch.kind.default_comms())
    }

    /// The medium of the link between two neighbours.
    pub fn link_comms(&self, a: usize, b: usize) -> Comms {
        self.comms(a).link(self.comms(b))
    }

    /// The ids of the sources whose capacity the import guessed, and of the switches whose rating it did.
    pub fn assumed_ratings(&self) -> impl Iterator<Item = &str> {
        let sources =
            self.sources().iter().filter(|source| source.capacity_assumed).map(|source| &*source.id);
        sources.chain(self.switches().iter().filter(|switch| switch.rating_assumed).map(|switch| &*switch.id))
    }

    /// Without impedances, flows have no losses and every voltage is its source's. Looks at every switch.
    pub fn has_impedances(&self) -> bool {
        self.switches().iter().any(|switch| switch.r_ohm > 0.0 || switch.x_ohm > 0.0 || switch.ratio != 1.0)
    }
}
