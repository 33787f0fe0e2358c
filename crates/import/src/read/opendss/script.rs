//! Runs an OpenDSS script with `powerio-dist`, and keeps what that library doesn't: where each object is
//! defined, and the data of lines that are open.

use super::kron;
use crate::{Error, Place, Report};
use powerio_dist::dss::raw::Loader;
use powerio_dist::dss::{RawDss, RawObject, Scanner};
use powerio_dist::{Diagnostic, DiagnosticSeverity, MulticonductorNetwork};
use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};

/// Commands that change the circuit, and that the library doesn't run.
const NOT_RUN: [&str; 9] = [
    "allocateloads",
    "estimate",
    "reconductor",
    "rephase",
    "reduce",
    "remove",
    "makeposseq",
    "distribute",
    "disconnect",
];

pub struct Script {
    pub raw: RawDss,
    /// The circuit with every line closed.
    pub circuit: MulticonductorNetwork,
    /// These two are by [`key`].
    opened: HashSet<String>,
    places: HashMap<String, Place>,
    file: Place,
}

fn key(class: &str, name: &str) -> String {
    format!("{class}.{name}").to_lowercase()
}

impl Script {
    pub fn run(path: &Path, report: &mut Report) -> Result<Script, Error> {
        let master = crate::read::text(path)?;
        let mut files = Files::default();
        let as_written = files.run(path, &master);
        let mut opened = files.opened(&as_written, path)?;
        let mut all_closed = master;
        for line in as_written.of_class("line").filter(|line| !is_enabled(line)) {
            opened.insert(key("line", &line.name));
            all_closed += &format!("\nedit \"line.{}\" enabled=yes", line.name);
        }

        let reduced =
            |code: &RawObject| Some((key("linecode", &code.name), kron::reduced(code, &as_written)?));
        let reduced_codes = as_written.of_class("linecode").filter_map(reduced).collect();
        // A large model's script takes a gigabyte, and the second run makes another.
        drop((as_written, files));
        let mut files = Files { skip_switching: true, reduced_codes, ..Files::default() };
        let raw = files.run(path, &all_closed);
        for (place, statement) in &files.not_run {
            report
                .leave_out("Statements that change the circuit, and that were not run:")
                .about(place, statement);
        }
        let (circuit, findings) = powerio_dist::dss::to_network_from_raw(&raw);
        let script = Script { raw, circuit, opened, places: files.places, file: Place::file(path) };
        findings.iter().try_for_each(|finding| script.weigh(finding, report))?;
        Ok(script)
    }

    /// Stops at whatever may have lost part of the circuit.
    fn weigh(&self, finding: &Diagnostic, report: &mut Report) -> Result<(), Error> {
        let message = finding.message();
        let is_fatal = match finding.code().rsplit('.').next().unwrap_or_default() {
            "INCLUDE_LOAD_FAILED" => message.contains("redirect ") || message.contains("compile "),
            // How the script solves the circuit doesn't matter here.
            _ if message.starts_with("solution mode") => false,
            // The library doesn't apply a switch control's state, but `read_controls` does.
            "LINE_UNRESOLVED" if message.starts_with("swtcontrol ") => false,
            "INCLUDE_DEPTH_LIMIT" | "LINECODE_UNKNOWN" => true,
            "LOADSHAPE_UNRESOLVED"
            | "FAULT_UNRESOLVED"
            | "GEOMETRY_UNRESOLVED"
            | "SOURCE_MALFORMED"
            | "PROPERTY_UNKNOWN" => {
                report.leave_out("What the OpenDSS reader could not use:").items.push(message.into());
                false
            }
            _ => finding.severity() == DiagnosticSeverity::Error,
        };
        if !is_fatal {
            return Ok(());
        }
        let subject =
            message.split_once(": ").and_then(|(subject, _)| self.places.get(&subject.to_lowercase()));
        Err(subject.unwrap_or(&self.file).error(message))
    }

    pub fn place(&self, object: &RawObject) -> Place {
        self.places.get(&key(&object.class, &object.name)).unwrap_or(&self.file).clone()
    }

    pub fn is_closed(&self, object: &RawObject) -> bool {
        is_enabled(object) && !self.opened.contains(&key(&object.class, &object.name))
    }
}

pub fn is_enabled(object: &RawObject) -> bool {
    object.get("enabled").is_none_or(|value| value.to_bool())
}

/// Hands the library a script's files.
#[derive(Default)]
struct Files {
    skip_switching: bool,
    /// These two are by [`key`].
    reduced_codes: HashMap<String, String>,
    places: HashMap<String, Place>,
    not_run: Vec<(Place, String)>,
}

impl Loader for Files {
    fn load(&mut self, path: &Path) -> std::io::Result<String> {
        let path = as_on_windows(path);
        Ok(self.scan(&path, &crate::read::decode(&crate::read::bytes(&path)?)))
    }

    fn load_bytes(&mut self, path: &Path) -> std::io::Result<Vec<u8>> {
        crate::read::bytes(&as_on_windows(path))
    }
}

impl Files {
    fn run(&mut self, path: &Path, master: &str) -> RawDss {
        let master = self.scan(path, master);
        powerio_dist::dss::__parse_raw_with(&master, &path.to_string_lossy(), self)
    }

    /// The objects that `Open` has left with a terminal open, by [`key`].
    fn opened(&self, script: &RawDss, master: &Path) -> Result<HashSet<String>, Error> {
        let mut terminals = HashSet::new();
        for command in script.commands.iter().filter(|command| ["open", "close"].contains(&&*command.verb)) {
            let mut words = words(&command.args);
            let (object, terminal) = (words.next().unwrap_or_default(), words.next().unwrap_or("1".into()));
            if object.split_once('.').and_then(|(class, name)| script.find(class, name)).is_none() {
                let place = self.places.get(&format!("open {object}")).cloned();
                let cause = format!("`{} {object}` names nothing in the circuit", command.verb);
                return Err(place.unwrap_or(Place::file(master)).error(cause));
            }
            let end = (object, terminal);
            _ = if command.verb == "open" { terminals.insert(end) } else { terminals.remove(&end) };
        }
        Ok(terminals.into_iter().map(|(object, _)| object).collect())
    }

    /// Notes the places of a file's statements, and returns the text to run.
    fn scan(&mut self, path: &Path, text: &str) -> String {
        let file = Place::file(path);
        let mut kept = String::with_capacity(text.len());
        let mut reduced = None;
        for (line, number) in crate::read::lines(text).zip(1..) {
            let mut words = words(line);
            let mut word = || words.next().unwrap_or_default();
            let verb = word();
            let is_switching = verb == "open" || verb == "close";
            if verb == "new" {
                let object = word();
                reduced = self.reduced_codes.get(&object);
                self.places.insert(object, file.line(number));
            } else if is_switching {
                self.places.insert(format!("open {}", word()), file.line(number));
            } else if NOT_RUN.contains(&&*verb) {
                self.not_run.push((file.line(number), line.trim().into()));
            }
            match reduced {
                _ if is_switching && self.skip_switching => {}
                _ if verb == "enable" || verb == "disable" => kept += &as_edit(&word(), verb == "enable"),
                Some(reduced) if verb == "new" || verb.starts_with('~') => {
                    kept += &kron::rewrite(line, reduced)
                }
                _ => kept += line,
            }
            kept.push('\n');
        }
        kept
    }
}

/// A statement's values, in lower case.
fn words(statement: &str) -> impl Iterator<Item = String> {
    let mut scanner = Scanner::new(statement, None);
    std::iter::from_fn(move || scanner.next_param()).map(|word| word.value.text.to_lowercase())
}

/// The library runs `Enable` and `Disable` only on lines and sources, and an edit on anything.
fn as_edit(object: &str, enabled: bool) -> String {
    match object.strip_suffix(".*") {
        Some(class) => format!("batchedit {class}..* enabled={enabled}"),
        None => format!("edit \"{object}\" enabled={enabled}"),
    }
}

/// The file that Windows, where most scripts are written, would open: either slash, and any letter case.
fn as_on_windows(path: &Path) -> PathBuf {
    let path = PathBuf::from(path.to_string_lossy().replace('\\', "/"));
    path.components().fold(PathBuf::new(), |folder, part| {
        let exact = folder.join(part);
        if exact.exists() {
            return exact;
        }
        let names = std::fs::read_dir(Path::new(".").join(&folder))
            .into_iter()
            .flatten()
            .flatten()
            .map(|e| e.file_name());
        names.filter(|name| name.eq_ignore_ascii_case(part)).min().map_or(exact, |name| folder.join(name))
    })
}
