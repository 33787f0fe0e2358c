mod address_list;
mod folder;
mod moved_line;
mod provisioning;
mod upgrade;

use larkspur_grid::{Grid, GridFile, Kind, Position, Section, Source, Switch};
use std::net::SocketAddr;

/// Feeders in a row, each tied to the next: breaker `Bn`, then `an`, switch `Sn`, `bn`, and tie `Tn`.
fn row_of_feeders(count: usize) -> GridFile {
    let mut file = GridFile::new("row");
    for n in 0..count {
        let [source, a, b] = ["source", "a", "b"].map(|name| format!("{name}{n}"));
        file.sources.push(Source::new(&source));
        file.sections.extend([Section::new(&a, 100.0), Section::new(&b, 50.0)]);
        let breaker = Switch::new(format!("B{n}"), [&source, &a], Kind::Breaker, Position::Closed);
        file.switches.push(Switch { rating_kw: Some(1000.0), ..breaker });
        file.switches.push(Switch::new(format!("S{n}"), [&a, &b], Kind::Switch, Position::Closed));
        if n > 0 {
            file.switches.push(Switch::new(
                format!("T{}", n - 1),
                [format!("b{}", n - 1), b],
                Kind::Switch,
                Position::Open,
            ));
        }
    }
    file
}

fn grid(feeders: usize) -> Grid {
    Grid::new(row_of_feeders(feeders)).unwrap()
}

fn address(port: usize) -> SocketAddr {
    ([127, 0, 0, 1], 1000 + port as u16).into()
}
