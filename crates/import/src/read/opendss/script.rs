//! Runs an OpenDSS script with `powerio-dist`.

use super::history::{History, class_of};
use super::kron;
use super::statements::{Statement, Statements, as_on_windows};
use crate::read::files::Allowance;
use crate::{Error, Place, Report};
use powerio_dist::dss::raw::Loader;
use powerio_dist::dss::{RawDss, RawObject, Scanner, Value};
use powerio_dist::{Diagnostic, DiagnosticSeverity, MulticonductorNetwork};
use std::collections::HashSet;
use std::io;
use std::path::Path;

/// The library gets each run of statements from one folder as a file of this kind there, named by its number.
const RUN: &str = "statements";

pub struct Script {
    pub raw: RawDss,
    /// The circuit with everything enabled and closed, since the library keeps no data of what isn't.
    pub circuit: MulticonductorNetwork,
    pub history: History,
    disabled: HashSet<String>,
    file: Place,
}

pub fn key(object: &RawObject) -> String {
    format!("{}.{}", object.class, object.name).to_lowercase()
}

impl Script {
    pub fn run(path: &Path, allowance: &mut Allowance, report: &mut Report) -> Result<Script, Error> {
        let mut statements = Statements::read(path, allowance)?;
        let history = History::trace(&mut statements, report)?;
        lift_zeros(&mut statements.list, &history);
        reduce_line_codes(&mut statements.list, &history, allowance);
        let runs: Vec<&[Statement]> = statements.list.chunk_by(|a, b| a.folder == b.folder).collect();
        let mut raw = parse(&runs, allowance);

        let mut disabled = HashSet::new();
        for object in &mut raw.objects {
            if object.get("enabled").is_some_and(|flag| !flag.to_bool()) {
                disabled.insert(key(object));
            }
            let flags = object
                .props
                .iter_mut()
                .filter(|it| it.name.as_deref() == Some("enabled") && !it.value.to_bool());
            flags.for_each(|flag| flag.value = Value::new("yes"));
        }
        let (circuit, findings) = powerio_dist::dss::to_network_from_raw(&raw);
        let script = Script { raw, circuit, history, disabled, file: Place::file(path) };
        findings.iter().try_for_each(|finding| script.weigh(finding, &runs, report))?;
        Ok(script)
    }

    /// Stops at whatever may have lost part of the circuit, and lists what isn't known to be harmless.
    fn weigh(&self, finding: &Diagnostic, runs: &[&[Statement]], report: &mut Report) -> Result<(), Error> {
        let (place, message) = self.locate(finding.message(), runs);
        let is_fatal = match finding.code().rsplit('.').next().unwrap_or_default() {
            // The reader takes these from the raw objects, or lists them itself.
            "OBJECT_UNTYPED"
            | "RETAINED_SOURCE_ONLY"
            | "VALUE_DEFAULTED"
            | "PROPERTY_UNKNOWN"
            | "SOURCE_UNRESOLVED"
            | "SOURCE_DISABLED"
            | "LOADSHAPE_UNRESOLVED"
            | "FAULT_UNRESOLVED" => return Ok(()),
            _ if ["solution mode", "swtcontrol ", "regcontrol ", "OpenDSS buscoords"]
                .iter()
                .any(|start| message.starts_with(start)) =>
            {
                return Ok(());
            }
            _ if message.contains("Line primitive inversion") => {
                return Err(place.error(
                    "this line has no impedance, which OpenDSS can't solve: give it a small resistance",
                ));
            }
            "INCLUDE_BUDGET" | "LINECODE_UNKNOWN" => true,
            "VALUE_CLAMPED" => message.contains("exceed"),
            "INCLUDE_LOAD_FAILED" | "GEOMETRY_UNRESOLVED" | "SOURCE_MALFORMED" => false,
            _ => finding.severity() == DiagnosticSeverity::Error,
        };
        if is_fatal {
            return Err(place.error(message));
        }
        report.leave_out("What the OpenDSS reader could not use:").about(&place, message);
        Ok(())
    }

    /// A finding starts with a line of a run, or with its object.
    fn locate<'a>(&self, message: &'a str, runs: &[&[Statement]]) -> (Place, &'a str) {
        let in_run = || {
            let (path, rest) = message.split_once(&format!(".{RUN}:"))?;
            let (line, rest) = rest.split_once(": ")?;
            let run = runs.get(path.rsplit(['/', '\\']).next()?.parse::<usize>().ok()?)?;
            let mut places = run.iter().flat_map(|it| it.text.split('\n').map(|_| &it.place));
            Some((places.nth(line.parse::<usize>().ok()?.checked_sub(1)?)?.clone(), rest))
        };
        let of_object = || {
            let subject = message.split_once(": ")?.0.to_lowercase().replace('`', "").replacen(' ', ".", 1);
            self.history.places.get(&subject)
        };
        in_run().unwrap_or_else(|| (of_object().unwrap_or(&self.file).clone(), message))
    }

    pub fn place(&self, object: &RawObject) -> Place {
        self.history.places.get(&key(object)).unwrap_or(&self.file).clone()
    }

    pub fn is_enabled(&self, object: &RawObject) -> bool {
        !self.disabled.contains(&key(object))
    }

    pub fn number(&self, object: &RawObject, property: &str) -> Option<f64> {
        object.get(property)?.to_f64(Some(&self.raw.vars)).ok()
    }
}

/// The library gives up on every line if one has no impedance. So a resistance of 0 becomes one that rounds to 0.
fn lift_zeros(statements: &mut [Statement], history: &History) {
    for (statement, subject) in statements.iter_mut().zip(&history.subjects) {
        if !matches!(class_of(subject), "line" | "linecode") {
            continue;
        }
        let (mut scanner, mut zeros) = (Scanner::new(&statement.text, None), vec![]);
        while let Some(word) = scanner.next_param() {
            let name = word.name.unwrap_or_default().to_lowercase();
            if matches!(name.rsplit('.').next(), Some("r1" | "r0")) && word.value.to_f64(None) == Ok(0.0) {
                zeros.push((statement.text.trim_end().len() - scanner.remainder().len(), name));
            }
        }
        for (after, name) in zeros.into_iter().rev() {
            statement.text.insert_str(after, &format!(" {}=1e-12 ", &name[name.len() - 2..]));
        }
    }
}

fn reduce_line_codes(statements: &mut [Statement], history: &History, allowance: &mut Allowance) {
    let is_needed = |(statement, subject): &(&Statement, &String)| {
        statement.verb == "var" || class_of(subject) == "linecode"
    };
    let codes: Vec<&str> =
        statements.iter().zip(&history.subjects).filter(is_needed).map(|(it, _)| &*it.text).collect();
    let raw =
        powerio_dist::dss::__parse_raw_with(&codes.join("\n"), "codes", &mut Files { runs: &[], allowance });
    for (statement, subject) in statements.iter_mut().zip(&history.subjects) {
        let code = subject.strip_prefix("linecode.").and_then(|name| raw.find("linecode", name));
        if let Some(reduced) = code.and_then(|code| kron::reduced(code, &raw)) {
            statement.text = kron::rewrite(&statement.text, &reduced);
        }
    }
}

fn parse(runs: &[&[Statement]], allowance: &mut Allowance) -> RawDss {
    let redirect = |(number, run): (usize, &&[Statement])| {
        format!("redirect \"{}\"\n", run[0].folder.join(format!("{number}.{RUN}")).display())
    };
    let master: String = runs.iter().enumerate().map(redirect).collect();
    powerio_dist::dss::__parse_raw_with(&master, "master", &mut Files { runs, allowance })
}

/// Hands the library the runs, and the tables that they name.
struct Files<'a> {
    runs: &'a [&'a [Statement]],
    allowance: &'a mut Allowance,
}

impl Loader for Files<'_> {
    fn load(&mut self, path: &Path) -> io::Result<String> {
        let number =
            crate::read::stem(path).parse().ok().filter(|_| path.extension().is_some_and(|it| it == RUN));
        match number.and_then(|number: usize| self.runs.get(number)) {
            Some(run) => Ok(run.iter().flat_map(|statement| [&statement.text, "\n"]).collect()),
            None => self.allowance.text(&as_on_windows(path)).map_err(|error| io::Error::other(error.cause)),
        }
    }

    /// Only load shapes are asked for in this way, and the reader has its own use of those.
    fn load_bytes(&mut self, _: &Path) -> io::Result<Vec<u8>> {
        Ok(vec![])
    }
}
