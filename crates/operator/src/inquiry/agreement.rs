//! Whether the controllers of a domain show the same layout.

use super::{Console, text};
use crate::Error;
use crate::{Answer, Contact, Request, ViewAnswer};
use larkspur_grid::Edge;
use larkspur_mesh::Entry;
use serde::Serialize;
use std::fmt;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Agreement {
    pub domain_of: String,
    /// Every controller answered, and shows each switch as its owner does.
    pub agrees: bool,
    pub answered: usize,
    /// Controllers that didn't answer.
    pub silent: Vec<String>,
    pub differences: Vec<Difference>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Difference {
    pub switch: String,
    /// The newest record that anyone shows.
    pub newest: Option<Entry>,
    pub by: String,
    pub shows: Option<Entry>,
}

impl Console {
    pub fn agreement(&mut self, contact: &Contact) -> Result<Agreement, Error> {
        let slice = self.client.slice(contact)?;
        let mut edges: Vec<&Edge> = slice.domain.edges.iter().collect();
        edges.sort_by_key(|edge| &edge.id);
        let contacts: Vec<&Contact> = edges.iter().filter_map(|edge| self.roster.find(&edge.id)).collect();
        if let Some(edge) = edges.iter().find(|edge| self.roster.find(&edge.id).is_none()) {
            return Err(Error::Invalid(format!(
                "agreement needs every controller of the domain, and {:?} is not within reach from here; ask from the \
                 fleet's directory",
                edge.id
            )));
        }
        let answers = contacts.iter().zip(self.client.ask_all(&contacts, Request::View));
        let views: Vec<(&String, ViewAnswer)> = answers
            .filter_map(
                |(contact, answer)| {
                    if let Answer::View(view) = answer? { Some((&contact.id, view)) } else { None }
                },
            )
            .collect();
        let unheard =
            edges.iter().filter(|edge| views.binary_search_by_key(&&edge.id, |(id, _)| id).is_err());
        let silent: Vec<String> = unheard.map(|edge| edge.id.clone()).collect();
        let differences: Vec<Difference> = edges.iter().flat_map(|edge| differences(edge, &views)).collect();
        let agrees = silent.is_empty() && differences.is_empty();
        Ok(Agreement { domain_of: contact.id.clone(), agrees, answered: views.len(), silent, differences })
    }
}

fn differences(edge: &Edge, views: &[(&String, ViewAnswer)]) -> Vec<Difference> {
    let shown = || views.iter().filter_map(|(by, view)| Some((*by, view.of(edge.key)?)));
    let newest = shown().filter_map(|(_, entry)| entry).max_by_key(|entry| entry.version);
    let behind = shown().filter(|(_, shows)| shows.is_none() || *shows != newest);
    behind.map(|(by, shows)| Difference { switch: edge.id.clone(), newest, by: by.clone(), shows }).collect()
}

impl fmt::Display for Agreement {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (owner, answered) = (text::plain(&self.domain_of), self.answered);
        if self.agrees {
            return writeln!(f, "All {answered} controllers in the domain of {owner} agree.");
        }
        let verdict = if self.differences.is_empty() { "agree" } else { "don't agree" };
        writeln!(f, "The {answered} controllers that answered in the domain of {owner} {verdict}.")?;
        if !self.silent.is_empty() {
            writeln!(f, "No answer came from {}.", text::list(&self.silent))?;
        }
        for group in
            self.differences.chunk_by(|one, other| (&one.switch, one.shows) == (&other.switch, other.shows))
        {
            let Difference { switch, newest, shows, .. } = &group[0];
            let by: Vec<String> = group.iter().map(|difference| difference.by.clone()).collect();
            let (switch, newest, shows) = (text::plain(switch), text::entry(*newest), text::entry(*shows));
            writeln!(f, "{switch} is {newest}, and is shown as {shows} by {}.", text::list(&by))?;
        }
        Ok(())
    }
}
