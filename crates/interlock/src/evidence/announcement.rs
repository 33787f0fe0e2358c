//! What a member has told the operators of a fault in one section.
//!
//! Only whole, watched evidence locates a fault, and anything less is a suspect. Either is told only once the driver has
//! saved it, and blocks every close into the section until it has been taken back.

use crate::request::Output;
use larkspur_grid::Side;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Finding {
    Suspect,
    Located,
}

/// A finding, and the count of voltage changes that names its outage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Dated {
    outage: u32,
    finding: Finding,
}

#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Announcement {
    /// The driver's copy of the memo says that a finding stands.
    is_saved: bool,
    untold: Option<Dated>,
    told: Option<Dated>,
    /// Operators may have heard of a fault, in this life or an earlier one, so they are told when that ends.
    is_end_news: bool,
    /// The finding stands only for a record that was lost, and not for any current.
    is_presumed: bool,
}

impl Announcement {
    /// A finding of an earlier life stands in the driver's memo.
    pub fn recall(&mut self, is_presumed: bool) {
        (self.is_presumed, self.is_end_news) = (is_presumed, !is_presumed);
    }

    pub fn note_saved(&mut self, is_saved: bool) {
        self.is_saved = is_saved;
    }

    /// Within one outage a suspect can be borne out, but a verdict is never told again as a suspect.
    pub fn is_news(&self, outage: u32, finding: Finding) -> bool {
        self.untold.or(self.told).is_none_or(|last| last.outage != outage || last.finding < finding)
    }

    /// The caller latches it.
    pub fn find(&mut self, outage: u32, finding: Finding, is_presumed: bool) {
        assert!(self.is_news(outage, finding), "a finding is made twice");
        self.untold = Some(Dated { outage, finding });
        self.is_presumed = is_presumed && !self.is_end_news;
    }

    /// A finding that is saved only after its outage has ended is out of date, and is not told.
    pub fn tell(&mut self, side: Side, outage: u32) -> Option<Output> {
        let found = self.untold.take_if(|_| self.is_saved).filter(|found| found.outage == outage)?;
        self.told = Some(found);
        // A suspect may have been healthy all along, and then has nothing to be cleared of.
        self.is_end_news |= found.finding == Finding::Located && !self.is_presumed;
        Some(match found.finding {
            Finding::Suspect => Output::Suspected(side),
            Finding::Located => Output::Located(side),
        })
    }

    /// A crew's report is answered, whatever had been told.
    pub fn hear_of_repair(&mut self) {
        self.is_end_news = true;
    }

    /// The current has been shown to have passed through, so a suspect that an earlier life named had nothing to repair.
    pub fn acquit_suspect(&mut self) {
        self.is_end_news &= self.told.is_none_or(|told| told.finding == Finding::Located);
    }

    pub fn take_back(&mut self, side: Side) -> Option<Output> {
        let ended =
            std::mem::replace(self, Announcement { is_saved: self.is_saved, ..Announcement::default() });
        ended.is_end_news.then_some(Output::Cleared(side))
    }
}
