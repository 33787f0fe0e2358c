//! Keeps the controllers away from lines that are earthed. A close onto one is a close onto a bolted fault.

use super::levels::islands;
use crate::network::Network;
use crate::{Error, Report};
use std::collections::HashSet;

/// Takes out each earthed line, with the open switches round it.
pub fn take_out(network: &mut Network, report: &mut Report) -> Result<(), Error> {
    let islands = islands(network);
    let live: HashSet<usize> = network.supplies.iter().map(|supply| islands[supply.bus]).collect();
    let mut earthed = HashSet::new();
    for earth in &network.earths {
        let island = islands[earth.bus];
        if !live.contains(&island) {
            earthed.insert(island);
            if network.branches.iter().any(|branch| branch.ends.contains(&earth.bus)) {
                report.assume("These earth a line that is dark:").about(&earth.place, &earth.id);
            }
        } else if earth.is_normal {
            return Err(earth.place.error(format!(
                "{} earths a line that is normally live: open it in the model, or name the line's open points with --ties",
                earth.id
            )));
        } else {
            report
                .leave_out("Faults and earths that are not part of the normal layout:")
                .about(&earth.place, &earth.id);
        }
    }
    // An earth also reaches a dark line through a switch that is closed only at present.
    let closed_now = network.branches.iter().filter(|branch| branch.closed_now);
    let mut joined: Vec<[usize; 2]> = closed_now.map(|branch| branch.ends.map(|bus| islands[bus])).collect();
    joined.retain(|sides| sides[0] != sides[1] && !sides.iter().any(|side| live.contains(side)));
    while let Some(at) = joined.iter().position(|sides| sides.iter().any(|side| earthed.contains(side))) {
        earthed.extend(joined.swap_remove(at));
    }
    network.branches.retain(|branch| {
        let is_earthed = branch.ends.iter().any(|&bus| earthed.contains(&islands[bus]));
        if is_earthed {
            report
                .leave_out("Earthed lines, and the switches that lead to them:")
                .about(&branch.place, &branch.id);
        }
        !is_earthed
    });
    Ok(())
}
