//! A script may give a variable one value after another, but the library works out arithmetic only at the end. So
//! each value gets a name of its own.

use std::collections::HashMap;

#[derive(Default)]
pub struct Variables {
    /// How many values each has had, by its name in lower case.
    counts: HashMap<String, usize>,
}

fn ends_a_name(c: char) -> bool {
    c.is_whitespace() || ",=|.^()[]{}\"'!".contains(c)
}

/// `!` and `//` start one, outside a quoted value.
fn without_comment(statement: &str) -> &str {
    let (mut closer, mut starts_word) = (None, true);
    for (at, c) in statement.char_indices() {
        if closer.is_some() {
            closer = closer.filter(|&closer| closer != c);
            starts_word = closer.is_none();
            continue;
        } else if c == '!' || statement[at..].starts_with("//") {
            return &statement[..at];
        }
        closer = "([{\"'".find(c).filter(|_| starts_word).and_then(|kind| ")]}\"'".chars().nth(kind));
        starts_word = c.is_whitespace() || c == '=' || c == ',';
    }
    statement
}

impl Variables {
    /// The statement without its comment, and with each variable named for the value that it has there.
    pub fn settle(&mut self, statement: &str) -> String {
        let defines =
            statement.split_whitespace().next().is_some_and(|verb| verb.eq_ignore_ascii_case("var"));
        let (mut settled, mut rest) = (String::new(), without_comment(statement));
        // A new value holds only after its own definition.
        let mut defined: Option<String> = None;
        while let Some(at) = rest.find('@') {
            let is_name = rest[..at].chars().next_back().is_none_or(ends_a_name);
            let end = rest[at..].find(ends_a_name).map_or(rest.len(), |length| at + length);
            let name = rest[at..end].to_lowercase();
            settled += &rest[..end];
            rest = &rest[end..];
            let is_defined = is_name && defines && rest.trim_start().starts_with('=');
            if is_defined {
                self.count(defined.replace(name.clone()));
            }
            let number = self.counts.get(&name).unwrap_or(&0) + usize::from(is_defined);
            if is_name && number > 1 {
                settled += &format!("#{number}");
            }
        }
        self.count(defined);
        settled + rest
    }

    fn count(&mut self, name: Option<String>) {
        if let Some(name) = name {
            *self.counts.entry(name).or_default() += 1;
        }
    }

    /// The first variable in a settled text that has had another value since.
    pub fn outdated_in<'a>(&self, text: &'a str) -> Option<&'a str> {
        text.split(ends_a_name).filter(|word| word.starts_with('@')).find_map(|word| {
            let (name, number) = word.split_once('#').unwrap_or((word, "1"));
            (self.counts.get(&name.to_lowercase())?.to_string() != number).then_some(name)
        })
    }
}
