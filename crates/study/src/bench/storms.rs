//! The storm and its variants, pooled over many grids.

use super::goals::goals;
use super::pool::{Pool, troubles};
use super::{Bench, Findings};
use crate::table::{percent, seconds, table};
use crate::{Contender, Error, progress};
use larkspur_check::{Excuse, FaultStory, Figures, Samples};
use larkspur_generate::StormSpec;
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::ops::Range;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Case {
    Faults,
    Reboots,
    Switching,
    Whole,
    SlowLink,
    Dead,
}

impl Case {
    const ALL: [Case; 6] =
        [Case::Faults, Case::Reboots, Case::Switching, Case::Whole, Case::SlowLink, Case::Dead];

    fn name(self) -> &'static str {
        match self {
            Case::Faults => "faults only",
            Case::Reboots => "with reboots",
            Case::Switching => "with switching",
            Case::Whole => "whole storm",
            Case::SlowLink => "800 ms link",
            Case::Dead => "2% dead",
        }
    }

    /// The rivals don't survive a restart, so they would only lose by default.
    fn contenders(self, rivals: bool) -> &'static [Contender] {
        match self {
            Case::Faults | Case::Switching | Case::SlowLink | Case::Dead if rivals => {
                &[Contender::Keys, Contender::Textbook, Contender::OnePass]
            }
            _ => &[Contender::Keys],
        }
    }

    fn narrow(self, whole: StormSpec) -> StormSpec {
        match self {
            Case::Faults => whole.faults_only(),
            Case::Reboots => StormSpec { switching: 0, ..whole },
            Case::Switching => StormSpec { reboots: 0, ..whole },
            Case::Whole => whole,
            Case::SlowLink => StormSpec { slow_link_ms: Some(800.0), ..whole.faults_only() },
            Case::Dead => StormSpec { dead_share: 0.02, ..whole.faults_only() },
        }
    }
}

pub(super) struct Results(Vec<(Case, Contender, Pool)>);

impl Results {
    pub fn pool(&self, case: Case, contender: Contender) -> Option<&Pool> {
        self.0.iter().find(|row| (row.0, row.1) == (case, contender)).map(|row| &row.2)
    }

    pub fn ours(&self) -> impl Iterator<Item = &Pool> {
        self.0.iter().filter(|row| row.1 == Contender::Keys).map(|row| &row.2)
    }

    fn table<const N: usize>(
        &self,
        header: [&str; N],
        cells: impl Fn(&Pool, &Figures) -> [String; N],
    ) -> String {
        let row = |(case, contender, pool): &(Case, Contender, Pool)| {
            [&[case.name().to_owned(), contender.name().to_owned()][..], &cells(pool, &pool.report.figures)]
                .concat()
        };
        table(&[&["storm", "protocol"][..], &header].concat(), self.0.iter().map(row)).to_string()
    }
}

/// Runs storms until `faults` of their faults had something to restore, and then each variant of the same storms.
pub fn storms(bench: &Bench, faults: usize) -> Result<Findings, Error> {
    let bar = progress("Simulating storms", 0);
    let run = |case: Case, contender: Contender, storms: Range<usize>| {
        bar.inc_length(storms.len() as u64);
        let one = |storm: usize| {
            let grid = bench.grid(storm)?;
            let spec = case.narrow(StormSpec::for_grid(&grid, bench.seed_of(storm)));
            bench.run(&grid, &spec, contender, case.name()).inspect(|_| bar.inc(1))
        };
        storms.into_par_iter().map(one).try_reduce(Pool::default, |a, b| Ok(a.merged(b)))
    };
    let each = StormSpec::for_grid(&bench.grid(0)?, bench.seed).faults;
    let (mut count, mut first) = (0, Pool::default());
    while let missing @ 1.. = faults.saturating_sub(first.report.figures.time_to_restore_ms.0.len()) {
        let more = run(Case::Faults, Contender::Keys, count..count + missing.div_ceil(each))?;
        count += missing.div_ceil(each);
        let is_barren = more.report.figures.time_to_restore_ms.0.is_empty();
        first = first.merged(more);
        if is_barren {
            break;
        }
    }
    let rest: Vec<(Case, Contender)> = Case::ALL
        .iter()
        .flat_map(|&case| case.contenders(bench.rival).iter().map(move |&contender| (case, contender)))
        .skip(1)
        .collect();
    let rest =
        rest.into_par_iter().map(|(case, contender)| Ok((case, contender, run(case, contender, 0..count)?)));
    let mut results = Results(rest.collect::<Result<_, Error>>()?);
    results.0.insert(0, (Case::Faults, Contender::Keys, first));
    drop(bar);

    let sections = [
        ("Goals", goals(bench, &results)?),
        ("Restoration", restoration(&results)),
        ("Guards", guards(&results)),
        ("What the rest of the restorable load was lost to", losses(&results)),
        ("Deadlines", deadlines(&results)),
    ];
    let mut markdown =
        format!("## {count} storms on {} controllers, from seed {}\n", bench.controllers, bench.seed);
    markdown.extend(sections.map(|(title, table)| format!("\n### {title}\n\n{table}\n")));
    markdown +=
        &troubles(results.0.iter().map(|row| (format!("{}, {}", row.0.name(), row.1.name()), &row.2)));
    crate::write(&bench.out.join("faults.csv"), every_fault(&results))?;
    let broken = results.ours().any(|pool| !pool.troubles.is_empty());
    bench.publish("storms", markdown, broken)
}

/// For finding the worst ones. Generated ids need no quoting.
fn every_fault(results: &Results) -> String {
    let mut csv =
        "storm,protocol,seed,section,restorable_kw,exact,on_time_kw,restore_ms,floor_ms\n".to_owned();
    for (case, contender, pool) in &results.0 {
        csv.extend(pool.faults.iter().map(|(seed, fault)| {
            let FaultStory { section, restorable_kw, exact, on_time_kw, .. } = fault;
            let [ms, floor_ms] = [fault.time_to_restore_ms, fault.floor_ms].map(|ms| ms.unwrap_or(f64::NAN));
            let (case, protocol) = (case.name(), contender.name());
            format!("{case},{protocol},{seed},{section},{restorable_kw:.0},{exact},{on_time_kw:.0},{ms:.0},{floor_ms:.0}\n")
        }));
    }
    csv
}

fn restoration(results: &Results) -> String {
    let header =
        ["on time", "faults timed", "p50", "p99", "max", "never", "floor p50", "broken: always, deadlines"];
    results.table(header, |pool, figures| {
        let (times, [always, deadlines]) = (&figures.time_to_restore_ms, pool.broken());
        [
            percent(figures.on_time_share()),
            times.0.len().to_string(),
            seconds(times.p50()),
            seconds(times.p99()),
            seconds(times.max()),
            times.infinite().to_string(),
            seconds(figures.floor_ms.p50()),
            format!("{always}, {deadlines}"),
        ]
    })
}

fn guards(results: &Results) -> String {
    let header = [
        "locate p99",
        "agree p99",
        "agree max",
        "moves a fault",
        "needless blinks",
        "fewest moves in 10 s",
        "radio kbit/s",
    ];
    results.table(header, |pool, figures| {
        let mean = |samples: &Samples| samples.0.iter().sum::<f64>() / samples.0.len().max(1) as f64;
        [
            seconds(figures.time_to_locate_ms.p99()),
            seconds(figures.time_to_agree_ms.p99()),
            seconds(figures.time_to_agree_ms.max()),
            format!("{:.1}", mean(&figures.operations_per_fault)),
            figures.needless_blinks.to_string(),
            pool.positions.iter().min().map_or("-".into(), u64::to_string),
            figures.radio_kbps().map_or("-".into(), |kbps| format!("{kbps:.1}")),
        ]
    })
}

fn losses(results: &Results) -> String {
    results.table(["restorable MW", "of it only a bound", "lost to"], |_, figures| {
        let share = |kw: f64| percent((figures.restorable_kw > 0.0).then(|| kw / figures.restorable_kw));
        let lost = figures.lost_kw.iter().map(|(loss, &kw)| format!("{} {}", share(kw), loss.phrase()));
        [
            format!("{:.0}", figures.restorable_kw / 1000.0),
            share(figures.bounded_kw),
            lost.collect::<Vec<_>>().join("; "),
        ]
    })
}

fn deadlines(results: &Results) -> String {
    results.table(["held", "excused", "the commonest excuses"], |pool, _| {
        let verdicts = || pool.report.verdicts.iter().filter(|verdict| verdict.promise.is_deadline());
        let mut excuses = BTreeMap::<Excuse, u64>::new();
        verdicts()
            .flat_map(|verdict| &verdict.excused)
            .for_each(|(&excuse, count)| *excuses.entry(excuse).or_default() += count);
        let mut excuses = Vec::from_iter(excuses);
        excuses.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
        [
            verdicts().map(|verdict| verdict.held).sum::<u64>().to_string(),
            excuses.iter().map(|(_, count)| count).sum::<u64>().to_string(),
            excuses
                .iter()
                .take(3)
                .map(|(excuse, count)| format!("{count} {}", excuse.phrase()))
                .collect::<Vec<_>>()
                .join("; "),
        ]
    })
}
