//! A presumed reason holds if its remedy ends it, and only a replay can show that.

use super::case::Inputs;
use crate::Contender;
use larkspur_check::{Report, Violation};
use larkspur_verify::{Trial, try_presumed_reasons};
use std::sync::Arc;

/// Each reason takes several runs of the whole storm, so they are tried only if that could clear the storm.
pub(super) fn try_remedies(inputs: &Inputs, contender: Contender, report: &mut Report) {
    if broke_only_by_presuming(report) {
        let trial = Trial { grid: Arc::new(inputs.grid.clone()), scenario: inputs.scenario.clone() };
        try_presumed_reasons(&trial, contender.engine(), report);
    }
}

/// Every broken case is listed, and is a dark section's presumed reason.
fn broke_only_by_presuming(report: &Report) -> bool {
    let can_be_pardoned = |it: &&Violation| it.presumed.as_ref().is_some_and(|it| it.order.is_none());
    let broken: u64 = report.verdicts.iter().map(|verdict| verdict.broken).sum();
    broken > 0 && report.violations.iter().filter(can_be_pardoned).count() as u64 == broken
}
