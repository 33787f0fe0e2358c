//! For every rule, a made-up trace that breaks it and a twin that doesn't.

mod agree;
mod beyond_the_letter;
mod capacity;
mod close_onto_fault;
mod durable;
mod figures;
mod harness;
mod holds;
mod lateness;
mod locate_and_isolate;
mod nonsense;
mod one_source;
mod operator;
mod planner;
mod refuse;
mod restart;
mod restore;
mod restore_paths;
mod script;
mod switchgear;
mod verdicts;
mod views;
mod voltage_and_phases;
