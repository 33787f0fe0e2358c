//! Checks each object's own fields, before anything looks at how the objects are joined.

use crate::model::FORMAT;
use crate::{ColdLoad, GridFile, InputError, Kind, Phases, Position, Section, Source, Switch};
use std::ops::RangeInclusive;

const MAX_ID_BYTES: usize = 1000;
const MAX_RECLOSES: usize = 8;
const MS: RangeInclusive<f64> = 0.0..=600_000.0;
const UP_TO_A_WEEK: RangeInclusive<f64> = 0.0..=604_800_000.0;
const KW: RangeInclusive<f64> = 0.0..=1e9;
const AMPS: RangeInclusive<f64> = 0.0..=1e6;
const KVAR: RangeInclusive<f64> = -1e9..=1e9;
const OHM: RangeInclusive<f64> = 0.0..=1e6;
const COORDINATE: RangeInclusive<f64> = -1e12..=1e12;

pub(crate) fn check(file: &GridFile) -> Result<(), InputError> {
    if file.format != FORMAT {
        return Err(InputError::new(
            "format",
            format!("is {}, and this version reads only {FORMAT}", file.format),
        ));
    }
    check_settings(file).map_err(|cause| InputError::new("", cause))?;
    each("sources", &file.sources, |source| &source.id, check_source)?;
    each("sections", &file.sections, |section| &section.id, check_section)?;
    each("switches", &file.switches, |switch| &switch.id, check_switch)
}

fn each<T>(
    list: &str,
    objects: &[T],
    id_of: impl Fn(&T) -> &str,
    check: impl Fn(&T) -> Result<(), String>,
) -> Result<(), InputError> {
    if objects.is_empty() {
        return Err(InputError::new(list, "is empty; a grid needs at least one"));
    }
    objects.iter().enumerate().try_for_each(|(index, object)| {
        let id = id_of(object);
        if id.is_empty() || id.len() > MAX_ID_BYTES {
            let cause = format!("an id has 1 to {MAX_ID_BYTES} bytes, and this one has {}", id.len());
            return Err(InputError::new(format!("{list}[{index}]"), cause));
        }
        check(object).map_err(|cause| InputError::at(list, index, id, cause))
    })
}

fn check_settings(file: &GridFile) -> Result<(), String> {
    within("min_voltage_pu", file.min_voltage_pu, 0.0..=1.5)?;
    within("reboot_ms", file.reboot_ms, MS)?;
    within("ride_through_ms", file.ride_through_ms, MS)?;
    check_cold_load(file.cold_load)?;
    within("reach", f64::from(file.reach), 1.0..=2.0)
}

fn check_cold_load(cold: Option<ColdLoad>) -> Result<(), String> {
    within("cold_load.after_ms", cold.map(|it| it.after_ms), UP_TO_A_WEEK)?;
    within("cold_load.factor", cold.map(|it| it.factor), 1.0..=10.0)?;
    within("cold_load.for_ms", cold.map(|it| it.for_ms), UP_TO_A_WEEK)
}

fn check_source(source: &Source) -> Result<(), String> {
    within("capacity_kw", source.capacity_kw, KW)?;
    if source.capacity_assumed && source.capacity_kw.is_none() {
        return Err("capacity_assumed is true, but there is no capacity_kw".into());
    }
    within("kv", source.kv, 0.1..=1000.0)?;
    within("voltage_pu", source.voltage_pu, 0.5..=1.5)?;
    check_place(source.x, source.y)
}

fn check_section(section: &Section) -> Result<(), String> {
    within("load_kw", section.load_kw, KW)?;
    within("load_kvar", section.load_kvar, KVAR)?;
    within("der_kw", section.der_kw, KW)?;
    within("min_voltage_pu", section.min_voltage_pu, 0.0..=1.5)?;
    check_cold_load(section.cold_load)?;
    within("faults_per_year", section.faults_per_year, 0.0..=1e6)?;
    within("repair_hours", section.repair_hours, 0.0..=1e6)?;
    check_phases(section.phases)?;
    check_place(section.x, section.y)
}

fn check_switch(switch: &Switch) -> Result<(), String> {
    if switch.kind == Kind::Breaker && switch.rating_kw.is_none() {
        return Err("a breaker needs a rating_kw, which is its feeder's capacity".into());
    }
    within("rating_kw", switch.rating_kw, KW)?;
    within("rating_kva", switch.rating_kva, KW)?;
    within("rating_amps", switch.rating_amps, AMPS)?;
    within("export_kw", switch.export_kw, KW)?;
    within("r_ohm", switch.r_ohm, OHM)?;
    within("x_ohm", switch.x_ohm, OHM)?;
    within("ratio", switch.ratio, 0.5..=2.0)?;
    within("operate_ms", switch.operate_ms, MS)?;
    within("reach", switch.reach.map(f64::from), 1.0..=2.0)?;
    within("flag_ms", switch.flag_ms, 0.0..=60_000.0)?;
    if switch.rating_assumed && switch.rating_kw.is_none() {
        return Err("rating_assumed is true, but there is no rating_kw".into());
    }
    check_recloses(switch)?;
    check_manual(switch)?;
    check_phases(switch.phases)
}

fn check_manual(switch: &Switch) -> Result<(), String> {
    if switch.manual && switch.kind == Kind::Breaker {
        return Err("a breaker can't be manual".into());
    }
    if switch.manual && switch.normal == Position::Closed && switch.one_way {
        return Err("a closed manual switch can't be one_way, since no controller would keep to that".into());
    }
    Ok(())
}

fn check_recloses(switch: &Switch) -> Result<(), String> {
    let count = switch.reclose_ms.len();
    if count > 0 && !switch.kind.trips() {
        return Err("only a breaker or a recloser can have reclose_ms".into());
    }
    if count > MAX_RECLOSES {
        return Err(format!("reclose_ms has {count} dead times, and the limit is {MAX_RECLOSES}"));
    }
    switch.reclose_ms.iter().try_for_each(|&dead_ms| within("reclose_ms", dead_ms, 1.0..=*MS.end()))
}

fn check_phases(phases: Phases) -> Result<(), String> {
    let valid = phases != Phases::NONE && Phases::ABC.contains(phases);
    if valid { Ok(()) } else { Err("phases must be one or more of ABC".into()) }
}

fn check_place(x: Option<f64>, y: Option<f64>) -> Result<(), String> {
    within("x", x, COORDINATE)?;
    within("y", y, COORDINATE)
}

fn within(field: &str, value: impl Into<Option<f64>>, range: RangeInclusive<f64>) -> Result<(), String> {
    match value.into() {
        Some(value) if !range.contains(&value) => {
            Err(format!("{field} is {value:?}, and must be from {} to {}", range.start(), range.end()))
        }
        _ => Ok(()),
    }
}

/// Makes -0 into 0. They are equal, so a file is saved with neither, but they would hash differently.
pub(crate) fn unsign_zeros(file: &mut GridFile) {
    let sources = file.sources.iter_mut().filter_map(|source| source.capacity_kw.as_mut());
    let sections =
        file.sections.iter_mut().flat_map(|section| [&mut section.load_kw, &mut section.load_kvar]);
    let switches = file.switches.iter_mut().flat_map(|switch| {
        [&mut switch.r_ohm, &mut switch.x_ohm, &mut switch.flag_ms]
            .into_iter()
            .chain(&mut switch.rating_kw)
            .chain(&mut switch.rating_kva)
            .chain(&mut switch.rating_amps)
            .chain(&mut switch.export_kw)
            .chain(&mut switch.operate_ms)
    });
    sources
        .chain(sections)
        .chain(switches)
        .chain([&mut file.min_voltage_pu, &mut file.ride_through_ms, &mut file.reboot_ms])
        .for_each(|value| *value += 0.0);
}
