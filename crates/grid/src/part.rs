//! Cuts a grid down to some of its feeders. The rest matters only as load on the sources.

use crate::{End, Grid, GridFile, InputError, Section, Source, Switch};
use std::collections::BTreeSet;

impl Grid {
    /// The grid of these feeders and those within `ties` ties of them, with the same ids.
    pub fn around(&self, feeders: impl IntoIterator<Item = usize>, ties: usize) -> Result<Grid, InputError> {
        let tied_to = |kept: &BTreeSet<usize>| -> Vec<usize> {
            kept.iter().flat_map(|&feeder| &self.feeders()[feeder].tied).copied().collect()
        };
        let mut kept = BTreeSet::from_iter(feeders);
        for _ in 0..ties {
            kept.extend(tied_to(&kept));
        }
        // A backup's normally-open breaker restores nothing, but the controllers know of it and it sways their plans.
        kept.extend(tied_to(&kept).into_iter().filter(|&other| self.feeders()[other].sections.is_empty()));
        let feeders = || kept.iter().map(|&feeder| &self.feeders()[feeder]);
        let is_inside = |&switch: &usize| self.feeders_of(switch).iter().all(|feeder| kept.contains(feeder));
        let sources: BTreeSet<usize> = feeders().map(|feeder| feeder.source).collect();
        let sections: BTreeSet<usize> = feeders().flat_map(|feeder| &feeder.sections).copied().collect();
        let switches: BTreeSet<usize> =
            feeders().flat_map(|feeder| &feeder.switches).copied().filter(is_inside).collect();
        let (sections, switches) = self.as_built(&sections, &switches);
        Grid::new(GridFile {
            name: self.file().name.clone(),
            sources: sources.into_iter().map(|source| self.less_the_others(source, &kept)).collect(),
            sections,
            switches,
            ..*self.file()
        })
    }

    /// These sections and switches with the parts and the manual switches that the controllers know them to have.
    fn as_built(
        &self,
        sections: &BTreeSet<usize>,
        switches: &BTreeSet<usize>,
    ) -> (Vec<Section>, Vec<Switch>) {
        let Some(built) = self.built() else {
            let sections = sections.iter().map(|&section| self.sections()[section].clone());
            return (sections.collect(), switches.iter().map(|&it| self.switches()[it].clone()).collect());
        };
        let is_kept = |part: usize| sections.contains(&built.sections[part]);
        let parts = built.grid.sections().iter().enumerate().filter(|&(part, _)| is_kept(part));
        let kept_switch = |(index, real): (usize, &Switch)| match built.switches[index] {
            None => {
                built.grid.ends(index).into_iter().filter_map(End::section).all(is_kept).then(|| real.clone())
            }
            // Its share of a manual switch's rating must not grow because other ties are left out.
            Some(folded) => switches.contains(&folded).then(|| {
                let Switch { rating_kw, export_kw, rating_assumed, .. } = self.switches()[folded];
                Switch { rating_kw, export_kw, rating_assumed, ..real.clone() }
            }),
        };
        let switches = built.grid.switches().iter().enumerate().filter_map(kept_switch);
        (parts.map(|(_, part)| part.clone()).collect(), switches.collect())
    }

    /// The source with only the capacity that the feeders left out don't use. One figure limits export too, so it
    /// is never less than the generation of those that are kept.
    fn less_the_others(&self, source: usize, kept: &BTreeSet<usize>) -> Source {
        let closed =
            self.members(End::Source(source)).iter().filter(|&&breaker| self.is_normally_closed(breaker));
        let others =
            closed.map(|&breaker| self.feeders_of(breaker)[0]).filter(|feeder| !kept.contains(feeder));
        let others_kw: f64 = others.map(|feeder| self.normal_flow(feeder).kw()).sum();
        let fed = kept.iter().map(|&feeder| &self.feeders()[feeder]).filter(|feeder| feeder.source == source);
        let sections = fed.flat_map(|feeder| &feeder.sections);
        let export_kw = sections.fold(0.0, |kw, &section| kw + self.sections()[section].der_kw);
        let source = self.sources()[source].clone();
        Source { capacity_kw: source.capacity_kw.map(|kw| (kw - others_kw).max(export_kw)), ..source }
    }
}
