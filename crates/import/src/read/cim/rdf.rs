//! The objects in CIM RDF/XML files, and the references between them. Any version's namespace will do.

use crate::read::files::Allowance;
use crate::{Error, Place};
use std::cell::Cell;
use std::collections::HashMap;
use std::path::{Path, PathBuf};

const RDF: &str = "http://www.w3.org/1999/02/22-rdf-syntax-ns#";
const MAX_TAGS: usize = 4_000_000;

pub struct Object {
    pub class: String,
    pub place: Place,
    pub id: String,
    fields: Vec<Field>,
}

struct Field {
    /// What follows the dot, such as `length` for `Conductor.length`.
    name: Box<str>,
    /// For a reference, its target's id.
    value: Box<str>,
    /// The number of its file.
    file: usize,
    is_read: Cell<bool>,
}

impl Object {
    pub fn text(&self, field: &str) -> Option<&str> {
        let named = || self.fields.iter().filter(|it| &*it.name == field);
        named().for_each(|it| it.is_read.set(true));
        named().next().map(|it| &*it.value)
    }

    /// Whether the reader took more than a name from it.
    pub fn is_used(&self) -> bool {
        self.fields.iter().any(|it| it.is_read.get() && &*it.name != "name")
    }

    /// Each field that no one has asked for, with its value.
    pub fn unread(&self) -> impl Iterator<Item = (&str, &str)> {
        self.fields.iter().filter(|it| !it.is_read.get()).map(|it| (&*it.name, &*it.value))
    }

    pub fn name(&self) -> &str {
        self.text("name").filter(|name| !name.is_empty()).unwrap_or(&self.id)
    }

    pub fn number(&self, field: &str) -> Result<Option<f64>, Error> {
        let wrong =
            |text| self.place.error(format!("`{field}` of {} must be a number, not {text:?}", self.name()));
        self.text(field)
            .map(|text| text.parse().ok().filter(|it: &f64| it.is_finite()).ok_or_else(|| wrong(text)))
            .transpose()
    }

    pub fn flag(&self, field: &str) -> Result<Option<bool>, Error> {
        let read = |text: &str| match text.to_lowercase().as_str() {
            "true" | "1" => Ok(true),
            "false" | "0" => Ok(false),
            _ => Err(self
                .place
                .error(format!("`{field}` of {} must be true or false, not {text:?}", self.name()))),
        };
        self.text(field).map(read).transpose()
    }

    /// An enumeration's value: `A` for `SinglePhaseKind.A`.
    pub fn choice(&self, field: &str) -> Option<&str> {
        self.text(field)?.rsplit('.').next()
    }
}

#[derive(Default)]
pub struct Graph {
    objects: Vec<Object>,
    by_id: HashMap<String, usize>,
    /// The objects that refer to each id.
    referrers: HashMap<String, Vec<usize>>,
    files: Vec<Place>,
    /// Each field that was given again with another value: its object, its own number there, and the second place.
    repeats: Vec<(usize, usize, Place)>,
}

/// One object may be `_X`, `#_X` and `urn:uuid:X` in different places.
fn bare_id(reference: &str) -> &str {
    let id = reference.rsplit('#').next().unwrap_or_default();
    id.trim_start_matches("urn:uuid:").trim_start_matches('_')
}

fn differ(a: &str, b: &str) -> bool {
    match (a.parse::<f64>(), b.parse::<f64>()) {
        (Ok(a), Ok(b)) => a != b,
        _ => !a.eq_ignore_ascii_case(b),
    }
}

/// The file's text, in the encoding that it declares.
fn declared_text(path: &Path, allowance: &mut Allowance) -> Result<String, Error> {
    let file = Place::file(path);
    let bytes = allowance.bytes(path).map_err(|error| file.error(error))?;
    let start = String::from_utf8_lossy(&bytes[..bytes.len().min(200)]);
    let label =
        start.split_once("?>").and_then(|(head, _)| head.split_once("encoding")?.1.split(['"', '\'']).nth(1));
    let encoding = encoding_rs::Encoding::for_label(label.unwrap_or("utf-8").as_bytes());
    let encoding =
        encoding.ok_or_else(|| file.line(1).error("this encoding is not known: save the file as UTF-8"))?;
    // A declaration that can be read as ASCII is not in UTF-16, whatever it says.
    let (text, encoding, has_errors) = encoding.output_encoding().decode(&bytes);
    match text.find('\u{fffd}').filter(|_| has_errors) {
        Some(at) => Err(file
            .line(text[..at].matches('\n').count() + 1)
            .error(format!("this is not {} text", encoding.name()))),
        None => Ok(text.trim_end_matches('\u{1a}').into()),
    }
}

impl Graph {
    /// A later file may add fields to an earlier one's objects, as the CGMES profiles do.
    pub fn load(paths: &[PathBuf], allowance: &mut Allowance) -> Result<Graph, Error> {
        let mut graph = Graph::default();
        let mut tags = 0;
        for path in paths {
            let (file, text) = (Place::file(path), declared_text(path, allowance)?);
            graph.files.push(file.clone());
            tags += text.matches('<').count();
            if tags > MAX_TAGS {
                return Err(file.error(format!(
                    "a CIM model may have at most {MAX_TAGS} tags: import fewer feeders at a time"
                )));
            }
            let document = roxmltree::Document::parse(&text).map_err(|error| file.error(error))?;
            if !document.root_element().has_tag_name((RDF, "RDF")) {
                return Err(file.error("this XML is not CIM: it doesn't start with rdf:RDF"));
            }
            let (mut line, mut counted) = (1, 0);
            for element in document.root_element().children().filter(roxmltree::Node::is_element) {
                line += text[counted..element.range().start].matches('\n').count();
                counted = element.range().start;
                if element.tag_name().name() == "DifferenceModel" {
                    return Err(file
                        .line(line)
                        .error("this holds changes to a model: export the whole model"));
                }
                graph.add(element, file.line(line));
            }
        }
        Ok(graph)
    }

    fn add(&mut self, element: roxmltree::Node, place: Place) {
        let Some(id) = element.attribute((RDF, "ID")).or(element.attribute((RDF, "about"))).map(bare_id)
        else {
            return;
        };
        let class = element.tag_name().name();
        let index = *self.by_id.entry(id.into()).or_insert_with(|| {
            self.objects.push(Object {
                class: class.into(),
                place: place.clone(),
                id: id.into(),
                fields: vec![],
            });
            self.objects.len() - 1
        });
        let object = &mut self.objects[index];
        // A profile may name an object by a class that it inherits.
        if element.has_attribute((RDF, "ID"))
            || ["Description", "Equipment", "ConductingEquipment"].contains(&&*object.class)
        {
            object.class = class.into();
        }
        for field in element.children().filter(roxmltree::Node::is_element) {
            let target = field.attribute((RDF, "resource")).map(bare_id);
            if let Some(referrers) = target.map(|target| self.referrers.entry(target.into()).or_default())
                && referrers.last() != Some(&index)
            {
                referrers.push(index);
            }
            let name = field.tag_name().name().rsplit('.').next().unwrap_or_default();
            let (value, file) = (target.or(field.text()).unwrap_or_default().trim(), self.files.len() - 1);
            if let Some(first) = object.fields.iter().position(|it| &*it.name == name) {
                let earlier = &object.fields[first];
                // One file may refer to many objects under one name.
                if differ(&earlier.value, value) && (target.is_none() || earlier.file != file) {
                    self.repeats.push((index, first, place.clone()));
                }
            }
            object.fields.push(Field {
                name: name.into(),
                value: value.into(),
                file,
                is_read: Cell::new(false),
            });
        }
    }

    /// Refuses a field that has been read, and that has two values. Nothing says which holds.
    pub fn check_repeats(&self) -> Result<(), Error> {
        for (object, field, place) in &self.repeats {
            let (object, first) = (&self.objects[*object], &self.objects[*object].fields[*field]);
            if first.is_read.get() && &*first.name != "name" {
                return Err(place.error(format!(
                    "`{}` of {} is given twice, and is {} in {}: name the files of one snapshot, at peak load",
                    first.name,
                    object.name(),
                    first.value,
                    self.files[first.file]
                )));
            }
        }
        Ok(())
    }

    pub fn objects(&self) -> impl Iterator<Item = &Object> {
        self.objects.iter()
    }

    pub fn follow(&self, object: &Object, field: &str) -> Option<&Object> {
        self.by_id.get(object.text(field)?).map(|&index| &self.objects[index])
    }

    /// The objects that it refers to under this name, and those of this class that refer to it.
    pub fn related<'a>(&'a self, object: &Object, field: &str, class: &'a str) -> Vec<&'a Object> {
        let named = object.fields.iter().filter(|it| &*it.name == field).inspect(|it| it.is_read.set(true));
        let targets = named.filter_map(|it| self.by_id.get(&*it.value)).map(|&index| &self.objects[index]);
        targets.chain(self.parts(object, class)).collect()
    }

    pub fn referrers<'a>(&'a self, object: &Object) -> impl Iterator<Item = &'a Object> + use<'a> {
        self.referrers.get(&object.id).into_iter().flatten().map(|&index| &self.objects[index])
    }

    /// The objects of a class that refer to this one.
    pub fn parts<'a>(
        &'a self,
        object: &Object,
        class: &'a str,
    ) -> impl Iterator<Item = &'a Object> + use<'a> {
        self.referrers(object).filter(move |part| part.class == class)
    }

    /// The same, in the order of a field that numbers them.
    pub fn numbered<'a>(&'a self, object: &Object, class: &'a str, field: &str) -> Vec<&'a Object> {
        let mut parts: Vec<_> = self.parts(object, class).collect();
        parts.sort_by_key(|part| part.text(field).and_then(|number| number.parse::<u32>().ok()));
        parts
    }
}
