//! Runs the little of MATLAB that case files use: arithmetic, tables, and statements that rescale whole columns.

use super::tokens::{Symbol, Token, tokens};
use crate::{Error, Place, Report};
use std::collections::HashMap;

const MAX_NESTING: usize = 64;
const BUS_COLUMNS: &str = "BUS_I BUS_TYPE PD QD GS BS BUS_AREA VM VA BASE_KV ZONE VMAX VMIN";
const BRANCH_COLUMNS: &str = "F_BUS T_BUS BR_R BR_X BR_B RATE_A RATE_B RATE_C TAP SHIFT BR_STATUS";
const GEN_COLUMNS: &str = "GEN_BUS PG QG QMAX QMIN VG MBASE GEN_STATUS PMAX PMIN";
const FIELDS_USED: [&str; 4] = ["baseMVA", "bus", "gen", "branch"];

#[derive(Clone)]
pub struct Row {
    pub line: usize,
    pub cells: Vec<f64>,
}

/// A number is a table of one cell.
pub type Table = Vec<Row>;

/// The script's variables at its end. A field such as `mpc.bus` is named `.bus`.
pub fn run(text: &str, file: &Place, report: &mut Report) -> Result<HashMap<String, Table>, Error> {
    let lines: Vec<&str> = crate::read::lines(text).collect();
    let mut variables = HashMap::new();
    for columns in [BUS_COLUMNS, BRANCH_COLUMNS, GEN_COLUMNS] {
        variables.extend(columns.split(' ').zip(1..).map(|(name, n)| (name.into(), scalar(f64::from(n)))));
    }
    variables
        .extend([("Inf", f64::INFINITY), ("pi", std::f64::consts::PI)].map(|(n, x)| (n.into(), scalar(x))));
    let mut depth = 0_usize;
    let tokens = tokens(&lines);
    let statements = tokens.split(|token| {
        match token.symbol {
            Symbol::Mark('[' | '(' | '{') => depth += 1,
            Symbol::Mark(']' | ')' | '}') => depth = depth.saturating_sub(1),
            _ => {}
        }
        depth == 0 && matches!(token.symbol, Symbol::Mark(';' | ',' | '\n'))
    });
    for statement in statements.filter(|statement| !statement.is_empty()) {
        let mut parser = Parser { tokens: statement, at: 0, nesting: 0, variables: &mut variables };
        let outcome = parser.statement();
        let line = statement[parser.at.min(statement.len() - 1)].line;
        let source: String = lines[line - 1].trim().chars().take(100).collect();
        if outcome.map_err(|cause| file.line(line).error(format!("{cause}, in `{source}`")))? {
            let statement = source.split('%').next().unwrap_or_default().trim();
            report
                .assume("These statements change the tables, and were applied:")
                .about(&file.line(line), statement);
        }
    }
    Ok(variables)
}

fn scalar(number: f64) -> Table {
    vec![Row { line: 0, cells: vec![number] }]
}

pub fn as_scalar(table: &Table) -> Option<f64> {
    match table.as_slice() {
        [row] if row.cells.len() == 1 => Some(row.cells[0]),
        _ => None,
    }
}

struct Parser<'a> {
    tokens: &'a [Token<'a>],
    at: usize,
    nesting: usize,
    variables: &'a mut HashMap<String, Table>,
}

type Outcome<T> = Result<T, String>;

impl<'a> Parser<'a> {
    fn peek(&self) -> Option<Symbol<'a>> {
        self.tokens.get(self.at).map(|token| token.symbol)
    }

    fn take(&mut self, mark: char) -> bool {
        let found = self.peek() == Some(Symbol::Mark(mark));
        self.at += usize::from(found);
        found
    }

    fn expect(&mut self, mark: char) -> Outcome<()> {
        if self.take(mark) { Ok(()) } else { Err(format!("expected `{mark}`")) }
    }

    /// Returns whether the statement changed part of a table.
    fn statement(&mut self) -> Outcome<bool> {
        const UNKNOWN: &str =
            "this statement may change the data and can't be run here (save the case again with savecase)";
        let name = match (self.peek(), self.tokens.last().map(|token| token.symbol)) {
            (Some(Symbol::Name("function" | "define_constants" | "end" | "return")), _) => return Ok(false),
            (_, Some(Symbol::Name("idx_bus" | "idx_brch" | "idx_gen" | "idx_cost"))) => return Ok(false),
            (Some(Symbol::Name(name)), _) => name,
            _ => return Err(UNKNOWN.into()),
        };
        if name.strip_prefix('.').is_some_and(|field| !FIELDS_USED.contains(&field)) {
            return Ok(false);
        }
        self.at += 1;
        let part = if self.take('(') { Some(self.subscripts(name)?) } else { None };
        self.expect('=').map_err(|_| UNKNOWN)?;
        let value = self.sum(false)?;
        if self.peek().is_some() {
            return Err(UNKNOWN.into());
        }
        let (Some([rows, columns]), Some(table)) = (part, self.variables.get_mut(name)) else {
            self.variables.insert(name.into(), value);
            return Ok(false);
        };
        let fill = as_scalar(&value);
        if fill.is_none() && shape(&value) != [rows.len(), columns.len()] {
            return Err("the two sides differ in size".into());
        }
        for (i, &row) in rows.iter().enumerate() {
            for (j, &column) in columns.iter().enumerate() {
                table[row].cells[column] = fill.unwrap_or_else(|| value[i].cells[j]);
            }
        }
        Ok(true)
    }

    /// The rows and columns in `name(rows, columns)`, from 0, after its bracket has been taken.
    fn subscripts(&mut self, name: &str) -> Outcome<[Vec<usize>; 2]> {
        let [rows, columns] = shape(self.variable(name)?);
        let mut subscript = |size: usize, closer: char| -> Outcome<Vec<usize>> {
            let indices = if self.take(':') {
                (0..size).collect()
            } else {
                let numbers: Vec<f64> = self.sum(false)?.into_iter().flat_map(|row| row.cells).collect();
                let fits = |&n: &f64| n >= 1.0 && n <= size as f64 && n.fract() == 0.0;
                if numbers.len() > size || !numbers.iter().all(fits) {
                    return Err("an index is outside the table".into());
                }
                numbers.into_iter().map(|n| n as usize - 1).collect()
            };
            self.expect(closer).map(|()| indices)
        };
        Ok([subscript(rows, ',')?, subscript(columns, ')')?])
    }

    fn variable(&self, name: &str) -> Outcome<&Table> {
        self.variables.get(name).ok_or_else(|| format!("`{}` is not known", name.trim_start_matches('.')))
    }

    fn sum(&mut self, in_table: bool) -> Outcome<Table> {
        let mut value = self.product()?;
        while let Some(Symbol::Mark(sign @ ('+' | '-'))) = self.peek() {
            // Between square brackets, `1 -2` is two cells.
            let spaced =
                |offset: usize| self.tokens.get(self.at + offset).is_some_and(|token| token.after_space);
            if in_table && spaced(0) && !spaced(1) {
                break;
            }
            self.at += 1;
            value = combine(value, &self.product()?, if sign == '+' { |a, b| a + b } else { |a, b| a - b })?;
        }
        Ok(value)
    }

    fn product(&mut self) -> Outcome<Table> {
        let mut value = self.power()?;
        loop {
            let elementwise = self.take('.');
            let Some(Symbol::Mark(operator @ ('*' | '/'))) = self.peek() else { return Ok(value) };
            self.at += 1;
            let other = self.power()?;
            if !elementwise && as_scalar(&other).is_none() && (operator == '/' || as_scalar(&value).is_none())
            {
                return Err("matrix algebra can't be run here".into());
            }
            value = combine(value, &other, if operator == '*' { |a, b| a * b } else { |a, b| a / b })?;
        }
    }

    fn power(&mut self) -> Outcome<Table> {
        let sign = self.sign();
        let mut value = self.atom()?;
        while self.take('^') {
            let sign = self.sign();
            let exponent = as_scalar(&self.atom()?).ok_or("an exponent must be one number")?;
            value = combine(value, &scalar(sign * exponent), f64::powf)?;
        }
        combine(value, &scalar(sign), |a, b| a * b)
    }

    fn sign(&mut self) -> f64 {
        if !self.take('+') && self.take('-') { -1.0 } else { 1.0 }
    }

    fn atom(&mut self) -> Outcome<Table> {
        self.nesting += 1;
        if self.nesting > MAX_NESTING {
            return Err(format!("brackets are nested more than {MAX_NESTING} deep"));
        }
        let value = match self.peek() {
            Some(Symbol::Number(number)) => {
                self.at += 1;
                scalar(number)
            }
            Some(Symbol::Name(name)) => {
                self.at += 1;
                self.named(name)?
            }
            _ if self.take('[') => self.table()?,
            _ if self.take('(') => self.bracketed()?,
            _ => return Err("expected a number".into()),
        };
        self.nesting -= 1;
        Ok(value)
    }

    fn bracketed(&mut self) -> Outcome<Table> {
        let value = self.sum(false)?;
        self.expect(')').map(|()| value)
    }

    fn named(&mut self, name: &str) -> Outcome<Table> {
        if !self.take('(') {
            return self.variable(name).cloned();
        }
        let function: fn(f64, f64) -> f64 = match name {
            "sqrt" => |x, _| x.sqrt(),
            "sin" => |x, _| x.sin(),
            "cos" => |x, _| x.cos(),
            "tan" => |x, _| x.tan(),
            "acos" => |x, _| x.acos(),
            _ => {
                let [rows, columns] = self.subscripts(name)?;
                let table = self.variable(name)?;
                let part = |row: &Row| Row {
                    line: row.line,
                    cells: columns.iter().map(|&c| row.cells[c]).collect(),
                };
                return Ok(rows.into_iter().map(|row| part(&table[row])).collect());
            }
        };
        combine(self.bracketed()?, &scalar(0.0), function)
    }

    fn table(&mut self) -> Outcome<Table> {
        let mut table: Table = vec![];
        let mut cells = vec![];
        loop {
            match self.tokens.get(self.at) {
                None => return Err("the table has no closing `]`".into()),
                Some(&Token { symbol: Symbol::Mark(end @ (';' | '\n' | ']')), line, .. }) => {
                    if let Some(first) =
                        table.first().filter(|row| ![0, row.cells.len()].contains(&cells.len()))
                    {
                        return Err(format!(
                            "this row has {} cells and the first has {}",
                            cells.len(),
                            first.cells.len()
                        ));
                    }
                    if !cells.is_empty() {
                        table.push(Row { line, cells: std::mem::take(&mut cells) });
                    }
                    self.at += 1;
                    if end == ']' {
                        return Ok(table);
                    }
                }
                Some(_) if self.take(',') => {}
                Some(_) => cells.push(as_scalar(&self.sum(true)?).ok_or("a cell must be one number")?),
            }
        }
    }
}

fn shape(table: &Table) -> [usize; 2] {
    [table.len(), table.first().map_or(0, |row| row.cells.len())]
}

/// Cell by cell; one number stands for a table full of it.
fn combine(mut left: Table, right: &Table, operation: fn(f64, f64) -> f64) -> Outcome<Table> {
    let right_number = as_scalar(right);
    if right_number.is_none() {
        if let Some(number) = as_scalar(&left) {
            left = combine(right.clone(), &scalar(number), |_, number| number)?;
        } else if shape(&left) != shape(right) {
            return Err("the tables differ in size".into());
        }
    }
    for (i, row) in left.iter_mut().enumerate() {
        for (j, cell) in row.cells.iter_mut().enumerate() {
            *cell = operation(*cell, right_number.unwrap_or_else(|| right[i].cells[j]));
        }
    }
    Ok(left)
}
