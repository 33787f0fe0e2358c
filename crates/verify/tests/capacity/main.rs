//! Ratings, relief and the return to normal, each on the smallest grid that shows it.

mod blinks;
mod cold;
mod currents;
mod export;
mod generation;
mod hails;
mod lateness;
mod manual;
mod nested;
mod normalize;
mod notices;
mod overloads;
mod play;
mod questioned;
mod reasons;
mod relief;
mod revisions;
mod room;
mod sensors;
mod two_ties;
