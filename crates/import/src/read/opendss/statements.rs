//! A script's statements in the order that they run, with its redirects followed and its comments gone.

use super::variables::Variables;
use crate::read::files::Allowance;
use crate::{Error, Place};
use powerio_dist::dss::{Param, Scanner, VarMap};
use std::path::{Path, PathBuf};
use std::rc::Rc;

const MAX_DEPTH: usize = 32;
const MAX_REDIRECTS: usize = 4000;
const MAX_STATEMENTS: usize = 400_000;
/// The start of OpenDSS's own list, whose order settles what a shortened command means.
const FIRST_COMMANDS: &str = "new edit more m ~ select save show solve enable disable plot reset compile set dump open \
    close redirect help quit ? next panel sample clear about calcvoltagebases setkvbase buildy get init export";

pub struct Statement {
    pub place: Place,
    /// Where the files that it names are.
    pub folder: Rc<Path>,
    /// In full and in lower case. Empty for `Class.name.property=value`.
    pub verb: String,
    pub text: String,
}

#[derive(Default)]
pub struct Statements {
    pub list: Vec<Statement>,
    pub vars: VarMap,
    variables: Variables,
    redirects: usize,
}

pub fn params<'a>(statement: &'a str, vars: &'a VarMap) -> impl Iterator<Item = Param> + 'a {
    let mut scanner = Scanner::new(statement, Some(vars));
    std::iter::from_fn(move || scanner.next_param())
        .take_while(|it| it.name.is_some() || !it.value.text.is_empty())
}

/// The name in a list that `written` is, or else the first that it begins.
pub fn in_full<'a>(written: &'a str, names: &'a str) -> &'a str {
    let find = |fits: fn(&str, &str) -> bool| names.split_whitespace().find(|name| fits(name, written));
    find(|name, written| name == written)
        .or_else(|| find(|name, written| name.starts_with(written)))
        .unwrap_or(written)
}

impl Statements {
    pub fn read(master: &Path, allowance: &mut Allowance) -> Result<Statements, Error> {
        let mut statements = Statements::default();
        statements.follow(master, 0, allowance)?;
        Ok(statements)
    }

    /// Returns the folder that the file leaves as the current one.
    fn follow(&mut self, path: &Path, depth: usize, allowance: &mut Allowance) -> Result<Rc<Path>, Error> {
        let (file, text) = (Place::file(path), allowance.text(path)?);
        let mut folder: Rc<Path> = path.parent().unwrap_or(path).into();
        let mut in_comment = false;
        for (line, number) in crate::read::lines(&text).zip(1..) {
            if in_comment || line.trim_start().starts_with("/*") {
                in_comment = !line.contains("*/");
                continue;
            }
            let line = self.variables.settle(line);
            let (place, words) = (file.line(number), params(&line, &self.vars).take(100).collect::<Vec<_>>());
            let Some(first) = words.first() else { continue };
            if let Some(name) = words.iter().find_map(|word| self.variables.outdated_in(&word.value.text))
                && !first.value.text.eq_ignore_ascii_case("var")
            {
                return Err(place.error(format!(
                    "a variable here is worked out from {name}, which has changed since: give each value its own name"
                )));
            }
            let written = first.value.text.to_lowercase();
            let verb = if first.name.is_some() { "" } else { in_full(&written, FIRST_COMMANDS) };
            let named =
                |word: Option<&Param>| as_on_windows(&folder.join(word.map_or("", |it| &it.value.text)));
            match verb {
                "redirect" | "compile" => {
                    let target = self.admit(named(words.get(1)), depth, &place)?;
                    let left_in = self.follow(&target, depth + 1, allowance)?;
                    folder = if verb == "compile" { left_in } else { folder };
                    continue;
                }
                "cd" => {
                    folder = named(words.get(1)).into();
                    continue;
                }
                "clear" | "clearall" => {
                    self.list.clear();
                    continue;
                }
                "set" => {
                    let is_path = |it: &&Param| {
                        it.name.as_ref().is_some_and(|name| name.eq_ignore_ascii_case("datapath"))
                    };
                    let path = words.iter().find(is_path).map(|word| named(Some(word)));
                    folder = path.filter(|path| path.is_dir()).map_or(folder, Rc::from);
                }
                "var" => self.vars.extend(words.iter().filter_map(variable)),
                "new" | "edit" | "more" | "m" | "~"
                    if words.iter().any(|it| it.value.text.contains('\u{fffd}')) =>
                {
                    return Err(place.error("a name here is not UTF-8 text: save the script as UTF-8"));
                }
                _ => {}
            }
            if self.list.len() == MAX_STATEMENTS {
                return Err(place.error(format!("a script may have at most {MAX_STATEMENTS} statements")));
            }
            self.list.push(Statement { place, folder: folder.clone(), verb: verb.into(), text: line });
        }
        Ok(folder)
    }

    fn admit(&mut self, target: PathBuf, depth: usize, place: &Place) -> Result<PathBuf, Error> {
        self.redirects += 1;
        if depth == MAX_DEPTH || self.redirects > MAX_REDIRECTS {
            return Err(
                place.error(format!("a script may have {MAX_REDIRECTS} redirects, at most {MAX_DEPTH} deep"))
            );
        }
        let found = [target.clone(), as_on_windows(&target.with_extension("dss"))]
            .into_iter()
            .find(|it| it.is_file());
        found.ok_or_else(|| place.error(format!("there is no file {}", target.display())))
    }
}

/// In the form that the scanner keeps it.
fn variable(word: &Param) -> Option<(String, String)> {
    Some((word.name.as_ref()?.to_lowercase(), format!("{{{}}}", word.value.text)))
}

/// The file that Windows, where most scripts are written, would open: either slash, and any letter case.
pub fn as_on_windows(path: &Path) -> PathBuf {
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
