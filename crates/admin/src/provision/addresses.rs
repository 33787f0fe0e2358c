//! The address list: a table with the columns `switch` and `address`.

use super::folder_of;
use crate::Error;
use larkspur_files::folder::Links;
use larkspur_files::table::Table;
use larkspur_grid::{Grid, InputError, json};
use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::Path;

/// Each controller's address, in the order of the grid's switches.
pub fn read_addresses(path: &Path, grid: &Grid) -> Result<Vec<SocketAddr>, Error> {
    Ok(parse_addresses(&json::read_text(path)?, grid).map_err(|error| error.in_file(path))?)
}

/// The same, as a fleet's folders have them. A switch that has left the grid keeps its folder.
pub fn known_addresses(grid: &Grid, fleet: &Path) -> Result<Vec<SocketAddr>, Error> {
    grid.switches().iter().map(|switch| Ok(Links::read(&folder_of(fleet, &switch.id))?.listen)).collect()
}

pub fn parse_addresses(text: &str, grid: &Grid) -> Result<Vec<SocketAddr>, InputError> {
    let mut addresses: Vec<Option<(SocketAddr, u64)>> = vec![None; grid.switches().len()];
    let mut lines = HashMap::new();
    let Table { rows, columns: [switch_column, address_column], .. } =
        Table::parse(text, ["switch", "address"])?;
    for (line, row) in rows {
        let fail = |cause: String| InputError::new(format!("line {line}"), cause);
        let id = row.get(switch_column).unwrap_or_default();
        let switch = match find_switch(grid, id) {
            // It is in the grid's file, and has no controller for now.
            Err(_) if grid.file().switches.iter().any(|switch| [id, id.trim()].contains(&&*switch.id)) => {
                continue;
            }
            found => found.map_err(fail)?,
        };
        let address = parse_address(row.get(address_column).unwrap_or_default().trim()).map_err(fail)?;
        if let Some((_, earlier)) = addresses[switch].replace((address, line)) {
            return Err(fail(format!("switch {:?} is on line {earlier} too", grid.switches()[switch].id)));
        }
        if let Some(earlier) = lines.insert(address, line) {
            return Err(fail(format!("the address {address} is on line {earlier} too")));
        }
    }
    if lines.keys().any(SocketAddr::is_ipv4) && lines.keys().any(SocketAddr::is_ipv6) {
        return Err(InputError::new(
            "",
            "mixes IPv4 and IPv6 addresses; a controller has one socket, of one kind",
        ));
    }
    let missing = |id: &str| InputError::new("", format!("has no address for switch {id:?}"));
    let listed = addresses.into_iter().zip(grid.switches());
    listed.map(|(row, switch)| row.map(|(address, _)| address).ok_or_else(|| missing(&switch.id))).collect()
}

fn find_switch(grid: &Grid, id: &str) -> Result<usize, String> {
    grid.switch_index(id).or_else(|| grid.switch_index(id.trim())).ok_or_else(|| {
        let nearest = json::nearest(id, grid.switches().iter().map(|switch| switch.id.as_str()));
        format!("the grid has no switch {id:?}; the nearest is {:?}", nearest.unwrap_or_default())
    })
}

fn parse_address(text: &str) -> Result<SocketAddr, String> {
    match text.parse::<SocketAddr>() {
        Ok(address) if address.port() == 0 || !is_one_host(address.ip()) => {
            Err(format!("neighbours can't send to {address}"))
        }
        Ok(address) => Ok(address),
        Err(_) => {
            Err(format!("{text:?} is not an IP address and port, such as 10.0.0.7:7400 or [fd00::7]:7400"))
        }
    }
}

fn is_one_host(ip: IpAddr) -> bool {
    let ip = ip.to_canonical();
    !ip.is_unspecified() && !ip.is_multicast() && ip != Ipv4Addr::BROADCAST
}
