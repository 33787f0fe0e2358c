//! CSV tables of sections, switches and, optionally, sources. Each is known by its headings.

mod sheet;

use super::files::Allowance;
use crate::demand::Output;
use crate::error::suggest;
use crate::network::{
    Branch, Bus, Duty, EVEN, Generator, Hazard, Impedance, Load, Network, Rating, Supply, Switch,
};
use crate::{Error, Place, Report};
use larkspur_grid::{Comms, Phases};
use num_complex::Complex64;
use sheet::{Row, Sheet};
use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};
use unicode_normalization::UnicodeNormalization;

pub const MOST_MIB: u64 = 8;
const DEFAULT_KV: f64 = 12.47;
const IS_SOURCE: [(&str, bool); 3] = [("section", false), ("source", true), ("substation", true)];
const IS_CLOSED: [(&str, bool); 4] = [("closed", true), ("open", false), ("NC", true), ("NO", false)];
const COMMS: [(&str, Comms); 3] = [("fiber", Comms::Fiber), ("fibre", Comms::Fiber), ("radio", Comms::Radio)];
const DUTIES: [(&str, Duty); 5] = [
    ("breaker", Duty::FaultBreak),
    ("recloser", Duty::FaultBreak),
    ("switch", Duty::LoadBreak),
    ("fuse", Duty::Manual),
    ("manual", Duty::Manual),
];

struct Reader {
    network: Network,
    /// By [`key`].
    buses: HashMap<String, usize>,
    switches: HashSet<String>,
}

pub fn read(paths: &[PathBuf], allowance: &mut Allowance, report: &mut Report) -> Result<Network, Error> {
    let sheets =
        paths.iter().map(|path| Sheet::load(path, allowance, report)).collect::<Result<Vec<_>, _>>()?;
    let (switches, nodes): (Vec<_>, Vec<_>) =
        sheets.iter().partition(|sheet| ["from", "to", "normal"].iter().any(|it| sheet.has(it)));
    let file = Place::file(&paths[0]);
    if switches.is_empty() || !nodes.iter().any(|sheet| sheet.has("load_kw")) {
        return Err(file.error("name two tables, or their folder: sections (`id`, `load_kw`) and switches (`id`, `from`, `to`, `normal`)"));
    }
    let folder = std::path::absolute(&paths[0]).ok().and_then(|path| Some(crate::read::stem(path.parent()?)));
    let mut reader = Reader {
        network: Network::new(&folder.unwrap_or_default(), &file),
        buses: HashMap::new(),
        switches: HashSet::new(),
    };
    for sheet in nodes {
        sheet.require(&["id"])?;
        sheet.pass_over("rating_kw r_ohm x_ohm operate_ms reclose_ms comms", report);
        sheet.rows().try_for_each(|row| reader.read_node(&row, !sheet.has("load_kw"), report))?;
    }
    let sources_are_listed = !reader.network.supplies.is_empty();
    for sheet in switches {
        sheet.require(&["id", "from", "to", "normal"])?;
        if sheet.has("x") && !sheet.has("y") && !sheet.has("x_ohm") {
            return Err(sheet.header.error("a switch has no `x`. If that is its reactance, name it `x_ohm`"));
        }
        sheet.pass_over("load_kw load_kvar der_kw faults_per_year repair_hours customers priority capacity_kw kv voltage_pu x y", report);
        sheet.rows().try_for_each(|row| reader.read_switch(&row, sources_are_listed, report))?;
    }
    Ok(reader.network)
}

/// Whether a text file has a table's headings and rows, and so is no mere note.
pub fn is_table(path: &Path) -> bool {
    Allowance::mib(MOST_MIB).text(path).is_ok_and(|text| sheet::has_data(&text))
}

/// Two tables may spell one id with other capitals, spaces or forms of an accent.
fn key(id: &str) -> String {
    id.nfkc().collect::<String>().to_lowercase()
}

fn phases(row: &Row) -> Result<Option<Phases>, Error> {
    row.text("phases").map(str::parse).transpose().map_err(|cause| row.place.error(cause))
}

impl Reader {
    fn add_bus(&mut self, bus: Bus, place: &Place) -> Result<usize, Error> {
        if self.buses.insert(key(&bus.id), self.network.buses.len()).is_some() {
            return Err(place.error(format!("{:?} is listed twice", bus.id)));
        }
        Ok(self.network.add_bus(bus))
    }

    fn add_source(&mut self, supply: Supply, kv: Option<f64>, place: &Place, report: &mut Report) {
        let bus = &mut self.network.buses[supply.bus];
        if kv.is_none() {
            report
                .assume(&format!("These sources give no `kv`, and are at {DEFAULT_KV} kV:"))
                .about(place, &bus.id);
        }
        bus.kv = Some(kv.unwrap_or(DEFAULT_KV));
        self.network.supplies.push(supply);
    }

    fn read_node(&mut self, row: &Row, in_sources_table: bool, report: &mut Report) -> Result<(), Error> {
        let id = row.required("id")?.to_string();
        let xy = row.number("x")?.zip(row.number("y")?).map(<[f64; 2]>::from);
        let bus = Bus {
            id: id.clone(),
            xy,
            priority: row.whole("priority")?,
            phases: phases(row)?,
            ..Bus::default()
        };
        let bus = self.add_bus(bus, &row.place)?;
        if row.choice("kind", &IS_SOURCE)?.unwrap_or(in_sources_table) {
            let supply = Supply::new(bus, row.number("voltage_pu")?.unwrap_or(1.0));
            let supply = Supply { capacity_kw: row.number("capacity_kw")?, ..supply };
            self.add_source(supply, row.number("kv")?, &row.place, report);
        } else {
            row.required("load_kw")?;
            for column in ["capacity_kw", "kv", "voltage_pu"].into_iter().filter(|it| row.text(it).is_some())
            {
                report.not_read(&row.place, format!("`{column}`"), &format!("section {id}"));
            }
        }
        let power =
            Complex64::new(row.number("load_kw")?.unwrap_or(0.0), row.number("load_kvar")?.unwrap_or(0.0));
        let output = Output { kw: row.number("der_kw")?.unwrap_or(0.0), ..Output::default() };
        self.network.generators.extend(Generator::new(&id, &row.place, bus, EVEN, output));
        let repair_hours = row.number("repair_hours")?;
        match row.number("faults_per_year")? {
            Some(per_year) => self.network.hazards.push(Hazard { ends: [bus; 2], per_year, repair_hours }),
            None if repair_hours.is_some() => {
                report.not_read(&row.place, "`repair_hours`, with no `faults_per_year`,".into(), &id)
            }
            None => {}
        }
        let customers = row.whole("customers")?;
        self.network.loads.push(Load { customers, ..Load::new(id, row.place.clone(), bus, power) });
        Ok(())
    }

    fn read_switch(&mut self, row: &Row, sources_are_listed: bool, report: &mut Report) -> Result<(), Error> {
        let id = row.required("id")?;
        if !self.switches.insert(key(id)) {
            return Err(row.place.error(format!("{id:?} is listed twice")));
        }
        let may_name_source =
            !sources_are_listed && row.text("kind").is_some_and(|kind| kind.eq_ignore_ascii_case("breaker"));
        let mut end = |column| {
            let id = row.required(column)?;
            if let Some(&bus) = self.buses.get(&key(id)) {
                return Ok(bus);
            }
            if !may_name_source {
                let hint = suggest(id, self.network.buses.iter().map(|bus| bus.id.as_str()));
                return Err(row
                    .place
                    .error(format!("`{column}` is {id:?}, which is no section or source{hint}")));
            }
            report.assume("A breaker's end that is not a section is a source:").about(&row.place, id);
            let bus = self.add_bus(Bus { id: id.into(), ..Bus::default() }, &row.place)?;
            self.add_source(Supply::new(bus, 1.0), None, &row.place, report);
            Ok(bus)
        };
        let ends = [end("from")?, end("to")?];
        row.required("normal")?;
        let duty = row.choice("kind", &DUTIES)?.unwrap_or_default();
        if row.text("kind").is_some_and(|kind| sheet::squeeze(kind) == "fuse") {
            self.network.fuses.push(ends);
        }
        let ohms = Complex64::new(row.number("r_ohm")?.unwrap_or(0.0), row.number("x_ohm")?.unwrap_or(0.0));
        self.network.branches.push(Branch {
            phases: phases(row)?.unwrap_or(Phases::ABC),
            impedance: Impedance::Ohms(ohms),
            ratings: Vec::from_iter(row.number("rating_kw")?.map(Rating::Kw)),
            switch: Some(Switch {
                duty,
                operate_ms: row.number("operate_ms")?,
                comms: row.choice("comms", &COMMS)?,
                ..Switch::default()
            }),
            reclose_ms: row.list("reclose_ms")?,
            closed: row.choice("normal", &IS_CLOSED)? == Some(true),
            ..Branch::new(id, row.place.clone(), ends)
        });
        Ok(())
    }
}
