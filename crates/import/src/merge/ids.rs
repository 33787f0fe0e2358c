//! Gives each thing in the grid an id of its own. An id is a controller's identity, so it must not depend on the
//! order of the model's file.

use crate::Report;
use std::collections::HashMap;

#[derive(Default)]
pub struct Ids {
    namesakes: HashMap<String, usize>,
    given: HashMap<String, usize>,
}

impl Ids {
    pub fn among<'a>(names: impl Iterator<Item = &'a str>) -> Ids {
        let mut ids = Ids::default();
        names.for_each(|name| *ids.namesakes.entry(name.into()).or_default() += 1);
        ids
    }

    /// Things of one name are told apart by their keys in the model.
    pub fn unique(&mut self, name: &str, key: &str, report: &mut Report) -> String {
        let is_shared = self.namesakes.get(name).is_some_and(|&count| count > 1) && !key.is_empty();
        let id = self.numbered(if is_shared { format!("{name} ({key})") } else { name.into() });
        if id != name {
            report.assume("These share a name with another, and were renamed:").items.push(id.clone());
        }
        id
    }

    fn numbered(&mut self, id: String) -> String {
        let count = *self.given.entry(id.clone()).and_modify(|count| *count += 1).or_insert(1);
        if count == 1 { id } else { self.numbered(format!("{id} ({count})")) }
    }
}
