//! The controllers that move a transformer's taps.

use super::tables::{Row, Tables, numbers, wholes};
use crate::Error;
use serde_json::Value;

pub struct Control<'a> {
    row: &'a Row,
    settings: Value,
}

/// Refuses a controller that rewrites another's settings, as `VmSetTapControl` does. The saved ones then say nothing.
pub fn check_set_points(tables: &Tables) -> Result<(), Error> {
    for row in tables.rows("controller").iter().filter(|row| row.is("in_service")) {
        let Some((class, settings)) = row.object() else { continue };
        if settings["output_element"] == "controller" || settings["element"] == "controller" {
            return Err(row.place.error(format!(
                "this {class} changes another controller's set point. Take it out of service, and give that one the lowest set point that it can have"
            )));
        }
    }
    Ok(())
}

/// One that is out of service counts too, since it may be put back.
pub fn of_transformer<'a>(tables: &'a Tables, transformer: &Row) -> Vec<Control<'a>> {
    let control = |row: &'a Row| {
        let (class, settings) = row.object()?;
        // pandapower 2 has `trafotable` and `tid`.
        let table = settings["element"].as_str().or(settings["trafotable"].as_str()).unwrap_or("trafo");
        let is_named =
            ["element_index", "tid"].iter().any(|name| wholes(&settings[name]).contains(&transformer.index));
        (class.contains("Tap") && *table == *transformer.table && is_named)
            .then_some(Control { row, settings })
    };
    tables.rows("controller").iter().filter_map(control).collect()
}

/// Refuses a control that moves the voltage of a winding with a feeder, to hold that of another winding.
pub fn check_side(tables: &Tables, controls: &[Control], transformer: &Row, side: &str) -> Result<(), Error> {
    let holds_another = |control: &&Control| {
        control.row.is("in_service") && control.settings["side"].as_str().is_some_and(|held| held != side)
    };
    let Some(control) = controls.iter().find(holds_another) else { return Ok(()) };
    let bus = transformer.optional(&format!("{side}_bus"));
    let has = |table, column| tables.rows(table).iter().any(|row| row.optional(column) == bus);
    let is_coupled =
        |row: &Row| row.text("et") == "b" && [row.optional("bus"), row.optional("element")].contains(&bus);
    let has_feeder =
        has("line", "from_bus") || has("line", "to_bus") || tables.rows("switch").iter().any(is_coupled);
    if has_feeder && transformer.is("in_service") && ["hv", side].contains(&transformer.text("tap_side")) {
        return Err(control.row.place.error(format!(
            "this tap control moves the {side} side of {}, and holds another. Take it out of service, and save the tap that leaves that side lowest",
            transformer.id()
        )));
    }
    Ok(())
}

/// The foot and the top of all the bands that they hold this side in.
pub fn band_pu(controls: &[Control], side: &str) -> Option<[f64; 2]> {
    let holding = controls.iter().filter(|control| control.settings["side"] == side);
    let limits = |control: &Control| {
        ["vm_lower_pu", "vm_upper_pu", "vm_set_pu"].map(|name| numbers(&control.settings[name]))
    };
    let all_pu = holding.flat_map(limits).flatten();
    all_pu.map(|pu| [pu; 2]).reduce(|[foot, top], [pu, _]| [foot.min(pu), top.max(pu)])
}
