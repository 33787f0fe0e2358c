//! What depends on the order of a script's statements, which `powerio-dist` doesn't keep. Statements that the library
//! would misread are written again for it.

use super::batch::Batches;
use super::known;
use super::protection;
use super::statements::{Statement, Statements, in_full, params};
use crate::read::lists;
use crate::{Error, Place, Report};
use powerio_dist::dss::{Scanner, Value, VarMap};
use std::collections::HashMap;
use std::path::Path;
use std::rc::Rc;

const OPTIONS_READ: &str = "year mode loadmodel loadmult %growth allocationfactors voltagebases controlmode \
    defaultbasefrequency cfactors genmult";

/// The value of `enabled` that follows what `like` copied.
pub const COPIED: &str = "yes_copied";

/// Stands for the active object after a statement that edits many.
const UNKNOWN: &str = "<unknown>";

/// Objects go by `class.name`, in lower case.
#[derive(Default)]
pub struct History {
    pub places: HashMap<String, Place>,
    /// The number of the last statement that edits each object.
    pub last_edits: HashMap<String, usize>,
    pub moves: HashMap<String, Vec<Move>>,
    pub options: Options,
    /// For each load or growth shape, the folders that the files which it names may be in, the likeliest last.
    pub shape_folders: HashMap<String, Vec<Rc<Path>>>,
    /// The object that each statement edits, if any.
    pub subjects: Vec<String>,
    /// The number of the statement that makes each object, and of the last that may edit each object or class.
    made: HashMap<String, usize>,
    touched: HashMap<String, usize>,
    /// The statements that solve the circuit with its controls at work.
    solves: Vec<usize>,
    /// The last statement that changes a flow, other than by a regulator.
    last_change: Option<(usize, Place)>,
}

#[derive(Clone, Copy)]
pub struct Move {
    /// The number of its statement.
    pub when: usize,
    pub terminal: usize,
    /// From 1. All of them is 0.
    pub conductor: usize,
    pub closed: bool,
}

pub struct Options {
    pub load_multiplier: f64,
    pub generator_multiplier: f64,
    /// The modes of solution that the script sets. A yearly one applies `loadmult` to exempt loads too, and a peak day to none.
    pub runs_yearly: bool,
    pub runs_peak_day: bool,
    pub year: f64,
    pub growth_percent: f64,
    pub hertz: f64,
    pub controls_are_off: bool,
    pub voltage_bases_kv: Vec<f64>,
}

impl Default for Options {
    fn default() -> Options {
        let voltage_bases_kv = vec![];
        Options {
            load_multiplier: 1.0,
            generator_multiplier: 1.0,
            runs_yearly: false,
            runs_peak_day: false,
            year: 0.0,
            growth_percent: 2.5,
            hertz: 60.0,
            controls_are_off: false,
            voltage_bases_kv,
        }
    }
}

impl History {
    pub fn trace(statements: &mut Statements, report: &mut Report) -> Result<History, Error> {
        let (mut history, mut active) = (History::default(), String::new());
        let (vars, mut batches) = (&statements.vars, Batches::default());
        for (when, statement) in statements.list.iter_mut().enumerate() {
            let mut subject = subject(statement, &active, vars);
            if lists("? dump set", &statement.verb) && !history.places.contains_key(&subject) {
                subject.clear();
            } else if subject.starts_with(UNKNOWN) {
                let cause = "it isn't clear which object this goes on with: name it with `Edit`";
                return Err(statement.place.error(cause));
            }
            let loading = history.options.loading();
            match statement.verb.as_str() {
                "new" if !history.places.contains_key(&subject) => {
                    history.places.insert(subject.clone(), statement.place.clone());
                    batches.add(&subject);
                }
                "batchedit" => {
                    let edited = batches.spell_out(statement, vars)?;
                    history.last_edits.extend(edited.into_iter().map(|object| (object, when)));
                }
                "new" | "edit" | "more" | "m" | "~" | "" | "select" | "var" | "buscoords" | "setbusxy" => {}
                "open" | "close" => {
                    history.switch(statement, &subject, when, vars)?;
                    statement.text = format!("select \"{subject}\"");
                }
                // The library runs these only on lines and sources, and an edit on anything.
                verb @ ("enable" | "disable") => match subject.strip_suffix(".*") {
                    Some(class) => {
                        statement.text = format!("batchedit {class}..* enabled={}", verb == "enable");
                        batches.spell_out(statement, vars)?;
                    }
                    None => statement.text = format!("edit \"{subject}\" enabled={}", verb == "enable"),
                },
                "?" | "dump" if !subject.is_empty() => statement.text = format!("select \"{subject}\""),
                "set" | "solve" => history.options.set(statement, vars, report)?,
                verb if lists(known::COMMANDS, verb) => {}
                _ => {
                    report
                        .leave_out("Statements that may change the circuit, and that were not run:")
                        .about(&statement.place, statement.text.trim());
                    statement.text.clear();
                }
            }
            if lists("new edit more m ~", &statement.verb) || statement.verb.is_empty() {
                history.last_edits.insert(subject.clone(), when);
                protection::name_values(statement, class_of(&subject));
                if lists(known::ELEMENTS, class_of(&subject)) {
                    enable_copy(&mut statement.text);
                }
            }
            if lists("loadshape growthshape", class_of(&subject)) {
                history.note_folder(statement, &subject, vars);
            }
            history.note_order(statement, &subject, when, vars);
            if loading != history.options.loading() {
                history.last_change = Some((when, statement.place.clone()));
            }
            if statement.verb == "batchedit" || subject.ends_with(".*") {
                active = UNKNOWN.into();
            } else if !subject.is_empty() {
                active.clone_from(&subject);
            }
            history.subjects.push(subject);
        }
        Ok(history)
    }

    fn note_folder(&mut self, statement: &Statement, shape: &str, vars: &VarMap) {
        let is_like = |name: &String| name.eq_ignore_ascii_case("like");
        let copied = params(&statement.text, vars).find(|word| word.name.as_ref().is_some_and(is_like));
        let copied = copied.and_then(|it| {
            self.shape_folders.get(&format!("{}.{}", class_of(shape), it.value.text.to_lowercase()))
        });
        let mut folders = copied.cloned().unwrap_or_default();
        if folders.is_empty() || statement.text.to_lowercase().contains("file") {
            folders.push(statement.folder.clone());
        }
        let known = self.shape_folders.entry(shape.into()).or_default();
        known.retain(|folder| !folders.contains(folder));
        known.extend(folders);
    }

    fn note_order(&mut self, statement: &Statement, subject: &str, when: usize, vars: &VarMap) {
        let batch = params(&statement.text, vars).nth(1).map(|it| it.value.text.to_lowercase());
        let edited = match statement.verb.as_str() {
            "solve" if !self.options.controls_are_off => return self.solves.push(when),
            "batchedit" => class_of(batch.as_deref().unwrap_or_default()),
            "new" | "edit" | "more" | "m" | "~" | "" | "open" | "close" | "enable" | "disable" => {
                subject.trim_end_matches(".*")
            }
            _ => return,
        };
        self.made.entry(edited.into()).or_insert(when);
        self.touched.insert(edited.into(), when);
        if lists(known::ELEMENTS, class_of(edited)) && !lists("transformer regcontrol", class_of(edited)) {
            self.last_change = Some((when, statement.place.clone()));
        }
    }

    fn last_touched(&self, object: &str) -> usize {
        [object, class_of(object)].iter().filter_map(|&it| self.touched.get(it).copied()).max().unwrap_or(0)
    }

    /// For a regulator that ends up idle: whether a `Solve` set its taps before that, and nothing has set them since.
    pub fn has_frozen_taps(&self, control: &str, is_stopped: bool, transformer: &str) -> Result<bool, Error> {
        let made = self.made.get(control).copied().unwrap_or(0);
        let stopped = if is_stopped { self.last_touched(control) } else { usize::MAX };
        let Some(&solved) = self.solves.iter().rfind(|&&when| made < when && when < stopped) else {
            return Ok(false);
        };
        if self.last_touched(transformer) > solved {
            return Ok(false);
        }
        match self.last_change.as_ref().filter(|(when, _)| *when > solved) {
            Some((_, place)) => Err(place.error(format!(
                "this changes the circuit after the taps of {transformer} were solved and frozen: set its taps here, or leave its control on"
            ))),
            None => Ok(true),
        }
    }

    fn switch(
        &mut self,
        statement: &Statement,
        object: &str,
        when: usize,
        vars: &VarMap,
    ) -> Result<(), Error> {
        if !self.places.contains_key(object) {
            return Err(statement
                .place
                .error(format!("`{} {object}` names nothing in the circuit", statement.verb)));
        }
        let numbers =
            params(&statement.text, vars).skip(2).map(|it| number(&it.value, vars, &statement.place));
        let numbers = numbers.collect::<Result<Vec<f64>, _>>()?;
        let [terminal, conductor] =
            [0, 1].map(|index| numbers.get(index).map_or(0, |&number| number as usize));
        let closed = statement.verb == "close";
        self.moves.entry(object.into()).or_default().push(Move {
            when,
            terminal: terminal.max(1),
            conductor,
            closed,
        });
        Ok(())
    }
}

impl Options {
    fn loading(&self) -> [f64; 4] {
        [self.load_multiplier, self.generator_multiplier, self.year, self.growth_percent]
    }

    fn set(&mut self, statement: &mut Statement, vars: &VarMap, report: &mut Report) -> Result<(), Error> {
        let mut edits = String::new();
        for option in params(&statement.text, vars).skip(1) {
            let written = option.name.map_or("?".into(), |name| name.to_lowercase());
            let number = || number(&option.value, vars, &statement.place);
            let starts = |start: &str| option.value.text.to_lowercase().starts_with(start);
            let name = in_full(&written, OPTIONS_READ);
            self.runs_yearly |= name == "mode" && starts("y");
            self.runs_peak_day |= name == "mode" && starts("p");
            match name {
                "loadmult" => self.load_multiplier = number()?,
                "genmult" => self.generator_multiplier = number()?,
                "object" | "element" => edits += &format!("\nselect \"{}\"", option.value.text),
                "year" => self.year = number()?.round(),
                "%growth" => self.growth_percent = number()?,
                "defaultbasefrequency" => self.hertz = number()?,
                "controlmode" => self.controls_are_off = starts("o"),
                "voltagebases" => {
                    self.voltage_bases_kv =
                        option.value.to_vector(Some(vars)).map_err(|it| statement.place.error(it))?
                }
                // These two change the loads that exist by then.
                "allocationfactors" => {
                    edits += &format!("\nbatchedit load..* allocationfactor={}", number()?)
                }
                "cfactors" => edits += &format!("\nbatchedit load..* cfactor={}", number()?),
                "mode" if starts("s") => {}
                name if known::is_harmless_option(name) => {}
                name => report
                    .leave_out("Options that were not applied. The grid has each load at its peak:")
                    .about(&statement.place, format_args!("{name}={}", option.value.text)),
            }
        }
        statement.text += &edits;
        Ok(())
    }
}

fn number(value: &Value, vars: &VarMap, place: &Place) -> Result<f64, Error> {
    let number = value.to_f64(Some(vars)).ok().filter(|number| number.is_finite());
    number.ok_or_else(|| place.error(format!("{:?} is not a number", value.text)))
}

pub fn class_of(object: &str) -> &str {
    object.split('.').next().unwrap_or_default()
}

fn subject(statement: &Statement, active: &str, vars: &VarMap) -> String {
    let mut words = params(&statement.text, vars);
    let named = match statement.verb.as_str() {
        "more" | "m" | "~" => None,
        "" => words.next().and_then(|word| Some(word.name?.rsplit_once('.')?.0.into())),
        "new" | "edit" | "select" | "open" | "close" | "enable" | "disable" => {
            words.nth(1).map(|it| it.value.text)
        }
        // These make an object the active one, as they do in OpenDSS.
        "?" => Some(
            words.nth(1).and_then(|it| Some(it.value.text.rsplit_once('.')?.0.into())).unwrap_or_default(),
        ),
        "dump" => Some(words.nth(1).map(|it| it.value.text).unwrap_or_default()),
        "set" => {
            let selects = |name: &String| lists("object element", &name.to_lowercase());
            Some(
                words
                    .find(|it| it.name.as_ref().is_some_and(selects))
                    .map(|it| it.value.text)
                    .unwrap_or_default(),
            )
        }
        _ => return String::new(),
    };
    match named.map(|name: String| name.to_lowercase()) {
        None => active.into(),
        Some(name) if class_of(&name) == "circuit" => "vsource.source".into(),
        Some(name) if name.contains('.') => name,
        Some(name) => format!("{}.{name}", class_of(active)),
    }
}

/// In OpenDSS, a copy of a disabled element is enabled.
fn enable_copy(statement: &mut String) {
    let mut scanner = Scanner::new(statement, None);
    let mut words = std::iter::from_fn(|| scanner.next_param());
    if words.any(|word| word.name.is_some_and(|name| name.eq_ignore_ascii_case("like"))) {
        let after = statement.trim_end().len() - scanner.remainder().len();
        statement.insert_str(after, &format!(" enabled={COPIED} "));
    }
}
