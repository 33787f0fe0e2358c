//! The storm and its variants, pooled over many grids.

use super::case::Case;
use super::goals::goals;
use super::pool::{Pool, troubles};
use super::remedies::try_remedies;
use super::summary::{comparisons, missed, summary};
use super::{Bench, Findings};
use crate::table::{percent, seconds, table};
use crate::{Contender, Error, progress};
use larkspur_check::{Excuse, FaultStory, Figures, Report};
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::ops::Range;

/// Run at a time until a row has enough faults timed. It is fixed, so that the results don't depend on the cores.
const STORMS_PER_ROUND: usize = 16;
/// After this many, a row that times less than one fault a storm ends with what it has.
const TRIAL_STORMS: usize = 8;

pub(super) struct Results(Vec<(Case, Contender, Pool)>);

impl Results {
    pub fn pool(&self, case: Case, contender: Contender) -> Option<&Pool> {
        self.0.iter().find(|row| (row.0, row.1) == (case, contender)).map(|row| &row.2)
    }

    pub fn ours(&self) -> impl Iterator<Item = &Pool> {
        self.0.iter().filter(|row| row.1 == Contender::Keys).map(|row| &row.2)
    }

    fn named(&self) -> impl Iterator<Item = (String, &Pool)> + Clone {
        self.0.iter().map(|(case, contender, pool)| match contender {
            Contender::Keys => (case.name(), pool),
            rival => (format!("{}, {}", case.name(), rival.name()), pool),
        })
    }

    fn table<const N: usize>(
        &self,
        header: [&str; N],
        cells: impl Fn(&Pool, &Figures) -> [String; N],
    ) -> String {
        let row = |(name, pool): (String, &Pool)| [&[name][..], &cells(pool, &pool.report.figures)].concat();
        table(&[&["storm"][..], &header].concat(), self.named().map(row)).to_string()
    }
}

/// For each row, runs storms until `faults` of their faults had something to restore, and the rivals on the same.
pub fn storms(bench: &Bench, faults: usize) -> Result<Findings, Error> {
    let bar = progress("Simulating storms", 0);
    let run = |case: Case, contender: Contender, storms: Range<usize>| {
        bar.inc_length(storms.len() as u64);
        Pool::gather(storms, |storm| {
            let inputs = case.inputs(bench.controllers, bench.seed_of(storm))?.behind(bench.switchgear);
            let review = |report: &mut Report| try_remedies(&inputs, contender, report);
            bench.run_and_review(&inputs, contender, &case.name(), review).inspect(|_| bar.inc(1))
        })
    };
    let row = |&case: &Case| {
        let (count, ours) = until_timed(faults, |storms| run(case, Contender::Keys, storms))?;
        let rivals = case.rivals().iter().filter(|_| bench.rival);
        let rivals = rivals.map(|&rival| Ok((case, rival, run(case, rival, 0..count)?)));
        [Ok((case, Contender::Keys, ours))].into_iter().chain(rivals).collect()
    };
    let rows: Vec<Vec<_>> = bench.cases.par_iter().map(row).collect::<Result<_, Error>>()?;
    let results = Results(rows.into_iter().flatten().collect());
    drop(bar);

    let section = |(title, table): (&str, String)| format!("\n### {title}\n\n{table}\n");
    let mut markdown = format!(
        "## Storms on {} controllers {}, from seed {}\n",
        bench.controllers, bench.switchgear, bench.seed
    );
    markdown.extend([("Goals", goals(bench, &results)?), ("Results", summary(results.named()))].map(section));
    markdown += &comparisons(results.named(), bench.roofline);
    crate::write(&bench.out.join("results.md"), &markdown)?;
    let details = [
        ("Guards", guards(&results)),
        ("What the rest of the restorable load was lost to", losses(&results)),
        ("Deadlines", deadlines(&results)),
        ("Missed deadlines", missed(results.named())),
    ];
    markdown.extend(details.map(section));
    markdown += &troubles(results.named());
    crate::write(&bench.out.join("faults.csv"), every_fault(&results))?;
    let broken = results.ours().any(|pool| !pool.troubles.is_empty());
    bench.publish("storms", markdown, broken)
}

/// Also gives the number of storms that it took.
fn until_timed(
    faults: usize,
    run: impl Fn(Range<usize>) -> Result<Pool, Error>,
) -> Result<(usize, Pool), Error> {
    let timed = |pool: &Pool| pool.report.figures.time_to_restore_ms.0.len();
    let (mut count, mut pool) = (0, Pool::default());
    while timed(&pool) < faults && (count < TRIAL_STORMS || timed(&pool) >= count) {
        let round = (faults - timed(&pool)).div_ceil(STORMS_PER_ROUND).min(STORMS_PER_ROUND);
        let more = run(count..count + round)?;
        count += round;
        pool = pool.merged(more);
    }
    Ok((count, pool))
}

/// For finding the worst ones. Generated ids need no quoting.
fn every_fault(results: &Results) -> String {
    let mut csv =
        "storm,protocol,seed,section,restorable_kw,exact,on_time_kw,restore_ms,floor_ms,net_ms\n".to_owned();
    for (case, contender, pool) in &results.0 {
        csv.extend(pool.faults.iter().map(|(seed, fault)| {
            let FaultStory { section, restorable_kw, exact, on_time_kw, .. } = fault;
            let [ms, floor_ms, net_ms] = [fault.time_to_restore_ms, fault.floor_ms, fault.net_time_to_restore_ms].map(|ms| ms.unwrap_or(f64::NAN));
            let (case, protocol) = (case.name(), contender.name());
            format!("{case},{protocol},{seed},{section},{restorable_kw:.0},{exact},{on_time_kw:.0},{ms:.0},{floor_ms:.0},{net_ms:.0}\n")
        }));
    }
    csv
}

fn guards(results: &Results) -> String {
    let header = [
        "storms",
        "slowest",
        "never",
        "floor p50",
        "locate p99",
        "agree p99",
        "agree max",
        "fewest moves in 10 s",
        "radio kbit/s",
    ];
    results.table(header, |pool, figures| {
        [
            pool.report.runs.to_string(),
            seconds(figures.time_to_restore_ms.max()),
            figures.time_to_restore_ms.infinite().to_string(),
            seconds(figures.floor_ms.p50()),
            seconds(figures.time_to_locate_ms.p99()),
            seconds(figures.time_to_agree_ms.p99()),
            seconds(figures.time_to_agree_ms.max()),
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
