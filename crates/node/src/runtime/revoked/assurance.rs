//! Whether a controller that has started can be sure that it has missed no revocation.
//!
//! A neighbour with the same list shows nothing if it was down too. So assurance begins only at the administrator, or at a
//! breaker whose whole feeder has merged its lists. It spreads from neighbour to neighbour, and lasts until the next start.

use larkspur_files::codec::CHECKSUM_BYTES;
use larkspur_grid::walk::normal_feeders;
use larkspur_grid::{Reason, Side, Slice};
use larkspur_mesh::Refusal;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Standing {
    Started,
    /// It has the list of each neighbour, and each switch that it feeds in the normal layout says the same.
    Gathered,
    Sure,
}

/// Of a whole list, with the entries that its holder can't prove and so can't pass on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub digest: [u8; CHECKSUM_BYTES],
    pub length: usize,
}

/// What a controller says of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Word {
    pub standing: Standing,
    pub list: Summary,
}

struct Witness {
    id: String,
    is_below: bool,
    /// Its last answer to this life, once neither had anything more to pass on.
    word: Option<Word>,
    /// The administrator has borne this controller's list out, since the neighbour showed that one.
    overruled: Option<Summary>,
}

pub struct Assurance {
    standing: Standing,
    list: Summary,
    heads_feeder: bool,
    /// In the order of the slice's neighbours.
    witnesses: Vec<Witness>,
}

impl Assurance {
    pub fn new() -> Self {
        Self {
            standing: Standing::Started,
            list: Summary::default(),
            heads_feeder: false,
            witnesses: Vec::new(),
        }
    }

    /// Call it at the start, and with each folder that is taken.
    pub fn follow_slice(&mut self, slice: &Slice) {
        let feeders = normal_feeders(&slice.domain);
        let feeder_at = |side: Side| feeders[usize::from(slice.edge().ends[side])];
        let fed = Side::BOTH.into_iter().find(|&side| feeder_at(side) == Some(slice.own));
        self.heads_feeder = fed.is_some_and(|fed| feeder_at(fed.other()).is_none());
        let earlier = std::mem::take(&mut self.witnesses);
        for neighbour in &slice.neighbours {
            let known = earlier.iter().find(|it| it.id == neighbour.id);
            self.witnesses.push(Witness {
                id: neighbour.id.clone(),
                is_below: fed.is_some_and(|fed| neighbour.shares[fed]),
                word: known.and_then(|it| it.word),
                overruled: known.and_then(|it| it.overruled),
            });
        }
        self.weigh();
    }

    pub fn follow_list(&mut self, list: Summary) {
        self.list = list;
        self.weigh();
    }

    /// The administrator has the same list, or the fleet has no keys.
    pub fn settle(&mut self) {
        self.standing = Standing::Sure;
        self.witnesses.iter_mut().for_each(|it| it.overruled = it.word.map(|word| word.list));
    }

    /// None takes back what a stolen computer has said.
    pub fn hear(&mut self, neighbour: usize, word: Option<Word>) {
        if let Some(witness) = self.witnesses.get_mut(neighbour) {
            witness.word = word;
            self.weigh();
        }
    }

    fn weigh(&mut self) {
        let is_vouched_for = self.witnesses.iter().any(|it| self.standing_of(it) == Some(Standing::Sure));
        let has_gathered = self.witnesses.iter().all(|it| self.has_enough_of(it));
        let is_whole = has_gathered && (self.heads_feeder || self.witnesses.is_empty());
        if is_vouched_for || is_whole {
            self.standing = Standing::Sure;
        } else if has_gathered {
            self.standing = self.standing.max(Standing::Gathered);
        }
    }

    /// None unless it has answered with the same list.
    fn standing_of(&self, witness: &Witness) -> Option<Standing> {
        witness.word.filter(|word| word.list == self.list).map(|word| word.standing)
    }

    fn has_enough_of(&self, witness: &Witness) -> bool {
        let needed = if witness.is_below { Standing::Gathered } else { Standing::Started };
        self.standing_of(witness) >= Some(needed)
    }

    /// A neighbour whose list is another and no shorter has an entry that this one lacks, and can't be given.
    fn better_informed(&self) -> Option<&Witness> {
        let has_more = |list: Summary| list != self.list && list.length >= self.list.length;
        self.witnesses
            .iter()
            .find(|it| it.word.is_some_and(|word| has_more(word.list) && it.overruled != Some(word.list)))
    }

    pub fn word(&self) -> Word {
        let standing = if self.better_informed().is_some() { Standing::Started } else { self.standing };
        Word { standing, list: self.list }
    }

    /// Whether an answer that bore this word would tell it something.
    pub fn is_news(&self, neighbour: usize, word: Word) -> bool {
        let Some(witness) = self.witnesses.get(neighbour) else { return false };
        witness.word != Some(word) && (self.standing != Standing::Sure || word.list != self.list)
    }

    /// The neighbour has said that it is not sure.
    pub fn waits_at(&self, neighbour: usize) -> bool {
        self.witnesses.get(neighbour).and_then(|it| it.word).is_some_and(|it| it.standing != Standing::Sure)
    }

    /// Why it takes no order from a key, if it doesn't.
    pub fn objection(&self) -> Option<Refusal> {
        let (reason, cause) = if let Some(Witness { id, .. }) = self.better_informed() {
            (Reason::Unsafe, format!("The controller of {id} has a revocation that this one can't check"))
        } else if self.standing == Standing::Sure {
            return None;
        } else if let Some(Witness { id, .. }) = self.witnesses.iter().find(|it| it.word.is_none()) {
            let cause = format!(
                "The controller of {id} does not answer. Since its start, this one has heard none that knows the revocations"
            );
            (Reason::Unreachable, cause)
        } else {
            let cause = "Since its start, this controller has heard neither its whole feeder nor any controller that knows \
                         the revocations";
            (Reason::Unreachable, cause.into())
        };
        let detail = format!(
            "{cause}, so it can't tell whether this key is revoked. The administrator can give the order, or `keys push`."
        );
        Some(Refusal { reason, detail })
    }
}
