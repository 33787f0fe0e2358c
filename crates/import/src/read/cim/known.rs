//! What is known not to bear on load, state, rating or voltage. Whatever else the reader hasn't asked for is listed.

use super::rdf::Graph;
use crate::Report;
use crate::read::lists;

/// Labels, and the references that are followed from their other end.
const LABELS: &str = "name mRID description aliasName shortName localName energyIdentCodeEic aggregate Location \
    EquipmentContainer BaseVoltage PSRType Names Substation TopologicalNode ConnectivityNode ConductingEquipment Terminal \
    Terminals Equipment OperationalLimitSet OperationalLimitType sequenceNumber endNumber PhaseImpedance \
    ACLineSegment Switch ProtectedSwitch EnergyConsumer PowerTransformer TransformerTank TransformerEnd TransformerTankInfo \
    FromTransformerEnd ToTransformerEnd EnergisedEnd GroundedEnds TapChanger RatioTapChangerTable LoadGroup \
    LoadResponse EnergySchedulingType GeneratingUnit PowerSystemResources zPosition networkAnalysisEnabled";

/// Shunt branches, angles, the zero sequence, timing, and data for fault studies and emergencies.
const SETTINGS: &str = "b g bch gch b0 g0 b0ch g0ch r0 x0 r2 x2 rn xn rground xground grounded phaseAngleClock \
    connectionKind phaseConnection vectorGroup voltageAngle angle shortCircuitEndTemperature temperature retained \
    breakingCapacity inTransitTime switchOnCount switchOnDate phaseSide2 closed phase conductorCount length \
    emergencyS shortTermS insulationU leakageImpedanceZero lossZero loss basePower excitingCurrentZero energisedEndVoltage energisedEndStep groundedEndStep \
    isPartOfGeneratorUnit operationalValuesConsidered initialDelay subsequentDelay ltcFlag lowStep highStep ctRatio neutralU \
    tculControlMode discrete monitoredPhase reversible orderedPhases phases maxLimitVoltage minLimitVoltage pfixedPct qfixedPct \
    governorSCD minP minQ maxQ referencePriority ikSecond voltageFactor maxInitialSymShCCurrent \
    minInitialSymShCCurrent maxR0ToX0Ratio minR0ToX0Ratio maxR1ToX1Ratio minR1ToX1Ratio maxZ0ToZ1Ratio minZ0ToZ1Ratio \
    gmr radius coreRadius coreStrandCount strandCount material insulated insulationMaterial insulationThickness \
    sizeDescription rAC25 rAC50 rAC75 rDC20 direction acceptableDuration isInfiniteDuration limitType kind";

/// Equipment that is off, unless it draws power.
pub const OFF: &str = "SynchronousMachine PowerElectronicsConnection LinearShuntCompensator NonlinearShuntCompensator \
    StaticVarCompensator";

/// What may refer to equipment and not change it.
const BYSTANDERS: &str = "Terminal Asset Name DiagramObject Analog Discrete Accumulator Measurement SvPowerFlow \
    SvStatus SvSwitch SvTapStep SvVoltage OperationalLimitSet VoltageLimit RegulatingControl TapChangerControl \
    TransformerCoreAdmittance NoLoadTest ShortCircuitTest TransformerMeshImpedance TransformerEndInfo TopologicalIsland \
    TieFlow UsagePoint House CurrentTransformer PotentialTransformer FaultIndicator SurgeArrester Location Feeder \
    RatioTapChangerTablePoint EnergyConsumerPhase ACLineSegmentPhase SwitchPhase ConnectivityNode";

pub fn audit(graph: &Graph, report: &mut Report) {
    // Of a generating unit or a battery, only the limits and the state matter.
    let is_off = |class: &str| {
        lists(OFF, class)
            || class.ends_with("Unit")
            || lists(OFF, class.strip_suffix("Phase").unwrap_or_default())
    };
    for object in graph.objects().filter(|object| object.is_used() && !is_off(&object.class)) {
        for (field, value) in
            object.unread().filter(|(field, _)| !lists(LABELS, field) && !lists(SETTINGS, field))
        {
            if value != "false" && value.parse() != Ok(0.0) {
                report.not_read(&object.place, format!("`{}.{field}`", object.class), object.name());
            }
        }
        if object.class == "Terminal"
            || graph.parts(object, "Terminal").next().is_some()
            || object.class.ends_with("End")
        {
            for part in
                graph.referrers(object).filter(|part| !part.is_used() && !lists(BYSTANDERS, &part.class))
            {
                report.not_read(&part.place, format!("the {}", part.class), object.name());
            }
        }
    }
}
